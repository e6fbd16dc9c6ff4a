#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <unordered_map>
#include <utility>
#include <vector>

#include "analysis/suspects/link_counters.hpp"
#include "analysis/suspects/log_join.hpp"
#include "analysis/suspects/packet_counter.hpp"
#include "analysis/suspects/time_index.hpp"
#include "base/prefetch.hpp"

namespace spray::suspects {

using EventId = std::uint32_t;

// The work on fewer events does not repay threads.
inline constexpr std::size_t kMinParallelEventCount = 1000;

// The packets of one component that can show one signal.
struct Population {
  ComponentId component;
  Signal signal;
  SideMask sides;
};

// How many packets of a population show the absence of its signal, relative to one of its events.
struct Exposure {
  float before;
  float through;  // Up to and including the event.
  // Of a counted population. The first includes the packets of a flight time after the event, and
  // the second lacks those of one before it. Packets that leave together reach a component at
  // different times, so those show nothing about a fault that starts or ends at the event.
  float inner_before;
  float inner_through;
  float total;
};

// An event on a component's routes.
struct ComponentEvent {
  EventId id;
  std::uint32_t exposure_index : 30;
  std::uint32_t sides : 2;
};

// A component on the route of an event.
struct RouteComponent {
  std::uint32_t slot;  // Its index among the components that have events.
  std::uint32_t exposure_index : 30;
  std::uint32_t sides : 2;

  [[nodiscard]] ComponentEvent make_event(EventId id) const { return {id, exposure_index, sides}; }
};

// All that the model is fitted to: the events, and the packets that had none. Thread-safe.
class ObservationTable {
 public:
  // The arguments must outlive the table. It reads no fault from `scenario`.
  ObservationTable(const Scenario& scenario, const Topology& topology, const Evidence& evidence,
                   std::uint32_t thread_count);

  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] const ComponentIndex& get_components() const { return components_; }
  [[nodiscard]] const LinkCounters& get_counters() const { return counters_; }
  // By signal, then time.
  [[nodiscard]] std::span<const Event> get_events() const { return log_.events; }
  // By time.
  [[nodiscard]] std::span<const LoggedStripe> get_stripes() const { return log_.stripes; }
  [[nodiscard]] double get_excused_count(Signal signal) const {
    return log_.excused_counts[signal];
  }
  // Sent data stripes for each logged one.
  [[nodiscard]] double get_logging_period() const { return log_.periods.data; }
  [[nodiscard]] bool is_sampled() const { return log_.periods.data > 1; }
  // Whether the exposures of `signal` are estimated, and not counted.
  [[nodiscard]] bool is_estimated(Signal signal) const {
    return is_reported_signal(signal) || (is_port_signal(signal) && log_.periods.data > 1);
  }
  // Copies of two fields of each event, which the fits read at random.
  [[nodiscard]] Picoseconds get_time(EventId id) const { return times_[id]; }
  [[nodiscard]] Signal get_signal(EventId id) const { return signals_[id]; }
  // In the order of ComponentIndex::visit_components.
  [[nodiscard]] std::span<const RouteComponent> get_route_components(EventId id) const {
    return {route_components_.data() + route_offsets_[id],
            route_components_.data() + route_offsets_[id + 1]};
  }
  [[nodiscard]] std::size_t get_slot_count() const { return slot_components_.size(); }
  [[nodiscard]] ComponentId get_slot_component(std::uint32_t slot) const {
    return slot_components_[slot];
  }
  // Those of `events` that are on the routes of `component`.
  [[nodiscard]] std::vector<ComponentEvent> select_events(ComponentId component,
                                                          std::span<const EventId> events) const;
  // Calls `visit` with the part of the ascending `events` that has each signal.
  void visit_signals(std::span<const ComponentEvent> events, auto visit) const {
    const auto get_event_signal = [&](const ComponentEvent& event) { return signals_[event.id]; };
    for (auto begin = events.begin(); begin != events.end();) {
      const auto end = std::ranges::upper_bound(begin, events.end(), get_event_signal(*begin), {},
                                                get_event_signal);
      visit(std::span(std::exchange(begin, end), end));
    }
  }
  // With `is_one_way`, which requires a link, of the packets in the event's direction.
  [[nodiscard]] const Exposure& get_exposure(ComponentEvent event, bool is_one_way) const {
    return exposures_[event.exposure_index + (is_one_way ? 1 : 0)];
  }
  void prefetch_event(ComponentEvent event) const {
    prefetch_line(&times_[event.id]);
    prefetch_line(&exposures_[event.exposure_index]);
  }
  // The exposure of the whole fabric to a signal that has events.
  [[nodiscard]] double get_total_exposure(Signal signal) const { return total_exposures_[signal]; }
  // By component: its exposure to `signal` from the first to the second event of each of the
  // ascending `ranges`.
  [[nodiscard]] std::vector<double> sum_exposures(
      Signal signal, std::span<const ComponentId> components,
      std::span<const std::pair<EventId, EventId>> ranges) const;
  // The route of each logged packet of the population that left in [`begin`, `end`] and shows the
  // absence of its signal.
  [[nodiscard]] std::vector<Route> list_unaffected_routes(const Population& population,
                                                          Picoseconds begin, Picoseconds end) const;
  // By plane, the logged data packets that crossed `site` and left in [`begin`, `end`].
  [[nodiscard]] std::vector<double> count_logged_packets(SiteId site, Picoseconds begin,
                                                         Picoseconds end) const;
  [[nodiscard]] Picoseconds get_flight_time() const;
  // The packets that the population would have had in the two round trips before the event, if no
  // sender had avoided it.
  [[nodiscard]] double estimate_nominal_count(const Population& population, EventId id) const;
  // The same for all of the component's packets before `time`.
  [[nodiscard]] double estimate_count_before(ComponentId id, Picoseconds time) const;

