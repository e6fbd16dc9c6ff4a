// Losses of chosen packets, in a network namespace of the test's own.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <thread>

#include "net/socket/file_descriptor.hpp"
#include "system/provider/fabric_node.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;

class ProviderLossTest : public testing::Test {
 protected:
  void SetUp() override {
    if (std::getenv("SPRAY_CLUSTER") != nullptr || unshare(CLONE_NEWNET) != 0) {
      GTEST_SKIP() << "needs UDP and the permission to create a network namespace";
    }
    if (!run_command("ip link set lo up && nft add table ip faults && "
                     "nft add chain ip faults input '{ type filter hook input priority 0; }'")) {
      GTEST_SKIP() << "needs ip and nft";
    }
  }
  void TearDown() override {
    setns(outer_namespace_.get_value(), CLONE_NEWNET);
    unsetenv("SPRAY_TIMEOUT_MS");
    unsetenv("SPRAY_ADDRESSES");
  }

  static bool run_command(const char* command) { return std::system(command) == 0; }

  static InfoPointer find_info_with_timeout(const char* timeout_ms) {
    setenv("SPRAY_TIMEOUT_MS", timeout_ms, 1);
    return find_info(*make_hints(FI_MSG | FI_RMA | FI_DIRECTED_RECV));
  }

  FileDescriptor outer_namespace_{open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC), "open"};
};

// The message is placed, but its notification waits for the lost write until the receive has
// failed.
TEST_F(ProviderLossTest, SlowSendBehindLostWriteFailsWithItsReceive) {
  FabricNode sender(find_info_with_timeout("50000"));
  FabricNode receiver(find_info_with_timeout("2000"));
  const fi_addr_t destination = sender.insert_peer(receiver);
  const fi_addr_t source = receiver.insert_peer(sender);
  const std::vector<std::byte> bytes(1000);
  std::vector<std::byte> memory(bytes.size());
  const std::uint64_t key = receiver.register_memory(memory);
  ASSERT_EQ(fi_recv(receiver.endpoint, nullptr, 0, nullptr, source, nullptr), 0);
  ASSERT_EQ(fi_send(sender.endpoint, nullptr, 0, nullptr, destination, nullptr), 0);
  ASSERT_EQ(sender.wait_for_entry().err, 0);
  ASSERT_EQ(receiver.wait_for_entry().err, 0);

  // The limit is below the smallest fragment that libspray falls back to.
  ASSERT_TRUE(run_command("nft add rule ip faults input meta length '>' 200 drop"));
  ASSERT_EQ(
      fi_write(sender.endpoint, bytes.data(), bytes.size(), nullptr, destination, 0, key, nullptr),
      0);
  ASSERT_EQ(fi_send(sender.endpoint, nullptr, 0, nullptr, destination, nullptr), 0);
  std::this_thread::sleep_for(1s);
  ASSERT_TRUE(run_command("nft add rule ip faults input drop"));
  ASSERT_EQ(fi_recv(receiver.endpoint, nullptr, 0, nullptr, source, nullptr), 0);
  ASSERT_EQ(receiver.wait_for_entry().err, FI_ETIMEDOUT);
  ASSERT_TRUE(run_command("nft flush chain ip faults input"));

  // The sender's completions have no order.
  const std::array entries = {sender.wait_for_entry(), sender.wait_for_entry()};
  const auto send = std::ranges::find(entries, FI_MSG | FI_SEND, &fi_cq_err_entry::flags);
  ASSERT_NE(send, entries.end());
  EXPECT_EQ(send->err, FI_ETIMEDOUT);
  ASSERT_EQ(fi_recv(receiver.endpoint, nullptr, 0, nullptr, source, nullptr), 0);
  EXPECT_EQ(receiver.wait_for_entry().err, FI_ETIMEDOUT);
  receiver.close_regions();
}

// The message between the two writes is notified after the receiver's side has failed.
TEST_F(ProviderLossTest, SlowWriteDataDoesNotOvertakeReceiveOfLostMessage) {
  FabricNode sender(find_info_with_timeout("50000"));
  setenv("SPRAY_TIMEOUT_MS", "2000", 1);
  FabricNode receiver;  // Without FI_DIRECTED_RECV, a peer's failure alone ends no receive.
  const fi_addr_t destination = sender.insert_peer(receiver);
  const std::vector<std::byte> bytes(1000);
  std::vector<std::byte> memory(bytes.size());
  const std::uint64_t key = receiver.register_memory(memory);
  for (int index = 0; index < 2; ++index) {
    ASSERT_EQ(fi_recv(receiver.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, &receiver), 0);
  }
  ASSERT_EQ(fi_send(sender.endpoint, nullptr, 0, nullptr, destination, nullptr), 0);
  ASSERT_EQ(sender.wait_for_entry().err, 0);
  ASSERT_EQ(receiver.wait_for_entry().err, 0);

  ASSERT_TRUE(run_command("nft add rule ip faults input meta length '>' 200 drop"));
  const auto post_write = [&](std::size_t size, std::uint64_t data) {
    return fi_writedata(sender.endpoint, bytes.data(), size, nullptr, data, destination, 0, key,
                        nullptr);
  };
  // Posts in quick succession can share a GSO batch, which would exceed the limit.
  ASSERT_EQ(post_write(bytes.size(), 1), 0);
  std::this_thread::sleep_for(10ms);
  ASSERT_EQ(fi_send(sender.endpoint, nullptr, 0, nullptr, destination, nullptr), 0);
  std::this_thread::sleep_for(10ms);
  ASSERT_EQ(post_write(0, 2), 0);
  std::this_thread::sleep_for(1s);
  ASSERT_TRUE(run_command("nft add rule ip faults input drop"));
  ASSERT_EQ(fi_send(receiver.endpoint, nullptr, 0, nullptr, receiver.insert_peer(sender), nullptr),
            0);
  ASSERT_EQ(receiver.wait_for_entry().err, FI_ETIMEDOUT);
  ASSERT_TRUE(run_command("nft flush chain ip faults input"));

  EXPECT_EQ(receiver.wait_for_entry().data, 1);
  const fi_cq_err_entry entry = receiver.wait_for_entry();
  ASSERT_EQ(entry.op_context, &receiver) << "remote data " << entry.data;
  EXPECT_EQ(entry.err, FI_ETIMEDOUT);
  EXPECT_EQ(receiver.wait_for_entry().data, 2);
  receiver.close_regions();
}

