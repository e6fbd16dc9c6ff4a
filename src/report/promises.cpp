#include "report/promises.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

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

std::string describe_obstacle(const metrics::IncastStep& incast) {
  switch (incast.obstacle) {
    case metrics::IncastStep::Obstacle::kFault:
      return fmt::format(
          " The limits are those of a healthy fabric, but fault {} covers a path of the incast.",
          incast.fault_index);
    case metrics::IncastStep::Obstacle::kOverlap:
      return " The receiver's ports are not the bottleneck: with `overlap`, each write waits for "
             "the previous one.";
    case metrics::IncastStep::Obstacle::kOtherTraffic:
      return fmt::format(
          " The incast is not alone at its bottleneck: other traffic can need {} on {}.",
          format_time(incast.bottleneck.duration), describe_resource(incast.bottleneck));
    default:
      return "";
  }
}

std::string describe_incast(const TrafficBlock& block, const metrics::IncastStep& incast) {
  if (incast.failed_count != 0) {
    return fmt::format("{} writes to NIC {} failed.", format_count(incast.failed_count),
                       block.receiver);
  }
  return fmt::format(
      "{}-to-1: p99 is {}, {:.2f}x the fair-share time. The worst stall of a connection took {} "
      "(from NIC {}), against a limit of {}.",
      block.sender_count, format_time(incast.tail.duration), incast.tail.get_ratio(),
      format_time(incast.stall.duration), incast.stall.index, format_time(incast.stall.reference));
}

PromiseResult judge_incast(const RunSummary& summary) {
  PromiseResult result{"P4",
                       "Under incast every flow makes progress, and p99 completion is within 3x "
                       "the ideal fair-share time.",
                       Verdict::kNotTested, "The run has no incast that posted a write."};
  metrics::IncastStep worst;
  for (const auto& [index, incast] : summary.results.totals.incasts) {
    if (incast.worst_step.is_worse_than(worst)) {
      worst = incast.worst_step;
      result.has_miss = worst.get_severity() > 1.0;
      result.is_limit_exceeded = result.has_miss;
      result.verdict = worst.is_broken() ? Verdict::kBroken
                       : result.has_miss ? Verdict::kNotTested
                                         : Verdict::kHeld;
      result.evidence = (result.has_miss ? "Limit exceeded: " : "") +
                        describe_incast(summary.scenario.traffic[index], worst) +
                        describe_obstacle(worst);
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
