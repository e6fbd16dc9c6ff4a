#include "host/messaging/settings.hpp"

#include <algorithm>

#include "host/backend/options.hpp"

namespace spray::messaging {
namespace {

constexpr std::uint32_t kDefaultBufferLimitMib = 4096;

}  // namespace

EndpointSettings EndpointSettings::read_environment(const char* addresses,
                                                    std::uint32_t default_timeout_ms) {
  EndpointSettings settings;
  // The variable can name an address for each plane, which `addresses` cannot.
  settings.options.addresses =
      backend::resolve_text(nullptr, "SPRAY_ADDRESSES").empty() ? addresses : nullptr;
  if (backend::resolve_text(nullptr, "SPRAY_TIMEOUT_MS").empty()) {
    settings.options.timeout_ms = default_timeout_ms;
  }
  settings.linger_timeout =
      std::max(backend::resolve_options(settings.options).timeout, kMinLingerTimeout);
  const std::size_t buffer_limit_mib = backend::resolve_integer(
      {"buffer_limit_mib", "SPRAY_BUFFER_LIMIT_MIB", 1, UINT32_MAX}, 0, kDefaultBufferLimitMib);
  settings.buffer_limit = buffer_limit_mib << 20;
  return settings;
}

}  // namespace spray::messaging
