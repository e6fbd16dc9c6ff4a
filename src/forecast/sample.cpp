#include "forecast/sample.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <ranges>

#include "base/error.hpp"
#include "forecast/incident_stream.hpp"
#include "scenario/limits.hpp"

namespace spray::forecast {
namespace {

// The last step starts when it does in the timeline, and the one before it too. A sample with
// compute_time would shift it by the excess of the others, and so against its faults.
Picoseconds get_step_period(const Sample& sample) {
  const std::span<const StepRecord> steps = sample.steps;
  if (steps.size() == 1) {
    return Picoseconds{0};
  }
  return std::min(steps.back().start - steps[steps.size() - 2].start,
                  steps.back().start / (std::ssize(steps) - 1));
}

Picoseconds get_start_time(const Sample& sample) {
  return sample.steps.back().start - (std::ssize(sample.steps) - 1) * get_step_period(sample);
}

// A later fault belongs to the next step of the timeline, which has its cost.
Picoseconds get_end_time(const Sample& sample) {
  const StepRecord& step = sample.steps.back();
  return step.start + step.ideal_time + step.overrun;
}

// Omits the periods of a flap that would only cost their link signals.
ClassifiedIncident skip_earlier_flaps(ClassifiedIncident incident, Picoseconds time) {
  Fault& fault = incident.fault;
  if (fault.kind == FaultKind::kFlap && fault.start < time) {
    constexpr std::int64_t kKeptPeriodCount = 8;
    fault.start +=
        std::max<std::int64_t>((time - fault.start) / fault.period - kKeptPeriodCount, 0) *
        fault.period;
  }
  return incident;
}

// The NICs remember a loss for far longer than a warm-up, and send more parity meanwhile. So the
// first step of a sample replays the latest faults of that time that lose packets all along.
constexpr std::size_t kMaxReplayedCount = 16;
// That step loses as many packets as all remembered ones did, up to this share.
constexpr double kMaxReplayedProbability = 0.25;

// Collects the faults of one sample.
class FaultCollector {
 public:
  FaultCollector(const Job& job, Sample& sample)
      : sample_(&sample),
        start_time_(get_start_time(sample)),
        min_end_time_(start_time_ - job.get_scenario().fabric.signal_delay),
        history_start_(min_end_time_) {
    // A replay needs a further step to subside.
    if (sample.warm_up_count > 1) {
      const auto step_count = static_cast<double>(job.count_remembering_steps());
      history_start_ -= Picoseconds{static_cast<std::int64_t>(
          std::min(step_count * static_cast<double>(get_step_period(sample).count()),
                   static_cast<double>(start_time_.count())))};
      history_start_ = std::min(std::max(history_start_, sample.resume_time), min_end_time_);
    }
  }

  // Only a fault that ends after the first and starts before the second time matters.
  [[nodiscard]] Picoseconds get_history_start() const { return history_start_; }
  [[nodiscard]] Picoseconds get_end() const { return get_end_time(*sample_); }

  // Call in the order of the start times.
  void add_incident(const ClassifiedIncident& incident) {
    const std::optional<std::uint64_t> probed_id = sample_->probed_incident;
    if (incident.fault.start >= get_end() ||
        (probed_id &&
         (sample_->is_isolated ? incident.id != *probed_id : incident.id > *probed_id))) {
      return;
    }
    // A fault that has ended is no joint cause, but could fail a step that the incident also meets.
    if (incident.id == probed_id) {
      std::erase_if(sample_->faults,
                    [&](const Fault& fault) { return fault.end <= incident.fault.start; });
    }
    if (incident.fault.end > min_end_time_) {
      skip_earlier_flaps(incident, min_end_time_).append_faults(sample_->faults);
    }
    // A flap that is still in effect meets the warm-up anyway.
    if (is_lossy(incident.fault) && count_remembered_steps(incident.fault) > 0 &&
        (incident.fault.kind != FaultKind::kFlap || incident.fault.end <= min_end_time_)) {
      history_.push_back(incident);
    }
    if (history_.size() > kMaxReplayedCount) {
      history_.pop_front();
    }
    if (sample_->faults.size() > kMaxFaultCount) {
      throw InputError(fmt::format("step {} meets more than the limit of {} faults",
                                   sample_->steps.back().index, kMaxFaultCount));
    }
  }

  // The flaps take turns with one outage each, so that together they cut no NIC off.
  void replay_history() {
    const Picoseconds duration =
        std::max(sample_->steps.front().ideal_time, Picoseconds{kMaxReplayedCount});
    for (std::int64_t index = 0; ClassifiedIncident & incident : history_) {
      Fault& fault = incident.fault;
      fault.probability = std::clamp(fault.probability * count_remembered_steps(fault), 0.0,
                                     std::max(fault.probability, kMaxReplayedProbability));
      fault.start = start_time_;
      fault.end = start_time_ + duration;
      if (fault.kind == FaultKind::kFlap) {
        fault.kind = FaultKind::kDown;
        fault.period = fault.down_time = Picoseconds{0};
        fault.start += duration / std::ssize(history_) * index++;
        fault.end = fault.start + duration / std::ssize(history_);
      }
      incident.append_faults(sample_->faults);
    }
  }

