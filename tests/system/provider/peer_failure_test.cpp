// Operations that wait for a peer that has failed.

#include <gtest/gtest.h>

#include "system/provider/fabric_node.hpp"

namespace spray::test {
namespace {

class ProviderPeerFailureTest : public testing::Test {
 protected:
  static void SetUpTestSuite() { setenv("SPRAY_TIMEOUT_MS", "2000", 1); }

  ProviderPeerFailureTest() { peer_.close_endpoint(); }

  static InfoPointer find_directed_info() {
    return find_info(*make_hints(FI_TAGGED | FI_DIRECTED_RECV));
  }

  void post_receive(const FabricNode& node, fi_addr_t source, std::uint64_t flags = 0) {
    const fi_msg_tagged message{nullptr, nullptr, 0, source, 0, 0, &receive_context_, 0};
    ASSERT_EQ(fi_trecvmsg(node.endpoint, &message, flags), 0);
  }

  // Returns the error of the receive's completion.
  int complete_receive(FabricNode& node, fi_addr_t source, std::uint64_t flags = 0) {
    post_receive(node, source, flags);
    return node.wait_for_entry().err;
  }

  static void post_send(const FabricNode& node, const FabricNode& destination) {
    ASSERT_EQ(
        fi_tsend(node.endpoint, nullptr, 0, nullptr, node.insert_peer(destination), 0, nullptr), 0);
  }

