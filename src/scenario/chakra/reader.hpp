#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <vector>

#include "scenario/trace/trace.hpp"

namespace spray::chakra {

inline constexpr double kDefaultFlops = 4e14;

struct ReadOptions {
  std::filesystem::path group_path;  // Empty: "PREFIX.json", if it exists.
  // The ranks in each dimension of ASTRA-sim's network, the first being adjacent ranks.
  std::vector<std::uint32_t> dimensions;
  std::optional<std::uint32_t> bytes_per_element;  // Multiplies each comm_size.
  std::optional<double> flops;  // Gives a duration to the nodes that have only num_ops.
  // The trace is one rank's file, which this many ranks run, with every group as all of them.
  std::optional<std::uint32_t> replica_count;
};

// The files of the trace, and those that read_trace may take its groups from. Throws InputError.
std::set<std::filesystem::path> list_trace_paths(const std::filesystem::path& prefix,
                                                 const ReadOptions& options);

// Reads the files "`prefix`.RANK.et", as find_trace_files finds them. Throws InputError.
trace::Trace read_trace(const std::filesystem::path& prefix, const ReadOptions& options);

}  // namespace spray::chakra