  // One in each step, at its phase in the job. Outages in consecutive steps disturb the NICs for
  // several more, so they come as early as possible.
  void replay_outages() {
    constexpr auto kFirstPosition = static_cast<std::int64_t>(kMinOutageWarmUpCount) - 2;
    const auto has_ended = [&](const MetOutage& outage) {
      return outage.incident.fault.end <= min_end_time_;
    };
    const Picoseconds period = get_step_period(*sample_);
    std::int64_t position =
        std::min(kFirstPosition + std::ranges::count_if(sample_->outages, has_ended) - 1,
                 static_cast<std::int64_t>(sample_->warm_up_count) - 2);
    for (const MetOutage& outage : sample_->outages | std::views::reverse) {
      if (position >= kFirstPosition && has_ended(outage)) {
        ClassifiedIncident incident = outage.incident;
        Fault& fault = incident.fault;
        const Picoseconds shift = start_time_ + position-- * period - outage.step_start;
        fault.start = std::max(fault.start, outage.step_start - period / 2);
        fault.end = std::min(fault.end, outage.step_end) + shift;
        fault.start += shift;
        incident.append_faults(sample_->faults);
      }
    }
  }

 private:
  // The steps before the sample's first in which `fault` was in effect, as far as it remembers.
  [[nodiscard]] double count_remembered_steps(const Fault& fault) const {
    const Picoseconds duration =
        std::min(fault.end, min_end_time_) - std::max(fault.start, history_start_);
    return static_cast<double>(duration.count()) /
           static_cast<double>(std::max(get_step_period(*sample_), Picoseconds{1}).count());
  }

  Sample* sample_;
  Picoseconds start_time_;
  Picoseconds min_end_time_;  // Of a fault that the sample's NICs can notice.
  Picoseconds history_start_;
  std::deque<ClassifiedIncident> history_;
};

}  // namespace

void assign_faults(const Job& job, std::span<Sample> samples) {
  std::vector<FaultCollector> collectors;
  for (Sample& sample : samples) {
    if (!sample.is_control) {
      collectors.emplace_back(job, sample);
    }
  }
  std::ranges::sort(collectors, {}, &FaultCollector::get_history_start);
  std::span<FaultCollector> remaining = collectors;
  for (IncidentStream stream(job.get_classes());
       !remaining.empty() && stream.get_next_start() != kNever;) {
    const ClassifiedIncident incident = stream.pop_incident();
    for (auto collector = remaining.begin();
         collector != remaining.end() && collector->get_history_start() < incident.fault.end;
         ++collector) {
      collector->add_incident(incident);
    }
    if (remaining.front().get_end() <= incident.fault.start) {
      remaining = remaining.subspan(1);
    }
  }
  std::ranges::for_each(collectors, &FaultCollector::replay_history);
  std::ranges::for_each(collectors, &FaultCollector::replay_outages);
}

void assign_own_loads(const Job& job, std::span<Sample> samples) {
  std::vector<StepRecord*> steps;
  for (Sample& sample : samples) {
    for (std::size_t index = sample.warm_up_count;
         !sample.is_control && index < sample.steps.size(); ++index) {
      steps.push_back(&sample.steps[index]);
    }
  }
  std::ranges::stable_sort(steps, {}, &StepRecord::start);
  IdealTracker tracker(job);
  for (StepRecord* const step : steps) {
    // A later event depends on a fault's start, and so on the timeline's own course.
    if (step->ideal_time.count() != 0 && step->kind.event < StepEvent::kOnset) {
      const StepLoads loads = job.compute_loads(step->index, job.get_thread_count());
      step->ideal_time = loads.ideal_time;
      step->overrun = tracker.evaluate_step(loads, step->start, step->start).overrun;
    }
  }
}

Scenario make_sample_scenario(const Job& job, const Sample& sample) {
  Scenario scenario = job.get_scenario();
  scenario.job = {.step_count = static_cast<std::uint32_t>(sample.steps.size()),
                  .step_period = get_step_period(sample),
                  .payload = scenario.job.payload,
                  .compute_time = std::nullopt,
                  .start_time = get_start_time(sample),
                  .first_step = sample.steps.front().index};
  scenario.output.write_share = scenario.output.write_share.value_or(0.0);
  scenario.output.finds_suspects = false;
  scenario.faults = sample.faults;
  return scenario;
}

}  // namespace spray::forecast
