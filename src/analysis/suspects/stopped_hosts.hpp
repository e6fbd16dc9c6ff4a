#pragma once

#include <map>
#include <span>
#include <vector>

#include "analysis/suspects/likelihood.hpp"

namespace spray::suspects {

// A host that has stopped sends nothing, whereas one behind a failed switch sends probes. The
// likelihood has no term for that, and one outage of all planes fits the losses of many such hosts.
class StoppedHosts {
 public:
  // `table` must outlive it.
  explicit StoppedHosts(const ObservationTable& table);

  // Whether `id` is a host that neither sent nor received while packets to it were lost. None
  // counts if one has nearly all such losses, since an incast's receiver is silent without data.
  [[nodiscard]] bool contains(ComponentId id) const { return stops_.contains(id); }
  // Whether nearly all `events` are losses of packets to those hosts while they were stopped.
  [[nodiscard]] bool covers_events(std::span<const EventId> events) const;

  // The hosts to which nearly all of `events` were lost, the most affected first, if those hosts
  // may have stopped then and `component` is no part of them. Otherwise nothing.
  [[nodiscard]] std::vector<ComponentId> list_silent_hosts(ComponentId component,
                                                           std::span<const EventId> events) const;

 private:
  // By host: from its last logged packet before a silence to its first one after it.
  using HostIntervals = std::map<ComponentId, std::vector<Interval>>;

  [[nodiscard]] ComponentId get_host(NicId nic) const;
  // Whether the event is the loss of a packet to a host in one of its `intervals`.
  [[nodiscard]] bool is_covered(const HostIntervals& intervals, EventId id) const;

  const ObservationTable& table_;
  HostIntervals stops_;
  HostIntervals abrupt_silences_;  // Stops, or else the hosts had nothing to send.
};

}  // namespace spray::suspects
