#include <gmock/gmock.h>

#include <future>

#include "provider/fabric_node.hpp"
#include "socket/tcp_stream.hpp"

namespace spray::test {
namespace {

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
      [](fi_info& hints) { hints.caps |= FI_TAGGED; },
      [](fi_info& hints) { hints.caps |= FI_READ; },
      [](fi_info& hints) { hints.addr_format = FI_SOCKADDR_IN; },
      [](fi_info& hints) { hints.domain_attr->mr_mode = FI_MR_LOCAL; },
      [](fi_info& hints) { hints.domain_attr->data_progress = FI_PROGRESS_AUTO; },
      [](fi_info& hints) { hints.domain_attr->cq_data_size = 8; },
      [](fi_info& hints) { hints.tx_attr->msg_order = FI_ORDER_WAW; },
      [](fi_info& hints) { hints.tx_attr->iov_limit = 2; }};
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const InfoPointer hints = make_hints();
    changes[index](*hints);
    EXPECT_EQ(find_info(*hints), nullptr) << "change " << index;
  }
}

TEST(ProviderSetupTest, KeepsTheBasicRegistrationModeOfAnApplicationWithoutRma) {
  const InfoPointer hints = make_hints();
  hints->domain_attr->mr_mode = FI_MR_BASIC;
  EXPECT_EQ(find_info(*hints), nullptr);

  hints->caps = FI_MSG;
  const InfoPointer info = find_info(*hints);
  ASSERT_NE(info, nullptr);
  EXPECT_EQ(info->domain_attr->mr_mode, FI_MR_BASIC);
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
  const std::string service = std::to_string(TcpListener("127.0.0.1", "0").get_port());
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

TEST(ProviderSetupTest, EndsBlockingReadOnTimeoutOrSignal) {
  const FabricNode node;
  fi_cq_data_entry entry{};

  EXPECT_EQ(fi_cq_sread(node.queue, &entry, 1, nullptr, 5), -FI_EAGAIN);
  ASSERT_EQ(fi_cq_signal(node.queue), 0);
  EXPECT_EQ(fi_cq_sread(node.queue, &entry, 1, nullptr, -1), -FI_EAGAIN);
}

// With a signal for each timeout, the test ends however late a reader starts.
TEST(ProviderSetupTest, OneSignalEndsSeveralBlockingReads) {
  constexpr int kReaderCount = 8;
  const FabricNode node;
  std::vector<std::future<ssize_t>> readers(kReaderCount);
  for (std::future<ssize_t>& reader : readers) {
    reader = std::async(std::launch::async, [&] {
      fi_cq_data_entry entry{};
      return fi_cq_sread(node.queue, &entry, 1, nullptr, -1);
    });
  }

  int signal_count = 0;
  for (std::future<ssize_t>& reader : readers) {
    while (reader.wait_for(std::chrono::milliseconds{500}) == std::future_status::timeout) {
      ASSERT_EQ(fi_cq_signal(node.queue), 0);
      ++signal_count;
    }
    EXPECT_EQ(reader.get(), -FI_EAGAIN);
  }
  EXPECT_LT(signal_count, kReaderCount);
}

}  // namespace
}  // namespace spray::test
