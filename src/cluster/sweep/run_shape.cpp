#include "cluster/sweep/run_shape.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "analysis/metrics/write_rows.hpp"
#include "cluster/coordinator/planner.hpp"
#include "report/html_report.hpp"
#include "scenario/graph_block.hpp"
#include "scenario/writer.hpp"
#include "sim/engine/estimate.hpp"

namespace spray::sweep {
namespace {

double count_digits(double value) {
  return static_cast<double>(fmt::formatted_size("{:.0f}", value));
}

// Of nodes.csv and iterations.csv.
double estimate_graph_output_size(const engine::Model& model, double time_width) {
  constexpr double kFixedBytesPerNodeRow = 30.0;
  constexpr double kFixedBytesPerIterationRow = 25.0;
  constexpr double kTimesPerIterationRow = 6.0;

  const Scenario& scenario = model.scenario;
  const workload::TrafficPlan& plan = model.environment.plan;
  double size = 0.0;
  for (std::uint32_t index = 0; index < scenario.traffic.size(); ++index) {
    if (const TrafficBlock& block = scenario.traffic[index];
        block.pattern == TrafficPattern::kGraph) {
      size += (kFixedBytesPerIterationRow + kTimesPerIterationRow * time_width) *
              plan.count_posting_steps(index) * block.iteration_count;
    }
  }
  if (scenario.output.write_share != 0.0 && plan.records_nodes()) {
    size += static_cast<double>(std::min(plan.count_graph_nodes(scenario.job.step_count),
                                         metrics::kDefaultMaxRowCount)) *
            (kFixedBytesPerNodeRow + 2 * time_width);
  }
  return size;
}

std::uint64_t estimate_output_size(const engine::Model& model) {
  constexpr double kBytesPerStep = 500.0;   // In summary.json.
  constexpr double kBytesPerFault = 900.0;  // The same, and in report.html.
  constexpr double kBytesPerBlock = 2000.0;
  constexpr double kBytesPerBlockStep = 40.0;
  constexpr double kFixedBytesPerLinkRow = 45.0;
  constexpr double kBytesPerLeafSwitch = 300.0;
  constexpr double kFixedBytesPerWriteRow = 24.0;  // Separators, short counters and the status.
  constexpr double kTimesPerWriteRow = 6.0;
  constexpr double kNicsPerWriteRow = 2.0;
  constexpr double kAssumedSlowdown = 2.0;
  constexpr double kMaxSize = 1e14;  // The sum over a sweep's runs then fits in 64 bits.

  const Scenario& scenario = model.scenario;
  const FabricConfig& fabric = scenario.fabric;
  const workload::TrafficLoad load = model.environment.plan.compute_run_load();
  const auto write_count = static_cast<double>(load.write_count);
  const double step_count = scenario.job.step_count;
  const double nic_count = fabric.get_nic_count();
  using Nanoseconds = std::chrono::duration<double, std::nano>;
  const double port_count = fabric.nic_ports == NicPorts::kAllPlanes ? fabric.plane_count : 1;
  const Nanoseconds step_time = kAssumedSlowdown * load.packet_count /
                                (step_count * nic_count * port_count) *
                                model.network.full_packet_duration;
  Nanoseconds step_interval =
      std::max<Nanoseconds>(step_time, scenario.job.get_min_step_interval());
  for (const TrafficBlock& block : scenario.traffic) {
    if (block.pattern == TrafficPattern::kGraph) {
      step_interval = std::max<Nanoseconds>(step_interval, bound_graph_time(block));
    }
  }
  const double time_width =
      count_digits((scenario.job.start_time + step_count * step_interval) / Nanoseconds{1});
  const double write_row_size = kFixedBytesPerWriteRow + kTimesPerWriteRow * time_width +
                                kNicsPerWriteRow * count_digits(nic_count) +
                                count_digits(step_count) +
                                count_digits(load.payload_bytes / std::max(1.0, write_count));
  const double series_count =
      1.0 + (scenario.output.watches_all_nics
                 ? nic_count
                 : static_cast<double>(scenario.output.watched_nics.size()));
  // A packet and its acknowledgement each pass at most this many switch ports.
  const double hop_count = fabric.has_pods() ? 5 : 3;
  const double link_row_count =
      std::min(engine::estimate_link_row_count(model), 2 * hop_count * load.packet_count);
  const double throughput_row_size = 2 * time_width + count_digits(nic_count);
  double size =
      metrics::compute_write_share(scenario, model.environment.plan) * write_count *
          write_row_size +
      step_count * (kBytesPerStep +
                    series_count * (1.0 + step_time / scenario.output.bin) * throughput_row_size) +
      static_cast<double>(scenario.traffic.size()) *
          (kBytesPerBlock + kBytesPerBlockStep * step_count) +
      estimate_graph_output_size(model, time_width) +
      link_row_count * (kFixedBytesPerLinkRow + time_width) +
      kBytesPerFault * static_cast<double>(scenario.faults.size()) +
      kBytesPerLeafSwitch * fabric.plane_count * model.topology.get_leaf_count() +
      static_cast<double>(report::get_page_template().size());
  for (const ScenarioFile& file : format_scenario_files(scenario)) {
    size += static_cast<double>(file.contents.size());
  }
  return static_cast<std::uint64_t>(std::min(size, kMaxSize));
}

}  // namespace

RunShape estimate_run_shape(const engine::Model& model) {
  const cluster::RunDemand demand = cluster::estimate_run_demand(model);
  const std::uint32_t step_count = model.scenario.job.step_count;
  RunShape shape{
      .process_memory_size = demand.process_memory_size,
      .thread_memory_size = demand.thread_memory_size,
      .leaf_count = model.topology.get_leaf_count(),
      .nic_count = model.scenario.fabric.get_nic_count(),
      .step_count = step_count,
      .packet_count = std::max(1.0, model.environment.plan.compute_run_load().packet_count),
      .output_size = estimate_output_size(model)};
  for (const cluster::LeafDemand& leaf : demand.leaves) {
    shape.leaf_memory_size += leaf.memory_size;
  }
  return shape;
}

}  // namespace spray::sweep
