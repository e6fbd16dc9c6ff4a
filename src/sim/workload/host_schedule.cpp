#include "sim/workload/host_schedule.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "base/hash.hpp"

namespace spray::workload {
namespace {

// The indexes of the faults that start or end at each time.
using FaultEdges = std::map<Picoseconds, std::vector<std::uint32_t>>;

std::vector<HostTransition> compute_transitions(std::span<const Fault> faults,
                                                const FaultEdges& edges) {
  std::vector<HostTransition> transitions;
  std::set<std::uint32_t> crashes;
  std::set<std::uint32_t> pauses;
  HostTransition current{};
  for (const auto& [time, fault_indexes] : edges) {
    for (const std::uint32_t index : fault_indexes) {
      std::set<std::uint32_t>& active = faults[index].kind == FaultKind::kCrash ? crashes : pauses;
      if (!active.insert(index).second) {
        active.erase(index);
      }
    }
    if (current.state == HostState::kCrashed && crashes.empty()) {
      ++current.restart_count;
    }
    current.time = time;
    current.state = HostState::kRunning;
    if (!crashes.empty() || !pauses.empty()) {
      current.state = crashes.empty() ? HostState::kPaused : HostState::kCrashed;
      current.fault_index = *(crashes.empty() ? pauses : crashes).begin();
    }
    transitions.push_back(current);
  }
  return transitions;
}

}  // namespace

HostSchedule::HostSchedule(const Scenario& scenario)
    : seed_(scenario.seed), nics_per_host_(scenario.fabric.nics_per_host) {
  std::map<std::uint32_t, FaultEdges> edges_by_host;
  for (std::uint32_t index = 0; index < scenario.faults.size(); ++index) {
    const Fault& fault = scenario.faults[index];
    if (fault.target == FaultTarget::kHost) {
      edges_by_host[fault.host][fault.start].push_back(index);
      if (fault.end != kNever) {
        edges_by_host[fault.host][fault.end].push_back(index);
      }
    }
  }
  for (const auto& [host, edges] : edges_by_host) {
    transitions_.resize(scenario.fabric.host_count);
    transitions_[host] = compute_transitions(scenario.faults, edges);
  }
}

std::span<const HostTransition> HostSchedule::get_transitions(NicId nic) const {
  if (transitions_.empty()) {
    return {};
  }
  return transitions_[nic / nics_per_host_];
}

bool HostSchedule::is_crashed(NicId nic, Picoseconds time) const {
  const std::span<const HostTransition> transitions = get_transitions(nic);
  const auto next = std::ranges::upper_bound(transitions, time, {}, &HostTransition::time);
  return next != transitions.begin() && std::prev(next)->state == HostState::kCrashed;
}

std::uint32_t HostSchedule::get_restart_count(NicId nic, Picoseconds time) const {
  const std::span<const HostTransition> transitions = get_transitions(nic);
  const auto next = std::ranges::upper_bound(transitions, time, {}, &HostTransition::time);
  return next == transitions.begin() ? 0 : std::prev(next)->restart_count;
}

transport::MemoryKey HostSchedule::get_memory_key(NicId nic, Picoseconds time) const {
  return get_first_memory_key(nic) + get_restart_count(nic, time);
}

}  // namespace spray::workload
