#include "report/promises.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "report/derived_metrics.hpp"
#include "report/failover_verdict.hpp"

namespace spray::report {
namespace {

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

// The verdict on one incast block.
struct IncastResult {
  double severity;  // Above 1 if the promise is or may be broken.
  Verdict verdict;
  std::string evidence;
};

std::string describe_incast(const TrafficBlock& block, const metrics::DurationRatio& tail,
                            const metrics::DurationRatio& stall) {
  return fmt::format(
      "{}-to-1: p99 is {}, {:.2f}x the fair-share time. The worst stall of a connection took {} "
      "(from NIC {}), against a limit of {}.",
      block.sender_count, format_time(tail.duration), tail.get_ratio(), format_time(stall.duration),
      stall.index, format_time(stall.reference));
}

IncastResult judge_incast_block(const TrafficBlock& block, const metrics::IncastTotals& incast) {
  if (incast.failure_count != 0) {
    return {HUGE_VAL, Verdict::kBroken,
            fmt::format("Writes to NIC {} failed, although they had a path without a fault.",
                        block.receiver)};
  }
  const metrics::DurationRatio& tail = incast.worst_tail;
  const metrics::DurationRatio& stall = incast.worst_stall;
  const double severity =
      std::max(tail.get_ratio() / metrics::IncastTotals::kMaxTailRatio, stall.get_ratio());
  if (incast.inconclusive_tail.duration != metrics::kUnset && severity <= 1.0) {
    return {std::nextafter(1.0, 2.0), Verdict::kInconclusive,
            fmt::format("{} Other traffic on the senders' ports or the leaves' links may cause "
                        "that. To judge the incast to NIC {} by itself, run it alone.",
                        describe_incast(block, incast.inconclusive_tail, incast.inconclusive_stall),
                        block.receiver)};
  }
  if (incast.excused_failure_count != 0 && severity <= 1.0) {
    // This hides a block that held, but not one that broke the promise.
    return {
        1.0, Verdict::kNotTested,
        fmt::format("Writes to NIC {} failed under faults on all their paths.", block.receiver)};
  }
  if (tail.duration == metrics::kUnset) {
    return {0.0, Verdict::kNotTested,
            fmt::format("No sender to NIC {} posted a write.", block.receiver)};
  }
  std::string evidence = describe_incast(block, tail, stall);
  if (incast.excused_failure_count != 0) {
    evidence += fmt::format(" Connections whose writes failed under faults on all their paths: {}.",
                            format_count(incast.excused_failure_count));
  }
  return {severity, severity <= 1.0 ? Verdict::kHeld : Verdict::kBroken, std::move(evidence)};
}

PromiseResult judge_incast(const RunSummary& summary) {
  IncastResult worst{-1.0, Verdict::kNotTested, "The run has no incast."};
  for (const auto& [index, writes] : summary.results.totals.blocks) {
    const TrafficBlock& block = summary.scenario.traffic[index];
    if (block.pattern == TrafficPattern::kIncast) {
      IncastResult result =
          judge_incast_block(block, summary.results.totals.incasts.get_value(index));
      if (result.severity > worst.severity) {
        worst = std::move(result);
      }
    }
  }
  return {"P4",
          "Under incast every flow makes progress, and p99 completion is within 3x the ideal "
          "fair-share time.",
          worst.verdict, std::move(worst.evidence)};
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
