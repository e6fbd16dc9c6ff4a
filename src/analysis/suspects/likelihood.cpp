#include "analysis/suspects/likelihood.hpp"

#include <algorithm>
#include <bit>

#include "base/hash.hpp"
#include "base/parallel.hpp"
#include "base/portable_math.hpp"

namespace spray::suspects {
namespace {

constexpr double kOneWayCost = 3.0;
// A whole plane fails less often than one of its many links.
constexpr double kPlaneIntervalCost = 3.0;
// For more events of a known fault, which a refit can join with its others. A switch pays all for a
// start, or it would take the single events of its links.
constexpr double kExtensionCostShare = 0.5;
// A fault in one direction is tried only if that has this share of the possible gain.
constexpr double kMinOneWayShare = 0.7;
constexpr std::array kPopulationSides{kBothSides, kSourceSide, kDestinationSide};
constexpr std::size_t kMaxHypothesisCount = 3;  // For one component and signal.
// The edges of an outage with fewer events are sharp enough.
constexpr std::size_t kMinBlurredEventCount = 16;
// Of the packets that a queue explains, the share of further ones that its bound misses.
constexpr double kBoundErrorRate = 1e-3;
constexpr std::size_t kCachedGainsPerEvent = 32;
constexpr std::size_t kCachedFitCount = 256;
constexpr std::size_t kMaxCachedGainCount = 1 << 21;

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
  if (signal == Signal::kPortDown && table.has_mostly_working_ports(component)) {
    return false;
  }
  // A sample that lacks the stripes of a queue lacks them in every plane.
  if (components.spans_planes(component) && signal == Signal::kLateData && table.is_sampled()) {
    return false;
  }
  return sides == kBothSides || (components.is_link(site) && !is_port_signal(signal));
}

}  // namespace

Likelihood::Likelihood(const ObservationTable& table, std::uint32_t thread_count)
    : table_(table),
      threads_(std::make_shared<ThreadBudget>(thread_count)),
      states_(table.get_events().size()),
      gains_(std::make_shared<std::vector<CachedGain>>(
          std::bit_ceil(std::min(kCachedGainsPerEvent * states_.size(), kMaxCachedGainCount)))),
      large_fits_(std::make_shared<std::vector<CachedFit>>(kCachedFitCount)) {
  for (const Event& event : table.get_events()) {
    ++background_[event.signal];
  }
  for (std::size_t index = 0; index < kSignalCount; ++index) {
    const auto signal = static_cast<Signal>(index);
    if (double& background = background_[signal]; background != 0) {
      const double packet_count = background + table.get_total_exposure(signal);
      const double event_count =
          get_unexplained_count(signal) + kBoundErrorRate * table.get_excused_count(signal);
      background = std::min(event_count / packet_count, 0.01);
    }
  }
  for (EventId id = 0; id < states_.size(); ++id) {
    set_survival(id, 1.0);
  }
}

bool Likelihood::uses_threads(std::size_t event_count) const {
  return threads_->get_idle_count() != 0 && event_count >= kMinParallelEventCount;
}

void Likelihood::run_tasks(std::size_t count, std::size_t event_count,
                           const std::function<void(std::size_t, Likelihood&)>& run_task) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_share = [&](Likelihood& likelihood) {
    for (std::size_t index = next_index++; index < count; index = next_index++) {
      run_task(index, likelihood);
    }
  };
  if (count < 2 || !uses_threads(event_count)) {
    run_share(*this);
    return;
  }
  threads_->run_on_idle_threads(count, [&] {
    Likelihood copy = *this;
    run_share(copy);
  });
}

Likelihood::Restorer::Restorer(Likelihood& likelihood, std::span<const EventId> events)
    : likelihood_(&likelihood) {
  survivals_.reserve(events.size());
  for (const EventId id : events) {
    survivals_.emplace_back(id, likelihood.get_survival(id));
  }
}

Likelihood::Restorer::~Restorer() {
  for (const auto& [id, survival] : survivals_) {
    likelihood_->set_survival(id, survival);
  }
}

double Likelihood::compute_component_cost(ComponentId component) const {
  // The switches of one index fail together less often than one does.
  constexpr double kSwitchSetCost = 3.0;
  const ComponentIndex& components = table_.get_components();
  return components.get_log_peer_count(component) - discounts_.at(components.get_kind(component)) +
         (components.is_switch_set(component) ? kSwitchSetCost : 0.0);
}

