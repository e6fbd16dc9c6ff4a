#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"

// Lists of writes as CSV, with the columns src, dst, bytes and start_ns.
namespace spray {

// Returns the rows of `text` in file order. Throws InputError.
std::vector<ListedWrite> parse_write_list(std::string_view text, const std::string& file_name,
                                          const Topology& topology);

std::string format_write_list(std::span<const ListedWrite> writes);

}  // namespace spray
