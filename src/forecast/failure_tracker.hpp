#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "forecast/failure_survey.hpp"

namespace spray::forecast {

// An incident that fails the current step, and the equal ones after it within its span.
struct FailureCause {
  ClassifiedIncident incident;
  FailureSpan span;
  Picoseconds duration;  // Of a failed step.
  bool has_met_step = false;
};

// Follows the failures of one course that no step's ideal time shows: a host that crashes while it
// has no open write, and those of the surveys.
class FailureTracker {
 public:
  // The references must outlive the tracker.
  FailureTracker(const Job& job, const CostModel& costs, std::uint64_t course_index)
      : job_(&job), costs_(&costs), course_index_(course_index), stream_(job.get_classes()) {}

  // For the step with `pattern` and `loads` from `start`, which must not decrease, to `end`. The
  // job has run since `resume_time`.
  std::optional<FailureCause> find_cause(BlockPattern pattern, const StepLoads& loads,
                                         Picoseconds start, Picoseconds end,
                                         Picoseconds resume_time);

  // Whether another course can have other failures.
  [[nodiscard]] bool is_uncertain() const { return is_uncertain_; }

 private:
  [[nodiscard]] bool is_crash_of_job(const Fault& fault) const;

  const Job* job_;
  const CostModel* costs_;
  std::uint64_t course_index_;
  IncidentStream stream_;
  std::map<BlockPattern, std::vector<FailureCause>> causes_;
  bool is_uncertain_ = false;
};

}  // namespace spray::forecast
