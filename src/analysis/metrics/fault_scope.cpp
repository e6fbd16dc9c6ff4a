#include "analysis/metrics/fault_scope.hpp"

#include <algorithm>

namespace spray::metrics {

PlaneMask get_covered_ports(const Fault& fault, const Topology& topology, NicId nic) {
  const NicLocation& location = topology.get_location(nic);
  const PlaneMask port = location.plane_mask & (PlaneMask{1} << fault.plane);
  switch (fault.target) {
    case FaultTarget::kNicLink:
      return fault.nic == nic ? port : 0;
    case FaultTarget::kNic:
      return fault.nic == nic ? location.plane_mask : 0;
    case FaultTarget::kHost:
      return fault.host == nic / topology.get_config().nics_per_host ? location.plane_mask : 0;
    case FaultTarget::kLeaf:
      return fault.leaf == location.leaf ? port : 0;
    case FaultTarget::kPlane:
      return port;
    default:
      return 0;
  }
}

bool covers_fabric_links(const Fault& fault, const Topology& topology, std::uint32_t leaf) {
  switch (fault.target) {
    case FaultTarget::kFabricLink:
    case FaultTarget::kLeaf:
      return fault.leaf == leaf;
    case FaultTarget::kSpine:
      return fault.pod == topology.get_pod(leaf);
    default:
      return fault.target == FaultTarget::kPlane;
  }
}

bool covers_core_links(const Fault& fault, std::uint32_t pod) {
  return fault.has_pod ? fault.pod == pod
                       : fault.target == FaultTarget::kCore || fault.target == FaultTarget::kPlane;
}

namespace {

// Whether `fault` covers a link of the half of a route of `distance` that `nic` is on.
bool covers_side(const Fault& fault, const Topology& topology, NicId nic, Distance distance) {
  const NicLocation& location = topology.get_location(nic);
  return get_covered_ports(fault, topology, nic) != 0 ||
         (((location.plane_mask >> fault.plane) & 1) != 0 &&
          ((distance >= Distance::kPod && covers_fabric_links(fault, topology, location.leaf)) ||
           (distance == Distance::kFabric &&
            covers_core_links(fault, topology.get_pod(location.leaf)))));
}

}  // namespace

bool covers_paths(const Fault& fault, const Topology& topology, NicId nic) {
  return covers_side(fault, topology, nic, topology.get_config().get_max_distance());
}

bool covers_connection(const Fault& fault, const Topology& topology, NicId source,
                       NicId destination) {
  const Distance distance = topology.get_distance(source, destination);
  return covers_side(fault, topology, source, distance) ||
         covers_side(fault, topology, destination, distance);
}

std::optional<LinkId> get_lossy_link(const Fault& fault) {
  const bool is_lossy = fault.kind == FaultKind::kDown || fault.kind == FaultKind::kFlap ||
                        fault.kind == FaultKind::kDrop || fault.kind == FaultKind::kCorrupt;
  if (is_lossy && fault.target == FaultTarget::kFabricLink) {
    return make_fabric_link(fault.plane, fault.leaf, fault.spine);
  }
  if (is_lossy && fault.target == FaultTarget::kNicLink) {
    return make_nic_link(fault.plane, fault.nic);
  }
  return std::nullopt;
}

FaultList select_faults(const std::vector<Fault>& faults, Picoseconds begin, Picoseconds end) {
  FaultList selection;
  for (const Fault& fault : faults) {
    if (fault.start < end && fault.end > begin) {
      selection.push_back(&fault);
    }
  }
  std::ranges::stable_sort(selection, {}, &Fault::start);
  return selection;
}

FaultList select_judged_faults(const LeafContext& context, Picoseconds begin, Picoseconds end) {
  const std::vector<Fault>& faults = context.scenario->get_judged_faults();
  if (context.fault_times == nullptr) {
    return select_faults(faults, begin, end);
  }
  FaultList selection;
  context.fault_times->visit_faults(
      begin, end, [&](std::uint32_t index) { selection.push_back(&faults[index]); });
  std::ranges::stable_sort(selection, {}, &Fault::start);
  return selection;
}

FaultList select_faults(const LeafContext& context, Picoseconds begin, Picoseconds end) {
  return context.scenario->is_control() ? select_faults(context.scenario->faults, begin, end)
                                        : select_judged_faults(context, begin, end);
}

const FaultList& FaultSelector::get_faults(Picoseconds begin, Picoseconds time) {
  constexpr Picoseconds kLookahead = std::chrono::milliseconds{10};
  if (begin != begin_ || time >= horizon_ || faults_->size() != cached_count_ ||
      faults_->data() != cached_data_) {
    begin_ = begin;
    horizon_ = time + kLookahead;
    cached_data_ = faults_->data();
    cached_count_ = faults_->size();
    selection_ = select_faults(context_, begin_, horizon_);
    link_faults_.reset();
  }
  return selection_;
}

const FaultList& FaultSelector::get_link_faults(Picoseconds begin, Picoseconds time, LinkId link) {
  const FaultList& faults = get_faults(begin, time);
  if (!link_faults_) {
    link_faults_.emplace();
    for (const Fault* fault : faults) {
      if (const std::optional<LinkId> lossy_link = get_lossy_link(*fault)) {
        (*link_faults_)[*lossy_link].push_back(fault);
      }
    }
  }
  return link_faults_->get_value(link);
}

}  // namespace spray::metrics
