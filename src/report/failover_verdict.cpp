#include "report/failover_verdict.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <tuple>

#include "analysis/verdicts/failure_period.hpp"
#include "report/derived_metrics.hpp"

namespace spray::report {
namespace {

constexpr double kMinPaceScore = metrics::kRequiredShare;

// The two tests of one failure.
struct FailureTests {
  std::uint32_t fault_index;
  metrics::Recovery recovery;
  metrics::PaceScore pace;
  Picoseconds max_recovery_time;
  const ControlResults::FaultResult* control;  // Null if none was run.
  bool is_recovery_tested;                     // A window after `max_recovery_time` was judged.
  bool is_pace_exact;                          // Otherwise its score is a lower bound.
  bool has_other_fault = false;                // Set only if a test fails.

  [[nodiscard]] bool fails_recovery() const { return recovery.duration > max_recovery_time; }
  [[nodiscard]] bool fails_pace() const { return pace.score < kMinPaceScore; }

  [[nodiscard]] bool fails_any() const { return fails_recovery() || fails_pace(); }

  // These three exclude an estimated recovery time and a lower bound on the pace.
  [[nodiscard]] bool exceeds_recovery_limit() const {
    return recovery.certain_duration > max_recovery_time;
  }
  [[nodiscard]] bool exceeds_pace_limit() const {
    return is_pace_exact ? fails_pace() : pace.has_certain_miss != 0;
  }
  [[nodiscard]] bool exceeds_any_limit() const {
    return exceeds_recovery_limit() || exceeds_pace_limit();
  }

  // These two require a control.
  [[nodiscard]] bool has_worse_recovery() const {
    return exceeds_recovery_limit() && control->isolated_recovery_time <= max_recovery_time;
  }
  [[nodiscard]] bool has_worse_pace() const {
    const double control_score = control->pace_score.value_or(1.0);
    // The control of a large step has no pace.
    return is_pace_exact && fails_pace() &&
           (control_score >= kMinPaceScore || pace.score < kMinPaceScore * control_score);
  }

  [[nodiscard]] Verdict get_verdict() const {
    if (!is_recovery_tested && !pace.is_judged()) {
      return Verdict::kNotTested;
    }
    if (!fails_any()) {
      return Verdict::kHeld;
    }
    if (control == nullptr) {
      return Verdict::kInconclusive;
    }
    if (has_worse_recovery() || (has_worse_pace() && pace.has_equal_share == 0)) {
      return has_other_fault ? Verdict::kInconclusive : Verdict::kBroken;
    }
    return pace.is_judged() && !fails_pace() ? Verdict::kHeld : Verdict::kInconclusive;
  }

