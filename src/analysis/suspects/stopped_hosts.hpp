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

 private:
  [[nodiscard]] ComponentId get_host(NicId nic) const;

  const ObservationTable& table_;
  // By host: from its last logged packet before a stop to its first one after it.
  std::map<ComponentId, std::vector<Interval>> stops_;
};

}  // namespace spray::suspects
