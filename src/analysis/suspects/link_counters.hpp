#pragma once

#include <vector>

#include "analysis/suspects/component_index.hpp"

namespace spray::suspects {

// The leaves' counters, by component.
class LinkCounters {
 public:
  // `scenario` and `components` must outlive it.
  LinkCounters(const Scenario& scenario, const ComponentIndex& components,
               const Evidence& evidence);

  // The data packets that were sent into the component, or that came out of it.
  [[nodiscard]] double get_packet_count(ComponentId id) const { return packet_counts_[id]; }

 private:
  // No leaf counts the core links, so their traffic is estimated from the logs.
  void add_core_traffic(const PacketLog& log);

  const Scenario& scenario_;
  const ComponentIndex& components_;
  std::vector<double> packet_counts_;
};

}  // namespace spray::suspects
