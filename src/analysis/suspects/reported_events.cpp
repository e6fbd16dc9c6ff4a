#include "analysis/suspects/reported_events.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>
#include <unordered_map>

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
constexpr std::size_t kMinParallelReportCount = 4096;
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

// By the site of a switch in `plane`, its links that have far more events than its others of their
// tier. Each can have a fault of its own. `route_counts` has the routes with events, by link site.
std::vector<std::uint32_t> count_outlying_links(const ComponentIndex& components,
                                                std::uint32_t plane,
                                                std::span<const std::uint32_t> route_counts) {
  std::map<std::tuple<SiteId, bool, bool>, std::vector<std::uint32_t>> tiers;
  for (SiteId site = 0; site < route_counts.size(); ++site) {
    if (route_counts[site] == 0) {
      continue;
    }
    for (const ComponentId parent : components.list_parents(components.get_id(site, plane))) {
      if (!components.spans_planes(parent) &&
          components.get_depth(components.get_site(parent)) == 1) {
        tiers[{components.get_site(parent), components.is_endpoint(site),
               components.is_core_link(site)}]
            .push_back(route_counts[site]);
      }
    }
  }
  std::vector<std::uint32_t> outlier_counts(route_counts.size());
  for (auto& [tier, counts] : tiers) {
    std::ranges::sort(counts);
    const std::uint32_t min_count =
        std::max(kMinOutlierRouteCount, kMinOutlierRatio * counts[counts.size() / 2]);
    outlier_counts[std::get<SiteId>(tier)] +=
        static_cast<std::uint32_t>(counts.end() - std::ranges::lower_bound(counts, min_count));
  }
  return outlier_counts;
}

// The sampled events of one route and epoch.
struct Report {
  const RouteEvents* events;
  double count;  // As in visit_sampled_routes.
  bool is_doubtful;
  double period = 1.0;  // One such report in this many becomes an event.

  [[nodiscard]] Route get_route() const {
    return {events->source, events->destination, events->spine};
  }
};

class EventLister {
 public:
  EventLister(const ComponentIndex& components, const Evidence& evidence)
      : components_(components), evidence_(evidence), epoch_shift_(find_epoch_shift(evidence)) {
    for (const EventKind kind : {EventKind::kLost, EventKind::kDuplicate}) {
      visit_sampled_routes(evidence, kind, [&](const RouteEvents& route, double count) {
        for (const int offset : {-1, 0, 1}) {
          LeafCounts& counts = leaf_counts_[hash_destination(route, offset)];
          (kind == EventKind::kLost ? counts.lost : counts.duplicate) += count;
        }
      });
    }
    visit_sampled_routes(evidence, EventKind::kSpuriousLoss,
                         [&](const RouteEvents& route, double /*count*/) {
                           for (const int offset : {-1, 0}) {
                             spurious_counts_[hash_route(route, offset)] += route.count;
                           }
                         });
  }

  void append_events(EventKind kind, Signal signal, std::uint32_t thread_count,
                     std::vector<Event>& events) const {
    std::vector<Report> reports = list_reports(kind);
    std::array<std::vector<Report*>, kMaxPlaneCount> plane_reports;
    for (Report& report : reports) {
      plane_reports.at(report.events->plane).push_back(&report);
    }
    const auto planes = std::span(
        plane_reports.begin(), std::ranges::remove_if(plane_reports, std::ranges::empty).begin());
    run_in_parallel(planes.size(), reports.size() < kMinParallelReportCount ? 1 : thread_count,
                    [&](std::size_t index) {
                      set_periods(planes[index], reports.size() > kMaxUnlimitedRouteCount);
                    });
    for (std::uint64_t index = 0; const Report& report : reports) {
      if (convert_to_unit_interval(mix_bits(++index)) * report.period < 1) {
        const RouteEvents& route = *report.events;
        events.push_back({.route = report.get_route(),
                          .plane = route.plane,
                          .signal = signal,
                          .is_corrupt = kind == EventKind::kCorrupt,
                          .is_doubtful = report.is_doubtful,
                          .congestion = static_cast<Congestion>(route.congestion),
                          .time = route.first_time,
                          .observation_time = route.first_time,
                          .count = static_cast<float>(report.count * report.period),
                          .excess_delay_ns = static_cast<float>(route.excess_delay_ns) /
                                             static_cast<float>(route.count),
                          .core_code = route.core_code,
                          .period = static_cast<float>(report.period)});
      }
    }
  }

 private:
  // The events of one destination leaf in an epoch and the two beside it.
  struct LeafCounts {
    double lost = 0.0;
    double duplicate = 0.0;
  };

