#include "report/failover_verdict.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <tuple>

#include "metrics/failure_period.hpp"
#include "metrics/recovery_tracker.hpp"
#include "report/derived_metrics.hpp"

namespace spray::report {
namespace {

constexpr double kMinPaceScore = metrics::RecoveryTracker::kRequiredShare;

// The two tests of one failure.
struct FailureTests {
  std::uint32_t fault_index;
  metrics::Recovery recovery;
  metrics::PaceScore pace;
  const ControlResults::FaultResult* control;  // Null if none was run.

  [[nodiscard]] bool fails_recovery() const {
    return recovery.duration > metrics::kMaxRecoveryTime;
  }
  [[nodiscard]] bool fails_pace() const { return pace.score < kMinPaceScore; }

  [[nodiscard]] Verdict get_verdict() const {
    if (recovery.duration == metrics::kUnset && !pace.is_judged()) {
      return Verdict::kNotTested;
    }
    if (control == nullptr) {
      return fails_recovery() || fails_pace() ? Verdict::kInconclusive : Verdict::kHeld;
    }
    const double control_score = control->pace_score.value_or(1.0);
    if ((fails_recovery() && control->isolated_recovery_time <= metrics::kMaxRecoveryTime) ||
        (fails_pace() &&
         (control_score >= kMinPaceScore || pace.score < kMinPaceScore * control_score))) {
      return Verdict::kBroken;
    }
    return fails_pace() ? Verdict::kInconclusive : Verdict::kHeld;
  }

  // The failure with the largest key sets the run's verdict.
  [[nodiscard]] auto get_severity_key() const {
    constexpr std::array kOrder{Verdict::kNotTested, Verdict::kHeld, Verdict::kInconclusive,
                                Verdict::kBroken};
    return std::tuple(std::ranges::find(kOrder, get_verdict()) - kOrder.begin(), -pace.score,
                      recovery.duration);
  }
};

// The failures that met traffic.
std::vector<FailureTests> list_failure_tests(const RunSummary& summary) {
  const std::vector<Fault>& faults = summary.scenario.faults;
  // An injected fault ends the judging of earlier ones, which the control could not know.
  const bool has_control =
      summary.control != nullptr && summary.control->faults.size() == faults.size();
  std::vector<FailureTests> failures;
  for (std::uint32_t index = 0; index < faults.size(); ++index) {
    const metrics::FaultTotals& totals = summary.results.totals.faults.get_value(index);
    const metrics::PaceScore& pace =
        summary.results.totals.pace_scores.get_value(faults[index].start.count());
    if (metrics::is_judged_failure(faults[index], summary.scenario.fabric) &&
        (totals.lost_packets != 0 || totals.recovery.duration != metrics::kUnset ||
         pace.is_judged())) {
      failures.push_back(
          {index,
           faults[index].kind == FaultKind::kDown ? totals.isolated_recovery : metrics::Recovery{},
           pace, has_control ? &summary.control->faults[index] : nullptr});
    }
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
    text += fmt::format(" The lowest pace was {} of the owed bytes (NIC {}, from {} to {}).",
                        format_pace_score(tests.pace.score), tests.pace.nic,
                        format_time(tests.pace.start_time), format_time(tests.pace.end_time));
  }
  return text;
}

std::string describe_control(const FailureTests& tests) {
  if (!tests.fails_recovery() && !tests.fails_pace()) {
    return "";
  }
  if (tests.control == nullptr) {
    return " Whether the healthy fabric has that dip too is settled by: spray run scenario.toml "
           "--control --output DIR";
  }
  const auto& [recovery_time, pace_score] = *tests.control;
  return fmt::format(
      " Without faults, {} and {}.",
      recovery_time == metrics::kUnset ? "no recovery was judged"
                                       : "the recovery took " + format_time(recovery_time),
      pace_score ? "the lowest pace was " + format_pace_score(*pace_score) : "no pace was judged");
}

// The control lacks every fault, so it cannot tell a failure's dip from that of another fault.
std::string describe_other_faults(std::span<const Fault> faults, const FailureTests& tests) {
  const Picoseconds start = faults[tests.fault_index].start;
  const auto other_count =
      std::ranges::count_if(faults, [&](const Fault& fault) { return fault.start <= start; }) - 1;
  if (other_count == 0 || tests.get_verdict() == Verdict::kHeld) {
    return "";
  }
  return fmt::format(
      " {} had started by then and may cause the dip, since a control lacks every fault. To judge "
      "fault {} by itself, run a scenario that has no other.",
      other_count == 1 ? "Another fault" : format_count(other_count) + " other faults",
      tests.fault_index);
}

}  // namespace

metrics::PaceScore get_pace_score(const RunSummary& summary, std::uint32_t fault_index) {
  const Fault& fault = summary.scenario.get_judged_faults()[fault_index];
  const metrics::Totals& totals = summary.results.totals;
  const bool has_failed_write = std::ranges::any_of(totals.blocks, [](const auto& block) {
    return block.second.get_ok_count() != block.second.get_write_count();
  });
  return has_failed_write || !metrics::is_judged_failure(fault, summary.scenario.fabric)
             ? metrics::PaceScore{}
             : totals.pace_scores.get_value(fault.start.count());
}

PromiseResult judge_failover(const RunSummary& summary) {
  PromiseResult result{"P3",
                       "A link, switch or plane failure causes no error, and goodput is back to "
                       "85% of the surviving capacity within 200 us.",
                       Verdict::kNotTested, "No link, switch or plane went down under traffic."};
  const std::vector<FailureTests> failures = list_failure_tests(summary);
  if (failures.empty()) {
    return result;
  }
  const bool has_one_fault = summary.scenario.faults.size() == 1;
  const metrics::WriteTotals writes = summary.results.sum_writes();
  if (writes.get_ok_count() != writes.get_write_count()) {
    result.verdict = has_one_fault ? Verdict::kBroken : Verdict::kNotTested;
    result.evidence = fmt::format(
        "{} writes failed{}.", format_count(writes.get_write_count() - writes.get_ok_count()),
        has_one_fault ? "" : ", under more faults than the promise covers");
    return result;
  }
  const FailureTests& worst =
      *std::ranges::max_element(failures, {}, &FailureTests::get_severity_key);
  result.verdict = worst.get_verdict();
  if (result.verdict == Verdict::kNotTested) {
    result.evidence = "No write failed, but no window after a failure had enough traffic to judge.";
    return result;
  }
  result.evidence = fmt::format(
      "No write failed.{}{}{}{}",
      has_one_fault
          ? ""
          : fmt::format(" Each failure is judged until the next fault; the worst is fault {}.",
                        worst.fault_index),
      describe_tests(worst), describe_control(worst),
      describe_other_faults(summary.scenario.faults, worst));
  return result;
}

}  // namespace spray::report
