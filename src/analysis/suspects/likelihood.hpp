#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "analysis/suspects/interval_search.hpp"
#include "base/parallel.hpp"

// The model. Each hypothesis gives every packet of its population its signal with one probability,
// in some intervals, independently of the others. Scores are logarithms of likelihood ratios.
namespace spray::suspects {

// No hypothesis costs less, so events that cannot gain this need no fit.
inline constexpr double kMinHypothesisCost = 3.0;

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

// The probability of each event under some hypotheses.
class Likelihood {
 public:
  // `table` must outlive it. It starts without hypotheses.
  Likelihood(const ObservationTable& table, std::uint32_t thread_count);

  // Calls `run_task(index, likelihood)` for each index below `count`, on the idle threads too if
  // `event_count` repays them. A task gets this likelihood or a copy, and must leave it as it was.
  // It can call run_tasks itself.
  void run_tasks(std::size_t count, std::size_t event_count,
                 const std::function<void(std::size_t, Likelihood&)>& run_task);
  [[nodiscard]] bool uses_threads(std::size_t event_count) const;
  // Shared by the copies.
  [[nodiscard]] ThreadBudget& get_threads() const { return *threads_; }

  // Restores the survivals of some events at the end of its scope.
  class Restorer {
   public:
    Restorer(Likelihood& likelihood, std::span<const EventId> events);
    Restorer(const Restorer&) = delete;
    Restorer& operator=(const Restorer&) = delete;
    ~Restorer();

   private:
    Likelihood* likelihood_;
    std::vector<std::pair<EventId, double>> survivals_;
  };

  // What a model pays to have the component: the choice of one among those of its kind.
  [[nodiscard]] double compute_component_cost(ComponentId component) const;
  // By ComponentIndex::get_kind, what is subtracted from that.
  using Discounts = std::array<double, ComponentIndex::kKindCount>;
  [[nodiscard]] const Discounts& get_discounts() const { return discounts_; }
  void set_discounts(const Discounts& discounts) { discounts_ = discounts; }

  // These return the change of the score.
  double add_hypothesis(const Hypothesis& hypothesis);
  double remove_hypothesis(const Hypothesis& hypothesis);

  // The probability that no hypothesis causes the event.
  [[nodiscard]] double get_survival(EventId id) const { return states_[id].survival; }
  // That `hypothesis` does not, if the event is in its intervals.
  [[nodiscard]] double get_survival(const Hypothesis& hypothesis, EventId id) const;
  void set_survival(EventId id, double survival);
  // The most that any hypothesis can gain from the event.
  [[nodiscard]] double get_max_gain(EventId id) const { return states_[id].max_gain; }
  void prefetch_event(ComponentEvent event) const {
    prefetch_line(&states_[event.id]);
    table_.prefetch_event(event);
  }
  // Of the event and its survival.
  [[nodiscard]] std::uint64_t hash_event(EventId id) const;

  struct Fit {
    double gain = 0.0;
    std::vector<Hypothesis> hypotheses;
  };
  // The hypotheses on `component` that would raise the score most, given its ascending `events`.
  // With `extends_fault`, the model has a fault of the component.
  [[nodiscard]] Fit fit_component(ComponentId component, std::span<const ComponentEvent> events,
                                  bool extends_fault) const;
  // The gain of that fit. A search asks for most of them several times, so they are cached.
  [[nodiscard]] double compute_gain(ComponentId component, std::span<const ComponentEvent> events,
                                    bool extends_fault) const;

 private:
  // The key is stored XOR the value, so an entry that two threads have written matches no key.
  struct CachedGain {
    std::atomic<std::uint64_t> masked_key;
    std::atomic<std::uint64_t> value;
  };

  struct CachedFit {
    std::mutex mutex;
    std::uint64_t key = 0;
    Fit fit;
  };

  struct EventState {
    double survival;
    // The fits depend on this alone. It lacks the rounding errors of adding and removing
    // hypotheses.
    float probability;
    float max_gain;
  };

  // At most one hypothesis. `events` have one signal, and `probabilities` are theirs.
  [[nodiscard]] Fit fit_population(const Population& population,
                                   std::span<const ComponentEvent> events,
                                   std::span<const float> probabilities, bool extends_fault) const;
  [[nodiscard]] Fit fit_signal(ComponentId component, std::span<const ComponentEvent> events,
                               bool extends_fault) const;
  // As fit_signal, but from `large_fits_` if that has it.
  [[nodiscard]] Fit find_fit(ComponentId component, std::span<const ComponentEvent> events,
                             bool extends_fault) const;
  // Of all inputs of fit_signal.
  [[nodiscard]] std::uint64_t hash_fit(ComponentId component,
                                       std::span<const ComponentEvent> events,
                                       bool extends_fault) const;

  const ObservationTable& table_;
  std::shared_ptr<ThreadBudget> threads_;
  Discounts discounts_{};
  BySignal<double> background_{};   // The probability of a signal that has no cause in the model.
  std::vector<EventState> states_;  // By event.
  // Direct-mapped, and shared by the copies. The key is a hash of all the fit's inputs, so no
  // result depends on the contents.
  std::shared_ptr<std::vector<CachedGain>> gains_;
  std::shared_ptr<std::vector<CachedFit>> large_fits_;  // The same, for fits to many events.
};

}  // namespace spray::suspects
