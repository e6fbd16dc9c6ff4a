#include <gmock/gmock.h>

#include <cstring>

#include "support/api_host.hpp"
#include "system/provider/fabric_node.hpp"

namespace spray::test {
namespace {

// The parameter is the size of the messages.
class ProviderTaggedTest : public testing::TestWithParam<std::size_t> {
 protected:
  static constexpr std::uint64_t kHighBit = std::uint64_t{1} << 63;

  struct Selector {
    std::uint64_t tag = 0;
    std::uint64_t ignored_bits = 0;
    fi_addr_t source = FI_ADDR_UNSPEC;
  };

  static void SetUpTestSuite() { setenv("SPRAY_TIMEOUT_MS", "2000", 1); }

  static InfoPointer find_tagged_info() {
    return find_info(*make_hints(FI_MSG | FI_TAGGED | FI_DIRECTED_RECV));
  }

  // The message starts at byte `id` of `source_`, and has `id` as its remote data.
  void post_send(const FabricNode& node, std::uint64_t tag, std::size_t id) {
    ASSERT_EQ(fi_tsenddata(node.endpoint, &source_[id], GetParam(), nullptr, id,
                           node.insert_peer(receiver_), tag, nullptr),
              0);
  }

  // Returns once the earlier messages of `node` are in the receiver's unexpected queue.
  void wait_for_arrival(const FabricNode& node) {
    const fi_addr_t address = node.insert_peer(receiver_);
    ASSERT_EQ(fi_recv(receiver_.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr), 0);
    FabricNode::retry_post([&] { return fi_inject(node.endpoint, nullptr, 0, address); });
    ASSERT_EQ(receiver_.wait_for_entry().flags, FI_MSG | FI_RECV);
  }

  ssize_t post_receive(const Selector& selector, std::uint64_t flags = 0, std::size_t index = 0) {
    const iovec vector{buffer_.data(), buffer_.size()};
    const fi_msg_tagged message{&vector,
                                nullptr,
                                1,
                                selector.source,
                                selector.tag,
                                selector.ignored_bits,
                                &contexts_.at(index),
                                0};
    return fi_trecvmsg(receiver_.endpoint, &message, flags);
  }

  fi_cq_err_entry complete_receive(const Selector& selector, std::uint64_t flags) {
    EXPECT_EQ(post_receive(selector, flags), 0);
    return receiver_.wait_for_entry();
  }

  // Returns the message's id.
  std::size_t receive_message(const Selector& selector, std::uint64_t flags = 0) {
    const fi_cq_err_entry entry = complete_receive(selector, flags);
    EXPECT_EQ(entry.err, 0);
    EXPECT_EQ(entry.flags, FI_TAGGED | FI_RECV | FI_REMOTE_CQ_DATA);
    EXPECT_EQ(entry.len, GetParam());
    EXPECT_EQ(std::memcmp(buffer_.data(), &source_[entry.data], GetParam()), 0);
    return entry.data;
  }

