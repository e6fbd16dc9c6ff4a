#pragma once

#include <cstdint>
#include <span>
#include <unordered_map>
#include <vector>

#include "analysis/suspects/link_counters.hpp"
#include "analysis/suspects/log_join.hpp"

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

// All that the model is fitted to: the events, and the packets that had none. Thread-safe.
class ObservationTable {
 public:
  // The arguments must outlive the table. It reads no fault from `scenario`.
  ObservationTable(const Scenario& scenario, const Topology& topology, const Evidence& evidence,
                   std::uint32_t thread_count);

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
  // Calls `visit(component, event)` for each component on the route of event `id`.
  void visit_components(EventId id, auto visit) const {
    std::uint32_t index = exposure_offsets_[id];
    components_.visit_components(
        log_.events[id].route, log_.events[id].plane, [&](ComponentId component, SideMask sides) {
          visit(component, ComponentEvent{id, index & (UINT32_MAX >> 2), sides & 3U});
          index += components_.is_link_component(component) ? 2 : 1;
        });
  }
  // With `is_one_way`, which requires a link, of the packets in the event's direction.
  [[nodiscard]] const Exposure& get_exposure(ComponentEvent event, bool is_one_way) const {
    return exposures_[event.exposure_index + (is_one_way ? 1 : 0)];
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
  class PacketCounter;

  void add_port_events(const Evidence& evidence);
  // `down_ports` has the planes with a kPortDown event, by NIC.
  void count_down_ports(const std::unordered_map<NicId, PlaneMask>& down_ports);
  void set_windows();
  void set_exposures(Signal signal);
  // `counter` has passed all stripes.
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
  // By event, then by component on its route. A link has a second one for the event's direction.
  std::vector<Exposure> exposures_;
  std::vector<std::uint32_t> exposure_offsets_;  // By event.
  BySignal<double> total_exposures_{};
  // By component, for the signal kPortDown and then kPortSlow: the traffic of the ports that had
  // it.
  std::array<std::unordered_map<ComponentId, double>, 2> signalling_traffic_;
  // By component: its ports with a kPortDown event, less the others of its NICs that are in use.
  std::unordered_map<ComponentId, std::int64_t> down_port_excesses_;
  std::unordered_map<ComponentId, double> duplicate_counts_;
};

}  // namespace spray::suspects
