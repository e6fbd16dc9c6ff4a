#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "nic/environment.hpp"

namespace spray::nic {

// Counts the activations of the triggers that the writes of one leaf wait for.
class TriggerCounters {
 public:
  struct Waiter {
    std::uint32_t trigger_id;
    std::uint32_t required_activations;
    std::uint32_t nic_index;  // In the leaf.
    std::uint32_t outgoing_index;
  };

  TriggerCounters(const Environment& environment, std::span<const NicId> nics);

  void reset_counts();

  // Counts one activation, and returns the writes that it releases.
  std::span<const Waiter> count_activation(std::uint32_t trigger_id);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(counts_);
  }

 private:
  std::vector<Waiter> waiters_;        // Sorted by trigger, then by required activations.
  std::vector<std::uint32_t> counts_;  // At the index of a trigger's first waiter.
};

}  // namespace spray::nic
