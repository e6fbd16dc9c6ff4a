#include "analysis/metrics/resource_faults.hpp"

#include <algorithm>
#include <array>

#include "analysis/metrics/path_latency.hpp"

namespace spray::metrics {
namespace {

bool covers_all_planes(const Fault& fault) {
  return fault.target == FaultTarget::kNic || fault.target == FaultTarget::kHost;
}

Picoseconds get_degraded_packet_duration(const Scenario& scenario, const Fault& degrade_fault) {
  return LinkRate{degrade_fault.bits_per_second}.compute_serialization_delay(
      scenario.transport.mtu + kHeaderSize);
}

// The longest transmission that can be in progress when `fault` starts or ends. `others` are the
// faults of the same resource.
Picoseconds compute_max_overlap_duration(const Scenario& scenario, const Fault& fault,
                                         const FaultList& others) {
  Picoseconds max_duration = get_packet_duration(scenario);
  for (const Fault* other : others) {
    if (other->kind == FaultKind::kDegrade &&
        (fault.kind != FaultKind::kDegrade || other->bits_per_second > fault.bits_per_second) &&
        (other->plane == fault.plane || covers_all_planes(fault) || covers_all_planes(*other))) {
      const Picoseconds duration = get_degraded_packet_duration(scenario, *other);
      if (other->start < fault.end && other->end > fault.start - duration) {
        max_duration = std::max(max_duration, duration);
      }
    }
  }
  return max_duration;
}

// Whether packets of the step can be under way when `fault` starts or flaps.
bool interrupts_traffic(const Fault& fault, const StepFaults& schedule) {
  return fault.start > schedule.step_start || fault.kind == FaultKind::kFlap;
}

// The capacity that `fault` takes from one link during the step, in picoseconds at the link rate.
double compute_lost_time(const Fault& fault, const StepFaults& schedule, LinkRate link_rate) {
  const double share =
      fault.kind == FaultKind::kFlap
          ? static_cast<double>(fault.down_time.count()) / static_cast<double>(fault.period.count())
          : 1.0 - compute_link_capacity(fault, link_rate);
  const Picoseconds duration =
      std::min(fault.end, schedule.horizon) - std::max(fault.start, schedule.step_start);
  return share * static_cast<double>(duration.count());
}

FaultList select_port_faults(const Topology& topology, const StepFaults& schedule, NicId nic,
                             FaultDirection direction) {
  FaultList selection =
      schedule.select_covering_faults(topology, {ResourceKind::kNicOutbound, nic});
  std::erase_if(selection,
                [&](const Fault* fault) { return !reduces_capacity(*fault, direction); });
  return selection;
}

// The most that `faults` add to the way from the last switch to `nic`.
Picoseconds sum_extra_delays(const Topology& topology, const FaultList& faults, NicId nic) {
  Picoseconds delay{0};
  for (const Fault* fault : faults) {
    if (get_covered_ports(*fault, topology, nic) != 0) {
      delay += fault->extra_delay;
    }
  }
  return delay;
}

}  // namespace

void StepFaults::build_index(const Topology& topology) {
  if (faults.empty()) {
    return;
  }
  const std::uint32_t leaf_count = topology.get_leaf_count();
  const std::uint32_t nics_per_host = topology.get_config().nics_per_host;
  Index& lists = index.emplace(
      Index{std::vector<FaultList>(leaf_count), std::vector<FaultList>(leaf_count), {}});
  for (const Fault* fault : faults) {
    const auto add_fault = [fault](FaultList& list) {
      if (list.empty() || list.back() != fault) {
        list.push_back(fault);
      }
    };
    switch (fault->target) {
      case FaultTarget::kNicLink:
      case FaultTarget::kNic:
        add_fault(lists.port_faults[topology.get_location(fault->nic).leaf]);
        break;
      case FaultTarget::kHost:
        for (std::uint32_t offset = 0; offset < nics_per_host; ++offset) {
          const NicId nic = fault->host * nics_per_host + offset;
          add_fault(lists.port_faults[topology.get_location(nic).leaf]);
        }
        break;
      case FaultTarget::kLeaf:
        add_fault(lists.port_faults[fault->leaf]);
        [[fallthrough]];
      case FaultTarget::kFabricLink:
        add_fault(lists.fabric_faults[fault->leaf]);
        break;
      case FaultTarget::kPlane:
        std::ranges::for_each(lists.port_faults, add_fault);
        [[fallthrough]];
      case FaultTarget::kSpine:
        std::ranges::for_each(lists.fabric_faults, add_fault);
        break;
      case FaultTarget::kCoreLink:
      case FaultTarget::kCore:
        break;
    }
    if (fault->kind == FaultKind::kDelay) {
      add_fault(lists.delay_faults);
    }
  }
}

FaultList StepFaults::select_covering_faults(const Topology& topology, Resource resource) const {
  FaultList selection;
  const auto select_faults = [&](const FaultList& candidates, auto is_covering) {
    std::ranges::copy_if(candidates, std::back_inserter(selection),
                         [&](const Fault* fault) { return is_covering(*fault); });
  };
  switch (resource.kind) {
    case ResourceKind::kLeafUplinks:
    case ResourceKind::kLeafDownlinks:
      select_faults(get_fabric_candidates(resource.index), [&](const Fault& fault) {
        return covers_fabric_links(fault, topology, resource.index);
      });
      break;
    case ResourceKind::kPodUplinks:
    case ResourceKind::kPodDownlinks:
      select_faults(faults,
                    [&](const Fault& fault) { return covers_core_links(fault, resource.index); });
      break;
    default:
      select_faults(get_port_candidates(topology, resource.index), [&](const Fault& fault) {
        return get_covered_ports(fault, topology, resource.index) != 0;
      });
  }
  return selection;
}

ResourceFaults::ResourceFaults(const Scenario& scenario, const Topology& topology,
                               const StepFaults& schedule, Resource resource)
    : scenario_(&scenario), topology_(&topology), resource_(resource) {
  if (schedule.faults.empty()) {
    return;
  }
  switch (resource.kind) {
    case ResourceKind::kNicOutbound:
      add_port_faults(schedule, resource.index, FaultDirection::kUp);
      break;
    case ResourceKind::kNicInbound:
      add_port_faults(schedule, resource.index, FaultDirection::kDown);
      break;
    case ResourceKind::kLeafUplinks:
    case ResourceKind::kPodUplinks:
      add_cut_faults(schedule, FaultDirection::kUp);
      break;
    case ResourceKind::kLeafDownlinks:
    case ResourceKind::kPodDownlinks:
      add_cut_faults(schedule, FaultDirection::kDown);
      break;
    default:
      add_connection_faults(schedule);
  }
  for (const Fault& fault : storage_) {
    faults_.push_back(&fault);
  }
}

void ResourceFaults::add_connection_faults(const StepFaults& schedule) {
  const FabricConfig& fabric = scenario_->fabric;
  const auto sum_lost_times = [&](NicId nic, FaultDirection direction) {
    std::array<double, kMaxPlaneCount> times{};
    for (const Fault* fault : select_port_faults(*topology_, schedule, nic, direction)) {
      visit_planes(get_covered_ports(*fault, *topology_, nic), [&](std::uint32_t plane) {
        times[plane] += compute_lost_time(*fault, schedule, fabric.link_rate);
      });
    }
    return times;
  };
  const auto source_times = sum_lost_times(resource_.index, FaultDirection::kUp);
  const auto destination_times = sum_lost_times(resource_.destination, FaultDirection::kDown);
  for (std::uint32_t plane = 0; plane < fabric.plane_count; ++plane) {
    if (destination_times[plane] > source_times[plane]) {
      destination_planes_ |= PlaneMask{1} << plane;
    }
  }
  add_port_faults(schedule, resource_.index, FaultDirection::kUp);
  if (has_destination_port()) {
    const Distance distance = topology_->get_distance(resource_.index, resource_.destination);
    const Picoseconds lead = fabric.get_unloaded_round_trip(distance) / 2 - fabric.link_delay;
    add_port_faults(schedule, resource_.destination, FaultDirection::kDown, lead,
                    lead + compute_forwarding_delay(*scenario_, scenario_->transport.mtu, distance,
                                                    fabric.link_rate));
  }
}

void ResourceFaults::add_port_faults(const StepFaults& schedule, NicId nic,
                                     FaultDirection direction, Picoseconds start_lead,
                                     Picoseconds end_lead) {
  const HardwareConfig& hardware = scenario_->hardware;
  const FaultList faults = select_port_faults(*topology_, schedule, nic, direction);
  for (const Fault* fault : faults) {
    const Picoseconds packet_duration = compute_max_overlap_duration(*scenario_, *fault, faults);
    // A packet that is on the wire when a link fails arrives.
    Picoseconds start_offset = packet_duration;
    Picoseconds end_offset{0};
    if (fault->target == FaultTarget::kHost && direction == FaultDirection::kUp) {
      // The ports still send what the transport has emitted, which is paced within a round trip.
      start_offset += hardware.nic_latency.max + scenario_->fabric.get_unloaded_round_trip();
      end_offset = hardware.nic_latency.min;
    } else if (fault->target == FaultTarget::kHost) {
      // A host drops a packet when it has received all of it.
      start_offset = -scenario_->fabric.link_delay - hardware.nic_latency.min;
      end_offset = -scenario_->fabric.link_delay - hardware.nic_link_delay_spread -
                   hardware.nic_latency.max - packet_duration -
                   sum_extra_delays(*topology_, schedule.get_port_candidates(*topology_, nic), nic);
    }
    if (!interrupts_traffic(*fault, schedule)) {
      start_offset = std::min(start_offset, {});
    }
    add_fault(*fault, direction, start_offset - start_lead, end_offset - end_lead);
  }
}

void ResourceFaults::add_cut_faults(const StepFaults& schedule, FaultDirection direction) {
  FaultList faults = schedule.select_covering_faults(*topology_, resource_);
  std::erase_if(faults, [&](const Fault* fault) { return !reduces_capacity(*fault, direction); });
  for (const Fault* fault : faults) {
    add_fault(*fault, direction,
              interrupts_traffic(*fault, schedule)
                  ? compute_max_overlap_duration(*scenario_, *fault, faults)
                  : Picoseconds{0},
              Picoseconds{0});
  }
}

void ResourceFaults::add_fault(Fault fault, FaultDirection direction, Picoseconds start_offset,
                               Picoseconds end_offset) {
  fault.direction = direction;
  fault.start += start_offset;
  fault.end = add_saturating(fault.end, end_offset);
  fault.down_time += end_offset - start_offset;
  if (fault.start < fault.end &&
      (fault.kind != FaultKind::kFlap || fault.down_time > Picoseconds{0})) {
    storage_.push_back(fault);
  }
}

Picoseconds ResourceFaults::compute_max_packet_duration() const {
  Picoseconds duration = get_packet_duration(*scenario_);
  for (const Fault* fault : faults_) {
    if (fault->kind == FaultKind::kDegrade) {
      duration = std::max(duration, get_degraded_packet_duration(*scenario_, *fault));
    }
  }
  return duration;
}

PlaneCapacities ResourceFaults::compute_capacities(const FaultList& faults,
                                                   Picoseconds time) const {
  const auto compute_ports = [&](NicId nic, FaultDirection direction) {
    return compute_port_capacities(*topology_, faults, nic, direction, time);
  };
  const auto compute_leaf = [&](FaultDirection direction) {
    return compute_leaf_capacities(*topology_, faults, resource_.index, direction, time);
  };
  switch (resource_.kind) {
    case ResourceKind::kNicInbound:
      return compute_ports(resource_.index, FaultDirection::kDown);
    case ResourceKind::kLeafUplinks:
      return compute_leaf(FaultDirection::kUp);
    case ResourceKind::kLeafDownlinks:
      return compute_leaf(FaultDirection::kDown);
    case ResourceKind::kPodUplinks:
      return compute_pod_capacities(*topology_, faults, resource_.index, FaultDirection::kUp, time);
    case ResourceKind::kPodDownlinks:
      return compute_pod_capacities(*topology_, faults, resource_.index, FaultDirection::kDown,
                                    time);
    default:
      PlaneCapacities capacities = compute_ports(resource_.index, FaultDirection::kUp);
      if (has_destination_port()) {
        const PlaneCapacities ports = compute_ports(resource_.destination, FaultDirection::kDown);
        visit_planes(destination_planes_,
                     [&](std::uint32_t plane) { capacities[plane] = ports[plane]; });
      }
      return capacities;
  }
}

}  // namespace spray::metrics
