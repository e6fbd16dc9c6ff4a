#include "analysis/suspects/link_subset.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "analysis/suspects/model_search.hpp"
#include "base/portable_math.hpp"

namespace spray::suspects {
namespace {

// The links' rates have a gamma distribution with one of these shapes. That of a subset has the
// variance of a quarter of the links, each with half of its events at other links too.
constexpr double kUniformShape = 25.0;
constexpr double kSubsetShape = 1.3;
// By depth. Several NICs, or links of a plane, fail together more often than those of one switch.
constexpr std::array kMinUniformScores{2.0, -0.5};
constexpr std::size_t kMinMemberEventCount = 3;
constexpr double kMaxExplainedSurvival = 0.1;

// The negative binomial log likelihood of `count`, without the terms that `shape` does not affect.
double compute_score(std::size_t count, double expected_count, double shape) {
  double score = -(static_cast<double>(count) + shape) * compute_log(1 + expected_count / shape);
  for (std::size_t index = 0; index < count; ++index) {
    score += compute_log(1 + static_cast<double>(index) / shape);
  }
  return score;
}

double compute_log_binomial(std::size_t count, std::size_t chosen_count) {
  double sum = 0.0;
  for (std::size_t index = 0; index < chosen_count; ++index) {
    sum += compute_log(static_cast<double>(count - index) / static_cast<double>(index + 1));
  }
  return sum;
}

using LinkPair = std::pair<SiteId, SiteId>;
struct PairCounts {
  double events = 0.0;
  double unaffected = 0.0;
};

// By the two of the ascending `links` that a route crosses, during the largest of `hypotheses`.
std::map<LinkPair, PairCounts> count_pairs(const ObservationTable& table,
                                           const Likelihood& likelihood,
                                           std::span<const Hypothesis> hypotheses,
                                           std::span<const SiteId> links) {
  const ComponentIndex& components = table.get_components();
  const Hypothesis& hypothesis = get_largest_hypothesis(hypotheses);
  const auto get_pair = [&](const Route& route) -> LinkPair {
    ComponentIndex::RouteLinks own_links = components.list_links(route);
    std::ranges::partition(own_links,
                           [&](SiteId link) { return std::ranges::binary_search(links, link); });
    return std::minmax(own_links[0], own_links[1]);
  };
  std::map<LinkPair, PairCounts> pairs;
  for (const Route& route : table.list_unaffected_routes(
           hypothesis.population, hypothesis.intervals.front().begin + table.get_flight_time(),
           hypothesis.intervals.back().end - table.get_flight_time())) {
    ++pairs[get_pair(route)].unaffected;
  }
  for (const EventId id : list_events(hypotheses)) {
    // A pair that works has the events of other faults on its routes, such as another pod's.
    PairCounts& counts = pairs[get_pair(table.get_events()[id].route)];
    if (counts.unaffected == 0 || likelihood.get_survival(id) > kMaxExplainedSurvival) {
      ++counts.events;
    }
  }
  return pairs;
}

// The events that `hypothesis` predicts for each unaffected packet in the logs, and the score of
// their absence. For a reported signal, that packet stands for a random number of others.
std::pair<double, double> weigh_logged_packet(const ObservationTable& table,
                                              const Hypothesis& hypothesis) {
  if (!table.is_estimated(hypothesis.population.signal)) {
    return {hypothesis.probability, -compute_log(1 - hypothesis.probability)};
  }
  const double event_ratio = hypothesis.probability * table.get_logging_period();
  return {event_ratio, compute_log(1 + event_ratio)};
}

}  // namespace

std::optional<CoveringLinks> find_covering_links(const ObservationTable& table,
                                                 const Likelihood& likelihood,
                                                 std::span<const Hypothesis> hypotheses) {
  constexpr std::size_t kMaxStartCount = 16;
  constexpr double kMaxStrayShare = 0.1;  // Of the events that the spine's rate would give a pair.
  const ComponentIndex& components = table.get_components();
  const Hypothesis& hypothesis = get_largest_hypothesis(hypotheses);
  const ComponentId component = hypothesis.population.component;
  const FaultTarget target = components.get_component(component).target;
  if ((target != FaultTarget::kSpine && target != FaultTarget::kCore) ||
      components.spans_planes(component)) {
    return std::nullopt;
  }
  const auto [event_ratio, unaffected_score] = weigh_logged_packet(table, hypothesis);
  std::vector<SiteId> links = components.list_inner_links(components.get_site(component));
  const std::map<LinkPair, PairCounts> pairs = count_pairs(table, likelihood, hypotheses, links);
  std::map<SiteId, std::vector<SiteId>>
      affected_partners;                 // The other links of its affected pairs.
  std::map<SiteId, double> link_counts;  // Of the unaffected packets of the other pairs.
  for (const auto& [pair, counts] : pairs) {
    if (counts.events > kMaxStrayShare * event_ratio * counts.unaffected) {
      affected_partners[pair.first].push_back(pair.second);
      affected_partners[pair.second].push_back(pair.first);
    } else {
      link_counts[pair.first] += counts.unaffected;
      link_counts[pair.second] += counts.unaffected;
    }
  }
  std::ranges::stable_sort(links, std::greater{}, [&](SiteId link) { return link_counts[link]; });

  // Greedy independent sets of the affected pairs. The prior is uniform over the sets of one size.
  // Each pair that complete logs show to have had no packet is such a set, and their priors add up.
  const std::size_t untested_count =
      table.is_sampled() ? 0 : links.size() * (links.size() - 1) / 2 - pairs.size();
  const bool has_untested_pairs =
      untested_count > 0 && compute_log(static_cast<double>(untested_count)) >
                                compute_log_binomial(links.size(), 2) - kConfirmationMargin;
  double best_score = has_untested_pairs ? -HUGE_VAL : -kConfirmationMargin;
  std::set<SiteId> best_links;
  for (const SiteId first : std::span(links).first(std::min(links.size(), kMaxStartCount))) {
    std::set<SiteId> healthy_links;
    std::unordered_set<SiteId> excluded_links;
    const auto add_link = [&](SiteId link) {
      healthy_links.insert(link);
      excluded_links.insert(affected_partners[link].begin(), affected_partners[link].end());
    };
    add_link(first);
    for (const SiteId link : links) {
      if (!excluded_links.contains(link)) {
        add_link(link);
      }
    }
    double score = -compute_log_binomial(links.size(), healthy_links.size());
    for (const auto& [pair, counts] : pairs) {
      if (healthy_links.contains(pair.first) && healthy_links.contains(pair.second)) {
        score += counts.unaffected * unaffected_score;
      }
    }
    if (healthy_links.size() > 1 && score > best_score) {
      best_score = score;
      best_links = std::move(healthy_links);
    }
  }
  if (best_links.empty()) {
    return std::nullopt;
  }
  std::vector<ComponentId> members;
  for (const SiteId link : links) {
    if (!best_links.contains(link)) {
      members.push_back(components.get_id_like(link, component));
    }
  }
  return CoveringLinks{std::move(members), best_score};
}

std::optional<std::vector<ComponentId>> find_lossy_subset(const ObservationTable& table,
                                                          std::span<const Hypothesis> hypotheses,
                                                          bool is_outage) {
  const ComponentIndex& components = table.get_components();
  const Hypothesis& hypothesis = get_largest_hypothesis(hypotheses);
  const auto [component, signal, sides] = hypothesis.population;
  const SiteId site = components.get_site(component);
  if (components.is_link(site) || components.is_host(site) ||
      (signal != Signal::kLost && signal != Signal::kReportedCorrupt &&
       signal != Signal::kReportedLost)) {
    return std::nullopt;
  }
  std::unordered_map<SiteId, std::size_t> event_counts;
  for (const EventId id : hypothesis.events) {
    components.visit_sites(table.get_events()[id].route,
                           [&](SiteId other, SideMask /*sides*/) { ++event_counts[other]; });
  }
  std::vector<std::pair<EventId, EventId>> ranges;
  for (std::size_t position = 0; const Interval& interval : hypothesis.intervals) {
    ranges.emplace_back(hypothesis.events[position],
                        hypothesis.events[position + interval.event_count - 1]);
    position += interval.event_count;
  }

  const std::vector<SiteId> links = components.list_inner_links(site);
  std::vector<ComponentId> link_ids;
  for (const SiteId link : links) {
    link_ids.push_back(components.get_id_like(link, component));
  }
  std::vector<double> packet_counts = table.sum_exposures(signal, link_ids, ranges);
  double event_total = 0.0;
  double packet_total = 0.0;
  for (std::size_t index = 0; index < links.size(); ++index) {
    const auto event_count = static_cast<double>(event_counts[links[index]]);
    event_total += event_count;
    packet_total += packet_counts[index] += event_count;
  }
  double score = 0.0;
  std::vector<std::pair<double, ComponentId>> excesses;
  for (std::size_t index = 0; index < links.size(); ++index) {
    const std::size_t count = event_counts[links[index]];
    const double expected_count = packet_counts[index] * event_total / std::max(packet_total, 1.0);
    score += compute_score(count, expected_count, kUniformShape) -
             compute_score(count, expected_count, kSubsetShape);
    if (count >= kMinMemberEventCount && static_cast<double>(count) > expected_count) {
      excesses.emplace_back(expected_count - static_cast<double>(count), link_ids[index]);
    }
  }
  const bool has_whole_nics =
      components.spans_planes(component) && components.is_endpoint(links.front());
  // No subset loses most packets. The reports of an outage show that only roughly, so it then takes
  // a clear difference between the links.
  const double min_score =
      is_outage && is_reported_signal(signal)
          ? -kConfirmationMargin
          : kMinUniformScores.at(has_whole_nics ? 0 : components.get_depth(site));
  if (score >= min_score || 2 * event_total > packet_total) {
    return std::nullopt;
  }
  std::ranges::sort(excesses);
  std::vector<ComponentId> members;
  for (const auto& [excess, link] : excesses) {
    members.push_back(link);
  }
  return members;
}

}  // namespace spray::suspects