  // The failure with the largest key sets the run's verdict.
  [[nodiscard]] auto get_severity_key() const {
    constexpr std::array kOrder{Verdict::kNotTested, Verdict::kHeld, Verdict::kInconclusive,
                                Verdict::kBroken};
    return std::tuple(std::ranges::find(kOrder, get_verdict()) - kOrder.begin(), fails_any(),
                      -pace.score, recovery.duration);
  }
};

// The index of the last step that starts at or before `time`; 0 if there is none.
std::uint32_t find_step(const RunSummary& summary, Picoseconds time) {
  const std::vector<StepResult>& steps = summary.results.steps;
  const auto next_step = std::ranges::upper_bound(steps, time, {}, &StepResult::start_time);
  return static_cast<std::uint32_t>(std::max(next_step - steps.begin() - 1, {}));
}

// Whether the dip after `failure` can be another fault's, or come from both together. The control
// has neither. An earlier failure that has ended had its own recovery time; any other fault can
// affect the rest of its step, unless it ends before the first write on its links can be posted.
bool has_other_fault(const RunSummary& summary, const Fault& failure) {
  const std::vector<StepResult>& steps = summary.results.steps;
  const std::uint32_t step = find_step(summary, failure.start);
  const Picoseconds step_start = steps.empty() ? Picoseconds{0} : steps[step].start_time;
  return std::ranges::any_of(summary.scenario.faults, [&](const Fault& other) {
    const bool is_active = metrics::is_judged_failure(other, summary.scenario.fabric)
                               ? other.start < failure.start && other.end > failure.start
                               : other.start <= failure.start && other.end > step_start;
    return is_active && metrics::covers_traffic(other, summary.topology, summary.plan, step,
                                                other.end - step_start);
  });
}

// The failures that met traffic. Their pace is that of the steps without failed writes.
std::vector<FailureTests> list_failure_tests(const RunSummary& summary) {
  const std::vector<Fault>& faults = summary.scenario.faults;
  // An injected fault ends the judging of earlier ones, which the control could not know.
  const bool has_control =
      summary.control != nullptr && summary.control->faults.size() == faults.size();
  const Picoseconds max_recovery_time = metrics::get_max_recovery_time(summary.scenario.fabric);
  std::vector<FailureTests> failures;
  for (std::uint32_t index = 0; index < faults.size(); ++index) {
    const metrics::FaultTotals& totals = summary.results.totals.faults.get_value(index);
    if (!metrics::is_judged_failure(faults[index], summary.scenario.fabric) ||
        (totals.lost_packets == 0 && totals.recovery.duration == metrics::kUnset &&
         !(totals.pace.is_judged() &&
           metrics::covers_traffic(faults[index], summary.topology, summary.plan, 0)))) {
      continue;
    }
    // A flap's later outages can prolong its recovery time.
    const metrics::Recovery recovery =
        faults[index].kind == FaultKind::kDown ? totals.recovery : metrics::Recovery{};
    FailureTests tests{index,
                       recovery,
                       totals.pace,
                       max_recovery_time,
                       has_control ? &summary.control->faults[index] : nullptr,
                       recovery.certain_end > max_recovery_time,
                       metrics::has_complete_records(summary.plan)};
    tests.has_other_fault = tests.fails_any() && has_other_fault(summary, faults[index]);
    failures.push_back(tests);
  }
  return failures;
}

// Rounded down, so that a failing score never reads as 85%.
std::string format_pace_score(double score) {
  return fmt::format("{:.0f}%", std::floor(100 * score));
}

std::string describe_tests(const FailureTests& tests) {
  std::string text;
  if (tests.recovery.duration == Picoseconds{0}) {
    text += " No saturated receiver fell below 85% in any 20 us.";
  } else if (tests.recovery.duration != metrics::kUnset) {
    text += fmt::format(" The longest recovery took {} (NIC {}).",
                        format_time(tests.recovery.duration), tests.recovery.nic);
  }
  if (tests.pace.is_judged()) {
    text += fmt::format(" The lowest pace was {}{} of the owed bytes (NIC {}, from {} to {}).",
                        tests.is_pace_exact ? "" : "at least ", format_pace_score(tests.pace.score),
                        tests.pace.nic, format_time(tests.pace.start_time),
                        format_time(tests.pace.end_time));
  }
  return text;
}

std::string describe_control(const FailureTests& tests) {
  if (!tests.is_pace_exact && tests.fails_pace() && !tests.fails_recovery()) {
    return " The step is too large for the exact pace: run a smaller fabric.";
  }
  if (!tests.fails_any()) {
    return "";
  }
  if (tests.control == nullptr) {
    return " Whether the healthy fabric has that dip too is settled by: spray run "
           "scenario.toml "
           "--control --output DIR";
  }
  const auto& [recovery_time, pace_score] = *tests.control;
  return fmt::format(
      " Without faults, {} and {}.",
      recovery_time == metrics::kUnset ? "no recovery was judged"
                                       : "the recovery took " + format_time(recovery_time),
      pace_score ? "the lowest pace was " + format_pace_score(*pace_score) : "no pace was judged");
}

std::string describe_other_fault(const FailureTests& tests) {
  if (!tests.has_other_fault || tests.get_verdict() == Verdict::kHeld) {
    return "";
  }
  return fmt::format(
      " Another fault had started by then and may cause the dip; the promise covers a single "
      "failure. To judge fault {} by itself, run a scenario that has no other.",
      tests.fault_index);
}

std::string_view describe_equal_share(const FailureTests& tests) {
  return tests.pace.has_equal_share != 0
             ? " Writes that were posted after the failure share its senders, and it got 85% of an "
               "equal share."
             : "";
}

std::string format_recovery_limit(Picoseconds limit) {
  return fmt::format("{} us", std::chrono::ceil<std::chrono::microseconds>(limit).count());
}

std::string describe_untested_failures(std::span<const FailureTests> failures) {
  const auto count = std::ranges::count(failures, Verdict::kNotTested, &FailureTests::get_verdict);
  return count == 0 ? ""
                    : fmt::format(" {} of the {} failures had no window to judge after {}.",
                                  format_count(count), format_count(failures.size()),
                                  format_recovery_limit(failures[0].max_recovery_time));
}

std::string describe_long_flap(const RunSummary& summary) {
  for (const auto& [index, totals] : summary.results.totals.faults) {
    if (summary.scenario.get_judged_faults()[index].kind == FaultKind::kFlap &&
        totals.recovery.duration > metrics::get_max_recovery_time(summary.scenario.fabric)) {
      return fmt::format(" The recovery time of fault {} spans its later outages, and is no test.",
                         index);
    }
  }
  return "";
}

// For a run with failed writes.
void judge_failed_writes(const RunSummary& summary, std::uint64_t failed_count,
                         PromiseResult& result) {
  const std::vector<Fault>& faults = summary.scenario.faults;
  for (std::uint32_t index = 0; index < faults.size(); ++index) {
    const std::uint64_t count = summary.results.totals.faults.get_value(index).failed_writes;
    if (count != 0 && metrics::is_judged_failure(faults[index], summary.scenario.fabric)) {
      result.verdict = Verdict::kBroken;
      result.is_limit_exceeded = true;
      result.evidence =
          fmt::format("Limit exceeded: {} writes failed, with only fault {} on their paths.",
                      format_count(count), index);
      return;
    }
  }
  if (std::ranges::any_of(faults, [&](const Fault& fault) {
        return metrics::is_judged_failure(fault, summary.scenario.fabric);
      })) {
    result.evidence = fmt::format(
        "{} writes failed, none with a single link, switch or plane failure as the only fault on "
        "its paths.",
        format_count(failed_count));
  }
}

// Reports the failure that exceeds a limit by most, whichever failure sets the verdict.
void report_exceeded_limit(std::span<const FailureTests> failures, PromiseResult& result) {
  const auto worst = std::ranges::max_element(failures, {}, [](const FailureTests& tests) {
    return std::tuple(tests.exceeds_any_limit(), -tests.pace.score,
                      tests.recovery.certain_duration);
  });
  if (result.is_limit_exceeded == true || worst == failures.end() || !worst->exceeds_any_limit()) {
    return;
  }
  std::vector<std::string> figures;
  if (worst->exceeds_recovery_limit()) {
    figures.push_back(
        fmt::format("a recovery time above {}", format_recovery_limit(worst->max_recovery_time)));
  }
  if (worst->exceeds_pace_limit()) {
    figures.push_back("a pace below " + format_pace_score(kMinPaceScore));
  }
  result.is_limit_exceeded = result.has_miss = true;
  result.evidence = fmt::format("Limit exceeded: {} after fault {}. {}",
                                fmt::join(figures, " and "), worst->fault_index, result.evidence);
}

// For a run in which all writes succeeded. Requires at least one failure.
void judge_failures(const RunSummary& summary, std::span<const FailureTests> failures,
                    PromiseResult& result) {
  const FailureTests& worst =
      *std::ranges::max_element(failures, {}, &FailureTests::get_severity_key);
  result.verdict = worst.get_verdict();
  const std::string flap_text = describe_long_flap(summary);
  result.has_miss = worst.fails_any() || !flap_text.empty();
  if (result.verdict == Verdict::kNotTested) {
    result.evidence = fmt::format(
        "No write failed, but no failure had a window to judge after {}: the traffic or the "
        "failure ended, or another fault started.",
        format_recovery_limit(worst.max_recovery_time));
    return;
  }
  if (std::ranges::none_of(failures, &FailureTests::fails_any)) {
    result.is_limit_exceeded = false;
  }
  result.evidence = fmt::format(
      "No write failed.{}{}{}{}{}{}{}",
      summary.scenario.faults.size() == 1
          ? ""
          : fmt::format(" Each failure is judged until the next fault; the worst is fault {}.",
                        worst.fault_index),
      describe_tests(worst), describe_equal_share(worst), describe_control(worst),
      describe_other_fault(worst), describe_untested_failures(failures), flap_text);
}

}  // namespace

metrics::PaceScore get_pace_score(const RunSummary& summary, std::uint32_t fault_index) {
  return metrics::has_complete_records(summary.plan)
             ? summary.results.totals.faults.get_value(fault_index).pace
             : metrics::PaceScore{};
}

PromiseResult judge_failover(const RunSummary& summary) {
  const std::string limit_text =
      format_recovery_limit(metrics::get_max_recovery_time(summary.scenario.fabric));
  PromiseResult result{
      "P3",
      fmt::format("A link, switch or plane failure causes no error, and goodput is back to "
                  "85% of the surviving capacity within {}.",
                  limit_text),
      Verdict::kNotTested, "No link, switch or plane went down under traffic."};
  if (std::ranges::any_of(summary.scenario.faults, [&](const Fault& fault) {
        return (fault.kind == FaultKind::kDown || fault.kind == FaultKind::kFlap) &&
               !metrics::is_judged_failure(fault, summary.scenario.fabric);
      })) {
    result.evidence =
        "The promise covers only failures that leave every connection a path, and none of those "
        "occurred under traffic.";
  }
  const metrics::WriteTotals writes = summary.results.sum_writes();
  const std::uint64_t failed_count = writes.get_write_count() - writes.get_ok_count();
  const std::vector<FailureTests> failures = list_failure_tests(summary);
  if (failed_count != 0) {
    judge_failed_writes(summary, failed_count, result);
  } else if (!failures.empty()) {
    judge_failures(summary, failures, result);
  }
  report_exceeded_limit(failures, result);
  return result;
}

}  // namespace spray::report
