#include "analysis/metrics/capacity.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <utility>

#include "sim/fabric/fault_schedule.hpp"

namespace spray::metrics {
namespace {

// The combined effect of the faults on one link.
struct LinkState {
  double rate_share = 1.0;
  double delivery_probability = 1.0;

  void apply_fault(const Fault& fault, LinkRate link_rate) {
    if (fault.kind == FaultKind::kDegrade) {
      rate_share = std::min(rate_share, static_cast<double>(fault.bits_per_second) /
                                            static_cast<double>(link_rate.get_bits_per_second()));
    } else if (fault.kind == FaultKind::kDrop || fault.kind == FaultKind::kCorrupt) {
      delivery_probability *= 1.0 - fault.probability;
    } else {
      delivery_probability = 0.0;
    }
  }

  [[nodiscard]] double get_capacity() const { return rate_share * delivery_probability; }
};

bool is_active(const Fault& fault, FaultDirection direction, Picoseconds time) {
  return reduces_capacity(fault, direction) && fabric::is_in_effect(fault, time);
}

// Of the links of `tier` above one leaf index or one pod. Each of `faults` covers some of them.
PlaneCapacities compute_cut_capacities(const FabricConfig& fabric, LinkTier tier,
                                       const FaultList& faults) {
  const LinkRate rate = fabric.get_rate(tier);
  const std::uint32_t spine_link_count = tier == LinkTier::kCore ? fabric.core_count : 1;
  const auto covers_plane = [](const Fault* fault) {
    return fault->target == FaultTarget::kPlane || fault->target == FaultTarget::kLeaf;
  };
  std::array<LinkState, kMaxPlaneCount> planes;
  for (const Fault* fault : faults | std::views::filter(covers_plane)) {
    planes[fault->plane].apply_fault(*fault, rate);
  }
  std::map<std::array<std::uint32_t, 3>, LinkState> links;  // By plane, spine and core.
  for (const Fault* fault : faults | std::views::filter(std::not_fn(covers_plane))) {
    const std::uint32_t count = fault->is_in_core_tier() ? 1 : spine_link_count;
    for (std::uint32_t core = fault->core; core < fault->core + count; ++core) {
      links.try_emplace({fault->plane, fault->spine, core}, planes[fault->plane])
          .first->second.apply_fault(*fault, rate);
    }
  }

  PlaneCapacities capacities{};
  for (std::uint32_t plane = 0; plane < fabric.plane_count; ++plane) {
    capacities[plane] = planes[plane].get_capacity() * fabric.spine_count * spine_link_count;
  }
  for (const auto& [link, state] : links) {
    const double deficit = planes[link[0]].get_capacity() - state.get_capacity();
    capacities[link[0]] = std::max(0.0, capacities[link[0]] - deficit);
  }
  for (double& capacity : capacities) {
    capacity *= fabric.get_relative_rate(tier);
  }
  return capacities;
}

// The ports of `nic`, limited to its equal share of its leaf's fabric links.
PlaneCapacities compute_fabric_access(const Topology& topology, const FaultList& faults, NicId nic,
                                      FaultDirection direction, Picoseconds time) {
  const std::uint32_t leaf = topology.get_location(nic).leaf;
  const auto nic_count = std::min<std::size_t>(topology.get_leaf_nics(leaf).size(),
                                               topology.get_config().nics_per_leaf);
  PlaneCapacities capacities = compute_port_capacities(topology, faults, nic, direction, time);
  limit_capacities(capacities, compute_leaf_capacities(topology, faults, leaf, direction, time),
                   1.0 / static_cast<double>(nic_count));
  return capacities;
}

}  // namespace

bool reduces_capacity(const Fault& fault, FaultDirection direction) {
  return fault.kind != FaultKind::kDuplicate && fault.kind != FaultKind::kDelay &&
         (fault.direction == FaultDirection::kBoth || fault.direction == direction);
}

Picoseconds get_next_change(const FaultList& faults, Picoseconds time) {
  Picoseconds next_change = kNever;
  for (const Fault* fault : faults) {
    next_change = std::min(next_change, fabric::find_next_change(*fault, time));
  }
  return next_change;
}

CapacityInterval find_capacity_interval(
    const FaultList& faults, Picoseconds time, Picoseconds packet_duration,
    const std::function<double(const FaultList&)>& compute_capacity) {
  constexpr double kMaxPeriodsPerPacket = 64;
  Picoseconds min_period = kNever;
  for (const Fault* fault : faults) {
    if (fault->kind == FaultKind::kFlap && fault->start <= time && time < fault->end) {
      min_period = std::min(min_period, fault->period);
    }
  }
  if (min_period != kNever) {
    FaultList steady_faults = faults;
    std::erase_if(steady_faults,
                  [](const Fault* fault) { return fault->kind == FaultKind::kFlap; });
    const double capacity = compute_capacity(steady_faults);
    if (capacity * kMaxPeriodsPerPacket * static_cast<double>(min_period.count()) <
        static_cast<double>(packet_duration.count())) {
      return {capacity, get_next_change(steady_faults, time)};
    }
  }
  return {compute_capacity(faults), get_next_change(faults, time)};
}

double compute_link_capacity(const Fault& fault, LinkRate link_rate) {
  LinkState link;
  link.apply_fault(fault, link_rate);
  return link.get_capacity();
}

PlaneCapacities compute_port_capacities(const Topology& topology, const FaultList& faults,
                                        NicId nic, FaultDirection direction, Picoseconds time) {
  const FabricConfig& fabric = topology.get_config();
  std::array<LinkState, kMaxPlaneCount> ports;
  for (const Fault* fault : faults) {
    const PlaneMask planes = get_covered_ports(*fault, topology, nic);
    if (planes == 0 || !is_active(*fault, direction, time)) {
      continue;
    }
    for (std::uint32_t plane = 0; plane < fabric.plane_count; ++plane) {
      if (((planes >> plane) & 1) != 0) {
        ports[plane].apply_fault(*fault, fabric.link_rate);
      }
    }
  }
  PlaneCapacities capacities{};
  for (std::uint32_t plane = 0; plane < fabric.plane_count; ++plane) {
    if (((topology.get_location(nic).plane_mask >> plane) & 1) != 0) {
      capacities[plane] = ports[plane].get_capacity();
    }
  }
  return capacities;
}

PlaneCapacities compute_leaf_capacities(const Topology& topology, const FaultList& faults,
                                        std::uint32_t leaf, FaultDirection direction,
                                        Picoseconds time) {
  FaultList cut_faults;
  std::ranges::copy_if(faults, std::back_inserter(cut_faults), [&](const Fault* fault) {
    return covers_fabric_links(*fault, topology, leaf) && is_active(*fault, direction, time);
  });
  return compute_cut_capacities(topology.get_config(), LinkTier::kUplink, cut_faults);
}

PlaneCapacities compute_pod_capacities(const Topology& topology, const FaultList& faults,
                                       std::uint32_t pod, FaultDirection direction,
                                       Picoseconds time) {
  FaultList cut_faults;
  std::ranges::copy_if(faults, std::back_inserter(cut_faults), [&](const Fault* fault) {
    return covers_core_links(*fault, pod) && is_active(*fault, direction, time);
  });
  return compute_cut_capacities(topology.get_config(), LinkTier::kCore, cut_faults);
}

PlaneCapacities compute_connection_capacities(const Topology& topology, const FaultList& faults,
                                              NicId source, NicId destination, Picoseconds time) {
  const auto compute_end =
      topology.get_location(source).leaf == topology.get_location(destination).leaf
          ? compute_port_capacities
          : compute_fabric_access;
  PlaneCapacities capacities = compute_end(topology, faults, source, FaultDirection::kUp, time);
  limit_capacities(capacities,
                   compute_end(topology, faults, destination, FaultDirection::kDown, time));
  if (topology.get_distance(source, destination) == Distance::kFabric) {
    const FabricConfig& fabric = topology.get_config();
    const double share = (fabric.nic_ports == NicPorts::kOnePlane ? fabric.plane_count : 1.0) /
                         topology.get_pod_nic_count();
    for (const auto& [nic, direction] :
         {std::pair(source, FaultDirection::kUp), std::pair(destination, FaultDirection::kDown)}) {
      limit_capacities(capacities,
                       compute_pod_capacities(topology, faults, nic / topology.get_pod_nic_count(),
                                              direction, time),
                       share);
    }
  }
  return capacities;
}

PlaneMask find_dead_planes(const PlaneCapacities& capacities) {
  PlaneMask planes = 0;
  for (std::uint32_t plane = 0; plane < kMaxPlaneCount; ++plane) {
    planes |= PlaneMask{capacities[plane] > 0.0 ? 0U : 1U} << plane;
  }
  return planes;
}

void limit_capacities(PlaneCapacities& capacities, const PlaneCapacities& limits, double scale) {
  for (std::uint32_t plane = 0; plane < kMaxPlaneCount; ++plane) {
    capacities[plane] = std::min(capacities[plane], limits[plane] * scale);
  }
}

double sum_capacities(const PlaneCapacities& capacities) {
  return std::accumulate(capacities.begin(), capacities.end(), 0.0);
}

}  // namespace spray::metrics
