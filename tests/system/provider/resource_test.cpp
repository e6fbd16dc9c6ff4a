// The memory of peers, and its release.

#include <gmock/gmock.h>
#include <malloc.h>
#include <sys/resource.h>

#include "host/messaging/limits.hpp"
#include "support/api_host.hpp"
#include "system/provider/fabric_node.hpp"

namespace spray::test {
namespace {

// Sanitizers replace the allocator that this measures, so its users have "Slow" in their names.
std::size_t get_allocated_size() {
  const struct mallinfo2 info = mallinfo2();
  return info.uordblks + info.hblkhd;
}

void transfer_value(FabricNode& sender, fi_addr_t address, FabricNode& receiver, int value) {
  int received_value = -1;
  ASSERT_EQ(fi_send(sender.endpoint, &value, sizeof(value), nullptr, address, nullptr), 0);
  ASSERT_EQ(
      fi_recv(receiver.endpoint, &received_value, sizeof(value), nullptr, FI_ADDR_UNSPEC, nullptr),
      0);
  EXPECT_EQ(sender.wait_for_entry().err, 0);
  EXPECT_EQ(receiver.wait_for_entry().err, 0);
  EXPECT_EQ(received_value, value);
}

void remove_address(const FabricNode& node, fi_addr_t address) {
  ASSERT_EQ(fi_av_remove(node.address_vector, &address, 1, 0), 0);
}

class ProviderResourceTest : public testing::Test {
 protected:
  void TearDown() override {
    for (const char* name : {"SPRAY_TIMEOUT_MS", "SPRAY_PLANES", "SPRAY_PORTS_PER_PLANE"}) {
      unsetenv(name);
    }
  }
};

TEST_F(ProviderResourceTest, SlowRemovalFreesRingOfLiveOrClosedPeer) {
  setenv("SPRAY_TIMEOUT_MS", "2000", 1);
  for (const bool is_closed : {false, true}) {
    FabricNode node;
    FabricNode peer;
    transfer_value(peer, peer.insert_peer(node), node, 1);
    const fi_addr_t address = node.insert_peer(peer);
    if (is_closed) {
      peer.close_endpoint();
    }
    const std::size_t expected_size = get_allocated_size() - messaging::kMaxRingSize * 3 / 4;

    remove_address(node, address);
    EXPECT_NO_THROW(poll_until([&] { return get_allocated_size() < expected_size; }));
  }
}

TEST_F(ProviderResourceTest, LosesNoMessageWhileEitherSideRemovesTheOther) {
  constexpr int kMessageCount = 300;
  FabricNode sender;
  FabricNode receiver;
  const fi_addr_t address = sender.insert_peer(receiver);
  for (int index = 0; index < kMessageCount; ++index) {
    ASSERT_EQ(fi_recv(receiver.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr), 0);
    FabricNode::retry_post([&] { return fi_injectdata(sender.endpoint, "", 0, index, address); });
    if (index % 3 == 0) {
      remove_address(receiver, receiver.insert_peer(sender));
    }
    if (index % 7 == 0) {
      remove_address(sender, sender.insert_peer(receiver));
    }
    if (index % 2 == 0) {
      FabricNode::poll_all_nodes();
    }
  }

  for (int index = 0; index < kMessageCount; ++index) {
    ASSERT_EQ(receiver.wait_for_entry().data, index);
  }
  EXPECT_TRUE(sender.entries.empty());
}

// With a timeout of an hour, a close that waited for the peer would not return.
TEST_F(ProviderResourceTest, CloseDiscardsOperationsToDeadPeer) {
  setenv("SPRAY_TIMEOUT_MS", "3600000", 1);
  FabricNode node;
  FabricNode peer;
  const fi_addr_t address = node.insert_peer(peer);
  transfer_value(node, address, peer, 1);
  peer.close_endpoint();
  ASSERT_EQ(fi_send(node.endpoint, "", 1, nullptr, address, nullptr), 0);

  node.close_endpoint();
  node.poll_queue();
  EXPECT_TRUE(node.entries.empty());
}

TEST_F(ProviderResourceTest, SlowEndpointExchangesMessagesWith4000Peers) {
  constexpr std::size_t kPeerCount = 4000;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = 3 * kPeerCount;
  if (std::getenv("SPRAY_CLUSTER") != nullptr || setrlimit(RLIMIT_NOFILE, &limit) != 0) {
    GTEST_SKIP() << "needs UDP and " << limit.rlim_cur << " file descriptors";
  }
  setenv("SPRAY_PLANES", "1", 1);
  setenv("SPRAY_PORTS_PER_PLANE", "1", 1);
  setenv("SPRAY_TIMEOUT_MS", "60000", 1);
  const InfoPointer hints = make_hints(FI_TAGGED | FI_DIRECTED_RECV);
  FabricNode hub(find_info(*hints));
  std::deque<FabricNode> peers;
  std::vector<std::array<std::uint64_t, 3>> values(kPeerCount);  // Sent, at the hub, and returned.
  for (std::size_t index = 0; index < kPeerCount; ++index) {
    ASSERT_EQ(hub.insert_peer(peers.emplace_back(find_info(*hints))), index);
  }

  for (std::size_t index = 0; index < kPeerCount; ++index) {
    auto& [sent_value, hub_value, returned_value] = values[index];
    fid_ep* const endpoint = peers[index].endpoint;
    sent_value = mix_bits(index + 1);
    ASSERT_EQ(fi_trecv(hub.endpoint, &hub_value, 8, nullptr, index, 1, 0, nullptr), 0);
    ASSERT_EQ(fi_trecv(endpoint, &returned_value, 8, nullptr, FI_ADDR_UNSPEC, 2, 0, nullptr), 0);
    ASSERT_EQ(
        fi_tsend(endpoint, &sent_value, 8, nullptr, peers[index].insert_peer(hub), 1, nullptr), 0);
  }
  poll_until([&] { return hub.entries.size() == kPeerCount; });
  for (std::size_t index = 0; index < kPeerCount; ++index) {
    ASSERT_EQ(fi_tsend(hub.endpoint, &values[index][1], 8, nullptr, index, 2, nullptr), 0);
  }
  for (std::size_t index = 0; index < kPeerCount; ++index) {
    poll_until([&] { return peers[index].entries.size() == 2; });
    ASSERT_EQ(values[index][2], values[index][0]);
  }

  const std::size_t open_size = get_allocated_size();
  hub.close_endpoint();
  const std::size_t peer_size = (open_size - get_allocated_size()) / kPeerCount;
  RecordProperty("bytes_per_peer", static_cast<int>(peer_size));
  EXPECT_LT(peer_size, 48 << 10);
}

}  // namespace
}  // namespace spray::test
