#include "metrics/added_delay.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace spray::metrics {
namespace {

// The links of `fault` between a NIC at `end` and the top switch of a path, in `direction`.
int count_end_links(const Fault& fault, const PathEnd& end, FaultDirection direction,
                    bool is_local) {
  if (fault.direction != FaultDirection::kBoth && fault.direction != direction) {
    return 0;
  }
  const int fabric_link_count = is_local ? 0 : 1;
  switch (fault.target) {
    case FaultTarget::kPlane:
      return 1 + fabric_link_count;
    case FaultTarget::kLeaf:
      return end.leaf == fault.leaf ? 1 + fabric_link_count : 0;
    case FaultTarget::kSpine:
      return fabric_link_count;
    case FaultTarget::kFabricLink:
      return end.leaf == fault.leaf ? fabric_link_count : 0;
    default:
      return end.nic == fault.nic ? 1 : 0;
  }
}

}  // namespace

int count_covered_links(const Fault& fault, const PathEnd& source, const PathEnd& destination,
                        bool is_local) {
  return count_end_links(fault, source, FaultDirection::kUp, is_local) +
         count_end_links(fault, destination, FaultDirection::kDown, is_local);
}

AddedDelay::AddedDelay(const Topology& topology, const FaultList& delay_faults,
                       const PathEnd& source, const PathEnd& destination, bool is_local)
    : spine_count_(topology.get_config().spine_count),
      planes_(~PlaneMask{0} >> (kMaxPlaneCount - topology.get_config().plane_count)) {
  if (const std::optional<NicId> nic = source.nic ? source.nic : destination.nic) {
    planes_ = topology.get_location(*nic).plane_mask;
  }
  for (const Fault* fault : delay_faults) {
    if (const int link_count = count_covered_links(*fault, source, destination, is_local);
        link_count != 0) {
      terms_.push_back({fault, link_count * fault->extra_delay});
    }
  }
  std::ranges::stable_sort(terms_, std::greater{},
                           [](const Term& term) { return term.fault->end; });
}

AddedDelay::PlaneDelay AddedDelay::compute_plane_delay(std::uint32_t plane, Picoseconds send_time,
                                                       Picoseconds arrival_time) const {
  std::vector<Term> terms;
  std::set<std::uint32_t> delayed_spines;
  for (const Term& term : terms_) {
    const Fault& fault = *term.fault;
    if (covers_plane(fault, plane) && fault.start <= send_time && fault.end > arrival_time) {
      terms.push_back(term);
      if (is_on_one_spine(fault)) {
        delayed_spines.insert(fault.spine);
      }
    }
  }
  if (delayed_spines.size() < spine_count_) {
    delayed_spines = {spine_count_};  // Stands for a spine with no fault of its own.
  }
  PlaneDelay result{.delay = kNever};
  for (const std::uint32_t spine : delayed_spines) {
    Picoseconds delay{0};
    for (const Term& term : terms) {
      // A packet can wait for the end of a fault.
      if (!is_on_one_spine(*term.fault) || term.fault->spine == spine) {
        delay = std::max(delay, std::min(delay + term.delay, term.fault->end - arrival_time));
        result.start_time = std::max(result.start_time, term.fault->start);
      }
    }
    result.delay = std::min(result.delay, delay);
  }
  return result;
}

Picoseconds AddedDelay::compute_packet_delay(Picoseconds send_time,
                                             Picoseconds arrival_time) const {
  Picoseconds delay = kNever;
  visit_planes(planes_, [&](std::uint32_t plane) {
    delay = std::min(delay, compute_plane_delay(plane, send_time, arrival_time).delay);
  });
  return delay;
}

// If the last byte arrives x later, a plane with delay d sends for max(x - d, -s) longer, where s
// is how long it has sent with that delay. The result is the least x at which no byte is left over.
Picoseconds AddedDelay::compute_transfer_delay(const PlaneCapacities& capacities,
                                               Picoseconds start_time, Picoseconds finish_time,
                                               Picoseconds arrival_time) const {
  if (terms_.empty()) {
    return Picoseconds{0};
  }
  std::vector<std::pair<double, double>> thresholds;  // Each plane's d - s, and its capacity.
  double load = 0.0;
  for (std::uint32_t plane = 0; plane < kMaxPlaneCount; ++plane) {
    if (capacities[plane] > 0.0) {
      const PlaneDelay added = compute_plane_delay(plane, finish_time, arrival_time);
      const Picoseconds duration = finish_time - std::max(start_time, added.start_time);
      thresholds.emplace_back((added.delay - duration).count(), capacities[plane]);
      load += capacities[plane] * static_cast<double>(duration.count());
    }
  }
  std::ranges::sort(thresholds);
  double delay = 0.0;
  double total_capacity = 0.0;
  for (const auto& [threshold, capacity] : thresholds) {
    if (total_capacity > 0.0 && delay <= threshold) {
      break;
    }
    load += capacity * threshold;
    total_capacity += capacity;
    delay = load / total_capacity;
  }
  return Picoseconds{static_cast<std::int64_t>(std::max(delay, 0.0))};
}

}  // namespace spray::metrics
