#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "cluster/sweep/run_result.hpp"
#include "forecast/sample.hpp"

namespace spray::forecast {

// The error that the samples leave in the lost time.
struct SamplingError {
  double variance = 0.0;
  double degrees_of_freedom = 0.0;
  double third_moment = 0.0;  // Positive if rare steps have a large part of the loss.
};

// For a step without samples: it costs its ideal time, and fails if that says so.
StepCost guess_cost(const StepKind& kind, Picoseconds ideal_time);

// Estimates what the transport adds to the ideal times, from a stratified sample of the steps.
// journal/forecast-estimator.md has the measurements behind the design and the constants.
class Strata {
 public:
  // `job` must outlive the object.
  Strata(const Job& job, const Timeline& timeline) : job_(&job) { add_strata(timeline); }

  // Each kind of step of `timeline` that can matter becomes a stratum, and the others share one.
  // The existing strata keep their candidates.
  void add_strata(const Timeline& timeline);

  // The samples that lower the error most, with at most `step_budget` steps and without their
  // faults. With a lower budget, the result is a prefix.
  std::vector<Sample> draw_samples(const Timeline& timeline, std::uint64_t step_budget);
  // `results` has each step of `sample`. Returns the measured steps that have failed against their
  // ideal times, which it omits.
  std::vector<StepRecord> add_results(const Sample& sample,
                                      std::span<const sweep::StepResult> results);

  // The result refers to this object.
  [[nodiscard]] CostModel make_cost_model() const;
  [[nodiscard]] SamplingError compute_error(const Timeline& timeline) const;
  // 0 if no healthy step with `pattern` has been measured.
  [[nodiscard]] double get_healthy_excess(BlockPattern pattern) const;

 private:
  // A value is a control's step, or the mean of another sample's steps in one stratum. Its weight
  // is the number of independent steps that it is worth.
  struct WeightedValues {
    std::vector<std::pair<double, double>> values;  // With their weights.
    double weight = 0.0;
    double weighted_sum = 0.0;

    void add_value(double value, double value_weight);
    [[nodiscard]] double get_mean() const { return weighted_sum / weight; }
    [[nodiscard]] double sum_squared_deviations() const;
    [[nodiscard]] double compute_mean_third_moment() const;
  };

  // The measured steps of a sample that give one value.
  struct StepGroup {
    std::size_t stratum;
    std::vector<std::size_t> positions;  // In Sample::steps.

    [[nodiscard]] double get_weight() const;
  };

  struct Observation {
    double excess;
    double weight;
    std::size_t warm_up_count;
    std::uint64_t step;  // The index of its last one.
  };

  struct Stratum {
    BlockPattern pattern = 0;
    bool is_control = false;  // The healthy steps of `pattern`, which all others are compared with.
    bool is_failure = false;
    double prior_deviation = 0.0;
    double unsampled_deviation = 0.0;     // Adds to that until the first value.
    std::vector<Candidate> candidates{};  // Similar ones are adjacent.
    // By the index of a measured step: count_warm_up_steps when it was drawn.
    std::map<std::uint64_t, std::size_t> drawn_steps{};
    std::uint64_t drawn_count = 0;
    WeightedValues excesses{};  // The time beyond the ideal one with faults.
    WeightedValues failure_shares{};
    WeightedValues warm_up_inverses{};
    std::vector<Observation> observations{};  // Those in `excesses` and `warm_up_inverses`.

    void add_observation(const Observation& observation);
  };

  [[nodiscard]] double guess_step_deviation(const StepKind& kind, const KindTotals& totals) const;
  // For the next sample of short steps.
  [[nodiscard]] std::size_t count_warm_up_steps() const;
  void add_candidates(std::size_t index, const KindTotals& totals, double prior_deviation);
  [[nodiscard]] std::optional<std::size_t> find_stratum(const StepKind& kind) const;
  [[nodiscard]] const Stratum* find_control(BlockPattern pattern) const;
  [[nodiscard]] std::vector<StepGroup> group_steps(const Sample& sample) const;
  // By stratum: the steps whose loss depends on its mean.
  [[nodiscard]] std::vector<double> count_steps(const Timeline& timeline) const;
  // Of one step of `stratum`.
  [[nodiscard]] double estimate_variance(const Stratum& stratum) const;
  [[nodiscard]] double compute_history_deviation(std::span<const double> step_counts) const;
  [[nodiscard]] double compute_drift_deviation(const Timeline& timeline,
                                               std::span<const double> step_counts) const;
  [[nodiscard]] double compute_healthy_variance(const Timeline& timeline) const;
  [[nodiscard]] StepCost estimate_cost(const StepKind& kind, Picoseconds ideal_time) const;
  // The variance that `sample` removes from the lost time, for each of its steps. `step_counts` and
  // `weights`, of the values so far, are by stratum.
  [[nodiscard]] double compute_gain(const Sample& sample, std::span<const double> step_counts,
                                    std::span<const double> weights) const;
  // These return nothing once every candidate of stratum `index` has been drawn with at least
  // half of the current warm-up.
  [[nodiscard]] const Candidate* find_next_candidate(std::size_t index) const;
  [[nodiscard]] std::optional<Sample> make_next_sample(std::size_t index) const;

  const Job* job_;
  std::vector<Stratum> strata_;
  std::map<StepKind, std::size_t> indices_;  // Into `strata_`.
  std::map<BlockPattern, double> busy_shares_;
  std::uint64_t drawn_step_count_ = 0;
};

}  // namespace spray::forecast
