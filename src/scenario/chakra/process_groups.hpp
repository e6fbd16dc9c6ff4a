#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/graph/graph.hpp"

namespace spray::chakra {

struct ProcessGroup {
  std::vector<graph::Rank> ranks;    // Distinct. Empty: all ranks.
  std::uint64_t min_rank_count = 0;  // Of a trace that has all its members.
};
using ProcessGroups = std::map<std::string, ProcessGroup, std::less<>>;  // By name.

// Reads ASTRA-sim's JSON object of group names and their ranks. Throws InputError.
ProcessGroups read_group_file(const std::filesystem::path& path);

// The groups in the inputs of PyTorch's process group node. Throws InputError, without a location.
ProcessGroups parse_group_description(std::string_view text);

}  // namespace spray::chakra
