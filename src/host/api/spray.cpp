// The C entry points: argument checks, and the conversion of exceptions to results.

#include <fmt/core.h>
#include <spray/spray.h>

#include <atomic>
#include <limits>
#include <string>

#include "base/error.hpp"
#include "host/api/abort.hpp"
#include "host/api/compact_address.hpp"
#include "host/api/last_error.hpp"
#include "host/api/open_backend.hpp"
#include "host/backend/conversion.hpp"
#include "host/backend/library_thread.hpp"
#include "host/backend/random.hpp"
#include "transport/work.hpp"

struct spray_endpoint {
  std::unique_ptr<spray::backend::Backend> backend;
  std::atomic<std::size_t> outstanding_write_count = 0;
};

namespace {

using spray::InputError;
using Clock = std::chrono::steady_clock;

class QueueFullError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

spray_result report_error(spray_result result, const std::exception& error) {
  spray::api::set_last_error(error.what());
  return result;
}

template <typename Function>
spray_result run_call(Function function) noexcept {
  spray::backend::allocate_exception_state();
  try {
    function();
    return SPRAY_SUCCESS;
  } catch (const InputError& error) {
    return report_error(SPRAY_ERROR_INVALID_ARGUMENT, error);
  } catch (const QueueFullError& error) {
    return report_error(SPRAY_ERROR_QUEUE_FULL, error);
  } catch (const std::bad_alloc& error) {
    return report_error(SPRAY_ERROR_OUT_OF_MEMORY, error);
  } catch (const std::exception& error) {
    return report_error(SPRAY_ERROR_SYSTEM, error);
  }
}

template <typename Value>
Value& require_argument(Value* pointer, const char* name) {
  if (pointer == nullptr) {
    throw InputError(fmt::format("{} is NULL", name));
  }
  return *pointer;
}

// An empty array may be NULL.
template <typename Value>
std::span<Value> require_array(Value* pointer, std::size_t size, const char* name) {
  return {size == 0 ? pointer : &require_argument(pointer, name), size};
}

spray::backend::Backend& get_backend(spray_endpoint* endpoint) {
  return *require_argument(endpoint, "endpoint").backend;
}

std::span<std::byte> require_memory(void* base, std::size_t size) {
  if (size > std::numeric_limits<std::uintptr_t>::max() - reinterpret_cast<std::uintptr_t>(base)) {
    throw InputError(fmt::format("base plus size {} exceeds the address space", size));
  }
  return require_array(static_cast<std::byte*>(base), size, "base");
}

void check_write(const spray_write& write) {
  if (write.size > SPRAY_MAX_WRITE_SIZE) {
    throw InputError(fmt::format("write.size {} exceeds SPRAY_MAX_WRITE_SIZE, {}", write.size,
                                 SPRAY_MAX_WRITE_SIZE));
  }
  if (write.remote_offset > std::numeric_limits<std::uint64_t>::max() - write.size) {
    throw InputError(fmt::format("write.remote_offset {} plus write.size {} overflows",
                                 write.remote_offset, write.size));
  }
  if ((write.flags & ~(SPRAY_WRITE_WITH_IMMEDIATE | SPRAY_WRITE_HIGH_PRIORITY |
                       SPRAY_WRITE_FAN_IN(SPRAY_MAX_HINT_COUNT))) != 0) {
    throw InputError(fmt::format("write.flags {:#x} has an unknown bit", write.flags));
  }
  require_array(static_cast<const std::byte*>(write.source), write.size, "write.source");
}

Clock::time_point compute_deadline(std::chrono::nanoseconds timeout) {
  if (timeout.count() == 0) {
    return Clock::time_point::min();
  }
  if (timeout.count() < SPRAY_WAIT_FOREVER) {
    throw InputError(fmt::format("timeout_ns {} is below SPRAY_WAIT_FOREVER", timeout.count()));
  }
  const Clock::time_point now = Clock::now();
  const bool has_limit =
      timeout.count() != SPRAY_WAIT_FOREVER && timeout < Clock::time_point::max() - now;
  return has_limit ? now + timeout : Clock::time_point::max();
}

}  // namespace

