#include "host/provider/domain.hpp"

#include <algorithm>

#include "host/backend/random.hpp"
#include "host/provider/address_vector.hpp"
#include "host/provider/completion_queue.hpp"
#include "host/provider/rdm_endpoint.hpp"

namespace spray::provider {
namespace {

// Only remote access needs a key.
class MemoryRegion : public Object<MemoryRegion, fid_mr> {
 public:
  MemoryRegion(Domain& domain, std::span<std::byte> memory, std::uint64_t access, void* context)
      : Object(FI_CLASS_MR, context), domain_(domain) {
    key = FI_KEY_NOTAVAIL;
    if ((access & (FI_REMOTE_READ | FI_REMOTE_WRITE)) != 0) {
      const auto lock = domain.lock_objects();
      key = domain.add_region(memory, {.is_readable = (access & FI_REMOTE_READ) != 0,
                                       .is_writable = (access & FI_REMOTE_WRITE) != 0});
    }
  }

  ~MemoryRegion() {
    if (key != FI_KEY_NOTAVAIL) {
      const auto lock = domain_->lock_objects();
      domain_->remove_region(static_cast<spray_key>(key));
    }
  }

 private:
  Reference<Domain> domain_;
};

int register_buffer(fid* domain, const void* buffer, std::size_t size, std::uint64_t access,
                    std::uint64_t offset, std::uint64_t /*requested_key*/, std::uint64_t flags,
                    fid_mr** output, void* context) {
  if (flags != 0) {
    return -FI_EBADFLAGS;
  }
  if (offset != 0) {
    return -FI_EINVAL;
  }
  const std::span memory(static_cast<std::byte*>(const_cast<void*>(buffer)), size);
  return open_object<MemoryRegion>(output, Domain::convert_handle(domain), memory, access, context);
}

int register_vector(fid* domain, const iovec* vectors, std::size_t count, std::uint64_t access,
                    std::uint64_t offset, std::uint64_t requested_key, std::uint64_t flags,
                    fid_mr** output, void* context) {
  return count != 1 ? -FI_EINVAL
                    : register_buffer(domain, vectors->iov_base, vectors->iov_len, access, offset,
                                      requested_key, flags, output, context);
}

int register_attributes(fid* domain, const fi_mr_attr* attributes, std::uint64_t flags,
                        fid_mr** output) {
  return register_vector(domain, attributes->mr_iov, attributes->iov_count, attributes->access,
                         attributes->offset, attributes->requested_key, flags, output,
                         attributes->context);
}

}  // namespace

int Domain::open_domain(fid_fabric* fabric, fi_info* info, fid_domain** output, void* context) {
  const bool has_automatic_progress = info != nullptr && info->domain_attr != nullptr &&
                                      info->domain_attr->data_progress == FI_PROGRESS_AUTO;
  return open_object<Domain>(output, Fabric::convert_handle(fabric), has_automatic_progress,
                             context);
}

Domain::Domain(Fabric& fabric, bool has_automatic_progress, void* context)
    : Object(FI_CLASS_DOMAIN, context),
      fabric_(fabric),
      has_automatic_progress_(has_automatic_progress) {
  static fi_ops_domain operations = {.size = sizeof(fi_ops_domain),
                                     .av_open = AddressVector::open_vector,
                                     .cq_open = CompletionQueue::open_queue,
                                     .endpoint = RdmEndpoint::open_endpoint,
                                     .scalable_ep = kUnsupported,
                                     .cntr_open = kUnsupported,
                                     .poll_open = kUnsupported,
                                     .stx_ctx = kUnsupported,
                                     .srx_ctx = kUnsupported,
                                     .query_atomic = kUnsupported,
                                     .query_collective = kUnsupported,
                                     .endpoint2 = kUnsupported};
  static fi_ops_mr memory_operations = {sizeof(fi_ops_mr), register_buffer, register_vector,
                                        register_attributes};
  ops = &operations;
  mr = &memory_operations;
}

void Domain::add_messenger(Messenger& messenger, const AddressVector& address_vector) {
  for (const auto& [key, region] : regions_) {
    messenger.expose_region(key, region.memory, region.access);
  }
  messenger.expect_peers(peer_count_);
  endpoints_.push_back({&messenger, &address_vector});
  if (has_automatic_progress_) {
    progress_thread_.request_poll();
  }
}

void Domain::remove_messenger(Messenger& messenger) {
  std::erase_if(endpoints_,
                [&](const EnabledEndpoint& endpoint) { return endpoint.messenger == &messenger; });
}

spray_key Domain::add_region(std::span<std::byte> memory, messaging::RegionAccess access) {
  spray_key key = 0;
  do {
    key = backend::draw_secret<spray_key>();
  } while (!regions_.emplace(key, ExposedRegion{memory, access}).second);
  try {
    for (const EnabledEndpoint& endpoint : endpoints_) {
      endpoint.messenger->expose_region(key, memory, access);
    }
  } catch (...) {
    remove_region(key);
    throw;
  }
  return key;
}

void Domain::remove_region(spray_key key) {
  // No endpoint may accept a further read while another waits for its accepted ones.
  for (const EnabledEndpoint& endpoint : endpoints_) {
    endpoint.messenger->revoke_region(key);
  }
  for (const EnabledEndpoint& endpoint : endpoints_) {
    endpoint.messenger->finish_reads([this] { make_progress(); });
  }
  regions_.erase(key);
}

void Domain::expect_peers(std::size_t count) {
  peer_count_ = std::max(peer_count_, count);
  for (const EnabledEndpoint& endpoint : endpoints_) {
    endpoint.messenger->expect_peers(count);
  }
}

void Domain::remove_peer(const Name& name, const AddressVector& address_vector) {
  for (const EnabledEndpoint& endpoint : endpoints_) {
    if (endpoint.address_vector == &address_vector) {
      endpoint.messenger->remove_peer(name);
    }
  }
}

int Domain::make_progress() {
  progress_thread_.record_application_poll();
  int result = 0;
  for (const EnabledEndpoint& endpoint : endpoints_) {
    result = run_operation([&] {
      endpoint.messenger->make_progress();
      return result;
    });
  }
  return result;
}

bool Domain::make_background_progress() {
  const auto lock = lock_objects();
  bool has_completion = false;
  for (const EnabledEndpoint& endpoint : endpoints_) {
    run_operation([&] {
      has_completion |= (has_automatic_progress_ || endpoint.messenger->needs_progress()) &&
                        endpoint.messenger->make_progress();
      return 0;
    });
  }
  return has_completion;
}

}  // namespace spray::provider