  fi_context receive_context_{};
  FabricNode node_{find_directed_info()};
  FabricNode peer_{find_directed_info()};
  std::vector<std::byte> peer_name_ = peer_.get_name();
  fi_addr_t peer_address_ = node_.insert_peer(peer_);
};

TEST_F(ProviderPeerFailureTest, DirectedReceiveDetectsIt) {
  EXPECT_EQ(complete_receive(node_, peer_address_), FI_ETIMEDOUT);
}

TEST_F(ProviderPeerFailureTest, RepeatedDirectedPeekDetectsIt) {
  int error = 0;
  poll_until(
      [&] { return (error = complete_receive(node_, peer_address_, FI_PEEK)) != FI_ENOMSG; });

  EXPECT_EQ(error, FI_ETIMEDOUT);
}

TEST_F(ProviderPeerFailureTest, FailsReceivesFromAnySourceUntilThePeerIsRemoved) {
  post_receive(node_, FI_ADDR_UNSPEC);
  ASSERT_EQ(fi_tsend(node_.endpoint, nullptr, 0, nullptr, peer_address_, 0, nullptr), 0);

  EXPECT_EQ(node_.wait_for_entry().err, FI_ETIMEDOUT);
  const fi_cq_err_entry entry = node_.wait_for_entry();
  EXPECT_EQ(entry.op_context, &receive_context_);
  EXPECT_EQ(entry.err, FI_ETIMEDOUT);
  EXPECT_EQ(complete_receive(node_, FI_ADDR_UNSPEC), FI_ETIMEDOUT);
  EXPECT_EQ(complete_receive(node_, FI_ADDR_UNSPEC, FI_PEEK), FI_ETIMEDOUT);

  ASSERT_EQ(fi_av_remove(node_.address_vector, &peer_address_, 1, 0), 0);
  EXPECT_EQ(complete_receive(node_, FI_ADDR_UNSPEC, FI_PEEK), FI_ENOMSG);
  const FabricNode other_peer(find_directed_info());
  post_send(other_peer, node_);
  EXPECT_EQ(complete_receive(node_, FI_ADDR_UNSPEC), 0);
}

TEST_F(ProviderPeerFailureTest, KeepsReceivesOfEndpointWithoutDirectedReceive) {
  FabricNode server(find_info(*make_hints(FI_TAGGED)));
  const fi_addr_t address = server.insert_name(peer_name_.data());
  post_receive(server, FI_ADDR_UNSPEC);
  ASSERT_EQ(fi_tsend(server.endpoint, nullptr, 0, nullptr, address, 0, nullptr), 0);
  ASSERT_EQ(server.wait_for_entry().err, FI_ETIMEDOUT);

  post_send(node_, server);
  EXPECT_EQ(server.wait_for_entry().err, 0);
}

TEST_F(ProviderPeerFailureTest, FailsOneQueueReadForSendWithoutContextOrCompletion) {
  FabricNode sender(find_directed_info(), FI_SELECTIVE_COMPLETION);
  sender.is_polled = false;
  fi_msg_tagged message{};
  message.addr = sender.insert_name(peer_name_.data());
  ASSERT_EQ(fi_tsendmsg(sender.endpoint, &message, 0), 0);

  fi_cq_err_entry entry{};
  EXPECT_EQ(FabricNode::retry_post([&] { return fi_cq_read(sender.queue, &entry, 1); }),
            -FI_ETIMEDOUT);
  EXPECT_EQ(fi_cq_read(sender.queue, &entry, 1), -FI_EAVAIL);
  ASSERT_EQ(fi_cq_readerr(sender.queue, &entry, 0), 1);
  EXPECT_EQ(entry.err, FI_ETIMEDOUT);
  EXPECT_EQ(entry.flags, FI_TAGGED | FI_SEND);
}

TEST_F(ProviderPeerFailureTest, KeepsReceivesFromAnySourceWhileNoOperationIsLost) {
  post_receive(node_, FI_ADDR_UNSPEC);
  int error = 0;
  poll_until(
      [&] { return (error = complete_receive(node_, peer_address_, FI_PEEK)) != FI_ENOMSG; });
  ASSERT_EQ(error, FI_ETIMEDOUT);

  const FabricNode other_peer(find_directed_info());
  post_send(other_peer, node_);
  EXPECT_EQ(node_.wait_for_entry().err, 0);
}

TEST_F(ProviderPeerFailureTest, WriteWithValidKeyFailsThePeer) {
  FabricNode target(find_directed_info());
  const fi_addr_t address = node_.insert_peer(target);
  const std::uint64_t key = target.register_memory({});
  // The first write has a greeting, whose failure would hide that of the write.
  ASSERT_EQ(fi_write(node_.endpoint, nullptr, 0, nullptr, address, 0, key, nullptr), 0);
  ASSERT_EQ(node_.wait_for_entry().err, 0);
  target.close_endpoint();
  ASSERT_EQ(fi_write(node_.endpoint, nullptr, 0, nullptr, address, 0, key, nullptr), 0);

  EXPECT_EQ(node_.wait_for_entry().err, FI_ETIMEDOUT);
  EXPECT_EQ(complete_receive(node_, address, FI_PEEK), FI_ETIMEDOUT);
}

TEST_F(ProviderPeerFailureTest, FailedReceiveHasTheTagOfItsMessage) {
  FabricNode sender(find_directed_info());
  const fi_msg_tagged message{nullptr, nullptr, 0, sender.insert_peer(node_), 77, 0, nullptr, 0};
  ASSERT_EQ(fi_tsendmsg(sender.endpoint, &message, FI_MATCH_COMPLETE), 0);
  post_send(sender, node_);
  ASSERT_EQ(sender.wait_for_entry().err, 0);
  sender.close_endpoint();
  ASSERT_EQ(fi_trecv(node_.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, 0, UINT64_MAX, nullptr),
            0);

  const fi_cq_err_entry entry = node_.wait_for_entry();
  EXPECT_EQ(entry.err, FI_ETIMEDOUT);
  EXPECT_EQ(entry.tag, 77);
}

TEST_F(ProviderPeerFailureTest, RemovalFromAnotherAddressVectorLeavesTheFailure) {
  ASSERT_EQ(complete_receive(node_, peer_address_), FI_ETIMEDOUT);
  fi_av_attr attributes{};
  fid_av* other_vector = nullptr;
  fi_addr_t address = 0;
  ASSERT_EQ(fi_av_open(node_.domain, &attributes, &other_vector, nullptr), 0);
  EXPECT_EQ(fi_av_insert(other_vector, peer_name_.data(), 1, &address, 0, nullptr), 1);
  EXPECT_EQ(fi_av_remove(other_vector, &address, 1, 0), 0);
  EXPECT_EQ(fi_close(&other_vector->fid), 0);

  EXPECT_EQ(complete_receive(node_, FI_ADDR_UNSPEC, FI_PEEK), FI_ETIMEDOUT);
}

}  // namespace
}  // namespace spray::test
