#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "sim/workload/traffic_plan.hpp"

namespace spray::workload {

// Whether `write` waits for a trigger's activations.
inline bool has_start_trigger(const PlannedWrite& write) {
  return write.row != nullptr && write.row->start_trigger != kNoTrigger &&
         write.row->required_activations != 0;
}

// Numbers the triggers of all traffic blocks, and lists the leaves that wait for each.
class TriggerTable {
 public:
  struct Listener {
    std::uint32_t trigger_id;
    std::uint32_t leaf;

    auto operator<=>(const Listener&) const = default;
  };

  TriggerTable(const Scenario& scenario, const Topology& topology);

  [[nodiscard]] bool is_empty() const { return listeners_.empty(); }

  [[nodiscard]] std::uint32_t get_trigger_id(std::uint32_t traffic_block,
                                             std::uint32_t trigger) const {
    return first_ids_[traffic_block] + trigger;
  }

  [[nodiscard]] std::span<const Listener> get_listeners(std::uint32_t trigger_id) const;

 private:
  std::vector<std::uint32_t> first_ids_;  // By traffic block.
  std::vector<Listener> listeners_;       // Sorted.
};

}  // namespace spray::workload
