#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "net/channel/address.hpp"
#include "net/channel/channel.hpp"

namespace spray::cluster {

inline constexpr Milliseconds kDefaultJoinTimeout = std::chrono::minutes{10};

// What a worker does about a simulation thread that hangs.
struct HangPolicy {
  // Ends or replaces the process, on any thread. Unset: hangs are not detected.
  std::function<void(const std::string& description)> handle_hang;
  std::uint32_t restart_count = 0;
};

struct WorkerOptions {
  std::vector<Address> coordinator_addresses;  // Tried in turn. Not empty.
  std::string zone;                            // Names the failure domain.
  // Default: any port, on loopback if the coordinator is there and else on every interface.
  std::optional<Address> listen_address;
  // Default: the listen address if it is specific, else the one that the coordinator sees.
  std::string advertised_host;
  std::uint32_t thread_count = 1;
  std::filesystem::path state_directory;  // Default: one for each user in the temporary directory.
  std::string secret;
  Milliseconds join_timeout = kDefaultJoinTimeout;  // Also after the coordinator is lost.
  HangPolicy hang_policy;
};

// Serves a run until it has finished. Throws InputError if an address or the state directory
// cannot be used or the coordinator refuses this worker, and RunError if the run fails or no
// coordinator answers.
void run_worker(const WorkerOptions& options);

}  // namespace spray::cluster
