#include "sim/workload/trigger_table.hpp"

#include <algorithm>

namespace spray::workload {

TriggerTable::TriggerTable(const Scenario& scenario, const Topology& topology) {
  std::uint32_t first_id = 0;
  for (const TrafficBlock& block : scenario.traffic) {
    first_ids_.push_back(first_id);
    for (const ListedWrite& row : block.listed_writes) {
      if (row.start_trigger != kNoTrigger) {
        listeners_.push_back({.trigger_id = first_id + row.start_trigger,
                              .leaf = topology.get_location(row.source).leaf});
      }
    }
    first_id += block.trigger_count;
  }
  std::sort(listeners_.begin(), listeners_.end());
  listeners_.erase(std::unique(listeners_.begin(), listeners_.end()), listeners_.end());
}

std::span<const TriggerTable::Listener> TriggerTable::get_listeners(
    std::uint32_t trigger_id) const {
  const auto range = std::ranges::equal_range(listeners_, trigger_id, {}, &Listener::trigger_id);
  return {range.begin(), range.end()};
}

}  // namespace spray::workload
