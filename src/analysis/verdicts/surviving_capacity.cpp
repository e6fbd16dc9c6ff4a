#include "analysis/verdicts/surviving_capacity.hpp"

#include <algorithm>
#include <bit>

namespace spray::metrics {

SurvivingCapacity::SurvivingCapacity(const LeafContext& context, const FaultList& faults,
                                     Picoseconds time)
    : topology_(context.topology), time_(time) {
  for (const Fault* fault : faults) {
    if (fault->start <= time && time < fault->end) {
      active_faults_.push_back(*fault);
    }
  }
  const FabricConfig& fabric = topology_->get_config();
  for (Fault& fault : active_faults_) {
    fault.kind = fault.kind == FaultKind::kFlap ? FaultKind::kDown : fault.kind;
    faults_.push_back(&fault);
    if (fault.target == FaultTarget::kNicLink || fault.target == FaultTarget::kNic) {
      faulty_nics_.push_back(fault.nic);
    } else if (fault.target == FaultTarget::kHost) {
      for (std::uint32_t index = 0; index < fabric.nics_per_host; ++index) {
        faulty_nics_.push_back(fault.host * fabric.nics_per_host + index);
      }
    }
  }
  std::ranges::sort(faulty_nics_);
  connections_.resize(std::size_t{topology_->get_leaf_count()} *
                      (fabric.nic_ports == NicPorts::kOnePlane ? fabric.plane_count : 1));
}

PlaneCapacities SurvivingCapacity::compute_capacities(ResourceKind kind,
                                                      std::uint32_t index) const {
  const bool is_nic = kind == ResourceKind::kNicOutbound || kind == ResourceKind::kNicInbound;
  const bool is_up = kind == ResourceKind::kNicOutbound || kind == ResourceKind::kLeafUplinks;
  return (is_nic ? compute_port_capacities : compute_leaf_capacities)(
      *topology_, faults_, index, is_up ? FaultDirection::kUp : FaultDirection::kDown, time_);
}

double SurvivingCapacity::compute_rate(ResourceKind kind, std::uint32_t index,
                                       PlaneMask excluded_planes) const {
  PlaneCapacities capacities = compute_capacities(kind, index);
  for (; excluded_planes != 0; excluded_planes &= excluded_planes - 1) {
    capacities[std::countr_zero(excluded_planes)] = 0.0;
  }
  return sum_capacities(capacities) * topology_->get_config().link_rate.get_bytes_per_picosecond();
}

SurvivingCapacity::Connection SurvivingCapacity::get_connection(NicId source, NicId destination) {
  if (std::ranges::binary_search(faulty_nics_, source) ||
      std::ranges::binary_search(faulty_nics_, destination)) {
    const auto [entry, is_new] =
        faulty_connections_.try_emplace(std::uint64_t{source} << 32 | destination);
    if (is_new) {
      entry->second = compute_connection(source, destination);
    }
    return entry->second;
  }
  const std::size_t plane = std::countr_zero(topology_->get_location(destination).plane_mask);
  Connection& connection =
      connections_[plane * topology_->get_leaf_count() + topology_->get_location(source).leaf];
  if (connection.rate < 0) {
    connection = compute_connection(source, destination);
  }
  return connection;
}

SurvivingCapacity::Connection SurvivingCapacity::compute_connection(NicId source,
                                                                    NicId destination) const {
  const PlaneCapacities capacities =
      compute_connection_capacities(*topology_, faults_, source, destination, time_);
  return {static_cast<float>(sum_capacities(capacities) *
                             topology_->get_config().link_rate.get_bytes_per_picosecond()),
          find_dead_planes(capacities)};
}

}  // namespace spray::metrics
