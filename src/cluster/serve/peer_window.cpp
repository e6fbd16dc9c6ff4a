#include "cluster/serve/peer_window.hpp"

#include <algorithm>
#include <utility>

#include "host/attach/protocol.hpp"
#include "sim/engine/model.hpp"

namespace spray::serve {

// The post that answers a completion takes effect in the next window.
PeerWindow::PeerWindow(const Scenario& scenario)
    : bytes_per_picosecond_(scenario.fabric.link_rate.get_bytes_per_picosecond() *
                            scenario.fabric.plane_count),
      base_delay_(scenario.fabric.get_unloaded_round_trip() +
                  scenario.hardware.get_max_round_trip_delay() +
                  engine::get_window_duration(scenario.fabric)) {
  add_faults(scenario.faults);
}

bool PeerWindow::add_faults(const std::vector<Fault>& faults) {
  for (const Fault& fault : faults) {
    if (fault.extra_delay.count() != 0) {
      DelayChanges& changes = delay_changes_[fault.target][{fault.plane, fault.leaf, fault.spine,
                                                            fault.nic, fault.pod, fault.core}];
      changes[fault.start] += fault.extra_delay;
      changes[fault.end] -= fault.extra_delay;
    }
  }
  constexpr double kRouteLinkCount = 4;
  // Queues can double the time.
  const double delay =
      2 * (static_cast<double>(base_delay_.count()) +
           kRouteLinkCount * static_cast<double>(compute_max_link_delay().count()));
  const auto size = static_cast<std::uint64_t>(std::clamp<double>(
      bytes_per_picosecond_ * delay, attach::kMinPeerWindowSize, attach::kClientWindowSize));
  return size != std::exchange(size_, size);
}

// The delays of simultaneous faults add up, and a link belongs to a target of each kind.
Picoseconds PeerWindow::compute_max_link_delay() const {
  Picoseconds link_delay{0};
  for (const auto& [kind, targets] : delay_changes_) {
    Picoseconds max_delay{0};
    for (const auto& [coordinates, changes] : targets) {
      Picoseconds delay{0};
      for (const auto& [time, change] : changes) {
        delay += change;
        max_delay = std::max(max_delay, delay);
      }
    }
    link_delay += max_delay;
  }
  return link_delay;
}

}  // namespace spray::serve
