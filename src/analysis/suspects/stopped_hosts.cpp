#include "analysis/suspects/stopped_hosts.hpp"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "analysis/suspects/model_search.hpp"

namespace spray::suspects {
namespace {

constexpr std::size_t kMinStopEventCount = 8;
constexpr int kMinStopRoundTripCount = 2;

struct Loss {
  Picoseconds time;
  Picoseconds arrival_time;  // In an empty fabric.
  std::uint32_t plane;
};

// Of one host's logged packets, ascending.
struct HostTimes {
  std::vector<Loss> losses;             // Of packets to it.
  std::vector<Picoseconds> activities;  // Its departures, and those of the packets that reached it.
  // The same at its ports, each with whether it is an arrival.
  std::vector<std::pair<Picoseconds, bool>> port_activities;
};

// The time between two activities of a host, in which packets to it were lost.
struct Silence {
  std::uint32_t host;
  Interval interval;
  PlaneMask planes;                   // Of its losses.
  std::span<const Loss> late_losses;  // Over a flight time after its begin.
};

void add_silences(std::uint32_t host, const HostTimes& times, Picoseconds flight_time,
                  std::vector<Silence>& silences) {
  for (std::span losses = times.losses; !losses.empty();) {
    const auto next = std::ranges::upper_bound(times.activities, losses[0].time + flight_time);
    const Picoseconds begin = next == times.activities.begin() ? -flight_time : next[-1];
    const Picoseconds end = next == times.activities.end() ? kNever : *next;
    const std::span own_losses(
        losses.begin(), std::ranges::lower_bound(losses, end - flight_time, {}, &Loss::time));
    PlaneMask planes = 0;
    for (const Loss& loss : own_losses) {
      planes |= PlaneMask{1} << loss.plane;
    }
    silences.push_back({host,
                        {begin, end, own_losses.size()},
                        planes,
                        {std::ranges::lower_bound(own_losses, begin + flight_time, {}, &Loss::time),
                         own_losses.end()}});
    losses = losses.subspan(own_losses.size());
  }
}

// Whether the silence is a stop by itself. An idle host is silent too, while the probes of a dead
// route to it are lost, but those are in that route's plane.
bool is_stop(const Topology& topology, const Silence& silence) {
  const FabricConfig& fabric = topology.get_config();
  PlaneMask planes = 0;
  for (std::uint32_t index = 0; index < fabric.nics_per_host; ++index) {
    planes |= topology.get_location(silence.host * fabric.nics_per_host + index).plane_mask;
  }
  const std::span<const Loss> losses = silence.late_losses;
  return silence.planes == planes && losses.size() >= kMinStopEventCount &&
         losses.back().time - losses.front().time >=
             kMinStopRoundTripCount * fabric.get_unloaded_round_trip();
}

// A host stops sending and receiving at once. Behind a failed switch, it sends for another round
// trip while the packets to it are lost. Returns the long silences that begin like a stop.
std::vector<Interval> list_abrupt_silences(const FabricConfig& fabric, const HostTimes& times,
                                           Picoseconds flight_time) {
  const Picoseconds round_trip = fabric.get_unloaded_round_trip(Distance::kPod);
  std::vector<Interval> silences;
  Picoseconds begin{0};
  Picoseconds arrival_time{0};
  const auto end_silence = [&](Picoseconds end) {
    if (end < begin + kMinStopRoundTripCount * round_trip) {
      return;
    }
    const auto loss =
        std::ranges::lower_bound(times.losses, arrival_time - flight_time, {}, &Loss::time);
    if (loss != times.losses.end() &&
        begin <= std::max(arrival_time, loss->arrival_time) + round_trip / 2) {
      silences.push_back({begin, end, 0});
    }
  };
  for (const auto& [time, is_arrival] : times.port_activities) {
    end_silence(time);
    begin = time;
    arrival_time = is_arrival ? time : arrival_time;
  }
  end_silence(kNever);
  return silences;
}

Picoseconds compute_transit_time(const Topology& topology, const Route& route) {
  return topology.get_config().get_unloaded_round_trip(
             topology.get_distance(route.source, route.destination)) /
         2;
}

}  // namespace

StoppedHosts::StoppedHosts(const ObservationTable& table) : table_(table) {
  const Topology& topology = table.get_components().get_topology();
  const FabricConfig& fabric = topology.get_config();
  std::vector<HostTimes> hosts(fabric.get_nic_count() / fabric.nics_per_host);
  for (const Event& event : table.get_events()) {
    if (event.signal == Signal::kLost && !event.is_corrupt) {
      hosts[event.route.destination / fabric.nics_per_host].losses.push_back(
          {event.time, event.time + compute_transit_time(topology, event.route), event.plane});
    }
  }
  const std::size_t min_loss_count = table.is_sampled() ? kMinStopEventCount : 1;
  const auto has_losses = [&](const HostTimes& times) {
    return times.losses.size() >= min_loss_count;
  };
  if (std::ranges::count_if(hosts, has_losses) < 2) {
    return;
  }
  for (const LoggedStripe& stripe : table.get_stripes()) {
    if (HostTimes& times = hosts[stripe.route.source / fabric.nics_per_host]; has_losses(times)) {
      times.activities.push_back(stripe.time);
      times.port_activities.emplace_back(stripe.time, false);
    }
    if (HostTimes& times = hosts[stripe.route.destination / fabric.nics_per_host];
        has_losses(times) && stripe.unaffected[Signal::kLost] != 0) {
      times.activities.push_back(stripe.time);
      times.port_activities.emplace_back(stripe.time + std::chrono::nanoseconds{stripe.delay_ns},
                                         true);
    }
  }
  std::vector<Silence> silences;
  for (std::uint32_t host = 0; host < hosts.size(); ++host) {
    if (!has_losses(hosts[host])) {
      continue;
    }
    add_silences(host, hosts[host], table.get_flight_time(), silences);
    // The gaps in a sampled log are no silences.
    if (!table.is_sampled()) {
      std::ranges::sort(hosts[host].port_activities);
      abrupt_silences_[get_host(host * fabric.nics_per_host)] =
          list_abrupt_silences(fabric, hosts[host], table.get_flight_time());
    }
  }
  // A host whose senders have stopped too has only the losses of its first flight time. It counts
  // if it is silent throughout the late losses of another.
  std::map<Picoseconds, Picoseconds> min_ends;  // Of the late losses that begin at or after a time.
  for (const Silence& silence : silences) {
    if (is_stop(topology, silence)) {
      Picoseconds& end = min_ends.try_emplace(silence.late_losses[0].time, kNever).first->second;
      end = std::min(end, silence.late_losses.back().time);
    }
  }
  for (Picoseconds end = kNever; auto& entry : min_ends | std::views::reverse) {
    entry.second = end = std::min(end, entry.second);
  }
  std::vector<double> loss_counts(hosts.size());
  for (const auto& [host, interval, planes, losses] : silences) {
    if (const auto entry = min_ends.lower_bound(interval.begin);
        entry != min_ends.end() && entry->second < interval.end) {
      stops_[get_host(host * fabric.nics_per_host)].push_back(interval);
      loss_counts[host] += static_cast<double>(interval.event_count);
    }
  }
  if (std::ranges::max(loss_counts) >=
      kMinCoveredShare * std::reduce(loss_counts.begin(), loss_counts.end())) {
    stops_.clear();
  }
}

ComponentId StoppedHosts::get_host(NicId nic) const {
  return table_.get_components().get_id(table_.get_components().get_host_site(nic));
}

bool StoppedHosts::is_covered(const HostIntervals& intervals, EventId id) const {
  const Event& event = table_.get_events()[id];
  const auto entry = intervals.find(get_host(event.route.destination));
  return (event.signal == Signal::kLost || event.signal == Signal::kReportedLost) &&
         entry != intervals.end() && std::ranges::any_of(entry->second, [&](const Interval& stop) {
           return stop.begin - table_.get_flight_time() <= event.time && event.time <= stop.end;
         });
}

bool StoppedHosts::covers_events(std::span<const EventId> events) const {
  const auto count =
      std::ranges::count_if(events, [&](EventId id) { return is_covered(stops_, id); });
  return static_cast<double>(count) >= kMinCoveredShare * static_cast<double>(events.size());
}

std::vector<ComponentId> StoppedHosts::list_silent_hosts(ComponentId component,
                                                         std::span<const EventId> events) const {
  const ComponentIndex& components = table_.get_components();
  std::map<ComponentId, double> counts;
  double total_count = 0.0;
  for (const EventId id : events) {
    if (is_covered(abrupt_silences_, id)) {
      ++counts[get_host(table_.get_events()[id].route.destination)];
      ++total_count;
    }
  }
  std::vector<ComponentId> hosts;
  for (const auto& [host, count] : counts) {
    if (host == component || components.contains(host, component)) {
      return {};
    }
    hosts.push_back(host);
  }
  std::ranges::stable_sort(hosts, std::greater{}, [&](ComponentId id) { return counts.at(id); });
  return hosts.size() > 1 && total_count >= kMinCoveredShare * static_cast<double>(events.size())
             ? hosts
             : std::vector<ComponentId>();
}

}  // namespace spray::suspects
