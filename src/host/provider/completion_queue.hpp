#pragma once

#include <cstdio>

#include "host/messaging/operation.hpp"
#include "host/provider/domain.hpp"

namespace spray::provider {

// A queue that grows as needed, so it never overruns. Reading it advances the domain's endpoints.
class CompletionQueue : public Object<CompletionQueue, fid_cq> {
 public:
  static int open_queue(fid_domain* domain, fi_cq_attr* attributes, fid_cq** output, void* context);

  CompletionQueue(Domain& domain, std::size_t entry_size, void* context);

  [[nodiscard]] const Domain& get_domain() const { return *domain_; }
  [[nodiscard]] messaging::CompletionList& get_entries() { return entries_; }

 private:
  static ssize_t read_entries(fid_cq* handle, void* buffer, std::size_t count, fi_addr_t* sources);
  static ssize_t read_error(fid_cq* handle, fi_cq_err_entry* output, std::uint64_t flags);
  static ssize_t wait_for_entries(fid_cq* handle, void* buffer, std::size_t count,
                                  fi_addr_t* sources, const void* condition, int timeout_ms);

  Reference<Domain> domain_;
  std::size_t entry_size_;
  messaging::CompletionList entries_;
  // A signal ends every blocking read in progress, or else the next one.
  std::atomic<std::uint64_t> signal_count_ = 0;
  std::atomic<std::uint64_t> delivered_signal_count_ = 0;
};

// The positive libfabric code of an operation that has ended with `status`, or 0.
int convert_status(spray_write_status status);

// The provider has no wait object that an application could hold.
inline bool is_supported_wait_object(fi_wait_obj wait_object) {
  return wait_object == FI_WAIT_NONE || wait_object == FI_WAIT_UNSPEC ||
         wait_object == FI_WAIT_YIELD;
}

// fi_cq_strerror and fi_eq_strerror. An entry's prov_errno is a spray_write_status.
template <typename Handle>
const char* describe_error(Handle* /*queue*/, int provider_error, const void* /*error_data*/,
                           char* output, std::size_t size) {
  const bool is_status = provider_error > 0 && provider_error <= SPRAY_WRITE_HOST_CRASHED;
  const char* text = is_status
                         ? spray_get_status_name(static_cast<spray_write_status>(provider_error))
                         : "no transport error";
  if (output != nullptr) {
    std::snprintf(output, size, "%s", text);
  }
  return text;
}

}  // namespace spray::provider
