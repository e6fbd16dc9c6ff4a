// The limit on a peer's buffered messages, and its extension.

#include "host/messaging/buffer_window.hpp"

#include <gtest/gtest.h>

#include "host/messaging/stall_detector.hpp"

namespace spray::messaging {
namespace {

using namespace std::chrono_literals;

class ProviderBufferWindowTest : public testing::Test {
 protected:
  static constexpr std::size_t kSize = kMaxInjectSize;

  // Returns the number of admitted injects.
  std::size_t fill_window() {
    std::size_t count = 0;
    for (; window_.admit_inject(); ++count) {
      window_.add_message(kSize);
    }
    return count;
  }

  CompletionList completions_;
  Endpoint endpoint_;
  ChannelContext context_{endpoint_, completions_, completions_};
  WriteQueue writes_{context_, 0};  // Never flushed.
  BufferWindow window_{writes_};
};

TEST_F(ProviderBufferWindowTest, OtherSendsLeaveSpaceForInjects) {
  while (window_.admits_send(0)) {
    window_.add_message(0);
  }
  EXPECT_EQ(fill_window(), kReservedInjectSize / compute_buffered_size(kSize));
}

TEST_F(ProviderBufferWindowTest, ExtensionAdmitsOnlyInjectsAndOnlyOnRequest) {
  const std::size_t count = fill_window();
  window_.handle_credit(compute_buffered_size(kSize));
  window_.handle_extension();
  EXPECT_EQ(fill_window(), 1);

  window_.handle_extension();
  EXPECT_FALSE(window_.admits_send(0));
  EXPECT_EQ(fill_window(), count);
}

// The credit for a small inject would answer the refused one's request, and prevent an extension.
TEST_F(ProviderBufferWindowTest, SmallInjectsDoNotStarveRefusedInject) {
  for (int extension_count = 0; extension_count < 3; ++extension_count) {
    ASSERT_GT(fill_window(), 0) << "extension_count " << extension_count;
    if (window_.admit_inject()) {
      window_.add_message(0);
      window_.handle_credit(compute_buffered_size(0));
    }
    window_.handle_extension();
  }
}

// A caller that ignores the error of an inject would lose that message.
TEST_F(ProviderBufferWindowTest, EveryExtensionAdmitsInjects) {
  constexpr std::size_t kTotalSize = std::size_t{2} << 30;
  for (std::size_t index = 0; index < kTotalSize / kSize; ++index) {
    if (!window_.admit_inject()) {
      window_.handle_extension();
      ASSERT_TRUE(window_.admit_inject());
    }
    window_.add_message(kSize);
  }
}

class ProviderStallDetectorTest : public testing::Test {
 protected:
  int count_stalls(bool has_operation, StallDetector::Clock::duration interval, int poll_count) {
    int stall_count = 0;
    for (int index = 0; index < poll_count; ++index) {
      stall_count += detector_.record_poll(has_operation, now_ += interval) ? 1 : 0;
    }
    return stall_count;
  }

  StallDetector detector_;
  StallDetector::Clock::time_point now_;
};

TEST_F(ProviderStallDetectorTest, CountsOnlyPollsThatWaitForAnOperation) {
  EXPECT_EQ(count_stalls(false, 1ms, 1000), 0);
  EXPECT_EQ(count_stalls(true, 1ms, 1000), 1s / kMaxReceiverStall);
  detector_.record_retry();
  EXPECT_EQ(count_stalls(false, 1ms, 1000), 1);
}

TEST_F(ProviderStallDetectorTest, IgnoresReceiverThatComputesBetweenItsMessages) {
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(count_stalls(true, 1s, 3), 0);
    detector_.reset_stall();
  }
}

}  // namespace
}  // namespace spray::messaging
