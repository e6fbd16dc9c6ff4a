#include "analysis/verdicts/surviving_capacity.hpp"

#include <algorithm>
#include <bit>

#include "analysis/metrics/capacity.hpp"

namespace spray::metrics {
namespace {

std::vector<Fault> replace_flaps(const FaultList& faults) {
  std::vector<Fault> copies;
  for (const Fault* fault : faults) {
    copies.emplace_back(*fault).kind =
        fault->kind == FaultKind::kFlap ? FaultKind::kDown : fault->kind;
  }
  return copies;
}

}  // namespace

SurvivingCapacity::SurvivingCapacity(const Topology& topology, const FaultList& faults)
    : topology_(&topology),
      faults_(replace_flaps(faults)),
      index_(topology, select_faults(faults_, Picoseconds{0}, kNever)),
      change_times_{Picoseconds{0}, kNever} {
  for (const Fault& fault : faults_) {
    change_times_.insert(change_times_.end(), {fault.start, fault.end});
  }
  std::ranges::sort(change_times_);
}

SurvivingCapacity::Epoch SurvivingCapacity::find_epoch(Picoseconds time) const {
  const auto end = std::ranges::upper_bound(change_times_, time);
  return {static_cast<std::uint32_t>(end - change_times_.begin()), end[-1], *end};
}

double SurvivingCapacity::compute_rate(const Epoch& epoch, ResourceKind kind, NicId nic,
                                       PlaneMask excluded_planes) const {
  const bool is_nic = kind == ResourceKind::kNicOutbound || kind == ResourceKind::kNicInbound;
  const bool is_pod = kind == ResourceKind::kPodUplinks || kind == ResourceKind::kPodDownlinks;
  const bool is_up = kind == ResourceKind::kNicOutbound || kind == ResourceKind::kLeafUplinks ||
                     kind == ResourceKind::kPodUplinks;
  const std::uint32_t leaf = topology_->get_location(nic).leaf;
  PlaneCapacities capacities = (is_nic   ? compute_port_capacities
                                : is_pod ? compute_pod_capacities
                                         : compute_leaf_capacities)(
      *topology_, index_.select_faults(nic, nic),
      is_nic   ? nic
      : is_pod ? topology_->get_pod(leaf)
               : leaf,
      is_up ? FaultDirection::kUp : FaultDirection::kDown, epoch.start);
  for (; excluded_planes != 0; excluded_planes &= excluded_planes - 1) {
    capacities[std::countr_zero(excluded_planes)] = 0.0;
  }
  return sum_capacities(capacities) * topology_->get_config().link_rate.get_bytes_per_picosecond();
}

std::uint32_t SurvivingCapacity::get_nic_class(NicId nic) const {
  const NicLocation& location = topology_->get_location(nic);
  return index_.has_own_fault(nic)
             ? ~nic
             : location.leaf * kMaxPlaneCount + std::countr_zero(location.plane_mask);
}

SurvivingCapacity::Connection SurvivingCapacity::get_connection(const Epoch& epoch, NicId source,
                                                                NicId destination) {
  const auto [entry, is_new] =
      connections_.try_emplace({epoch.index, get_nic_class(source), get_nic_class(destination)});
  if (is_new) {
    const PlaneCapacities capacities = compute_connection_capacities(
        *topology_, index_.select_faults(source, destination), source, destination, epoch.start);
    entry->second = {
        static_cast<float>(sum_capacities(capacities) *
                           topology_->get_config().link_rate.get_bytes_per_picosecond()),
        find_dead_planes(capacities) & topology_->get_location(destination).plane_mask};
  }
  return entry->second;
}

}  // namespace spray::metrics
