#include "cluster/exchange/leaf_log.hpp"

#include <gtest/gtest.h>

#include <array>

#include "unit/cluster/cluster_testing.hpp"

namespace spray::cluster {
namespace {

TEST(LeafLogTest, ReusesTheMemoryOfDroppedRoundsAndKeepsTheOthers) {
  constexpr std::uint64_t kIntervalLength = 10;
  // One round of each interval exceeds a segment.
  const auto make_output = [](std::uint64_t round) {
    return make_bytes(round % kIntervalLength == 3 ? 2'200'001 : 300'001, round);
  };
  LeafLog log;
  log.reserve_memory(std::uint64_t{4} << 20, 2);
  log.start_interval(0);
  log.add_status(0, 0, {});
  for (std::uint64_t round = 0; round < 4 * kIntervalLength; ++round) {
    const Bytes bytes = make_output(round);
    const std::array index{EncodedBatches::Entry{1, static_cast<std::uint32_t>(bytes.size())}};
    log.add_output(0, round, {}, {bytes, index});
    ASSERT_TRUE(log.add_merged_status(round, {}));
    if (round % kIntervalLength == 5) {
      log.drop_rounds_before(round - 5);
    }
  }
  EXPECT_LT(log.get_size(), 10 << 20);
  for (std::uint64_t round = log.get_first_round(); round < 4 * kIntervalLength; ++round) {
    Bytes bytes;
    log.replay_leaf(0, round, [&](EncodedBatches batches) {
      bytes.assign(batches.bytes.begin(), batches.bytes.begin() + batches.index.front().size);
    });
    EXPECT_TRUE(bytes == make_output(round)) << round;
  }
}

}  // namespace
}  // namespace spray::cluster
