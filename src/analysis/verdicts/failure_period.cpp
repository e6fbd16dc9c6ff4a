#include "analysis/verdicts/failure_period.hpp"

#include <algorithm>
#include <utility>

namespace spray::metrics {

// A NIC with one port has no path around its link, its leaf or its plane.
bool is_judged_failure(const Fault& fault, const FabricConfig& fabric) {
  if ((fault.kind != FaultKind::kDown && fault.kind != FaultKind::kFlap) ||
      fault.target == FaultTarget::kNic || fault.target == FaultTarget::kHost) {
    return false;
  }
  const bool is_in_fabric = fault.target == FaultTarget::kFabricLink ||
                            fault.target == FaultTarget::kSpine || fault.is_in_core_tier();
  return (fabric.nic_ports == NicPorts::kAllPlanes && fabric.plane_count > 1) ||
         (is_in_fabric && fabric.spine_count > 1) ||
         (fault.is_in_core_tier() && fabric.core_count > 1);
}

Picoseconds get_max_recovery_time(const FabricConfig& fabric) {
  constexpr Picoseconds kMinLimit = std::chrono::microseconds{200};
  constexpr int kRoundTripCount = 4;
  return fabric.has_pods() ? std::max(kMinLimit, kRoundTripCount * fabric.get_unloaded_round_trip())
                           : kMinLimit;
}

bool covers_traffic(const Fault& fault, const Topology& topology, const workload::TrafficPlan& plan,
                    std::uint32_t step, Picoseconds max_start) {
  const auto covers_write = [&](const workload::PlannedWrite& write) {
    return write.start < max_start && plan.is_posted(step, write.traffic_block) &&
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
  // Each step asks, and would otherwise scan the writes of all leaves.
  if ((fault.target == FaultTarget::kSpine || fault.is_in_core_tier()) &&
      !plan.has_traffic_between_leaves(topology)) {
    return false;
  }
  for (std::uint32_t leaf = 0; leaf < topology.get_leaf_count(); ++leaf) {
    if (covers_leaf_traffic(leaf)) {
      return true;
    }
  }
  return false;
}

bool has_complete_records(const workload::TrafficPlan& plan) {
  constexpr double kMaxPacketCount = 1 << 27;
  constexpr double kPacketsPerWrite = 64;  // The ratio of their memory in the records.
  return plan.get_packet_count() + kPacketsPerWrite * static_cast<double>(plan.get_write_count()) <=
         kMaxPacketCount;
}

std::vector<FailurePeriod> list_failure_periods(const FaultList& faults,
                                                const FabricConfig& fabric) {
  std::vector<FailurePeriod> periods;
  for (auto fault = faults.begin(); fault != faults.end();) {
    FailurePeriod period{{}, {}, (*fault)->start, kNever, get_max_recovery_time(fabric)};
    for (; fault != faults.end() && (*fault)->start == period.start; ++fault) {
      period.faults.push_back(*fault);
      if (is_judged_failure(**fault, fabric)) {
        period.failures.push_back(*fault);
      }
    }
    const FaultList& judged_faults = period.failures.empty() ? period.faults : period.failures;
    period.end = std::min(std::ranges::max(judged_faults, {}, &Fault::end)->end,
                          fault == faults.end() ? kNever : (*fault)->start);
    periods.push_back(std::move(period));
  }
  return periods;
}

}  // namespace spray::metrics
