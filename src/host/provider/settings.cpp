#include "host/provider/settings.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdio>
#include <cstdlib>

#include "base/error.hpp"
#include "host/backend/options.hpp"

namespace spray::provider {
namespace {

// Linux gives up a TCP connection after 924 s (tcp_retries2 = 15).
constexpr std::uint32_t kExitTimeoutMs = 900'000;

// A short timeout of libspray says nothing of how long a live peer computes between two polls.
constexpr std::chrono::milliseconds kMinLingerTimeout{5000};

constexpr std::uint32_t kDefaultBufferLimitMib = 4096;

}  // namespace

EndpointSettings EndpointSettings::read_environment(const char* addresses) {
  const std::string policy = backend::resolve_text(nullptr, "SPRAY_ON_PEER_FAILURE", "exit");
  if (policy != "exit" && policy != "report") {
    throw InputError(
        fmt::format("SPRAY_ON_PEER_FAILURE is '{}'; expected 'exit' or 'report'", policy));
  }
  EndpointSettings settings;
  settings.exits_on_failure = policy == "exit";
  // The variable can name an address for each plane, which `addresses` cannot.
  settings.options.addresses = std::getenv("SPRAY_ADDRESSES") == nullptr ? addresses : nullptr;
  settings.linger_timeout =
      std::max(backend::resolve_options(settings.options).timeout, kMinLingerTimeout);
  if (settings.exits_on_failure && backend::resolve_text(nullptr, "SPRAY_TIMEOUT_MS").empty()) {
    settings.options.timeout_ms = kExitTimeoutMs;
  }
  const std::size_t buffer_limit_mib = backend::resolve_integer(
      {"buffer_limit_mib", "SPRAY_BUFFER_LIMIT_MIB", 1, UINT32_MAX}, 0, kDefaultBufferLimitMib);
  settings.buffer_limit = buffer_limit_mib << 20;
  return settings;
}

void EndpointSettings::handle_failure(std::string_view cause) const {
  if (!exits_on_failure) {
    return;
  }
  // Another thread may hold the stream for ever.
  if (ftrylockfile(stdout) == 0) {
    std::fflush(stdout);
    funlockfile(stdout);
  }
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), HOST_NAME_MAX);
  dprintf(STDERR_FILENO,
          "spray: error: %.*s. Process %d on %s exits; set SPRAY_ON_PEER_FAILURE=report if the "
          "program handles libfabric's errors\n",
          static_cast<int>(cause.size()), cause.data(), getpid(), host_name.data());
  // An exit handler could call libfabric, whose lock the caller holds.
  _exit(EXIT_FAILURE);
}

}  // namespace spray::provider
