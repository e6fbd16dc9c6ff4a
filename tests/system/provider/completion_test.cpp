// What a completion means, and in which order completions come.

#include <gmock/gmock.h>

#include <cstring>

#include "support/api_host.hpp"
#include "system/provider/fabric_node.hpp"

namespace spray::test {
namespace {

class ProviderCompletionTest : public testing::Test {
 protected:
  static constexpr std::size_t kLargeSize = 200'000;

  static InfoPointer find_info_with_default_flags(std::uint64_t flags) {
    const InfoPointer hints = make_hints();
    hints->tx_attr->op_flags = flags;
    return find_info(*hints);
  }

  // Opens the sender, and completes its first contact with the receiver.
  void open_sender(std::uint64_t default_flags = 0) {
    sender_ = std::make_unique<FabricNode>(find_info_with_default_flags(default_flags));
    address_ = sender_->insert_peer(receiver_);
    post_receive({});
    post_send(0, 0);
    receiver_.wait_for_entry();
    sender_->wait_for_entry();
  }

  void post_send(std::size_t offset, std::size_t size, std::uint64_t flags = 0) {
    const iovec vector{&source_[offset], size};
    const fi_msg message{&vector, nullptr, 1, address_, &source_, 0};
    ASSERT_EQ(
        FabricNode::retry_post([&] { return fi_sendmsg(sender_->endpoint, &message, flags); }), 0);
  }

  void post_receive(std::span<std::byte> buffer) const {
    ASSERT_EQ(fi_recv(receiver_.endpoint, buffer.data(), buffer.size(), nullptr, FI_ADDR_UNSPEC,
                      buffer.data()),
              0);
  }

  // A write's completion shows that the transport has delivered the earlier messages.
  void post_empty_write() {
    ASSERT_EQ(fi_write(sender_->endpoint, nullptr, 0, nullptr, address_, 0,
                       receiver_.register_memory({}), nullptr),
              0);
  }

  void expect_no_send_completion() {
    post_empty_write();
    EXPECT_EQ(sender_->wait_for_entry().flags, FI_RMA | FI_WRITE);
  }

  void check_delivery_complete(std::uint64_t flags) {
    post_receive(buffer_);
    receiver_.is_polled = false;
    post_send(0, 100, flags);
    post_empty_write();

    // The receiver's progress thread may deliver the message before the write completes. A send
    // that completes first must therefore have filled the buffer without a poll of the receiver.
    fi_cq_err_entry entry = sender_->wait_for_entry();
    if (entry.flags == (FI_RMA | FI_WRITE)) {
      receiver_.is_polled = true;
      entry = sender_->wait_for_entry();
    }
    EXPECT_EQ(entry.err, 0);
    EXPECT_EQ(entry.op_context, &source_);
    // Synchronizes with the progress thread. Unlike fi_cq_read, this makes no progress.
    EXPECT_EQ(fi_cq_readerr(receiver_.queue, &entry, 0), -FI_EAGAIN);
    EXPECT_EQ(std::memcmp(buffer_.data(), source_.data(), 100), 0);
  }

  std::vector<std::byte> source_ = generate_bytes(2 * kLargeSize, 2);
  std::vector<std::byte> buffer_ = std::vector<std::byte>(kLargeSize);
  FabricNode receiver_;
  std::unique_ptr<FabricNode> sender_;
  fi_addr_t address_ = 0;
};

TEST_F(ProviderCompletionTest, DefaultSendCompletesWithoutCallAtReceiver) {
  open_sender();
  receiver_.is_polled = false;
  post_send(0, 100);

  EXPECT_EQ(sender_->wait_for_entry().err, 0);
}

TEST_F(ProviderCompletionTest, DeliveryCompleteSendHasFilledPostedBuffer) {
  open_sender();
  check_delivery_complete(FI_DELIVERY_COMPLETE);
}

TEST_F(ProviderCompletionTest, DeliveryCompleteIsInheritedFromEndpoint) {
  open_sender(FI_DELIVERY_COMPLETE);
  check_delivery_complete(0);
}

TEST_F(ProviderCompletionTest, DeliveryCompleteSendNeedsNoReceive) {
  open_sender();
  post_send(0, 100, FI_DELIVERY_COMPLETE);

  EXPECT_EQ(sender_->wait_for_entry().err, 0);
}

TEST_F(ProviderCompletionTest, MatchCompleteSendWaitsForReceive) {
  open_sender();
  post_send(0, 100, FI_MATCH_COMPLETE);
  expect_no_send_completion();

  post_receive(buffer_);
  EXPECT_EQ(sender_->wait_for_entry().op_context, &source_);
  EXPECT_EQ(std::memcmp(buffer_.data(), source_.data(), 100), 0);
}

// tests/system/network also runs this with loss.
TEST_F(ProviderCompletionTest, MatchedMessagesCompleteInPostingOrder) {
  constexpr std::size_t kMessageCount = 2000;
  open_sender();
  std::vector<std::vector<std::byte>> buffers(kMessageCount);
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    buffers[index].resize(index % 50 == 0 ? kLargeSize : 1 + mix_bits(index) % 10'000);
    post_receive(buffers[index]);
  }
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    post_send(index, buffers[index].size(), index % 3 == 0 ? FI_MORE : 0);
  }

  for (std::size_t index = 0; index < kMessageCount; ++index) {
    const fi_cq_err_entry entry = receiver_.wait_for_entry();
    ASSERT_EQ(entry.op_context, buffers[index].data()) << "message " << index;
    ASSERT_EQ(entry.len, buffers[index].size());
    ASSERT_EQ(std::memcmp(buffers[index].data(), &source_[index], entry.len), 0);
  }
}

TEST_F(ProviderCompletionTest, RemoteDataOfWriteFollowsMatchedMessage) {
  open_sender();
  const std::uint64_t key = receiver_.register_memory({});
  post_receive(buffer_);
  post_send(0, kLargeSize);
  ASSERT_EQ(fi_inject_writedata(sender_->endpoint, nullptr, 0, 7, address_, 0, key), 0);

  EXPECT_EQ(receiver_.wait_for_entry().len, kLargeSize);
  EXPECT_EQ(receiver_.wait_for_entry().data, 7);
}

}  // namespace
}  // namespace spray::test
