#include "report/summary_json.hpp"

#include <fmt/core.h>

#include <array>
#include <nlohmann/json.hpp>

#include "analysis/metrics/counter_fields.hpp"
#include "analysis/metrics/write_rows.hpp"
#include "report/block_times.hpp"
#include "report/critical_path_output.hpp"
#include "report/derived_metrics.hpp"
#include "report/failover_verdict.hpp"
#include "report/iteration_output.hpp"
#include "report/promises.hpp"
#include "scenario/names.hpp"
#include "scenario/writer.hpp"
#include "store/summary_checksums.hpp"

namespace spray::report {
namespace {

constexpr std::array kStatusNames{"finished", "interrupted", "failed"};
constexpr std::array kResourceNames{"nic_outbound",     "nic_inbound",  "leaf_uplinks",
                                    "leaf_downlinks",   "connection",   "ring_chain",
                                    "dependency_chain", "window",       "post_interval",
                                    "pod_uplinks",      "pod_downlinks"};

Json make_percentiles(const metrics::Histogram& histogram) {
  return {{"count", histogram.get_count()},
          {"p50", make_time_json(histogram.get_percentile(50))},
          {"p99", make_time_json(histogram.get_percentile(99))},
          {"max", make_time_json(histogram.get_percentile(100))}};
}

Json make_step_times(const RunResults& results) {
  const std::vector<Picoseconds> times = results.sort_step_times();
  return {{"count", times.size()},
          {"p50", make_time_json(get_percentile(times, 50))},
          {"p99", make_time_json(get_percentile(times, 99))},
          {"max", make_time_json(get_percentile(times, 100))},
          {"failed", std::ranges::count(times, kNever)}};
}

Json make_writes(const metrics::WriteTotals& writes) {
  Json errors = Json::object();
  for (std::size_t outcome = 1; outcome < metrics::kOutcomeCount; ++outcome) {
    errors[std::string(metrics::get_outcome_name(static_cast<WriteOutcome>(outcome)))] =
        writes.outcome_counts[outcome];
  }
  return {{"posted", writes.get_write_count()},
          {"ok", writes.get_ok_count()},
          {"failed", writes.get_write_count() - writes.get_ok_count()},
          {"errors", errors},
          {"ok_bytes", writes.ok_size},
          {"completion_ns", make_percentiles(writes.completion_times)},
          {"max_first_wait_ns", make_time_json(writes.max_first_wait)},
          {"max_gap_ns", make_time_json(writes.max_gap)}};
}

Json make_packets(const RunResults& results) {
  Json packets;
  for (const metrics::CounterField& field : metrics::kCounterFields) {
    if (field.key != nullptr) {
      packets[field.key] = results.totals.counters.*field.member;
    }
  }
  const metrics::PortTotals ports = results.sum_ports();
  packets["trimmed"] = ports.trimmed_packets;
  packets["dropped"] = ports.dropped_data_packets + results.sum_fault_losses();
  packets["dropped_by_faults"] = results.sum_fault_losses();
  packets["dropped_headers"] = ports.dropped_headers;
  packets["dropped_control"] = ports.dropped_control_packets;
  return packets;
}

Json make_tiers(const FabricConfig& fabric, const RunResults& results) {
  Json tiers;
  for (std::size_t tier = 0;
       tier < (fabric.has_pods() ? metrics::kPortTierCount : metrics::kLeafPortTierCount); ++tier) {
    const metrics::PortTotals ports = results.sum_ports(static_cast<metrics::PortTier>(tier));
    tiers[kTierNames.at(tier)] = {{"trimmed", ports.trimmed_packets},
                                  {"dropped", ports.dropped_data_packets},
                                  {"dropped_headers", ports.dropped_headers},
                                  {"dropped_control", ports.dropped_control_packets},
                                  {"peak_queue_bytes", ports.peak_queue_size}};
  }
  return tiers;
}

Json make_paths(const metrics::Totals& totals) {
  metrics::LinkTotals sum;
  std::uint64_t retired_link_count = 0;
  for (const auto& [link, link_totals] : totals.links) {
    sum.merge(link_totals);
    retired_link_count += link_totals.retirement_count != 0 ? 1 : 0;
  }
  return {{"retired_links", retired_link_count},
          {"retirements", sum.retirement_count},
          {"restorations", sum.restoration_count}};
}

Json make_pace(const metrics::PaceScore& pace) {
  if (!pace.is_judged()) {
    return nullptr;
  }
  return {{"score", pace.score},
          {"nic", pace.nic},
          {"start_ns", make_time_json(pace.start_time)},
          {"end_ns", make_time_json(pace.end_time)}};
}

Json make_promises(const RunSummary& summary) {
  Json promises = Json::array();
  for (const PromiseResult& promise : judge_promises(summary)) {
    promises.push_back(
        {{"name", promise.name},
         {"statement", promise.statement},
         {"verdict", get_verdict_name(promise.verdict)},
         {"limit_exceeded",
          promise.is_limit_exceeded ? Json(*promise.is_limit_exceeded) : Json(nullptr)},
         {"evidence", promise.evidence}});
  }
  return promises;
}

}  // namespace

Json make_time_json(std::optional<Picoseconds> time) {
  if (!time || *time == kNever || *time == metrics::kUnset) {
    return nullptr;
  }
  return std::chrono::floor<std::chrono::nanoseconds>(*time).count();
}

Json make_step_json(const StepResult& step) {
  Json block_times = Json::array();
  for (const Picoseconds time : step.block_slowest_times) {
    block_times.push_back(make_time_json(time));
  }
  const std::optional<double> slowdown = step.get_slowdown();
  return {{"start_ns", make_time_json(step.start_time)},
          {"slowest_ns", make_time_json(step.slowest_time)},
          {"ideal_ns", make_time_json(step.ideal.duration)},
          {"slowdown", slowdown ? Json(*slowdown) : Json()},
          {"fault_free_ideal_ns", make_time_json(step.fault_free_ideal)},
          {"bottleneck",
           {{"resource", kResourceNames.at(static_cast<std::size_t>(step.ideal.kind))},
            {"index", step.ideal.index},
            {"description", describe_resource(step.ideal)}}},
          {"failed_writes", step.failed_write_count},
          {"traffic_slowest_ns", block_times}};
}

Json make_block_json(const RunSummary& summary, std::uint32_t block_index) {
  const metrics::WriteTotals& writes = summary.results.totals.blocks.get_value(block_index);
  const std::optional<BlockBandwidth> bandwidth =
      compute_bandwidth(summary.scenario, summary.results, block_index);
  const TrafficBlock& block = summary.scenario.traffic[block_index];
  const BlockTime time = compute_block_time(summary.results, block_index);
  return {{"name", block.name.empty() ? Json() : Json(block.name)},
          {"pattern", get_enum_name(block.pattern)},
          {"slowest_ns", make_time_json(time.end_time)},
          {"slowest_step", time.step},
          {"start_ns", make_time_json(time.ideal.start_time)},
          {"ideal_ns", make_time_json(time.ideal.end_time)},
          {"duration_ns", make_time_json(time.duration)},
          {"ideal_duration_ns", make_time_json(time.ideal_duration)},
          {"slowdown", time.slowdown ? Json(*time.slowdown) : Json()},
          {"writes", make_writes(writes)},
          {"max_stall_ns",
           make_time_json(summary.results.totals.incasts.get_value(block_index).max_stall)},
          {"collective", bandwidth ? Json(bandwidth->collective) : Json()},
          {"algbw_bytes_per_second", bandwidth ? Json(bandwidth->algorithm_bandwidth) : Json()},
          {"busbw_bytes_per_second", bandwidth ? Json(bandwidth->bus_bandwidth) : Json()}};
}

Json make_fault_json(const RunSummary& summary, std::uint32_t fault_index) {
  const Fault& fault = summary.scenario.get_judged_faults()[fault_index];
  const metrics::FaultTotals& totals = summary.results.totals.faults.get_value(fault_index);
  const bool is_judged = totals.recovery.duration != metrics::kUnset;
  const FaultCost& cost = summary.results.fault_costs.get_value(fault_index);
  return {{"description", describe_fault(fault)},
          {"start_ns", make_time_json(fault.start)},
          {"end_ns", make_time_json(fault.end)},
          {"failed_steps", cost.failed_step_count},
          {"delayed_steps", cost.delayed_step_count},
          {"ideal_cost_ns", make_time_json(cost.failed_step_count == 0 ? cost.ideal_cost : kNever)},
          {"repair_cost_ns", make_time_json(cost.repair_cost)},
          {"lost_packets", totals.lost_packets},
          {"last_loss_ns", make_time_json(totals.last_loss_time)},
          {"recovery_ns", make_time_json(totals.recovery.duration)},
          {"worst_nic", is_judged ? Json(totals.recovery.nic) : Json()},
          {"isolated_recovery_ns", make_time_json(totals.recovery.duration)},
          {"pace", make_pace(get_pace_score(summary, fault_index))},
          {"reuse_ns", make_time_json(compute_reuse_time(totals))},
          {"departure_ns", make_percentiles(compute_departure_times(totals))}};
}

Json make_totals_json(const RunSummary& summary) {
  const RunResults& results = summary.results;
  const std::uint64_t connection_count = results.totals.counters.opened_connections;
  Json writes = make_writes(results.sum_writes());
  writes["csv_share"] = metrics::compute_write_share(summary.scenario, summary.plan);
  writes["csv_rows"] = results.write_row_count;
  return {
      {"format_version", kOutputFormatVersion},
      {"status", kStatusNames.at(static_cast<std::size_t>(summary.status))},
      {"seed", summary.scenario.seed},
      {"digest", fmt::format("{:016x}", results.totals.digest)},
      {"writes", writes},
      {"step_ns", make_step_times(results)},
      {"job_ns", make_time_json(summary.status == RunStatus::kFinished ? results.compute_job_time()
                                                                       : kNever)},
      {"packets", make_packets(results)},
      {"tiers", make_tiers(summary.scenario.fabric, summary.results)},
      {"loss_repair_ns", make_percentiles(results.totals.loss_repair_times)},
      {"paths", make_paths(results.totals)},
      {"connections", connection_count},
      {"connection_state_bytes",
       connection_count == 0 ? Json()
                             : Json(static_cast<double>(results.totals.transport_memory_size) /
                                    static_cast<double>(connection_count))},
      {"promises", make_promises(summary)}};
}

std::string format_summary_json(const RunSummary& summary) {
  Json document = make_totals_json(summary);
  for (const char* key : {"steps", "traffic", "faults"}) {
    document[key] = Json::array();
  }
  for (std::uint32_t index = 0; index < summary.results.steps.size(); ++index) {
    Json& step = document["steps"].emplace_back(make_step_json(summary.results.steps[index]));
    step["critical_path"] = make_critical_path_json(summary.results.steps[index].critical_path);
    step["control_slowest_ns"] = summary.control != nullptr
                                     ? make_time_json(summary.control->slowest_times.at(index))
                                     : Json();
  }
  for (std::uint32_t index = 0; index < summary.scenario.traffic.size(); ++index) {
    document["traffic"].emplace_back(make_block_json(summary, index))["graph"] =
        make_job_json(summary, index);
  }
  for (std::uint32_t index = 0; index < summary.scenario.get_judged_faults().size(); ++index) {
    document["faults"].push_back(make_fault_json(summary, index));
  }
  return document.dump(2);
}

void append_run_json(std::string& summary_text, const RunCost& cost,
                     std::uint64_t scenario_checksum,
                     const std::map<std::string, store::Fingerprint>& row_files,
                     std::span<const store::OutputFile> other_files) {
  Json sizes;
  Json checksums;
  for (const auto& [name, fingerprint] : row_files) {
    sizes[name] = fingerprint.size;
    checksums[name] = store::format_checksum(fingerprint.checksum);
  }
  Json document = {{"run",
                    {{"version", SPRAY_VERSION},
                     {"scenario_checksum", fmt::format("{:016x}", scenario_checksum)},
                     {"injected_faults", cost.injected_fault_count},
                     {"csv_bytes", sizes},
                     {"csv_checksums", checksums},
                     {"checksums", store::make_checksums_json(other_files)},
                     {"wall_seconds", cost.wall_seconds},
                     {"workers", cost.worker_count},
                     {"restarts", cost.restart_count},
                     {"peak_rss_bytes", cost.peak_rss_size}}}};
  if (cost.is_served) {
    document["run"]["served"] = true;
  }
  summary_text.resize(summary_text.rfind('\n'));
  summary_text += ',' + document.dump(2).substr(1) + '\n';
  store::insert_summary_checksum(summary_text);
}

}  // namespace spray::report
