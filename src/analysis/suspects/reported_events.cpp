#include "analysis/suspects/reported_events.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

#include "base/hash.hpp"
#include "base/parallel.hpp"

namespace spray::suspects {
namespace {

// Of one signal: all at one switch, for each of its outlying links, and the doubtful ones in one
// plane.
constexpr double kMaxEpochEventCount = 32.0;
// And in the whole run: all on one link, and the doubtful ones in one plane.
constexpr double kMaxLinkEventCount = 32.0;
constexpr double kMaxDoubtfulEventCount = 2048.0;
// The limit for a link weakens it against its switch, so it applies only beyond this.
constexpr std::size_t kMaxUnlimitedRouteCount = 1 << 15;
constexpr double kMinFalseLossShare = 0.5;
// An outlying link has this many routes with events, and this multiple of its switch's median.
constexpr std::uint32_t kMinOutlierRouteCount = 8;
constexpr std::uint32_t kMinOutlierRatio = 4;

// Calls `visit(events, count)`, where `count` includes the events on the routes outside the sample.
void visit_sampled_routes(const Evidence& evidence, EventKind kind, auto visit) {
  for (const auto& [leaf, leaf_evidence] : evidence) {
    for (const auto& [key, stratum] :
         leaf_evidence.events.at(static_cast<std::size_t>(kind)).get_strata()) {
      double sampled_count = 0.0;
      for (const RouteEvents& events : stratum.routes) {
        sampled_count += events.count;
      }
      for (const RouteEvents& events : stratum.routes) {
        visit(events, events.count * static_cast<double>(stratum.event_count) / sampled_count);
      }
    }
  }
}

std::uint32_t find_epoch_shift(const Evidence& evidence) {
  std::uint32_t epoch_shift = 0;
  for (const auto& [leaf, leaf_evidence] : evidence) {
    for (const EventSample& sample : leaf_evidence.events) {
      epoch_shift =
          std::max(epoch_shift, sample.get_strata().empty() ? 0 : sample.get_epoch_shift());
    }
  }
  return epoch_shift;
}

// By switch, its links that have far more events than its others of their tier. Each can have a
// fault of its own. `route_counts` has the routes with events, by link.
std::unordered_map<ComponentId, std::uint32_t> count_outlying_links(
    const ComponentIndex& components,
    const std::unordered_map<ComponentId, std::uint32_t>& route_counts) {
  std::map<std::tuple<ComponentId, bool, bool>, std::vector<std::uint32_t>> tiers;
  for (const auto& [link, route_count] : route_counts) {
    const SiteId site = components.get_site(link);
    for (const ComponentId parent : components.list_parents(link)) {
      if (!components.spans_planes(parent) &&
          components.get_depth(components.get_site(parent)) == 1) {
        tiers[{parent, components.is_endpoint(site), components.is_core_link(site)}].push_back(
            route_count);
      }
    }
  }
  std::unordered_map<ComponentId, std::uint32_t> outlier_counts;
  for (auto& [tier, counts] : tiers) {
    std::ranges::sort(counts);
    const std::uint32_t min_count =
        std::max(kMinOutlierRouteCount, kMinOutlierRatio * counts[counts.size() / 2]);
    outlier_counts[std::get<ComponentId>(tier)] +=
        static_cast<std::uint32_t>(counts.end() - std::ranges::lower_bound(counts, min_count));
  }
  return outlier_counts;
}

class EventLister {
 public:
  EventLister(const ComponentIndex& components, const Evidence& evidence)
      : components_(components), evidence_(evidence), epoch_shift_(find_epoch_shift(evidence)) {
    for (const EventKind kind :
         {EventKind::kLost, EventKind::kSpuriousLoss, EventKind::kDuplicate}) {
      visit_sampled_routes(evidence, kind, [&](const RouteEvents& route, double count) {
        for (const int offset : {-1, 0, 1}) {
          leaf_counts_[hash_destination(route, offset)].at(static_cast<std::size_t>(kind)) += count;
        }
        for (const int offset : {-1, 0}) {
          if (kind == EventKind::kSpuriousLoss) {
            spurious_counts_[hash_route(route, offset)] += route.count;
          }
        }
      });
    }
  }

