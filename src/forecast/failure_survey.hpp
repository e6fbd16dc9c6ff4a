#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "cluster/sweep/run_result.hpp"
#include "forecast/incident_stream.hpp"
#include "forecast/sample.hpp"

namespace spray::forecast {

// The steps that an incident fails although no resource lacks capacity: the first one that meets
// it, and those that start before `end`.
struct FailureSpan {
  Picoseconds end{0};
  double probability = 0.0;  // For each of those steps.
  bool is_drawn = false;     // Another course can have another span.
  // A sample failed with this incident and others, in a step that it could not fail alone.
  bool is_joint = false;
};

// Finds the incidents that fail steps for want of a route, which the ideal times do not show: a
// dead link onto which a connection is hashed, or the second of two faults that separate two
// leaves. A probe simulates the steps around an incident's start without any later incident, so a
// failure belongs to the incident that completes its cause. journal/forecast-failures.md has the
// reasons.
class FailureSurvey {
 public:
  // Of the steps with `pattern`. `job` must outlive the object.
  FailureSurvey(const Job& job, BlockPattern pattern);

  // `step` of an ordinary sample has failed, against its ideal time.
  void add_failed_step(const StepRecord& step);
  // With at most `step_budget` steps, and without its faults.
  std::optional<Sample> draw_probe(std::uint64_t step_budget);
  void add_results(const Sample& probe, std::span<const sweep::StepResult> results);
  // Call after each round. With `is_final`, each failed step gets an incident without more probes.
  void explain_failed_steps(bool is_final);
  [[nodiscard]] bool has_unexplained_steps() const { return !failed_steps_.empty(); }

  [[nodiscard]] bool has_failures() const;
  // The mean of the probes' failed steps; the timeout if there is none.
  [[nodiscard]] Picoseconds get_failure_duration() const;
  // Whether a further probe exists, and whether sampling must not stop before it.
  [[nodiscard]] bool has_probes() const { return find_next_probe().has_value(); }
  [[nodiscard]] bool has_required_probes() const;

  // The measured span, or one that is drawn for that course from the probed incidents of its type.
  [[nodiscard]] FailureSpan draw_span(const ClassifiedIncident& incident,
                                      std::uint64_t course_index) const;

 private:
  struct ProbedIncident {
    ClassifiedIncident incident;
    std::map<Picoseconds, bool> outcomes{};  // By a step's start: whether it failed.
    bool is_pending = false;
    bool is_masked = false;  // The step before it failed, so its probes omit all other incidents.
    bool has_joint_failure = false;  // See FailureSpan::is_joint.
    bool has_earlier_step = false;   // The step before it has been simulated.
    bool has_start_probe = false;
    bool has_end_probe = false;
    bool fails_at_start = false;

    // The last failed step's start and the next successful one's, which is kNever if none is known.
    [[nodiscard]] std::optional<std::pair<Picoseconds, Picoseconds>> find_failure_end() const;
  };

  struct FaultType {
    bool includes_all = false;               // Otherwise only the incidents of `route_risks_`.
    std::vector<ClassifiedIncident> order;   // The first of a random permutation.
    std::size_t drawn_count = 0;             // Of `order`.
    std::vector<std::uint64_t> failing_ids;  // Of probed incidents.
    double probed_count = 0;                 // These two count the drawn part of `order`.
    double failing_count = 0;
  };

  struct FailedStep {
    StepRecord step;
    std::optional<std::vector<ClassifiedIncident>> incidents{};  // In effect, by their starts.
  };

  struct Probe {
    ClassifiedIncident incident;
    std::optional<Picoseconds> time;  // Unset for the steps around the incident's start.
    bool is_required = true;
  };

  void find_route_risks();
  void draw_orders();
  void list_incidents_of_failed_steps();
  void count_failures();
  [[nodiscard]] bool is_eligible(const ClassifiedIncident& incident) const;
  [[nodiscard]] std::optional<Probe> find_next_probe() const;
  [[nodiscard]] std::optional<Probe> find_follow_up(const ProbedIncident& probed) const;
  // With a fixed step_period: the start of a step near `time`, in `direction`, that `fault` can
  // fail if the job has not restarted.
  [[nodiscard]] std::optional<Picoseconds> find_scheduled_step(const Fault& fault, Picoseconds time,
                                                               int direction) const;
  // The start of a first step that `incident` can fail: a scheduled one, or at a random phase.
  [[nodiscard]] Picoseconds draw_first_start(const ClassifiedIncident& incident) const;
  // A step near `time` that has the pattern, like those before and after it.
  [[nodiscard]] std::optional<std::uint64_t> find_middle_step(Picoseconds time) const;
  [[nodiscard]] Sample make_sample(const Probe& probe, const ProbedIncident& probed) const;
  // The latest start of a step that `fault` lasts long enough to fail.
  [[nodiscard]] Picoseconds get_last_start(const Fault& fault) const;
  // `quantile` selects the end within the range that the probes leave.
  [[nodiscard]] FailureSpan compute_span(const ProbedIncident& probed, double quantile) const;

  const Job* job_;
  BlockPattern pattern_;
  const StepLoads* loads_;
  Picoseconds ideal_time_;
  Picoseconds job_period_;
  Picoseconds probe_period_;       // It lets a failed step end.
  std::vector<bool> route_risks_;  // By incident id.
  std::map<std::uint32_t, FaultType> types_;
  std::map<std::uint64_t, ProbedIncident> probed_incidents_;  // By id.
  std::deque<FailedStep> failed_steps_;                       // No span explains them yet.
  double failure_duration_sum_ = 0.0;
  double failure_count_ = 0.0;
};

}  // namespace spray::forecast
