#pragma once

#include "scenario/table_reader.hpp"
#include "transport/config.hpp"

namespace spray {

// Reads the [transport] table.
transport::TransportConfig parse_transport(const ValueReader& value);

}  // namespace spray
