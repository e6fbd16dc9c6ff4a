#include "metrics/resource_bound.hpp"

#include <algorithm>
#include <utility>

#include "metrics/added_delay.hpp"
#include "scenario/limits.hpp"

namespace spray::metrics {
namespace {

// What is known of the sources and of the destinations of the bytes that cross `resource`.
std::pair<PathEnd, PathEnd> get_path_ends(const Topology& topology, const Resource& resource) {
  switch (resource.kind) {
    case ResourceKind::kNicOutbound:
      return {make_path_end(topology, resource.index), {}};
    case ResourceKind::kNicInbound:
      return {{}, make_path_end(topology, resource.index)};
    case ResourceKind::kLeafUplinks:
      return {{resource.index, std::nullopt}, {}};
    case ResourceKind::kLeafDownlinks:
      return {{}, {resource.index, std::nullopt}};
    default:
      return {make_path_end(topology, resource.index),
              make_path_end(topology, resource.destination)};
  }
}

}  // namespace

ResourceTimeline::ResourceTimeline(const Scenario& scenario, const Topology& topology,
                                   const StepFaults& schedule, Resource resource)
    : scenario_(&scenario), topology_(&topology), schedule_(&schedule), resource_(resource) {
  for (const Fault* fault : schedule.faults) {
    if (fault->kind == FaultKind::kDelay) {
      delay_faults_.push_back(fault);
    } else if (is_affected_by(*fault)) {
      faults_.push_back(fault);
    }
  }
}

Picoseconds ResourceTimeline::compute_finish_time(Picoseconds start, std::uint64_t wire_size) {
  auto remaining_size = static_cast<double>(wire_size);
  for (Picoseconds offset = start; offset < kMaxRunTime; offset = next_change_) {
    if (offset >= next_change_ || offset < rate_start_) {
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

EndTimes ResourceTimeline::compute_bound(const Demand& demand) {
  return add_latency(demand, compute_finish_time(demand.start, demand.wire_size));
}

EndTimes ResourceTimeline::compute_bound(std::vector<Demand>& demands) {
  std::erase_if(demands, [](const Demand& demand) { return demand.wire_size == 0; });
  if (!std::ranges::is_sorted(demands, {}, &Demand::start)) {
    std::ranges::sort(demands, {}, &Demand::start);
  }
  EndTimes bound;
  std::size_t period_count = 0;
  for (auto next = demands.begin(); next != demands.end();) {
    Demand period;
    Picoseconds finish_time = next->start;
    // Each iteration serves the demands that started during the previous one.
    for (Picoseconds last_start = finish_time; next != demands.end() && next->start <= last_start;
         last_start = add_saturating(finish_time, Picoseconds{-1})) {
      const std::uint64_t served_size = period.wire_size;
      for (; next != demands.end() && next->start <= last_start; ++next) {
        period.merge(*next);
      }
      finish_time = compute_finish_time(finish_time, period.wire_size - served_size);
    }
    bound.merge(add_latency(period, finish_time));
    demands[period_count++] = period;
  }
  demands.resize(period_count);
  return bound;
}

EndTimes ResourceTimeline::add_latency(const Demand& demand, Picoseconds finish_time) const {
  if (finish_time == kNever) {
    return {kNever, kNever};
  }
  const Picoseconds ack_latency = get_ack_latency(*scenario_, demand.is_local);
  Picoseconds delivery =
      finish_time + demand.forwarding_delay + get_data_latency(*scenario_, demand.is_local);
  if (delay_faults_.empty()) {
    return {delivery, delivery + ack_latency};
  }
  const auto [source, destination] = get_path_ends(*topology_, resource_);
  const Picoseconds origin = schedule_->step_start;
  delivery +=
      AddedDelay(*topology_, delay_faults_, source, destination, demand.is_local)
          .compute_transfer_delay(compute_capacities(origin + finish_time - Picoseconds{1}),
                                  origin + demand.start, origin + finish_time, origin + delivery);
  const Picoseconds ack_delay =
      AddedDelay(*topology_, delay_faults_, destination, source, demand.is_local)
          .compute_packet_delay(origin + delivery, origin + delivery + ack_latency);
  return {delivery, delivery + ack_latency + ack_delay};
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

PlaneCapacities ResourceTimeline::compute_capacities(Picoseconds time) const {
  const auto compute_ports = [&](NicId nic, FaultDirection direction) {
    return compute_port_capacities(*topology_, faults_, nic, direction, time);
  };
  const auto compute_leaf = [&](FaultDirection direction) {
    return compute_leaf_capacities(*topology_, faults_, resource_.index, direction, time);
  };
  switch (resource_.kind) {
    case ResourceKind::kNicOutbound:
      return compute_ports(resource_.index, FaultDirection::kUp);
    case ResourceKind::kNicInbound:
      return compute_ports(resource_.index, FaultDirection::kDown);
    case ResourceKind::kLeafUplinks:
      return compute_leaf(FaultDirection::kUp);
    case ResourceKind::kLeafDownlinks:
      return compute_leaf(FaultDirection::kDown);
    default:
      PlaneCapacities capacities = compute_ports(resource_.index, FaultDirection::kUp);
      limit_capacities(capacities, compute_ports(resource_.destination, FaultDirection::kDown));
      return capacities;
  }
}

void ResourceTimeline::update_rate(Picoseconds offset) {
  const Picoseconds time = schedule_->step_start + offset;
  if (time >= schedule_->horizon) {
    std::erase_if(faults_, [](const Fault* fault) { return fault->kind == FaultKind::kFlap; });
  }
  bytes_per_picosecond_ = sum_capacities(compute_capacities(time)) *
                          topology_->get_config().link_rate.get_bytes_per_picosecond();
  rate_start_ = offset;
  next_change_ = get_next_change(faults_, time) - schedule_->step_start;
}

}  // namespace spray::metrics
