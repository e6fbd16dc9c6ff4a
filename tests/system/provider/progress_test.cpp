// Posted operations that must end without a later call, and the close.

#include <gtest/gtest.h>

#include <thread>

#include "host/messaging/limits.hpp"
#include "support/api_host.hpp"
#include "system/provider/fabric_node.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;

class ProviderProgressTest : public testing::Test {
 protected:
  static constexpr std::size_t kLargeSize = 200'000;

  static void SetUpTestSuite() { setenv("SPRAY_TIMEOUT_MS", "2000", 1); }

  void post_send(std::size_t size, std::uint64_t flags = 0) {
    const iovec vector{source_.data(), size};
    const fi_msg message{&vector, nullptr, 1, address_, nullptr, 0};
    ASSERT_EQ(fi_sendmsg(sender_.endpoint, &message, flags), 0);
  }

  void post_receive() {
    ASSERT_EQ(fi_recv(receiver_.endpoint, buffer_.data(), buffer_.size(), nullptr, FI_ADDR_UNSPEC,
                      nullptr),
              0);
  }

  void expect_message(std::size_t size) {
    post_receive();
    const fi_cq_err_entry entry = receiver_.wait_for_entry();
    ASSERT_EQ(entry.err, 0);
    ASSERT_EQ(entry.len, size);
    EXPECT_TRUE(std::ranges::equal(std::span(buffer_).first(size), std::span(source_).first(size)));
  }

  void complete_first_contact() {
    post_send(0);
    expect_message(0);
    ASSERT_EQ(sender_.wait_for_entry().err, 0);
  }

  std::vector<std::byte> source_ = generate_bytes(kLargeSize, 3);
  std::vector<std::byte> buffer_ = std::vector<std::byte>(kLargeSize);
  FabricNode sender_;
  FabricNode receiver_;
  fi_addr_t address_ = sender_.insert_peer(receiver_);
};

TEST_F(ProviderProgressTest, FirstSendNeedsNoLaterCall) {
  sender_.is_polled = false;
  post_send(100);
  expect_message(100);
}

TEST_F(ProviderProgressTest, RendezvousNeedsNoLaterCall) {
  complete_first_contact();
  sender_.is_polled = false;
  post_send(kLargeSize);
  expect_message(kLargeSize);
}

TEST_F(ProviderProgressTest, SendBehindRejectedWriteNeedsNoLaterCall) {
  complete_first_contact();
  sender_.is_polled = false;
  ASSERT_EQ(fi_inject_write(sender_.endpoint, "a", 1, address_, 0, receiver_.register_memory({})),
            0);
  post_send(100);
  expect_message(100);

  sender_.is_polled = true;
  EXPECT_EQ(sender_.wait_for_entry().err, FI_EINVAL);
}

TEST_F(ProviderProgressTest, SendBehindWriteNeedsNoCallOfReceiver) {
  complete_first_contact();
  receiver_.is_polled = false;
  ASSERT_EQ(fi_inject_write(sender_.endpoint, "", 0, address_, 0, receiver_.register_memory({})),
            0);
  post_send(100);
  ASSERT_EQ(fi_av_remove(sender_.address_vector, &address_, 1, 0), 0);

  EXPECT_EQ(sender_.wait_for_entry().err, 0);
}

TEST_F(ProviderProgressTest, SendBehindWriteSucceedsIfReceiverTakesItAndCloses) {
  complete_first_contact();
  sender_.is_polled = false;
  ASSERT_EQ(fi_inject_write(sender_.endpoint, "", 0, address_, 0, receiver_.register_memory({})),
            0);
  post_send(100);
  expect_message(100);
  receiver_.close_endpoint();

  sender_.is_polled = true;
  EXPECT_EQ(sender_.wait_for_entry().err, 0);
}

// The messages need a ring, and then credit.
TEST_F(ProviderProgressTest, PostedReceivesNeedNoLaterCall) {
  constexpr std::size_t kSize = messaging::kMaxInjectSize;
  constexpr std::size_t kCount = 2 * messaging::kMaxRingSize / kSize;
  receiver_.is_polled = false;
  for (std::size_t index = 0; index < kCount; ++index) {
    post_receive();
  }
  for (std::size_t index = 0; index < kCount; ++index) {
    ASSERT_EQ(FabricNode::retry_post(
                  [&] { return fi_inject(sender_.endpoint, source_.data(), kSize, address_); }),
              0);
  }
  sender_.close_endpoint();
}

