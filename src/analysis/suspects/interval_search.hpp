#pragma once

#include <array>
#include <cstddef>
#include <utility>
#include <vector>

#include "analysis/suspects/observation_table.hpp"

namespace spray::suspects {

// No event is certain, so that one packet cannot refute a hypothesis.
inline constexpr double kMaxProbability = 0.99;

// compute_log, for arguments that mostly recur.
class LogCache {
 public:
  double compute_log(double value);

 private:
  std::array<std::pair<double, double>, 1024> entries_{};
};

// An event that a hypothesis could explain.
struct Trial {
  Picoseconds time;
  double probability;  // Without the hypothesis.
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

  // `trials` are in time order.
  IntervalSearch(std::vector<Trial> trials, Exposure exposure, Prior prior, LogCache& logs);

  // Of a fault that affects every packet. An interval of three `flight_time` or more has the
  // `inner_exposure`, unless that is empty.
  [[nodiscard]] Result fit_outages(const Exposure& inner_exposure, Picoseconds flight_time) const;
  [[nodiscard]] Result fit_random_events() const;

 private:
  [[nodiscard]] Result find_intervals(double probability, const Exposure& inner_exposure = {},
                                      Picoseconds flight_time = kNever) const;
  [[nodiscard]] bool is_outage(std::size_t first, std::size_t last, const Exposure& inner_exposure,
                               Picoseconds flight_time) const;
  [[nodiscard]] double estimate_probability(const Result& result) const;

  std::vector<Trial> trials_;
  Exposure exposure_;
  Prior prior_;
  LogCache* logs_;
};

}  // namespace spray::suspects
