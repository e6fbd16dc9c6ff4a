#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sim/nic/environment.hpp"

namespace spray::nic {

// Counts the activations of the triggers that the NICs of one leaf wait for. A NIC observes its own
// activation immediately, and that of another NIC one unloaded round trip later.
class TriggerCounters {
 public:
  struct Activation {
    Picoseconds time;
    std::uint32_t trigger_id;
    NicId source;
  };

  // A later result can repeat a write with an earlier `time`: an own activation overtakes those
  // that are in transit.
  struct Release {
    Picoseconds time;
    NicId nic;
    std::uint32_t outgoing_index;
  };

  TriggerCounters(const Environment& environment, std::span<const NicId> nics);

  void reset_counts();

  // Counts `activation` for its source, at the time of the activation.
  std::vector<Release> count_own_activation(const Activation& activation);
  // Counts `activation` for the other NICs. Call in time order, less than a round trip after it.
  std::vector<Release> count_remote_activation(const Activation& activation);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(counts_, recent_activations_);
  }

 private:
  struct Waiter {
    std::uint32_t trigger_id;
    NicId nic;
    std::uint32_t required_activations;
    std::uint32_t outgoing_index;

    auto operator<=>(const Waiter&) const = default;
  };

  // The waiters [`begin`, `end`) of one NIC on one trigger.
  struct Listener {
    std::uint32_t trigger_id;
    NicId nic;
    std::uint32_t begin;
    std::uint32_t end;
  };

  [[nodiscard]] std::span<const Listener> find_listeners(std::uint32_t trigger_id) const;
  // Returns the new count.
  std::uint32_t increment_count(const Listener& listener);
  void append_releases(const Listener& listener, std::uint32_t count, Picoseconds time,
                       std::vector<Release>& releases) const;

  Picoseconds round_trip_;
  std::vector<Waiter> waiters_;                 // Sorted.
  std::vector<Listener> listeners_;             // Sorted by trigger.
  std::vector<std::uint32_t> counts_;           // By listener; includes the activations in transit.
  std::vector<Activation> recent_activations_;  // In time order; includes all that are in transit.
};

}  // namespace spray::nic
