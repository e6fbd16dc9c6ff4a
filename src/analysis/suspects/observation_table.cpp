#include "analysis/suspects/observation_table.hpp"

#include <algorithm>
#include <bit>
#include <numeric>
#include <tuple>

#include "analysis/suspects/reported_events.hpp"

namespace spray::suspects {
namespace {

// This share follows the signal's own events, which can be reported when nothing is being sent.
constexpr double kEventClockShare = 0.1;

std::size_t get_port_index(Signal signal) { return signal == Signal::kPortDown ? 0 : 1; }

}  // namespace

// Counts the unaffected packets of a population in a growing prefix of the stripes.
class ObservationTable::StripeCounter {
 public:
  StripeCounter(const ObservationTable& table, const Population& population)
      : stripes_(table.log_.stripes),
        signal_(population.signal),
        planes_(table.components_.get_planes(population.component)),
        // A port's state shows in the packets that it sends.
        sides_(is_port_signal(signal_) ? kSourceSide : population.sides) {
    const SiteId site = table.components_.get_site(population.component);
    entries_ = std::span(table.site_entries_)
                   .first(table.site_offsets_[site + 1])
                   .subspan(table.site_offsets_[site]);
    if (entries_.size() > kMinSummedEntryCount) {
      block_sums_ = &table.block_sums_[std::uint64_t{population.component} << 16 |
                                       static_cast<std::uint64_t>(signal_) << 8 | sides_];
      if (block_sums_->empty()) {
        for (std::size_t end = 0; end <= entries_.size(); end += kBlockSize) {
          block_sums_->push_back(add_entries(end));
        }
        position_ = count_ = 0;
      }
    }
  }

  // `stripe_count` must not decrease between calls.
  double count_packets(std::size_t stripe_count) {
    const auto is_before = [&](const SiteEntry& entry) {
      return entry.stripe_index < stripe_count;
    };
    std::span<const SiteEntry> rest = entries_.subspan(position_);
    if (rest.size() > kBlockSize && !is_before(rest[kBlockSize])) {
      rest = rest.first(kBlockSize);
    }
    const std::size_t end =
        position_ +
        static_cast<std::size_t>(std::ranges::partition_point(rest, is_before) - rest.begin());
    if (block_sums_ != nullptr && end / kBlockSize > position_ / kBlockSize) {
      position_ = end - end % kBlockSize;
      count_ = (*block_sums_)[end / kBlockSize];
    }
    return add_entries(end);
  }

 private:
  static constexpr std::size_t kBlockSize = 16;
  static constexpr std::size_t kMinSummedEntryCount = 16 * kBlockSize;

  std::uint32_t add_entries(std::size_t end) {
    for (; position_ < end; ++position_) {
      if (const SiteEntry entry = entries_[position_]; (entry.sides & sides_) != 0) {
        count_ += std::popcount(stripes_[entry.stripe_index].unaffected[signal_] & planes_);
      }
    }
    return count_;
  }

