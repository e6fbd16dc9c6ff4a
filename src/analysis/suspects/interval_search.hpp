#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "analysis/suspects/observation_table.hpp"
#include "base/parallel.hpp"

namespace spray::suspects {

// No event is certain, so that one packet cannot refute a hypothesis.
inline constexpr double kMaxProbability = 0.99;

// An event that a hypothesis could explain.
struct Trial {
  Picoseconds time;
  float probability;  // Without the hypothesis.
  Exposure exposure;
  EventId id;
  int crossing_count;  // 1 or 2.
};

// Finds the intervals and the probability of one hypothesis.
class IntervalSearch {
 public:
  struct Result {
    double gain = 0.0;
    double cost = 0.0;           // As in Hypothesis.
    double interval_cost = 0.0;  // The part of `cost` for choosing all intervals.
    double size_cost = 0.0;
    double probability = 0.0;
    std::vector<std::pair<std::size_t, std::size_t>> ranges{};  // Of trials, inclusive.
  };

  struct Prior {
    double interval_cost;  // Besides that of any hypothesis.
    double start_cost_share;
    double size_cost_share;
  };

  // `trials` are in time order, and must outlive the search.
  IntervalSearch(std::span<const Trial> trials, Prior prior);

  // Of a fault that affects every packet. An interval of three `flight_time` or more has the inner
  // exposures.
  [[nodiscard]] Result fit_outages(Picoseconds flight_time);
  // The result does not depend on `threads`.
  [[nodiscard]] Result fit_random_events(ThreadBudget& threads);

 private:
  // Of find_intervals, for one trial.
  struct Step {
    double start_gain;     // Of an interval that starts here, without its exposure.
    double previous_gain;  // Of the intervals before it.
    // Of the interval that ends here, if one does.
    double gain;  // With the earlier ones.
    std::uint32_t first_index;
    std::uint32_t class_index;  // Constant.
    bool has_end;
    bool is_long;
  };

  // The trials with one probability and crossing count share their logarithms and quotients.
  struct TrialClass {
    float probability;
    int crossing_count;
    double value;  // Scratch space of find_intervals and estimate_probability.
  };

  [[nodiscard]] Result find_intervals(double probability, Picoseconds flight_time = kNever);
  // Alternates between the intervals and their probability, from `probability` on.
  [[nodiscard]] Result refine_probability(double probability);
  [[nodiscard]] double count_packets(std::size_t first, std::size_t last, bool is_inner) const;
  [[nodiscard]] bool is_outage(std::size_t first, std::size_t last, Picoseconds flight_time) const;
  [[nodiscard]] double estimate_probability(const Result& result);

  std::span<const Trial> trials_;
  Prior prior_;
  std::vector<Step> steps_;
  std::vector<TrialClass> classes_;
};

}  // namespace spray::suspects