  void append_events(EventKind kind, Signal signal, std::vector<Event>& events) const {
    std::size_t route_count = 0;
    std::unordered_map<ComponentId, std::uint32_t> link_route_counts;
    visit_routes(kind, [&](const RouteEvents& route, double /*count*/) {
      ++route_count;
      if (is_in_doubt(kind, route)) {
        return;
      }
      for (const SiteId link :
           components_.list_links({route.source, route.destination, route.spine})) {
        if (link != ComponentIndex::kNoSite) {
          ++link_route_counts[components_.get_id(link, route.plane)];
        }
      }
    });
    auto outlier_counts = count_outlying_links(components_, link_route_counts);
    const bool limits_links = route_count > kMaxUnlimitedRouteCount;
    // The events, over their limit: by component and epoch, and by component.
    std::unordered_map<std::uint64_t, double> epoch_loads;
    std::vector<double> loads(route_count == 0 ? 0
                                               : components_.get_id(components_.get_site_count()));
    const auto visit_loads = [&](const RouteEvents& route, auto visit) {
      const bool is_doubtful = is_in_doubt(kind, route);
      components_.visit_sites(
          {route.source, route.destination, route.spine}, [&](SiteId site, SideMask /*sides*/) {
            const int depth = components_.get_depth(site);
            if (depth == 0 ? is_doubtful : depth == 1 && !components_.is_host(site)) {
              visit(epoch_loads[hash_values(site, route.plane,
                                            route.first_time.count() >> epoch_shift_)],
                    kMaxEpochEventCount *
                        std::max(outlier_counts[components_.get_id(site, route.plane)], 1U));
            }
            if (depth == ComponentIndex::kLinkDepth && limits_links) {
              visit(loads[components_.get_id(site, route.plane)], kMaxLinkEventCount);
            } else if (depth == 0 && is_doubtful) {
              visit(loads[components_.get_id(site, route.plane)], kMaxDoubtfulEventCount);
            }
          });
    };
    visit_routes(kind, [&](const RouteEvents& route, double /*count*/) {
      visit_loads(route, [](double& load, double limit) { load += 1 / limit; });
    });
    std::uint64_t index = 0;
    visit_routes(kind, [&](const RouteEvents& route, double count) {
      double period = 1.0;
      visit_loads(route, [&](double load, double /*limit*/) { period = std::max(period, load); });
      if (convert_to_unit_interval(mix_bits(++index)) * period < 1) {
        events.push_back({.route = {route.source, route.destination, route.spine},
                          .plane = route.plane,
                          .signal = signal,
                          .is_corrupt = kind == EventKind::kCorrupt,
                          .is_doubtful = is_in_doubt(kind, route),
                          .congestion = static_cast<Congestion>(route.congestion),
                          .time = route.first_time,
                          .observation_time = route.first_time,
                          .count = static_cast<float>(count * period),
                          .excess_delay_ns = static_cast<float>(route.excess_delay_ns) /
                                             static_cast<float>(route.count),
                          .core_code = route.core_code});
      }
    });
  }

 private:
  [[nodiscard]] std::uint64_t hash_destination(const RouteEvents& route, int epoch_offset) const {
    return hash_values(components_.get_topology().get_location(route.destination).leaf,
                       (route.first_time.count() >> epoch_shift_) + epoch_offset);
  }

  [[nodiscard]] std::uint64_t hash_route(const RouteEvents& route, int epoch_offset) const {
    return hash_values(route.source, route.destination, route.spine, route.plane,
                       (route.first_time.count() >> epoch_shift_) + epoch_offset);
  }

  // As visit_sampled_routes, without the losses that their senders have cancelled.
  void visit_routes(EventKind kind, auto visit) const {
    visit_sampled_routes(evidence_, kind, [&](const RouteEvents& route, double count) {
      const auto entry = kind == EventKind::kLost ? spurious_counts_.find(hash_route(route, 0))
                                                  : spurious_counts_.end();
      if (entry == spurious_counts_.end() || entry->second < route.count) {
        visit(route, count);
      }
    });
  }

  [[nodiscard]] bool is_in_doubt(EventKind kind, const RouteEvents& route) const {
    if (kind != EventKind::kLost) {
      return kind == EventKind::kLate;
    }
    const auto get_count = [&counts =
                                leaf_counts_.at(hash_destination(route, 0))](EventKind other) {
      return counts.at(static_cast<std::size_t>(other));
    };
    return get_count(EventKind::kDuplicate) >= kMinFalseLossShare * get_count(EventKind::kLost);
  }

  const ComponentIndex& components_;
  const Evidence& evidence_;
  std::uint32_t epoch_shift_;
  // By destination leaf and epoch: the events of each kind in that epoch and the two beside it.
  std::unordered_map<std::uint64_t, std::array<double, kEventKindCount>> leaf_counts_;
  std::unordered_map<std::uint64_t, std::uint64_t> spurious_counts_;  // By route and epoch.
};

}  // namespace

std::vector<Event> list_reported_events(const ComponentIndex& components, const Evidence& evidence,
                                        std::uint32_t thread_count) {
  constexpr std::array kSignals{std::pair{EventKind::kCorrupt, Signal::kReportedCorrupt},
                                std::pair{EventKind::kLost, Signal::kReportedLost},
                                std::pair{EventKind::kLate, Signal::kReportedLate}};
  const EventLister lister(components, evidence);
  std::array<std::vector<Event>, kSignals.size()> events;
  run_in_parallel(kSignals.size(), thread_count, [&](std::size_t index) {
    lister.append_events(kSignals.at(index).first, kSignals.at(index).second, events.at(index));
  });
  const auto all_events = std::views::join(events);
  return {all_events.begin(), all_events.end()};
}

std::unordered_map<ComponentId, double> count_duplicates(const ComponentIndex& components,
                                                         const Evidence& evidence) {
  std::unordered_map<ComponentId, double> counts;
  visit_sampled_routes(evidence, EventKind::kDuplicate,
                       [&](const RouteEvents& route, double count) {
                         components.visit_components(
                             {route.source, route.destination, route.spine}, route.plane,
                             [&](ComponentId id, SideMask /*sides*/) { counts[id] += count; });
                       });
  return counts;
}

}  // namespace spray::suspects