  std::vector<std::byte> source_ = generate_bytes(GetParam() + 1000, 3);
  std::vector<std::byte> buffer_ = std::vector<std::byte>(GetParam());
  std::array<fi_context, 3> contexts_{};
  FabricNode sender_{find_tagged_info()};
  FabricNode receiver_{find_tagged_info()};
};

TEST_P(ProviderTaggedTest, MatchesOldestMessageWithTagUnderMask) {
  std::size_t id = 0;
  for (const std::uint64_t tag : {kHighBit | 0x21, 0x12UL, 0x21UL, 0x13UL, 0x21UL}) {
    post_send(sender_, tag, id++);
  }
  wait_for_arrival(sender_);

  EXPECT_EQ(receive_message({0x21}), 2);
  EXPECT_EQ(receive_message({0x1f, 0xf}), 1);
  EXPECT_EQ(receive_message({0x21}), 4);
  EXPECT_EQ(complete_receive({0, ~0UL}, 0).tag, kHighBit | 0x21);
  EXPECT_EQ(sender_.wait_for_entry().flags, FI_TAGGED | FI_SEND);
}

TEST_P(ProviderTaggedTest, ReceivesMessageBehindManyUnmatchedOnes) {
  for (int index = 0; index < 5000; ++index) {
    post_send(sender_, 1, 0);
  }
  post_send(sender_, 2, 9);

  EXPECT_EQ(receive_message({2}), 9);
}

TEST_P(ProviderTaggedTest, DirectedReceiveSkipsOtherPeers) {
  const FabricNode other(find_tagged_info());
  ASSERT_EQ(post_receive({.tag = 5, .source = receiver_.insert_peer(other)}), 0);
  post_send(sender_, 5, 1);
  wait_for_arrival(sender_);
  post_send(other, 5, 2);
  EXPECT_EQ(receiver_.wait_for_entry().data, 2);

  post_send(other, 5, 3);
  wait_for_arrival(other);
  EXPECT_EQ(receive_message({.tag = 5, .source = receiver_.insert_peer(other)}), 3);
  // This message arrived before its source was in the address vector.
  EXPECT_EQ(receive_message({.tag = 5, .source = receiver_.insert_peer(sender_)}), 1);
}

TEST_P(ProviderTaggedTest, MatchesDirectedAndUndirectedReceivesInPostingOrder) {
  const fi_addr_t source = receiver_.insert_peer(sender_);
  for (std::size_t index = 0; index < contexts_.size(); ++index) {
    ASSERT_EQ(post_receive({.source = index == 1 ? FI_ADDR_UNSPEC : source}, 0, index), 0);
  }
  for (const fi_context& context : contexts_) {
    post_send(sender_, 0, 0);
    EXPECT_EQ(receiver_.wait_for_entry().op_context, &context);
  }
}

TEST_P(ProviderTaggedTest, PeekDescribesMessageAndLeavesIt) {
  post_send(sender_, 0x71, 4);
  wait_for_arrival(sender_);

  EXPECT_EQ(complete_receive({0x70}, FI_PEEK).err, FI_ENOMSG);
  const fi_cq_err_entry entry = complete_receive({0x70, 1}, FI_PEEK);
  EXPECT_EQ(std::tuple(entry.err, entry.len, entry.tag, entry.data),
            std::tuple(0, GetParam(), 0x71, 4));
  EXPECT_TRUE(is_zero(buffer_));
  EXPECT_EQ(receive_message({0x71}), 4);
}

TEST_P(ProviderTaggedTest, ClaimedMessageGoesOnlyToItsContext) {
  post_send(sender_, 7, 1);
  post_send(sender_, 7, 2);
  wait_for_arrival(sender_);

  EXPECT_EQ(complete_receive({7}, FI_PEEK | FI_CLAIM).data, 1);
  EXPECT_EQ(post_receive({7}, FI_PEEK | FI_CLAIM), -FI_EINVAL);
  EXPECT_EQ(post_receive({7}, FI_CLAIM, 1), -FI_EINVAL);
  EXPECT_EQ(receive_message({7}), 2);
  EXPECT_EQ(receive_message({}, FI_CLAIM), 1);
}

TEST_P(ProviderTaggedTest, DiscardCompletesSendAndFillsNoBuffer) {
  post_send(sender_, 7, 1);
  post_send(sender_, 7, 2);
  wait_for_arrival(sender_);

  EXPECT_EQ(post_receive({7}, FI_DISCARD), -FI_EBADFLAGS);
  EXPECT_EQ(complete_receive({7}, FI_PEEK | FI_DISCARD).data, 1);
  EXPECT_EQ(complete_receive({7}, FI_PEEK | FI_CLAIM).data, 2);
  EXPECT_EQ(complete_receive({}, FI_CLAIM | FI_DISCARD).err, 0);
  EXPECT_EQ(complete_receive({7}, FI_PEEK).err, FI_ENOMSG);
  EXPECT_EQ(sender_.wait_for_entry().err, 0);
  EXPECT_EQ(sender_.wait_for_entry().err, 0);
  EXPECT_TRUE(is_zero(buffer_));
  EXPECT_TRUE(receiver_.entries.empty());
}

TEST_P(ProviderTaggedTest, SendSucceedsIfReceiverClosesAfterPeekWithDiscard) {
  post_send(sender_, 7, 1);
  wait_for_arrival(sender_);
  ASSERT_EQ(complete_receive({7}, FI_PEEK | FI_DISCARD).err, 0);
  receiver_.close_endpoint();

  EXPECT_EQ(sender_.wait_for_entry().err, 0);
}

TEST_P(ProviderTaggedTest, SendSucceedsIfReceiverClosesAfterClaimWithDiscard) {
  post_send(sender_, 7, 1);
  wait_for_arrival(sender_);
  ASSERT_EQ(complete_receive({7}, FI_PEEK | FI_CLAIM).err, 0);
  ASSERT_EQ(complete_receive({}, FI_CLAIM | FI_DISCARD).err, 0);
  receiver_.close_endpoint();

  EXPECT_EQ(sender_.wait_for_entry().err, 0);
}

TEST_P(ProviderTaggedTest, DiscardSucceedsIfSenderHasClosed) {
  post_send(sender_, 7, 1);
  wait_for_arrival(sender_);
  sender_.close_endpoint();

  const fi_cq_err_entry entry = complete_receive({7}, FI_PEEK | FI_DISCARD);
  EXPECT_EQ(entry.err, 0);
  EXPECT_EQ(entry.data, 1);
}

TEST_P(ProviderTaggedTest, CanceledReceiveTakesNoMessage) {
  ASSERT_EQ(post_receive({7}, 0, 1), 0);
  ASSERT_EQ(fi_cancel(&receiver_.endpoint->fid, &contexts_[1]), 0);
  EXPECT_EQ(receiver_.wait_for_entry().err, FI_ECANCELED);

  post_send(sender_, 7, 1);
  EXPECT_EQ(complete_receive({7}, 0).op_context, contexts_.data());
}

TEST_P(ProviderTaggedTest, DirectedReceiveFailsWithItsPeer) {
  const fi_addr_t source = receiver_.insert_peer(sender_);
  ASSERT_EQ(post_receive({.source = source}), 0);
  sender_.close_endpoint();
  ASSERT_EQ(fi_tsend(receiver_.endpoint, source_.data(), GetParam(), nullptr, source, 0, nullptr),
            0);

  const int error = receiver_.wait_for_entry().err;
  EXPECT_NE(error, 0);
  EXPECT_EQ(receiver_.wait_for_entry().err, error);
  EXPECT_EQ(complete_receive({.source = source}, 0).err, error);
}

INSTANTIATE_TEST_SUITE_P(EagerAndRendezvous, ProviderTaggedTest, testing::Values(1000, 200'000));

}  // namespace
}  // namespace spray::test
