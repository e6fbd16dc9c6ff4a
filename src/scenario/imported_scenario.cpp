#include "scenario/imported_scenario.hpp"

#include <fmt/core.h>

#include "scenario/quantity.hpp"
#include "scenario/text.hpp"
#include "scenario/writer.hpp"

namespace spray {

std::string format_imported_scenario(const graph::Graph& graph, const GpuLayout& layout,
                                     std::string_view graph_name, std::string_view description) {
  std::string text;
  while (!description.empty()) {
    text += fmt::format("# {}\n", pop_line(description));
  }
  return text + fmt::format(R"(# {} GPUs, each with one NIC.

[fabric]
hosts = {}
nics_per_host = {}

[[traffic]]
pattern = "graph"
file = {}
iterations = 1
algorithm = "ring"  # Of each all-reduce; or "tree".
channels = 1
intra_host_rate = "{}"
)",
                            graph.get_rank_count(), layout.count_hosts(graph.get_rank_count()),
                            layout.gpus_per_host, quote_toml_string(graph_name),
                            layout.intra_host_rate == 0 ? "unlimited"
                                                        : format_rate(layout.intra_host_rate));
}

bool has_fabric_traffic(const graph::Graph& graph, const GpuLayout& layout) {
  for (std::uint32_t index = 0; index < graph.get_communicator_count(); ++index) {
    if (graph.count_members_per_host(index, layout.gpus_per_host) <
        graph.get_members(index).size()) {
      return true;
    }
  }
  return false;
}

}  // namespace spray
