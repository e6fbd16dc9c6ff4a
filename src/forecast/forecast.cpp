#include "forecast/forecast.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "forecast/incident_stream.hpp"

namespace spray::forecast {
namespace {

// A round ends with its slowest sample, so a cluster needs several, unless each step keeps many
// machines busy by itself. A later round adds at least half of the steps so far.
std::uint64_t count_min_round_steps(const Job& job) {
  constexpr double kRoundPacketCount = 2e11;
  constexpr double kMinStepCount = 10;
  constexpr double kMaxStepCount = 30;
  return static_cast<std::uint64_t>(std::clamp(
      kRoundPacketCount / std::max(job.get_packet_count(), 1.0), kMinStepCount, kMaxStepCount));
}

std::uint64_t count_sample_steps(std::span<const Sample> samples) {
  std::uint64_t count = 0;
  for (const Sample& sample : samples) {
    count += sample.steps.size();
  }
  return count;
}

constexpr double kNormalQuantile = 1.96;  // At 97.5%.

// Of Student's t at 97.5%; within 2% from 3 degrees of freedom on.
double get_t_quantile(double degrees_of_freedom) {
  return kNormalQuantile + (2.37 + 3.7 / degrees_of_freedom) / degrees_of_freedom;
}

double compute_half_width(const SamplingError& error) {
  return get_t_quantile(error.degrees_of_freedom) * std::sqrt(error.variance);
}

// Of the courses of `timeline` about the mean of `estimate`.
double compute_half_width(const Timeline& timeline, const Estimate& estimate) {
  return compute_half_width(
      {estimate.variance, std::max(static_cast<double>(timeline.course_count) - 1, 1.0)});
}

}  // namespace

Forecast::Forecast(StreamedScenario streamed, SamplingLimits limits, std::uint32_t thread_count,
                   const ProgressHandler& handle_progress)
    : job_(std::move(streamed), thread_count),
      limits_(limits),
      timeline_(compute_timeline(job_, {guess_cost, std::vector<double>(job_.get_classes().size())},
                                 handle_progress)),
      planned_timeline_(timeline_),
      strata_(job_, timeline_),
      incident_counts_(job_.get_classes().size()) {
  for (IncidentStream stream(job_.get_classes()); stream.get_next_start() < job_.get_duration();) {
    ++incident_counts_[stream.pop_incident().fault_class];
  }
  for (const auto& [kind, totals] : timeline_.kinds) {
    if (totals.ideal_time != 0.0) {
      surveys_.try_emplace(kind.pattern, job_, kind.pattern);
    }
  }
}

bool Forecast::test_surveys(bool (FailureSurvey::*predicate)() const) const {
  return std::ranges::any_of(surveys_,
                             [&](const auto& entry) { return (entry.second.*predicate)(); });
}

// The surveys take turns.
std::vector<Sample> Forecast::draw_probes(std::uint64_t step_budget) {
  std::vector<Sample> probes;
  for (std::size_t earlier_count = SIZE_MAX;
       std::exchange(earlier_count, probes.size()) != probes.size();) {
    for (auto& [pattern, survey] : surveys_) {
      if (std::optional<Sample> probe = survey.draw_probe(step_budget)) {
        step_budget -= probe->steps.size();
        probes.push_back(std::move(*probe));
      }
    }
  }
  return probes;
}

void Forecast::explain_failed_steps(bool is_final) {
  for (auto& [pattern, survey] : surveys_) {
    survey.explain_failed_steps(is_final);
  }
}

// Only probes can narrow the spread between the courses by much.
bool Forecast::is_precise() const {
  constexpr double kNegligibleShare = 0.25;
  const auto [mean, low, high] = compute_lost_time();
  const double max_half_width = limits_.precision * std::abs(mean);
  return !test_surveys(&FailureSurvey::has_required_probes) &&
         (std::max({compute_lost_time_half_width(), mean - low, high - mean}) <= max_half_width ||
          (!test_surveys(&FailureSurvey::has_probes) &&
           compute_half_width(strata_.compute_error(timeline_)) <=
               kNegligibleShare * max_half_width));
}

void Forecast::plan_round(const ProgressHandler& handle_progress) {
  const std::size_t sample_count = samples_.size();
  draw_round();
  if (samples_.size() == sample_count) {
    is_timeline_stale_ |= test_surveys(&FailureSurvey::has_unexplained_steps);
    explain_failed_steps(/*is_final=*/true);
    update_timeline(handle_progress);
  }
}

void Forecast::draw_round() {
  const std::uint64_t step_count = count_simulated_steps();
  if (is_last_round_ || (!samples_.empty() && limits_.precision != 0.0 && is_precise())) {
    return;
  }
  // Only the last round depends on the limit, so a resume with a higher one keeps every sample.
  const std::uint64_t round_size = std::max(count_min_round_steps(job_), step_count / 2);
  const std::uint64_t step_budget = limits_.step_count - step_count;
  is_last_round_ = step_budget < round_size;
  // A failure costs far more than the transport's excess.
  std::vector<Sample> probes =
      draw_probes(test_surveys(&FailureSurvey::has_failures) ? round_size * 3 / 4 : round_size / 2);
  const std::uint64_t strata_budget = round_size - count_sample_steps(probes);
  std::vector<Sample> samples =
      strata_.draw_samples(planned_timeline_, std::min(step_budget, strata_budget));
  if (job_.has_slices()) {
    assign_own_loads(job_, samples);
  }
  while (!probes.empty() &&
         (step_budget < strata_budget ||
          count_sample_steps(samples) + count_sample_steps(probes) > step_budget)) {
    probes.pop_back();
  }
  std::ranges::move(probes, std::back_inserter(samples));
  assign_faults(job_, samples);
  std::ranges::move(samples, std::back_inserter(samples_));
}

void Forecast::finish_round(std::span<const std::vector<sweep::StepResult>> results,
                            const ProgressHandler& handle_progress) {
  for (const std::vector<sweep::StepResult>& steps : results) {
    const Sample& sample = samples_.at(results_.size());
    if (sample.probed_incident) {
      surveys_.at(sample.steps.back().kind.pattern).add_results(sample, steps);
    } else {
      for (const StepRecord& step : strata_.add_results(sample, steps)) {
        surveys_.try_emplace(step.kind.pattern, job_, step.kind.pattern)
            .first->second.add_failed_step(step);
      }
    }
    results_.push_back(steps);
  }
  explain_failed_steps(/*is_final=*/false);
  is_timeline_stale_ = true;
  // The first results can change the steps' starts and reveal failures; later ones seldom do.
  constexpr int kReplannedRoundCount = 2;
  if (++round_count_ <= kReplannedRoundCount) {
    update_timeline(handle_progress);
    planned_timeline_ = timeline_;
    strata_.add_strata(timeline_);
  } else if (limits_.precision != 0.0) {
    update_timeline(handle_progress);
  }
}

void Forecast::update_timeline(const ProgressHandler& handle_progress) {
  if (is_timeline_stale_) {
    CostModel costs = strata_.make_cost_model();
    for (const auto& [pattern, survey] : surveys_) {
      if (survey.has_failures()) {
        costs.failures[pattern] = &survey;
      }
    }
    timeline_ = compute_timeline(job_, costs, handle_progress);
    is_timeline_stale_ = false;
  }
}

double Forecast::count_steps() const {
  double count = 0.0;
  for (const auto& [kind, totals] : timeline_.kinds) {
    count += totals.step_count;
  }
  return count;
}

double Forecast::compute_healthy_step_time() const {
  double count = 0.0;
  double time = 0.0;
  for (const auto& [kind, totals] : timeline_.kinds) {
    if (totals.ideal_time != 0.0) {
      count += totals.step_count;
      time += totals.ideal_time + totals.step_count * strata_.get_healthy_excess(kind.pattern);
    }
  }
  return time / count;
}

std::uint64_t Forecast::count_simulated_steps() const {
  std::uint64_t count = 0;
  for (const std::vector<sweep::StepResult>& steps : results_) {
    count += steps.size();
  }
  return count;
}

double Forecast::compute_lost_time_half_width() const {
  constexpr double kFailureErrorInTimeouts = 0.2;
  constexpr double kSliceDegreesOfFreedom = 15;
  const double sampling_part = compute_half_width(strata_.compute_error(timeline_));
  const double course_part = compute_half_width(timeline_, timeline_.lost_time);
  const double load_part = compute_half_width({timeline_.load_variance, kSliceDegreesOfFreedom});
  // A failed step ends some time after its timeout.
  const double failure_part = kFailureErrorInTimeouts * timeline_.restart_count.mean *
                              static_cast<double>(job_.get_scenario().transport.timeout.count());
  return std::sqrt(failure_part * failure_part + sampling_part * sampling_part +
                   course_part * course_part + load_part * load_part);
}

// A score interval, like Wilson's: samples that have met too few of some rare slow steps give too
// low a mean and too low a variance together. The steps' own variation can outweigh what faults
// cost, so an estimate can be negative.
Interval Forecast::compute_lost_time() const {
  const double symmetric_half_width = compute_lost_time_half_width();
  const double squared_width = symmetric_half_width * symmetric_half_width;
  const double squared_quantile = kNormalQuantile * kNormalQuantile;
  const double shift = squared_width == 0.0
                           ? 0.0
                           : squared_quantile * squared_quantile / 2 *
                                 strata_.compute_error(timeline_).third_moment / squared_width;
  const double half_width = std::sqrt(squared_width + shift * shift);
  const double mean = timeline_.lost_time.mean;
  const double low = mean + shift - half_width;
  const double max_time = std::max(mean, static_cast<double>(job_.get_duration().count()));
  return {mean, mean < 0.0 ? low : std::max(low, 0.0),
          std::min(mean + shift + half_width, max_time)};
}

Interval Forecast::compute_restart_count() const {
  const double half_width = compute_half_width(timeline_, timeline_.restart_count);
  const double mean = timeline_.restart_count.mean;
  return {mean, std::max(mean - half_width, 0.0), mean + half_width};
}

}  // namespace spray::forecast
