#include "analysis/verdicts/fault_coverage.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "analysis/verdicts/path_outage.hpp"

namespace spray::metrics {

FaultCoverage::FaultCoverage(const Topology& topology, const FaultList& faults)
    : topology_(&topology), faults_(&faults) {
  std::set<NicId> target_nics;
  std::set<std::uint32_t> target_hosts;
  for (const Fault* fault : faults) {
    change_times_.push_back(fault->start);
    change_times_.push_back(fault->end);
    if (fault->target == FaultTarget::kNic || fault->target == FaultTarget::kNicLink) {
      target_nics.insert(fault->nic);
    } else if (fault->target == FaultTarget::kHost) {
      target_hosts.insert(fault->host);
    }
  }
  std::ranges::sort(change_times_);
  std::map<std::pair<std::uint32_t, PlaneMask>, NicId> first_nics;  // By leaf and planes.
  for (NicId nic = 0; nic < topology.get_config().get_nic_count(); ++nic) {
    const NicLocation& location = topology.get_location(nic);
    const bool is_target = target_nics.contains(nic) ||
                           target_hosts.contains(nic / topology.get_config().nics_per_host);
    equivalent_nics_.push_back(
        is_target
            ? nic
            : first_nics.try_emplace({location.leaf, location.plane_mask}, nic).first->second);
  }
}

bool FaultCoverage::has_faults_on_all_paths(const CompetingWrite& write) {
  if (faults_->empty() || write.placement_time <= write.post_time) {
    return false;
  }
  const auto [entry, is_new] = results_.try_emplace(
      {equivalent_nics_[write.source], equivalent_nics_[write.destination],
       std::ranges::upper_bound(change_times_, write.post_time) - change_times_.begin(),
       std::ranges::lower_bound(change_times_, write.placement_time) - change_times_.begin()});
  if (is_new) {
    WriteRecord record{};
    record.source = write.source;
    record.destination = write.destination;
    record.post_time = write.post_time;
    record.completion_time = write.placement_time;
    const FaultList write_faults = select_write_faults(*topology_, *faults_, record);
    entry->second = compute_covered_duration(*topology_, write_faults, record) > Picoseconds{0};
  }
  return entry->second;
}

}  // namespace spray::metrics
