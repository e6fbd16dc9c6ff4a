#include "cluster/sweep/run_result.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "report/derived_metrics.hpp"
#include "report/summary_json.hpp"
#include "store/names.hpp"

namespace spray::sweep {
namespace {

using report::Json;

constexpr const char* kLastReleaseWithoutVersionKey = "0.1.0";

Picoseconds parse_time(const Json& nanoseconds) {
  return nanoseconds.is_null() ? kNever : std::chrono::nanoseconds{nanoseconds.get<std::int64_t>()};
}

void add_step(const Json& step, RunResult& result) {
  const bool has_failed = step.at("failed_writes") != 0;
  if (!has_failed && step.at("slowest_ns").is_null()) {
    return;
  }
  const Picoseconds time = has_failed ? kNever : parse_time(step.at("slowest_ns"));
  result.failed_step_count += has_failed ? 1 : 0;
  result.step_times.push_back(time);
  result.fault_free_ideal_seconds +=
      std::chrono::duration<double>(parse_time(step.at("fault_free_ideal_ns"))).count();
  if (time > result.slowest_time) {
    result.slowest_time = time;
    result.ideal_time = parse_time(step.at("ideal_ns"));
  }
  if (result.failed_write_count == 0 && !step.at("slowdown").is_null()) {
    result.slowdown = std::max(result.slowdown.value_or(0.0), step.at("slowdown").get<double>());
  }
}

}  // namespace

std::optional<RunResult> read_run_result(const AnchoredPath& run_directory) {
  const AnchoredPath path = run_directory / store::kSummaryName;
  if (!has_entry(path)) {
    return std::nullopt;
  }
  // A file that cannot be read throws: it may be a finished run's, which must not be repeated.
  const std::vector<std::byte> text = read_file(path);
  const Json summary =
      Json::parse(std::string_view(reinterpret_cast<const char*>(text.data()), text.size()),
                  nullptr, /*allow_exceptions=*/false);
  if (!summary.contains("status") || summary["status"] != "finished") {
    return std::nullopt;
  }
  RunResult result;
  summary.at("writes").at("failed").get_to(result.failed_write_count);
  const Json& packets = summary.at("packets");
  packets.at("data").get_to(result.data_packet_count);
  packets.at("retransmitted").get_to(result.retransmitted_packet_count);
  packets.at("trimmed").get_to(result.trimmed_packet_count);
  packets.at("dropped_by_faults").get_to(result.lost_packet_count);
  packets.at("timeouts").get_to(result.timeout_count);
  summary.at("digest").get_to(result.digest);
  result.version = summary.at("run").value("version", kLastReleaseWithoutVersionKey);
  for (const Json& step : summary.at("steps")) {
    add_step(step, result);
    if (summary.at("steps").size() <= RunResult::kMaxListedStepCount) {
      const auto parse_duration = [&](const char* key) {
        return step.at(key).is_null() ? Picoseconds{0} : parse_time(step.at(key));
      };
      result.steps.push_back({parse_duration("slowest_ns"), parse_duration("fault_free_ideal_ns"),
                              step.at("failed_writes") != 0});
    }
  }
  std::ranges::sort(result.step_times);
  if (!result.step_times.empty()) {
    // Up to release 0.3.0, step_ns gave failed steps a time.
    result.p99_step_time = result.failed_step_count == 0 || summary.at("step_ns").contains("failed")
                               ? parse_time(summary.at("step_ns").at("p99"))
                               : report::get_percentile(result.step_times, 99);
  }
  return result;
}

}  // namespace spray::sweep
