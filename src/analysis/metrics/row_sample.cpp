#include "analysis/metrics/row_sample.hpp"

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "analysis/metrics/write_rows.hpp"
#include "base/hash.hpp"

namespace spray::metrics {
namespace {

using workload::TrafficPlan;

constexpr std::uint64_t kRowStream = 0x726f77;
// If no connection has more writes in the run, the Chernoff bound for a sample of twice its mean
// size is below 1e-16. Such a run can have very many connections, and they are not enumerated.
constexpr std::uint64_t kSmallConnectionWriteCount = kDefaultMaxRowCount / 200;

bool has_irregular_peers(const TrafficBlock& block) {
  return block.pattern == TrafficPattern::kList || block.has_graph();
}

// The outgoing writes of `segment` form runs of this length, each with a single destination.
std::uint32_t compute_run_length(const TrafficPlan& plan, const TrafficPlan::Segment& segment) {
  const TrafficBlock& block = plan.get_config(segment.traffic_block);
  if (has_irregular_peers(block)) {
    return block.write_count;
  }
  const workload::TrafficLoad load = plan.compute_load(segment, workload::EdgeDirection::kOutgoing);
  return static_cast<std::uint32_t>(load.write_count /
                                    std::max<std::uint64_t>(load.connection_count, 1));
}

// An upper bound of the writes of one connection in the run.
std::uint64_t bound_connection_write_count(const Scenario& scenario, const TrafficPlan& plan) {
  std::uint64_t max_write_count = 0;
  for (NicId nic = 0; nic < scenario.fabric.get_nic_count(); ++nic) {
    std::uint64_t write_count = 0;
    for (const TrafficPlan::Segment& segment : plan.get_segments(nic)) {
      const std::uint64_t step_write_count =
          has_irregular_peers(plan.get_config(segment.traffic_block))
              ? segment.outgoing_end - segment.outgoing_begin
              : compute_run_length(plan, segment);
      write_count += step_write_count * plan.count_posting_steps(segment.traffic_block);
    }
    max_write_count = std::max(max_write_count, write_count);
  }
  return max_write_count;
}

// Of the run.
std::uint64_t count_sampled_writes(const Scenario& scenario, const TrafficPlan& plan) {
  const WriteSampler sampler(scenario, plan);
  std::uint64_t write_count = 0;
  WriteRecord record{};
  for (NicId nic = 0; nic < scenario.fabric.get_nic_count(); ++nic) {
    record.source = nic;
    for (const TrafficPlan::Segment& segment : plan.get_segments(nic)) {
      const std::uint32_t run_length = compute_run_length(plan, segment);
      const std::uint64_t step_count = plan.count_posting_steps(segment.traffic_block);
      for (std::uint32_t index = segment.outgoing_begin; index < segment.outgoing_end;
           index += run_length) {
        record.destination = plan.get_outgoing_write(0, nic, index).destination;
        write_count += sampler.is_sampled(record) ? run_length * step_count : 0;
      }
    }
  }
  return write_count;
}

}  // namespace

double compute_row_share(const Scenario& scenario, const TrafficPlan& plan) {
  if (scenario.output.write_share || compute_write_share(scenario, plan) == 1.0 ||
      bound_connection_write_count(scenario, plan) <= kSmallConnectionWriteCount) {
    return 1.0;
  }
  const auto row_count = static_cast<double>(count_sampled_writes(scenario, plan));
  return row_count <= kDefaultMaxRowCount ? 1.0 : 0.5 * kDefaultMaxRowCount / row_count;
}

void sample_write_rows(LeafRows& rows, double row_share, std::uint64_t seed, std::uint64_t step) {
  if (row_share == 1.0) {
    return;
  }
  const std::string text = std::exchange(rows.write_rows, {});
  const std::uint64_t row_count = std::exchange(rows.write_row_count, 0);
  std::string_view remaining_rows = text;
  for (std::uint64_t index = 0; index < row_count; ++index) {
    const std::string_view row = remaining_rows.substr(0, remaining_rows.find('\n') + 1);
    remaining_rows.remove_prefix(row.size());
    if (convert_to_unit_interval(hash_values(seed, kRowStream, step, rows.leaf, index)) <
        row_share) {
      rows.write_rows += row;
      ++rows.write_row_count;
    }
  }
}

}  // namespace spray::metrics
