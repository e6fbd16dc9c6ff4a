#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "analysis/metrics/fault_scope.hpp"

// The capacity that survives a list of faults at one instant, in multiples of the link rate.
namespace spray::metrics {

using PlaneCapacities = std::array<double, kMaxPlaneCount>;

// Whether `fault` can lower a link's capacity in `direction`, which is kUp or kDown.
bool reduces_capacity(const Fault& fault, FaultDirection direction);

// The first instant after `time` at which a fault starts, ends or flaps; kNever if there is none.
Picoseconds get_next_change(const FaultList& faults, Picoseconds time);

// A capacity that holds until `end`.
struct CapacityInterval {
  double capacity;
  Picoseconds end;
};

// The capacity from `time` on, which `compute_capacity` gives for a subset of `faults`. Flaps count
// as repaired while the other faults leave so little that a packet of `packet_duration` spans many
// periods. That bounds the intervals that a transfer visits by its packets.
CapacityInterval find_capacity_interval(
    const FaultList& faults, Picoseconds time, Picoseconds packet_duration,
    const std::function<double(const FaultList&)>& compute_capacity);

// Of one link while `fault`, which reduces_capacity, is in effect.
double compute_link_capacity(const Fault& fault, LinkRate link_rate);

// Of the port of `nic` in each plane.
PlaneCapacities compute_port_capacities(const Topology& topology, const FaultList& faults,
                                        NicId nic, FaultDirection direction, Picoseconds time);

// Of all the links between leaf index `leaf` and the spines of each plane.
PlaneCapacities compute_leaf_capacities(const Topology& topology, const FaultList& faults,
                                        std::uint32_t leaf, FaultDirection direction,
                                        Picoseconds time);

// Of all the links between the spines of `pod` and the cores of each plane.
PlaneCapacities compute_pod_capacities(const Topology& topology, const FaultList& faults,
                                       std::uint32_t pod, FaultDirection direction,
                                       Picoseconds time);

// The least of the ports at both ends and, between leaves, of one NIC's equal share of each leaf's
// fabric links. Between pods, also of its equal share of each pod's core links.
PlaneCapacities compute_connection_capacities(const Topology& topology, const FaultList& faults,
                                              NicId source, NicId destination, Picoseconds time);

PlaneMask find_dead_planes(const PlaneCapacities& capacities);

// Lowers each plane of `capacities` to `scale` times that of `limits`.
void limit_capacities(PlaneCapacities& capacities, const PlaneCapacities& limits,
                      double scale = 1.0);

double sum_capacities(const PlaneCapacities& capacities);

}  // namespace spray::metrics
