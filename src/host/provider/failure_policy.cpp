#include "host/provider/failure_policy.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdio>
#include <cstdlib>

#include "base/error.hpp"
#include "host/backend/options.hpp"

namespace spray::provider {
namespace {

void exit_process(std::string_view cause) {
  // Another thread may hold the stream for ever.
  if (ftrylockfile(stdout) == 0) {
    std::fflush(stdout);
    funlockfile(stdout);
  }
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), HOST_NAME_MAX);
  dprintf(STDERR_FILENO,
          "spray: error: %.*s. Process %d on %s exits; set SPRAY_ON_PEER_FAILURE=report if the "
          "program handles libfabric's errors, and FI_LOG_LEVEL=warn for details\n",
          static_cast<int>(cause.size()), cause.data(), getpid(), host_name.data());
  // An exit handler could call libfabric, whose lock the caller holds.
  _exit(EXIT_FAILURE);
}

}  // namespace

messaging::EndpointSettings read_endpoint_settings(const char* addresses) {
  const std::string policy = backend::resolve_text(nullptr, "SPRAY_ON_PEER_FAILURE", "exit");
  if (policy == "report") {
    return messaging::EndpointSettings::read_environment(addresses, 0);
  }
  if (policy != "exit") {
    throw InputError(
        fmt::format("SPRAY_ON_PEER_FAILURE is '{}'; expected 'exit' or 'report'", policy));
  }
  auto settings =
      messaging::EndpointSettings::read_environment(addresses, messaging::kTcpTimeoutMs);
  settings.handle_failure = exit_process;
  // mpirun ends a job of which a rank exits without MPI_Finalize, which closes the endpoint.
  settings.defers_acknowledgements =
      !backend::resolve_text(nullptr, "OMPI_COMM_WORLD_SIZE").empty();
  return settings;
}

}  // namespace spray::provider
