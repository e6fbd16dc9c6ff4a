// The gateway's check of the windows that bound a client's bytes in the workers.

#include "cluster/serve/outstanding_writes.hpp"

#include <gtest/gtest.h>

#include <random>

#include "host/attach/write_tracker.hpp"
#include "support/api_host.hpp"

namespace spray::serve {
namespace {

using attach::kMinPeerWindowSize;

class OutstandingWritesTest : public testing::Test {
 protected:
  static constexpr NicId kPeerCount = attach::kClientWindowSize / kMinPeerWindowSize;

  void add_batch(const attach::WriteBatch& batch) {
    writes_.add_batch(batch, kMinPeerWindowSize, [](nic::ClientId) { return false; });
  }

  void add_write(nic::ClientId peer, NicId nic, std::uint32_t size = kMinPeerWindowSize,
                 std::uint32_t flags = 0) {
    batch_.payload.resize(size);
    batch_.commands = {{.kind = nic::ClientCommand::Kind::kPost,
                        .payload_size = size,
                        .peer = peer,
                        .peer_nic = nic,
                        .flags = flags,
                        .size = size}};
    add_batch(batch_);
  }

  void fill_client_window() {
    for (NicId nic = 1; nic <= kPeerCount; ++nic) {
      add_write(nic, nic);
    }
  }

  OutstandingWrites writes_;
  attach::WriteBatch batch_;
};

TEST_F(OutstandingWritesTest, RefusesWritesBeyondClientWindow) {
  fill_client_window();
  std::ignore = writes_.remove_write(1);
  add_write(1, 1);
  add_write(kPeerCount + 1, kPeerCount + 1, attach::kReservedPeerSize / 2);

  EXPECT_THROW(add_write(kPeerCount + 1, kPeerCount + 1, attach::kReservedPeerSize / 2), RunError);
}

TEST_F(OutstandingWritesTest, RefusesWritesBeyondPeerWindow) {
  constexpr std::uint32_t kHigh = nic::ClientCommand::kHasHighPriority;
  for (const std::uint32_t flags : {0U, kHigh}) {
    writes_ = {};
    add_write(1, 1);
    add_write(1, 1);
    add_write(1, 1, 0, kHigh);
    EXPECT_THROW(add_write(1, 1, 0, flags), RunError);
    EXPECT_THROW(add_write(2, 1, 0, flags), RunError);
  }
}

// The completions reach the client after the gateway has removed their writes.
TEST_F(OutstandingWritesTest, AcceptsEveryBatchOfWriteTracker) {
  const std::vector<std::byte> source(kMinPeerWindowSize / 2);
  std::deque<spray_completion> completions;
  attach::WriteTracker tracker(completions);
  tracker.add_peer(1, 1);
  std::mt19937 random(1);
  std::size_t posted_count = 0;  // At the gateway.
  std::size_t removed_count = 0;
  for (int step = 0; step < 4000; ++step) {
    const auto action = random() % 32;
    if (action == 0) {
      spray_write write =
          test::make_write(1, 0, 0, std::span(source).first(random() % source.size()));
      write.flags = random() % 8 == 0 ? SPRAY_WRITE_HIGH_PRIORITY : 0;
      tracker.post_write(write);
    } else if (action == 1 && posted_count != 0 && step > 1000) {
      std::ignore = writes_.remove_write(1);
      --posted_count;
      ++removed_count;
    } else if (action < 5 && removed_count != 0) {
      tracker.handle_completion({1, 1, SPRAY_WRITE_OK});
      --removed_count;
    } else {
      const attach::WriteBatch batch = tracker.take_batch();
      ASSERT_NO_THROW(add_batch(batch)) << step;
      posted_count += static_cast<std::size_t>(std::ranges::count(
          batch.commands, nic::ClientCommand::Kind::kPost, &nic::ClientCommand::kind));
    }
  }
  EXPECT_GT(completions.size(), 10);
}

}  // namespace
}  // namespace spray::serve