TEST_F(ProviderProgressTest, ReceiveOfAnnouncedMessageNeedsNoLaterCall) {
  post_send(kLargeSize);
  post_send(0, FI_DELIVERY_COMPLETE);
  ASSERT_EQ(sender_.wait_for_entry().err, 0);  // The receiver has buffered the announcement.
  receiver_.is_polled = false;
  post_receive();

  EXPECT_EQ(sender_.wait_for_entry().err, 0);
}

TEST_F(ProviderProgressTest, InjectedMessagesBeyondTheBufferLimitOutliveTheirSender) {
  constexpr std::size_t kSize = messaging::kMaxInjectSize;
  constexpr std::size_t kCount = messaging::kMaxBufferedSize / kSize + 100;
  for (std::size_t index = 0; index < kCount; ++index) {
    ASSERT_EQ(FabricNode::retry_post(
                  [&] { return fi_inject(sender_.endpoint, source_.data(), kSize, address_); }),
              0);
  }
  sender_.close_endpoint();

  for (std::size_t index = 0; index < kCount; ++index) {
    ASSERT_NO_FATAL_FAILURE(expect_message(kSize)) << "message " << index;
  }
}

TEST_F(ProviderProgressTest, InjectsWaitForReceiverAtTheBufferLimit) {
  constexpr std::size_t kSize = messaging::kMaxInjectSize;
  constexpr std::size_t kCount = 2 * messaging::kMaxBufferedSize / kSize;
  const std::uint64_t key = receiver_.register_memory({}, FI_REMOTE_READ);
  const auto inject_message = [&] {
    return fi_inject(sender_.endpoint, source_.data(), kSize, address_);
  };
  std::size_t received_count = 0;
  for (std::size_t sent_count = 0; sent_count < kCount;) {
    ssize_t result = inject_message();
    if (result == -FI_EAGAIN) {
      // The reply follows every credit that the receiver can give.
      ASSERT_EQ(fi_read(sender_.endpoint, nullptr, 0, nullptr, address_, 0, key, nullptr), 0);
      ASSERT_EQ(sender_.wait_for_entry().err, 0);
      result = inject_message();
    }
    if (result == -FI_EAGAIN) {
      // The receiver may owe a credit of just below kBufferCreditThreshold.
      ASSERT_GT((sent_count - received_count + 1) * messaging::compute_buffered_size(kSize),
                messaging::kMaxBufferedSize - messaging::kBufferCreditThreshold);
      ASSERT_NO_FATAL_FAILURE(expect_message(kSize));
      ++received_count;
    } else {
      ASSERT_EQ(result, 0);
      ASSERT_LE((++sent_count - received_count) * kSize, messaging::kMaxBufferedSize);
    }
  }
  sender_.close_endpoint();  // Its last inject is outstanding, and the receiver would close first.
}

// With only the extensions after kMaxInjectStall, this would exceed kTestTimeout.
TEST_F(ProviderProgressTest, SlowWaitingReceiveGetsMessageBehindInjectsBeyondTheBufferLimit) {
  constexpr std::size_t kSize = messaging::kMaxInjectSize;
  constexpr std::size_t kCount = 16 * messaging::kMaxBufferedSize / kSize;
  ASSERT_EQ(fi_trecv(receiver_.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, 1, 0, nullptr), 0);
  std::size_t sent_count = 0;
  poll_until([&] {
    while (sent_count < kCount &&
           fi_inject(sender_.endpoint, source_.data(), kSize, address_) == 0) {
      ++sent_count;
    }
    return sent_count == kCount && fi_tinject(sender_.endpoint, "", 0, address_, 1) == 0;
  });

  EXPECT_EQ(receiver_.wait_for_entry().flags, FI_TAGGED | FI_RECV);
}

// Open MPI acknowledges a synchronous send in this way.
TEST_F(ProviderProgressTest, CloseWaitsForSendWithoutCompletion) {
  FabricNode client(find_info(*make_hints()), FI_SELECTIVE_COMPLETION);
  client.is_polled = false;
  ASSERT_EQ(fi_send(client.endpoint, source_.data(), 100, nullptr, client.insert_peer(receiver_),
                    nullptr),
            0);
  const std::jthread closing_thread([&] { client.close_endpoint(); });
  std::this_thread::sleep_for(1s);  // The receiver computes.

  expect_message(100);
}

