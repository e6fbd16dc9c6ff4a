#include "forecast/course.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/hash.hpp"
#include "base/portable_math.hpp"

namespace spray::forecast {
namespace {

enum class DrawPurpose : std::uint32_t { kExcess = 0x666f'7201, kProbability, kFailure, kLateness };

// The NICs take a few steps to use a repaired link fully.
constexpr int kAftermathStepCount = 2;

constexpr std::size_t kMaxOutageCount = 8;  // Of a candidate.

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
      failure_tracker_(job, costs, index),
      classes_(job.get_classes().size()) {}

void Course::advance_steps(std::uint64_t end_step, Picoseconds end_time,
                           std::span<const StepLoads> drawn_loads) {
  constexpr std::uint64_t kMaxIterationCount = 100'000;
  const std::uint64_t end_iteration = iteration_count_ + kMaxIterationCount;
  while (step_ < end_step && start_ < std::min(end_time, job_->get_duration()) &&
         iteration_count_ < end_iteration) {
    if (drawn_loads.empty()) {
      add_steps(job_->get_typical_loads(step_), job_->count_equal_steps(step_));
    } else {
      add_steps(drawn_loads[step_ - drawn_loads.front().step], 1);
    }
  }
}

Course::PatternState& Course::get_pattern_state(BlockPattern pattern, Picoseconds ideal_time) {
  auto entry = patterns_.find(pattern);
  if (entry == patterns_.end()) {
    const StepCost cost = costs_->get_cost({.pattern = pattern}, ideal_time);
    const Picoseconds tail{std::llround(std::max(cost.healthy_excess.mean, 0.0))};
    entry =
        patterns_
            .emplace(pattern, PatternState{IdealTracker(*job_),
                                           cost.has_control ? std::optional(tail) : std::nullopt})
            .first;
  }
  return entry->second;
}

std::optional<FailureCause> Course::find_failure(StepRun& run, const StepLoads& loads,
                                                 Picoseconds first_end, const IdealTracker& tracker,
                                                 const KindState& kind) {
  const std::optional<FailureCause> cause =
      failure_tracker_.find_cause(run.first.kind.pattern, loads, start_, first_end, resume_time_);
  if (const std::uint64_t count = draw_success_count(kind.failure_probability);
      run.first.kind.event == StepEvent::kFailure && count < (cause ? 1 : run.count)) {
    run.count = count + 1;
    const Picoseconds duration = loads.ideal_time + run.first.overrun + kind.added_time;
    return FailureCause{tracker.get_leader(), {}, std::max(duration, {})};
  }
  if (const std::uint64_t count = cause ? draw_success_count(cause->span.probability) : UINT64_MAX;
      cause && count < run.count &&
      (count == 0 || start_ + static_cast<std::int64_t>(count) * run.period < cause->span.end)) {
    run.count = count + 1;
    return cause;
  }
  return std::nullopt;
}

void Course::add_steps(const StepLoads& loads, std::uint64_t max_count) {
  ++iteration_count_;
  const Scenario& scenario = job_->get_scenario();
  const BlockPattern pattern = job_->get_pattern(step_);
  auto& [tracker, tail] = get_pattern_state(pattern, loads.ideal_time);
  const bool has_writes = loads.ideal_time.count() != 0;
  StepState state{.next_change = kNever};
  if (has_writes) {
    state = tracker.evaluate_step(loads, start_, previous_end_, tail);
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
  const Picoseconds exposure_end = ideal_end + tail.value_or(Picoseconds{0});
  if (state.event != StepEvent::kUnnoticed && state.next_change > exposure_end) {
    const Picoseconds bin_end =
        std::min((start_ / bin_duration_ + 1) * bin_duration_, job_->get_duration());
    run.count =
        std::min({max_count, divide_rounding_up(bin_end - start_, run.period),
                  static_cast<std::uint64_t>((state.next_change - exposure_end) / run.period) + 1});
  }
  const std::optional<FailureCause> cause =
      has_writes ? find_failure(run, loads, exposure_end, tracker, kind) : std::nullopt;

  record_steps(run, tracker, kind);
  if (const std::uint64_t success_count = run.count - (cause ? 1 : 0);
      !is_healthy && success_count != 0) {
    charge_steps(tracker, state, run, kind.excess, success_count);
  }
  track_losses(tracker, run, start_ + duration);
  const Picoseconds last_start = start_ + static_cast<std::int64_t>(run.count - 1) * run.period;
  previous_end_ = has_writes ? last_start + duration : previous_end_;
  const Picoseconds next_start =
      std::max(last_start + run.period + draw_lateness(run, kind),
               last_start + std::min(run.period, ideal_end - start_ + round_trip));
  if (cause) {
    previous_end_ = last_start + cause->duration;
    restart_job(cause->incident, last_start,
                std::max(next_start, scenario.job.get_next_start(last_start, previous_end_)));
  }
  step_ += run.count;
  start_ = std::max(next_start, resume_time_);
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

void Course::track_losses(const IdealTracker& tracker, const StepRun& run, Picoseconds step_end) {
  const std::uint64_t end_step = step_ + run.count + job_->count_remembering_steps();
  for (const auto& [fault_class, share] : tracker.get_shares()) {
    if (job_->is_lossy_class(fault_class)) {
      lossy_class_ = fault_class;
      memory_end_step_ = end_step;
    }
  }
  const StepEvent event = run.first.kind.event;
  // The baselines send no parity, and a replay could fail their steps.
  if (job_->get_scenario().transport.path_selection != transport::PathSelection::kAdaptive ||
      event < StepEvent::kUnnoticed || event == StepEvent::kFailure ||
      tracker.get_leader().fault.get_named_kind() != FaultKind::kDown) {
    return;
  }
  lossy_class_ = tracker.get_leader().fault_class;
  memory_end_step_ = end_step;
  if (outages_.size() == kMaxOutageCount) {
    outages_.erase(outages_.begin());
  }
  outages_.push_back({tracker.get_leader(), start_, step_end, end_step});
}

Course::KindState& Course::get_kind_state(const StepRecord& step) {
  const auto [entry, is_new] = kinds_.try_emplace(step.kind);
  KindState& state = entry->second;
  if (is_new) {
    const StepKind& kind = step.kind;
    const auto draw_quantile = [&](DrawPurpose purpose) {
      return draw_course_quantile(index_, job_->get_scenario().seed, purpose, kind.pattern,
                                  kind.event, kind.fault_type, kind.has_overrun);
    };
    const StepCost cost = costs_->get_cost(kind, step.ideal_time);
    state.excess = cost.excess.mean;
    state.step_variance = cost.step_variance;
    state.added_time = Picoseconds{
        std::llround(cost.healthy_excess.get_quantile(get_van_der_corput_value(index_)) +
                     cost.excess.get_quantile(draw_quantile(DrawPurpose::kExcess)))};
    state.failure_probability =
        cost.failure_probability.get_quantile(draw_quantile(DrawPurpose::kProbability));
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
      std::llround(Estimate{0.0, static_cast<double>(run.count) * kind.step_variance}.get_quantile(
          convert_to_unit_interval(
              hash_values(scenario.seed, DrawPurpose::kLateness, index_, step_))))};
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
    candidate.resume_time = reset_time_;
    std::ranges::copy_if(outages_, std::back_inserter(candidate.outages),
                         [&](const MetOutage& outage) {
                           return candidate.steps.back().index < outage.memory_end_step;
                         });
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
void Course::charge_steps(IdealTracker& tracker, const StepState& state, const StepRun& run,
                          double excess, std::uint64_t step_count) {
  const auto count = static_cast<double>(step_count);
  const auto remaining_time = static_cast<double>((job_->get_duration() - start_).count());
  const double overrun =
      std::min(count * static_cast<double>(state.overrun.count()), remaining_time);
  const double lost_time = std::min(overrun + count * excess, remaining_time);
  if (job_->has_slices() && state.event == StepEvent::kSteady) {
    slice_overruns_[job_->get_slice(step_) % slice_overruns_.size()] += overrun;
  }
  const Picoseconds last_start = start_ + static_cast<std::int64_t>(step_count - 1) * run.period;
  if (const Picoseconds checkpoint = find_checkpoint(last_start);
      std::exchange(checkpoint_time_, checkpoint) != checkpoint) {
    loss_since_checkpoint_ = 0.0;
  }
  const std::int64_t later_count = (last_start - checkpoint_time_) / run.period + 1;
  loss_since_checkpoint_ += lost_time * std::min(static_cast<double>(later_count) / count, 1.0);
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

Picoseconds Course::find_checkpoint(Picoseconds time) const {
  const Picoseconds period = job_->get_scenario().job.checkpoint_period;
  return period.count() == 0 ? time : time - (time - resume_time_) % period;
}

// All time from the checkpoint to the next step is lost, and counts once.
void Course::restart_job(const ClassifiedIncident& cause, Picoseconds failure_start,
                         Picoseconds next_start) {
  const JobConfig& config = job_->get_scenario().job;
  const Picoseconds checkpoint = find_checkpoint(failure_start);
  resume_time_ = std::max(next_start, previous_end_ + config.restart_time);
  const double cost =
      static_cast<double>((std::min(resume_time_, job_->get_duration()) - checkpoint).count()) -
      (checkpoint == checkpoint_time_ ? loss_since_checkpoint_ : 0.0);
  if (config.restart_time.count() != 0) {
    // The NICs have forgotten what they knew.
    recent_steps_.clear();
    outages_.clear();
    reset_time_ = resume_time_;
    previous_end_ = Picoseconds{0};
    aftermath_step_count_ = 0;
    memory_end_step_ = 0;
    is_uncertain_ = true;
  }
  charge_class(cause.fault_class, cost);
  classes_[cause.fault_class].restart_time += cost;
  ++classes_[cause.fault_class].restart_count;
  if (index_ == 0) {
    IncidentCost& total = failure_costs_[cause.id];
    total = {cause, total.lost_time + cost, total.restart_count + 1};
  }
}

void Course::charge_class(std::uint32_t fault_class, double lost_time) {
  ClassCost& cost = classes_[fault_class];
  cost.lost_time += lost_time;
  cost.binned_lost_times.resize(kTimeBinCount);
  cost.binned_lost_times[start_ / bin_duration_] += lost_time;
}

std::uint64_t Course::get_work_count() const {
  std::uint64_t count = iteration_count_;
  for (const auto& [pattern, state] : patterns_) {
    count += state.tracker.get_evaluation_count();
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
  const auto group_count = static_cast<double>(slice_overruns_.size());
  const double mean_overrun =
      std::accumulate(slice_overruns_.begin(), slice_overruns_.end(), 0.0) / group_count;
  for (const double overrun : slice_overruns_) {
    timeline.load_variance +=
        (overrun - mean_overrun) * (overrun - mean_overrun) * group_count / (group_count - 1);
  }
  std::map<std::uint64_t, IncidentCost> incidents = std::move(failure_costs_);
  for (auto& [pattern, state] : patterns_) {
    for (const IncidentCost& cost : state.tracker.take_worst_incidents()) {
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
