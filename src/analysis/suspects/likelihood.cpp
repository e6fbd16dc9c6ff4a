#include "analysis/suspects/likelihood.hpp"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/hash.hpp"

namespace spray::suspects {
namespace {

constexpr double kOneWayCost = 3.0;
// A whole plane fails less often than one of its many links.
constexpr double kPlaneIntervalCost = 3.0;
// For more events of a known fault, which a refit can join with its others. A switch pays all for a
// start, or it would take the single events of its links.
constexpr double kExtensionCostShare = 0.5;
// No hypothesis costs less, so events that cannot gain this need no fit.
constexpr double kMinHypothesisCost = 3.0;
// A fault in one direction is tried only if that has this share of the possible gain.
constexpr double kMinOneWayShare = 0.7;
constexpr int kMaxHypothesisCount = 3;  // For one component and signal.
// The edges of an outage with fewer events are sharp enough.
constexpr std::size_t kMinBlurredEventCount = 16;
// Of the packets that a queue explains, the share of further ones that its bound misses.
constexpr double kBoundErrorRate = 1e-3;
constexpr std::size_t kCachedGainsPerEvent = 32;
constexpr std::size_t kMaxCachedGainCount = 1 << 19;

// The events of a run that are expected without any cause in the model.
double get_unexplained_count(Signal signal) {
  switch (signal) {
    case Signal::kPortDown:
    case Signal::kPortSlow:
      return 1e-6;
    case Signal::kReportedCorrupt:
      return 0.01;
    case Signal::kLost:
    case Signal::kLateControl:
      return 0.05;
    case Signal::kLateData:
    case Signal::kReportedLost:
      return 5.0;
    default:
      return 50.0;
  }
}

bool is_possible(const ObservationTable& table, const Population& population) {
  const ComponentIndex& components = table.get_components();
  const auto [component, signal, sides] = population;
  const SiteId site = components.get_site(component);
  if (components.is_host(site)) {
    return sides == kDestinationSide &&
           (signal == Signal::kLost || signal == Signal::kReportedLost);
  }
  // One link index in all planes stands only for congestion.
  if (components.is_switch_set(component) && components.is_link(site) &&
      signal < Signal::kReportedLost) {
    return false;
  }
  // A sample that lacks the stripes of a queue lacks them in every plane.
  if (components.spans_planes(component) && signal == Signal::kLateData && table.is_sampled()) {
    return false;
  }
  return sides == kBothSides || (components.is_link(site) && !is_port_signal(signal));
}

}  // namespace

Likelihood::Likelihood(const ObservationTable& table)
    : table_(table),
      survivals_(table.get_events().size(), 1.0),
      max_gains_(survivals_.size(), {.key = UINT64_MAX}),
      gains_(
          std::bit_ceil(std::min(kCachedGainsPerEvent * survivals_.size(), kMaxCachedGainCount))) {
  const ComponentId fabric = table.get_components().get_id(ComponentIndex::kFabricSite);
  for (const Event& event : table.get_events()) {
    ++background_[event.signal];
  }
  for (std::size_t index = 0; index < kSignalCount; ++index) {
    const auto signal = static_cast<Signal>(index);
    if (double& background = background_[signal]; background != 0) {
      const double packet_count =
          background + table.compute_exposure({fabric, signal, kBothSides}, {}).total;
      const double event_count =
          get_unexplained_count(signal) + kBoundErrorRate * table.get_excused_count(signal);
      background = std::min(event_count / packet_count, 0.01);
    }
  }
}

double Likelihood::get_probability(EventId id) const {
  const double background = background_[table_.get_events()[id].signal];
  return std::min(kMaxProbability, 1 - survivals_[id] + background * survivals_[id]);
}

int Likelihood::count_crossings(const Population& population, EventId id) const {
  const ComponentIndex& components = table_.get_components();
  return components.count_crossings(components.get_site(population.component),
                                    table_.get_events()[id].route);
}

double Likelihood::get_survival(const Hypothesis& hypothesis, EventId id) const {
  const double survival = 1 - hypothesis.probability;
  return count_crossings(hypothesis.population, id) == 2 ? survival * survival : survival;
}

double Likelihood::compute_max_gain(EventId id) const {
  CachedValue& entry = max_gains_[id];
  if (const auto key = std::bit_cast<std::uint64_t>(survivals_[id]); entry.key != key) {
    entry = {key, logs_.compute_log(kMaxProbability / get_probability(id))};
  }
  return entry.value;
}

double Likelihood::add_hypothesis(const Hypothesis& hypothesis) {
  double gain = -hypothesis.cost;
  for (const EventId id : hypothesis.events) {
    gain += compute_max_gain(id);
    survivals_[id] *= get_survival(hypothesis, id);
    gain -= compute_max_gain(id);
  }
  return gain;
}

double Likelihood::remove_hypothesis(const Hypothesis& hypothesis) {
  // Rounding errors would exceed the smallest background.
  constexpr double kRoundingError = 1e-12;
  double gain = hypothesis.cost;
  for (const EventId id : hypothesis.events) {
    gain += compute_max_gain(id);
    const double survival = survivals_[id] / get_survival(hypothesis, id);
    survivals_[id] = survival > 1 - kRoundingError ? 1.0 : survival;
    gain -= compute_max_gain(id);
  }
  return gain;
}

Likelihood::Fit Likelihood::fit_population(const Population& population,
                                           std::span<const EventId> events,
                                           bool extends_fault) const {
  std::vector<Trial> trials;
  trials.reserve(events.size());
  for (const EventId id : events) {
    trials.push_back(
        {table_.get_events()[id].time, get_probability(id), count_crossings(population, id)});
  }
  const ComponentIndex& components = table_.get_components();
  const SiteId site = components.get_site(population.component);
  const bool is_switch = !components.is_link(site) && !components.is_host(site);
  const IntervalSearch::Prior prior{site == ComponentIndex::kFabricSite ? kPlaneIntervalCost : 0.0,
                                    extends_fault && !is_switch ? kExtensionCostShare : 1.0,
                                    extends_fault ? kExtensionCostShare : 1.0};
  const IntervalSearch search(std::move(trials), table_.compute_exposure(population, events), prior,
                              logs_);
  const bool is_blurred = events.size() >= kMinBlurredEventCount &&
                          !is_port_signal(population.signal) &&
                          !table_.is_estimated(population.signal);
  IntervalSearch::Result result = search.fit_outages(
      is_blurred ? table_.compute_inner_exposure(population, events) : Exposure{},
      table_.get_flight_time());
  // A port that has a state always signals it, and a host that stops takes no packet.
  const bool is_host = components.is_host(site);
  if (!is_port_signal(population.signal) && !(is_host && population.signal == Signal::kLost)) {
    if (IntervalSearch::Result random = search.fit_random_events(); random.gain > result.gain) {
      result = std::move(random);
    }
  }
  const double direction_cost = population.sides == kBothSides || is_host ? 0.0 : kOneWayCost;
  if (result.gain <= direction_cost) {
    return {};
  }
  Hypothesis hypothesis{
      population,           result.probability, {}, {}, result.cost + direction_cost,
      result.interval_cost, result.size_cost};
  for (const auto& [first, last] : result.ranges) {
    hypothesis.intervals.push_back({table_.get_events()[events[first]].time,
                                    table_.get_events()[events[last]].time, last - first + 1});
    hypothesis.events.insert(hypothesis.events.end(), &events[first], &events[last] + 1);
  }
  return {result.gain - direction_cost, {std::move(hypothesis)}};
}

Likelihood::Fit Likelihood::fit_signal(ComponentId component,
                                       std::span<const ComponentEvent> events,
                                       bool extends_fault) const {
  std::array<double, kBothSides + 1> max_gains{};
  for (const ComponentEvent& event : events) {
    max_gains.at(event.sides) += compute_max_gain(event.id);
  }
  max_gains = {0.0, max_gains[kSourceSide] + max_gains[kBothSides],
               max_gains[kDestinationSide] + max_gains[kBothSides],
               max_gains[kSourceSide] + max_gains[kDestinationSide] + max_gains[kBothSides]};
  Fit best;
  double max_gain = 0.0;
  for (const SideMask sides : {kBothSides, kSourceSide, kDestinationSide}) {
    const Population population{component, table_.get_events()[events.front().id].signal, sides};
    if (!is_possible(table_, population) ||
        max_gains.at(sides) <
            std::max(kMinHypothesisCost + best.gain, kMinOneWayShare * max_gain)) {
      continue;
    }
    max_gain = std::max(max_gain, max_gains.at(sides));
    std::vector<EventId> ids;
    for (const ComponentEvent& event : events) {
      if ((event.sides & sides) != 0) {
        ids.push_back(event.id);
      }
    }
    if (Fit fit = fit_population(population, ids, extends_fault); fit.gain > best.gain) {
      best = std::move(fit);
    }
  }
  return best;
}

// The rounding errors of adding and removing hypotheses must not change it.
std::uint64_t Likelihood::hash_event(EventId id) const {
  return mix_bits((std::uint64_t{id} + 1) << 32 |
                  std::bit_cast<std::uint32_t>(static_cast<float>(1 - survivals_[id])));
}

double Likelihood::compute_gain(ComponentId component, std::span<const ComponentEvent> events,
                                bool extends_fault) {
  std::uint64_t key = hash_values(component, extends_fault);
  for (const ComponentEvent& event : events) {
    key += hash_event(event.id);
  }
  CachedValue& entry = gains_[key & (gains_.size() - 1)];
  if (entry.key != key) {
    entry = {key, fit_component(component, events, extends_fault).gain};
  }
  return entry.value;
}

Likelihood::Fit Likelihood::fit_component(ComponentId component,
                                          std::span<const ComponentEvent> events,
                                          bool extends_fault) {
  const auto get_signal = [&](const ComponentEvent& event) {
    return table_.get_events()[event.id].signal;
  };
  Fit fit;
  std::vector<std::pair<EventId, double>> saved_survivals;
  while (!events.empty()) {
    const std::size_t event_count =
        std::ranges::equal_range(events, get_signal(events.front()), {}, get_signal).size();
    for (int count = 0; count < kMaxHypothesisCount; ++count) {
      Fit next = fit_signal(component, events.first(event_count), extends_fault);
      if (next.hypotheses.empty()) {
        break;
      }
      for (const EventId id : next.hypotheses.front().events) {
        saved_survivals.emplace_back(id, survivals_[id]);
        survivals_[id] *= get_survival(next.hypotheses.front(), id);
      }
      fit.gain += next.gain;
      fit.hypotheses.push_back(std::move(next.hypotheses.front()));
    }
    events = events.subspan(event_count);
  }
  for (const auto& [id, survival] : saved_survivals | std::views::reverse) {
    survivals_[id] = survival;
  }
  return fit;
}

}  // namespace spray::suspects
