#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "metrics/fault_scope.hpp"
#include "metrics/result_chunk.hpp"

namespace spray::metrics {

// Of a write of `size` payload bytes. A 0-byte write is one packet.
constexpr std::uint64_t get_wire_size(std::uint64_t size, std::uint32_t mtu) {
  return size + kHeaderSize * std::max<std::uint64_t>(1, (size + mtu - 1) / mtu);
}

// Without serialization, between NICs on one leaf (`is_local`) or on two.
inline Picoseconds get_round_trip(const FabricConfig& fabric, bool is_local) {
  return is_local ? 4 * fabric.link_delay + 2 * fabric.switch_latency
                  : fabric.get_unloaded_round_trip();
}

// Wire bytes that must cross a resource.
struct Demand {
  Picoseconds start;  // Offset in the step.
  Picoseconds round_trip;
  std::uint64_t wire_size;

  auto operator<=>(const Demand&) const = default;
};

// A set of links whose capacity bounds a step's duration.
struct Resource {
  ResourceKind kind;
  std::uint32_t index;    // A leaf index or a NIC id; the source, for a connection.
  NicId destination = 0;  // Of a connection.
};

// The faults of one step.
struct StepFaults {
  FaultList faults;
  Picoseconds step_start{0};
  // From here on a flap counts as repaired, which bounds the work for a resource that stays down.
  Picoseconds horizon = kNever;
};

// Serves demands in order at the capacity of one resource that survives at each instant.
class ResourceTimeline {
 public:
  ResourceTimeline(const Topology& topology, const StepFaults& schedule, Resource resource);

  // Whether a fault in the schedule can lower the resource's capacity.
  [[nodiscard]] bool has_faults() const { return !faults_.empty(); }

  // When `wire_size` bytes that start at offset `start` have crossed; kNever if they cannot.
  // `start` must not be earlier than the previous result.
  Picoseconds compute_finish_time(Picoseconds start, std::uint64_t wire_size);

  // When the last of `demands`, which are sorted, can be acknowledged. Call it once.
  Picoseconds compute_bound(std::span<const Demand> demands);

 private:
  [[nodiscard]] bool is_affected_by(const Fault& fault) const;
  [[nodiscard]] double compute_capacity(Picoseconds time) const;
  void update_rate(Picoseconds offset);

  const Topology* topology_;
  const StepFaults* schedule_;
  Resource resource_;
  FaultList faults_;
  double bytes_per_picosecond_ = 0.0;
  Picoseconds next_change_{0};  // The offset until which the rate holds.
};

}  // namespace spray::metrics
