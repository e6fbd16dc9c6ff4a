#include "analysis/verdicts/fault_index.hpp"

#include <algorithm>

namespace spray::metrics {

FaultIndex::FaultIndex(const Topology& topology, const FaultList& faults) : topology_(&topology) {
  const std::uint32_t host_size = topology.get_config().nics_per_host;
  for (const Fault* fault : faults) {
    if (fault->target == FaultTarget::kNic || fault->target == FaultTarget::kNicLink) {
      nic_faults_[fault->nic].push_back(fault);
    } else if (fault->target == FaultTarget::kHost) {
      for (std::uint32_t index = 0; index < host_size; ++index) {
        nic_faults_[fault->host * host_size + index].push_back(fault);
      }
    } else if (fault->target == FaultTarget::kLeaf || fault->target == FaultTarget::kFabricLink) {
      leaf_faults_[fault->leaf].push_back(fault);
    } else {
      global_faults_.push_back(fault);
    }
  }
}

std::array<const FaultList*, 5> FaultIndex::get_lists(NicId source, NicId destination) const {
  return {&global_faults_, &leaf_faults_.get_value(topology_->get_location(source).leaf),
          &leaf_faults_.get_value(topology_->get_location(destination).leaf),
          &nic_faults_.get_value(source), &nic_faults_.get_value(destination)};
}

FaultList FaultIndex::select_faults(NicId source, NicId destination) const {
  FaultList selection;
  for (const FaultList* faults : get_lists(source, destination)) {
    selection.insert(selection.end(), faults->begin(), faults->end());
  }
  std::ranges::sort(selection);
  selection.erase(std::ranges::unique(selection).begin(), selection.end());
  return selection;
}

bool FaultIndex::covers_connection(NicId source, NicId destination) const {
  return std::ranges::any_of(get_lists(source, destination), [&](const FaultList* faults) {
    return std::ranges::any_of(*faults, [&](const Fault* fault) {
      return metrics::covers_connection(*fault, *topology_, source, destination);
    });
  });
}

}  // namespace spray::metrics