TEST_F(ProviderProgressTest, SlowCloseReportsSendThatThePeerNeverTakes) {
  FabricNode client(find_info(*make_hints()), FI_SELECTIVE_COMPLETION);
  ASSERT_EQ(fi_send(client.endpoint, "", 0, nullptr, client.insert_peer(receiver_), nullptr), 0);

  client.close_endpoint(-FI_ETIMEDOUT);
}

TEST_F(ProviderProgressTest, ClosingEndpointConfirmsNoDelivery) {
  complete_first_contact();
  const fi_addr_t sender_address = receiver_.insert_peer(sender_);
  const auto inject_message = [&] { return fi_inject(receiver_.endpoint, "", 0, sender_address); };
  ASSERT_EQ(fi_send(receiver_.endpoint, "", 0, nullptr, sender_address, nullptr), 0);
  ASSERT_EQ(receiver_.wait_for_entry().err, 0);
  receiver_.is_polled = false;
  post_receive();
  post_send(100, FI_DELIVERY_COMPLETE);
  post_send(0);
  ASSERT_EQ(sender_.wait_for_entry().err, 0);  // Both messages are in the ring.
  ASSERT_EQ(inject_message(), 0);
  receiver_.close_endpoint();

  // The provider's thread may have filled the receive between the last two calls.
  const bool is_filled =
      std::ranges::equal(std::span(buffer_).first(100), std::span(source_).first(100));
  const int error = sender_.wait_for_entry().err;
  EXPECT_TRUE(error == FI_ETIMEDOUT || (error == 0 && is_filled)) << error;
}

TEST_F(ProviderProgressTest, UnmatchedOperationsBeyondTheQueueSizeBlockNoOther) {
  complete_first_contact();
  constexpr std::size_t kCount = messaging::kQueueSize + 100;
  const fi_msg message{nullptr, nullptr, 0, address_, nullptr, 0};
  for (std::size_t index = 0; index < kCount; ++index) {
    ASSERT_EQ(fi_recv(sender_.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr), 0);
    const auto post = [&] {
      return fi_sendmsg(sender_.endpoint, &message, FI_MATCH_COMPLETE | FI_MORE);
    };
    ASSERT_EQ(FabricNode::retry_post(post), 0);
  }

  const std::uint64_t key = receiver_.register_memory({});
  ASSERT_EQ(FabricNode::retry_post([&] {
              return fi_write(sender_.endpoint, nullptr, 0, nullptr, address_, 0, key, nullptr);
            }),
            0);
  EXPECT_EQ(sender_.wait_for_entry().flags, FI_RMA | FI_WRITE);
}

TEST_F(ProviderProgressTest, PeerThatFillsTheQueueBlocksNoOther) {
  FabricNode idle_peer;
  idle_peer.is_polled = false;  // It offers no ring, so the sends to it wait in the provider.
  const fi_msg message{nullptr, nullptr, 0, sender_.insert_peer(idle_peer), nullptr, 0};
  for (std::size_t index = 0; index < messaging::kQueueSize; ++index) {
    ASSERT_EQ(fi_sendmsg(sender_.endpoint, &message, FI_MORE), 0);
  }
  EXPECT_EQ(fi_sendmsg(sender_.endpoint, &message, 0), -FI_EAGAIN);

  ASSERT_NO_FATAL_FAILURE(post_send(100));
  expect_message(100);
}

TEST_F(ProviderProgressTest, FullQueueAcceptsEmptySendWithoutCompletion) {
  FabricNode sender(find_info(*make_hints()), FI_SELECTIVE_COMPLETION);
  const fi_msg message{nullptr, nullptr, 0, sender.insert_peer(receiver_), nullptr, 0};
  for (std::size_t index = 0; index < messaging::kQueueSize; ++index) {
    ASSERT_EQ(fi_sendmsg(sender.endpoint, &message, FI_COMPLETION | FI_MORE), 0);
  }
  ASSERT_EQ(fi_sendmsg(sender.endpoint, &message, FI_COMPLETION), -FI_EAGAIN);
  ASSERT_EQ(fi_sendmsg(sender.endpoint, &message, 0), 0);

  for (std::size_t index = 0; index <= messaging::kQueueSize; ++index) {
    ASSERT_EQ(fi_recv(receiver_.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr), 0);
  }
  for (std::size_t index = 0; index <= messaging::kQueueSize; ++index) {
    ASSERT_EQ(receiver_.wait_for_entry().err, 0);
  }
}