  std::span<const LoggedStripe> stripes_;
  Signal signal_;
  PlaneMask planes_;
  SideMask sides_;
  std::span<const SiteEntry> entries_;
  std::vector<std::uint32_t>* block_sums_ = nullptr;
  std::size_t position_ = 0;
  std::uint32_t count_ = 0;
};

ObservationTable::ObservationTable(const Scenario& scenario, const Topology& topology,
                                   const Evidence& evidence)
    : scenario_(scenario),
      components_(scenario, topology),
      counters_(scenario, components_, evidence),
      log_(join_logs(scenario, components_, counters_, evidence)) {
  add_port_events(evidence);
  if (log_.periods.data > 1) {
    std::ranges::copy(list_reported_events(components_, evidence), std::back_inserter(log_.events));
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
  index_stripes();
  set_windows();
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

void ObservationTable::index_stripes() {
  site_offsets_.assign(components_.get_site_count() + 2, 0);
  for (const LoggedStripe& stripe : log_.stripes) {
    components_.visit_sites(stripe.route, [&](SiteId site, SideMask /*sides*/) {
      site_offsets_[site + 2] += components_.count_crossings(site, stripe.route);
    });
  }
  std::partial_sum(site_offsets_.begin(), site_offsets_.end(), site_offsets_.begin());
  site_entries_.resize(site_offsets_.back());
  for (std::uint32_t index = 0; index < log_.stripes.size(); ++index) {
    components_.visit_sites(log_.stripes[index].route, [&](SiteId site, SideMask sides) {
      for (int count = components_.count_crossings(site, log_.stripes[index].route); count != 0;
           --count) {
        site_entries_[site_offsets_[site + 1]++] = {index & (UINT32_MAX >> 2), sides & 3U};
      }
    });
  }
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

Exposure ObservationTable::compute_exposure(const Population& population,
                                            std::span<const EventId> events) const {
  Exposure exposure;
  StripeCounter begin_counter(*this, population);
  StripeCounter end_counter = begin_counter;
  exposure.before.reserve(events.size());
  exposure.through.reserve(events.size());
  for (const EventId id : events) {
    exposure.before.push_back(begin_counter.count_packets(windows_[id].begin));
    exposure.through.push_back(end_counter.count_packets(windows_[id].end));
  }
  exposure.total = end_counter.count_packets(log_.stripes.size());
  if (!is_estimated(population.signal)) {
    return exposure;
  }
  const bool is_one_way = population.sides != kBothSides;
  const auto get_prior_count = [&](ComponentId id) {
    return prior_stripe_count_ * (components_.spans_planes(id) ? scenario_.fabric.plane_count : 1);
  };
  const double prior_count = get_prior_count(population.component) / (is_one_way ? 2 : 1);
  const double crossing_count =
      components_.get_site(population.component) == ComponentIndex::kFabricSite
          ? std::max(site_offsets_[1] / (static_cast<double>(log_.stripes.size()) + 1), 1.0)
          : 1.0;
  // Like estimate_total, a direction's share is that of all planes, which avoidance does not
  // change.
  const ComponentId reference =
      is_port_signal(population.signal)
          ? population.component
          : components_.get_id(components_.get_site(population.component));
  const auto count_logged_packets = [&](SideMask sides) {
    return StripeCounter(*this, {reference, population.signal, sides})
        .count_packets(log_.stripes.size());
  };
  const double reference_prior_count = get_prior_count(reference);
  const double share = is_one_way
                           ? (count_logged_packets(population.sides) + reference_prior_count / 2) /
                                 (count_logged_packets(kBothSides) + reference_prior_count)
                           : 1.0;
  const double total = crossing_count * estimate_total(population) * share;
  const double scale = total / (exposure.total + prior_count);
  const double clock_share = is_port_signal(population.signal) ? 0.0 : kEventClockShare;
  const auto estimate_count = [&](double count, std::uint32_t stripe_count, float rank) {
    const double run_share = stripe_count / std::max(static_cast<double>(log_.stripes.size()), 1.0);
    return (1 - clock_share) * scale * (count + prior_count * run_share) +
           clock_share * total * rank;
  };
  for (std::size_t index = 0; index < events.size(); ++index) {
    const EventWindow& window = windows_[events[index]];
    exposure.before[index] =
        estimate_count(exposure.before[index], window.begin, window.begin_rank);
    exposure.through[index] = estimate_count(exposure.through[index], window.end, window.end_rank);
  }
  exposure.total = total;
  return exposure;
}

Exposure ObservationTable::compute_inner_exposure(const Population& population,
                                                  std::span<const EventId> events) const {
  Exposure exposure;
  StripeCounter begin_counter(*this, population);
  StripeCounter end_counter = begin_counter;
  std::uint32_t begin = 0;
  for (const EventId id : events) {
    begin = std::max(begin, windows_[id].inner_begin);
    exposure.before.push_back(begin_counter.count_packets(begin));
    exposure.through.push_back(end_counter.count_packets(windows_[id].inner_end));
  }
  return exposure;
}

std::vector<Route> ObservationTable::list_unaffected_routes(const Population& population,
                                                            Picoseconds begin,
                                                            Picoseconds end) const {
  const SiteId site = components_.get_site(population.component);
  std::vector<Route> routes;
  for (std::uint32_t index = site_offsets_[site]; index < site_offsets_[site + 1]; ++index) {
    const LoggedStripe& stripe = log_.stripes[site_entries_[index].stripe_index];
    if (stripe.time >= begin && stripe.time <= end) {
      routes.insert(routes.end(),
                    std::popcount(stripe.unaffected[population.signal] &
                                  components_.get_planes(population.component)),
                    stripe.route);
    }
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

double ObservationTable::count_duplicates(ComponentId id) const {
  const auto entry = duplicate_counts_.find(id);
  return entry == duplicate_counts_.end() ? 0.0 : entry->second;
}

}  // namespace spray::suspects
