#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "scenario/graph/graph.hpp"

namespace spray {

// Where the ranks of an imported graph run. Each is a GPU with one NIC.
struct GpuLayout {
  std::uint32_t gpus_per_host = 8;
  std::uint64_t intra_host_rate = 0;  // In bits per second; 0: no limit.

  [[nodiscard]] std::uint32_t count_hosts(std::uint32_t gpu_count) const {
    return (gpu_count + gpus_per_host - 1) / gpus_per_host;
  }
};

// A scenario that runs `graph` once from the file `graph_name`, on the default fabric. Each line of
// `description` becomes a comment.
std::string format_imported_scenario(const graph::Graph& graph, const GpuLayout& layout,
                                     std::string_view graph_name, std::string_view description);

// Whether any communicator has ranks on two hosts.
bool has_fabric_traffic(const graph::Graph& graph, const GpuLayout& layout);

}  // namespace spray
