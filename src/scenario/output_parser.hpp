#pragma once

#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace spray {

// Reads the [output] table.
OutputConfig parse_output(const ValueReader& value, const Topology& topology);

}  // namespace spray
