#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace spray {

// Reads the [[traffic]] tables. A list file's relative path starts at `directory`.
std::vector<TrafficBlock> parse_traffic(std::span<const ValueReader> values,
                                        const Topology& topology, std::uint32_t step_count,
                                        std::uint64_t seed, const std::filesystem::path& directory);

}  // namespace spray
