#pragma once

#include <span>
#include <vector>

#include "analysis/suspects/interval_search.hpp"

// The model. Each hypothesis gives every packet of its population its signal with one probability,
// in some intervals, independently of the others. Scores are logarithms of likelihood ratios.
namespace spray::suspects {

struct Interval {
  Picoseconds begin;
  Picoseconds end;  // Inclusive.
  std::size_t event_count;
};

struct Hypothesis {
  Population population{};
  double probability = 0.0;
  std::vector<Interval> intervals;
  std::vector<EventId> events;  // Those in the intervals, ascending.
  // The score of its unaffected packets and of its parameters, negated.
  double cost = 0.0;
  // Two parts of `cost`, as in IntervalSearch::Result.
  double interval_cost = 0.0;
  double size_cost = 0.0;
};

// An event on a component's routes.
struct ComponentEvent {
  EventId id;
  SideMask sides;
};

// The probability of each event under some hypotheses.
class Likelihood {
 public:
  // `table` must outlive it. It starts without hypotheses.
  explicit Likelihood(const ObservationTable& table);

  // These return the change of the score.
  double add_hypothesis(const Hypothesis& hypothesis);
  double remove_hypothesis(const Hypothesis& hypothesis);

  // The probability that no hypothesis causes the event.
  [[nodiscard]] double get_survival(EventId id) const { return survivals_[id]; }
  // That `hypothesis` does not, if the event is in its intervals.
  [[nodiscard]] double get_survival(const Hypothesis& hypothesis, EventId id) const;
  void set_survival(EventId id, double survival) { survivals_[id] = survival; }
  // The most that any hypothesis can gain from the event.
  [[nodiscard]] double compute_max_gain(EventId id) const;
  // Of the event and its survival.
  [[nodiscard]] std::uint64_t hash_event(EventId id) const;

  struct Fit {
    double gain = 0.0;
    std::vector<Hypothesis> hypotheses;
  };
  // The hypotheses on `component` that would raise the score most, given its ascending `events`.
  // With `extends_fault`, the model has a fault of the component. Leaves the likelihood as it was.
  [[nodiscard]] Fit fit_component(ComponentId component, std::span<const ComponentEvent> events,
                                  bool extends_fault);
  // The gain of that fit. A search asks for most of them several times, so they are cached.
  [[nodiscard]] double compute_gain(ComponentId component, std::span<const ComponentEvent> events,
                                    bool extends_fault);

 private:
  struct CachedValue {
    std::uint64_t key = 0;
    double value = 0.0;
  };

  [[nodiscard]] double get_probability(EventId id) const;
  [[nodiscard]] int count_crossings(const Population& population, EventId id) const;
  // These return at most one hypothesis.
  [[nodiscard]] Fit fit_population(const Population& population, std::span<const EventId> events,
                                   bool extends_fault) const;
  [[nodiscard]] Fit fit_signal(ComponentId component, std::span<const ComponentEvent> events,
                               bool extends_fault) const;

  const ObservationTable& table_;
  BySignal<double> background_{};  // The probability of a signal that has no cause in the model.
  std::vector<double> survivals_;  // By event.
  mutable std::vector<CachedValue> max_gains_;  // By event. The key is its survival.
  std::vector<CachedValue> gains_;  // Direct-mapped. The key is a hash of the fit's inputs.
  mutable LogCache logs_;
};

}  // namespace spray::suspects
