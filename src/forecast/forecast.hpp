#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "forecast/failure_survey.hpp"
#include "forecast/strata.hpp"

// What faults cost a long job: the ideal time of every step, corrected by a sample of simulated
// steps. README.md describes the method. Times in doubles are picoseconds.
namespace spray::forecast {

struct SamplingLimits {
  std::uint64_t step_count;  // Of all samples, warm-up steps included.
  double precision;          // The relative half-width of the interval at which sampling stops.
};

// With its 95% interval.
struct Interval {
  double estimate = 0.0;
  double low = 0.0;
  double high = 0.0;
};

// It does no I/O. The samples come in rounds, each planned from the results of the earlier ones, so
// the outcome does not depend on the order in which the samples of a round finish.
class Forecast {
 public:
  using ProgressHandler = std::function<void(double finished_share)>;

  // Computes the timeline from the ideal times. Throws InputError.
  Forecast(StreamedScenario streamed, SamplingLimits limits, std::uint32_t thread_count,
           const ProgressHandler& handle_progress);

  // Appends the next round to get_samples; none once a limit is reached, and the figures below
  // are then final. Throws InputError.
  void plan_round(const ProgressHandler& handle_progress);
  // Takes the steps of each sample of that round.
  void finish_round(std::span<const std::vector<sweep::StepResult>> results,
                    const ProgressHandler& handle_progress);

  [[nodiscard]] const Job& get_job() const { return job_; }
  [[nodiscard]] const Timeline& get_timeline() const { return timeline_; }
  [[nodiscard]] const std::vector<Sample>& get_samples() const { return samples_; }
  // By sample, for the finished rounds.
  [[nodiscard]] const std::vector<std::vector<sweep::StepResult>>& get_results() const {
    return results_;
  }
  // By class.
  [[nodiscard]] const std::vector<std::uint64_t>& get_incident_counts() const {
    return incident_counts_;
  }

  // These are means over the timeline's courses.
  [[nodiscard]] double count_steps() const;
  [[nodiscard]] double compute_healthy_step_time() const;
  // In the finished rounds.
  [[nodiscard]] std::uint64_t count_simulated_steps() const;
  [[nodiscard]] Interval compute_lost_time() const;
  [[nodiscard]] Interval compute_restart_count() const;

 private:
  [[nodiscard]] bool is_precise() const;
  [[nodiscard]] double compute_lost_time_half_width() const;
  // Whether `predicate` holds for any of `surveys_`.
  [[nodiscard]] bool test_surveys(bool (FailureSurvey::*predicate)() const) const;
  std::vector<Sample> draw_probes(std::uint64_t step_budget);
  void explain_failed_steps(bool is_final);
  void draw_round();
  void update_timeline(const ProgressHandler& handle_progress);

  Job job_;
  SamplingLimits limits_;
  Timeline timeline_;
  bool is_timeline_stale_ = false;
  Timeline planned_timeline_;  // Its step counts divide the samples.
  Strata strata_;
  std::map<BlockPattern, FailureSurvey> surveys_;  // Of the patterns with writes.
  std::vector<std::uint64_t> incident_counts_;
  std::vector<Sample> samples_;
  std::vector<std::vector<sweep::StepResult>> results_;
  int round_count_ = 0;
  bool is_last_round_ = false;
};

}  // namespace spray::forecast
