#pragma once

#include <spray/spray.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

namespace spray::backend {

inline constexpr std::uint32_t kMaxUdpPlaneCount = 8;

// spray_options, with the environment and the defaults applied.
struct Options {
  std::string cluster;  // Empty selects UDP.
  std::optional<std::uint32_t> nic;
  std::string addresses;
  std::uint32_t plane_count = 0;
  std::uint32_t ports_per_plane = 0;
  std::uint32_t port = 0;  // 0: the kernel chooses.
  std::uint32_t mtu = 0;   // 0: derived from the interfaces.
  std::chrono::milliseconds timeout{0};
  std::uint32_t send_thread_count = 1;
  bool uses_shared_memory = true;  // With `cluster`.
};

struct IntegerOption {
  const char* field;
  const char* variable;
  std::uint32_t minimum;
  std::uint32_t maximum;
};

// These return `value` unless it is null, empty or 0, or else that of the environment variable, or
// else `default_value`. An integer outside the range of `option` throws InputError.
std::string resolve_text(const char* value, const char* variable, const char* default_value = "");
std::uint32_t resolve_integer(const IntegerOption& option, std::uint32_t value,
                              std::uint32_t default_value);

// Throws InputError if a field of `options` or an environment variable is invalid.
Options resolve_options(const spray_options& options);

}  // namespace spray::backend
