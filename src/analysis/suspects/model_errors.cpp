#include "analysis/suspects/model_errors.hpp"

#include <algorithm>

#include "analysis/suspects/symptoms.hpp"
#include "base/parallel.hpp"

namespace spray::suspects {
namespace {

constexpr double kMaxRateRatio = 4.0;  // Between the routes of one fault.
constexpr double kMinSurvival = 1 - kMaxProbability;
// An interval with less than this share of a component's events explains none of them.
constexpr double kMinEventShare = 0.25;
// A logged event has an exact exposure, and a reported one only an estimate.
constexpr double kLoggedWeight = 16.0;
// A port's own signal outweighs any count of events.
constexpr double kPortWeight = 1e12;

// With entropy labels, one component stands for several links, and each connection has its own
// share of the faulty one.
bool is_pooled(const Component& component) {
  return (component.target == FaultTarget::kFabricLink || component.target == FaultTarget::kSpine ||
          component.target == FaultTarget::kCoreLink || component.target == FaultTarget::kCore) &&
         component.spine == Component::kAny;
}

bool is_lateness(Signal signal) {
  return signal == Signal::kLateData || signal == Signal::kLateControl ||
         signal == Signal::kPortSlow || signal == Signal::kReportedLate;
}

// Whether a fault with the signal `cause` can have `effect` too. Senders take late packets for
// lost.
bool is_related(Signal cause, Signal effect) {
  return !is_port_signal(effect) &&
         (is_lateness(cause) == is_lateness(effect) || effect == Signal::kReportedLost);
}

BySignal<double> bound_survivals(const Scenario& scenario, const ObservationTable& table,
                                 const Hypothesis& hypothesis, Cause cause) {
  const Signal signal = hypothesis.population.signal;
  BySignal<double> survivals{};
  survivals.fill(1.0);
  // Some of its routes can have four times its rate.
  const double survival = (1 - hypothesis.probability) * (1 - hypothesis.probability);
  survivals[signal] = survival * survival;
  if (cause != Cause::kFault) {
    return survivals;
  }
  const bool is_outage =
      count_outages(scenario, table, hypothesis) != 0 ||
      (!is_lateness(signal) &&
       is_pooled(table.get_components().get_component(hypothesis.population.component)));
  // Reports have only rough times.
  if (is_outage && !is_reported_signal(signal)) {
    survivals[Signal::kLost] = kMinSurvival;
  }
  // A queue's delay has no bound, and senders take late packets for lost.
  if (is_outage || is_lateness(signal)) {
    for (const Signal other :
         {Signal::kLateData, Signal::kLateControl, Signal::kReportedLost, Signal::kReportedLate}) {
      survivals[other] = kMinSurvival;
    }
  }
  return survivals;
}

}  // namespace

ModelErrors::ModelErrors(const Scenario& scenario, const ObservationTable& table,
                         const Model& model, std::uint32_t thread_count)
    : table_(table),
      plane_count_(scenario.fabric.plane_count),
      blur_time_(2 * scenario.fabric.get_unloaded_round_trip() + scenario.fabric.signal_delay +
                 3 * scenario.fabric.get_min_rate().compute_serialization_delay(
                         scenario.fabric.port_buffer_size)) {
  std::vector<std::pair<const ComponentId, Finding>*> entries;
  for (const auto& [component, hypotheses] : model) {
    entries.push_back(&*findings_.try_emplace(findings_.end(), component));
  }
  run_in_parallel(entries.size(), thread_count, [&](std::size_t index) {
    auto& [component, finding] = *entries[index];
    finding = make_finding(scenario, component, model.at(component));
  });
  set_downtime_ends();
}

ModelErrors::Finding ModelErrors::make_finding(const Scenario& scenario, ComponentId component,
                                               std::span<const Hypothesis> hypotheses) const {
  Finding finding;
  // The links of a switch can each have more of its events than one of its hypotheses has.
  const ComponentIndex& components = table_.get_components();
  const bool is_switch =
      components.get_depth(components.get_site(component)) < ComponentIndex::kLinkDepth &&
      !components.spans_planes(component);
  const double event_weight =
      is_switch || is_pooled(components.get_component(component)) ? 1 / kMinEventShare : 1.0;
  for (const Hypothesis& hypothesis : hypotheses) {
    const Cause cause = classify_cause(scenario, table_, hypothesis);
    const Signal signal = hypothesis.population.signal;
    Picoseconds duration{0};
    if (signal == Signal::kPortSlow) {
      for (const EventId id : hypothesis.events) {
        duration = std::max(duration, table_.get_events()[id].duration);
      }
    }
    finding.influences.push_back({&hypothesis, cause == Cause::kFault, duration,
                                  bound_survivals(scenario, table_, hypothesis, cause)});
    if (cause == Cause::kFault) {
      if (components.is_link_component(component) &&
          !is_pooled(components.get_component(component)) &&
          count_outages(scenario, table_, hypothesis) != 0) {
        add_downtimes(hypothesis, finding.downtimes);
      }
      finding.weight +=
          static_cast<double>(hypothesis.events.size()) *
          (is_port_signal(signal)                               ? kPortWeight
           : table_.is_sampled() && !is_reported_signal(signal) ? kLoggedWeight * event_weight
                                                                : event_weight);
    }
  }
  return finding;
}

void ModelErrors::add_downtimes(const Hypothesis& outage, std::vector<Downtime>& downtimes) const {
  // One event stands for all outages that a port has signalled.
  Picoseconds duration{0};
  if (outage.population.signal == Signal::kPortDown) {
    for (const EventId id : outage.events) {
      duration = std::max(duration, table_.get_events()[id].duration);
    }
  }
  // A stray interval can have the first events of a switch's outage.
  const double min_count =
      kMinEventShare *
      static_cast<double>(
          std::ranges::max(outage.intervals, {}, &Interval::event_count).event_count);
  for (const Interval& interval : outage.intervals) {
    if (static_cast<double>(interval.event_count) >= min_count) {
      downtimes.push_back({outage.population.sides, interval.begin - blur_time_,
                           interval.end + duration + blur_time_});
    }
  }
}

void ModelErrors::set_downtime_ends() {
  const ComponentIndex& components = table_.get_components();
  std::vector<bool> has_downtimes;  // By site.
  for (const auto& [component, finding] : findings_) {
    if (!finding.downtimes.empty()) {
      has_downtimes.resize(components.get_site_count());
      has_downtimes[components.get_site(component)] = true;
    }
  }
  if (has_downtimes.empty()) {
    return;
  }
  for (const LoggedStripe& stripe : table_.get_stripes()) {
    const auto end_downtimes = [&](ComponentId link, SideMask sides) {
      if (const auto entry = findings_.find(link); entry != findings_.end()) {
        for (Downtime& downtime : entry->second.downtimes) {
          if ((downtime.sides & sides) != 0 && stripe.time > downtime.min_end) {
            downtime.end = std::min(downtime.end, stripe.time);
          }
        }
      }
    };
    const PlaneMask planes = stripe.unaffected[Signal::kLost];
    components.visit_sites(stripe.route, [&](SiteId site, SideMask sides) {
      if (planes != 0 && has_downtimes[site]) {
        end_downtimes(components.get_id(site), sides);
        visit_planes(planes, [&](std::uint32_t plane) {
          end_downtimes(components.get_id(site, plane), sides);
        });
      }
    });
  }
}

bool ModelErrors::is_behind_pooled_faults(ComponentId component,
                                          std::span<const Hypothesis> hypotheses) const {
  const ComponentIndex& components = table_.get_components();
  // A connection's data has several labels, so a faulty link among them does not affect all of it.
  // Its control packets can all have one label.
  constexpr double kMaxPooledProbability = 0.9;
  const Hypothesis& largest = get_largest_hypothesis(hypotheses);
  const bool has_data = std::ranges::any_of(
      largest.events, [&](EventId id) { return table_.get_events()[id].is_data; });
  if ((has_data && largest.probability > kMaxPooledProbability) ||
      components.spans_planes(component) ||
      components.get_site(component) == ComponentIndex::kFabricSite) {
    return false;
  }
  // By pooled component: its events that are those of `component`, and those off its routes.
  struct Counts {
    double shared = 0.0;
    double other = 0.0;
  };
  std::map<ComponentId, Counts> pools;
  const auto visit_pools = [&](const Event& event, auto visit) {
    components.visit_components(event.route, event.plane, [&](ComponentId id, SideMask /*sides*/) {
      if (!components.spans_planes(id) && is_pooled(components.get_component(id))) {
        visit(pools[id]);
      }
    });
  };
  const std::vector<EventId> events = list_events(hypotheses);
  BySignal<bool> has_signal{};
  for (const EventId id : events) {
    const Event& event = table_.get_events()[id];
    has_signal[event.signal] = true;
    visit_pools(event, [](Counts& counts) { ++counts.shared; });
  }
  if (pools.empty() || has_signal[Signal::kPortDown] || has_signal[Signal::kPortSlow]) {
    return false;
  }
  for (const Event& event : table_.get_events()) {
    if (has_signal[event.signal] && event.signal < Signal::kReportedLost &&
        components.find_sides(component, event.route, event.plane) == 0) {
      visit_pools(event, [](Counts& counts) { ++counts.other; });
    }
  }
  const auto count = static_cast<double>(events.size());
  return std::ranges::any_of(pools, [&](const auto& entry) {
    return entry.second.shared >= kMinCoveredShare * count &&
           entry.second.other >= kMinEventShare * count;
  });
}

bool ModelErrors::is_behind_other_faults(ComponentId component,
                                         std::span<const Hypothesis> hypotheses) const {
  const ComponentIndex& components = table_.get_components();
  const double probability = get_largest_hypothesis(hypotheses).probability;
  const auto count_shared_events = [&](const Hypothesis& hypothesis) {
    return static_cast<double>(std::ranges::count_if(hypothesis.events, [&](EventId id) {
      const Event& event = table_.get_events()[id];
      return components.find_sides(component, event.route, event.plane) != 0;
    }));
  };
  std::map<const Hypothesis*, bool> are_independent;  // Of `component`.
  const auto can_cause = [&](const Influence& influence, const Event& event) {
    const Hypothesis& other = *influence.hypothesis;
    if (!influence.is_fault || !is_related(other.population.signal, event.signal)) {
      return false;
    }
    const auto [entry, is_new] = are_independent.try_emplace(&other);
    if (is_new) {
      entry->second =
          count_shared_events(other) < kMinCoveredShare * static_cast<double>(other.events.size());
    }
    // A switch has so many routes that a link of it can have a fault before or after its own. The
    // rate of a few logged packets says nothing about that of the reports.
    return entry->second &&
           (components.is_link(components.get_site(other.population.component)) ||
            (is_reported_signal(other.population.signal) == is_reported_signal(event.signal) &&
             probability < kMaxRateRatio * other.probability &&
             event.time + blur_time_ >= other.intervals.front().begin &&
             event.time - blur_time_ <= other.intervals.back().end));
  };
  const std::vector<EventId> events = list_events(hypotheses);
  const auto count = std::ranges::count_if(events, [&](EventId id) {
    const Event& event = table_.get_events()[id];
    bool has_cause = false;
    components.visit_components(event.route, event.plane, [&](ComponentId other, SideMask) {
      const auto entry = findings_.find(other);
      has_cause =
          has_cause || (other != component && entry != findings_.end() &&
                        std::ranges::any_of(entry->second.influences, [&](const auto& influence) {
                          return can_cause(influence, event);
                        }));
    });
    return has_cause;
  });
  return static_cast<double>(count) >= kMinCoveredShare * static_cast<double>(events.size());
}

double ModelErrors::bound_survival(ComponentId component, EventId id) const {
  const Event& event = table_.get_events()[id];
  const double weight = findings_.at(component).weight;
  const ComponentIndex& components = table_.get_components();
  const SiteId site = components.get_site(component);
  const bool is_wide = !components.is_link(site) && !components.is_host(site);
  double survival = 1.0;
  const auto apply_influences = [&](ComponentId other, SideMask sides) {
    const auto entry = findings_.find(other);
    if (entry == findings_.end()) {
      return;
    }
    // Probes and late reports of a dead link come when little else is sent. Those of many links
    // would otherwise add up to an outage of a component that contains them.
    if (is_wide && !is_port_signal(event.signal) &&
        std::ranges::any_of(entry->second.downtimes, [&](const Downtime& downtime) {
          return downtime.begin <= event.time && event.time <= downtime.end;
        })) {
      survival = kMinSurvival;
    }
    // Of two with one weight, the wider has the lower id.
    if (std::pair{entry->second.weight, component} <= std::pair{weight, other}) {
      return;
    }
    for (const auto& [hypothesis, is_fault, duration, survivals] : entry->second.influences) {
      std::size_t near_count = 0;
      for (auto interval = std::ranges::lower_bound(
               hypothesis->intervals, event.time - duration - blur_time_, {}, &Interval::end);
           interval != hypothesis->intervals.end() && interval->begin - blur_time_ <= event.time;
           ++interval) {
        near_count += interval->event_count;
      }
      // A stray interval of a fault says little.
      const auto usual_count = static_cast<double>(
          std::ranges::max(hypothesis->intervals, {}, &Interval::event_count).event_count);
      if ((hypothesis->population.sides & sides) != 0 && near_count != 0 &&
          static_cast<double>(near_count) >= kMinEventShare * std::min(weight, usual_count)) {
        survival = std::min(survival, survivals[event.signal]);
      }
    }
  };
  // ACKs return on any plane, so a fault in one plane makes a sender report losses in all of them.
  const bool is_any_plane =
      event.signal == Signal::kReportedLost && components.spans_planes(component);
  for (std::uint32_t plane = 0; plane < plane_count_; ++plane) {
    if (is_any_plane || plane == event.plane) {
      components.visit_components(event.route, plane, apply_influences);
    }
  }
  return survival;
}

}  // namespace spray::suspects
