#include "analysis/metrics/added_delay.hpp"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

namespace spray::metrics {
namespace {

// Whether `fault` covers `hop` of a path. `end` is the nearer end.
bool covers_hop(const Fault& fault, const PathEnd& end, fabric::Hop hop) {
  const FaultDirection direction =
      fabric::is_upward_hop(hop) ? FaultDirection::kUp : FaultDirection::kDown;
  if (fault.direction != FaultDirection::kBoth && fault.direction != direction) {
    return false;
  }
  const LinkTier tier = fabric::get_tier(hop);
  switch (fault.target) {
    case FaultTarget::kPlane:
      return true;
    case FaultTarget::kLeaf:
      return tier != LinkTier::kCore && end.leaf == fault.leaf;
    case FaultTarget::kSpine:
      return tier != LinkTier::kNic && (!fault.has_pod || end.pod == fault.pod);
    case FaultTarget::kCoreLink:
      return tier == LinkTier::kCore && end.pod == fault.pod;
    case FaultTarget::kCore:
      return tier == LinkTier::kCore;
    case FaultTarget::kFabricLink:
      return tier == LinkTier::kUplink && end.leaf == fault.leaf;
    default:
      return tier == LinkTier::kNic && end.nic == fault.nic;
  }
}

// The values of `coordinate` that the faults of `terms` name, if those are all `count`. Otherwise
// only `count`, which stands for a value with no fault of its own.
template <typename Term>
std::set<std::uint32_t> list_candidates(const std::vector<Term>& terms,
                                        std::uint32_t Fault::*coordinate, auto has_coordinate,
                                        std::uint32_t count) {
  std::set<std::uint32_t> values;
  for (const Term& term : terms) {
    if (std::invoke(has_coordinate, *term.fault)) {
      values.insert(term.fault->*coordinate);
    }
  }
  return values.empty() || values.size() < count ? std::set{count} : values;
}

}  // namespace

int count_covered_links(const Fault& fault, const PathEnd& source, const PathEnd& destination,
                        Distance distance, fabric::Hop first_hop) {
  const std::span<const fabric::Hop> hops = fabric::list_hops(Distance::kFabric);
  return static_cast<int>(
      std::count_if(std::ranges::find(hops, first_hop), hops.end(), [&](fabric::Hop hop) {
        return static_cast<int>(fabric::get_tier(hop)) <= static_cast<int>(distance) &&
               covers_hop(fault, fabric::is_upward_hop(hop) ? source : destination, hop);
      }));
}

AddedDelay::AddedDelay(const Topology& topology, const FaultList& delay_faults,
                       const PathEnd& source, const PathEnd& destination, Distance distance,
                       const TransferStart& transfer)
    : spine_count_(topology.get_config().spine_count),
      core_count_(topology.get_config().core_count),
      planes_(~PlaneMask{0} >> (kMaxPlaneCount - topology.get_config().plane_count)) {
  if (const std::optional<NicId> nic = source.nic ? source.nic : destination.nic) {
    planes_ = topology.get_location(*nic).plane_mask;
  }
  for (const Fault* fault : delay_faults) {
    const bool starts_later = fault->start > transfer.start_time;
    const fabric::Hop first_hop =
        starts_later || transfer.ignores_earlier_links ? transfer.hop : fabric::Hop::kNicToLeaf;
    if (const int link_count =
            count_covered_links(*fault, source, destination, distance, first_hop);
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
  std::ranges::copy_if(terms_, std::back_inserter(terms), [&](const Term& term) {
    return covers_plane(*term.fault, plane) && term.start_time <= send_time &&
           term.fault->end > arrival_time;
  });
  PlaneDelay result{.delay = kNever};
  std::vector<Term> spine_terms;
  for (const std::uint32_t spine :
       list_candidates(terms, &Fault::spine, is_on_one_spine, spine_count_)) {
    spine_terms.clear();
    std::ranges::copy_if(terms, std::back_inserter(spine_terms), [&](const Term& term) {
      return !is_on_one_spine(*term.fault) || term.fault->spine == spine;
    });
    for (const std::uint32_t core :
         list_candidates(spine_terms, &Fault::core, &Fault::is_in_core_tier, core_count_)) {
      Picoseconds delay{0};
      for (const Term& term : spine_terms) {
        // A packet can wait for the end of a fault.
        if (!term.fault->is_in_core_tier() || term.fault->core == core) {
          delay = std::max(delay, std::min(delay + term.delay, term.fault->end - arrival_time));
          result.start_time = std::max(result.start_time, term.start_time);
        }
      }
      result.delay = std::min(result.delay, delay);
    }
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
