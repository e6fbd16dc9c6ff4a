#include "metrics/resource_bound.hpp"

#include <algorithm>

#include "metrics/capacity.hpp"
#include "scenario/limits.hpp"

namespace spray::metrics {

ResourceTimeline::ResourceTimeline(const Topology& topology, const StepFaults& schedule,
                                   Resource resource)
    : topology_(&topology), schedule_(&schedule), resource_(resource) {
  for (const Fault* fault : schedule.faults) {
    if (is_affected_by(*fault)) {
      faults_.push_back(fault);
    }
  }
}

Picoseconds ResourceTimeline::compute_finish_time(Picoseconds start, std::uint64_t wire_size) {
  auto remaining_size = static_cast<double>(wire_size);
  for (Picoseconds offset = start; offset < kMaxRunTime; offset = next_change_) {
    if (offset >= next_change_) {
      update_rate(offset);
    }
    const Picoseconds interval = std::min(next_change_, kMaxRunTime) - offset;
    const double interval_size = static_cast<double>(interval.count()) * bytes_per_picosecond_;
    if (remaining_size <= interval_size) {
      // The margin keeps a quotient that is exact in decimal from rounding down.
      const double duration = remaining_size / bytes_per_picosecond_ + 1e-3;
      return offset + Picoseconds{static_cast<std::int64_t>(duration)};
    }
    remaining_size -= interval_size;
  }
  return kNever;
}

Picoseconds ResourceTimeline::compute_bound(std::span<const Demand> demands) {
  Picoseconds bound{0};
  Picoseconds finish_time{0};
  Picoseconds round_trip{0};  // The shortest among the demands since the resource was last idle.
  for (const Demand& demand : demands) {
    if (demand.start >= finish_time) {
      bound = std::max(bound, finish_time + round_trip);
      finish_time = demand.start;
      round_trip = demand.round_trip;
    }
    round_trip = std::min(round_trip, demand.round_trip);
    finish_time = compute_finish_time(finish_time, demand.wire_size);
    if (finish_time == kNever) {
      return kNever;
    }
  }
  return std::max(bound, finish_time + round_trip);
}

bool ResourceTimeline::is_affected_by(const Fault& fault) const {
  const auto affects_ports = [&](NicId nic, FaultDirection direction) {
    return get_covered_ports(fault, *topology_, nic) != 0 && reduces_capacity(fault, direction);
  };
  const auto affects_leaf = [&](FaultDirection direction) {
    return covers_fabric_links(fault, resource_.index) && reduces_capacity(fault, direction);
  };
  switch (resource_.kind) {
    case ResourceKind::kNicOutbound:
      return affects_ports(resource_.index, FaultDirection::kUp);
    case ResourceKind::kNicInbound:
      return affects_ports(resource_.index, FaultDirection::kDown);
    case ResourceKind::kLeafUplinks:
      return affects_leaf(FaultDirection::kUp);
    case ResourceKind::kLeafDownlinks:
      return affects_leaf(FaultDirection::kDown);
    default:
      return affects_ports(resource_.index, FaultDirection::kUp) ||
             affects_ports(resource_.destination, FaultDirection::kDown);
  }
}

double ResourceTimeline::compute_capacity(Picoseconds time) const {
  const auto compute_ports = [&](NicId nic, FaultDirection direction) {
    return compute_port_capacities(*topology_, faults_, nic, direction, time);
  };
  const auto compute_leaf = [&](FaultDirection direction) {
    return compute_leaf_capacities(*topology_, faults_, resource_.index, direction, time);
  };
  switch (resource_.kind) {
    case ResourceKind::kNicOutbound:
      return sum_capacities(compute_ports(resource_.index, FaultDirection::kUp));
    case ResourceKind::kNicInbound:
      return sum_capacities(compute_ports(resource_.index, FaultDirection::kDown));
    case ResourceKind::kLeafUplinks:
      return sum_capacities(compute_leaf(FaultDirection::kUp));
    case ResourceKind::kLeafDownlinks:
      return sum_capacities(compute_leaf(FaultDirection::kDown));
    default:
      PlaneCapacities capacities = compute_ports(resource_.index, FaultDirection::kUp);
      limit_capacities(capacities, compute_ports(resource_.destination, FaultDirection::kDown));
      return sum_capacities(capacities);
  }
}

void ResourceTimeline::update_rate(Picoseconds offset) {
  const Picoseconds time = schedule_->step_start + offset;
  if (time >= schedule_->horizon) {
    std::erase_if(faults_, [](const Fault* fault) { return fault->kind == FaultKind::kFlap; });
  }
  bytes_per_picosecond_ =
      compute_capacity(time) * topology_->get_config().link_rate.get_bytes_per_picosecond();
  next_change_ = get_next_change(faults_, time) - schedule_->step_start;
}

}  // namespace spray::metrics
