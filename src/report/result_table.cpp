#include "report/result_table.hpp"

#include <fmt/core.h>

#include <vector>

#include "report/block_times.hpp"
#include "report/critical_path_output.hpp"
#include "report/derived_metrics.hpp"
#include "report/promises.hpp"
#include "report/suspect_output.hpp"
#include "scenario/writer.hpp"

namespace spray::report {
namespace {

constexpr std::size_t kMaxRowCount = 6;

std::string format_steps(const std::vector<StepResult>& steps) {
  constexpr std::string_view kRow = "{:>5}  {:>13}  {:>13}  {:>8}  {}\n";
  std::string text =
      fmt::format(kRow, "step", "slowest write", "ideal", "slowdown", "ideal set by");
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

std::string format_faults(const std::vector<Fault>& faults, const metrics::Totals& totals) {
  constexpr std::string_view kRow = "{:>5}  {:>13}  {:>13}  {:>16}  {}\n";
  std::string text =
      fmt::format(kRow, "fault", "lost packets", "recovery", "until next fault", "description");
  for (const std::uint32_t index : select_largest_indices(
           faults.size(), kMaxRowCount,
           [&](std::uint32_t fault) { return totals.faults.get_value(fault).lost_packets; })) {
    const metrics::FaultTotals& fault = totals.faults.get_value(index);
    text += fmt::format(
        kRow, index, format_count(fault.lost_packets), format_time(fault.recovery.duration),
        format_time(fault.isolated_recovery.duration), describe_fault(faults[index]));
  }
  if (faults.size() > kMaxRowCount) {
    text +=
        fmt::format("       (the {} of {} faults that lost most)\n", kMaxRowCount, faults.size());
  }
  return text + '\n';
}

std::string format_control(const RunResults& results, const ControlResults& control) {
  Picoseconds time{0};
  Picoseconds control_time{0};
  bool has_failed_write = false;
  for (std::size_t step = 0; step < results.steps.size(); ++step) {
    time += std::chrono::floor<std::chrono::nanoseconds>(
        std::max(results.steps[step].slowest_time, {}));
    control_time += std::max(control.slowest_times.at(step), {});
    has_failed_write |= results.steps[step].failed_write_count != 0;
  }
  const std::string prefix =
      fmt::format("control  {} without the faults{}", format_time(control_time),
                  results.steps.size() > 1 ? " in all steps" : "");
  if (has_failed_write) {
    return prefix + "; not comparable, since writes failed\n";
  }
  return fmt::format("{}, which {} {} ({:+.1f}%)\n", prefix,
                     time >= control_time ? "cost" : "saved",
                     format_time(std::chrono::abs(time - control_time)),
                     100.0 * (time - control_time) / std::max(control_time, Picoseconds{1}));
}

// Empty for a single step, whose row says the same.
std::string format_step_distribution(const RunResults& results) {
  const metrics::Histogram times = results.collect_step_times();
  if (times.get_count() < 2) {
    return {};
  }
  const auto format_percentile = [&](std::uint32_t percent) {
    return format_outcome_time(times.get_percentile(percent).value_or(metrics::kUnset));
  };
  return fmt::format("steps    {} ok, {} failed; p50 {}, p99 {}\n",
                     format_count(times.get_count() - times.get_unbounded_count()),
                     format_count(times.get_unbounded_count()), format_percentile(50),
                     format_percentile(99));
}

// P1 and P2 end the run if they are broken, and one run cannot test P5.
std::string format_verdicts(const RunSummary& summary) {
  std::string text;
  for (const PromiseResult& promise : judge_promises(summary)) {
    if ((promise.name == "P3" || promise.name == "P4") && promise.verdict != Verdict::kNotTested) {
      text += fmt::format("{:8} {}{}\n", promise.name, get_verdict_name(promise.verdict),
                          promise.verdict == Verdict::kHeld ? "" : ". " + promise.evidence);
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
  std::string text = format_steps(results.steps);
  text += format_block_table(summary) + format_critical_path(summary);
  if (!summary.scenario.faults.empty()) {
    text += format_faults(summary.scenario.faults, results.totals);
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
  text += format_suspect_lines(summary.suspects) + format_verdicts(summary);
  text += fmt::format("run      {:.2f} s, {:.2f} million data packets/s, peak RSS {} MiB\n",
                      summary.cost.wall_seconds,
                      static_cast<double>(counters.data_packets) / summary.cost.wall_seconds / 1e6,
                      format_count(summary.cost.peak_rss_size >> 20));
  return text + fmt::format("digest   {:016x}\n", results.totals.digest);
}

}  // namespace spray::report
