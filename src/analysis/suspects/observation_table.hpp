#pragma once

#include <cstdint>
#include <span>
#include <unordered_map>
#include <vector>

#include "analysis/suspects/log_join.hpp"

namespace spray::suspects {

using EventId = std::uint32_t;

// The packets of one component that can show one signal.
struct Population {
  ComponentId component;
  Signal signal;
  SideMask sides;
};

// How many packets of a population show the absence of its signal.
struct Exposure {
  double total = 0.0;
  // For each of some events, those before it, and those up to and including it.
  std::vector<double> before;
  std::vector<double> through;
};

// All that the model is fitted to: the events, and the packets that had none.
class ObservationTable {
 public:
  // The arguments must outlive the table. It reads no fault from `scenario`.
  ObservationTable(const Scenario& scenario, const Topology& topology, const Evidence& evidence);

  [[nodiscard]] const ComponentIndex& get_components() const { return components_; }
  [[nodiscard]] const LinkCounters& get_counters() const { return counters_; }
  // By signal, then time.
  [[nodiscard]] std::span<const Event> get_events() const { return log_.events; }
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
  // `events` are ascending, and of the population's signal.
  [[nodiscard]] Exposure compute_exposure(const Population& population,
                                          std::span<const EventId> events) const;
  // The same for a counted population, but `before` includes the packets of a flight time after the
  // event, and `through` lacks those of one before it. Packets that leave together reach a
  // component at different times, so these show nothing about a fault that starts or ends at the
  // event.
  [[nodiscard]] Exposure compute_inner_exposure(const Population& population,
                                                std::span<const EventId> events) const;
  // The route of each logged packet of the population that left in [`begin`, `end`] and shows the
  // absence of its signal.
  [[nodiscard]] std::vector<Route> list_unaffected_routes(const Population& population,
                                                          Picoseconds begin, Picoseconds end) const;
  [[nodiscard]] Picoseconds get_flight_time() const;
  // The packets that the population would have had in the two round trips before the event, if no
  // sender had avoided it.
  [[nodiscard]] double estimate_nominal_count(const Population& population, EventId id) const;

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
  struct SiteEntry {
    std::uint32_t stripe_index : 30;
    std::uint32_t sides : 2;
  };
  class StripeCounter;

  void add_port_events(const Evidence& evidence);
  void index_stripes();
  void set_windows();
  [[nodiscard]] double estimate_total(const Population& population) const;

  const Scenario& scenario_;
  ComponentIndex components_;
  LinkCounters counters_;
  JoinedLog log_;
  std::vector<EventWindow> windows_;  // By event.
  // An estimated exposure is spread over time as the population's logged stripes are, and as if it
  // had one more in each window that has traffic, spread as those of the whole fabric.
  double prior_stripe_count_ = 1.0;
  // The stripes through each site, once for each crossing, in time order.
  std::vector<std::uint32_t> site_offsets_;
  std::vector<SiteEntry> site_entries_;
  // By component, for the signal kPortDown and then kPortSlow: the traffic of the ports that had
  // it.
  std::array<std::unordered_map<ComponentId, double>, 2> signalling_traffic_;
  std::unordered_map<ComponentId, double> duplicate_counts_;
  // StripeCounter's partial sums of each population that is large enough to need them.
  mutable std::unordered_map<std::uint64_t, std::vector<std::uint32_t>> block_sums_;
};

}  // namespace spray::suspects
