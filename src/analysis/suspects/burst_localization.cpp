#include "analysis/suspects/burst_localization.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>

namespace spray::report {
namespace {

struct Burst {
  std::span<const SampledRoute> routes;
  // For each component that is on all of `routes`: the log-likelihood ratio to the source.
  std::map<std::uint32_t, double> log_ratios;
  double log_odds = 0.0;  // For the likeliest of them, with its prior.
};

Burst evaluate_burst(const ComponentIndex& components, const Exposure& exposure,
                     std::uint32_t source, std::span<const SampledRoute> routes) {
  Burst burst{routes, {}, -HUGE_VAL};
  for (const std::uint32_t number : list_common_components(components, routes, 1.0)) {
    if (!components.is_hardware(number)) {
      continue;
    }
    // The events of one connection are correlated, and count as one observation.
    std::set<std::pair<NicId, NicId>> connections;
    double& log_ratio = burst.log_ratios[number];
    for (const SampledRoute& route : routes) {
      if (connections.emplace(route.observer, route.peer).second) {
        log_ratio += (is_port_event(route.kind) ? kPortEventWeight : 1.0) *
                     std::log(exposure.estimate_at(source, route.first_time) /
                              exposure.estimate_at(number, route.first_time));
      }
    }
    if (exposure.get_total(number) < exposure.get_total(source)) {
      const double part_count =
          std::max(components.count_alternatives(number) / components.count_alternatives(source),
                   exposure.get_total(source) / exposure.get_total(number));
      burst.log_odds = std::max(burst.log_odds, log_ratio - std::log(part_count));
    }
  }
  return burst;
}

// Removes the bursts of the likeliest component from `bursts`, and returns them as a source.
EventSource extract_source(std::vector<Burst>& bursts) {
  std::map<std::uint32_t, double> sums;
  for (const Burst& burst : bursts) {
    for (const auto& [number, log_ratio] : burst.log_ratios) {
      sums[number] += log_ratio;
    }
  }
  const auto [best_number, best_sum] =
      *std::ranges::max_element(sums, {}, [](const auto& entry) { return entry.second; });
  EventSource source{{best_number}, {}};
  std::map<std::uint32_t, std::pair<std::size_t, double>> matches;  // Bursts, and their sum.
  const std::size_t burst_count =
      std::erase_if(bursts, [&, best = best_number](const Burst& burst) {
        if (!burst.log_ratios.contains(best)) {
          return false;
        }
        source.routes.insert(source.routes.end(), burst.routes.begin(), burst.routes.end());
        for (const auto& [number, log_ratio] : burst.log_ratios) {
          ++matches[number].first;
          matches[number].second += log_ratio;
        }
        return true;
      });
  for (const auto& [number, match] : matches) {
    if (number != best_number && match.first == burst_count &&
        best_sum - match.second < kCandidateLogOdds) {
      source.candidates.push_back(number);
    }
  }
  return source;
}

}  // namespace

std::vector<EventSource> localize_bursts(const ComponentIndex& components, const Exposure& exposure,
                                         EventSource source) {
  const std::vector<std::span<const SampledRoute>> burst_routes =
      split_into_bursts(source.routes, components.get_topology().get_config());
  if (burst_routes.size() < 2) {
    return {std::move(source)};
  }
  std::vector<Burst> bursts;
  // Compares the source with a mixture in which half of the bursts are those of its parts.
  double log_odds = 0.0;
  std::size_t local_route_count = 0;
  for (const std::span<const SampledRoute> routes : burst_routes) {
    const Burst& burst = bursts.emplace_back(
        evaluate_burst(components, exposure, source.candidates.front(), routes));
    log_odds += std::max(burst.log_odds, 0.0) + std::log1p(std::exp(-std::abs(burst.log_odds))) -
                std::log(2.0);
    local_route_count += burst.log_odds > 0.0 ? routes.size() : 0;
  }
  if (log_odds <= 0.0) {
    return {std::move(source)};
  }
  // A few small bursts that a part can have caused too are no evidence for the source.
  const bool keeps_small_bursts =
      2 * local_route_count <= source.routes.size() ||
      std::ranges::any_of(bursts, [](const Burst& burst) { return std::isinf(burst.log_odds); });
  std::vector<Burst> local_bursts;
  EventSource remainder{source.candidates, {}};
  for (Burst& burst : bursts) {
    if (burst.log_odds <= 0.0 && keeps_small_bursts) {
      remainder.routes.insert(remainder.routes.end(), burst.routes.begin(), burst.routes.end());
    } else {
      local_bursts.push_back(std::move(burst));
    }
  }
  std::vector<EventSource> sources;
  while (!local_bursts.empty()) {
    EventSource part = extract_source(local_bursts);
    if (exposure.get_total(part.candidates.front()) <
        exposure.get_total(source.candidates.front())) {
      std::ranges::move(localize_bursts(components, exposure, std::move(part)),
                        std::back_inserter(sources));
    } else {
      sources.push_back(std::move(part));
    }
  }
  for (EventSource& part : sources) {
    const std::uint32_t number = source.candidates.front();
    if (log_odds < kCandidateLogOdds && std::ranges::count(part.candidates, number) == 0) {
      part.candidates.push_back(number);
    }
  }
  if (!remainder.routes.empty()) {
    sources.push_back(std::move(remainder));
  }
  return sources;
}

}  // namespace spray::report
