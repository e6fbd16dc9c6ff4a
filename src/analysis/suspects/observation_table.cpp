#include "analysis/suspects/observation_table.hpp"

#include <algorithm>
#include <bit>
#include <tuple>

#include "analysis/suspects/reported_events.hpp"
#include "base/parallel.hpp"

namespace spray::suspects {
namespace {

// This share follows the signal's own events, which can be reported when nothing is being sent.
constexpr double kEventClockShare = 0.1;

std::size_t get_port_index(Signal signal) { return signal == Signal::kPortDown ? 0 : 1; }

}  // namespace

// Counts the unaffected packets of every population of one signal in a growing prefix of the
// stripes.
class ObservationTable::PacketCounter {
 public:
  PacketCounter(const ObservationTable& table, Signal signal)
      : table_(table),
        signal_(signal),
        counts_(table.components_.get_id(table.components_.get_site_count())) {}

  void add_stripes(std::size_t end) {
    const ComponentIndex& components = table_.components_;
    for (; stripe_count_ < end; ++stripe_count_) {
      const LoggedStripe& stripe = table_.log_.stripes[stripe_count_];
      const PlaneMask planes = stripe.unaffected[signal_];
      if (planes == 0) {
        continue;
      }
      components.visit_sites(stripe.route, [&](SiteId site, SideMask sides) {
        const int count = components.count_crossings(site, stripe.route);
        counts_[components.get_id(site)][sides - 1] += count * std::popcount(planes);
        visit_planes(planes, [&](std::uint32_t plane) {
          counts_[components.get_id(site, plane)][sides - 1] += count;
        });
      });
    }
  }

  [[nodiscard]] std::uint32_t get_count(ComponentId id, SideMask sides) const {
    // A port's state shows in the packets that it sends.
    sides = is_port_signal(signal_) ? kSourceSide : sides;
    const auto [source_count, destination_count, both_count] = counts_[id];
    return ((sides & kSourceSide) != 0 ? source_count : 0) +
           ((sides & kDestinationSide) != 0 ? destination_count : 0) + both_count;
  }

