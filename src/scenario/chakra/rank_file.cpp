#include "scenario/chakra/rank_file.hpp"

#include <execution_trace.pb.h>
#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cmath>
#include <map>
#include <unordered_map>

#include "base/error.hpp"
#include "base/fabric_config.hpp"
#include "scenario/graph/validation.hpp"
#include "scenario/input_file.hpp"
#include "scenario/limits.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray::chakra {
namespace {

std::optional<long double> get_number(const wire::Attribute& attribute) {
  switch (attribute.value_case()) {
    case wire::Attribute::kAsDouble:
      return attribute.as_double();
    case wire::Attribute::kAsFloat:
      return attribute.as_float();
    case wire::Attribute::kAsInt32:
      return attribute.as_int32();
    case wire::Attribute::kAsInt64:
      return attribute.as_int64();
    case wire::Attribute::kAsUint32:
      return attribute.as_uint32();
    case wire::Attribute::kAsUint64:
      return attribute.as_uint64();
    case wire::Attribute::kAsSint32:
      return attribute.as_sint32();
    case wire::Attribute::kAsSint64:
      return attribute.as_sint64();
    case wire::Attribute::kAsFixed32:
      return attribute.as_fixed32();
    case wire::Attribute::kAsFixed64:
      return attribute.as_fixed64();
    case wire::Attribute::kAsSfixed32:
      return attribute.as_sfixed32();
    case wire::Attribute::kAsSfixed64:
      return attribute.as_sfixed64();
    case wire::Attribute::kAsBool:
      return attribute.as_bool() ? 1 : 0;
    case wire::Attribute::kAsText:
      return parse_decimal(attribute.as_text());
    case wire::Attribute::kAsFlags:
    case wire::Attribute::VALUE_NOT_SET:
      break;
  }
  return std::nullopt;
}

class RankParser {
 public:
  RankParser(const std::filesystem::path& path, trace::Rank rank)
      : location_(fmt::format("{}: rank {}", path.string(), rank)) {}

  RankFile parse_messages(std::string_view bytes) && {
    wire::Node node;
    if (const std::string_view metadata = pop_message(bytes);
        node.ParseFromArray(metadata.data(), static_cast<int>(metadata.size())) &&
        node.type() != 0) {
      throw_file_error(
          "the file starts with a node, not with metadata; spray reads Chakra's schema 0.0.4 and "
          "later");
    }
    while (!bytes.empty()) {
      const std::string_view message = pop_message(bytes);
      if (!node.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
        throw_file_error("the next message is no node of a Chakra execution trace");
      }
      add_node(node);
    }
    add_edges(data_dependencies_, /*requires_predecessor=*/true);
    // PyTorch's control dependencies name the calling operator, and form cycles with the others.
    if (!is_pytorch_capture_) {
      add_edges(control_dependencies_, /*requires_predecessor=*/false);
    }
    return std::move(file_);
  }

 private:
  // The ids that each node depends on.
  struct Dependencies {
    std::vector<std::uint64_t> ids;
    std::vector<std::size_t> ends;  // By node, into `ids`.

    void add_node(const google::protobuf::RepeatedField<std::uint64_t>& node_ids) {
      ids.insert(ids.end(), node_ids.begin(), node_ids.end());
      ends.push_back(ids.size());
    }
  };

  [[noreturn]] void throw_file_error(std::string_view problem) const {
    throw InputError(fmt::format("{}, {}: {}", location_,
                                 file_.nodes.empty()
                                     ? "before the first node"
                                     : fmt::format("after node {}", file_.nodes.back().id),
                                 problem));
  }

  [[noreturn]] void throw_node_error(std::uint64_t id, std::string_view problem) const {
    throw InputError(fmt::format("{}, node {}: {}", location_, id, problem));
  }

