#include "report/result_table.hpp"

#include <fmt/core.h>

#include <vector>

#include "report/block_times.hpp"
#include "report/critical_path_output.hpp"
#include "report/derived_metrics.hpp"
#include "report/iteration_output.hpp"
#include "report/promises.hpp"
#include "report/suspect_output.hpp"
#include "scenario/writer.hpp"

namespace spray::report {
namespace {

constexpr std::size_t kMaxRowCount = 6;

std::string format_steps(const std::vector<StepResult>& steps, bool has_jobs) {
  constexpr std::string_view kRow = "{:>5}  {:>13}  {:>13}  {:>8}  {}\n";
  std::string text = fmt::format(kRow, "step", has_jobs ? "time" : "slowest write", "ideal",
                                 "slowdown", "ideal set by");
  for (const std::uint32_t index : select_largest_indices(
           steps.size(), kMaxRowCount,
           [&](std::uint32_t step) { return steps[step].get_duration().count(); })) {
    const StepResult& step = steps[index];
    const std::optional<double> slowdown = step.get_slowdown();
    text += fmt::format(
        kRow, index, format_outcome_time(step.get_duration()), format_time(step.ideal.duration),
        slowdown ? fmt::format("{:.3f}", *slowdown) : "-", describe_resource(step.ideal));
  }
  if (steps.size() > kMaxRowCount) {
    text += fmt::format("       (the {} slowest of {} steps)\n", kMaxRowCount, steps.size());
  }
  return text + '\n';
}

std::string format_faults(const std::vector<Fault>& faults, const RunResults& results) {
  constexpr std::string_view kRow = "{:>5}  {:>9}  {:>12}  {:>12}  {:>12}  {:>12}  {}\n";
  std::string text = fmt::format(kRow, "fault", "in steps", "ideal cost", "repair cost",
                                 "lost packets", "recovery", "description");
  for (const std::uint32_t index :
       rank_faults(results.fault_costs, results.totals, faults.size(), kMaxRowCount)) {
    const FaultCost& cost = results.fault_costs.get_value(index);
    const metrics::FaultTotals& fault = results.totals.faults.get_value(index);
    const std::string step_count =
        cost.delayed_step_count == 0 ? "-" : format_count(cost.delayed_step_count);
    const bool has_failed = cost.failed_step_count != 0;
    text += fmt::format(kRow, index,
                        has_failed ? format_count(cost.failed_step_count) + " failed" : step_count,
                        format_time(has_failed ? kNever : cost.ideal_cost),
                        format_time(cost.repair_cost), format_count(fault.lost_packets),
                        format_time(fault.recovery.duration), describe_fault(faults[index]));
  }
  if (faults.size() > kMaxRowCount) {
    text += fmt::format("       (the {} of {} faults that cost most)\n", kMaxRowCount,
                        format_count(faults.size()));
  }
  return text + '\n';
}

std::string format_cost(Picoseconds time, Picoseconds control_time) {
  return fmt::format("{} {}", time >= control_time ? "cost" : "saved",
                     format_time(std::chrono::abs(time - control_time)));
}

// The percentage is of the job's time. The steps' own times can be a tiny part of it.
std::string format_control(const RunResults& results, const ControlResults& control) {
  const auto round_time = [](Picoseconds time) -> Picoseconds {
    return std::chrono::floor<std::chrono::nanoseconds>(std::max(time, {}));
  };
  if (control.job_time == kNever) {
    return "control  writes fail without the faults too\n";
  }
  std::string text =
      fmt::format("control  the job takes {} without the faults", format_time(control.job_time));
  if (results.compute_job_time() == kNever) {
    return text + "; not comparable, since writes failed\n";
  }
  if (results.steps.size() < control.slowest_times.size()) {
    return text + "; not comparable, since this run is unfinished\n";
  }
  const Picoseconds job_time = round_time(results.compute_job_time());
  text += fmt::format(
      ", which {} ({:+.1f}%)\n", format_cost(job_time, control.job_time),
      100.0 * (job_time - control.job_time) / std::max(control.job_time, Picoseconds{1}));
  if (results.steps.size() > 1) {
    Picoseconds step_time{0};
    Picoseconds control_step_time{0};
    for (std::size_t step = 0; step < results.steps.size(); ++step) {
      step_time += round_time(results.steps[step].slowest_time);
      control_step_time += round_time(control.slowest_times.at(step));
    }
    text += fmt::format(
        "         its steps, without the gaps between them, take {}; there the faults {}\n",
        format_time(control_step_time), format_cost(step_time, control_step_time));
  }
  return text;
}

// Empty for a single step, whose row says the same.
std::string format_step_distribution(const RunResults& results) {
  const std::vector<Picoseconds> times = results.sort_step_times();
  if (times.size() < 2) {
    return {};
  }
  const std::size_t failed_count = std::ranges::count(times, kNever);
  return fmt::format(
      "steps    {} ok, {} failed; p50 {}, p99 {}{}\n", format_count(times.size() - failed_count),
      format_count(failed_count), format_outcome_time(get_percentile(times, 50)),
      format_outcome_time(get_percentile(times, 99)),
      failed_count != 0 ? "" : "; the last ends at " + format_time(results.compute_job_time()));
}

// P1 and P2 end the run if they are broken, and one run cannot test P5.
std::string format_verdicts(const RunSummary& summary) {
  std::string text;
  for (const PromiseResult& promise : judge_promises(summary)) {
    const bool needs_evidence = promise.has_miss || promise.verdict == Verdict::kBroken;
    if ((promise.name == "P3" || promise.name == "P4") &&
        (needs_evidence || promise.verdict == Verdict::kHeld)) {
      text += fmt::format("{:8} {}{}\n", promise.name, get_verdict_name(promise.verdict),
                          needs_evidence ? ". " + promise.evidence : "");
    }
  }
  return text;
}

}  // namespace

std::string format_result_table(const RunSummary& summary) {
  const RunResults& results = summary.results;
  if (results.steps.empty()) {
    return "No step finished.\n";
  }
  std::string text = format_steps(results.steps, summary.scenario.has_graph_pattern());
  text += format_block_table(summary) + format_job_table(summary) + format_critical_path(summary);
  if (!summary.scenario.faults.empty()) {
    text += format_faults(summary.scenario.faults, results);
  }
  const metrics::WriteTotals writes = results.sum_writes();
  const transport::Counters& counters = results.totals.counters;
  const metrics::PortTotals ports = results.sum_ports();
  text += format_step_distribution(results);
  text += fmt::format(
      "writes   {} ok, {} failed; {} p50 {}, p99 {}\n", format_count(writes.get_ok_count()),
      format_count(writes.get_write_count() - writes.get_ok_count()),
      writes.get_ok_count() == writes.get_write_count() ? "completion" : "those ok took",
      format_time(writes.completion_times.get_percentile(50).value_or(kNever)),
      format_time(writes.completion_times.get_percentile(99).value_or(kNever)));
  text +=
      fmt::format("packets  {} data, {} retransmitted, {} trimmed, {} dropped\n",
                  format_count(counters.data_packets), format_count(counters.retransmitted_packets),
                  format_count(ports.trimmed_packets),
                  format_count(ports.dropped_data_packets + results.sum_fault_losses()));
  if (summary.control != nullptr) {
    text += format_control(results, *summary.control);
  }
  text += format_suspect_lines(summary.suspects.get()) + format_verdicts(summary);
  text += fmt::format("run      {:.2f} s, {:.2f} million data packets/s, peak RSS {} MiB\n",
                      summary.cost.wall_seconds,
                      static_cast<double>(counters.data_packets) / summary.cost.wall_seconds / 1e6,
                      format_count(summary.cost.peak_rss_size >> 20));
  return text + fmt::format("digest   {:016x}\n", results.totals.digest);
}

}  // namespace spray::report