// The outage of the sender ends only once another endpoint of the closing domain has received.
TEST_F(ProviderLossTest, CloseWaitsForSenderWithoutBlockingItsDomain) {
  setenv("SPRAY_ADDRESSES", "127.0.0.2", 1);
  FabricNode sender(find_info_with_timeout("20000"));
  unsetenv("SPRAY_ADDRESSES");
  FabricNode receiver(find_info_with_timeout("20000"));
  const fi_addr_t destination = sender.insert_peer(receiver);
  const auto transfer_message = [&](fid_ep* source, fid_ep* target, fi_addr_t address) {
    ASSERT_EQ(fi_recv(target, nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr), 0);
    ASSERT_EQ(FabricNode::retry_post([&] { return fi_inject(source, "", 0, address); }), 0);
    ASSERT_EQ(receiver.wait_for_entry().err, 0);
  };
  transfer_message(sender.endpoint, receiver.endpoint, destination);
  ASSERT_TRUE(run_command("nft add rule ip faults input ip daddr 127.0.0.2 drop"));
  transfer_message(sender.endpoint, receiver.endpoint, destination);

  fid_ep* closing_endpoint = receiver.endpoint;
  ASSERT_EQ(fi_endpoint(receiver.domain, find_info(*make_hints()).get(), &receiver.endpoint, this),
            0);
  ASSERT_EQ(fi_ep_bind(receiver.endpoint, &receiver.address_vector->fid, 0), 0);
  ASSERT_EQ(fi_ep_bind(receiver.endpoint, &receiver.queue->fid, FI_TRANSMIT | FI_RECV), 0);
  ASSERT_EQ(fi_enable(receiver.endpoint), 0);
  std::this_thread::sleep_for(200ms);
  const std::jthread close_thread([&] { EXPECT_EQ(fi_close(&closing_endpoint->fid), 0); });
  std::this_thread::sleep_for(600ms);
  transfer_message(receiver.endpoint, receiver.endpoint, receiver.insert_peer(receiver));
  ASSERT_TRUE(run_command("nft flush chain ip faults input"));

  sender.poll_queue();
  EXPECT_TRUE(sender.entries.empty());
  sender.close_endpoint();
}

// Open MPI 4.1 passes a buffer of 64 bytes, which holds two of these addresses.
TEST_F(ProviderLossTest, ShortNameOfUnrelatedIpv6AddressesReachesEveryPlane) {
  const std::array<std::string, 4> addresses = {
      "fd01:1:1:1:1:1:1:1", "fd22:2222:2222:2222:2222:2222:2222:2222",
      "fc33:3333:3333:3333:3333:3333:3333:3333", "fc44:4444:4444:4444:4444:4444:4444:4444"};
  std::string address_list;
  for (const std::string& address : addresses) {
    if (!run_command(("ip address add " + address + "/128 dev lo nodad").c_str())) {
      GTEST_SKIP() << "needs IPv6";
    }
    address_list += (address_list.empty() ? "" : ",") + address;
  }
  setenv("SPRAY_ADDRESSES", address_list.c_str(), 1);
  ASSERT_TRUE(
      run_command("nft add table ip6 faults && "
                  "nft add chain ip6 faults input '{ type filter hook input priority 0; }'"));
  const auto drop_packets_to = [](const std::string& address) {
    return run_command(("nft add rule ip6 faults input ip6 daddr " + address + " drop").c_str());
  };
  FabricNode sender(find_info_with_timeout("20000"));
  FabricNode receiver(find_info_with_timeout("20000"));
  ASSERT_GT(receiver.get_name().size(), 64);
  std::array<std::byte, 64> name{};
  std::size_t name_size = name.size();
  ASSERT_EQ(fi_getname(&receiver.endpoint->fid, name.data(), &name_size), 0);
  const fi_addr_t destination = sender.insert_name(name.data());

  // The first contact survives the loss of one known address, and later messages that of both.
  for (const std::string& address : std::span(addresses).first(2)) {
    ASSERT_TRUE(drop_packets_to(address));
    ASSERT_EQ(fi_recv(receiver.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr), 0);
    ASSERT_EQ(fi_send(sender.endpoint, nullptr, 0, nullptr, destination, nullptr), 0);
    ASSERT_EQ(sender.wait_for_entry().err, 0);
    ASSERT_EQ(receiver.wait_for_entry().err, 0);
  }
}

}  // namespace
}  // namespace spray::test
