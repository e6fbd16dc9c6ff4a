#include "analysis/suspects/interval_search.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "base/portable_math.hpp"

namespace spray::suspects {
namespace {

// Besides the choice of its start, which the events show to within their mean distance.
constexpr double kIntervalCost = 2.5;
// No fault treats all its routes alike, so the gain from splitting it grows with its events. So
// does the cost: a hypothesis pays this times their count^(3/4).
constexpr double kSizeCost = 0.8;
constexpr double kMinOutageEventRatio = 16.0;  // To the unaffected packets.
constexpr int kRefinementCount = 3;
constexpr std::size_t kMinParallelTrialCount = 8192;

double add_probabilities(double first, double second) { return first + second - first * second; }

double compute_event_probability(const auto& trial, double probability) {
  const double own =
      trial.crossing_count == 2 ? add_probabilities(probability, probability) : probability;
  return std::min(kMaxProbability, add_probabilities(trial.probability, own));
}

// The best start of an interval that is still open, less the gains of the trials before it.
struct OpenInterval {
  double gain = -HUGE_VAL;
  std::size_t first_index = 0;

  void consider_start(double start_gain, std::size_t index) {
    if (start_gain > gain) {
      *this = {start_gain, index};
    }
  }
};

}  // namespace

IntervalSearch::IntervalSearch(std::span<const Trial> trials, Prior prior)
    : trials_(trials), prior_(prior), steps_(trials.size()) {
  // Direct-mapped. A collision only repeats a class.
  constexpr int kMaxSlotBitCount = 10;
  const int shift =
      32 - std::min(static_cast<int>(std::bit_width(trials.size())), kMaxSlotBitCount);
  std::array<std::uint32_t, 1 << kMaxSlotBitCount> slots;  // NOLINT(*-member-init)
  std::fill_n(slots.begin(), std::size_t{1} << (32 - shift), UINT32_MAX);
  classes_.reserve(std::min(trials.size(), slots.size()));
  for (std::size_t index = 0; index < trials.size(); ++index) {
    const Trial& trial = trials[index];
    const std::uint32_t key =
        std::bit_cast<std::uint32_t>(trial.probability) + trial.crossing_count;
    std::uint32_t& slot = slots[(std::uint64_t{key * 0x9e3779b9U}) >> shift];
    if (slot == UINT32_MAX || classes_[slot].probability != trial.probability ||
        classes_[slot].crossing_count != trial.crossing_count) {
      slot = static_cast<std::uint32_t>(classes_.size());
      classes_.push_back({trial.probability, trial.crossing_count, 0.0});
    }
    steps_[index].class_index = slot;
  }
}

double IntervalSearch::count_packets(std::size_t first, std::size_t last, bool is_inner) const {
  const Exposure& begin = trials_[first].exposure;
  const Exposure& end = trials_[last].exposure;
  return is_inner ? double{end.inner_through} - begin.inner_before
                  : double{end.through} - begin.before;
}

// The Viterbi path of a fault that is either active or not.
IntervalSearch::Result IntervalSearch::find_intervals(double probability, Picoseconds flight_time) {
  const Picoseconds min_inner_duration = flight_time == kNever ? kNever : 3 * flight_time;
  const double hazard = -approximate_log(1 - probability);
  const double packet_count = trials_.front().exposure.total + static_cast<double>(trials_.size());
  const double interval_cost =
      kIntervalCost + prior_.interval_cost +
      prior_.start_cost_share * approximate_log(1 + probability * packet_count);
  Result result{.probability = probability};
  OpenInterval interval;
  OpenInterval long_interval;
  std::size_t long_start_count = 0;
  for (TrialClass& entry : classes_) {
    entry.value =
        approximate_log(compute_event_probability(entry, probability) / entry.probability);
  }
  double best_gain = 0.0;
  double gain_sum = 0.0;
  for (std::size_t index = 0; index < trials_.size(); ++index) {
    const Trial& trial = trials_[index];
    Step& step = steps_[index];
    step.has_end = false;
    step.previous_gain = best_gain;
    step.start_gain = best_gain - interval_cost - gain_sum;
    interval.consider_start(step.start_gain + hazard * trial.exposure.before, index);
    for (; trial.time - trials_[long_start_count].time >= min_inner_duration; ++long_start_count) {
      long_interval.consider_start(steps_[long_start_count].start_gain +
                                       hazard * trials_[long_start_count].exposure.inner_before,
                                   long_start_count);
    }
    gain_sum += classes_[step.class_index].value;
    const auto consider_end = [&](const OpenInterval& open, double exposure, bool is_long) {
      if (const double gain = open.gain + gain_sum - hazard * exposure; gain > best_gain) {
        best_gain = step.gain = gain;
        step.first_index = static_cast<std::uint32_t>(open.first_index);
        step.has_end = true;
        step.is_long = is_long;
      }
    };
    consider_end(interval, trial.exposure.through, /*is_long=*/false);
    if (long_start_count != 0) {
      consider_end(long_interval, trial.exposure.inner_through, /*is_long=*/true);
    }
  }
  result.gain = best_gain;
  double event_count = 0.0;
  for (std::size_t index = result.gain > 0 ? trials_.size() : 0; index-- != 0;) {
    const Step& step = steps_[index];
    const std::size_t first = step.first_index;
    if (step.has_end && step.is_long && !is_outage(first, index, flight_time)) {
      result.gain -= step.gain - steps_[first].previous_gain;
      index = first;
    } else if (step.has_end) {
      result.ranges.emplace_back(first, index);
      result.cost += interval_cost + hazard * count_packets(first, index, step.is_long);
      result.interval_cost += interval_cost;
      const auto count = static_cast<double>(index - first + 1);
      // A long outage has no misfit: it loses every packet, and its edges do not count.
      event_count += trials_[index].time - trials_[first].time < min_inner_duration ? count : 0.0;
      index = first;
    }
  }
  // If every interval was rejected, the gain would be the rounding error of their subtraction.
  if (result.ranges.empty()) {
    return {.probability = probability};
  }
  std::ranges::reverse(result.ranges);
  const double root = std::sqrt(event_count);
  result.size_cost = prior_.size_cost_share * kSizeCost * root * std::sqrt(root);
  result.cost += result.size_cost;
  result.gain -= result.size_cost;
  return result;
}

// By expectation maximization, for the intervals of `result`.
double IntervalSearch::estimate_probability(const Result& result) {
  double probability = result.probability;
  for (int iteration = 0; iteration < kRefinementCount; ++iteration) {
    for (TrialClass& entry : classes_) {
      entry.value =
          entry.crossing_count * probability / compute_event_probability(entry, probability);
    }
    double caused_count = 0.0;
    double packet_count = 0.0;
    for (const auto& [first, last] : result.ranges) {
      packet_count += count_packets(first, last, /*is_inner=*/false);
      for (const Step& step : std::span(steps_).subspan(first, last - first + 1)) {
        caused_count += classes_[step.class_index].value;
        packet_count += classes_[step.class_index].crossing_count;
      }
    }
    probability = std::min(caused_count / packet_count, kMaxProbability);
  }
  return probability;
}

IntervalSearch::Result IntervalSearch::fit_outages(Picoseconds flight_time) {
  return find_intervals(kMaxProbability, flight_time);
}

// Random events at both ends of a quiet time are none.
bool IntervalSearch::is_outage(std::size_t first, std::size_t last, Picoseconds flight_time) const {
  const std::span trials = trials_.subspan(first, last - first + 1);
  const auto inner_count =
      static_cast<double>(std::ranges::count_if(trials, [&](const Trial& trial) {
        return trial.time >= trials.front().time + flight_time &&
               trial.time <= trials.back().time - flight_time;
      }));
  return static_cast<double>(trials.size()) >=
             kMinOutageEventRatio * count_packets(first, last, /*is_inner=*/false) ||
         inner_count >=
             kMinOutageEventRatio * std::max(count_packets(first, last, /*is_inner=*/true), 1.0);
}

IntervalSearch::Result IntervalSearch::refine_probability(double probability) {
  Result result = find_intervals(std::min(probability, kMaxProbability));
  for (int round = 0; round < kRefinementCount && !result.ranges.empty(); ++round) {
    const double estimate = estimate_probability(result);
    if (std::abs(estimate - result.probability) < 3e-3 * estimate) {
      break;
    }
    result = find_intervals(estimate);
  }
  return result;
}

IntervalSearch::Result IntervalSearch::fit_random_events(ThreadBudget& threads) {
  // The search starts from one interval with all events, and from shorter ones.
  const auto count = static_cast<double>(trials_.size());
  const double lasting_probability = std::min(
      count / (count + count_packets(0, trials_.size() - 1, /*is_inner=*/false)), kMaxProbability);
  const std::array probabilities{lasting_probability, std::sqrt(lasting_probability), 0.7};
  const std::size_t start_count = probabilities.size() - (lasting_probability > 0.5 ? 1 : 0);
  std::array<Result, probabilities.size()> results;
  if (trials_.size() >= kMinParallelTrialCount && threads.get_idle_count() != 0) {
    std::atomic<std::size_t> next_index = 0;
    threads.run_on_idle_threads(start_count, [&] {
      IntervalSearch copy = *this;
      for (std::size_t index = next_index++; index < start_count; index = next_index++) {
        results.at(index) = copy.refine_probability(probabilities.at(index));
      }
    });
  } else {
    for (std::size_t index = 0; index < start_count; ++index) {
      results.at(index) = refine_probability(probabilities.at(index));
    }
  }
  Result& best = *std::ranges::max_element(results, {}, &Result::gain);
  return best.gain > 0 ? std::move(best) : Result{};
}

}  // namespace spray::suspects
