#pragma once

#include <filesystem>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace spray {

// Reads one [[traffic]] table. A list file's relative path starts at `directory`.
TrafficBlock parse_traffic_block(const ValueReader& value, const Topology& topology,
                                 const std::filesystem::path& directory);

}  // namespace spray