spray_result spray_open_endpoint(const spray_options* options, spray_endpoint** endpoint) {
  return run_call([&] {
    spray_endpoint*& output = require_argument(endpoint, "endpoint");
    auto result = std::make_unique<spray_endpoint>();
    result->backend = spray::api::open_backend(
        spray::backend::resolve_options(options == nullptr ? spray_options{} : *options));
    output = result.release();
  });
}

void spray_close_endpoint(spray_endpoint* endpoint) { delete endpoint; }

void spray_private_begin_abort(spray_endpoint* endpoint) noexcept {
  endpoint->backend->begin_abort();
}

void spray_private_set_abort_flag(spray_endpoint* endpoint,
                                  const std::atomic<bool>* flag) noexcept {
  endpoint->backend->set_abort_flag(flag);
}

spray_result spray_get_address(spray_endpoint* endpoint, spray_address* address) {
  return run_call(
      [&] { require_argument(address, "address") = get_backend(endpoint).get_address(); });
}

spray_result spray_compress_address(const spray_address* address, uint8_t* bytes, size_t* size) {
  return run_call([&] {
    std::size_t& output_size = require_argument(size, "size");
    const auto result = spray::api::compress_address(require_argument(address, "address"));
    std::ranges::copy(result, &require_argument(bytes, "bytes"));
    output_size = result.size();
  });
}

spray_result spray_shorten_address(spray_address* address) {
  return run_call([&] {
    spray_address& value = require_argument(address, "address");
    value = spray::api::shorten_address(value);
  });
}

spray_result spray_expand_address(const uint8_t* bytes, size_t size, spray_address* address) {
  return run_call([&] {
    require_argument(address, "address") =
        spray::api::expand_address(require_array(bytes, size, "bytes"));
  });
}

spray_result spray_register_memory(spray_endpoint* endpoint, void* base, size_t size,
                                   spray_key* key) {
  return run_call([&] {
    spray_key& output = require_argument(key, "key");
    spray_key candidate = 0;
    do {
      candidate = spray::backend::draw_secret<spray_key>();
    } while (!get_backend(endpoint).register_region(candidate, require_memory(base, size)));
    output = candidate;
  });
}

spray_result spray_register_memory_with_key(spray_endpoint* endpoint, void* base, size_t size,
                                            spray_key key) {
  return run_call([&] {
    if (!get_backend(endpoint).register_region(key, require_memory(base, size))) {
      throw InputError(fmt::format("key {:#x} is in use", key));
    }
  });
}

spray_result spray_revoke_memory(spray_endpoint* endpoint, spray_key key) {
  return run_call([&] {
    if (!get_backend(endpoint).revoke_region(key)) {
      throw InputError(fmt::format("key {:#x} is not registered", key));
    }
  });
}

spray_result spray_connect_peer(spray_endpoint* endpoint, const spray_address* address,
                                spray_peer* peer) {
  return run_call([&] {
    spray_peer& output = require_argument(peer, "peer");
    output = get_backend(endpoint).connect_peer(require_argument(address, "address"));
  });
}

spray_result spray_reset_peer(spray_endpoint* endpoint, spray_peer peer) {
  return run_call([&] { get_backend(endpoint).reset_peer(peer); });
}

spray_result spray_post_writes(spray_endpoint* endpoint, const spray_write* writes,
                               size_t write_count) {
  return run_call([&] {
    spray::backend::Backend& backend = get_backend(endpoint);
    const std::span batch = require_array(writes, write_count, "writes");
    std::ranges::for_each(batch, check_write);
    std::size_t previous_count = endpoint->outstanding_write_count;
    do {
      if (previous_count + write_count > SPRAY_MAX_OUTSTANDING_WRITES) {
        throw QueueFullError(
            fmt::format("{} outstanding and {} new writes exceed SPRAY_MAX_OUTSTANDING_WRITES, {}",
                        previous_count, write_count, SPRAY_MAX_OUTSTANDING_WRITES));
      }
    } while (!endpoint->outstanding_write_count.compare_exchange_weak(
        previous_count, previous_count + write_count));
    try {
      backend.post_writes(batch);
    } catch (...) {
      endpoint->outstanding_write_count -= write_count;
      throw;
    }
  });
}