void Likelihood::set_survival(EventId id, double survival) {
  const double background = background_[table_.get_signal(id)];
  const auto probability =
      static_cast<float>(std::min(kMaxProbability, 1 - survival + background * survival));
  states_[id] = {survival, probability,
                 static_cast<float>(approximate_log(kMaxProbability / probability))};
}

double Likelihood::get_survival(const Hypothesis& hypothesis, EventId id) const {
  const ComponentIndex& components = table_.get_components();
  const double survival = 1 - hypothesis.probability;
  return components.count_crossings(components.get_site(hypothesis.population.component),
                                    table_.get_events()[id].route) == 2
             ? survival * survival
             : survival;
}

double Likelihood::add_hypothesis(const Hypothesis& hypothesis) {
  double gain = -hypothesis.cost;
  for (const EventId id : hypothesis.events) {
    gain += get_max_gain(id);
    set_survival(id, get_survival(id) * get_survival(hypothesis, id));
    gain -= get_max_gain(id);
  }
  return gain;
}

double Likelihood::remove_hypothesis(const Hypothesis& hypothesis) {
  // Rounding errors would exceed the smallest background.
  constexpr double kRoundingError = 1e-12;
  double gain = hypothesis.cost;
  for (const EventId id : hypothesis.events) {
    gain += get_max_gain(id);
    const double survival = get_survival(id) / get_survival(hypothesis, id);
    set_survival(id, survival > 1 - kRoundingError ? 1.0 : survival);
    gain -= get_max_gain(id);
  }
  return gain;
}

Likelihood::Fit Likelihood::fit_population(const Population& population,
                                           std::span<const ComponentEvent> events,
                                           std::span<const float> probabilities,
                                           bool extends_fault) const {
  const ComponentIndex& components = table_.get_components();
  const SiteId site = components.get_site(population.component);
  const bool is_host = components.is_host(site);
  const bool is_one_way = population.sides != kBothSides && !is_host;
  std::vector<Trial> trials;
  trials.reserve(events.size());
  float inner_before = 0.0F;
  for (std::uint32_t index = 0; index < events.size(); ++index) {
    if ((events[index].sides & population.sides) != 0) {
      const Event& event = table_.get_events()[events[index].id];
      Exposure exposure = table_.get_exposure(events[index], is_one_way);
      exposure.inner_before = inner_before = std::max(inner_before, exposure.inner_before);
      trials.push_back({table_.get_time(events[index].id), probabilities[index], exposure,
                        events[index].id, components.count_crossings(site, event.route)});
    }
  }
  const bool is_switch = !components.is_link(site) && !is_host;
  IntervalSearch search(trials, {site == ComponentIndex::kFabricSite ? kPlaneIntervalCost : 0.0,
                                 extends_fault && !is_switch ? kExtensionCostShare : 1.0,
                                 extends_fault ? kExtensionCostShare : 1.0});
  const bool is_blurred = trials.size() >= kMinBlurredEventCount &&
                          !is_port_signal(population.signal) &&
                          !table_.is_estimated(population.signal);
  IntervalSearch::Result result =
      search.fit_outages(is_blurred ? table_.get_flight_time() : kNever);
  // A port that has a state always signals it, and a host that stops takes no packet.
  if (!is_port_signal(population.signal) && !(is_host && population.signal == Signal::kLost)) {
    if (IntervalSearch::Result random = search.fit_random_events(*threads_);
        random.gain > result.gain) {
      result = std::move(random);
    }
  }
  const double direction_cost = is_one_way ? kOneWayCost : 0.0;
  if (result.gain <= direction_cost) {
    return {};
  }
  Fit fit{result.gain - direction_cost, {}};
  Hypothesis& hypothesis = fit.hypotheses.emplace_back(Hypothesis{population,
                                                                  result.probability,
                                                                  {},
                                                                  {},
                                                                  result.cost + direction_cost,
                                                                  result.interval_cost,
                                                                  result.size_cost});
  for (const auto& [first, last] : result.ranges) {
    hypothesis.intervals.push_back({trials[first].time, trials[last].time, last - first + 1});
    for (std::size_t index = first; index <= last; ++index) {
      hypothesis.events.push_back(trials[index].id);
    }
  }
  return fit;
}

