#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"

// The connection matrices of the htsim simulator. A node is a NIC.
namespace spray {

struct ConnectionMatrix {
  std::vector<ListedWrite> writes;
  std::uint32_t trigger_count = 0;
};

// Triggers are numbered in the order of their ids. Throws InputError, also for a connection whose
// trigger can never fire.
ConnectionMatrix parse_connection_matrix(std::string_view text, const std::string& file_name,
                                         Picoseconds start_unit, const Topology& topology);

// Start times are in picoseconds. Requires writes that parse_connection_matrix returned.
std::string format_connection_matrix(std::span<const ListedWrite> writes,
                                     std::uint32_t trigger_count, std::uint32_t nic_count);

}  // namespace spray
