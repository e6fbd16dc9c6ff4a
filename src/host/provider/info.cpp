#include "host/provider/info.hpp"

#include <rdma/fi_domain.h>
#include <strings.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <string>

#include "host/provider/name_service.hpp"
#include "host/provider/object.hpp"

namespace spray::provider {
namespace {

constexpr std::uint64_t kMessageKinds = FI_MSG | FI_TAGGED;
constexpr std::uint64_t kMessageModifiers = FI_SEND | FI_RECV;
constexpr std::uint64_t kRmaModifiers = FI_READ | FI_WRITE | FI_REMOTE_READ | FI_REMOTE_WRITE;
constexpr std::uint64_t kDomainCapabilities = FI_LOCAL_COMM | FI_REMOTE_COMM;
// FI_DIRECTED_RECV changes the meaning of an argument, so it must be requested.
constexpr std::uint64_t kDefaultCapabilities =
    kMessageKinds | kMessageModifiers | FI_RMA | kRmaModifiers | kDomainCapabilities;
constexpr std::uint64_t kCapabilities = kDefaultCapabilities | FI_DIRECTED_RECV;
constexpr std::uint64_t kMessageOrder = FI_ORDER_SAS | FI_ORDER_SAW;
constexpr std::uint64_t kOperationFlags = FI_COMPLETION | FI_INJECT | FI_INJECT_COMPLETE |
                                          FI_TRANSMIT_COMPLETE | FI_DELIVERY_COMPLETE |
                                          FI_MATCH_COMPLETE;
// The top bit marks a provider's own protocol; libfabric 2 no longer defines FI_PROV_SPECIFIC.
constexpr std::uint32_t kProtocol = 1U << 31 | 1;
// 64 fields of one bit, so that a receive may ignore any of them.
constexpr std::uint64_t kTagFormat = 0xaaaa'aaaa'aaaa'aaaa;
// FI_MR_BASIC and FI_MR_SCALABLE, whose names libfabric 2 deprecates.
constexpr int kBasicMemoryMode = 1;
constexpr int kScalableMemoryMode = 2;
constexpr std::size_t kObjectCount = 1024;
constexpr std::size_t kRegionCount = 1 << 20;

using InfoPointer = std::unique_ptr<fi_info, decltype(&fi_freeinfo)>;

InfoPointer duplicate_info(const fi_info* info) {
  InfoPointer result(fi_dupinfo(info), fi_freeinfo);
  if (!result) {
    throw std::bad_alloc();
  }
  return result;
}

// fi_freeinfo releases the result.
void* duplicate_bytes(const void* bytes, std::size_t size) {
  void* result = std::malloc(size);
  if (result == nullptr) {
    throw std::bad_alloc();
  }
  return std::memcpy(result, bytes, size);
}

char* duplicate_provider_name() {
  return static_cast<char*>(duplicate_bytes(kProviderName, std::strlen(kProviderName) + 1));
}

bool is_provider_name(const char* name) {
  return name != nullptr && strcasecmp(name, kProviderName) == 0;
}

bool is_subset(std::uint64_t bits, std::uint64_t allowed_bits) {
  return (bits & ~allowed_bits) == 0;
}

InfoPointer make_default_info() {
  InfoPointer info = duplicate_info(nullptr);
  fi_tx_attr& transmit = *info->tx_attr;
  transmit.msg_order = kMessageOrder;
  transmit.inject_size = messaging::kMaxInjectSize;
  transmit.size = messaging::kQueueSize;
  transmit.iov_limit = transmit.rma_iov_limit = 1;

  fi_rx_attr& receive = *info->rx_attr;
  receive.msg_order = kMessageOrder;
  receive.total_buffered_recv = messaging::kMaxBufferedSize - messaging::kBufferCreditThreshold;
  receive.size = messaging::kQueueSize;
  receive.iov_limit = 1;

  fi_ep_attr& endpoint = *info->ep_attr;
  endpoint.type = FI_EP_RDM;
  endpoint.protocol = kProtocol;
  endpoint.mem_tag_format = kTagFormat;
  endpoint.protocol_version = messaging::kProtocolVersion;
  endpoint.max_msg_size = SPRAY_MAX_WRITE_SIZE;
  endpoint.tx_ctx_cnt = endpoint.rx_ctx_cnt = 1;

  fi_domain_attr& domain = *info->domain_attr;
  domain.name = duplicate_provider_name();
  domain.threading = FI_THREAD_SAFE;
  domain.control_progress = FI_PROGRESS_AUTO;
  domain.data_progress = FI_PROGRESS_MANUAL;
  domain.resource_mgmt = FI_RM_ENABLED;
  domain.mr_key_size = sizeof(spray_key);
  domain.cq_data_size = sizeof(std::uint32_t);
  domain.cq_cnt = domain.ep_cnt = domain.tx_ctx_cnt = domain.rx_ctx_cnt = kObjectCount;
  domain.max_ep_tx_ctx = domain.max_ep_rx_ctx = domain.mr_iov_limit = 1;
  domain.mr_cnt = kRegionCount;
  domain.caps = kDomainCapabilities;

  info->fabric_attr->name = duplicate_provider_name();
  return info;
}

// Each overload tells whether `offer` satisfies `hint`, in which 0 means no requirement.
bool satisfies_hint(const fi_tx_attr& offer, const fi_tx_attr& hint) {
  return is_subset(hint.caps, kCapabilities) && is_subset(hint.op_flags, kOperationFlags) &&
         is_subset(hint.msg_order, offer.msg_order) && hint.comp_order == 0 &&
         hint.inject_size <= offer.inject_size && hint.size <= offer.size &&
         hint.iov_limit <= offer.iov_limit && hint.rma_iov_limit <= offer.rma_iov_limit;
}

bool satisfies_hint(const fi_rx_attr& offer, const fi_rx_attr& hint) {
  return is_subset(hint.caps, kCapabilities) && is_subset(hint.op_flags, FI_COMPLETION) &&
         is_subset(hint.msg_order, offer.msg_order) && hint.comp_order == 0 &&
         hint.size <= offer.size && hint.iov_limit <= offer.iov_limit &&
         hint.total_buffered_recv <= offer.total_buffered_recv;
}

bool satisfies_hint(const fi_ep_attr& offer, const fi_ep_attr& hint) {
  return (hint.type == FI_EP_UNSPEC || hint.type == offer.type) &&
         (hint.protocol == FI_PROTO_UNSPEC || hint.protocol == offer.protocol) &&
         hint.protocol_version <= offer.protocol_version &&
         hint.max_msg_size <= offer.max_msg_size && hint.max_order_raw_size == 0 &&
         hint.max_order_war_size == 0 && hint.max_order_waw_size == 0 && hint.tx_ctx_cnt <= 1 &&
         hint.rx_ctx_cnt <= 1 && hint.auth_key_size == 0;
}

bool satisfies_hint(const fi_domain_attr& offer, const fi_domain_attr& hint) {
  return (hint.name == nullptr || is_provider_name(hint.name)) &&
         hint.cq_data_size <= offer.cq_data_size && hint.cq_cnt <= offer.cq_cnt &&
         hint.ep_cnt <= offer.ep_cnt && hint.max_ep_tx_ctx <= 1 && hint.max_ep_rx_ctx <= 1 &&
         hint.max_ep_stx_ctx == 0 && hint.max_ep_srx_ctx == 0 &&
         hint.mr_key_size <= sizeof(std::uint64_t) && hint.tx_ctx_cnt <= offer.tx_ctx_cnt &&
         hint.rx_ctx_cnt <= offer.rx_ctx_cnt && hint.cntr_cnt == 0 &&
         hint.mr_iov_limit <= offer.mr_iov_limit && hint.mr_cnt <= offer.mr_cnt &&
         is_subset(hint.caps, offer.caps) && hint.auth_key_size == 0;
}

bool satisfies_hint(const fi_fabric_attr& /*offer*/, const fi_fabric_attr& hint) {
  return hint.name == nullptr || is_provider_name(hint.name);
}

bool satisfies_hints(const fi_info& offer, const fi_info& hints) {
  const auto satisfies_attributes = [&](auto member) {
    return hints.*member == nullptr || satisfies_hint(*(offer.*member), *(hints.*member));
  };
  return is_subset(hints.caps, kCapabilities) && hints.addr_format == FI_FORMAT_UNSPEC &&
         (hints.src_addr == nullptr || hints.src_addrlen >= sizeof(SourceAddress)) &&
         (hints.dest_addr == nullptr ||
          (hints.dest_addrlen >= messaging::kShortNameSize &&
           hints.dest_addrlen == Name::import_name(hints.dest_addr).get_size())) &&
         satisfies_attributes(&fi_info::tx_attr) && satisfies_attributes(&fi_info::rx_attr) &&
         satisfies_attributes(&fi_info::ep_attr) && satisfies_attributes(&fi_info::domain_attr) &&
         satisfies_attributes(&fi_info::fabric_attr);
}

// A primary capability without a modifier stands for all of its modifiers.
std::uint64_t select_capabilities(std::uint64_t requested) {
  if ((requested & (kMessageKinds | FI_RMA)) == 0) {
    return requested | kDefaultCapabilities;
  }
  std::uint64_t result = requested | kDomainCapabilities;
  for (const auto& [primary, modifiers] : std::initializer_list<std::array<std::uint64_t, 2>>{
           {kMessageKinds, kMessageModifiers}, {FI_RMA, kRmaModifiers}}) {
    result |= (requested & primary) != 0 && (requested & modifiers) == 0 ? modifiers : 0;
  }
  return result;
}

// Returns false if the application needs RMA and insists on choosing keys, which could be guessed.
bool apply_hints(const fi_info& hints, fi_info& info) {
  info.caps = select_capabilities(hints.caps);
  if (hints.tx_attr != nullptr) {
    info.tx_attr->op_flags = hints.tx_attr->op_flags;
    // The transport has two priorities, and sets no DSCP.
    if (hints.tx_attr->tclass != FI_TC_UNSPEC) {
      info.tx_attr->tclass =
          hints.tx_attr->tclass == FI_TC_LOW_LATENCY ? FI_TC_LOW_LATENCY : FI_TC_BEST_EFFORT;
    }
  }
  if (hints.rx_attr != nullptr) {
    info.rx_attr->op_flags = hints.rx_attr->op_flags;
  }
  if (hints.ep_attr != nullptr && hints.ep_attr->mem_tag_format != 0) {
    info.ep_attr->mem_tag_format = hints.ep_attr->mem_tag_format;
  }
  int supported_modes = FI_MR_PROV_KEY;
  if (const fi_domain_attr* domain = hints.domain_attr) {
    supported_modes = domain->mr_mode;
    if (domain->control_progress != FI_PROGRESS_UNSPEC) {
      info.domain_attr->control_progress = domain->control_progress;
    }
    if (domain->data_progress == FI_PROGRESS_AUTO) {
      info.domain_attr->data_progress = FI_PROGRESS_AUTO;
    }
    if (domain->threading != FI_THREAD_UNSPEC) {
      info.domain_attr->threading = domain->threading;
    }
    info.domain_attr->av_type = domain->av_type;
    info.domain_attr->mr_key_size = std::max(info.domain_attr->mr_key_size, domain->mr_key_size);
    info.domain_attr->max_err_data = domain->max_err_data;
  }
  info.domain_attr->mr_mode = supported_modes & FI_MR_PROV_KEY;
  if (info.domain_attr->mr_mode == 0) {
    info.caps &= ~(FI_RMA | kRmaModifiers);
  }
  // fi_mr(3): a provider never clears the modes from before version 1.5.
  if (supported_modes == kBasicMemoryMode || supported_modes == kScalableMemoryMode) {
    info.domain_attr->mr_mode = supported_modes;
  }
  info.tx_attr->caps = info.caps & (kMessageKinds | FI_SEND | FI_RMA | FI_READ | FI_WRITE);
  info.rx_attr->caps = info.caps & (kMessageKinds | FI_RECV | FI_DIRECTED_RECV | FI_RMA |
                                    FI_REMOTE_READ | FI_REMOTE_WRITE);
  return is_subset(hints.caps, info.caps);
}

std::string get_variable(const char* name) {
  const char* const value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// An endpoint binds only loopback by default. A program that takes any provider with FI_REMOTE_COMM
// must not get such an endpoint. Open MPI applies its list of providers after fi_getinfo.
bool offers_remote_communication(const char* node, const fi_info& hints) {
  constexpr std::array kSelectionVariables = {"FI_PROVIDER", "OMPI_MCA_mtl_ofi_provider_include",
                                              "OMPI_MCA_opal_common_ofi_provider_include"};
  const auto selects_provider = [](const char* name) {
    return strcasestr(get_variable(name).c_str(), kProviderName) != nullptr;
  };
  return node != nullptr || hints.src_addr != nullptr || !get_variable("SPRAY_ADDRESSES").empty() ||
         !get_variable("SPRAY_CLUSTER").empty() ||
         (hints.fabric_attr != nullptr && (is_provider_name(hints.fabric_attr->prov_name) ||
                                           is_provider_name(hints.fabric_attr->name))) ||
         std::ranges::any_of(kSelectionVariables, selects_provider);
}

void set_address(const void* address, std::size_t size, void*& output, std::size_t& output_size) {
  if (address != nullptr && output == nullptr) {
    output = duplicate_bytes(address, size);
    output_size = size;
  }
}

// Returns false if `node` and `service` give no address.
bool resolve_addresses(const char* node, const char* service, std::uint64_t flags,
                       const fi_info& hints, fi_info& info) {
  const bool has_node_or_service = node != nullptr || service != nullptr;
  if (has_node_or_service && (flags & FI_SOURCE) != 0) {
    const SourceAddress source = SourceAddress::make_address(node, service);
    set_address(&source, sizeof(source), info.src_addr, info.src_addrlen);
  }
  set_address(hints.src_addr, hints.src_addrlen, info.src_addr, info.src_addrlen);
  if (node != nullptr && service == nullptr && (flags & FI_SOURCE) == 0) {
    resolve_numeric_address(node, "0");  // A node alone names no endpoint, but must exist.
  }
  if (service != nullptr && (flags & FI_SOURCE) == 0) {
    // The lookup opens a connection, which must not go to a port that is meant for another
    // provider.
    const bool is_selected =
        (hints.fabric_attr != nullptr && is_provider_name(hints.fabric_attr->prov_name)) ||
        is_provider_name(std::getenv("FI_PROVIDER"));
    if (!is_selected) {
      return false;
    }
    const NameLookup lookup = look_up_name(node, service);
    const SourceAddress source = SourceAddress::make_address(lookup.local_host.c_str(), nullptr);
    set_address(&lookup.name, lookup.name.get_size(), info.dest_addr, info.dest_addrlen);
    set_address(&source, sizeof(source), info.src_addr, info.src_addrlen);
  }
  const SourceAddress default_source;
  set_address(&default_source, sizeof(default_source), info.src_addr, info.src_addrlen);
  set_address(hints.dest_addr, hints.dest_addrlen, info.dest_addr, info.dest_addrlen);
  return true;
}

}  // namespace

int get_info(std::uint32_t version, const char* node, const char* service, std::uint64_t flags,
             const fi_info* hints, fi_info** info) {
  return run_operation([&] {
    const fi_info no_hints{};
    const fi_info& request = hints == nullptr ? no_hints : *hints;
    InfoPointer result = make_default_info();
    // Version 1.5 introduced the memory registration mode bits.
    if (FI_VERSION_LT(version, FI_VERSION(1, 5)) || !satisfies_hints(*result, request) ||
        ((request.caps & FI_REMOTE_COMM) != 0 && !offers_remote_communication(node, request)) ||
        !apply_hints(request, *result) ||
        !resolve_addresses(node, service, flags, request, *result)) {
      return -FI_ENODATA;
    }
    *info = result.release();
    return 0;
  });
}

}  // namespace spray::provider
