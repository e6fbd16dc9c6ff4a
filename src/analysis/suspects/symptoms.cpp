#include "analysis/suspects/symptoms.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <unordered_set>

#include "analysis/suspects/model_search.hpp"

namespace spray::suspects {
namespace {

constexpr double kMinOutageProbability = 0.8;
constexpr std::size_t kMinOutageEventCount = 3;
constexpr std::size_t kMinDecidingEventCount = 32;
// Reported losses are an outage if a few round trips lost this share of the nominal traffic.
constexpr double kMinReportedOutageShare = 0.45;
constexpr int kBurstRoundTripCount = 3;
// A queue builds only on a link that is offered at least as much as its counterparts in the other
// planes. With less than these shares of their traffic, congestion is doubtful, and is refuted.
constexpr double kMaxDoubtfulLoad = 0.75;
constexpr double kMaxRefutingLoad = 0.35;
constexpr double kMinExcessLoad = 1.05;
// Of the packets of a healthy link whose routes trim. At most 0.2% were measured.
constexpr double kMaxFalseLossRate = 0.005;
constexpr double kMinSlowLinkProbability = 0.04;
constexpr double kMinSlowLinkReportCount = 256.0;
constexpr std::size_t kMinSlowLinkEventCount = 16;
constexpr std::size_t kMinRefutingEventCount = 8;
constexpr std::size_t kMaxLossesPerLateEvent = 16;
constexpr double kMinQueueDelayRatio = 1.4;  // Of the 90th percentile to the 10th.
// What these symptoms are taken to cost of a link's capacity.
constexpr double kSlowCapacityShare = 0.5;
constexpr double kDelayedCapacityShare = 0.05;
// A delay makes this share of the control packets late, which pass the queue of a slow link.
constexpr double kMinDelayProbability = 0.85;

double sum_counts(const ObservationTable& table, std::span<const EventId> events) {
  double count = 0.0;
  for (const EventId id : events) {
    count += table.get_events()[id].count;
  }
  return count;
}

// Whether spraying loads the component like its site in the other planes. Congestion then shows in
// all of them.
bool has_counterparts(const Scenario& scenario, const ComponentIndex& components, ComponentId id) {
  return !components.spans_planes(id) && scenario.fabric.plane_count > 1 &&
         scenario.fabric.nic_ports != NicPorts::kOnePlane &&
         scenario.transport.path_selection != transport::PathSelection::kSinglePath &&
         scenario.transport.path_selection != transport::PathSelection::kEcmp;
}

// The component's share of its plane's traffic, over that of its site in the other planes.
double compute_relative_load(const ObservationTable& table, ComponentId id, std::uint32_t plane,
                             std::uint32_t plane_count) {
  const ComponentIndex& components = table.get_components();
  const auto compute_ratio = [&](SiteId site) {
    const double own_count = table.get_counters().get_packet_count(components.get_id(site, plane));
    const double site_count = table.get_counters().get_packet_count(components.get_id(site));
    return (own_count + 1) * (plane_count - 1) / (site_count - own_count + 1);
  };
  const SiteId site = components.get_site(id);
  return compute_ratio(site) / (site == ComponentIndex::kFabricSite
                                    ? 1.0
                                    : std::min(compute_ratio(ComponentIndex::kFabricSite), 1.0));
}

// An upper bound on that share during `hypothesis`, from the logs. The counters span the run, and
// so hide that senders have avoided a brief or late fault.
double bound_logged_load(const ObservationTable& table, const Hypothesis& hypothesis,
                         std::uint32_t plane) {
  constexpr double kDeviationCount = 2.0;
  const auto compute_ratio = [&](SiteId site, double deviation_count) {
    const std::vector<double> counts = table.count_logged_packets(
        site, hypothesis.intervals.front().begin, hypothesis.intervals.back().end);
    const double other_count = std::reduce(counts.begin(), counts.end()) - counts[plane];
    return (counts[plane] + 1 + deviation_count * std::sqrt(counts[plane] + 1)) *
           static_cast<double>(counts.size() - 1) /
           std::max(other_count - deviation_count * std::sqrt(other_count), 1.0);
  };
  const SiteId site = table.get_components().get_site(hypothesis.population.component);
  const double ratio = compute_ratio(site, kDeviationCount);
  return site == ComponentIndex::kFabricSite || ratio > 1
             ? ratio
             : ratio / std::min(compute_ratio(ComponentIndex::kFabricSite, 0.0), 1.0);
}

bool has_one_destination(const ObservationTable& table, const Hypothesis& hypothesis) {
  const auto get_destination = [&](EventId id) { return table.get_events()[id].route.destination; };
  return std::ranges::all_of(hypothesis.events, [&](EventId id) {
    return get_destination(id) == get_destination(hypothesis.events.front());
  });
}

// Bursts make only a few packets late in one plane alone. A run with many reports keeps only some
// of them as events, which lowers the hypothesis's probability by their period.
bool has_many_late_packets(const ObservationTable& table, const Hypothesis& hypothesis) {
  double report_count = 0.0;
  for (const EventId id : hypothesis.events) {
    report_count += table.get_events()[id].period;
  }
  const double mean_period = report_count / static_cast<double>(hypothesis.events.size());
  return hypothesis.population.signal == Signal::kReportedLate &&
         hypothesis.events.size() >= kMinSlowLinkEventCount &&
         report_count >= kMinSlowLinkReportCount &&
         hypothesis.probability * mean_period >= kMinSlowLinkProbability &&
         !has_one_destination(table, hypothesis);
}

// Whether reported losses are real, and no queue lost them. A late packet or a lost ACK makes a
// sender report a loss too, and then causes a duplicate on any route of its connection.
bool has_unexplained_losses(const Scenario& scenario, const ObservationTable& table,
                            const Hypothesis& hypothesis) {
  const ComponentIndex& components = table.get_components();
  const ComponentId id = hypothesis.population.component;
  const bool is_switch_set = components.is_switch_set(id);
  if (is_switch_set && components.is_link(components.get_site(id))) {
    return false;
  }
  const double false_count =
      table.count_duplicates(is_switch_set ? components.get_id(ComponentIndex::kFabricSite) : id);
  const double loss_count = sum_counts(table, hypothesis.events);
  // Any other component stands for several links, whose traffic dilutes the losses of one.
  const Component component = components.get_component(id);
  const bool is_one_link =
      component.target == FaultTarget::kNicLink ||
      (component.target == FaultTarget::kFabricLink && component.spine != Component::kAny);
  const bool has_few_losses =
      is_one_link && hypothesis.probability * loss_count <
                         kMaxFalseLossRate * static_cast<double>(hypothesis.events.size());
  // Trimming causes false reports. A few can all be in one plane, as beside a slow link of another,
  // or if steps repeat a collision. Many are only if that plane has an excess load.
  const bool can_be_false =
      has_few_losses || !has_counterparts(scenario, components, id) ||
      compute_relative_load(table, id, table.get_events()[hypothesis.events.front()].plane,
                            scenario.fabric.plane_count) >= kMinExcessLoad;
  const Congestion min_congestion = can_be_false ? Congestion::kTrimming : Congestion::kOverflow;
  double doubtful_count = 0.0;
  for (const EventId event_id : hypothesis.events) {
    const Event& event = table.get_events()[event_id];
    if (event.is_doubtful || event.congestion >= min_congestion) {
      doubtful_count += event.count;
    }
  }
  return 2 * std::max(false_count, doubtful_count) < loss_count;
}

// Whether queues that their bounds missed can have caused the logged events. They drop data or its
// trimmed header, but no control packet, and corrupt nothing.
bool is_within_bound_error(const FabricConfig& fabric, const ObservationTable& table,
                           const Hypothesis& hypothesis) {
  if (hypothesis.population.signal == Signal::kLateData) {
    return hypothesis.events.size() < kMinRefutingEventCount;
  }
  // The members of one stripe meet equal queues in their planes, so they are one observation.
  const bool is_one_stripe = hypothesis.intervals.front().begin == hypothesis.intervals.back().end;
  if (hypothesis.population.signal != Signal::kLost ||
      (fabric.trimming && hypothesis.events.size() >= kMinRefutingEventCount && !is_one_stripe)) {
    return false;
  }
  return std::ranges::all_of(hypothesis.events,
                             [&](EventId id) {
                               return table.get_events()[id].is_data &&
                                      !table.get_events()[id].is_corrupt;
                             }) &&
         std::ranges::any_of(hypothesis.events, [&](EventId id) {
           return table.get_events()[id].congestion != Congestion::kNone;
         });
}

// Whether the largest interval is an outage that is too short for its edges. Packets reach the
// component at a time that depends on its side and on their route's length, so only those that
// agree in both are lost together.
bool is_short_outage(const ObservationTable& table, const Hypothesis& hypothesis) {
  constexpr double kMinBlurredProbability = 0.25;
  constexpr int kMaxFlightTimeCount = 3;
  const ComponentIndex& components = table.get_components();
  const Interval interval = std::ranges::max(hypothesis.intervals, {}, &Interval::event_count);
  if (hypothesis.probability < kMinBlurredProbability ||
      interval.event_count < kMinRefutingEventCount ||
      interval.end - interval.begin > kMaxFlightTimeCount * table.get_flight_time()) {
    return false;
  }
  const ComponentId component = hypothesis.population.component;
  const std::uint32_t plane = table.get_events()[hypothesis.events.front()].plane;
  const auto classify_route = [&](const Route& route) {
    return std::pair(components.find_sides(component, route, plane),
                     components.get_topology().get_distance(route.source, route.destination));
  };
  std::map<std::pair<SideMask, Distance>, std::vector<Picoseconds>> class_times;
  for (const EventId id : hypothesis.events) {
    if (const Event& event = table.get_events()[id];
        event.time >= interval.begin && event.time <= interval.end && !event.is_corrupt) {
      class_times[classify_route(event.route)].push_back(event.time);
    }
  }
  double lost_count = 0.0;
  double unaffected_count = 0.0;
  for (const auto& [route_class, times] : class_times) {
    // Queues blur the ends, so only the middle half counts.
    const std::span inner_times =
        std::span(times).subspan(times.size() / 4, (times.size() + 1) / 2);
    lost_count += static_cast<double>(inner_times.size() - 1);
    for (const Route& route : table.list_unaffected_routes(
             hypothesis.population, inner_times.front(), inner_times.back())) {
      unaffected_count += classify_route(route) == route_class ? 1 : 0;
    }
  }
  return lost_count >= kMinOutageEventCount &&
         lost_count >= kMinOutageProbability * (lost_count + unaffected_count + 1);
}

std::size_t count_logged_outages(const Scenario& scenario, const ObservationTable& table,
                                 const Hypothesis& hypothesis) {
  if (hypothesis.events.size() < kMinOutageEventCount ||
      (hypothesis.probability < kMinOutageProbability && !is_short_outage(table, hypothesis))) {
    return 0;
  }
  // Packets that leave together reach the component at different times.
  const Picoseconds min_gap = std::max(
      scenario.fabric.get_unloaded_round_trip(),
      hypothesis.probability < kMinOutageProbability ? table.get_flight_time() : Picoseconds{0});
  std::size_t outage_count = 1;
  for (std::size_t index = 1; index < hypothesis.intervals.size(); ++index) {
    outage_count +=
        hypothesis.intervals[index].begin - hypothesis.intervals[index - 1].end > min_gap ? 1 : 0;
  }
  return outage_count;
}

// The mean round trip of the events' routes, over the longest. Senders inside a pod leave a dead
// component sooner than those between pods.
double compute_round_trip_share(const FabricConfig& fabric, const ObservationTable& table,
                                std::span<const EventId> events) {
  if (!fabric.has_pods()) {
    return 1.0;
  }
  std::chrono::duration<double> sum{0};
  for (const EventId id : events) {
    const Route& route = table.get_events()[id].route;
    sum += fabric.get_unloaded_round_trip(std::max(
        table.get_components().get_topology().get_distance(route.source, route.destination),
        Distance::kPod));
  }
  return sum / fabric.get_unloaded_round_trip() / static_cast<double>(events.size());
}

std::size_t count_reported_outages(const Scenario& scenario, const ObservationTable& table,
                                   const Hypothesis& hypothesis) {
  const std::span<const Event> events = table.get_events();
  const std::vector<EventId>& ids = hypothesis.events;
  const Picoseconds burst_time = kBurstRoundTripCount * scenario.fabric.get_unloaded_round_trip();
  std::size_t outage_count = 0;
  Picoseconds outage_end = Picoseconds::min();
  for (std::size_t first = 0, end = 0; first < ids.size(); first = end) {
    while (end < ids.size() && events[ids[end]].time < events[ids[first]].time + burst_time) {
      ++end;
    }
    const std::span burst = std::span(ids).subspan(first, end - first);
    const double nominal_count =
        table.estimate_nominal_count(hypothesis.population, burst.front()) *
        compute_round_trip_share(scenario.fabric, table, burst);
    if (burst.size() >= kMinOutageEventCount &&
        sum_counts(table, burst) >= kMinReportedOutageShare * nominal_count) {
      outage_count += events[burst.front()].time > outage_end ? 1 : 0;
      outage_end = events[burst.back()].time + burst_time;
    }
  }
  return outage_count;
}

// The events of one component's hypotheses.
struct SignalTotals {
  std::size_t event_count = 0;
  double count = 0.0;
  double uncounted_count = 0.0;  // What the counters lack, since the packets did not arrive.
  double excess_delay_ns = 0.0;  // The sum.
  double max_probability = 0.0;
};

Symptom classify_lateness(const ObservationTable& table, std::span<const Hypothesis> hypotheses,
                          const BySignal<SignalTotals>& totals) {
  if (totals[Signal::kPortSlow].event_count != 0) {
    return Symptom::kSlow;
  }
  if (totals[Signal::kLateControl].max_probability >= kMinDelayProbability) {
    return Symptom::kDelayed;
  }
  // A queue gives its packets very different delays.
  std::vector<float> delays;
  for (const EventId id : list_events(hypotheses)) {
    const Event& event = table.get_events()[id];
    if (event.excess_delay_ns > 0 && event.signal != Signal::kLost) {
      delays.push_back(event.excess_delay_ns);
    }
  }
  std::ranges::sort(delays);
  return !delays.empty() &&
                 delays[delays.size() * 9 / 10] > kMinQueueDelayRatio * delays[delays.size() / 10]
             ? Symptom::kSlow
             : Symptom::kDelayed;
}

// By the most exact signal that has enough events.
std::size_t count_component_outages(const Scenario& scenario, const ObservationTable& table,
                                    std::span<const Hypothesis> hypotheses, bool has_worked_again) {
  BySignal<std::size_t> event_counts{};
  BySignal<std::size_t> outage_event_counts{};
  BySignal<const Hypothesis*> largest_outages{};
  for (const Hypothesis& hypothesis : hypotheses) {
    const Signal signal = hypothesis.population.signal;
    event_counts[signal] += hypothesis.events.size();
    if (count_outages(scenario, table, hypothesis) != 0 &&
        hypothesis.events.size() > outage_event_counts[signal]) {
      outage_event_counts[signal] = hypothesis.events.size();
      largest_outages[signal] = &hypothesis;
    }
  }
  const auto count_signal_outages = [&](Signal signal) {
    return 3 * outage_event_counts[signal] > event_counts[signal]
               ? count_outages(scenario, table, *largest_outages[signal])
               : 0;
  };
  const std::size_t logged_count = count_signal_outages(Signal::kLost);
  const bool is_logged = event_counts[Signal::kLost] >= kMinDecidingEventCount;
  const std::size_t reported_count = is_logged ? 0 : count_signal_outages(Signal::kReportedLost);
  return std::max({count_signal_outages(Signal::kPortDown), logged_count,
                   has_worked_again ? reported_count : std::min<std::size_t>(reported_count, 1)});
}

// Of a lost packet, what the counters of `component` lack because it did not arrive.
double compute_uncounted_share(const ComponentIndex& components, ComponentId component,
                               const Event& event) {
  const FaultTarget target = components.get_component(component).target;
  if (event.is_corrupt) {
    return 0.0;
  }
  if (components.find_sides(component, event.route, event.plane) == kDestinationSide) {
    return 1.0;
  }
  return target == FaultTarget::kPlane || target == FaultTarget::kSpine ? 0.5 : 0.0;
}

// Senders meet a dead link at different times, so its reports come in bursts too. Only packets that
// arrived after the first of those show that it has worked again.
bool has_later_arrivals(const ObservationTable& table, ComponentId id, const Suspect& suspect) {
  constexpr double kEarlierCountMargin = 1.2;
  constexpr double kLostCountMargin = 1.6;
  return static_cast<double>(suspect.data_packets) >
         kEarlierCountMargin * table.estimate_count_before(id, suspect.first_time) +
             kLostCountMargin * suspect.lost_packets;
}

// Of the ports of one NIC on the component.
double compute_capacity_share(const FabricConfig& fabric, const ComponentIndex& components,
                              ComponentId id) {
  const FaultTarget target = components.get_component(id).target;
  const bool has_one_port = components.spans_planes(id) || fabric.nic_ports == NicPorts::kOnePlane;
  const bool is_uplink = target == FaultTarget::kFabricLink || target == FaultTarget::kSpine ||
                         target == FaultTarget::kCoreLink || target == FaultTarget::kCore;
  return 1.0 / (has_one_port ? 1 : fabric.plane_count) / (is_uplink ? fabric.spine_count : 1);
}

double compute_severity(const Scenario& scenario, const ObservationTable& table,
                        std::span<const Hypothesis> hypotheses, const Suspect& suspect) {
  // A port's outage or a link that senders avoid has few events, but lasts between them.
  const Picoseconds round_trip = scenario.fabric.get_unloaded_round_trip();
  Picoseconds duration{0};
  for (const Hypothesis& hypothesis : hypotheses) {
    Picoseconds sum{0};
    for (const Interval& interval : hypothesis.intervals) {
      sum += interval.end - interval.begin + round_trip;
    }
    duration = std::max(duration, sum);
  }
  const double loss_rate =
      suspect.lost_packets /
      std::max({static_cast<double>(suspect.data_packets), suspect.lost_packets, 1.0});
  const std::array lost_shares{1.0, 1.0, loss_rate, kSlowCapacityShare, kDelayedCapacityShare};
  return static_cast<double>(duration.count()) *
         lost_shares.at(static_cast<std::size_t>(suspect.symptom)) *
         compute_capacity_share(scenario.fabric, table.get_components(),
                                hypotheses.front().population.component);
}

}  // namespace

std::string_view get_symptom_name(Symptom symptom) {
  constexpr std::array<std::string_view, 5> kNames{"down", "flapping", "lossy", "slow", "delayed"};
  return kNames.at(static_cast<std::size_t>(symptom));
}

Cause classify_cause(const Scenario& scenario, const ObservationTable& table,
                     const Hypothesis& hypothesis) {
  const auto [id, signal, sides] = hypothesis.population;
  if (is_within_bound_error(scenario.fabric, table, hypothesis)) {
    return Cause::kUndecided;
  }
  if (signal < Signal::kReportedLost ||
      (signal == Signal::kReportedLost && has_unexplained_losses(scenario, table, hypothesis))) {
    return Cause::kFault;
  }
  // Nothing else refutes congestion.
  if (!has_counterparts(scenario, table.get_components(), id)) {
    return Cause::kCongestion;
  }
  const std::uint32_t plane = table.get_events()[hypothesis.events.front()].plane;
  const double load = std::min(compute_relative_load(table, id, plane, scenario.fabric.plane_count),
                               bound_logged_load(table, hypothesis, plane));
  // A queue is at one port, so only an overloaded switch loses much of its whole traffic.
  const bool is_switch_outage =
      !table.get_components().is_link(table.get_components().get_site(id)) &&
      count_outages(scenario, table, hypothesis) != 0 && !has_one_destination(table, hypothesis);
  if (load <= (is_switch_outage ? 1.0 : kMaxRefutingLoad) &&
      hypothesis.events.size() >= kMinRefutingEventCount) {
    return Cause::kFault;
  }
  // A slow link can still carry its load.
  const bool is_often_late = load < kMinExcessLoad && has_many_late_packets(table, hypothesis);
  return load <= kMaxDoubtfulLoad || is_often_late ? Cause::kUndecided : Cause::kCongestion;
}

bool is_absent_from_logs(const ObservationTable& table, std::span<const Hypothesis> hypotheses) {
  constexpr double kMinExpectedEventCount = 12.0;
  double loss_count = 0.0;
  for (const Hypothesis& hypothesis : hypotheses) {
    const Signal signal = hypothesis.population.signal;
    if (!is_reported_signal(signal)) {
      return false;
    }
    loss_count += signal == Signal::kReportedLate ? 0.0 : sum_counts(table, hypothesis.events);
  }
  return loss_count >= kMinExpectedEventCount * table.get_logging_period();
}

std::size_t count_outages(const Scenario& scenario, const ObservationTable& table,
                          const Hypothesis& hypothesis) {
  switch (hypothesis.population.signal) {
    case Signal::kPortDown:
      return static_cast<std::size_t>(std::ranges::max(
          hypothesis.events |
          std::views::transform([&](EventId id) { return table.get_events()[id].count; })));
    case Signal::kLost:
      return count_logged_outages(scenario, table, hypothesis);
    case Signal::kReportedLost:
      return count_reported_outages(scenario, table, hypothesis);
    default:
      return 0;
  }
}

bool has_outage(const ObservationTable& table, std::span<const Hypothesis> hypotheses) {
  return std::ranges::any_of(hypotheses, [&](const Hypothesis& hypothesis) {
    return count_outages(table.get_scenario(), table, hypothesis) != 0 &&
           classify_cause(table.get_scenario(), table, hypothesis) == Cause::kFault;
  });
}

Suspect describe_fault(const Scenario& scenario, const ObservationTable& table,
                       std::span<const Hypothesis> hypotheses) {
  const ComponentIndex& components = table.get_components();
  const ComponentId component = hypotheses.front().population.component;
  BySignal<SignalTotals> totals{};
  for (const Hypothesis& hypothesis : hypotheses) {
    double& max_probability = totals[hypothesis.population.signal].max_probability;
    max_probability = std::max(max_probability, hypothesis.probability);
  }
  Suspect suspect;
  bool is_corrupting = false;
  std::unordered_set<NicId> observers;
  for (const EventId id : list_events(hypotheses)) {
    const Event& event = table.get_events()[id];
    SignalTotals& signal_totals =
        totals[event.signal == Signal::kReportedCorrupt ? Signal::kReportedLost : event.signal];
    is_corrupting |= event.is_corrupt;
    ++signal_totals.event_count;
    suspect.first_time = std::min(suspect.first_time, event.observation_time);
    observers.insert(event.route.source);
    if (event.is_data) {
      signal_totals.count += event.count;
      signal_totals.excess_delay_ns += event.count * event.excess_delay_ns;
      signal_totals.uncounted_count +=
          event.count * compute_uncounted_share(components, component, event);
    }
  }
  // Both sources can have the same packet. The transports report more than a sampled log has.
  const auto select_totals = [&](Signal logged, Signal reported) {
    return totals[totals[reported].event_count > totals[logged].event_count ? reported : logged];
  };
  const SignalTotals lost = select_totals(Signal::kLost, Signal::kReportedLost);
  const SignalTotals late = select_totals(Signal::kLateData, Signal::kReportedLate);
  suspect.data_packets = static_cast<std::uint64_t>(
      table.get_counters().get_packet_count(component) + lost.uncounted_count);
  suspect.lost_packets = lost.count;
  suspect.late_packets = late.count;
  suspect.excess_delay_ns = late.excess_delay_ns / std::max(late.count, 1.0);
  suspect.port_events = totals[Signal::kPortDown].count + totals[Signal::kPortSlow].count;
  suspect.observer_count = observers.size();

  // The queue of a slow link overflows, and senders give up on late packets.
  const std::size_t late_event_count = late.event_count + totals[Signal::kLateControl].event_count;
  const bool is_late = totals[Signal::kPortSlow].event_count != 0 ||
                       (totals[Signal::kLost].event_count < late_event_count &&
                        kMaxLossesPerLateEvent * late_event_count > lost.event_count);
  if (is_late && totals[Signal::kPortDown].event_count == 0 && !is_corrupting) {
    suspect.symptom = classify_lateness(table, hypotheses, totals);
  } else if (const std::size_t outage_count = count_component_outages(
                 scenario, table, hypotheses, has_later_arrivals(table, component, suspect))) {
    suspect.symptom = outage_count == 1 ? Symptom::kDown : Symptom::kFlapping;
  }
  suspect.severity = compute_severity(scenario, table, hypotheses, suspect);
  return suspect;
}

}  // namespace spray::suspects
