#include "transport/overlap_index.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "base/hash.hpp"

namespace spray::transport {
namespace {

// One connection whose writes have one packet each.
class OverlapIndexTest : public testing::Test {
 protected:
  void post_write(const WriteRequest& request) { queue_.push(pool_, request, 1); }
  bool is_write_blocked() { return index_.is_write_blocked(0, queue_, pool_); }
  void send_write() { queue_.record_transmission(pool_, 1); }
  void complete_write() {
    ASSERT_TRUE(queue_.record_acknowledgement(queue_.get_acknowledged_sequence() + 1));
    index_.remove_oldest(0, queue_, pool_);
    queue_.pop_oldest(pool_);
  }

  WritePool pool_;
  WriteQueue queue_{0xffff'ff00};
  OverlapIndex index_;
};

TEST_F(OverlapIndexTest, AgreesWithAScanOfAllIncompleteWrites) {
  std::deque<WriteRequest> sent;
  std::uint32_t blocked_count = 0;
  for (std::uint64_t index = 0; index < 20'000; ++index) {
    const bool is_repeat = !sent.empty() && hash_values(index, 0) % 8 == 0;
    const WriteRequest request =
        is_repeat ? sent.back()
                  : WriteRequest{.key = static_cast<MemoryKey>(hash_values(index, 1) % 2),
                                 .remote_offset = hash_values(index, 2) % 20'000,
                                 .source_address = index,
                                 .size = hash_values(index, 3) % 6};
    post_write(request);
    const auto overlaps_request = [&](const WriteRequest& other) {
      return other.key == request.key &&
             std::max(other.remote_offset, request.remote_offset) <
                 std::min(other.remote_offset + other.size, request.remote_offset + request.size);
    };
    for (; !is_repeat && std::ranges::any_of(sent, overlaps_request); sent.pop_front()) {
      ASSERT_TRUE(is_write_blocked()) << index;
      complete_write();
      ++blocked_count;
    }
    ASSERT_FALSE(is_write_blocked()) << index;
    send_write();
    sent.push_back(request);
  }
  EXPECT_GT(blocked_count, 10'000);
}

// A scan for each write would make 10^11 comparisons, and exceed the test's time limit.
TEST_F(OverlapIndexTest, TakesManyWritesAtDescendingOffsets) {
  for (std::uint64_t index = 500'000; index != 0; --index) {
    post_write({.remote_offset = 8 * index, .size = 8});
    ASSERT_FALSE(is_write_blocked());
    send_write();
  }
  post_write({.remote_offset = 8 * 250'000 + 7, .size = 1});
  EXPECT_TRUE(is_write_blocked());
}

}  // namespace
}  // namespace spray::transport
