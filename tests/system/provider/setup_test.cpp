#include <gmock/gmock.h>
#include <netinet/in.h>

#include <csignal>
#include <future>

#include "net/socket/tcp_stream.hpp"
#include "support/api_host.hpp"
#include "system/provider/fabric_node.hpp"

namespace spray::test {
namespace {

// A blocking read that reaches it fails its test.
constexpr int kReadTimeoutMs = std::chrono::milliseconds{kTestTimeout}.count();

// Holds a TCP port on every local address, without listening. Only a socket with SO_REUSEADDR that
// names this port can bind it.
struct ReservedPort {
  ReservedPort() {
    const int is_enabled = 1;
    sockaddr_in address{};
    address.sin_family = AF_INET;
    socklen_t size = sizeof(address);
    auto* const pointer = reinterpret_cast<sockaddr*>(&address);
    const int value = descriptor.get_value();
    SPRAY_CHECK(setsockopt(value, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) == 0 &&
                bind(value, pointer, size) == 0 && getsockname(value, pointer, &size) == 0);
    service = std::to_string(ntohs(address.sin_port));
  }

  FileDescriptor descriptor{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"};
  std::string service;
};

// Returns whether a blocking read ends without an entry, before kReadTimeoutMs.
bool is_read_interrupted(const FabricNode& node) {
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  fi_cq_tagged_entry entry{};
  return fi_cq_sread(node.queue, &entry, 1, nullptr, kReadTimeoutMs) == -FI_EAGAIN &&
         std::chrono::steady_clock::now() < deadline;
}

TEST(ProviderSetupTest, OffersOnlyReliableDatagramEndpoints) {
  const InfoPointer hints = make_hints();
  hints->ep_attr->type = FI_EP_UNSPEC;
  const InfoPointer info = find_info(*hints);

  ASSERT_NE(info, nullptr);
  EXPECT_STREQ(info->fabric_attr->prov_name, "spray");
  EXPECT_EQ(info->ep_attr->type, FI_EP_RDM);
  EXPECT_EQ(info->domain_attr->mr_mode, FI_MR_PROV_KEY);
  EXPECT_NE(info->src_addr, nullptr);
  EXPECT_EQ(info->next, nullptr);
}

TEST(ProviderSetupTest, RefusesHintsThatItCannotSatisfy) {
  const std::vector<void (*)(fi_info&)> changes = {
      [](fi_info& hints) { hints.ep_attr->type = FI_EP_MSG; },
      [](fi_info& hints) { hints.ep_attr->type = FI_EP_DGRAM; },
      [](fi_info& hints) { hints.caps |= FI_ATOMIC; },
      [](fi_info& hints) { hints.caps |= FI_MULTI_RECV; },
      [](fi_info& hints) { hints.domain_attr->mr_key_size = 9; },
      [](fi_info& hints) { hints.addr_format = FI_SOCKADDR_IN; },
      [](fi_info& hints) { hints.domain_attr->mr_mode = FI_MR_LOCAL; },
      [](fi_info& hints) { hints.domain_attr->cq_data_size = 8; },
      [](fi_info& hints) { hints.tx_attr->msg_order = FI_ORDER_WAW; },
      [](fi_info& hints) { hints.tx_attr->iov_limit = 2; }};
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const InfoPointer hints = make_hints();
    changes[index](*hints);
    EXPECT_EQ(find_info(*hints), nullptr) << "change " << index;
  }
}

TEST(ProviderSetupTest, ReturnsTheTrafficClassThatItApplies) {
  const InfoPointer hints = make_hints();
  hints->tx_attr->tclass = FI_TC_LOW_LATENCY;
  EXPECT_EQ(find_info(*hints)->tx_attr->tclass, FI_TC_LOW_LATENCY);
  hints->tx_attr->tclass = fi_tc_dscp_set(46);
  EXPECT_EQ(find_info(*hints)->tx_attr->tclass, FI_TC_BEST_EFFORT);
}

TEST(ProviderSetupTest, ReturnsAtLeastTheHints) {
  const InfoPointer hints = make_hints(FI_TAGGED | FI_DIRECTED_RECV | FI_RMA);
  hints->domain_attr->mr_key_size = 8;
  hints->domain_attr->threading = FI_THREAD_DOMAIN;
  hints->ep_attr->mem_tag_format = 0x30ff;
  const InfoPointer info = find_info(*hints);

  ASSERT_NE(info, nullptr);
  EXPECT_EQ(info->caps, hints->caps | FI_SEND | FI_RECV | FI_READ | FI_WRITE | FI_REMOTE_READ |
                            FI_REMOTE_WRITE | FI_LOCAL_COMM | FI_REMOTE_COMM);
  EXPECT_EQ(info->domain_attr->mr_key_size, 8);
  EXPECT_EQ(info->domain_attr->threading, FI_THREAD_DOMAIN);
  EXPECT_EQ(info->ep_attr->mem_tag_format, 0x30ff);
}

TEST(ProviderSetupTest, HasShortNameWithAnAddressForEachPlane) {
  setenv("SPRAY_ADDRESSES",
         "127.0.0.1,127.0.1.2,127.0.2.3,127.0.3.4,127.0.4.5,127.0.5.6,127.0.6.7,127.0.7.8", 1);
  FabricNode node;
  unsetenv("SPRAY_ADDRESSES");
  const fi_addr_t address = node.insert_peer(node);

  EXPECT_EQ(node.get_name().size(), 56);
  ASSERT_EQ(fi_send(node.endpoint, "", 1, nullptr, address, nullptr), 0);
  EXPECT_EQ(node.wait_for_entry().err, 0);
}

TEST(ProviderSetupTest, InsertsArrayOfNamesExceptTheDamagedOne) {
  const FabricNode node;
  const std::vector name = node.get_name();
  std::vector<std::byte> names;
  for (int index = 0; index < 3; ++index) {
    std::ranges::copy(name, std::back_inserter(names));
  }
  names[name.size() + 6] ^= std::byte{1};  // The address's checksum.
  std::array<fi_addr_t, 3> addresses{};

  EXPECT_EQ(fi_av_insert(node.address_vector, names.data(), 3, addresses.data(), 0, nullptr), 2);
  EXPECT_THAT(addresses, testing::ElementsAre(0, FI_ADDR_NOTAVAIL, 1));
}

TEST(ProviderSetupTest, InsertsServerByHostNameAndService) {
  const ReservedPort port;
  const std::string& service = port.service;
  const FabricNode first(find_info(*make_hints(), "localhost", service.c_str(), FI_SOURCE));
  const FabricNode second(find_info(*make_hints(), "127.0.0.2", service.c_str(), FI_SOURCE));
  fid_av* const vector = first.address_vector;
  const auto look_up_name = [&](fi_addr_t address) {
    std::vector<std::byte> name(56);
    std::size_t size = name.size();
    EXPECT_EQ(fi_av_lookup(vector, address, name.data(), &size), 0);
    return name;
  };

  ASSERT_EQ(fi_av_insertsvc(vector, "localhost", service.c_str(), nullptr, 0, nullptr), 1);
  ASSERT_EQ(fi_av_insertsym(vector, "127.0.0.1", 2, service.c_str(), 1, nullptr, 0, nullptr), 2);
  EXPECT_EQ(look_up_name(0), first.get_name());
  EXPECT_EQ(look_up_name(1), first.get_name());
  EXPECT_EQ(look_up_name(2), second.get_name());
}

TEST(ProviderSetupTest, KeepsTheBasicRegistrationModeOfAnApplicationWithoutRma) {
  const InfoPointer hints = make_hints();
  constexpr int kBasicMode = 1;  // libfabric 2 deprecates the name FI_MR_BASIC.
  hints->domain_attr->mr_mode = kBasicMode;
  EXPECT_EQ(find_info(*hints), nullptr);

  hints->caps = FI_MSG;
  const InfoPointer info = find_info(*hints);
  ASSERT_NE(info, nullptr);
  EXPECT_EQ(info->domain_attr->mr_mode, kBasicMode);
}

TEST(ProviderSetupTest, KeepsObjectsThatAreInUseOpen) {
  const FabricNode node;
  for (fid* object : {&node.queue->fid, &node.address_vector->fid, &node.domain->fid}) {
    EXPECT_EQ(fi_close(object), -FI_EBUSY);
  }
}

TEST(ProviderSetupTest, ReusesRemovedAddressAndRefusesInvalidName) {
  const FabricNode node;
  fi_addr_t address = node.insert_peer(node);
  ASSERT_EQ(node.insert_peer(node), 1);
  ASSERT_EQ(fi_av_remove(node.address_vector, &address, 1, 0), 0);

  EXPECT_EQ(fi_inject(node.endpoint, "", 1, address), -FI_EINVAL);
  EXPECT_EQ(node.insert_peer(node), address);
  const std::array<std::byte, 256> invalid_name{};
  EXPECT_EQ(fi_av_insert(node.address_vector, invalid_name.data(), 1, &address, 0, nullptr), 0);
  EXPECT_EQ(address, FI_ADDR_NOTAVAIL);
}

TEST(ProviderSetupTest, FindsServerByNodeAndService) {
  const ReservedPort port;
  const std::string& service = port.service;
  FabricNode server(find_info(*make_hints(), nullptr, service.c_str(), FI_SOURCE));
  const InfoPointer info = find_info(*make_hints(), "127.0.0.1", service.c_str());
  ASSERT_NE(info, nullptr);
  const FabricNode client(InfoPointer(fi_dupinfo(info.get())));
  const fi_addr_t address = client.insert_name(info->dest_addr);
  std::array<char, 8> text{};

  ASSERT_EQ(fi_recv(server.endpoint, text.data(), text.size(), nullptr, FI_ADDR_UNSPEC, nullptr),
            0);
  ASSERT_EQ(FabricNode::retry_post([&] { return fi_inject(client.endpoint, "hello", 6, address); }),
            0);
  EXPECT_EQ(server.wait_for_entry().len, 6);
  EXPECT_STREQ(text.data(), "hello");
}

TEST(ProviderSetupTest, GivesItsNameOnlyToHoldersOfTheSecret) {
  if (std::getenv("SPRAY_CLUSTER") != nullptr) {
    GTEST_SKIP() << "a simulated cluster has its own secret";
  }
  const ReservedPort port;
  const char* const service = port.service.c_str();
  setenv("SPRAY_TOKEN", "first secret", 1);
  const FabricNode server(find_info(*make_hints(), nullptr, service, FI_SOURCE));
  EXPECT_NE(find_info(*make_hints(), "127.0.0.1", service), nullptr);

  unsetenv("SPRAY_TOKEN");
  EXPECT_EQ(find_info(*make_hints(), "127.0.0.1", service), nullptr);
}

TEST(ProviderSetupTest, EndsBlockingReadOnTimeoutOrSignal) {
  const FabricNode node;
  fi_cq_tagged_entry entry{};

  EXPECT_EQ(fi_cq_sread(node.queue, &entry, 1, nullptr, 5), -FI_EAGAIN);
  ASSERT_EQ(fi_cq_signal(node.queue), 0);
  EXPECT_TRUE(is_read_interrupted(node));
}

TEST(ProviderSetupTest, EndsBlockingReadWhenSignalHandlerRuns) {
  const FabricNode node;
  const auto old_handler = std::signal(SIGUSR1, [](int /*signal*/) {});
  std::atomic<bool> has_ended = false;
  std::thread reader([&] {
    EXPECT_TRUE(is_read_interrupted(node));
    has_ended = true;
  });
  while (!has_ended) {
    pthread_kill(reader.native_handle(), SIGUSR1);
    std::this_thread::sleep_for(std::chrono::milliseconds{10});
  }
  reader.join();
  std::signal(SIGUSR1, old_handler);
}

// With a signal for each timeout, the test ends however late a reader starts.
TEST(ProviderSetupTest, OneSignalEndsSeveralBlockingReads) {
  constexpr int kReaderCount = 8;
  const FabricNode node;
  std::vector<std::future<bool>> readers(kReaderCount);
  for (std::future<bool>& reader : readers) {
    reader = std::async(std::launch::async, [&] { return is_read_interrupted(node); });
  }

  int signal_count = 0;
  for (std::future<bool>& reader : readers) {
    while (reader.wait_for(std::chrono::milliseconds{500}) == std::future_status::timeout) {
      ASSERT_EQ(fi_cq_signal(node.queue), 0);
      ++signal_count;
    }
    EXPECT_TRUE(reader.get());
  }
  EXPECT_LT(signal_count, kReaderCount);
}

TEST(ProviderSelectionTest, OffersRemoteCommunicationOnlyIfSelectedOrConfigured) {
  const InfoPointer hints = make_hints(FI_TAGGED | FI_REMOTE_COMM);
  const auto is_offered = [&] {
    const InfoPointer first_info = find_info(*hints);
    const fi_info* info = first_info.get();
    while (info != nullptr && std::string_view(info->fabric_attr->prov_name) != "spray") {
      info = info->next;
    }
    return info != nullptr;
  };
  unsetenv("SPRAY_ADDRESSES");
  unsetenv("SPRAY_CLUSTER");
  EXPECT_TRUE(is_offered());

  unsetenv("FI_PROVIDER");
  std::free(std::exchange(hints->fabric_attr->prov_name, nullptr));
  EXPECT_FALSE(is_offered());
  for (const auto& [name, value] : {std::pair{"SPRAY_ADDRESSES", "127.0.0.1"},
                                    {"OMPI_MCA_mtl_ofi_provider_include", "spray"}}) {
    setenv(name, value, 1);
    EXPECT_TRUE(is_offered()) << name;
    unsetenv(name);
  }
  hints->caps = FI_TAGGED;
  EXPECT_TRUE(is_offered());
}

}  // namespace
}  // namespace spray::test
