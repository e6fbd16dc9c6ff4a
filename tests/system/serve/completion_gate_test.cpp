#include "cluster/serve/completion_gate.hpp"

#include <gmock/gmock.h>

namespace spray::serve {
namespace {

using transport::WriteStatus;

// A stopped client that continues still applies the placements in its socket.
TEST(CompletionGateTest, UnconfirmedPlacementsMakeARejectionAndAFlushTimeouts) {
  constexpr NicId kSenderNic = 3;
  CompletionGate gate;
  nic::ClientOutput output;
  output.placements.push_back({.offset = 0, .size = 8, .key = 1, .source_nic = kSenderNic});
  gate.record_output(output);
  for (const WriteStatus status : {WriteStatus::kOk, WriteStatus::kInvalidKey,
                                   WriteStatus::kFlushed, WriteStatus::kHostCrashed}) {
    gate.add_completion({1, kSenderNic, {2, 0, static_cast<std::uint32_t>(status)}});
  }
  gate.close_gate();

  std::vector<WriteStatus> statuses;
  for (const CompletionGate::Entry& entry : gate.take_released_entries()) {
    statuses.push_back(static_cast<WriteStatus>(entry.completion.status));
  }
  EXPECT_THAT(statuses, testing::ElementsAre(WriteStatus::kTimeout, WriteStatus::kTimeout,
                                             WriteStatus::kTimeout, WriteStatus::kHostCrashed));
}

TEST(CompletionGateTest, ReleasesSourceAfterCompletionOfItsLastDelivery) {
  constexpr NicId kSenderNic = 3;
  CompletionGate gate;
  nic::ClientOutput output;
  output.deliveries.resize(2);
  for (nic::ClientDelivery& delivery : output.deliveries) {
    delivery.source_nic = kSenderNic;
  }
  gate.record_output(output);
  CompletionGate::Entry entry{1, kSenderNic, {2, 0, static_cast<std::uint32_t>(WriteStatus::kOk)}};
  entry.write = {.incarnation = 0, .has_immediate = 1};

  gate.add_completion(entry);
  EXPECT_EQ(gate.count_pending_sources(), 1);
  gate.add_completion(entry);
  EXPECT_EQ(gate.count_pending_sources(), 0);
}

}  // namespace
}  // namespace spray::serve
