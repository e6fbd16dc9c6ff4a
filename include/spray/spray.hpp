// C++20 ownership and exceptions for spray/spray.h, which documents every call.
#ifndef SPRAY_SPRAY_HPP
#define SPRAY_SPRAY_HPP

#include <spray/spray.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <stdexcept>
#include <vector>

namespace spray {
inline namespace v0 {

// A call returned something other than SPRAY_SUCCESS.
class Error : public std::runtime_error {
 public:
  explicit Error(spray_result result)
      : std::runtime_error(spray_get_last_error()), result_(result) {}

  [[nodiscard]] spray_result get_result() const { return result_; }

 private:
  spray_result result_;
};

// A registration, revoked on destruction. It must not outlive its endpoint or its memory.
class Region {
 public:
  Region() = default;

  [[nodiscard]] spray_key get_key() const { return registration_.get_deleter().key; }

 private:
  friend class Endpoint;

  struct Revoker {
    spray_key key;
    void operator()(spray_endpoint* endpoint) const { spray_revoke_memory(endpoint, key); }
  };

  Region(spray_endpoint* endpoint, spray_key key) : registration_(endpoint, Revoker{key}) {}

  std::unique_ptr<spray_endpoint, Revoker> registration_{nullptr, Revoker{0}};
};

// An open endpoint, closed on destruction. Every member function throws Error on failure.
class Endpoint {
 public:
  static constexpr std::chrono::nanoseconds kWaitForever{SPRAY_WAIT_FOREVER};

  explicit Endpoint(const spray_options& options = {})
      : handle_(get_output<spray_endpoint*>(spray_open_endpoint, &options)) {}

  [[nodiscard]] spray_endpoint* get_handle() const { return handle_.get(); }

  [[nodiscard]] spray_address get_address() const {
    return get_output<spray_address>(spray_get_address, get_handle());
  }

  [[nodiscard]] Region register_memory(std::span<std::byte> memory) {
    return {get_handle(), get_output<spray_key>(spray_register_memory, get_handle(), memory.data(),
                                                memory.size())};
  }

  [[nodiscard]] Region register_memory(std::span<std::byte> memory, spray_key key) {
    check_result(spray_register_memory_with_key(get_handle(), memory.data(), memory.size(), key));
    return {get_handle(), key};
  }

  spray_peer connect_peer(const spray_address& address) {
    return get_output<spray_peer>(spray_connect_peer, get_handle(), &address);
  }

  void reset_peer(spray_peer peer) { check_result(spray_reset_peer(get_handle(), peer)); }

  void plan_drain(const spray_drain& drain) {
    check_result(spray_plan_drain(get_handle(), &drain));
  }

  void post_writes(std::span<const spray_write> writes) {
    check_result(spray_post_writes(get_handle(), writes.data(), writes.size()));
  }

  void post_write(const spray_write& write) { post_writes({&write, 1}); }

  void defer_acknowledgements() { check_result(spray_defer_acknowledgements(get_handle())); }

  // Returns the filled prefix of `buffer`, which is empty if `timeout` expired.
  [[nodiscard]] std::span<spray_completion> poll_completions(
      std::span<spray_completion> buffer, std::chrono::nanoseconds timeout = {}) {
    return buffer.first(get_output<std::size_t>(spray_poll_completions, get_handle(), buffer.data(),
                                                buffer.size(), timeout.count()));
  }

  [[nodiscard]] spray_completion wait_for_completion() {
    spray_completion completion{};
    return poll_completions({&completion, 1}, kWaitForever).front();
  }

  [[nodiscard]] spray_counters get_counters() const {
    return get_output<spray_counters>(spray_get_counters, get_handle());
  }

  [[nodiscard]] std::vector<spray_plane_evidence> get_plane_evidence() const {
    std::vector<spray_plane_evidence> planes(
        get_output<std::size_t>(spray_get_plane_evidence, get_handle(), nullptr, std::size_t{0}));
    planes.resize(get_output<std::size_t>(spray_get_plane_evidence, get_handle(), planes.data(),
                                          planes.size()));
    return planes;
  }

  [[nodiscard]] std::chrono::nanoseconds get_time() const {
    return std::chrono::nanoseconds{get_output<std::uint64_t>(spray_get_time, get_handle())};
  }

 private:
  struct Closer {
    void operator()(spray_endpoint* endpoint) const { spray_close_endpoint(endpoint); }
  };

  static void check_result(spray_result result) {
    if (result != SPRAY_SUCCESS) {
      throw Error(result);
    }
  }

  // Calls a C function whose last parameter is its output.
  template <typename Output, typename Function, typename... Arguments>
  static Output get_output(Function function, Arguments... arguments) {
    Output output{};
    check_result(function(arguments..., &output));
    return output;
  }

  std::unique_ptr<spray_endpoint, Closer> handle_;
};

}  // namespace v0
}  // namespace spray

#endif  // SPRAY_SPRAY_HPP
