#pragma once

#include "scenario/hardware_config.hpp"
#include "scenario/table_reader.hpp"

namespace spray {

// Reads the [hardware] table. A key overrides its value in the preset.
HardwareConfig parse_hardware(const ValueReader& value);

}  // namespace spray
