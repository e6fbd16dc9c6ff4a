#include "forecast/sample.hpp"

#include <fmt/core.h>

#include <algorithm>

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

}  // namespace

void assign_faults(const Job& job, std::span<Sample> samples) {
  std::vector<Sample*> remaining_samples;
  for (Sample& sample : samples) {
    if (!sample.is_control) {
      remaining_samples.push_back(&sample);
    }
  }
  std::ranges::sort(remaining_samples, std::greater{},
                    [](const Sample* sample) { return get_start_time(*sample); });
  const Picoseconds signal_delay = job.get_scenario().fabric.signal_delay;
  IncidentStream stream(job.get_classes());
  while (!remaining_samples.empty() && stream.get_next_start() != kNever) {
    const ClassifiedIncident incident = stream.pop_incident();
    while (!remaining_samples.empty() &&
           get_end_time(*remaining_samples.back()) <= incident.fault.start) {
      remaining_samples.pop_back();
    }
    for (auto entry = remaining_samples.rbegin();
         entry != remaining_samples.rend() &&
         get_start_time(**entry) - signal_delay < incident.fault.end;
         ++entry) {
      Sample& sample = **entry;
      if (incident.fault.start < get_end_time(sample)) {
        skip_earlier_flaps(incident, get_start_time(sample) - signal_delay)
            .append_faults(sample.faults);
      }
      if (sample.faults.size() > kMaxFaultCount) {
        throw InputError(fmt::format("step {} meets more than the limit of {} faults",
                                     sample.steps.back().index, kMaxFaultCount));
      }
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
  scenario.faults = sample.faults;
  return scenario;
}

}  // namespace spray::forecast
