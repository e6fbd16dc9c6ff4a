#include "forecast/course.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/hash.hpp"
#include "base/portable_math.hpp"

namespace spray::forecast {
namespace {

enum class DrawPurpose : std::uint32_t { kExcess = 0x666f'7201, kProbability, kFailure, kLateness };

// The NICs take a few steps to use a repaired link fully.
constexpr int kAftermathStepCount = 2;

// `estimate` for a `quantile` in [0, 1) of a uniform distribution with its variance.
double get_quantile(const Estimate& estimate, double quantile) {
  return estimate.mean + (quantile - 0.5) * std::sqrt(12 * estimate.variance);
}

std::uint64_t divide_rounding_up(Picoseconds time, Picoseconds period) {
  return (time + period - Picoseconds{1}) / period;
}

}  // namespace

Course::Course(const Job& job, const CostModel& costs, std::uint64_t index,
               std::size_t candidate_count)
    : job_(&job),
      costs_(&costs),
      index_(index),
      candidate_count_(candidate_count),
      bin_duration_(job.get_duration() / std::int64_t{kTimeBinCount} + Picoseconds{1}),
      classes_(job.get_classes().size()) {}

void Course::advance_steps(std::uint64_t end_step, Picoseconds end_time,
                           std::span<const StepLoads> drawn_loads) {
  constexpr std::uint64_t kMaxIterationCount = 100'000;
  const std::uint64_t end_iteration = iteration_count_ + kMaxIterationCount;
  while (step_ < end_step && start_ < std::min(end_time, job_->get_duration()) &&
         iteration_count_ < end_iteration) {
    if (drawn_loads.empty()) {
      add_steps(job_->get_pattern_loads(job_->get_pattern(step_)), job_->count_equal_steps(step_));
    } else {
      add_steps(drawn_loads[step_ - drawn_loads.front().step], 1);
    }
  }
}

void Course::add_steps(const StepLoads& loads, std::uint64_t max_count) {
  ++iteration_count_;
  const Scenario& scenario = job_->get_scenario();
  const BlockPattern pattern = job_->get_pattern(step_);
  IdealTracker& tracker = trackers_.try_emplace(pattern, *job_).first->second;
  const bool has_writes = loads.ideal_time.count() != 0;
  StepState state{.next_change = kNever};
  if (has_writes) {
    state = tracker.evaluate_step(loads, start_, previous_end_);
    track_aftermath(state);
    if (state.event == StepEvent::kRemembered) {
      max_count = std::min(max_count, memory_end_step_ - step_);
    }
  }
  const bool is_healthy = state.event == StepEvent::kHealthy;
  StepRun run{
      .first = {step_,
                start_,
                loads.ideal_time,
                state.overrun,
                {pattern, state.event, is_healthy ? 0 : job_->get_fault_type(state.leading_class),
                 state.overrun.count() != 0}},
      .period = {},
      .count = 1};
  KindState& kind = get_kind_state(run.first);

  const Picoseconds ideal_end = start_ + loads.ideal_time + state.overrun;
  const Picoseconds duration =
      has_writes ? std::max(ideal_end - start_ + kind.added_time, loads.ideal_time)
                 : Picoseconds{0};
  const Picoseconds round_trip = scenario.fabric.get_unloaded_round_trip();
  run.period = std::max(scenario.job.get_next_start({}, duration), duration + round_trip);
  is_uncertain_ = is_uncertain_ || run.period != scenario.job.step_period;
  if (state.event != StepEvent::kUnnoticed && state.next_change > ideal_end) {
    const Picoseconds bin_end =
        std::min((start_ / bin_duration_ + 1) * bin_duration_, job_->get_duration());
    run.count =
        std::min({max_count, divide_rounding_up(bin_end - start_, run.period),
                  static_cast<std::uint64_t>((state.next_change - ideal_end) / run.period) + 1});
  }
  const std::uint64_t success_count = draw_success_count(kind.failure_probability);
  const bool fails = success_count < run.count;
  run.count = fails ? success_count + 1 : run.count;

  record_steps(run, tracker, kind);
  if (!is_healthy) {
    charge_steps(tracker, state, kind.excess, run.count);
  }
  for (const auto& [fault_class, share] : tracker.get_shares()) {
    if (job_->is_lossy_class(fault_class)) {
      lossy_class_ = fault_class;
      memory_end_step_ = step_ + run.count + job_->count_remembering_steps();
    }
  }
  const Picoseconds last_start = start_ + static_cast<std::int64_t>(run.count - 1) * run.period;
  previous_end_ = has_writes ? last_start + duration : previous_end_;
  Picoseconds next_start =
      std::max(last_start + run.period + draw_lateness(run, kind),
               last_start + std::min(run.period, ideal_end - start_ + round_trip));
  if (fails) {
    restart_job(tracker, state.leading_class, last_start);
    next_start = std::max(next_start, resume_time_);
  }
  step_ += run.count;
  start_ = next_start;
}

void Course::track_aftermath(StepState& state) {
  if (state.event > StepEvent::kAftermath) {
    previous_class_ = state.leading_class;
    aftermath_step_count_ = kAftermathStepCount;
  } else if (aftermath_step_count_ != 0) {
    --aftermath_step_count_;
    state = {.event = StepEvent::kAftermath, .leading_class = previous_class_};
  } else if (state.event == StepEvent::kHealthy && step_ < memory_end_step_) {
    state.event = StepEvent::kRemembered;
    state.leading_class = lossy_class_;
  }
}

Course::KindState& Course::get_kind_state(const StepRecord& step) {
  const auto [entry, is_new] = kinds_.try_emplace(step.kind);
  KindState& state = entry->second;
  if (is_new) {
    const StepKind& kind = step.kind;
    // Two consecutive courses err in opposite directions, so that their mean does not.
    const auto draw_quantile = [&](DrawPurpose purpose) {
      const double quantile = convert_to_unit_interval(
          hash_values(job_->get_scenario().seed, purpose, (index_ + 1) / 2, kind.pattern,
                      kind.event, kind.fault_type, kind.has_overrun));
      return index_ == 0 ? 0.5 : (index_ % 2 == 0 ? quantile : 1.0 - quantile);
    };
    const StepCost cost = costs_->get_cost(kind, step.ideal_time);
    state.excess = cost.excess.mean;
    state.step_variance = cost.step_variance;
    state.added_time = Picoseconds{
        std::llround(get_quantile(cost.healthy_excess, get_van_der_corput_value(index_)) +
                     get_quantile(cost.excess, draw_quantile(DrawPurpose::kExcess)))};
    state.failure_probability =
        get_quantile(cost.failure_probability, draw_quantile(DrawPurpose::kProbability));
    is_uncertain_ = is_uncertain_ || cost.failure_probability.variance != 0.0;
  }
  return state;
}

std::uint64_t Course::draw_success_count(double probability) {
  if (probability <= 0.0 || probability >= 1.0) {
    return probability <= 0.0 ? UINT64_MAX : 0;
  }
  const double uniform = convert_to_unit_interval(
      hash_values(job_->get_scenario().seed, DrawPurpose::kFailure, index_, step_));
  return static_cast<std::uint64_t>(std::min(
      compute_log(1.0 - uniform) / std::min(compute_log(1.0 - probability), -1e-18), 1e18));
}

Picoseconds Course::draw_lateness(const StepRun& run, const KindState& kind) const {
  const Scenario& scenario = job_->get_scenario();
  if (index_ == 0 || run.period == scenario.job.step_period || run.first.ideal_time.count() == 0) {
    return Picoseconds{0};
  }
  return Picoseconds{
      std::llround(get_quantile({0.0, static_cast<double>(run.count) * kind.step_variance},
                                convert_to_unit_interval(hash_values(
                                    scenario.seed, DrawPurpose::kLateness, index_, step_))))};
}

void Course::record_steps(const StepRun& run, const IdealTracker& tracker, KindState& kind) {
  const auto list_steps = [&](std::uint64_t count) {
    const std::size_t own_count = std::min<std::uint64_t>(count, Candidate::kMaxStepCount);
    const std::size_t earlier_count =
        std::min(recent_steps_.size(), Candidate::kMaxStepCount - own_count);
    std::vector<StepRecord> steps(recent_steps_.end() - static_cast<std::ptrdiff_t>(earlier_count),
                                  recent_steps_.end());
    for (std::uint64_t offset = count - own_count; offset < count; ++offset) {
      StepRecord& step = steps.emplace_back(run.first);
      step.index += offset;
      step.start += static_cast<std::int64_t>(offset) * run.period;
    }
    return steps;
  };
  std::vector<Candidate>& candidates = kind.totals.candidates;
  while (candidates.size() * kind.candidate_stride < kind.step_count + run.count) {
    Candidate& candidate = candidates.emplace_back(
        Candidate{list_steps(candidates.size() * kind.candidate_stride - kind.step_count + 1)});
    for (const auto& [fault_class, share] : tracker.get_shares()) {
      candidate.class_hash = hash_values(candidate.class_hash, job_->get_fault_type(fault_class),
                                         share.incident_count);
    }
    if (candidates.size() == 2 * candidate_count_) {
      for (std::size_t index = 1; index < candidate_count_; ++index) {
        candidates[index] = std::move(candidates[2 * index]);
      }
      candidates.resize(candidate_count_);
      kind.candidate_stride *= 2;
    }
  }
  recent_steps_ = list_steps(run.count);
  kind.step_count += run.count;
  const auto count = static_cast<double>(run.count);
  kind.totals.step_count += count;
  kind.totals.ideal_time += count * static_cast<double>(run.first.ideal_time.count());
  kind.totals.overrun += count * static_cast<double>(run.first.overrun.count());
}

// The classes divide the loss in proportion to what each costs alone.
void Course::charge_steps(IdealTracker& tracker, const StepState& state, double excess,
                          std::uint64_t step_count) {
  const double overrun =
      static_cast<double>(step_count) * static_cast<double>(state.overrun.count());
  const double lost_time = overrun + static_cast<double>(step_count) * excess;
  tracker.charge_overrun(overrun);
  const auto get_weight = [&](std::uint32_t fault_class, const ClassShare& share) {
    // What the samples found for a rare event is the leading class's alone.
    const double own_excess = fault_class == state.leading_class
                                  ? excess
                                  : costs_->type_excesses[job_->get_fault_type(fault_class)];
    return 1e3 * static_cast<double>(share.solitary_overrun) + std::max(own_excess, 0.0);
  };
  double total_weight = 0.0;
  double total_overrun = 0.0;
  for (const auto& [fault_class, share] : tracker.get_shares()) {
    total_weight += get_weight(fault_class, share);
    total_overrun += static_cast<double>(share.solitary_overrun);
  }
  if (total_weight == 0.0) {
    charge_class(state.leading_class, lost_time);
  }
  if (total_overrun == 0.0) {
    classes_[state.leading_class].ideal_time += overrun;
  }
  for (const auto& [fault_class, share] : tracker.get_shares()) {
    if (const double weight = get_weight(fault_class, share); weight != 0.0) {
      charge_class(fault_class, lost_time * weight / total_weight);
    }
    if (share.solitary_overrun != 0) {
      classes_[fault_class].ideal_time +=
          overrun * static_cast<double>(share.solitary_overrun) / total_overrun;
    }
  }
}

void Course::restart_job(IdealTracker& tracker, std::uint32_t fault_class,
                         Picoseconds failure_start) {
  const JobConfig& config = job_->get_scenario().job;
  Picoseconds lost_time =
      std::clamp(job_->get_duration() - previous_end_, Picoseconds{0}, config.restart_time);
  if (config.checkpoint_period.count() != 0) {
    lost_time += std::max(failure_start - resume_time_, {}) % config.checkpoint_period;
  }
  resume_time_ = previous_end_ + config.restart_time;
  if (config.restart_time.count() != 0) {
    // The NICs have forgotten what they knew.
    recent_steps_.clear();
    previous_end_ = Picoseconds{0};
    aftermath_step_count_ = 0;
    memory_end_step_ = 0;
    is_uncertain_ = true;
  }
  const auto cost = static_cast<double>(lost_time.count());
  tracker.charge_restart(cost);
  charge_class(fault_class, cost);
  classes_[fault_class].restart_time += cost;
  ++classes_[fault_class].restart_count;
}

void Course::charge_class(std::uint32_t fault_class, double lost_time) {
  ClassCost& cost = classes_[fault_class];
  cost.lost_time += lost_time;
  cost.binned_lost_times.resize(kTimeBinCount);
  cost.binned_lost_times[start_ / bin_duration_] += lost_time;
}

std::uint64_t Course::get_work_count() const {
  std::uint64_t count = iteration_count_;
  for (const auto& [pattern, tracker] : trackers_) {
    count += tracker.get_evaluation_count();
  }
  return count;
}

Timeline Course::take_timeline() {
  Timeline timeline;
  for (auto& [kind, state] : kinds_) {
    KindTotals& totals = timeline.kinds[kind] = std::move(state.totals);
    for (Candidate& candidate : totals.candidates) {
      candidate.weight = totals.step_count / static_cast<double>(totals.candidates.size());
    }
  }
  timeline.classes = std::move(classes_);
  for (const ClassCost& cost : timeline.classes) {
    timeline.lost_time.mean += cost.lost_time;
    timeline.restart_count.mean += cost.restart_count;
  }
  std::map<std::uint64_t, IncidentCost> incidents;
  for (auto& [pattern, tracker] : trackers_) {
    for (const IncidentCost& cost : tracker.take_worst_incidents()) {
      IncidentCost& total = incidents[cost.incident.id];
      total = {cost.incident, total.lost_time + cost.lost_time,
               total.restart_count + cost.restart_count};
    }
  }
  for (const auto& [id, cost] : incidents) {
    timeline.worst_incidents.push_back(cost);
  }
  return timeline;
}

}  // namespace spray::forecast
