#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "scenario/scenario.hpp"

namespace spray::serve {

// Computes AttachReply::peer_window_size: twice the largest bandwidth-delay product that the
// scenario and the injected faults allow. It never shrinks.
class PeerWindow {
 public:
  explicit PeerWindow(const Scenario& scenario);

  // Returns whether the size has grown.
  bool add_faults(const std::vector<Fault>& faults);

  [[nodiscard]] std::uint64_t get_size() const { return size_; }

 private:
  using Coordinates = std::array<std::uint32_t, 6>;
  using DelayChanges = std::map<Picoseconds, Picoseconds>;  // By time.

  [[nodiscard]] Picoseconds compute_max_link_delay() const;

  double bytes_per_picosecond_;
  Picoseconds base_delay_;
  std::map<FaultTarget, std::map<Coordinates, DelayChanges>> delay_changes_;
  std::uint64_t size_ = 0;
};

}  // namespace spray::serve
