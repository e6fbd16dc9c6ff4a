#include "report/promises.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "metrics/ideal_time.hpp"
#include "report/derived_metrics.hpp"

namespace spray::report {
namespace {

constexpr Picoseconds kMaxRecoveryTime = std::chrono::microseconds{200};
constexpr double kMaxIncastRatio = 3.0;

// The simulated memory checks P1 and P2 on every write, and a violation ends the run.
PromiseResult judge_self_check(const RunSummary& summary, PromiseResult result) {
  if (summary.status == RunStatus::kFailed) {
    result.verdict = Verdict::kNotTested;
    result.evidence = "The run ended with an error; its message says whether a self-check failed.";
  } else if (summary.results.sum_writes().get_ok_count() == 0) {
    result.verdict = Verdict::kNotTested;
    result.evidence = "No write succeeded in a finished step.";
  }
  return result;
}

// A NIC with one port has no path around its link, its leaf or its plane.
bool has_other_path(const Fault& fault, const FabricConfig& fabric) {
  if (fault.target == FaultTarget::kNic || fault.target == FaultTarget::kHost) {
    return false;
  }
  const bool is_in_fabric =
      fault.target == FaultTarget::kFabricLink || fault.target == FaultTarget::kSpine;
  return (fabric.nic_ports == NicPorts::kAllPlanes && fabric.plane_count > 1) ||
         (is_in_fabric && fabric.spine_count > 1);
}

PromiseResult judge_failover(const RunSummary& summary) {
  PromiseResult result{"P3",
                       "A link, switch or plane failure causes no error, and goodput is back to "
                       "85% of the surviving capacity within 200 us.",
                       Verdict::kNotTested, "No link, switch or plane went down under traffic."};
  const RunResults& results = summary.results;
  std::size_t failure_count = 0;
  bool has_fatal_fault = false;
  metrics::Recovery worst_recovery;
  for (std::uint32_t index = 0; index < summary.scenario.faults.size(); ++index) {
    const Fault& fault = summary.scenario.faults[index];
    const metrics::FaultTotals& totals = results.totals.faults.get_value(index);
    if (!has_other_path(fault, summary.scenario.fabric)) {
      has_fatal_fault = true;
    } else if (fault.kind == FaultKind::kDown &&
               (totals.lost_packets != 0 || totals.recovery.duration != metrics::kUnset)) {
      ++failure_count;
      worst_recovery.merge(totals.isolated_recovery);
    }
  }
  if (failure_count == 0) {
    return result;
  }
  const metrics::WriteTotals writes = results.sum_writes();
  if (writes.get_ok_count() != writes.get_write_count()) {
    const bool is_one_failure = !has_fatal_fault && summary.scenario.faults.size() == 1;
    result.verdict = is_one_failure ? Verdict::kBroken : Verdict::kNotTested;
    result.evidence = fmt::format(
        "{} writes failed{}.", format_count(writes.get_write_count() - writes.get_ok_count()),
        is_one_failure ? "" : ", under more faults than the promise covers");
  } else if (worst_recovery.duration == metrics::kUnset) {
    result.evidence =
        "No write failed, but no affected NIC was saturated before and after a failure.";
  } else {
    result.verdict =
        worst_recovery.duration <= kMaxRecoveryTime ? Verdict::kHeld : Verdict::kBroken;
    const std::string recovery_text =
        worst_recovery.duration == Picoseconds{0}
            ? "No receiver fell below 85% in any 20 us"
            : fmt::format("The longest recovery took {} (NIC {})",
                          format_time(worst_recovery.duration), worst_recovery.nic);
    result.evidence = fmt::format(
        "No write failed. {}{}.", recovery_text,
        summary.scenario.faults.size() > 1 ? ", judging each failure until the next fault" : "");
  }
  return result;
}

PromiseResult judge_incast(const RunSummary& summary) {
  PromiseResult result{"P4",
                       "Under incast every flow makes progress, and p99 completion is within 3x "
                       "the ideal fair-share time.",
                       Verdict::kNotTested, "The run has no incast."};
  double worst_ratio = 0.0;
  for (const auto& [index, writes] : summary.results.totals.blocks) {
    const TrafficBlock& block = summary.scenario.traffic[index];
    if (block.pattern != TrafficPattern::kIncast) {
      continue;
    }
    if (writes.get_ok_count() != writes.get_write_count()) {
      result.verdict = summary.scenario.faults.empty() ? Verdict::kBroken : Verdict::kNotTested;
      result.evidence = fmt::format("Writes to NIC {} failed.", block.receiver);
      return result;
    }
    const Picoseconds ideal = compute_nic_bound(summary, summary.results.slowest_step.step,
                                                metrics::ResourceKind::kNicInbound, block.receiver)
                                  .duration -
                              block.start;
    const Picoseconds tail = *writes.completion_times.get_percentile(99);
    const double ratio = static_cast<double>(tail.count()) / static_cast<double>(ideal.count());
    if (ratio > worst_ratio) {
      worst_ratio = ratio;
      result.verdict = ratio <= kMaxIncastRatio ? Verdict::kHeld : Verdict::kBroken;
      result.evidence = fmt::format(
          "{}-to-1: p99 is {}, {:.2f}x the fair-share time. No flow waited over {} for bytes.",
          block.sender_count, format_time(tail), ratio,
          format_time(std::max(writes.max_first_wait, writes.max_gap)));
    }
  }
  return result;
}

}  // namespace

std::vector<PromiseResult> judge_promises(const RunSummary& summary) {
  const std::string ok_count = format_count(summary.results.sum_writes().get_ok_count());
  return {judge_self_check(
              summary,
              {"P1", "A write succeeds only after every byte is placed, intact.", Verdict::kHeld,
               fmt::format("The simulated memory checked all {} successful writes.", ok_count)}),
          judge_self_check(summary,
                           {"P2", "A connection completes messages in posting order, once each.",
                            Verdict::kHeld, "Every completion was checked against the posts."}),
          judge_failover(summary),
          judge_incast(summary),
          {"P5", "Results depend on the scenario and the seed alone.", Verdict::kNotTested,
           fmt::format("One run cannot show it. Any other run must give the digest {:016x}.",
                       summary.results.totals.digest)}};
}

}  // namespace spray::report