  std::string_view pop_message(std::string_view& bytes) const {
    google::protobuf::io::CodedInputStream stream(
        reinterpret_cast<const std::uint8_t*>(bytes.data()),
        static_cast<int>(std::min<std::size_t>(bytes.size(), INT_MAX)));
    int size = 0;
    const bool has_size = stream.ReadVarintSizeAsInt(&size);
    const int offset = stream.CurrentPosition();
    if (!has_size || !stream.Skip(size)) {
      throw_file_error("the file is truncated, or is no Chakra execution trace");
    }
    const std::string_view message = bytes.substr(offset, size);
    bytes.remove_prefix(offset + size);
    return message;
  }

  void add_node(const wire::Node& node) {
    constexpr auto kNumericAttributes =
        std::to_array<std::pair<std::string_view, std::optional<long double> FileNode::*>>(
            {{"num_ops", &FileNode::operation_count},
             {"comm_type", &FileNode::collective_type},
             {"comm_size", &FileNode::size},
             {"comm_src", &FileNode::source},
             {"comm_dst", &FileNode::destination},
             {"comm_tag", &FileNode::tag}});
    if (!indexes_.try_emplace(node.id(), file_.nodes.size()).second) {
      throw_node_error(node.id(), "an earlier node has the same id");
    }
    if (node.type() > static_cast<std::uint32_t>(NodeType::kDataOperation)) {
      throw_node_error(node.id(), fmt::format("its type is {}; expected 0 to 9", node.type()));
    }
    FileNode& result = file_.nodes.emplace_back();
    result.id = node.id();
    result.type = static_cast<NodeType>(node.type());
    result.duration_us = node.duration_us();
    for (const wire::Attribute& attribute : node.attributes()) {
      const std::string_view name = attribute.name();
      is_pytorch_capture_ = is_pytorch_capture_ || name == "rf_id";
      if (name == "is_cpu_op") {
        result.is_cpu_op = get_number(attribute).value_or(0) != 0;
      } else if (const auto& flags = attribute.as_flags().values();
                 name == "involved_dim" && std::ranges::count(flags, false) != 0) {
        result.involved_dimensions.assign(flags.begin(), flags.end());
      } else if (name == "pg_name" || (name == "comm_group" && result.group_name.empty())) {
        // STAGE's earlier versions write the second name.
        result.group_name = attribute.has_as_text()
                                ? attribute.as_text()
                                : fmt::format("{:.20g}", get_number(attribute).value_or(NAN));
      }
      for (const auto& [key, member] : kNumericAttributes) {
        if (name == key) {
          result.*member = get_number(attribute).value_or(NAN);
        }
      }
    }
    if (node.name().find("process_group:init") != std::string::npos) {
      file_.group_descriptions.push_back(node.inputs().values());
    }
    data_dependencies_.add_node(node.data_dependencies());
    control_dependencies_.add_node(node.control_dependencies());
    if (const auto problem = graph::check_graph_size(
            file_.nodes.size(), 0,
            data_dependencies_.ids.size() + control_dependencies_.ids.size())) {
      throw_node_error(node.id(), *problem);
    }
  }

  void add_edges(const Dependencies& dependencies, bool requires_predecessor) {
    file_.edges.reserve(file_.edges.size() + dependencies.ids.size());
    std::size_t position = 0;
    for (trace::NodeIndex index = 0; index < file_.nodes.size(); ++index) {
      for (; position < dependencies.ends[index]; ++position) {
        if (const auto entry = indexes_.find(dependencies.ids[position]); entry != indexes_.end()) {
          file_.edges.push_back({entry->second, index});
        } else if (requires_predecessor) {
          throw_node_error(
              file_.nodes[index].id,
              fmt::format("depends on node {}, which the file lacks; it may be truncated",
                          dependencies.ids[position]));
        }
      }
    }
  }