  [[nodiscard]] std::uint64_t hash_destination(const RouteEvents& route, int epoch_offset) const {
    return hash_values(components_.get_topology().get_location(route.destination).leaf,
                       (route.first_time.count() >> epoch_shift_) + epoch_offset);
  }

  [[nodiscard]] std::uint64_t hash_route(const RouteEvents& route, int epoch_offset) const {
    return hash_values(route.source, route.destination, route.spine, route.plane,
                       (route.first_time.count() >> epoch_shift_) + epoch_offset);
  }

  // Without the losses that their senders have cancelled.
  [[nodiscard]] std::vector<Report> list_reports(EventKind kind) const {
    std::vector<Report> reports;
    visit_sampled_routes(evidence_, kind, [&](const RouteEvents& route, double count) {
      if (kind != EventKind::kLost) {
        reports.push_back({&route, count, /*is_doubtful=*/kind == EventKind::kLate});
      } else if (const auto entry = spurious_counts_.find(hash_route(route, 0));
                 entry == spurious_counts_.end() || entry->second < route.count) {
        const LeafCounts& counts = leaf_counts_.at(hash_destination(route, 0));
        reports.push_back({&route, count, counts.duplicate >= kMinFalseLossShare * counts.lost});
      }
    });
    return reports;
  }

  // `reports` are all those of one kind in one plane.
  void set_periods(std::span<Report* const> reports, bool limits_links) const {
    const std::uint32_t plane = reports.front()->events->plane;
    std::vector<std::uint32_t> route_counts(components_.get_site_count());
    for (const Report* report : reports) {
      for (const SiteId link : components_.list_links(report->get_route())) {
        if (link != ComponentIndex::kNoSite && !report->is_doubtful) {
          ++route_counts[link];
        }
      }
    }
    const std::vector outlier_counts = count_outlying_links(components_, plane, route_counts);
    // The events, over their limit: by site and epoch, and by site.
    std::unordered_map<std::uint64_t, double> epoch_loads;
    std::vector<double> loads(components_.get_site_count());
    std::vector<std::pair<Report*, const double*>> report_loads;
    for (Report* report : reports) {
      const auto add_load = [&](double& load, double limit) {
        load += 1 / limit;
        report_loads.emplace_back(report, &load);
      };
      components_.visit_sites(report->get_route(), [&](SiteId site, SideMask /*sides*/) {
        const int depth = components_.get_depth(site);
        if (depth == 0 ? report->is_doubtful : depth == 1 && !components_.is_host(site)) {
          add_load(
              epoch_loads[hash_values(site, report->events->first_time.count() >> epoch_shift_)],
              kMaxEpochEventCount * std::max(outlier_counts[site], 1U));
        }
        if (depth == ComponentIndex::kLinkDepth && limits_links) {
          add_load(loads[site], kMaxLinkEventCount);
        } else if (depth == 0 && report->is_doubtful) {
          add_load(loads[site], kMaxDoubtfulEventCount);
        }
      });
    }
    for (const auto& [report, load] : report_loads) {
      report->period = std::max(report->period, *load);
    }
  }

  const ComponentIndex& components_;
  const Evidence& evidence_;
  std::uint32_t epoch_shift_;
  std::unordered_map<std::uint64_t, LeafCounts> leaf_counts_;         // By hash_destination.
  std::unordered_map<std::uint64_t, std::uint64_t> spurious_counts_;  // By hash_route.
};

}  // namespace

std::vector<Event> list_reported_events(const ComponentIndex& components, const Evidence& evidence,
                                        std::uint32_t thread_count) {
  constexpr std::array kSignals{std::pair{EventKind::kCorrupt, Signal::kReportedCorrupt},
                                std::pair{EventKind::kLost, Signal::kReportedLost},
                                std::pair{EventKind::kLate, Signal::kReportedLate}};
  const EventLister lister(components, evidence);
  std::vector<Event> events;
  for (const auto& [kind, signal] : kSignals) {
    lister.append_events(kind, signal, thread_count, events);
  }
  return events;
}

std::vector<double> count_duplicates(const ComponentIndex& components, const Evidence& evidence) {
  std::vector<double> counts;
  visit_sampled_routes(evidence, EventKind::kDuplicate,
                       [&](const RouteEvents& route, double count) {
                         counts.resize(components.get_id(components.get_site_count()));
                         components.visit_components(
                             {route.source, route.destination, route.spine}, route.plane,
                             [&](ComponentId id, SideMask /*sides*/) { counts[id] += count; });
                       });
  return counts;
}

}  // namespace spray::suspects
