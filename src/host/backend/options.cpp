#include "host/backend/options.hpp"

#include <fmt/core.h>

#include <charconv>
#include <cstdlib>
#include <string_view>

#include "base/error.hpp"
#include "base/fabric_config.hpp"
#include "base/machine.hpp"
#include "transport/config.hpp"

namespace spray::backend {
namespace {

std::optional<std::uint32_t> parse_integer(const IntegerOption& option, const char* value) {
  const std::string text = resolve_text(value, option.variable);
  if (text.empty()) {
    return std::nullopt;
  }
  std::uint32_t result = 0;
  const char* const text_end = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data(), text_end, result);
  if (error != std::errc{} || end != text_end || result < option.minimum ||
      result > option.maximum) {
    throw InputError(fmt::format("option {} ({}) is '{}'; expected an integer from {} to {}",
                                 option.field, option.variable, text, option.minimum,
                                 option.maximum));
  }
  return result;
}

}  // namespace

std::string resolve_text(const char* value, const char* variable, const char* default_value) {
  if (value == nullptr || *value == '\0') {
    value = std::getenv(variable);
  }
  return value == nullptr || *value == '\0' ? default_value : value;
}

std::uint32_t resolve_integer(const IntegerOption& option, std::uint32_t value,
                              std::uint32_t default_value) {
  return parse_integer(option, value == 0 ? "" : std::to_string(value).c_str())
      .value_or(default_value);
}

Options resolve_options(const spray_options& options) {
  constexpr std::uint32_t kMaxPort = 65'536 - kMaxUdpPlaneCount;
  constexpr std::uint32_t kMaxUdpMtu = 65'000;
  constexpr std::uint32_t kMaxTimeoutMs = 3'600'000;
  static const auto kCoreCount = static_cast<std::uint32_t>(get_usable_core_count());
  static const std::uint32_t kDefaultSendThreadCount =
      std::min(kCoreCount, std::clamp(kCoreCount / 2, 2U, 4U));
  return {
      .cluster = resolve_text(options.cluster, "SPRAY_CLUSTER"),
      .nic = parse_integer({"nic", "SPRAY_NIC", 0, kMaxNicCount - 1}, options.nic),
      .addresses = resolve_text(options.addresses, "SPRAY_ADDRESSES", "127.0.0.1"),
      .plane_count = resolve_integer({"plane_count", "SPRAY_PLANES", 1, kMaxUdpPlaneCount},
                                     options.plane_count, kMaxUdpPlaneCount),
      .ports_per_plane = resolve_integer({"ports_per_plane", "SPRAY_PORTS_PER_PLANE", 1, 64},
                                         options.ports_per_plane, 4),
      .port = resolve_integer({"port", "SPRAY_PORT", 0, kMaxPort}, options.port, 0),
      .mtu = resolve_integer({"mtu", "SPRAY_MTU", transport::kMinMtu, kMaxUdpMtu}, options.mtu, 0),
      .timeout = std::chrono::milliseconds{resolve_integer(
          {"timeout_ms", "SPRAY_TIMEOUT_MS", 100, kMaxTimeoutMs}, options.timeout_ms, 5000)},
      .send_thread_count = resolve_integer(
          {"send_threads", "SPRAY_SEND_THREADS", 1, kMaxUdpPlaneCount}, 0, kDefaultSendThreadCount),
      .uses_shared_memory =
          resolve_integer({"shared_memory", "SPRAY_SHARED_MEMORY", 0, 1}, 0, 1) != 0,
  };
}

}  // namespace spray::backend
