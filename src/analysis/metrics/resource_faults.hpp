#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "analysis/metrics/capacity.hpp"
#include "analysis/metrics/result_chunk.hpp"

namespace spray::metrics {

// A set of links whose capacity bounds a step's duration.
struct Resource {
  ResourceKind kind;
  std::uint32_t index;    // A pod, a leaf index or a NIC id; the source, for a connection.
  NicId destination = 0;  // Of a connection.
};

// The faults of one step.
struct StepFaults {
  // Lets a resource find its faults without a scan of all. Each list has the order of `faults`.
  struct Index {
    std::vector<FaultList> port_faults;    // By leaf index: those that cover a port of its NICs.
    std::vector<FaultList> fabric_faults;  // By leaf index: those that cover one of its uplinks.
    FaultList delay_faults;
  };

  FaultList faults;
  Picoseconds step_start{0};
  // From here on a flap counts as repaired, which bounds the work for a resource that stays down.
  Picoseconds horizon = kNever;
  std::optional<Index> index{};

  // Call after the last change of `faults`, if they serve many resources.
  void build_index(const Topology& topology);

  // These return a superset of the faults that cover a port of `nic` or an uplink of `leaf`, and
  // of the `delay` faults.
  [[nodiscard]] const FaultList& get_port_candidates(const Topology& topology, NicId nic) const {
    return index ? index->port_faults[topology.get_location(nic).leaf] : faults;
  }
  [[nodiscard]] const FaultList& get_fabric_candidates(std::uint32_t leaf) const {
    return index ? index->fabric_faults[leaf] : faults;
  }
  // Those that cover a link of `resource`, which is no connection.
  [[nodiscard]] FaultList select_covering_faults(const Topology& topology, Resource resource) const;
  [[nodiscard]] const FaultList& get_delay_candidates() const {
    return index ? index->delay_faults : faults;
  }
};

// The faults that lower the capacity of one resource. Each is shortened to the time in which no
// packet can escape it, so that the capacity is an upper bound. Times are those at which bytes
// enter the resource's links; for a connection, the source's.
//
// A connection has, in each plane, the port of one end. The lesser of both at each instant would be
// no bound, since the queues between them can bridge a fault.
class ResourceFaults {
 public:
  // The references must outlive the object.
  ResourceFaults(const Scenario& scenario, const Topology& topology, const StepFaults& schedule,
                 Resource resource);
  ResourceFaults(ResourceFaults&&) = default;
  ResourceFaults& operator=(ResourceFaults&&) = default;

  [[nodiscard]] const FaultList& get_faults() const { return faults_; }
  // Whether a connection has a port of its destination.
  [[nodiscard]] bool has_destination_port() const { return destination_planes_ != 0; }

  // Of a full packet on the resource's slowest link.
  [[nodiscard]] Picoseconds compute_max_packet_duration() const;

  // `faults` is a subset of get_faults().
  [[nodiscard]] PlaneCapacities compute_capacities(const FaultList& faults, Picoseconds time) const;

 private:
  void add_connection_faults(const StepFaults& schedule);
  // Adds the faults of the ports of `nic` in `direction`. They start `start_lead` earlier and end
  // `end_lead` earlier than on those ports.
  void add_port_faults(const StepFaults& schedule, NicId nic, FaultDirection direction,
                       Picoseconds start_lead = {}, Picoseconds end_lead = {});
  void add_cut_faults(const StepFaults& schedule, FaultDirection direction);
  // Adds a copy of `fault` for `direction`, with the start and end of each outage moved by the
  // offsets, unless that leaves none.
  void add_fault(Fault fault, FaultDirection direction, Picoseconds start_offset,
                 Picoseconds end_offset);

  const Scenario* scenario_;
  const Topology* topology_;
  Resource resource_;
  PlaneMask destination_planes_ = 0;
  std::vector<Fault> storage_;
  FaultList faults_;  // Points into storage_.
};

}  // namespace spray::metrics
