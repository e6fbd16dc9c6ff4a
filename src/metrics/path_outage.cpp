#include "metrics/path_outage.hpp"

#include <algorithm>
#include <vector>

#include "metrics/capacity.hpp"

namespace spray::metrics {

FaultList select_write_faults(const Topology& topology, const FaultList& faults,
                              const WriteRecord& write) {
  FaultList selection;
  std::ranges::copy_if(faults, std::back_inserter(selection), [&](const Fault* fault) {
    return fault->start <= write.completion_time && fault->end > write.post_time &&
           covers_connection(*fault, topology, write.source, write.destination);
  });
  return selection;
}

bool stops_packets(const Fault& fault) {
  const bool is_lossy = fault.kind == FaultKind::kDrop || fault.kind == FaultKind::kCorrupt;
  return fault.kind == FaultKind::kDown || fault.kind == FaultKind::kFlap ||
         fault.target == FaultTarget::kHost || (is_lossy && fault.probability == 1.0);
}

bool covers_all_paths(const Topology& topology, const FaultList& faults, const WriteRecord& write) {
  std::vector<Fault> storage;
  storage.reserve(faults.size());
  FaultList outages;
  for (const Fault* fault : faults) {
    storage.emplace_back(*fault).kind = FaultKind::kDown;
    outages.push_back(&storage.back());
  }
  return std::ranges::any_of(outages, [&](const Fault* outage) {
    const auto has_no_capacity = [&](NicId source, NicId destination) {
      return sum_capacities(
                 compute_connection_capacities(topology, outages, source, destination,
                                               std::max(outage->start, write.post_time))) == 0.0;
    };
    return has_no_capacity(write.source, write.destination) ||
           has_no_capacity(write.destination, write.source);
  });
}

}  // namespace spray::metrics