  // Whether most of the component's ports that are in use signalled no outage. All would have
  // signalled its own, even at a time without traffic.
  [[nodiscard]] bool has_mostly_working_ports(ComponentId id) const;

  // On routes through the component, if the logs are a sample.
  [[nodiscard]] double count_duplicates(ComponentId id) const;

 private:
  // The stripes that are in an event's time window, and the shares of the run up to its ends.
  struct EventWindow {
    std::uint32_t begin;
    std::uint32_t end;
    std::uint32_t inner_begin;
    std::uint32_t inner_end;
    float begin_rank;  // Of the events of its signal.
    float end_rank;
  };
  struct SlotEvents {
    std::vector<ComponentEvent> events;  // By slot, then id.
    std::vector<std::uint32_t> offsets;  // By slot, into `events`.
  };
  // Converts a count of logged packets to an exposure.
  struct ExposureScale {
    double total;
    double count_weight = 1.0;
    double stripe_weight = 0.0;
    double rank_weight = 0.0;

    [[nodiscard]] double convert_count(double count, double stripe_count, double rank) const {
      return count_weight * count + stripe_weight * stripe_count + rank_weight * rank;
    }
  };

  // By the stripes that left in [`begin`, `end`].
  [[nodiscard]] std::span<const StripeIndex::Crossing> find_crossings(SiteId site,
                                                                      Picoseconds begin,
                                                                      Picoseconds end) const;
  void add_port_events(const Evidence& evidence);
  // `down_ports` has the planes with a kPortDown event, by NIC.
  void count_down_ports(const std::unordered_map<NicId, PlaneMask>& down_ports);
  void set_windows();
  SlotEvents index_components();
  void set_all_exposures(const SlotEvents& slot_events, std::uint32_t thread_count);
  // `events` are all of `component` with one signal.
  void set_exposures(ComponentId component, std::span<const ComponentEvent> events,
                     PacketCounter& counter);
  // `counter` has counted the population's component and signal.
  [[nodiscard]] ExposureScale compute_scale(const Population& population,
                                            const PacketCounter& counter) const;
  [[nodiscard]] double estimate_total(const Population& population) const;

  const Scenario& scenario_;
  ComponentIndex components_;
  LinkCounters counters_;
  JoinedLog log_;
  std::vector<EventWindow> windows_;  // By event.
  // An estimated exposure is spread over time as the population's logged stripes are, and as if it
  // had one more in each window that has traffic, spread as those of the whole fabric.
  double prior_stripe_count_ = 1.0;
  double mean_crossing_count_ = 1.0;  // Of the fabric, by a logged stripe.
  StripeIndex stripe_index_;
  TimeIndex stripe_times_;
  std::vector<Picoseconds> times_;                // By event.
  std::vector<Signal> signals_;                   // By event.
  std::vector<RouteComponent> route_components_;  // Of all events.
  std::vector<std::uint32_t> route_offsets_;      // By event, into `route_components_`.
  std::vector<ComponentId> slot_components_;      // Ascending.
  // By slot, then by event. A link has a second one for the event's direction.
  std::unique_ptr<Exposure[]> exposures_;  // NOLINT(*-c-arrays)
  BySignal<double> total_exposures_{};
  // By component, for the signal kPortDown and then kPortSlow: the traffic of the ports that had
  // it.
  std::array<std::unordered_map<ComponentId, double>, 2> signalling_traffic_;
  // By component: its ports with a kPortDown event, less the others of its NICs that are in use.
  std::unordered_map<ComponentId, std::int64_t> down_port_excesses_;
  std::vector<double> duplicate_counts_;  // By component, or empty.
};

}  // namespace spray::suspects
