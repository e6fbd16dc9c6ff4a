#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "analysis/metrics/rank_record.hpp"
#include "sim/workload/traffic_plan.hpp"

// nodes.csv: when each node of each job started and ended.
namespace spray::report {

inline constexpr std::string_view kNodesHeader =
    "traffic,step,rank,iteration,node,kind,start_ns,end_ns\n";

// The file holds the first steps, as many as have metrics::kDefaultMaxRowCount rows.
bool has_node_rows(const workload::TrafficPlan& plan, std::uint32_t step);

// Empty unless the block of `record` has `pattern = "graph"`.
std::string format_node_rows(const workload::TrafficPlan& plan, std::uint32_t step,
                             const metrics::RankRecord& record);

}  // namespace spray::report
