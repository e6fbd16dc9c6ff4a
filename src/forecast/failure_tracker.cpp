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

std::optional<FailureCause> FailureTracker::find_cause(Picoseconds start, Picoseconds end,
                                                       Picoseconds resume_time) {
  const Picoseconds timeout = job_->get_scenario().transport.timeout;
  std::optional<FailureCause> result;
  const auto add_candidate = [&](const FailureCause& cause) {
    if (!result || cause.span.probability > result->span.probability) {
      result = cause;
    }
  };
  std::erase_if(causes_, [&](const FailureCause& cause) { return cause.span.end <= start; });
  while (stream_.get_next_start() < end) {
    const ClassifiedIncident incident = stream_.pop_incident();
    const bool was_running = incident.fault.start >= resume_time;
    if (was_running && is_crash_of_job(incident.fault)) {
      add_candidate({incident, {start, 1.0}});
    } else if (survey_ != nullptr) {
      const FailureSpan span = survey_->draw_span(incident, course_index_);
      is_uncertain_ |= span.is_drawn;
      if (span.probability != 0.0 && (was_running || span.end > start)) {
        causes_.push_back({incident, span});
      }
    }
  }
  for (const FailureCause& cause : causes_) {
    if (can_fail_step(cause.incident.fault, start, end, timeout)) {
      add_candidate(cause);
    }
  }
  is_uncertain_ |= result && result->span.probability != 1.0;
  return result;
}

}  // namespace spray::forecast
