#pragma once

#include <cstdint>
#include <filesystem>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

// The traffic blocks that have a graph. Each function requires the block's common keys.
namespace spray {

// Reads the file and the other keys of pattern graph. The block keeps the hosts that its ranks
// need.
void load_graph_block(const TableReader& table, const Topology& topology,
                      const std::filesystem::path& directory, TrafficBlock& block);

// Reads the size of a collective, and gives the block a graph of that one node.
void build_collective_graph(const TableReader& table, const FabricConfig& fabric,
                            std::uint64_t placement_seed, TrafficBlock& block);

// The longest compute time of a rank in one step. It saturates above kMaxRunTime.
Picoseconds bound_graph_time(const TrafficBlock& block);

}  // namespace spray
