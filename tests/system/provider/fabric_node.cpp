#include "system/provider/fabric_node.hpp"

#include <cstring>
#include <thread>

#include "base/error.hpp"
#include "support/api_host.hpp"

namespace spray::test {
namespace {

std::vector<FabricNode*> open_nodes;

// FabricNode reads error entries. failure_policy_test.cpp removes the variable in its processes.
const int kPolicyResult = setenv("SPRAY_ON_PEER_FAILURE", "report", 1);

}  // namespace

void poll_until(const std::function<bool()>& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  while (!is_done()) {
    SPRAY_CHECK(std::chrono::steady_clock::now() < deadline);
    FabricNode::poll_all_nodes();
    std::this_thread::sleep_for(std::chrono::microseconds{20});
  }
}

InfoPointer make_hints(std::uint64_t capabilities) {
  // libfabric reads these in its first call. The filter keeps other providers from probing devices.
  static const bool is_configured = setenv("FI_PROVIDER_PATH", SPRAY_PROVIDER_DIRECTORY, 1) == 0 &&
                                    setenv("FI_PROVIDER", "spray", 1) == 0;
  SPRAY_CHECK(is_configured && kPolicyResult == 0);
  InfoPointer hints(fi_allocinfo());
  hints->caps = capabilities;
  hints->ep_attr->type = FI_EP_RDM;
  hints->domain_attr->mr_mode = FI_MR_PROV_KEY | FI_MR_ALLOCATED | FI_MR_VIRT_ADDR;
  hints->fabric_attr->prov_name = strdup("spray");
  return hints;
}

InfoPointer find_info(const fi_info& hints, const char* node, const char* service,
                      std::uint64_t flags) {
  fi_info* info = nullptr;
  fi_getinfo(FI_VERSION(1, 9), node, service, flags, &hints, &info);
  return InfoPointer(info);
}

FabricNode::FabricNode(InfoPointer info, std::uint64_t bind_flags) {
  fi_av_attr vector_attributes{};
  fi_cq_attr queue_attributes{};
  queue_attributes.format = FI_CQ_FORMAT_TAGGED;
  queue_attributes.wait_obj = FI_WAIT_UNSPEC;
  SPRAY_CHECK(info != nullptr);
  SPRAY_CHECK(fi_fabric(info->fabric_attr, &fabric, nullptr) == 0);
  SPRAY_CHECK(fi_domain(fabric, info.get(), &domain, nullptr) == 0);
  SPRAY_CHECK(fi_av_open(domain, &vector_attributes, &address_vector, nullptr) == 0);
  SPRAY_CHECK(fi_cq_open(domain, &queue_attributes, &queue, nullptr) == 0);
  SPRAY_CHECK(fi_endpoint(domain, info.get(), &endpoint, this) == 0);
  SPRAY_CHECK(fi_ep_bind(endpoint, &address_vector->fid, 0) == 0);
  SPRAY_CHECK(fi_ep_bind(endpoint, &queue->fid, FI_TRANSMIT | FI_RECV | bind_flags) == 0);
  SPRAY_CHECK(fi_enable(endpoint) == 0);
  open_nodes.push_back(this);
}

FabricNode::~FabricNode() {
  std::erase(open_nodes, this);
  close_regions();
  close_endpoint();
  for (fid* object : {&queue->fid, &address_vector->fid, &domain->fid, &fabric->fid}) {
    EXPECT_EQ(fi_close(object), 0);
  }
}

fi_addr_t FabricNode::insert_name(const void* name) const {
  fi_addr_t address = FI_ADDR_NOTAVAIL;
  SPRAY_CHECK(fi_av_insert(address_vector, name, 1, &address, 0, nullptr) == 1);
  return address;
}

fi_addr_t FabricNode::insert_peer(const FabricNode& peer) const {
  return insert_name(peer.get_name().data());
}

std::vector<std::byte> FabricNode::get_name() const {
  std::vector<std::byte> name(256);
  std::size_t size = name.size();
  SPRAY_CHECK(fi_getname(&endpoint->fid, name.data(), &size) == 0);
  name.resize(size);
  return name;
}

void FabricNode::close_endpoint(int expected_result) {
  if (endpoint != nullptr) {
    EXPECT_EQ(fi_close(&std::exchange(endpoint, nullptr)->fid), expected_result);
  }
}

std::uint64_t FabricNode::register_memory(std::span<std::byte> memory, std::uint64_t access) {
  SPRAY_CHECK(fi_mr_reg(domain, memory.data(), memory.size(), access, 0, 0, 0,
                        &regions_.emplace_back(), nullptr) == 0);
  return fi_mr_key(regions_.back());
}

void FabricNode::close_regions() {
  for (fid_mr* region : std::exchange(regions_, {})) {
    EXPECT_EQ(fi_close(&region->fid), 0);
  }
}

ssize_t FabricNode::retry_post(const std::function<ssize_t()>& post) {
  ssize_t result = 0;
  poll_until([&] { return (result = post()) != -FI_EAGAIN; });
  return result;
}

fi_cq_err_entry FabricNode::wait_for_entry() {
  poll_until([this] { return !entries.empty(); });
  const fi_cq_err_entry entry = entries.front();
  entries.pop_front();
  return entry;
}

void FabricNode::poll_all_nodes() {
  for (FabricNode* node : open_nodes) {
    if (node->is_polled) {
      node->poll_queue();
    }
  }
}

void FabricNode::poll_queue() {
  while (true) {
    fi_cq_err_entry entry{};
    const ssize_t result = fi_cq_read(queue, &entry, 1);
    if (result == -FI_EAGAIN) {
      return;
    }
    SPRAY_CHECK(result == 1 || fi_cq_readerr(queue, &entry, 0) == 1);
    entries.push_back(entry);
  }
}

}  // namespace spray::test
