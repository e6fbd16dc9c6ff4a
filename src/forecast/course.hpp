#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "forecast/failure_tracker.hpp"
#include "forecast/timeline.hpp"

namespace spray::forecast {

// One possible course of a job. Course 0 takes the means of the cost model, and the others draws
// from its uncertainty. Consecutive steps between two changes of fault state cost one iteration.
class Course {
 public:
  // The references must outlive the object. It keeps up to twice `candidate_count` of each kind.
  Course(const Job& job, const CostModel& costs, std::uint64_t index, std::size_t candidate_count);

  // Adds steps until one has the index `end_step` or would start at `end_time`, or for a bounded
  // amount of work. `drawn_loads` are those of the consecutive steps before `end_step`, if the job
  // has any for them.
  void advance_steps(std::uint64_t end_step, Picoseconds end_time,
                     std::span<const StepLoads> drawn_loads);

  [[nodiscard]] Picoseconds get_time() const { return start_; }
  // Whether another course can differ from this one.
  [[nodiscard]] bool is_uncertain() const {
    return is_uncertain_ || failure_tracker_.is_uncertain();
  }
  [[nodiscard]] std::uint64_t get_work_count() const;

  // Call once, at the end of the job. The variances are 0.
  Timeline take_timeline();

 private:
  struct KindState {
    KindTotals totals;
    double excess = 0.0;
    Picoseconds added_time{0};  // To the ideal time with faults, for the start of the next step.
    double step_variance = 0.0;
    double failure_probability = 0.0;
    std::uint64_t step_count = 0;
    std::uint64_t candidate_stride = 1;
  };

  // Equal steps at equal intervals.
  struct StepRun {
    StepRecord first;
    Picoseconds period;
    std::uint64_t count;
  };

  // Of the steps with one BlockPattern.
  struct PatternState {
    IdealTracker tracker;
    std::optional<Picoseconds> tail;  // What a healthy step lasts beyond its bound, if measured.
  };

  PatternState& get_pattern_state(BlockPattern pattern, Picoseconds ideal_time);
  // Returns the cause if a step of `run` fails, and then ends `run` with that step.
  std::optional<FailureCause> find_failure(StepRun& run, const StepLoads& loads,
                                           Picoseconds first_end, const IdealTracker& tracker,
                                           const KindState& kind);
  // Adds up to `max_count` steps that have `loads`.
  void add_steps(const StepLoads& loads, std::uint64_t max_count);
  void track_aftermath(StepState& state);
  void track_losses(const IdealTracker& tracker, const StepRun& run, Picoseconds step_end);
  KindState& get_kind_state(const StepRecord& step);
  // The number of steps before the next failure, if each has that `probability`.
  std::uint64_t draw_success_count(double probability);
  // How much later `run` ends than its mean durations say; negative if earlier.
  [[nodiscard]] Picoseconds draw_lateness(const StepRun& run, const KindState& kind) const;
  void record_steps(const StepRun& run, const IdealTracker& tracker, KindState& kind);
  // For the first `step_count` steps of `run`, which succeed.
  void charge_steps(IdealTracker& tracker, const StepState& state, const StepRun& run,
                    double excess, std::uint64_t step_count);
  // The last one at or before `time`, or `time` itself if the job takes none.
  [[nodiscard]] Picoseconds find_checkpoint(Picoseconds time) const;
  // The step from `failure_start` has failed, and the next was due at `next_start`.
  void restart_job(const ClassifiedIncident& cause, Picoseconds failure_start,
                   Picoseconds next_start);
  void charge_class(std::uint32_t fault_class, double lost_time);

  const Job* job_;
  const CostModel* costs_;
  std::uint64_t index_;
  std::size_t candidate_count_;
  Picoseconds bin_duration_;
  std::map<BlockPattern, PatternState> patterns_;
  FailureTracker failure_tracker_;
  std::map<std::uint64_t, IncidentCost> failure_costs_;  // By incident id; only in course 0.
  // What steady faults cost in interleaved groups of the job's slices.
  std::array<double, 16> slice_overruns_{};
  std::map<StepKind, KindState> kinds_;
  std::vector<ClassCost> classes_;

  std::uint64_t step_ = 0;  // The next step, and its start.
  Picoseconds start_{0};
  Picoseconds previous_end_{0};
  Picoseconds resume_time_{0};      // Of the last restart; checkpoints count from here.
  Picoseconds checkpoint_time_{0};  // The last one before a step with a loss.
  double loss_since_checkpoint_ = 0.0;
  std::uint32_t previous_class_ = 0;  // The leading one of the last step with a fault.
  int aftermath_step_count_ = 0;      // The next steps that its faults may still slow down.
  // The last lossy class, and the first step that no longer remembers its losses.
  std::uint32_t lossy_class_ = 0;
  std::uint64_t memory_end_step_ = 0;
  std::vector<MetOutage> outages_;  // Oldest first.
  Picoseconds reset_time_{0};       // Of the last restart that has reset the NICs.
  std::vector<StepRecord> recent_steps_;
  std::uint64_t iteration_count_ = 0;
  bool is_uncertain_ = false;
};

}  // namespace spray::forecast