  std::string location_;
  RankFile file_;
  std::unordered_map<std::uint64_t, trace::NodeIndex> indexes_;  // By id.
  Dependencies data_dependencies_;
  Dependencies control_dependencies_;
  bool is_pytorch_capture_ = false;
};

struct RankFileName {
  std::string prefix;
  trace::Rank rank;
};

std::optional<RankFileName> parse_file_name(std::filesystem::path name) {
  if (convert_to_lowercase(name.extension().string()) == ".gz") {
    name = name.stem();
  }
  const std::string digits = name.stem().extension().string();
  const std::uint64_t rank =
      parse_decimal(digits.substr(digits.empty() ? 0 : 1)).value_or(kMaxNicCount);
  // macOS adds a "._" file for each file to archives.
  if (convert_to_lowercase(name.extension().string()) != ".et" || rank >= kMaxNicCount ||
      name.string().starts_with("._")) {
    return std::nullopt;
  }
  return RankFileName{name.stem().stem().string(), static_cast<trace::Rank>(rank)};
}

std::string read_rank_bytes(const std::filesystem::path& path, trace::Rank rank) try {
  return read_input_file(path, kMaxGraphFileSize);
} catch (const InputError& error) {
  throw InputError(fmt::format("{} (rank {})", error.what(), rank));
}

// `gzip --keep` leaves "X.et" beside "X.et.gz", but so does a new capture beside an old one.
void check_duplicate_files(const TraceFiles& files) {
  for (std::size_t index = 1; index < files.ranks.size(); ++index) {
    const auto& [previous_rank, previous_path] = files.ranks[index - 1];
    const auto& [rank, path] = files.ranks[index];
    if (rank == previous_rank &&
        read_rank_bytes(path, rank) != read_rank_bytes(previous_path, rank)) {
      throw InputError(fmt::format("{} and {} are different traces of rank {}; remove one of them",
                                   previous_path.string(), path.string(), rank));
    }
  }
}

}  // namespace

RankFile read_rank_file(const std::filesystem::path& path, trace::Rank rank) {
  return RankParser(path, rank).parse_messages(read_rank_bytes(path, rank));
}

TraceFiles find_trace_files(const std::filesystem::path& prefix) {
  std::error_code error;
  const auto list_traces = [&](const std::filesystem::path& directory) {
    std::map<std::string, TraceFiles> traces;  // By prefix.
    for (const auto& entry :
         std::filesystem::directory_iterator(directory.empty() ? "." : directory, error)) {
      if (const std::optional<RankFileName> name = parse_file_name(entry.path().filename())) {
        traces[name->prefix].prefix = directory / name->prefix;
        traces[name->prefix].ranks.emplace_back(name->rank, directory / entry.path().filename());
      }
    }
    return traces;
  };
  std::string name = prefix.filename().string();
  if (const std::optional<RankFileName> parts = parse_file_name(name)) {
    name = parts->prefix;
  } else if (std::filesystem::is_regular_file(prefix, error) &&
             !list_traces(prefix.parent_path()).contains(name)) {
    return {prefix, {{0, prefix}}, {prefix}};
  } else if (name.ends_with('.')) {
    name.pop_back();
  }
  std::map<std::string, TraceFiles> traces = list_traces(prefix.parent_path());
  if (!traces.contains(name)) {
    traces = list_traces(prefix);
    if (traces.size() != 1) {
      throw InputError(
          traces.empty()
              ? fmt::format("{0}: found no file such as {0}.0.et or {0}.0.et.gz", prefix.string())
              : fmt::format("{}: the directory has {} traces; pass a prefix, such as {}",
                            prefix.string(), traces.size(),
                            traces.begin()->second.prefix.string()));
    }
    name = traces.begin()->first;
  }
  TraceFiles files = std::move(traces.at(name));
  std::ranges::sort(files.ranks);
  check_duplicate_files(files);
  for (const auto& [rank, path] : files.ranks) {
    files.paths.insert(path);
  }
  const auto duplicates =
      std::ranges::unique(files.ranks, {}, [](const auto& file) { return file.first; });
  files.ranks.erase(duplicates.begin(), duplicates.end());
  return files;
}

}  // namespace spray::chakra
