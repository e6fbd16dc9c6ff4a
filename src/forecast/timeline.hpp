#pragma once

#include <cmath>
#include <compare>
#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "base/hash.hpp"
#include "forecast/ideal_tracker.hpp"
#include "forecast/job.hpp"

// The course of a whole job: when each step starts, and what its faults cost. Times in doubles are
// picoseconds.
namespace spray::forecast {

inline constexpr std::size_t kTimeBinCount = 120;

// Steps on which the transport is likely to lose about the same beyond the ideal time.
struct StepKind {
  BlockPattern pattern = 0;
  StepEvent event = StepEvent::kHealthy;
  std::uint32_t fault_type = 0;  // Of StepState::leading_class.
  bool has_overrun = false;

  auto operator<=>(const StepKind&) const = default;
};

struct StepRecord {
  std::uint64_t index = 0;
  Picoseconds start{0};
  Picoseconds ideal_time{0};  // Without faults.
  Picoseconds overrun{0};
  StepKind kind;
};

// An outage that a step met before the NICs knew of it, so that they may have lost packets.
struct MetOutage {
  ClassifiedIncident incident;
  Picoseconds step_start;
  Picoseconds step_end;
  std::uint64_t memory_end_step;  // The first that no longer remembers those losses.
};

// A step that a sample can end with.
struct Candidate {
  static constexpr std::size_t kMaxStepCount = 48;

  std::vector<StepRecord> steps;  // Consecutive, since the last restart; the step is the last.
  std::uint64_t class_hash = 0;   // Of the classes that are in effect, and their incident counts.
  double weight = 1.0;            // The steps that it stands for.
  Picoseconds resume_time{0};     // Of the last restart.
  std::vector<MetOutage> outages{};  // The latest that the step remembers, oldest first.
};

struct Estimate {
  double mean = 0.0;
  double variance = 0.0;  // Of `mean`.

  // For a `quantile` in [0, 1) of a uniform distribution with that mean and variance.
  [[nodiscard]] double get_quantile(double quantile) const {
    return mean + (quantile - 0.5) * std::sqrt(12 * variance);
  }
};

// Course 0 takes the median. Two consecutive others err in opposite directions, so that their mean
// does not.
double draw_course_quantile(std::uint64_t course_index, std::uint64_t seed, auto purpose,
                            auto... keys) {
  const double quantile =
      convert_to_unit_interval(hash_values(seed, purpose, (course_index + 1) / 2, keys...));
  return course_index == 0 ? 0.5 : (course_index % 2 == 0 ? quantile : 1.0 - quantile);
}

// What the samples say of one kind of step.
struct StepCost {
  Estimate healthy_excess;       // Of a step without faults, over its ideal time.
  Estimate excess;               // What the transport loses beyond that and the overrun.
  Estimate failure_probability;  // Of a step that fails by its ideal time; otherwise 0.
  double step_variance = 0.0;    // Of one step's time about the sum of the two means.
  bool has_control = false;      // Samples have measured `healthy_excess`.
};

class FailureSurvey;

struct CostModel {
  std::function<StepCost(const StepKind&, Picoseconds ideal_time)> get_cost;  // Thread-safe.
  std::vector<double> type_excesses;  // By fault type: what the transport loses to it alone.
  std::map<BlockPattern, const FailureSurvey*> failures{};  // Those that have found any.
};

struct ClassCost {
  double lost_time = 0.0;  // Includes the next two.
  double ideal_time = 0.0;
  double restart_time = 0.0;  // With the lost work.
  double restart_count = 0.0;
  std::vector<double> binned_lost_times;  // Empty, or kTimeBinCount equal parts of the duration.
};

struct KindTotals {
  double step_count = 0.0;
  double ideal_time = 0.0;  // The sums over the steps.
  double overrun = 0.0;
  std::vector<Candidate> candidates;  // Evenly spaced.
};

// The mean of several possible courses, which differ if a step's start depends on an earlier step's
// duration: an excess of microseconds then decides whether a later short fault meets the traffic.
struct Timeline {
  std::map<StepKind, KindTotals> kinds;
  std::vector<ClassCost> classes;
  std::vector<IncidentCost>
      worst_incidents;  // Of the first course, without the transport's excess.
  Estimate lost_time;   // The variances are those between the courses.
  Estimate restart_count;
  double load_variance = 0.0;  // Of `lost_time`, from the slices' typical loads.
  std::size_t course_count = 1;
};

// Calls `handle_progress` with the finished share, on the calling thread; it may throw.
// Throws InputError if the job has too many distinct steps.
Timeline compute_timeline(const Job& job, const CostModel& costs,
                          const std::function<void(double)>& handle_progress);

// In [0, 1), from 0.5 on. The first n values are spread evenly, for every n.
double get_van_der_corput_value(std::uint64_t index);

}  // namespace spray::forecast