Likelihood::Fit Likelihood::fit_signal(ComponentId component,
                                       std::span<const ComponentEvent> events,
                                       bool extends_fault) const {
  const Signal signal = table_.get_signal(events.front().id);
  std::vector<float> probabilities;
  probabilities.reserve(events.size());
  std::array<double, kBothSides + 1> max_gains{};  // By the sides of a population.
  const auto add_max_gain = [&](ComponentEvent event, double gain) {
    for (const SideMask sides : kPopulationSides) {
      max_gains[sides] += (event.sides & sides) != 0 ? gain : 0.0;
    }
  };
  for (const ComponentEvent event : events) {
    probabilities.push_back(states_[event.id].probability);
    add_max_gain(event, get_max_gain(event.id));
  }
  Fit result;
  while (true) {
    Fit best;
    double max_gain = 0.0;
    for (const SideMask sides : kPopulationSides) {
      if (max_gains[sides] < std::max(kMinHypothesisCost + best.gain, kMinOneWayShare * max_gain) ||
          !is_possible(table_, {component, signal, sides})) {
        continue;
      }
      max_gain = std::max(max_gain, max_gains[sides]);
      if (Fit fit =
              fit_population({component, signal, sides}, events, probabilities, extends_fault);
          fit.gain > best.gain) {
        best = std::move(fit);
      }
    }
    if (best.hypotheses.empty()) {
      return result;
    }
    result.gain += best.gain;
    const Hypothesis& hypothesis = result.hypotheses.emplace_back(std::move(best.hypotheses[0]));
    if (result.hypotheses.size() == kMaxHypothesisCount) {
      return result;
    }
    for (std::size_t index = 0; const EventId id : hypothesis.events) {
      while (events[index].id != id) {
        ++index;
      }
      const double old_probability = probabilities[index];
      const double probability =
          std::min(kMaxProbability, 1 - (1 - old_probability) * get_survival(hypothesis, id));
      probabilities[index] = static_cast<float>(probability);
      add_max_gain(events[index], -approximate_log(probability / old_probability));
    }
  }
}

std::uint64_t Likelihood::hash_event(EventId id) const {
  return mix_bits((std::uint64_t{id} + 1) << 32 |
                  std::bit_cast<std::uint32_t>(states_[id].probability));
}

std::uint64_t Likelihood::hash_fit(ComponentId component, std::span<const ComponentEvent> events,
                                   bool extends_fault) const {
  std::uint64_t key = hash_values(component, extends_fault);
  for (const ComponentEvent& event : events) {
    key += hash_event(event.id);
  }
  return key;
}

Likelihood::Fit Likelihood::find_fit(ComponentId component, std::span<const ComponentEvent> events,
                                     bool extends_fault) const {
  if (events.size() < kMinParallelEventCount) {
    return fit_signal(component, events, extends_fault);
  }
  const std::uint64_t key = hash_fit(component, events, extends_fault);
  CachedFit& entry = (*large_fits_)[key % large_fits_->size()];
  if (const std::scoped_lock lock(entry.mutex); entry.key == key) {
    return entry.fit;
  }
  Fit fit = fit_signal(component, events, extends_fault);
  const std::scoped_lock lock(entry.mutex);
  entry.key = key;
  entry.fit = fit;
  return fit;
}

double Likelihood::compute_gain(ComponentId component, std::span<const ComponentEvent> events,
                                bool extends_fault) const {
  double gain = 0.0;
  table_.visit_signals(events, [&](std::span<const ComponentEvent> signal_events) {
    const std::uint64_t key = hash_fit(component, signal_events, extends_fault);
    CachedGain& entry = (*gains_)[key & (gains_->size() - 1)];
    std::uint64_t value = entry.value.load(std::memory_order_relaxed);
    if ((entry.masked_key.load(std::memory_order_relaxed) ^ value) != key) {
      value = std::bit_cast<std::uint64_t>(find_fit(component, signal_events, extends_fault).gain);
      entry.value.store(value, std::memory_order_relaxed);
      entry.masked_key.store(key ^ value, std::memory_order_relaxed);
    }
    gain += std::bit_cast<double>(value);
  });
  return gain;
}

Likelihood::Fit Likelihood::fit_component(ComponentId component,
                                          std::span<const ComponentEvent> events,
                                          bool extends_fault) const {
  Fit result;
  table_.visit_signals(events, [&](std::span<const ComponentEvent> signal_events) {
    Fit fit = find_fit(component, signal_events, extends_fault);
    result.gain += fit.gain;
    std::ranges::move(fit.hypotheses, std::back_inserter(result.hypotheses));
  });
  return result;
}

}  // namespace spray::suspects
