#include "report/node_rows.hpp"

#include <array>

#include "analysis/metrics/csv_row.hpp"
#include "analysis/metrics/write_rows.hpp"

namespace spray::report {

bool has_node_rows(const workload::TrafficPlan& plan, std::uint32_t step) {
  return plan.count_graph_nodes(step + 1) <= metrics::kDefaultMaxRowCount;
}

std::string format_node_rows(const workload::TrafficPlan& plan, std::uint32_t step,
                             const metrics::RankRecord& record) {
  constexpr std::array kKindNames{"compute", "send", "receive", "collective"};
  const TrafficBlock& block = plan.get_config(record.traffic_block);
  std::string text;
  if (block.pattern != TrafficPattern::kGraph) {
    return text;
  }
  const graph::Program& program = block.graph->get_program(record.rank);
  metrics::CsvRow row;
  for (std::uint32_t index = 0; index < record.nodes.size(); ++index) {
    const graph::NodeIndex node = index % program.get_node_count();
    for (const std::uint32_t value :
         {record.traffic_block, step, record.rank, index / program.get_node_count(), node}) {
      row.add_integer(value);
    }
    row.add_word(kKindNames.at(static_cast<std::size_t>(program.get_node(node).operation->kind)));
    row.add_time(record.nodes[index].start);
    row.add_time(record.nodes[index].end);
    row.append_to(text);
  }
  return text;
}

}  // namespace spray::report
