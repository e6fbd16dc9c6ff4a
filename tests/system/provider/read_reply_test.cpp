// The target's side of fi_read.

#include <gtest/gtest.h>

#include <numeric>

#include "system/provider/peer_process.hpp"

namespace spray::test {
namespace {

// libspray drops a packet whose source changes while it is sent, so it must not read the region.
TEST(ProviderReadReplyTest, IsACopyOfTheRegion) {
  setenv("SPRAY_TIMEOUT_MS", "60000", 1);
  PeerProcess process([](PeerSide& side) {
    side.post_send({});
    side.node.wait_for_entry();
    side.wait_for_other_side();
    std::vector buffer(side.memory.size(), std::byte{2});
    fi_read(side.node.endpoint, buffer.data(), buffer.size(), nullptr, side.peer, 0, side.peer_key,
            nullptr);
    side.post_send({});
    side.node.wait_for_entry();  // The send follows the request.
    side.control.send_value(0);
    side.control.send_value(
        static_cast<int>(side.node.wait_for_entry().err == 0 && is_zero(buffer)));
  });
  PeerSide& side = *process.side;
  side.post_receive({});
  side.node.wait_for_entry();
  side.wait_for_other_side();
  side.control.receive_value<int>();
  process.child->pause_process();
  side.post_receive({});
  side.node.wait_for_entry();

  std::ranges::fill(side.memory, std::byte{1});
  process.child->resume_process();
  EXPECT_EQ(side.poll_for_value(), 1);
}

// The replies to these reads exceed SPRAY_MAX_OUTSTANDING_WRITES.
TEST(ProviderReadReplyTest, SlowTargetAnswersMoreReadsThanItsWriteQueueHolds) {
  constexpr std::size_t kReaderCount = 200;
  constexpr std::size_t kReadCount = 5400;  // Their requests fit in a ring.
  setenv("SPRAY_TIMEOUT_MS", "60000", 1);
  setenv("SPRAY_PLANES", "1", 1);
  setenv("SPRAY_PORTS_PER_PLANE", "1", 1);
  std::vector<std::uint64_t> words(kReadCount);
  std::iota(words.begin(), words.end(), 1);
  std::vector results(kReaderCount, std::vector<std::uint64_t>(kReadCount));
  FabricNode target;
  std::deque<FabricNode> readers(kReaderCount);
  unsetenv("SPRAY_PLANES");
  unsetenv("SPRAY_PORTS_PER_PLANE");
  const std::uint64_t key =
      target.register_memory(std::as_writable_bytes(std::span(words)), FI_REMOTE_READ);
  for (FabricNode& reader : readers) {
    ASSERT_EQ(fi_send(reader.endpoint, "", 0, nullptr, reader.insert_peer(target), nullptr), 0);
    ASSERT_EQ(reader.wait_for_entry().err, 0);
    reader.is_polled = false;
  }
  target.is_polled = false;
  for (std::size_t reader = 0; reader < kReaderCount; ++reader) {
    // With FI_MORE, the requests of a reader share one write.
    for (std::size_t index = 0; index < kReadCount; ++index) {
      const iovec vector{&results[reader][index], 8};
      const fi_rma_iov range{8 * index, 8, key};
      const fi_msg_rma message{&vector, nullptr, 1, 0, &range, 1, nullptr, 0};
      ASSERT_EQ(fi_readmsg(readers[reader].endpoint, &message, FI_MORE), 0);
    }
    ASSERT_EQ(fi_send(readers[reader].endpoint, "", 0, nullptr, 0, nullptr), 0);
    readers[reader].is_polled = true;
    ASSERT_EQ(readers[reader].wait_for_entry().err, 0);
    readers[reader].is_polled = false;
  }

  target.is_polled = true;
  for (std::size_t reader = 0; reader < kReaderCount; ++reader) {
    readers[reader].is_polled = true;
    for (std::size_t index = 0; index < kReadCount; ++index) {
      ASSERT_EQ(readers[reader].wait_for_entry().err, 0);
    }
    ASSERT_EQ(results[reader], words);
  }
}

}  // namespace
}  // namespace spray::test
