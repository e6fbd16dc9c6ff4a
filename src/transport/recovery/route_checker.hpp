#pragma once

#include "base/flat_array.hpp"
#include "base/flat_map.hpp"
#include "transport/nic_context.hpp"

namespace spray::transport {

// The receiver's half of the route checks. It waits for the other probes of each check, and reports
// the planes on which they are missing only if its port is silent. A healthy check has no reply.
class RouteChecker {
 public:
  // From a check's first probe to its report. Another route may take 1.75 times as long as that
  // probe's, and the retransmission still ends the write after 2.4 round trips.
  [[nodiscard]] static Picoseconds get_wait_time(const Profile& profile, Distance distance) {
    return profile.get_base_round_trip(distance) * 3 / 8;
  }

  // `probe` has ProbeFields::kRouteCheckId, and has arrived on `plane`.
  void record_probe(const Profile& profile, const PacketHeader& probe, std::uint32_t plane,
                    Picoseconds now);

  [[nodiscard]] Picoseconds get_next_deadline() const {
    return timers_.is_empty() ? kNever : timers_.get_top().key;
  }
  // Queues the reports that are due, each on one of `usable_planes`.
  void send_reports(NicContext& nic, PlaneMask usable_planes, Picoseconds now);

  [[nodiscard]] std::size_t get_memory_size() const {
    return ports_.get_memory_size() + checks_.get_memory_size() + timers_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(ports_, checks_, timers_);
  }

 private:
  // The latest check of a source, while one of its probes is missing.
  struct Check {
    std::int64_t send_time_ps;  // On the source's clock.
    Picoseconds arrival_time;   // Of its first probe.
    Picoseconds timer_time;
    PlaneMask arrived_planes;
    PlaneMask missing_planes;
    std::uint32_t label;
    std::uint32_t is_overdue;  // It then only waits for late probes.
  };

  struct Port {
    Picoseconds arrival_time{0};     // Of the latest probe.
    std::uint32_t missed_count = 0;  // The checks since then that have a probe on this plane.
    std::uint32_t is_late = 0;       // The latest probe that followed another was overdue.
  };

  [[nodiscard]] PlaneMask find_silent_planes(const Check& check) const;

  FlatArray<Port> ports_;  // By plane.
  FlatMap<Check> checks_;  // By source.
  IndexHeap<Picoseconds> timers_;
};

}  // namespace spray::transport
