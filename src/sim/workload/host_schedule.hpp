#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/hash.hpp"
#include "scenario/scenario.hpp"
#include "transport/packet.hpp"

namespace spray::workload {

enum class HostState : std::uint8_t { kRunning, kPaused, kCrashed };

struct HostTransition {
  Picoseconds time;
  std::uint32_t restart_count;  // From `time` on.
  std::uint32_t fault_index;    // A fault that causes `state`, unless that is kRunning.
  HostState state;
};

// When each host is paused or crashed. Overlapping faults combine, and a crash overrides a pause.
class HostSchedule {
 public:
  explicit HostSchedule(const Scenario& scenario);

  // In time order. A host is running before its first transition.
  [[nodiscard]] std::span<const HostTransition> get_transitions(NicId nic) const;

  [[nodiscard]] bool is_crashed(NicId nic, Picoseconds time) const;

  // Restarts of the host of `nic` up to and including `time`.
  [[nodiscard]] std::uint32_t get_restart_count(NicId nic, Picoseconds time) const;

  // The key of the memory region of `nic` at `time`. Every restart changes it.
  [[nodiscard]] transport::MemoryKey get_memory_key(NicId nic, Picoseconds time) const;
  // That key before any restart.
  [[nodiscard]] transport::MemoryKey get_first_memory_key(NicId nic) const {
    return static_cast<transport::MemoryKey>(hash_values(seed_, nic));
  }

 private:
  std::uint64_t seed_;
  std::uint32_t nics_per_host_;
  std::vector<std::vector<HostTransition>> transitions_;  // By host; empty without host faults.
};

}  // namespace spray::workload
