#include "forecast/failure_tracker.hpp"

#include <algorithm>

namespace spray::forecast {

bool FailureTracker::is_crash_of_job(const Fault& fault) const {
  if (fault.kind != FaultKind::kCrash) {
    return false;
  }
  const StepLoads& loads = job_->get_pattern_loads(job_->get_pattern(0));
  return std::ranges::any_of(metrics::list_covered_resources(fault, job_->get_topology()),
                             [&](metrics::Resource resource) {
                               return loads.find_load(get_resource_key(resource)) != nullptr;
                             });
}

std::optional<FailureCause> FailureTracker::find_cause(BlockPattern pattern, const StepLoads& loads,
                                                       Picoseconds start, Picoseconds end,
                                                       Picoseconds resume_time) {
  std::optional<FailureCause> result;
  const auto add_candidate = [&](const FailureCause& cause) {
    if (!result || cause.span.probability > result->span.probability) {
      result = cause;
    }
  };
  while (stream_.get_next_start() < end) {
    const ClassifiedIncident incident = stream_.pop_incident();
    const bool was_running = incident.fault.start >= resume_time;
    if (was_running && is_crash_of_job(incident.fault)) {
      add_candidate(
          {incident, {start, 1.0}, std::max(job_->get_scenario().transport.timeout, end - start)});
      continue;
    }
    for (const auto& [survey_pattern, survey] : costs_->failures) {
      const FailureSpan span = survey->draw_span(incident, course_index_);
      is_uncertain_ |= span.is_drawn;
      if (span.probability != 0.0 && (was_running || span.end > start)) {
        causes_[survey_pattern].push_back({incident, span, survey->get_failure_duration()});
      }
    }
  }
  // A span holds for the first step that its incident can fail, however short it is.
  std::erase_if(causes_[pattern], [&](FailureCause& cause) {
    const bool has_ended = cause.span.end <= start;
    const Fault& fault = cause.incident.fault;
    if (!(has_ended && cause.has_met_step) &&
        (cause.span.is_joint ? fault.start < end && start < fault.end
                             : job_->can_fail_step(fault, loads, start, end))) {
      cause.has_met_step = true;
      add_candidate(cause);
    }
    return has_ended;
  });
  is_uncertain_ |= result && result->span.probability != 1.0;
  return result;
}

}  // namespace spray::forecast
