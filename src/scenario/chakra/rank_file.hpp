#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "scenario/trace/rank_trace.hpp"

namespace spray::chakra {

enum class NodeType : std::uint32_t {
  kInvalid,
  kMetadata,
  kLoad,
  kStore,
  kCompute,
  kSend,
  kReceive,
  kCollective,
  kStorage,
  kDataOperation
};

// What spray uses of a node. An attribute of any numeric type is converted; integers are exact up
// to 2^64. One of another type is NaN.
struct FileNode {
  std::uint64_t id = 0;
  NodeType type{};
  std::uint64_t duration_us = 0;
  bool is_cpu_op = false;
  std::optional<long double> operation_count;
  std::optional<long double> collective_type;
  std::optional<long double> size;
  std::optional<long double> source;
  std::optional<long double> destination;
  std::optional<long double> tag;
  std::string group_name;
  std::vector<bool> involved_dimensions;  // Empty unless one of them is false.
};

struct RankFile {
  std::vector<FileNode> nodes;
  std::vector<trace::Edge> edges;
  std::vector<std::string> group_descriptions;  // The inputs of PyTorch's process group nodes.
};

// Reads the trace of `rank`, which may be gzipped. Throws InputError.
RankFile read_rank_file(const std::filesystem::path& path, trace::Rank rank);

// The files of a trace, from a `prefix` of "PREFIX.RANK.et[.gz]", one such file, or their
// directory. A file without a rank in its name is rank 0 of a trace of its own.
struct TraceFiles {
  std::filesystem::path prefix;
  std::vector<std::pair<trace::Rank, std::filesystem::path>> ranks;  // Ascending, and not empty.
  std::set<std::filesystem::path> paths;  // Also the equal copies, which `ranks` omits.

  [[nodiscard]] std::filesystem::path get_group_path() const { return prefix.string() + ".json"; }
};
TraceFiles find_trace_files(const std::filesystem::path& prefix);

}  // namespace spray::chakra