TEST_F(ProviderProgressTest, SlowEmptySendsWithoutCompletionHaveBackpressure) {
  FabricNode sender(find_info(*make_hints()), FI_SELECTIVE_COMPLETION);
  const fi_msg message{nullptr, nullptr, 0, sender.insert_peer(receiver_), nullptr, 0};
  for (std::size_t index = 0; index < messaging::kReservedEmptySendCount; ++index) {
    ASSERT_EQ(fi_sendmsg(sender.endpoint, &message, FI_MORE), 0);
  }
  ASSERT_EQ(fi_sendmsg(sender.endpoint, &message, 0), -FI_EAGAIN);

  for (std::size_t index = 0; index < messaging::kReservedEmptySendCount; ++index) {
    ASSERT_EQ(fi_recv(receiver_.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr), 0);
  }
  for (std::size_t index = 0; index < messaging::kReservedEmptySendCount; ++index) {
    ASSERT_EQ(receiver_.wait_for_entry().err, 0);
  }
}

TEST_F(ProviderProgressTest, SlowSmallMessagesCountWithTheirBookkeeping) {
  constexpr std::size_t kCount = messaging::kMaxBufferedSize / 200;
  for (std::size_t index = 0; index < kCount; ++index) {
    ASSERT_EQ(FabricNode::retry_post([&] {
                return fi_send(sender_.endpoint, source_.data(), 1, nullptr, address_, nullptr);
              }),
              0);
  }
  // This write completes after every send that the receiver has buffered.
  const std::uint64_t key = receiver_.register_memory({});
  ASSERT_EQ(FabricNode::retry_post([&] {
              return fi_writedata(sender_.endpoint, "", 0, nullptr, 0, address_, 0, key, this);
            }),
            0);

  std::size_t buffered_count = 0;
  while (sender_.wait_for_entry().op_context != this) {
    ++buffered_count;
  }
  EXPECT_GT(buffered_count, kCount / 2);
  EXPECT_LT(buffered_count, kCount);
}

// A closing endpoint holds the domain's lock.
TEST_F(ProviderProgressTest, CloseAdvancesOtherEndpointsOfItsDomain) {
  fid_ep* endpoint = nullptr;
  ASSERT_EQ(fi_endpoint(receiver_.domain, find_info(*make_hints()).get(), &endpoint, this), 0);
  ASSERT_EQ(fi_ep_bind(endpoint, &receiver_.address_vector->fid, 0), 0);
  ASSERT_EQ(
      fi_ep_bind(endpoint, &receiver_.queue->fid, FI_TRANSMIT | FI_RECV | FI_SELECTIVE_COMPLETION),
      0);
  ASSERT_EQ(fi_enable(endpoint), 0);
  post_receive();
  ASSERT_EQ(fi_send(endpoint, source_.data(), kLargeSize, nullptr, receiver_.insert_peer(receiver_),
                    this),
            0);

  EXPECT_EQ(fi_close(&endpoint->fid), 0);
  EXPECT_EQ(receiver_.wait_for_entry().len, kLargeSize);
  EXPECT_TRUE(buffer_ == source_);
}

TEST_F(ProviderProgressTest, AutomaticProgressNeedsNoCallOfTheTarget) {
  const InfoPointer hints = make_hints();
  hints->domain_attr->data_progress = FI_PROGRESS_AUTO;
  InfoPointer info = find_info(*hints);
  ASSERT_NE(info, nullptr);
  EXPECT_EQ(info->domain_attr->data_progress, FI_PROGRESS_AUTO);
  FabricNode target(std::move(info));
  target.is_polled = false;
  const std::uint64_t key = target.register_memory(source_, FI_REMOTE_READ);

  ASSERT_EQ(fi_read(sender_.endpoint, buffer_.data(), buffer_.size(), nullptr,
                    sender_.insert_peer(target), 0, key, nullptr),
            0);
  EXPECT_EQ(sender_.wait_for_entry().err, 0);
  EXPECT_TRUE(buffer_ == source_);
}

}  // namespace
}  // namespace spray::test
