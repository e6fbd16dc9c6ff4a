#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "cluster/sweep/run_result.hpp"
#include "forecast/sample.hpp"

namespace spray::forecast {

// The error that the samples leave in the lost time.
struct SamplingError {
  double variance = 0.0;
  double degrees_of_freedom = 0.0;
};

// For a step without samples: it costs its ideal time, and fails if that says so.
StepCost guess_cost(const StepKind& kind, Picoseconds ideal_time);

// Estimates what the transport adds to the ideal times, from a stratified sample of the steps.
// journal/forecast-estimator.md has the measurements behind the design and the constants.
class Strata {
 public:
  // Each kind of step of `timeline` that can matter becomes a stratum, and the others share one.
  // `job` must outlive the object.
  Strata(const Job& job, const Timeline& timeline);

  // The samples that lower the error most, with at most `step_budget` steps and without their
  // faults. With a lower budget, the result is a prefix.
  std::vector<Sample> draw_samples(const Timeline& timeline, std::uint64_t step_budget);
  // `results` has each step of `sample`.
  void add_results(const Sample& sample, std::span<const sweep::StepResult> results);

  // The result refers to this object.
  [[nodiscard]] CostModel make_cost_model() const;
  [[nodiscard]] SamplingError compute_error(const Timeline& timeline) const;
  // 0 if no healthy step with `pattern` has been measured.
  [[nodiscard]] double get_healthy_excess(BlockPattern pattern) const;

 private:
  struct Stratum {
    BlockPattern pattern = 0;
    bool is_control = false;  // The healthy steps of `pattern`, which all others are compared with.
    double prior_deviation = 0.0;
    std::vector<Candidate> candidates{};    // Similar ones are adjacent.
    std::set<std::uint64_t> drawn_steps{};  // The last index of each sample.
    // For each sample, or each step of a control: the mean time beyond the ideal one with faults.
    std::vector<double> excesses{};
    std::vector<double> failure_shares{};
  };

  void add_candidates(std::size_t index, const KindTotals& totals, double prior_deviation);
  [[nodiscard]] std::optional<std::size_t> find_stratum(const StepKind& kind) const;
  [[nodiscard]] const Stratum* find_control(BlockPattern pattern) const;
  // By stratum: the steps whose loss depends on its mean.
  [[nodiscard]] std::vector<double> count_steps(const Timeline& timeline) const;
  // Of the next value of `stratum`.
  [[nodiscard]] double estimate_variance(const Stratum& stratum) const;
  [[nodiscard]] StepCost estimate_cost(const StepKind& kind, Picoseconds ideal_time) const;
  // These return nothing once every candidate of stratum `index` has been drawn.
  [[nodiscard]] const Candidate* find_next_candidate(std::size_t index) const;
  [[nodiscard]] std::optional<Sample> make_next_sample(std::size_t index) const;

  const Job* job_;
  std::vector<Stratum> strata_;
  std::map<StepKind, std::size_t> indices_;  // Into `strata_`.
};

}  // namespace spray::forecast
