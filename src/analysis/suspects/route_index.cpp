#include "analysis/suspects/route_index.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <unordered_map>
#include <utility>

#include "base/hash.hpp"

namespace spray::report {
namespace {

using metrics::EvidenceKind;

std::uint64_t hash_route(const SampledRoute& route) {
  return hash_values(std::uint64_t{route.observer} << 32 | route.peer,
                     std::uint32_t{route.spine} << 8 | route.plane);
}

// `routes` are losses and their cancellations, in time order. Each cancellation takes the latest
// losses of its route up to its own epoch.
void cancel_spurious_losses(std::vector<SampledRoute>& routes) {
  std::unordered_map<std::uint64_t, std::uint32_t> spurious_counts;
  for (SampledRoute& route : std::views::reverse(routes)) {
    const std::uint64_t key = hash_route(route);
    if (route.kind == EvidenceKind::kSpuriousLoss) {
      spurious_counts[key] += route.count;
    } else if (const auto entry = spurious_counts.find(key); entry != spurious_counts.end()) {
      const std::uint32_t count = std::min(entry->second, route.count);
      entry->second -= count;
      route.count -= count;
    }
  }
}

// `routes` are those of all leaves in one plane and epoch. A failed switch is on a route of each
// leaf's sample, and far fewer name it just as well.
void append_thinned_routes(const Topology& topology, std::span<const SampledRoute> routes,
                           std::vector<SampledRoute>& kept_routes) {
  constexpr std::uint32_t kMaxSwitchRouteCount = 512;
  if (routes.size() <= kMaxSwitchRouteCount) {
    kept_routes.insert(kept_routes.end(), routes.begin(), routes.end());
    return;
  }
  std::vector<std::uint32_t> leaf_counts(topology.get_leaf_count());
  std::vector<std::uint32_t> spine_counts(topology.get_config().spine_count);
  for (const SampledRoute& route : routes) {
    ++leaf_counts[topology.get_location(route.peer).leaf];
    if (route.spine != metrics::kNoSpine) {
      ++spine_counts[route.spine];
    }
  }
  for (const SampledRoute& route : routes) {
    const double share =
        static_cast<double>(kMaxSwitchRouteCount) /
        std::max({kMaxSwitchRouteCount, leaf_counts[topology.get_location(route.peer).leaf],
                  route.spine == metrics::kNoSpine ? 0 : spine_counts[route.spine]});
    if (convert_to_unit_interval(hash_values(hash_route(route), route.first_time.count())) <
        share) {
      kept_routes.emplace_back(route).scale /= share;
    }
  }
}

void append_routes(const Topology& topology, const metrics::PathEvidence& evidence,
                   EvidenceKind kind, std::vector<SampledRoute>& routes) {
  std::map<std::uint64_t, std::vector<const metrics::EventSample::Stratum*>> strata;
  for (const auto& [leaf, leaf_evidence] : evidence) {
    for (const auto& [key, stratum] : leaf_evidence.get_events(kind).get_strata()) {
      strata[key].push_back(&stratum);
    }
  }
  std::vector<SampledRoute> epoch_routes;
  for (const auto& [key, leaf_strata] : strata) {
    epoch_routes.clear();
    for (const metrics::EventSample::Stratum* stratum : leaf_strata) {
      double sampled_count = 0.0;
      for (const metrics::RouteEvents& events : stratum->routes) {
        sampled_count += events.count;
      }
      for (const metrics::RouteEvents& events : stratum->routes) {
        epoch_routes.push_back({events, static_cast<double>(stratum->event_count) / sampled_count});
      }
    }
    append_thinned_routes(topology, epoch_routes, routes);
  }
}

}  // namespace

std::vector<SampledRoute> list_sampled_routes(const Topology& topology,
                                              const metrics::PathEvidence& evidence,
                                              EvidenceKind kind) {
  const bool is_loss = kind == EvidenceKind::kLost || kind == EvidenceKind::kStripeLost ||
                       kind == EvidenceKind::kOutage;
  std::vector<SampledRoute> routes;
  append_routes(topology, evidence, kind, routes);
  if (is_loss) {
    append_routes(topology, evidence, EvidenceKind::kSpuriousLoss, routes);
  }
  // Most spurious losses are of whole stripes, and must not cancel others.
  if (is_loss && kind != EvidenceKind::kStripeLost) {
    append_routes(topology, evidence, EvidenceKind::kStripeLost, routes);
  }
  std::ranges::stable_sort(routes, {}, &SampledRoute::first_time);
  if (is_loss) {
    cancel_spurious_losses(routes);
    std::erase_if(
        routes, [&](const SampledRoute& route) { return route.kind != kind || route.count == 0; });
  }
  return routes;
}

std::vector<std::span<const SampledRoute>> split_into_bursts(std::span<const SampledRoute> routes,
                                                             const FabricConfig& fabric) {
  const Picoseconds max_gap = 2 * kCongestionDetectionTimes * get_detection_time(fabric);
  std::vector<std::span<const SampledRoute>> bursts;
  for (std::size_t first = 0, end = 1; end <= routes.size(); ++end) {
    if (end == routes.size() || routes[end].first_time - routes[end - 1].first_time > max_gap) {
      bursts.push_back(routes.subspan(first, end - first));
      first = end;
    }
  }
  return bursts;
}

std::vector<std::uint32_t> list_common_components(const ComponentIndex& components,
                                                  std::span<const SampledRoute> routes,
                                                  double min_share) {
  const double min_count = min_share * static_cast<double>(routes.size());
  std::map<std::uint32_t, double> counts;
  // A component that is on none of the first routes cannot reach `min_count` with the remaining.
  for (auto remaining_count = static_cast<double>(routes.size());
       const SampledRoute& route : routes) {
    components.visit_components(route, [&](std::uint32_t number) {
      if (remaining_count >= min_count || counts.contains(number)) {
        counts[number] += 1;
      }
    });
    remaining_count -= 1;
  }
  std::vector<std::uint32_t> numbers;
  for (const auto& [number, count] : counts) {
    if (count >= min_count) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

RouteIndex::RouteIndex(const ComponentIndex& components, std::vector<SampledRoute> routes)
    : routes_(std::move(routes)) {
  if (routes_.empty()) {
    return;
  }
  const auto visit_entries = [&](auto visit) {
    for (std::uint32_t index = 0; index < routes_.size(); ++index) {
      visit(0, index);
      components.visit_components(routes_[index],
                                  [&](std::uint32_t number) { visit(number, index); });
    }
  };
  offsets_.resize(components.get_count() + 2);
  visit_entries([&](std::uint32_t number, std::uint32_t /*index*/) { ++offsets_[number + 2]; });
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  route_indexes_.resize(offsets_.back());
  visit_entries([&](std::uint32_t number, std::uint32_t index) {
    route_indexes_[offsets_[number + 1]++] = index;
  });
}

std::span<const std::uint32_t> RouteIndex::find_routes(std::uint32_t number, TimeSpan span) const {
  const std::span<const std::uint32_t> indexes = find_routes(number);
  const auto get_time = [&](std::uint32_t index) { return routes_[index].first_time; };
  const auto first = std::ranges::lower_bound(indexes, span.start, {}, get_time);
  return {first, std::ranges::upper_bound(first, indexes.end(), span.end, {}, get_time)};
}

double RouteIndex::count_events(std::uint32_t number, TimeSpan span) const {
  double count = 0.0;
  for (const std::uint32_t index : find_routes(number, span)) {
    count += routes_[index].estimate_count();
  }
  return count;
}

}  // namespace spray::report
