#include "analysis/verdicts/path_outage.hpp"

#include <algorithm>
#include <vector>

#include "analysis/metrics/capacity.hpp"

namespace spray::metrics {
namespace {

bool causes_outage(const Fault& fault, const FabricConfig& fabric) {
  const bool is_lossy = fault.kind == FaultKind::kDrop || fault.kind == FaultKind::kCorrupt;
  return fault.kind == FaultKind::kDown || fault.target == FaultTarget::kHost ||
         (fault.kind == FaultKind::kFlap && fault.down_time >= fabric.get_unloaded_round_trip()) ||
         (is_lossy && fault.probability == 1.0);
}

// For both the data and the ACKs of `write`.
bool has_path(const Topology& topology, const FaultList& faults, const WriteRecord& write,
              Picoseconds time) {
  const auto has_capacity = [&](NicId source, NicId destination) {
    return sum_capacities(
               compute_connection_capacities(topology, faults, source, destination, time)) > 0.0;
  };
  return has_capacity(write.source, write.destination) &&
         has_capacity(write.destination, write.source);
}

// Whether `write` would have no path if the targets of all `faults` were down at once.
bool can_cover_all_paths(const Topology& topology, const FaultList& faults,
                         const WriteRecord& write) {
  std::vector<Fault> storage;
  storage.reserve(faults.size());
  FaultList outages;
  for (const Fault* fault : faults) {
    Fault& outage = storage.emplace_back(*fault);
    outage.kind = FaultKind::kDown;
    outage.start = Picoseconds{0};
    outage.end = kNever;
    outages.push_back(&outage);
  }
  return !faults.empty() && !has_path(topology, outages, write, Picoseconds{0});
}

}  // namespace

FaultList select_write_faults(const Topology& topology, const FaultList& faults,
                              const WriteRecord& write) {
  FaultList selection;
  std::ranges::copy_if(faults, std::back_inserter(selection), [&](const Fault* fault) {
    return fault->start <= write.completion_time && fault->end > write.post_time &&
           covers_connection(*fault, topology, write.source, write.destination);
  });
  return selection;
}

Picoseconds compute_covered_duration(const Topology& topology, const FaultList& faults,
                                     const WriteRecord& write) {
  Picoseconds duration{0};
  if (!can_cover_all_paths(topology, faults, write)) {
    return duration;
  }
  std::vector<Fault> storage;
  storage.reserve(faults.size());
  FaultList outages;
  for (const Fault* fault : faults) {
    storage.emplace_back(*fault).kind = FaultKind::kDown;
    outages.push_back(&storage.back());
  }
  for (Picoseconds time = write.post_time; time < write.completion_time;) {
    const Picoseconds end = std::min(get_next_change(outages, time), write.completion_time);
    if (!has_path(topology, outages, write, time)) {
      duration += end - time;
    }
    time = end;
  }
  return duration;
}

PathOutages::PathOutages(const Topology& topology, const FaultList& faults,
                         std::span<const WriteRecord> writes) {
  const WriteRecord& first_write = writes.front();
  FaultList outage_faults;
  std::ranges::copy_if(faults, std::back_inserter(outage_faults), [&](const Fault* fault) {
    return causes_outage(*fault, topology.get_config()) &&
           covers_connection(*fault, topology, first_write.source, first_write.destination);
  });
  if (!can_cover_all_paths(topology, outage_faults, first_write)) {
    return;
  }
  FaultList steady_faults = outage_faults;
  std::erase_if(steady_faults, [](const Fault* fault) { return fault->kind == FaultKind::kFlap; });
  Picoseconds time{0};
  for (const WriteRecord& write : writes) {
    if (write.outcome != WriteOutcome::kOk) {
      continue;
    }
    for (time = std::max(time, write.post_time); time < write.completion_time;) {
      // Flaps have no effect while the other faults leave no path.
      const bool is_steady = !has_path(topology, steady_faults, write, time);
      const Picoseconds end = get_next_change(is_steady ? steady_faults : outage_faults, time);
      if (is_steady || !has_path(topology, outage_faults, write, time)) {
        if (outages_.empty() || outages_.back().end != time) {
          outages_.push_back({time, end});
        }
        outages_.back().end = end;
      }
      time = end;
    }
  }
}

Picoseconds PathOutages::sum_durations(Picoseconds start, Picoseconds end) const {
  Picoseconds duration{0};
  for (auto outage = std::ranges::upper_bound(outages_, start, {}, &Outage::end);
       outage != outages_.end() && outage->start < end; ++outage) {
    duration += std::min(outage->end, end) - std::max(outage->start, start);
  }
  return duration;
}

Picoseconds PathOutages::compute_delay(const WriteRecord& write, Picoseconds duration,
                                       Picoseconds max_duration) const {
  Picoseconds total_duration{0};
  Picoseconds delay{0};
  for (auto outage = std::ranges::upper_bound(outages_, write.post_time, {}, &Outage::end);
       outage != outages_.end() && outage->start < write.completion_time; ++outage) {
    const Picoseconds start = std::max(outage->start, write.post_time);
    const Picoseconds up_time = start - write.post_time - total_duration;
    if (up_time > max_duration) {
      break;
    }
    const Picoseconds outage_duration = std::min(outage->end, write.completion_time) - start;
    total_duration += outage_duration;
    delay = std::max(delay, up_time <= duration ? total_duration : outage_duration);
  }
  return delay;
}

}  // namespace spray::metrics
