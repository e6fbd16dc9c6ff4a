#include "analysis/verdicts/failure_period.hpp"

#include <algorithm>
#include <iterator>

namespace spray::metrics {

// A NIC with one port has no path around its link, its leaf or its plane.
bool has_other_path(const Fault& fault, const FabricConfig& fabric) {
  if (fault.target == FaultTarget::kNic || fault.target == FaultTarget::kHost) {
    return false;
  }
  const bool is_in_fabric =
      fault.target == FaultTarget::kFabricLink || fault.target == FaultTarget::kSpine;
  return (fabric.nic_ports == NicPorts::kAllPlanes && fabric.plane_count > 1) ||
         (is_in_fabric && fabric.spine_count > 1);
}

bool is_judged_failure(const Fault& fault, const FabricConfig& fabric) {
  return (fault.kind == FaultKind::kDown || fault.kind == FaultKind::kFlap) &&
         has_other_path(fault, fabric);
}

bool covers_traffic(const Fault& fault, const Topology& topology, const workload::TrafficPlan& plan,
                    std::uint32_t step, Picoseconds max_start) {
  const auto covers_write = [&](const workload::PlannedWrite& write) {
    return write.start < max_start &&
           covers_connection(fault, topology, write.source, write.destination);
  };
  const auto covers_nic_traffic = [&](NicId nic) {
    if (!covers_paths(fault, topology, nic)) {
      return false;
    }
    for (std::uint32_t index = 0; index < plan.get_outgoing_count(nic); ++index) {
      if (covers_write(plan.get_outgoing_write(step, nic, index))) {
        return true;
      }
    }
    for (std::uint32_t index = 0; index < plan.get_incoming_count(nic); ++index) {
      if (covers_write(plan.get_incoming_write(step, nic, index))) {
        return true;
      }
    }
    return false;
  };
  const auto covers_leaf_traffic = [&](std::uint32_t leaf) {
    return std::ranges::any_of(topology.get_leaf_nics(leaf), covers_nic_traffic);
  };
  if (fault.target == FaultTarget::kNicLink || fault.target == FaultTarget::kNic) {
    return covers_nic_traffic(fault.nic);
  }
  if (fault.target == FaultTarget::kFabricLink || fault.target == FaultTarget::kLeaf) {
    return covers_leaf_traffic(fault.leaf);
  }
  // Each leaf asks in each step, and would otherwise scan the writes of all leaves.
  if (fault.target == FaultTarget::kSpine && !plan.has_traffic_between_leaves(topology)) {
    return false;
  }
  for (std::uint32_t leaf = 0; leaf < topology.get_leaf_count(); ++leaf) {
    if (covers_leaf_traffic(leaf)) {
      return true;
    }
  }
  return false;
}

FailurePeriod find_failure_period(const FaultList& faults, const FabricConfig& fabric,
                                  Picoseconds time) {
  const auto next_fault = std::ranges::upper_bound(faults, time, {}, &Fault::start);
  FailurePeriod period;
  period.end = next_fault == faults.end() ? kNever : (*next_fault)->start;
  Picoseconds last_end = time;
  for (auto fault = std::make_reverse_iterator(next_fault);
       fault != faults.rend() && (*fault)->start == next_fault[-1]->start; ++fault) {
    if (is_judged_failure(**fault, fabric)) {
      period.failures.push_back(*fault);
      last_end = std::max(last_end, (*fault)->end);
    }
  }
  if (last_end == time) {
    period.failures.clear();
  } else {
    period.start = period.failures.front()->start;
    period.end = std::min(period.end, last_end);
  }
  return period;
}

JudgedSegment find_judged_segment(const FaultList& faults, const FabricConfig& fabric,
                                  Picoseconds period_start, Picoseconds time,
                                  const std::function<bool(const Fault&)>& has_traffic) {
  const FailurePeriod period = find_failure_period(faults, fabric, time);
  if (period.start != period_start) {
    return {kNever, false};
  }
  JudgedSegment segment{period.end, true};
  const auto add_boundary = [&](Picoseconds boundary) {
    if (boundary > time) {
      segment.end = std::min(segment.end, boundary);
    }
  };
  const auto add_outage = [&](Picoseconds start) {
    add_boundary(start);
    add_boundary(start + kMaxRecoveryTime);
    segment.is_judged = segment.is_judged && (time < start || time >= start + kMaxRecoveryTime);
  };
  add_outage(period_start);
  for (const Fault* fault : faults) {
    if (fault->start > time) {
      break;
    }
    add_boundary(fault->end);
    if (fault->kind == FaultKind::kFlap && fault->period - fault->down_time >= kMaxRecoveryTime &&
        has_traffic(*fault)) {
      const Picoseconds last_time = std::min(time, fault->end - Picoseconds{1});
      const Picoseconds outage_start = last_time - (last_time - fault->start) % fault->period;
      add_outage(outage_start);
      if (outage_start + fault->period < fault->end) {
        add_outage(outage_start + fault->period);
      }
    }
  }
  return segment;
}

}  // namespace spray::metrics
