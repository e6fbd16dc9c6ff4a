#include "analysis/suspects/observation_table.hpp"

#include <algorithm>
#include <bit>
#include <optional>
#include <tuple>

#include "analysis/suspects/reported_events.hpp"
#include "base/parallel.hpp"

namespace spray::suspects {
namespace {

// This share follows the signal's own events, which can be reported when nothing is being sent.
constexpr double kEventClockShare = 0.1;

std::size_t get_port_index(Signal signal) { return signal == Signal::kPortDown ? 0 : 1; }

}  // namespace

ObservationTable::ObservationTable(const Scenario& scenario, const Topology& topology,
                                   const Evidence& evidence, std::uint32_t thread_count)
    : scenario_(scenario),
      components_(scenario, topology),
      counters_(scenario, components_, evidence) {
  const bool has_reports = compute_logging_periods(evidence).data > 1;
  std::vector<Event> reported_events;
  const std::array<std::function<void()>, 3> tasks{
      [&] { log_ = join_logs(scenario, components_, evidence, thread_count); },
      [&] { reported_events = list_reported_events(components_, evidence, thread_count); },
      [&] { duplicate_counts_ = suspects::count_duplicates(components_, evidence); }};
  run_in_parallel(has_reports ? tasks.size() : 1, thread_count,
                  [&](std::size_t index) { tasks.at(index)(); });
  add_port_events(evidence);
  log_.events.insert(log_.events.end(), reported_events.begin(), reported_events.end());
  if (log_.events.empty()) {
    return;
  }
  std::ranges::sort(log_.events, {}, [](const Event& event) {
    return std::tie(event.signal, event.time, event.route.source, event.route.destination,
                    event.route.spine, event.plane, event.is_data, event.observation_time,
                    event.count, event.core_code);
  });
  for (const Event& event : log_.events) {
    times_.push_back(event.time);
    signals_.push_back(event.signal);
  }
  SlotEvents slot_events;
  const std::array<std::function<void()>, 3> index_tasks{
      [&] { slot_events = index_components(); }, [&] { set_windows(); },
      [&] { stripe_index_ = StripeIndex(components_, log_.stripes); }};
  run_in_parallel(
      index_tasks.size(),
      log_.stripes.size() + log_.events.size() < kMinParallelEventCount ? 1 : thread_count,
      [&](std::size_t index) { index_tasks.at(index)(); });
  set_all_exposures(slot_events, thread_count);
}

void ObservationTable::set_all_exposures(const SlotEvents& slot_events,
                                         std::uint32_t thread_count) {
  const std::vector<std::uint32_t>& offsets = slot_events.offsets;
  // A task takes consecutive slots with about this many events and crossings.
  constexpr std::size_t kTaskSize = 1 << 15;
  std::vector<std::uint32_t> first_slots{0};
  std::size_t size = 0;
  for (std::uint32_t slot = 0; slot < slot_components_.size(); ++slot) {
    size += offsets[slot + 1] - offsets[slot] +
            stripe_index_.get_crossings(components_.get_site(slot_components_[slot])).size();
    if (size >= kTaskSize || slot + 1 == slot_components_.size()) {
      first_slots.push_back(slot + 1);
      size = 0;
    }
  }
  run_in_parallel(first_slots.size() - 1, thread_count, [&](std::size_t task) {
    PacketCounter counter(components_, stripe_index_);
    for (std::uint32_t slot = first_slots[task]; slot < first_slots[task + 1]; ++slot) {
      visit_signals(std::span(slot_events.events).first(offsets[slot + 1]).subspan(offsets[slot]),
                    [&](std::span<const ComponentEvent> signal_events) {
                      set_exposures(slot_components_[slot], signal_events, counter);
                    });
    }
  });
  PacketCounter counter(components_, stripe_index_);
  const ComponentId fabric = components_.get_id(ComponentIndex::kFabricSite);
  for (EventId id = 0; id < signals_.size(); ++id) {
    if (const Signal signal = signals_[id]; id == 0 || signal != signals_[id - 1]) {
      counter.count_packets(fabric, signal);
      total_exposures_[signal] = compute_scale({fabric, signal, kBothSides}, counter).total;
    }
  }
}

ObservationTable::SlotEvents ObservationTable::index_components() {
  // By component: first its event count, then its slot.
  std::vector<std::uint32_t> slots(components_.get_id(components_.get_site_count()));
  constexpr std::size_t kTypicalComponentCount = 18;
  route_components_.reserve(kTypicalComponentCount * log_.events.size());
  route_offsets_.push_back(0);
  for (const Event& event : log_.events) {
    // Until the slots are known, `slot` is the component.
    components_.visit_components(event.route, event.plane, [&](ComponentId id, SideMask sides) {
      route_components_.push_back({id, 0, sides & 3U});
    });
    route_offsets_.push_back(static_cast<std::uint32_t>(route_components_.size()));
  }
  for (const RouteComponent& entry : route_components_) {
    ++slots[entry.slot];
  }
  struct Position {
    std::uint32_t event_index;
    std::uint32_t exposure_index;
    std::uint32_t exposure_count;  // Of each event.
  };
  std::vector<Position> positions;  // By slot, of its next event.
  std::vector<std::uint32_t> offsets{0};
  std::uint32_t exposure_count = 0;
  for (ComponentId id = 0; id < slots.size(); ++id) {
    if (slots[id] != 0) {
      positions.push_back(
          {offsets.back(), exposure_count, components_.is_link_component(id) ? 2U : 1U});
      offsets.push_back(offsets.back() + slots[id]);
      exposure_count += slots[id] * positions.back().exposure_count;
      slots[id] = static_cast<std::uint32_t>(slot_components_.size());
      slot_components_.push_back(id);
    }
  }
  exposures_ = std::make_unique_for_overwrite<Exposure[]>(exposure_count);  // NOLINT(*-c-arrays)
  for (RouteComponent& entry : route_components_) {
    entry.slot = slots[entry.slot];
  }
  std::vector<ComponentEvent> events(offsets.back());
  for (EventId id = 0; id < log_.events.size(); ++id) {
    for (std::uint32_t index = route_offsets_[id]; index < route_offsets_[id + 1]; ++index) {
      RouteComponent& entry = route_components_[index];
      Position& position = positions[entry.slot];
      entry.exposure_index = position.exposure_index & (UINT32_MAX >> 2);
      events[position.event_index++] = entry.make_event(id);
      position.exposure_index += position.exposure_count;
    }
  }
  return {std::move(events), std::move(offsets)};
}

std::vector<ComponentEvent> ObservationTable::select_events(ComponentId component,
                                                            std::span<const EventId> events) const {
  std::vector<ComponentEvent> selection;
  const auto entry = std::ranges::lower_bound(slot_components_, component);
  if (entry == slot_components_.end() || *entry != component) {
    return selection;
  }
  const auto slot = static_cast<std::uint32_t>(entry - slot_components_.begin());
  selection.reserve(events.size());
  for (const EventId id : events) {
    const std::span<const RouteComponent> route = get_route_components(id);
    if (const auto match = std::ranges::find(route, slot, &RouteComponent::slot);
        match != route.end()) {
      selection.push_back(match->make_event(id));
    }
  }
  return selection;
}

void ObservationTable::add_port_events(const Evidence& evidence) {
  std::array<std::unordered_map<NicId, PlaneMask>, 2> signalling_ports;
  for (const auto& [leaf, leaf_evidence] : evidence) {
    std::vector<std::pair<PortKey, PortEvents>> ports(leaf_evidence.ports.begin(),
                                                      leaf_evidence.ports.end());
    std::ranges::sort(ports, {}, &std::pair<PortKey, PortEvents>::first);
    for (const auto& [port, events] : ports) {
      const Signal signal = port.state == PortState::kDown ? Signal::kPortDown : Signal::kPortSlow;
      // A slow port's event has the time of its next fetch, which precedes the end of its backlog.
      const Picoseconds fetch_time =
          signal == Signal::kPortSlow ? scenario_.hardware.nic_latency.max : Picoseconds{0};
      log_.events.push_back({.route = {port.nic, port.nic, kNoSpine},
                             .plane = static_cast<std::uint8_t>(port.plane),
                             .signal = signal,
                             .time = events.first_time,
                             .observation_time = events.first_time + fetch_time,
                             .count = static_cast<float>(events.count),
                             .duration = events.last_time - events.first_time});
      signalling_ports.at(get_port_index(signal))[port.nic] |= PlaneMask{1} << port.plane;
      const SiteId link = components_.get_nic_site(port.nic);
      const double packet_count = counters_.get_packet_count(components_.get_id(link, port.plane));
      components_.visit_containing_sites(link, [&](SiteId site, double share) {
        for (const ComponentId id :
             {components_.get_id(site), components_.get_id(site, port.plane)}) {
          signalling_traffic_.at(get_port_index(signal))[id] += share * packet_count;
        }
      });
    }
  }
  count_down_ports(signalling_ports.at(get_port_index(Signal::kPortDown)));
  // Only a port that never had a signal surely shows its absence.
  for (const Signal signal : {Signal::kPortDown, Signal::kPortSlow}) {
    const auto& ports = signalling_ports.at(get_port_index(signal));
    for (std::size_t index = 0; !ports.empty() && index < log_.stripes.size(); ++index) {
      if (const auto entry = ports.find(log_.stripes[index].route.source); entry != ports.end()) {
        log_.stripes[index].unaffected[signal] &= ~entry->second;
      }
    }
  }
}

void ObservationTable::count_down_ports(const std::unordered_map<NicId, PlaneMask>& down_ports) {
  const FabricConfig& fabric = scenario_.fabric;
  for (NicId nic = 0; !down_ports.empty() && nic < fabric.get_nic_count(); ++nic) {
    const auto entry = down_ports.find(nic);
    const PlaneMask down_planes = entry == down_ports.end() ? 0 : entry->second;
    const SiteId link = components_.get_nic_site(nic);
    for (std::uint32_t plane = 0; plane < fabric.plane_count; ++plane) {
      const bool is_down = (down_planes >> plane & 1) != 0;
      const bool is_used =
          fabric.nic_ports == NicPorts::kAllPlanes
              ? down_planes != 0 || counters_.get_packet_count(components_.get_id(link)) != 0
              : is_down || counters_.get_packet_count(components_.get_id(link, plane)) != 0;
      components_.visit_containing_sites(link, [&](SiteId site, double /*share*/) {
        if (is_used && (down_planes != 0 || !components_.is_endpoint(site))) {
          down_port_excesses_[components_.get_id(site)] += is_down ? 1 : -1;
          down_port_excesses_[components_.get_id(site, plane)] += is_down ? 1 : -1;
        }
      });
    }
  }
}

bool ObservationTable::has_mostly_working_ports(ComponentId id) const {
  const auto entry = down_port_excesses_.find(id);
  return entry != down_port_excesses_.end() && entry->second < 0;
}

void ObservationTable::set_windows() {
  const Picoseconds round_trip = scenario_.fabric.get_unloaded_round_trip();
  prior_stripe_count_ = 1.0;
  for (std::size_t index = 1; index < log_.stripes.size(); ++index) {
    prior_stripe_count_ += log_.stripes[index].time / (2 * round_trip) !=
                                   log_.stripes[index - 1].time / (2 * round_trip)
                               ? 1
                               : 0;
  }
  double crossing_count = 0.0;
  std::vector<Picoseconds> stripe_times;
  for (const LoggedStripe& stripe : log_.stripes) {
    stripe_times.push_back(stripe.time);
    crossing_count += components_.count_crossings(ComponentIndex::kFabricSite, stripe.route);
  }
  stripe_times_ = TimeIndex(std::move(stripe_times));
  mean_crossing_count_ =
      std::max(crossing_count / (static_cast<double>(log_.stripes.size()) + 1), 1.0);
  const Picoseconds flight_time = get_flight_time();
  windows_.reserve(log_.events.size());
  TimeIndex times;  // Of the events of the current signal.
  for (EventId id = 0; id < log_.events.size(); ++id) {
    const Event& event = log_.events[id];
    if (id == 0 || event.signal != signals_[id - 1]) {
      const auto first = times_.begin() + id;
      times =
          TimeIndex({first, first + std::ssize(std::ranges::equal_range(signals_, event.signal))});
    }
    const auto compute_rank = [&](Picoseconds time) {
      return static_cast<float>(times.count_before(time)) / static_cast<float>(times.get_size());
    };
    // A loss is reported a while after its packet left, and a port's state lasts for a while.
    const Picoseconds begin = event.time - (is_reported_signal(event.signal) ? 2 : 0) * round_trip;
    const Picoseconds end =
        event.time + (is_port_signal(event.signal) ? round_trip : Picoseconds{1});
    windows_.push_back({stripe_times_.count_before(begin), stripe_times_.count_before(end),
                        stripe_times_.count_before(begin + std::min(event.duration, flight_time)),
                        stripe_times_.count_before(end - flight_time), compute_rank(begin),
                        compute_rank(end)});
  }
}

double ObservationTable::estimate_total(const Population& population) const {
  const ComponentId id = population.component;
  if (is_port_signal(population.signal)) {
    const auto& signalling_traffic = signalling_traffic_.at(get_port_index(population.signal));
    const auto entry = signalling_traffic.find(id);
    const double packet_count = counters_.get_packet_count(id);
    const double quiet_count =
        packet_count - (entry == signalling_traffic.end() ? 0 : entry->second);
    return quiet_count / 2;
  }
  // What it would carry if no sender avoided it.
  const double site_count =
      counters_.get_packet_count(components_.get_id(components_.get_site(id)));
  return std::max({site_count / scenario_.fabric.plane_count, counters_.get_packet_count(id), 1.0});
}

ObservationTable::ExposureScale ObservationTable::compute_scale(
    const Population& population, const PacketCounter& counter) const {
  const auto [component, signal, sides] = population;
  const double logged_count = counter.get_total_count(sides);
  if (!is_estimated(signal)) {
    return {logged_count};
  }
  const SiteId site = components_.get_site(component);
  const double site_prior_count = prior_stripe_count_ * scenario_.fabric.plane_count;
  double prior_count = components_.spans_planes(component) ? site_prior_count : prior_stripe_count_;
  double total = (site == ComponentIndex::kFabricSite ? mean_crossing_count_ : 1.0) *
                 estimate_total(population);
  if (sides != kBothSides) {
    // Like estimate_total, a direction's share is that of all planes, which avoidance does not
    // change.
    total *= (counter.get_site_count(sides) + site_prior_count / 2) /
             (counter.get_site_count(kBothSides) + site_prior_count);
    prior_count /= 2;
  }
  const double clock_share = is_port_signal(signal) ? 0.0 : kEventClockShare;
  const double weight = (1 - clock_share) * total / (logged_count + prior_count);
  return {total, weight,
          weight * prior_count / std::max(static_cast<double>(log_.stripes.size()), 1.0),
          clock_share * total};
}

void ObservationTable::set_exposures(ComponentId component, std::span<const ComponentEvent> events,
                                     PacketCounter& counter) {
  const Signal signal = signals_[events.front().id];
  counter.count_packets(component, signal);
  std::array<std::optional<ExposureScale>, kBothSides + 1> scales;  // By sides.
  const bool is_host = components_.is_host(components_.get_site(component));
  const bool has_inner_counts = !is_estimated(signal);
  for (const ComponentEvent event : events) {
    const EventWindow& window = windows_[event.id];
    const std::size_t begin = counter.find_position(window.begin);
    const std::size_t end = counter.find_position(window.end);
    const std::size_t inner_begin =
        has_inner_counts ? counter.find_position(window.inner_begin) : 0;
    const std::size_t inner_end = has_inner_counts ? counter.find_position(window.inner_end) : 0;
    const auto compute_exposure = [&](SideMask sides) {
      std::optional<ExposureScale>& scale = scales.at(sides);
      if (!scale) {
        scale = compute_scale({component, signal, sides}, counter);
      }
      const auto get_count = [&](std::size_t position) {
        return static_cast<float>(counter.get_prefix_count(sides, position));
      };
      return Exposure{
          static_cast<float>(
              scale->convert_count(get_count(begin), window.begin, window.begin_rank)),
          static_cast<float>(scale->convert_count(get_count(end), window.end, window.end_rank)),
          get_count(inner_begin), get_count(inner_end), static_cast<float>(scale->total)};
    };
    exposures_[event.exposure_index] = compute_exposure(is_host ? kDestinationSide : kBothSides);
    if (components_.is_link_component(component)) {
      exposures_[event.exposure_index + 1] = compute_exposure(event.sides);
    }
  }
}

std::vector<double> ObservationTable::sum_exposures(
    Signal signal, std::span<const ComponentId> components,
    std::span<const std::pair<EventId, EventId>> ranges) const {
  // The windows of consecutive ranges can overlap. Each edge has a stripe count, a rank and a sign.
  std::vector<std::tuple<std::uint32_t, double, double>> edges;
  for (const auto& [first, last] : ranges) {
    edges.emplace_back(windows_[first].begin, windows_[first].begin_rank, -1.0);
    edges.emplace_back(windows_[last].end, windows_[last].end_rank, 1.0);
  }
  std::ranges::sort(edges);
  double stripe_sum = 0.0;
  double rank_sum = 0.0;
  for (const auto& [stripe_count, rank, sign] : edges) {
    stripe_sum += sign * stripe_count;
    rank_sum += sign * rank;
  }
  std::vector<double> sums;
  PacketCounter counter(components_, stripe_index_);
  for (const ComponentId component : components) {
    counter.count_packets(component, signal);
    double sum = 0.0;
    for (const auto& [stripe_count, rank, sign] : edges) {
      sum += sign * counter.get_prefix_count(kBothSides, counter.find_position(stripe_count));
    }
    sums.push_back(compute_scale({component, signal, kBothSides}, counter)
                       .convert_count(sum, stripe_sum, rank_sum));
  }
  return sums;
}

std::span<const StripeIndex::Crossing> ObservationTable::find_crossings(SiteId site,
                                                                        Picoseconds begin,
                                                                        Picoseconds end) const {
  const auto get_time = [&](StripeIndex::Crossing crossing) {
    return log_.stripes[crossing.stripe_index].time;
  };
  const std::span crossings = stripe_index_.get_crossings(site);
  const auto first = std::ranges::lower_bound(crossings, begin, {}, get_time);
  return {first, std::ranges::upper_bound(first, crossings.end(), end, {}, get_time)};
}

std::vector<Route> ObservationTable::list_unaffected_routes(const Population& population,
                                                            Picoseconds begin,
                                                            Picoseconds end) const {
  const SiteId site = components_.get_site(population.component);
  const PlaneMask planes = components_.get_planes(population.component);
  std::vector<Route> routes;
  for (const StripeIndex::Crossing crossing : find_crossings(site, begin, end)) {
    const LoggedStripe& stripe = log_.stripes[crossing.stripe_index];
    routes.insert(routes.end(),
                  crossing.count * std::popcount(stripe.unaffected[population.signal] & planes),
                  stripe.route);
  }
  return routes;
}

std::vector<double> ObservationTable::count_logged_packets(SiteId site, Picoseconds begin,
                                                           Picoseconds end) const {
  std::vector<double> counts(scenario_.fabric.plane_count);
  for (const StripeIndex::Crossing crossing : find_crossings(site, begin, end)) {
    // Every data packet shows the absence of a reported signal.
    visit_planes(log_.stripes[crossing.stripe_index].unaffected[Signal::kReportedLate],
                 [&](std::uint32_t plane) { ++counts[plane]; });
  }
  return counts;
}

Picoseconds ObservationTable::get_flight_time() const {
  const FabricConfig& fabric = scenario_.fabric;
  return (fabric.get_unloaded_round_trip() +
          fabric.get_min_rate().compute_serialization_delay(fabric.port_buffer_size)) /
             2 +
         2 * scenario_.hardware.fabric_link_delay_spread;
}

double ObservationTable::estimate_nominal_count(const Population& population, EventId id) const {
  // Traffic can stop because of the fault, so this takes the busiest of the last few windows.
  constexpr int kWindowCount = 3;
  const Picoseconds window = 2 * scenario_.fabric.get_unloaded_round_trip();
  std::uint32_t stripe_count = 1;
  std::uint32_t end = stripe_times_.count_before(times_[id]);
  for (int index = 1; index <= kWindowCount; ++index) {
    const std::uint32_t begin = stripe_times_.count_before(times_[id] - index * window);
    stripe_count = std::max(stripe_count, std::exchange(end, begin) - begin);
  }
  return estimate_total(population) / (population.sides == kBothSides ? 1 : 2) *
         static_cast<double>(stripe_count) /
         std::max(static_cast<double>(log_.stripes.size()), 1.0);
}

double ObservationTable::estimate_count_before(ComponentId id, Picoseconds time) const {
  const std::uint32_t stripe_count = stripe_times_.count_before(time);
  return estimate_total({id, Signal::kReportedLost, kBothSides}) *
         static_cast<double>(stripe_count) /
         std::max(static_cast<double>(log_.stripes.size()), 1.0);
}

double ObservationTable::count_duplicates(ComponentId id) const {
  return duplicate_counts_.empty() ? 0.0 : duplicate_counts_[id];
}

}  // namespace spray::suspects
