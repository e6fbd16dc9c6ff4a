#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/hash.hpp"
#include "base/topology.hpp"
#include "scenario/fault_time_index.hpp"
#include "scenario/scenario.hpp"
#include "sim/fabric/link.hpp"

namespace spray::fabric {

// Indices into Scenario::faults, in ascending order.
using FaultList = std::vector<std::uint32_t>;
using FaultSpan = std::span<const std::uint32_t>;

inline constexpr std::uint32_t kNoFault = std::numeric_limits<std::uint32_t>::max();
inline constexpr std::uint32_t kNoFlippedBit = std::numeric_limits<std::uint32_t>::max();

constexpr std::uint32_t get_core_link_index(std::uint32_t pod, std::uint32_t core) {
  return pod * kMaxCorePortCount + core;
}

// A flap is in effect only while its link is down.
bool is_in_effect(const Fault& fault, Picoseconds time);
// The first instant after `time` at which is_in_effect can change, or kNever.
Picoseconds find_next_change(const Fault& fault, Picoseconds time);

// What a link does to one packet. The link's state at the start of the transmission decides.
struct Transmission {
  Picoseconds duration;
  Picoseconds extra_delay{0};
  Picoseconds duplicate_delay = kNever;  // A copy arrives this long after the packet.
  std::uint32_t loss_fault = kNoFault;   // The fault that destroys the packet.
  std::uint32_t corruption_fault = kNoFault;
  std::uint32_t flipped_bit = kNoFlippedBit;  // Below 8 times the wire size.
};

// The state of every link as a pure function of time. Queries take the list of faults on a link,
// so that a caller looks a link up once and a healthy link (an empty list) costs nothing. Host
// faults affect no link.
class FaultSchedule {
 public:
  // `topology` must outlive the schedule.
  FaultSchedule(const Topology& topology, std::span<const Fault> faults, std::uint64_t seed);

  // Gives `fault` the next index.
  void add_fault(const Fault& fault);

  [[nodiscard]] std::span<const Fault> get_faults() const { return faults_; }

  // Whether the target of `fault` includes a link that leaf index `leaf` owns, in any plane.
  [[nodiscard]] bool affects_leaf(const Fault& fault, std::uint32_t leaf) const;
  // Whether the target of `fault` includes a link of `hop` in `plane`.
  [[nodiscard]] static bool affects_hop(const Fault& fault, Hop hop, std::uint32_t plane);
  // Whether the target and direction of `fault` include `link`.
  [[nodiscard]] static bool affects_link(const Fault& fault, const Link& link);

  // The faults that affect `link` at any time. Expected cost: O(1 + the size of the result).
  [[nodiscard]] FaultList find_link_faults(const Link& link) const;
  // The faults whose state the two ends of `link` are signalled: those that are not silent and take
  // either direction down.
  [[nodiscard]] FaultList find_signalled_faults(const Link& link) const;
  // The link faults that can influence a transmission or a link signal in [`begin`, `end`).
  [[nodiscard]] FaultList find_active_faults(Picoseconds begin, Picoseconds end) const;

  // The first instant after `time` at which one of `faults` starts, ends or flaps, or kNever.
  [[nodiscard]] Picoseconds get_next_change(FaultSpan faults, Picoseconds time) const;

  // Whether one of `faults` signals, at `time`, that its link is down.
  [[nodiscard]] bool is_signalled_down(FaultSpan faults, Picoseconds time) const;
  // The first instant after `time` at which is_signalled_down can change, or kNever.
  [[nodiscard]] Picoseconds get_next_signal_change(FaultSpan faults, Picoseconds time) const;

  [[nodiscard]] bool has_drains() const { return has_drains_; }
  // Whether `time` is between the notice and the end of a drain of `link`, which is above a leaf,
  // or of its spine or core.
  [[nodiscard]] bool is_link_drained(const Link& link, Picoseconds time) const;

  // The fate of a packet of `wire_size` bytes whose transmission on `link` starts at `start`.
  [[nodiscard]] Transmission compute_transmission(FaultSpan faults, const Link& link,
                                                  Picoseconds start, std::uint32_t wire_size) const;

  // The draws of fault `index` on `link`: draw_transmission(the result, a transmission's start). No
  // two transmissions on a link start at the same instant, so each has its own.
  [[nodiscard]] std::uint64_t get_link_seed(std::uint32_t index, const Link& link) const {
    return hash_values(
        seed_ + index + (std::uint64_t{get_core_link_index(link.pod, link.core)} << 32),
        (static_cast<std::uint64_t>(link.hop) << 56 | std::uint64_t{link.plane} << 48 | link.peer) ^
            std::uint64_t{link.leaf} << 24);
  }
  [[nodiscard]] static std::uint64_t draw_transmission(std::uint64_t link_seed, Picoseconds start) {
    return hash_values(link_seed, start.count());
  }

  // The fault that took down the switch that feeds `link` at some time in [`enqueue_time`,
  // `dequeue_time`], which empties its queues, or kNoFault.
  [[nodiscard]] std::uint32_t find_switch_outage(FaultSpan faults, const Link& link,
                                                 Picoseconds enqueue_time,
                                                 Picoseconds dequeue_time) const;

  // Whether a port with `faults` starts every transmission when a healthy one would.
  [[nodiscard]] bool preserves_timing(FaultSpan faults) const;

 private:
  [[nodiscard]] FaultList find_target_faults(const Link& link) const;

  const Topology* topology_;
  std::uint64_t seed_;
  std::vector<Fault> faults_;
  std::vector<LinkRate> rates_;  // For each degrade fault, the most that its links carry.
  std::unordered_map<std::uint64_t, FaultList> faults_by_target_;
  FaultTimeIndex times_;
  Picoseconds max_packet_duration_;
  bool has_drains_ = false;
};

}  // namespace spray::fabric
