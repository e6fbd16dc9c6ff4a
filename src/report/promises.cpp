#include "report/promises.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "report/derived_metrics.hpp"
#include "report/failover_verdict.hpp"

namespace spray::report {
namespace {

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

PromiseResult judge_incast(const RunSummary& summary) {
  PromiseResult result{"P4",
                       "Under incast every flow makes progress, and p99 completion is within 3x "
                       "the ideal fair-share time.",
                       Verdict::kNotTested, "The run has no incast."};
  double worst_severity = 0.0;  // Above 1 if the promise is broken.
  for (const auto& [index, writes] : summary.results.totals.blocks) {
    const TrafficBlock& block = summary.scenario.traffic[index];
    if (block.pattern != TrafficPattern::kIncast) {
      continue;
    }
    if (writes.get_ok_count() != writes.get_write_count()) {
      // Under faults this hides a block that held, but not one that broke the promise.
      if (summary.scenario.faults.empty() || worst_severity <= 1.0) {
        result.verdict = summary.scenario.faults.empty() ? Verdict::kBroken : Verdict::kNotTested;
        result.evidence = fmt::format("Writes to NIC {} failed.", block.receiver);
        worst_severity = summary.scenario.faults.empty() ? HUGE_VAL : 1.0;
      }
      continue;
    }
    const auto& [max_stall, stall, tail] = summary.results.totals.incasts.get_value(index);
    const double severity = std::max(tail.get_ratio() / kMaxIncastRatio, stall.get_ratio());
    if (severity > worst_severity) {
      worst_severity = severity;
      result.verdict = severity <= 1.0 ? Verdict::kHeld : Verdict::kBroken;
      result.evidence =
          fmt::format("{}-to-1: p99 is {}, {:.2f}x the fair-share time.", block.sender_count,
                      format_time(tail.duration), tail.get_ratio());
      if (stall.duration != metrics::kUnset) {
        result.evidence += fmt::format(
            " The worst stall of a connection took {} (from NIC {}), against a limit of {}.",
            format_time(stall.duration), stall.index, format_time(stall.reference));
      }
    }
  }
  return result;
}

}  // namespace

std::string_view get_verdict_name(Verdict verdict) {
  constexpr std::array kNames{"held", "broken", "not_tested", "inconclusive"};
  return kNames.at(static_cast<std::size_t>(verdict));
}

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
