#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "forecast/failure_survey.hpp"

namespace spray::forecast {

// An incident that fails the current step, and the equal ones after it within its span.
struct FailureCause {
  ClassifiedIncident incident;
  FailureSpan span;
};

// Follows the failures of one course that no step's ideal time shows: a host that crashes while it
// has no open write, and those of a FailureSurvey.
class FailureTracker {
 public:
  // `job` and the optional `survey` must outlive the tracker.
  FailureTracker(const Job& job, const FailureSurvey* survey, std::uint64_t course_index)
      : job_(&job), survey_(survey), course_index_(course_index), stream_(job.get_classes()) {}

  // For the step from `start` to `end`, which must not decrease. The job has run since
  // `resume_time`.
  std::optional<FailureCause> find_cause(Picoseconds start, Picoseconds end,
                                         Picoseconds resume_time);

  // Whether another course can have other failures.
  [[nodiscard]] bool is_uncertain() const { return is_uncertain_; }

 private:
  [[nodiscard]] bool is_crash_of_job(const Fault& fault) const;

  const Job* job_;
  const FailureSurvey* survey_;
  std::uint64_t course_index_;
  IncidentStream stream_;
  std::vector<FailureCause> causes_;
  bool is_uncertain_ = false;
};

}  // namespace spray::forecast
