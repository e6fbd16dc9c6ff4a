#include "forecast/strata.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>
#include <utility>

#include "base/hash.hpp"

namespace spray::forecast {
namespace {

static_assert(Candidate::kMaxStepCount <= sweep::RunResult::kMaxListedStepCount);

constexpr std::uint32_t kPooledType = UINT32_MAX;
constexpr std::uint32_t kSampleDraws = 0x7374'7201;
constexpr std::uint32_t kWarmUpDraws = 0x7374'7202;

// A kind's share of the steps times the guessed deviation, from which it has its own stratum.
constexpr double kMinStratumImportance = 0.04;

// The NICs need one step to open their connections, and another to learn the job's period. In a
// long step, what they then learn is a small part of the loss.
constexpr std::size_t kWarmUpCount = 2;
constexpr int kLongStepRoundTripCount = 256;
// A few samples are limited by their noise, and many by the transport's start-up, which can last
// ten steps. So the warm-up grows by the square of the drawn steps in this unit.
constexpr std::uint64_t kWarmUpGrowthStepCount = 100;
constexpr std::size_t kMaxWarmUpCount = Candidate::kMaxStepCount / 3;
// NICs with few packets scan their links only in every few steps, counted from the first. So a draw
// lengthens the warm-up by up to half, and at most by this.
constexpr std::size_t kMaxWarmUpDrawCount = 4;
// The deviation that a warm-up of one step leaves in a stratum's mean: a share of that mean, but at
// most some round trips. It falls in proportion to the warm-up.
constexpr double kHistoryErrorShare = 0.45;
constexpr double kMaxHistoryErrorRoundTripCount = 2;
// A fault also shifts the mean of the healthy steps that follow it, which no sample measures: by
// this share of their deviation, in up to so many steps for each one with a fault.
constexpr double kDriftShare = 0.15;
constexpr double kDriftStepRatio = 8;
// Measured steps that share one warm-up.
constexpr std::size_t kControlStepCount = 6;
constexpr std::size_t kMeasuredStepCount = 3;
// Between the steps of one sample and stratum, which mostly meet the same faults.
constexpr double kStepCorrelation = 0.5;
// A value supersedes those whose warm-up is shorter by more than this factor.
constexpr double kSupersedingWarmUpRatio = 1.6;

// The prior of a stratum's variance: its weight, and its parts from the guess and from the mean.
constexpr double kPriorValueCount = 1.5;
constexpr double kPriorDeviationShare = 0.5;
constexpr double kPriorVariation = 0.4;
// Without a value, the mean itself is a guess.
constexpr double kUnsampledVarianceFactor = 2;

double convert_time(Picoseconds time) { return static_cast<double>(time.count()); }

double square(double value) { return value * value; }

StepKind get_control_kind(BlockPattern pattern) { return {.pattern = pattern}; }

// Failures are pooled apart from the other steps, since they decide the restarts.
StepKind get_pooled_kind(const StepKind& kind) {
  return kind.event == StepEvent::kFailure
             ? StepKind{kind.pattern, kind.event, kPooledType, kind.has_overrun}
             : StepKind{kind.pattern, StepEvent::kSteady, kPooledType};
}

// How much the excess of such steps may vary, before any sample. The transport reacts in round
// trips, and it uses the remaining capacity up to a share.
double guess_deviation(const Job& job, StepEvent event, double busy_time, double overrun) {
  const double round_trip = convert_time(job.get_scenario().fabric.get_unloaded_round_trip());
  const double noise = 0.01 * busy_time + 0.1 * round_trip;
  switch (event) {
    case StepEvent::kHealthy:
    case StepEvent::kRemembered:
      return noise;
    case StepEvent::kAftermath:
      return noise + 0.1 * round_trip;
    case StepEvent::kSteady:
      return 2 * noise + 0.4 * round_trip + 0.1 * overrun;
    case StepEvent::kUnnoticed:
    case StepEvent::kOnset:
      return 2 * noise + 1.5 * round_trip + 0.1 * overrun;
    case StepEvent::kStall:
      return 2 * noise + 8 * round_trip + 0.01 * overrun;
    default:
      return 2 * noise + 0.1 * convert_time(job.get_scenario().transport.timeout);
  }
}

}  // namespace

StepCost guess_cost(const StepKind& kind, Picoseconds ideal_time) {
  // Only the later steps' starts depend on this. It is uniform from 0 to twice the mean.
  const double healthy_excess = 0.05 * convert_time(ideal_time);
  return {.healthy_excess = {healthy_excess, square(healthy_excess) / 3},
          .excess = {},
          .failure_probability = {kind.event == StepEvent::kFailure ? 1.0 : 0.0}};
}

void Strata::WeightedValues::add_value(double value, double value_weight) {
  values.emplace_back(value, value_weight);
  weight += value_weight;
  weighted_sum += value_weight * value;
}

double Strata::WeightedValues::sum_squared_deviations() const {
  double sum = 0.0;
  for (const auto& [value, value_weight] : values) {
    sum += value_weight * square(value - get_mean());
  }
  return sum;
}

// That of get_mean.
double Strata::WeightedValues::compute_mean_third_moment() const {
  double sum = 0.0;
  for (const auto& [value, value_weight] : values) {
    const double deviation = value_weight / weight * (value - get_mean());
    sum += deviation * square(deviation);
  }
  return sum;
}

double Strata::StepGroup::get_weight() const {
  const auto count = static_cast<double>(positions.size());
  return count / (1 + (count - 1) * kStepCorrelation);
}

// The error of the short warm-ups would otherwise stay, however many samples follow.
void Strata::Stratum::add_observation(const Observation& observation) {
  constexpr double kMinRemainingWeight = 6;
  std::erase_if(observations, [&](const Observation& other) {
    return other.step == observation.step && other.warm_up_count < observation.warm_up_count;
  });
  observations.push_back(observation);
  const auto is_superseded = [&](const Observation& other) {
    return kSupersedingWarmUpRatio * static_cast<double>(other.warm_up_count) <
           static_cast<double>(observation.warm_up_count);
  };
  double remaining_weight = 0.0;
  for (const Observation& other : observations) {
    remaining_weight += is_superseded(other) ? 0.0 : other.weight;
  }
  if (remaining_weight >= kMinRemainingWeight) {
    std::erase_if(observations, is_superseded);
  }
  excesses = warm_up_inverses = {};
  for (const auto& [excess, weight, warm_up_count, step] : observations) {
    excesses.add_value(excess, weight);
    warm_up_inverses.add_value(1.0 / static_cast<double>(warm_up_count), weight);
  }
}

double Strata::guess_step_deviation(const StepKind& kind, const KindTotals& totals) const {
  const double busy_time = busy_shares_.at(kind.pattern) * totals.ideal_time / totals.step_count;
  return guess_deviation(*job_, kind.event, busy_time, totals.overrun / totals.step_count);
}

void Strata::add_strata(const Timeline& timeline) {
  const std::size_t earlier_count = strata_.size();
  double total_importance = 0.0;
  for (const auto& [kind, totals] : timeline.kinds) {
    if (!busy_shares_.contains(kind.pattern)) {
      busy_shares_[kind.pattern] = job_->compute_busy_share(kind.pattern);
    }
    total_importance += kind.event == StepEvent::kHealthy
                            ? 0.0
                            : totals.step_count * guess_step_deviation(kind, totals);
  }
  const auto add_steps = [&](const StepKind& kind, const KindTotals& totals, double deviation) {
    const auto [entry, is_new] = indices_.emplace(kind, strata_.size());
    if (is_new) {
      strata_.push_back(
          {kind.pattern, kind.event == StepEvent::kHealthy, kind.event == StepEvent::kFailure});
      // A failure before the last busy period cancels the writes that wait for it, which may be
      // all.
      if (kind.event == StepEvent::kFailure && !kind.has_overrun) {
        strata_.back().unsampled_deviation = totals.ideal_time / totals.step_count / 2;
      }
    }
    if (entry->second >= earlier_count) {
      add_candidates(entry->second, totals, deviation);
    }
  };
  for (const auto& [kind, totals] : timeline.kinds) {
    if (totals.ideal_time == 0.0) {
      continue;
    }
    add_steps(get_control_kind(kind.pattern), totals,
              guess_step_deviation(get_control_kind(kind.pattern), totals));
    if (kind.event != StepEvent::kHealthy) {
      const double deviation = guess_step_deviation(kind, totals);
      const bool is_important =
          totals.step_count * deviation >= kMinStratumImportance * total_importance;
      add_steps(is_important || indices_.contains(kind) ? kind : get_pooled_kind(kind), totals,
                deviation);
    }
  }
  for (Stratum& stratum : std::span(strata_).subspan(earlier_count)) {
    double weight = 0.0;
    for (const Candidate& candidate : stratum.candidates) {
      weight += candidate.weight;
    }
    stratum.prior_deviation = std::sqrt(stratum.prior_deviation / weight);
    std::ranges::stable_sort(stratum.candidates, {}, [](const Candidate& candidate) {
      return std::tuple(candidate.steps.back().kind, candidate.class_hash,
                        candidate.steps.back().start);
    });
  }
}

// Leaves the sum of the steps' variances in `prior_deviation`.
void Strata::add_candidates(std::size_t index, const KindTotals& totals, double prior_deviation) {
  Stratum& stratum = strata_[index];
  stratum.candidates.insert(stratum.candidates.end(), totals.candidates.begin(),
                            totals.candidates.end());
  stratum.prior_deviation += totals.step_count * square(prior_deviation);
}

std::optional<std::size_t> Strata::find_stratum(const StepKind& kind) const {
  auto entry = indices_.find(kind);
  if (entry == indices_.end() && kind.event != StepEvent::kHealthy) {
    entry = indices_.find(get_pooled_kind(kind));
  }
  return entry == indices_.end() ? std::nullopt : std::optional(entry->second);
}

const Strata::Stratum* Strata::find_control(BlockPattern pattern) const {
  const std::optional<std::size_t> index = find_stratum(get_control_kind(pattern));
  return index && !strata_[*index].excesses.values.empty() ? &strata_[*index] : nullptr;
}

double Strata::get_healthy_excess(BlockPattern pattern) const {
  const Stratum* const control = find_control(pattern);
  return control == nullptr ? 0.0 : control->excesses.get_mean();
}

std::vector<double> Strata::count_steps(const Timeline& timeline) const {
  std::vector<double> counts(strata_.size());
  for (const auto& [kind, totals] : timeline.kinds) {
    if (const auto index = find_stratum(kind); index && kind.event != StepEvent::kHealthy) {
      counts[*index] += totals.step_count;
      counts[*find_stratum(get_control_kind(kind.pattern))] += totals.step_count;
    }
  }
  return counts;
}

// A few values often agree by chance, so a prior counts as further ones. A large mean implies a
// large deviation, since some steps of the stratum may escape its fault.
double Strata::estimate_variance(const Stratum& stratum) const {
  const auto count = static_cast<double>(stratum.excesses.values.size());
  if (count == 0) {
    return square(stratum.prior_deviation + stratum.unsampled_deviation);
  }
  double prior_variance = square(kPriorDeviationShare * stratum.prior_deviation);
  if (const Stratum* const control = find_control(stratum.pattern);
      control != nullptr && !stratum.is_control && !stratum.is_failure) {
    prior_variance +=
        square(kPriorVariation * (stratum.excesses.get_mean() - control->excesses.get_mean()));
  }
  return (stratum.excesses.sum_squared_deviations() + kPriorValueCount * prior_variance) /
         (count - 1 + kPriorValueCount);
}

std::size_t Strata::count_warm_up_steps() const {
  return std::min(kWarmUpCount + drawn_step_count_ * drawn_step_count_ /
                                     (kWarmUpGrowthStepCount * kWarmUpGrowthStepCount),
                  kMaxWarmUpCount);
}

const Candidate* Strata::find_next_candidate(std::size_t index) const {
  const Stratum& stratum = strata_[index];
  // A shifted low-discrepancy sequence: each draw is uniform, and together they are spread out.
  double position =
      get_van_der_corput_value(stratum.drawn_count) +
      convert_to_unit_interval(hash_values(job_->get_scenario().seed, kSampleDraws, index));
  position -= std::floor(position);
  position *= std::accumulate(
      stratum.candidates.begin(), stratum.candidates.end(), 0.0,
      [](double sum, const Candidate& candidate) { return sum + candidate.weight; });
  const std::size_t count = stratum.candidates.size();
  std::size_t first = 0;
  for (; first + 1 < count && position >= stratum.candidates[first].weight; ++first) {
    position -= stratum.candidates[first].weight;
  }
  for (std::size_t offset = 0; offset < count; ++offset) {
    const Candidate& candidate = stratum.candidates[(first + offset) % count];
    if (const auto entry = stratum.drawn_steps.find(candidate.steps.back().index);
        entry == stratum.drawn_steps.end() || 2 * entry->second < count_warm_up_steps()) {
      return &candidate;
    }
  }
  return nullptr;
}

std::optional<Sample> Strata::make_next_sample(std::size_t index) const {
  const Stratum& stratum = strata_[index];
  const Candidate* const candidate = find_next_candidate(index);
  if (candidate == nullptr) {
    return std::nullopt;
  }
  const std::span<const StepRecord> steps = candidate->steps;
  const StepRecord& last = steps.back();
  const bool is_long =
      busy_shares_.at(last.kind.pattern) * last.ideal_time >
      kLongStepRoundTripCount * job_->get_scenario().fabric.get_unloaded_round_trip();
  // Other samples replay outages once their warm-up has grown, as their own faults cost more.
  const bool replays_outages = !stratum.is_control && !is_long && !candidate->outages.empty() &&
                               last.kind.event == StepEvent::kRemembered;
  std::size_t warm_up_count = std::max(count_warm_up_steps() - (is_long ? 1 : 0),
                                       replays_outages ? kMinOutageWarmUpCount : 0);
  const std::size_t max_measured_count = std::max(
      warm_up_count, is_long ? 1 : (stratum.is_control ? kControlStepCount : kMeasuredStepCount));
  warm_up_count += hash_values(job_->get_scenario().seed, kWarmUpDraws, last.index, warm_up_count) %
                   (std::min(warm_up_count / 2, kMaxWarmUpDrawCount) + 1);
  // The steps before it are measured too while they have faults, since their warm-up is paid for.
  // Only the last step's start is exact, and the events from kOnset on depend on that. Those
  // before a periodic block would all have one phase of its period.
  const auto is_measurable = [&](const StepRecord& step) {
    return step.kind.pattern == last.kind.pattern &&
           (stratum.is_control ||
            (step.kind.event != StepEvent::kHealthy && step.kind.event < StepEvent::kOnset));
  };
  std::size_t measured_count = 1;
  while (measured_count < max_measured_count && measured_count + warm_up_count < steps.size() &&
         is_measurable(steps[steps.size() - 1 - measured_count])) {
    ++measured_count;
  }
  warm_up_count = std::min(warm_up_count, steps.size() - measured_count);
  const auto selection = steps.last(warm_up_count + measured_count);
  return Sample{.steps = {selection.begin(), selection.end()},
                .warm_up_count = warm_up_count,
                .is_control = stratum.is_control,
                .resume_time = candidate->resume_time,
                .outages = candidate->outages};
}

std::vector<Strata::StepGroup> Strata::group_steps(const Sample& sample) const {
  std::vector<StepGroup> groups;
  for (std::size_t position = sample.warm_up_count; position < sample.steps.size(); ++position) {
    const StepKind& kind = sample.steps[position].kind;
    const std::optional<std::size_t> index =
        find_stratum(sample.is_control ? get_control_kind(kind.pattern) : kind);
    if (!index) {
      continue;
    }
    const auto group = std::ranges::find(groups, *index, &StepGroup::stratum);
    if (sample.is_control || group == groups.end()) {
      groups.push_back({*index, {position}});
    } else {
      group->positions.push_back(position);
    }
  }
  return groups;
}

double Strata::compute_gain(const Sample& sample, std::span<const double> step_counts,
                            std::span<const double> weights) const {
  std::map<std::size_t, double> added_weights;
  for (const StepGroup& group : group_steps(sample)) {
    added_weights[group.stratum] += group.get_weight();
  }
  double gain = 0.0;
  for (const auto& [index, added_weight] : added_weights) {
    const double weight = weights[index];
    gain += square(step_counts[index]) * estimate_variance(strata_[index]) *
            (weight == 0 ? kUnsampledVarianceFactor : 1 / weight - 1 / (weight + added_weight));
  }
  return gain / static_cast<double>(sample.steps.size());
}

std::vector<Sample> Strata::draw_samples(const Timeline& timeline, std::uint64_t step_budget) {
  const std::vector<double> step_counts = count_steps(timeline);
  std::vector<double> weights;
  for (const Stratum& stratum : strata_) {
    weights.push_back(stratum.excesses.weight);
  }
  std::vector<Sample> samples;
  while (true) {
    std::vector<double> gains(strata_.size());
    bool has_unsampled_stratum = false;
    for (std::size_t index = 0; index < strata_.size(); ++index) {
      const std::optional<Sample> sample = make_next_sample(index);
      gains[index] = sample ? compute_gain(*sample, step_counts, weights) : 0.0;
      has_unsampled_stratum |= gains[index] > 0.0 && weights[index] == 0;
    }
    // The many steps that only remember a fault would leave no sample for the few that meet it.
    for (const auto& [kind, index] : indices_) {
      if (has_unsampled_stratum && kind.event == StepEvent::kRemembered && weights[index] != 0) {
        gains[index] = 0.0;
      }
    }
    auto best = static_cast<std::size_t>(std::ranges::max_element(gains) - gains.begin());
    const double best_gain = gains[best];
    // A stratum's values mean nothing without those of its control.
    if (const std::size_t control = *find_stratum(get_control_kind(strata_[best].pattern));
        weights[control] == 0) {
      best = control;
    } else if (best_gain == 0.0) {
      return samples;
    }
    Sample sample = make_next_sample(best).value();
    if (sample.steps.size() > step_budget) {
      return samples;
    }
    step_budget -= sample.steps.size();
    ++strata_[best].drawn_count;
    for (const StepGroup& group : group_steps(sample)) {
      weights[group.stratum] += group.get_weight();
      for (const std::size_t position : group.positions) {
        strata_[group.stratum].drawn_steps[sample.steps[position].index] = count_warm_up_steps();
      }
    }
    drawn_step_count_ += sample.steps.size();
    samples.push_back(std::move(sample));
  }
}

std::vector<StepRecord> Strata::add_results(const Sample& sample,
                                            std::span<const sweep::StepResult> results) {
  std::vector<StepRecord> failed_steps;
  for (StepGroup& group : group_steps(sample)) {
    std::erase_if(group.positions, [&](std::size_t position) {
      const bool is_unexpected = !sample.is_control && results[position].has_failed &&
                                 sample.steps[position].kind.event != StepEvent::kFailure;
      if (is_unexpected) {
        failed_steps.push_back(sample.steps[position]);
      }
      return is_unexpected;
    });
    if (group.positions.empty()) {
      continue;
    }
    double excess = 0.0;
    double failure_count = 0.0;
    for (const std::size_t position : group.positions) {
      const sweep::StepResult& result = results[position];
      excess += convert_time(result.slowest_time - result.fault_free_ideal_time -
                             (sample.is_control ? Picoseconds{0} : sample.steps[position].overrun));
      failure_count += result.has_failed ? 1 : 0;
    }
    const auto count = static_cast<double>(group.positions.size());
    Stratum& stratum = strata_[group.stratum];
    stratum.failure_shares.add_value(failure_count / count, group.get_weight());
    stratum.add_observation({excess / count, group.get_weight(),
                             std::max<std::size_t>(sample.warm_up_count, 1),
                             sample.steps[group.positions.back()].index});
  }
  return failed_steps;
}

StepCost Strata::estimate_cost(const StepKind& kind, Picoseconds ideal_time) const {
  StepCost cost = guess_cost(kind, ideal_time);
  const Stratum* const control = find_control(kind.pattern);
  if (control == nullptr) {
    return cost;
  }
  const auto estimate_mean = [&](const Stratum& stratum) {
    return Estimate{stratum.excesses.get_mean(),
                    estimate_variance(stratum) / stratum.excesses.weight};
  };
  cost.healthy_excess = estimate_mean(*control);
  cost.has_control = true;
  // The courses draw from a bounded range, which has to include the tails.
  cost.healthy_excess.variance *= 2;
  cost.step_variance = estimate_variance(*control);
  const std::optional<std::size_t> index = find_stratum(kind);
  if (kind.event == StepEvent::kHealthy || !index || strata_[*index].excesses.values.empty()) {
    return cost;
  }
  const Stratum& stratum = strata_[*index];
  cost.excess = estimate_mean(stratum);
  cost.step_variance = estimate_variance(stratum);
  cost.excess.mean -= cost.healthy_excess.mean;
  const double probability = stratum.failure_shares.get_mean();
  cost.failure_probability = {probability,
                              probability * (1 - probability) / stratum.failure_shares.weight};
  return cost;
}

CostModel Strata::make_cost_model() const {
  CostModel model{[this](const StepKind& kind, Picoseconds ideal_time) {
                    return estimate_cost(kind, ideal_time);
                  },
                  std::vector<double>(job_->get_classes().size())};
  std::vector<std::size_t> value_counts(model.type_excesses.size());
  for (const auto& [kind, index] : indices_) {
    const std::size_t count = strata_[index].excesses.values.size();
    if (kind.event == StepEvent::kSteady && kind.fault_type != kPooledType &&
        count > value_counts[kind.fault_type]) {
      value_counts[kind.fault_type] = count;
      model.type_excesses[kind.fault_type] = estimate_cost(kind, {}).excess.mean;
    }
  }
  return model;
}

// The transport's memory can err in one direction for all strata, so their deviations add up.
double Strata::compute_history_deviation(std::span<const double> step_counts) const {
  const double max_deviation = kMaxHistoryErrorRoundTripCount *
                               convert_time(job_->get_scenario().fabric.get_unloaded_round_trip());
  double deviation = 0.0;
  for (std::size_t index = 0; index < strata_.size(); ++index) {
    if (const Stratum& stratum = strata_[index]; !stratum.excesses.values.empty()) {
      const double excess = stratum.excesses.get_mean() - get_healthy_excess(stratum.pattern);
      deviation += step_counts[index] * stratum.warm_up_inverses.get_mean() *
                   std::min(kHistoryErrorShare * std::abs(excess), max_deviation);
    }
  }
  return deviation;
}

double Strata::compute_drift_deviation(const Timeline& timeline,
                                       std::span<const double> step_counts) const {
  double deviation = 0.0;
  for (const auto& [kind, index] : indices_) {
    if (strata_[index].is_control) {
      const auto healthy = timeline.kinds.find(kind);
      const double healthy_count =
          healthy == timeline.kinds.end() ? 0.0 : healthy->second.step_count;
      deviation +=
          (step_counts[index] + std::min(healthy_count, kDriftStepRatio * step_counts[index])) *
          kDriftShare * std::sqrt(estimate_variance(strata_[index]));
    }
  }
  return deviation;
}

// After the first fault, the steps deviate from the healthy mean in another order than without it.
double Strata::compute_healthy_variance(const Timeline& timeline) const {
  double variance = 0.0;
  bool has_fault = false;
  for (const auto& [kind, totals] : timeline.kinds) {
    has_fault |= kind.event != StepEvent::kHealthy;
    if (const Stratum* const control = find_control(kind.pattern)) {
      variance +=
          totals.step_count * control->excesses.sum_squared_deviations() / control->excesses.weight;
    }
  }
  return has_fault ? variance : 0.0;
}

// The degrees of freedom are those of Welch and Satterthwaite.
SamplingError Strata::compute_error(const Timeline& timeline) const {
  const std::vector<double> step_counts = count_steps(timeline);
  double variance = square(compute_history_deviation(step_counts)) +
                    square(compute_drift_deviation(timeline, step_counts)) +
                    compute_healthy_variance(timeline);
  double third_moment = 0.0;
  double divisor = 0.0;
  for (std::size_t index = 0; index < strata_.size(); ++index) {
    const auto count = static_cast<double>(strata_[index].excesses.values.size());
    const double part =
        square(step_counts[index]) * estimate_variance(strata_[index]) *
        (count == 0 ? kUnsampledVarianceFactor : 1 / strata_[index].excesses.weight);
    // Which steps lose a packet differs between a sample and the job, so measuring all leaves this.
    variance +=
        part +
        (strata_[index].is_control ? 0.0 : step_counts[index] * estimate_variance(strata_[index]));
    third_moment += (strata_[index].is_control ? -1 : 1) * step_counts[index] *
                    square(step_counts[index]) *
                    strata_[index].excesses.compute_mean_third_moment();
    divisor += square(part) / (count + 2);
  }
  return {variance, divisor == 0.0 ? 1.0 : square(variance) / divisor, third_moment};
}

}  // namespace spray::forecast