 private:
  const ObservationTable& table_;
  Signal signal_;
  std::vector<std::array<std::uint32_t, kBothSides>> counts_;  // By component, then sides less 1.
  std::size_t stripe_count_ = 0;
};

ObservationTable::ObservationTable(const Scenario& scenario, const Topology& topology,
                                   const Evidence& evidence, std::uint32_t thread_count)
    : scenario_(scenario),
      components_(scenario, topology),
      counters_(scenario, components_, evidence),
      log_(join_logs(scenario, components_, evidence)) {
  add_port_events(evidence);
  if (log_.periods.data > 1) {
    std::ranges::copy(list_reported_events(components_, evidence, thread_count),
                      std::back_inserter(log_.events));
    duplicate_counts_ = suspects::count_duplicates(components_, evidence);
  }
  if (log_.events.empty()) {
    return;
  }
  std::ranges::sort(log_.events, {}, [](const Event& event) {
    return std::tie(event.signal, event.time, event.route.source, event.route.destination,
                    event.route.spine, event.plane, event.is_data, event.observation_time,
                    event.count, event.core_code);
  });
  set_windows();
  std::uint32_t exposure_count = 0;
  for (EventId id = 0; id < log_.events.size(); ++id) {
    exposure_offsets_.push_back(exposure_count);
    visit_components(id, [&](ComponentId component, ComponentEvent /*event*/) {
      exposure_count += components_.is_link_component(component) ? 2 : 1;
    });
  }
  exposures_.resize(exposure_count);
  run_in_parallel(kSignalCount, log_.events.size() < kMinParallelEventCount ? 1 : thread_count,
                  [&](std::size_t index) { set_exposures(static_cast<Signal>(index)); });
}

void ObservationTable::add_port_events(const Evidence& evidence) {
  std::array<std::unordered_map<NicId, PlaneMask>, 2> signalling_ports;
  for (const auto& [leaf, leaf_evidence] : evidence) {
    std::vector<std::pair<PortKey, PortEvents>> ports(leaf_evidence.ports.begin(),
                                                      leaf_evidence.ports.end());
    std::ranges::sort(ports, {}, &std::pair<PortKey, PortEvents>::first);
    for (const auto& [port, events] : ports) {
      const Signal signal = port.state == PortState::kDown ? Signal::kPortDown : Signal::kPortSlow;
      log_.events.push_back({.route = {port.nic, port.nic, kNoSpine},
                             .plane = static_cast<std::uint8_t>(port.plane),
                             .signal = signal,
                             .time = events.first_time,
                             .observation_time = events.first_time,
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
  for (const LoggedStripe& stripe : log_.stripes) {
    crossing_count += components_.count_crossings(ComponentIndex::kFabricSite, stripe.route);
  }
  mean_crossing_count_ =
      std::max(crossing_count / (static_cast<double>(log_.stripes.size()) + 1), 1.0);
  const auto count_before = [](const auto& entries, Picoseconds time) {
    return static_cast<std::uint32_t>(
        std::ranges::partition_point(entries,
                                     [&](const auto& entry) { return entry.time < time; }) -
        entries.begin());
  };
  for (const Event& event : log_.events) {
    // A loss is reported a while after its packet left, and a port's state lasts for a while.
    const Picoseconds begin = event.time - (is_reported_signal(event.signal) ? 2 : 0) * round_trip;
    const Picoseconds end =
        event.time + (is_port_signal(event.signal) ? round_trip : Picoseconds{1});
    const auto events = std::ranges::equal_range(log_.events, event.signal, {}, &Event::signal);
    const auto event_count = static_cast<float>(events.size());
    windows_.push_back(
        {count_before(log_.stripes, begin), count_before(log_.stripes, end),
         count_before(log_.stripes, begin + std::min(event.duration, get_flight_time())),
         count_before(log_.stripes, end - get_flight_time()),
         static_cast<float>(count_before(events, begin)) / event_count,
         static_cast<float>(count_before(events, end)) / event_count});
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
  const double logged_count = counter.get_count(component, sides);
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
    const ComponentId reference = components_.get_id(site);
    total *= (counter.get_count(reference, sides) + site_prior_count / 2) /
             (counter.get_count(reference, kBothSides) + site_prior_count);
    prior_count /= 2;
  }
  const double clock_share = is_port_signal(signal) ? 0.0 : kEventClockShare;
  const double weight = (1 - clock_share) * total / (logged_count + prior_count);
  return {total, weight,
          weight * prior_count / std::max(static_cast<double>(log_.stripes.size()), 1.0),
          clock_share * total};
}

void ObservationTable::set_exposures(Signal signal) {
  const auto events = std::ranges::equal_range(log_.events, signal, {}, &Event::signal);
  if (events.empty()) {
    return;
  }
  const auto first_id = static_cast<EventId>(events.begin() - log_.events.begin());
  const auto end_id = static_cast<EventId>(events.end() - log_.events.begin());
  const auto visit_exposures = [&](EventId id, auto visit) {
    visit_components(id, [&](ComponentId component, ComponentEvent event) {
      const bool is_host = components_.is_host(components_.get_site(component));
      visit(component, is_host ? kDestinationSide : kBothSides, exposures_[event.exposure_index]);
      if (components_.is_link_component(component)) {
        visit(component, event.sides, exposures_[event.exposure_index + 1]);
      }
    });
  };
  struct Query {
    std::uint32_t stripe_count;
    EventId id;
    float Exposure::*field;
  };
  std::vector<Query> queries;
  for (EventId id = first_id; id < end_id; ++id) {
    queries.push_back({windows_[id].begin, id, &Exposure::before});
    queries.push_back({windows_[id].end, id, &Exposure::through});
    if (!is_estimated(signal)) {
      queries.push_back({windows_[id].inner_begin, id, &Exposure::inner_before});
      queries.push_back({windows_[id].inner_end, id, &Exposure::inner_through});
    }
  }
  std::ranges::sort(queries, {}, &Query::stripe_count);
  PacketCounter counter(*this, signal);
  for (const Query& query : queries) {
    counter.add_stripes(query.stripe_count);
    visit_exposures(query.id, [&](ComponentId component, SideMask sides, Exposure& exposure) {
      exposure.*query.field = static_cast<float>(counter.get_count(component, sides));
    });
  }
  counter.add_stripes(log_.stripes.size());
  for (EventId id = first_id; id < end_id; ++id) {
    visit_exposures(id, [&](ComponentId component, SideMask sides, Exposure& exposure) {
      const ExposureScale scale = compute_scale({component, signal, sides}, counter);
      const EventWindow& window = windows_[id];
      exposure.before =
          static_cast<float>(scale.convert_count(exposure.before, window.begin, window.begin_rank));
      exposure.through =
          static_cast<float>(scale.convert_count(exposure.through, window.end, window.end_rank));
      exposure.total = static_cast<float>(scale.total);
    });
  }
  total_exposures_[signal] =
      compute_scale({components_.get_id(ComponentIndex::kFabricSite), signal, kBothSides}, counter)
          .total;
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
  std::vector<double> sums(components.size());
  double stripe_sum = 0.0;
  double rank_sum = 0.0;
  PacketCounter counter(*this, signal);
  for (const auto& [stripe_count, rank, sign] : edges) {
    counter.add_stripes(stripe_count);
    stripe_sum += sign * stripe_count;
    rank_sum += sign * rank;
    for (std::size_t index = 0; index < sums.size(); ++index) {
      sums[index] += sign * counter.get_count(components[index], kBothSides);
    }
  }
  counter.add_stripes(log_.stripes.size());
  for (std::size_t index = 0; index < sums.size(); ++index) {
    sums[index] = compute_scale({components[index], signal, kBothSides}, counter)
                      .convert_count(sums[index], stripe_sum, rank_sum);
  }
  return sums;
}

std::vector<Route> ObservationTable::list_unaffected_routes(const Population& population,
                                                            Picoseconds begin,
                                                            Picoseconds end) const {
  const SiteId site = components_.get_site(population.component);
  const PlaneMask planes = components_.get_planes(population.component);
  std::vector<Route> routes;
  for (auto stripe = std::ranges::lower_bound(log_.stripes, begin, {}, &LoggedStripe::time);
       stripe != log_.stripes.end() && stripe->time <= end; ++stripe) {
    components_.visit_sites(stripe->route, [&](SiteId other, SideMask /*sides*/) {
      if (other == site) {
        routes.insert(routes.end(),
                      components_.count_crossings(site, stripe->route) *
                          std::popcount(stripe->unaffected[population.signal] & planes),
                      stripe->route);
      }
    });
  }
  return routes;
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
  const auto count_stripes = [&](int window_count) {
    return std::ranges::lower_bound(log_.stripes, log_.events[id].time - window_count * window, {},
                                    &LoggedStripe::time) -
           log_.stripes.begin();
  };
  std::ptrdiff_t stripe_count = 1;
  for (int index = 0; index < kWindowCount; ++index) {
    stripe_count = std::max(stripe_count, count_stripes(index) - count_stripes(index + 1));
  }
  return estimate_total(population) / (population.sides == kBothSides ? 1 : 2) *
         static_cast<double>(stripe_count) /
         std::max(static_cast<double>(log_.stripes.size()), 1.0);
}

double ObservationTable::estimate_count_before(ComponentId id, Picoseconds time) const {
  const auto stripe_count =
      std::ranges::lower_bound(log_.stripes, time, {}, &LoggedStripe::time) - log_.stripes.begin();
  return estimate_total({id, Signal::kReportedLost, kBothSides}) *
         static_cast<double>(stripe_count) /
         std::max(static_cast<double>(log_.stripes.size()), 1.0);
}

double ObservationTable::count_duplicates(ComponentId id) const {
  const auto entry = duplicate_counts_.find(id);
  return entry == duplicate_counts_.end() ? 0.0 : entry->second;
}

}  // namespace spray::suspects
