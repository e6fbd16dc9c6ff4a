#include "analysis/metrics/added_delay.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace spray::metrics {
namespace {

// Whether `fault` covers link `hop` of a path. `end` is the nearer end.
bool covers_hop(const Fault& fault, const PathEnd& end, int hop) {
  const FaultDirection direction = hop < 2 ? FaultDirection::kUp : FaultDirection::kDown;
  if (fault.direction != FaultDirection::kBoth && fault.direction != direction) {
    return false;
  }
  const bool is_fabric_link = hop != 0 && hop != kLastHop;
  switch (fault.target) {
    case FaultTarget::kPlane:
      return true;
    case FaultTarget::kLeaf:
      return end.leaf == fault.leaf;
    case FaultTarget::kSpine:
      return is_fabric_link && (!fault.has_pod || end.pod == fault.pod);
    case FaultTarget::kCoreLink:
    case FaultTarget::kCore:
      return false;
    case FaultTarget::kFabricLink:
      return is_fabric_link && end.leaf == fault.leaf;
    default:
      return !is_fabric_link && end.nic == fault.nic;
  }
}

}  // namespace

int count_covered_links(const Fault& fault, const PathEnd& source, const PathEnd& destination,
                        bool is_local, int first_hop) {
  int link_count = 0;
  for (int hop = first_hop; hop <= kLastHop; ++hop) {
    const bool is_on_path = !is_local || hop == 0 || hop == kLastHop;
    link_count += is_on_path && covers_hop(fault, hop < 2 ? source : destination, hop) ? 1 : 0;
  }
  return link_count;
}

AddedDelay::AddedDelay(const Topology& topology, const FaultList& delay_faults,
                       const PathEnd& source, const PathEnd& destination, bool is_local,
                       const TransferStart& transfer)
    : spine_count_(topology.get_config().spine_count),
      planes_(~PlaneMask{0} >> (kMaxPlaneCount - topology.get_config().plane_count)) {
  if (const std::optional<NicId> nic = source.nic ? source.nic : destination.nic) {
    planes_ = topology.get_location(*nic).plane_mask;
  }
  for (const Fault* fault : delay_faults) {
    const bool starts_later = fault->start > transfer.start_time;
    const int first_hop = starts_later || transfer.ignores_earlier_links ? transfer.hop : 0;
    if (const int link_count =
            count_covered_links(*fault, source, destination, is_local, first_hop);
        link_count != 0) {
      terms_.push_back({fault, link_count * fault->extra_delay,
                        fault->start + (starts_later ? transfer.packet_duration : Picoseconds{0})});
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
    if (covers_plane(fault, plane) && term.start_time <= send_time && fault.end > arrival_time) {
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
        result.start_time = std::max(result.start_time, term.start_time);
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
