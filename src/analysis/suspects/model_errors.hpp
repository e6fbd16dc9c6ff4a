#pragma once

#include <map>
#include <vector>

#include "analysis/suspects/model_search.hpp"

namespace spray::suspects {

// A fault's events begin and end at different times on its routes, at different rates, and with
// other signals too. The model then has further components for the rest. This bounds what each
// fault of a model can explain if all those errors are in its favor.
class ModelErrors {
 public:
  // The arguments must outlive it.
  ModelErrors(const Scenario& scenario, const ObservationTable& table, const Model& model,
              std::uint32_t thread_count);

  // The least probability that no fault that is better established than `component` causes the
  // event. While it lasts, a link's outage is better established than a switch's or plane's fault.
  [[nodiscard]] double bound_survival(ComponentId component, EventId id) const;

  // Whether nearly all `events` cross a set of links among which entropy labels select, and that
  // set has such events on other routes too. Some senders can keep meeting its faulty link while
  // all others avoid it, so their rates are no evidence for `component`.
  [[nodiscard]] bool is_behind_pooled_faults(ComponentId component,
                                             std::span<const Hypothesis> hypotheses) const;

  // Whether nearly all events of `hypotheses` are on routes through other faults with such events,
  // which have some off the routes of `component`.
  [[nodiscard]] bool is_behind_other_faults(ComponentId component,
                                            std::span<const Hypothesis> hypotheses) const;

 private:
  // One hypothesis.
  struct Influence {
    const Hypothesis* hypothesis;
    bool is_fault;
    Picoseconds duration;  // After each of its intervals.
    BySignal<double> survivals;
  };
  // The time from the first event of an outage until a logged packet crosses the link again.
  struct Downtime {
    SideMask sides;
    Picoseconds begin;
    Picoseconds min_end;  // An earlier packet can have crossed the link before the last event.
    Picoseconds end = kNever;
  };
  struct Finding {
    double weight = 0.0;  // Its events, or more if it is certain for other reasons.
    std::vector<Influence> influences;
    std::vector<Downtime> downtimes;  // Only of a link that had an outage.
  };

  [[nodiscard]] Finding make_finding(const Scenario& scenario, ComponentId component,
                                     std::span<const Hypothesis> hypotheses) const;
  void add_downtimes(const Hypothesis& outage, std::vector<Downtime>& downtimes) const;
  void set_downtime_ends();

  const ObservationTable& table_;
  std::uint32_t plane_count_;
  Picoseconds blur_time_;  // The most by which an event's time differs from that of its cause.
  std::map<ComponentId, Finding> findings_;
};

}  // namespace spray::suspects