spray_result spray_poll_completions(spray_endpoint* endpoint, spray_completion* completions,
                                    size_t capacity, int64_t timeout_ns, size_t* count) {
  return run_call([&] {
    std::size_t& output = require_argument(count, "count");
    if (capacity == 0) {
      throw InputError("capacity is 0");
    }
    const std::span buffer = require_array(completions, capacity, "completions");
    output = get_backend(endpoint).poll_completions(
        buffer, compute_deadline(std::chrono::nanoseconds{timeout_ns}));
    if (output != 0) {
      endpoint->outstanding_write_count -=
          std::ranges::count(buffer.first(output), SPRAY_COMPLETION_SEND, &spray_completion::kind);
    }
  });
}

spray_result spray_defer_acknowledgements(spray_endpoint* endpoint) {
  return run_call([&] { get_backend(endpoint).defer_acknowledgements(); });
}

spray_result spray_plan_drain(spray_endpoint* endpoint, const spray_drain* drain) {
  return run_call([&] {
    const spray_drain& fields = require_argument(drain, "drain");
    if (std::max(fields.delay_ns, fields.duration_ns) > SPRAY_MAX_DRAIN_NS) {
      throw InputError(fmt::format("delay_ns {} or duration_ns {} exceeds SPRAY_MAX_DRAIN_NS",
                                   fields.delay_ns, fields.duration_ns));
    }
    if (fields.nic != SPRAY_ANY && (fields.leaf != SPRAY_ANY || fields.spine != SPRAY_ANY)) {
      throw InputError("a drain with a nic needs SPRAY_ANY as its leaf and its spine");
    }
    if (const std::size_t plane_count = get_backend(endpoint).get_plane_evidence().size();
        fields.plane >= plane_count) {
      throw InputError(fmt::format("plane {} is not below {}", fields.plane, plane_count));
    }
    get_backend(endpoint).plan_drain({fields.plane, fields.leaf, fields.spine, fields.nic},
                                     std::chrono::nanoseconds{fields.delay_ns},
                                     std::chrono::nanoseconds{fields.duration_ns});
  });
}

spray_result spray_get_counters(spray_endpoint* endpoint, spray_counters* counters) {
  return run_call(
      [&] { require_argument(counters, "counters") = get_backend(endpoint).get_counters(); });
}

spray_result spray_get_plane_evidence(spray_endpoint* endpoint, spray_plane_evidence* planes,
                                      size_t capacity, size_t* plane_count) {
  return run_call([&] {
    std::size_t& output = require_argument(plane_count, "plane_count");
    const std::span buffer = require_array(planes, capacity, "planes");
    const std::vector<spray::transport::PlaneEvidence> evidence =
        get_backend(endpoint).get_plane_evidence();
    std::ranges::transform(std::span(evidence).first(std::min(capacity, evidence.size())),
                           buffer.begin(), spray::backend::convert_plane_evidence);
    output = evidence.size();
  });
}

spray_result spray_get_time(spray_endpoint* endpoint, uint64_t* time_ns) {
  return run_call(
      [&] { require_argument(time_ns, "time_ns") = get_backend(endpoint).get_time().count(); });
}

const char* spray_get_last_error() { return spray::api::get_last_error(); }

const char* spray_get_status_name(spray_write_status status) {
  if (status >= SPRAY_WRITE_HOST_CRASHED) {
    return status == SPRAY_WRITE_HOST_CRASHED ? "host_crashed" : "unknown";
  }
  // The names are string literals, so they end with a null character.
  return spray::transport::get_status_name(static_cast<spray::transport::WriteStatus>(status))
      .data();
}
