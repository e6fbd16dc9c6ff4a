#include "analysis/suspects/link_subset.hpp"

#include <algorithm>
#include <unordered_map>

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

// The negative binomial log likelihood of `count`, without the terms that `shape` does not affect.
double compute_score(std::size_t count, double expected_count, double shape) {
  double score = -(static_cast<double>(count) + shape) * compute_log(1 + expected_count / shape);
  for (std::size_t index = 0; index < count; ++index) {
    score += compute_log(1 + static_cast<double>(index) / shape);
  }
  return score;
}

}  // namespace

std::optional<std::vector<ComponentId>> find_lossy_subset(const ObservationTable& table,
                                                          std::span<const Hypothesis> hypotheses) {
  const ComponentIndex& components = table.get_components();
  const Hypothesis& hypothesis = *std::ranges::max_element(
      hypotheses, {}, [](const Hypothesis& entry) { return entry.events.size(); });
  const auto [component, signal, sides] = hypothesis.population;
  const SiteId site = components.get_site(component);
  if (components.is_link(site) || components.is_host(site) ||
      (signal != Signal::kLost && signal != Signal::kReportedCorrupt &&
       signal != Signal::kReportedLost)) {
    return std::nullopt;
  }
  const auto get_link_id = [&](SiteId link) {
    return components.spans_planes(component)
               ? components.get_id(link)
               : components.get_id(link, table.get_events()[hypothesis.events.front()].plane);
  };
  std::unordered_map<SiteId, std::size_t> event_counts;
  for (const EventId id : hypothesis.events) {
    components.visit_sites(table.get_events()[id].route,
                           [&](SiteId other, SideMask /*sides*/) { ++event_counts[other]; });
  }
  std::vector<EventId> edges;
  std::size_t position = 0;
  for (const Interval& interval : hypothesis.intervals) {
    edges.push_back(hypothesis.events[position]);
    position += interval.event_count;
    edges.push_back(hypothesis.events[position - 1]);
  }

  const std::vector<SiteId> links = components.list_inner_links(site);
  std::vector<double> packet_counts;
  double event_total = 0.0;
  double packet_total = 0.0;
  for (const SiteId link : links) {
    const Exposure exposure =
        table.compute_exposure({get_link_id(link), signal, kBothSides}, edges);
    auto packet_count = static_cast<double>(event_counts[link]);
    event_total += packet_count;
    for (std::size_t index = 0; index < edges.size(); index += 2) {
      packet_count += exposure.through[index + 1] - exposure.before[index];
    }
    packet_counts.push_back(packet_count);
    packet_total += packet_count;
  }
  double score = 0.0;
  std::vector<std::pair<double, ComponentId>> excesses;
  for (std::size_t index = 0; index < links.size(); ++index) {
    const std::size_t count = event_counts[links[index]];
    const double expected_count = packet_counts[index] * event_total / std::max(packet_total, 1.0);
    score += compute_score(count, expected_count, kUniformShape) -
             compute_score(count, expected_count, kSubsetShape);
    if (count >= kMinMemberEventCount && static_cast<double>(count) > expected_count) {
      excesses.emplace_back(expected_count - static_cast<double>(count), get_link_id(links[index]));
    }
  }
  const bool has_whole_nics =
      components.spans_planes(component) && components.is_endpoint(links.front());
  // No subset loses most packets.
  if (score >= kMinUniformScores.at(has_whole_nics ? 0 : components.get_depth(site)) ||
      2 * event_total > packet_total) {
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
