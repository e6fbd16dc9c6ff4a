#include "report/critical_path_output.hpp"

#include <fmt/core.h>

#include <array>
#include <nlohmann/json.hpp>
#include <span>

#include "analysis/metrics/chain_recorder.hpp"
#include "report/block_times.hpp"
#include "report/derived_metrics.hpp"
#include "scenario/writer.hpp"

namespace spray::report {
namespace {

using metrics::PathTimes;

struct PathPart {
  const char* key;
  const char* label;
  Picoseconds PathTimes::*member;
};

constexpr std::array kPathParts{
    PathPart{"start_delay_ns", "start and jitter", &PathTimes::start_delay},
    PathPart{"compute_ns", "compute", &PathTimes::compute},
    PathPart{"intra_host_ns", "inside hosts", &PathTimes::intra_host},
    PathPart{"posting_ns", "post interval", &PathTimes::posting},
    PathPart{"wire_ns", "bytes on the wire", &PathTimes::wire},
    PathPart{"latency_ns", "path latency", &PathTimes::latency},
    PathPart{"queueing_ns", "queueing", &PathTimes::queueing},
    PathPart{"unattributed_ns", "unattributed", &PathTimes::unattributed},
    PathPart{"fault_ns", "faults", &PathTimes::faults}};

Picoseconds sum_part(std::span<const metrics::PathBlock> blocks, const PathPart& part) {
  Picoseconds sum{0};
  for (const metrics::PathBlock& block : blocks) {
    sum += block.times.*part.member;
  }
  return sum;
}

Json make_parts_json(std::span<const metrics::PathBlock> blocks) {
  std::uint64_t write_count = 0;
  for (const metrics::PathBlock& block : blocks) {
    write_count += block.write_count;
  }
  Json parts{{"writes", write_count}};
  for (const PathPart& part : kPathParts) {
    parts[part.key] = make_time_json(sum_part(blocks, part));
  }
  return parts;
}

}  // namespace

Json make_critical_path_json(const metrics::CriticalPath& path) {
  if (path.blocks.empty()) {
    return nullptr;
  }
  Json json = make_parts_json(path.blocks);
  json["faults"] = Json::array();
  for (const metrics::FaultDelay& fault : path.faults) {
    json["faults"].push_back(
        {{"fault", fault.fault_index}, {"time_ns", make_time_json(fault.duration)}});
  }
  for (const metrics::PathBlock& block : path.blocks) {
    json["blocks"].push_back({{"traffic", block.traffic_block}});
    json["blocks"].back().update(make_parts_json({&block, 1}));
  }
  return json;
}

Json make_critical_path_page_data(const RunSummary& summary) {
  constexpr std::size_t kMaxPathRowCount = 16;
  if (summary.results.steps.empty()) {
    return nullptr;
  }
  metrics::CriticalPath path =
      summary.results.steps[summary.results.slowest_step.step].critical_path;
  path.faults.resize(std::min(path.faults.size(), kMaxPathRowCount));
  Json json = make_critical_path_json(path);
  if (json.is_null()) {
    return json;
  }
  for (const PathPart& part : kPathParts) {
    json["parts"].push_back({{"key", part.key}, {"label", part.label}});
  }
  for (std::size_t index = 0; index < path.faults.size(); ++index) {
    json["faults"][index]["description"] =
        describe_fault(summary.scenario.faults.at(path.faults[index].fault_index));
  }
  const auto get_duration = [&](std::uint32_t index) {
    Picoseconds duration{0};
    for (const PathPart& part : kPathParts) {
      duration += path.blocks[index].times.*part.member;
    }
    return duration.count();
  };
  Json blocks = Json::array();
  for (const std::uint32_t index :
       select_largest_indices(path.blocks.size(), kMaxPathRowCount, get_duration)) {
    blocks.push_back(json["blocks"][index]);
    blocks.back()["name"] =
        describe_block(summary.scenario.traffic[path.blocks[index].traffic_block]);
  }
  json["blocks"] = blocks;
  json["block_count"] = path.blocks.size();
  return json;
}

std::string format_critical_path(const RunSummary& summary) {
  constexpr std::size_t kMaxPathFaultCount = 3;
  const StepResult& step = summary.results.steps.at(summary.results.slowest_step.step);
  const metrics::CriticalPath& path = step.critical_path;
  if (summary.plan.get_awaited_write_count() > metrics::kMaxChainRecordCount) {
    return fmt::format("No critical path: a step has more than the limit of {} awaited writes.\n\n",
                       format_count(metrics::kMaxChainRecordCount));
  }
  if (!summary.plan.records_nodes()) {
    return fmt::format(
        "No critical path: a step has more than the limit of {} nodes and transfers inside "
        "hosts.\n\n",
        format_count(workload::kMaxGraphRecordCount));
  }
  if (path.blocks.empty() || step.slowest_time.count() == 0) {
    return {};
  }
  constexpr std::string_view kRow = "{:>5}  {:>13}  {}\n";
  std::string text =
      fmt::format(kRow, "share", "time",
                  fmt::format("critical path of step {}", summary.results.slowest_step.step));
  const auto add_row = [&](Picoseconds time, std::string_view label) {
    const double percent =
        100.0 * static_cast<double>(time.count()) / static_cast<double>(step.slowest_time.count());
    text += fmt::format(kRow, fmt::format("{:.0f}%", percent), format_time(time), label);
  };
  for (const PathPart& part : kPathParts) {
    if (const Picoseconds time = sum_part(path.blocks, part); time.count() != 0) {
      add_row(time, part.label);
    }
  }
  for (const metrics::FaultDelay& fault :
       std::span(path.faults).first(std::min(path.faults.size(), kMaxPathFaultCount))) {
    add_row(fault.duration,
            fmt::format("  fault {}: {}", fault.fault_index,
                        describe_fault(summary.scenario.faults.at(fault.fault_index))));
  }
  return text + '\n';
}

}  // namespace spray::report
