#include "scenario/chakra/reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

#include "base/error.hpp"
#include "base/fabric_config.hpp"
#include "scenario/chakra/process_groups.hpp"
#include "scenario/chakra/rank_file.hpp"
#include "scenario/limits.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"
#include "transport/config.hpp"

namespace spray::chakra {
namespace {

using trace::NodeKind;
using trace::Rank;
using trace::TraceNode;
using enum CollectiveKind;

// By comm_type. The last is a barrier.
constexpr std::array kCollectiveKinds{kAllReduce,     kReduce,    kAllGather, kGather,
                                      kScatter,       kBroadcast, kAllToAll,  kReduceScatter,
                                      kReduceScatter, kAllReduce};
constexpr std::size_t kBarrierType = kCollectiveKinds.size() - 1;

// As in ASTRA-sim, a rank runs one node at a time on its CPU, and one on its GPU.
constexpr std::uint16_t kGpuStream = 1;
constexpr std::uint16_t kCpuStream = 2;

class TraceReader {
 public:
  TraceReader(const std::filesystem::path& prefix, const ReadOptions& options)
      : options_(options), files_(find_trace_files(prefix)) {
    trace_.name = files_.prefix.string();
    trace_.format_name = [](std::uint64_t id) { return fmt::to_string(id); };
    trace_.format_phrase = [](std::uint64_t id) { return fmt::format("node {}", id); };
    if (options.replica_count) {
      select_replicated_file(prefix);
      trace_.replica_count = *options.replica_count;
      return;
    }
    for (Rank rank = 0; rank < get_file_count(); ++rank) {
      if (files_.ranks[rank].first != rank) {
        throw_missing_rank(rank, fmt::format("{} exists", files_.ranks[rank].second.string()));
      }
    }
    check_dimensions();
    const std::filesystem::path default_path = files_.get_group_path();
    if (std::error_code error;
        !options.group_path.empty() || std::filesystem::exists(default_path, error)) {
      file_groups_ =
          read_group_file(options.group_path.empty() ? default_path : options.group_path);
      check_groups(file_groups_);
    }
  }

  trace::Trace read_ranks() && {
    for (rank_ = 0; rank_ < get_file_count(); ++rank_) {
      read_rank(files_.ranks[rank_].second);
    }
    if (has_operation_counts_ && !options_.flops) {
      trace_.warnings.push_back(
          fmt::format("compute nodes have operation counts and no durations; they run at {:g} "
                      "FLOP/s, which --flops changes",
                      kDefaultFlops));
    }
    if (has_operation_counts_ && !options_.bytes_per_element) {
      trace_.warnings.emplace_back(
          "each comm_size is taken as bytes; STAGE writes element counts, which need "
          "--bytes-per-element");
    }
    if (instant_memory_node_count_ != 0) {
      trace_.warnings.push_back(
          fmt::format("{} memory, storage or data nodes have no duration, and take no time",
                      instant_memory_node_count_));
    }
    const auto is_subgroup = [&](const auto& group) {
      return !group.second.ranks.empty() && group.second.ranks.size() < get_file_count();
    };
    if (has_unnamed_groups_ && (std::ranges::any_of(file_groups_, is_subgroup) ||
                                std::ranges::any_of(rank_groups_, is_subgroup))) {
      trace_.warnings.emplace_back(
          "collectives without pg_name run on all ranks, although the trace has smaller groups");
    }
    return std::move(trace_);
  }

 private:
  [[nodiscard]] Rank get_file_count() const { return static_cast<Rank>(files_.ranks.size()); }

  void select_replicated_file(const std::filesystem::path& prefix) {
    if (get_file_count() > 1) {
      std::erase_if(files_.ranks, [&](const auto& file) { return file.second != prefix; });
    }
    if (get_file_count() != 1) {
      throw InputError(fmt::format(
          "{}: the trace has several ranks; with --replicate, name one file", trace_.name));
    }
  }

  [[noreturn]] void throw_missing_rank(Rank rank, std::string_view evidence) const {
    throw InputError(fmt::format(
        "{0}: rank {1} is missing: there is no file {0}.{1}.et, but {2}{3}", trace_.name, rank,
        evidence, get_file_count() == 1 ? "; --replicate N runs one rank's trace on N ranks" : ""));
  }

  [[noreturn]] void throw_error(std::string_view problem) const {
    trace_.throw_error(files_.ranks[rank_].first, {.operation = {}, .id = node_->id}, problem);
  }

  void check_groups(const ProcessGroups& groups) const {
    for (const auto& [name, group] : groups) {
      if (group.min_rank_count > get_file_count()) {
        throw_missing_rank(get_file_count(), fmt::format("group {} needs {} ranks",
                                                         quote_text(name), group.min_rank_count));
      }
    }
  }

  void check_dimensions() const {
    const double rank_count = std::accumulate(options_.dimensions.begin(),
                                              options_.dimensions.end(), 1.0, std::multiplies{});
    if (!options_.dimensions.empty() && rank_count != get_file_count()) {
      throw InputError(fmt::format("{}: --dimensions has {} ranks, but the trace has {}",
                                   trace_.name, rank_count, get_file_count()));
    }
  }

  void read_rank(const std::filesystem::path& path) {
    RankFile file = read_rank_file(path, files_.ranks[rank_].first);
    rank_groups_.clear();
    group_indexes_.clear();
    for (const std::string& description :
         options_.replica_count ? std::vector<std::string>{} : file.group_descriptions) {
      try {
        rank_groups_.merge(parse_group_description(description));
      } catch (const InputError& error) {
        throw InputError(
            fmt::format("{}: rank {}, process group node: {}", path.string(), rank_, error.what()));
      }
    }
    check_groups(rank_groups_);
    trace::RankTrace rank{.nodes = {}, .edges = std::move(file.edges)};
    rank.nodes.reserve(file.nodes.size());
    for (FileNode& node : file.nodes) {
      node_ = &node;
      if (node.type == NodeType::kCollective && node.group_name.empty() &&
          !node.involved_dimensions.empty() && !options_.replica_count) {
        node.group_name = define_dimension_group(node.involved_dimensions);
      }
      rank.nodes.push_back(convert_node());
      rank.nodes.back().id = node.id;
    }
    trace_.add_rank(std::move(rank));
  }

  // Returns the name of the group of ranks that differ from this one only in those dimensions.
  std::string define_dimension_group(const std::vector<bool>& involved_dimensions) {
    if (options_.dimensions.empty()) {
      throw_error(
          "involved_dim selects some of the network's dimensions; pass their sizes with "
          "--dimensions");
    }
    std::string name = fmt::format(
        "involved_dim {}",
        fmt::join(std::vector<int>(involved_dimensions.begin(), involved_dimensions.end()), ""));
    const auto [entry, is_new] = rank_groups_.try_emplace(name);
    std::vector<Rank>& ranks = entry->second.ranks;
    if (!is_new) {
      return name;
    }
    ranks = {rank_};
    for (std::uint32_t dimension = 0, stride = 1; dimension < options_.dimensions.size();
         stride *= options_.dimensions[dimension++]) {
      if (dimension < involved_dimensions.size() && involved_dimensions[dimension]) {
        const std::uint32_t size = options_.dimensions[dimension];
        const std::vector<Rank> previous_ranks = std::exchange(ranks, {});
        for (std::uint32_t coordinate = 0; coordinate < size; ++coordinate) {
          for (const Rank rank : previous_ranks) {
            ranks.push_back(rank + (coordinate - rank_ / stride % size) * stride);
          }
        }
      }
    }
    return name;
  }

  [[nodiscard]] std::uint64_t read_integer(std::string_view name,
                                           const std::optional<long double>& value,
                                           std::uint64_t max) const {
    if (!value) {
      throw_error(fmt::format("it has no numeric {}", name));
    }
    if (!(*value >= 0 && *value <= max && *value == std::floor(*value))) {
      throw_error(
          fmt::format("{} is {:.20g}; expected an integer from 0 to {}", name, *value, max));
    }
    return static_cast<std::uint64_t>(*value);
  }

  [[nodiscard]] std::uint64_t read_size(std::uint64_t multiplier, std::uint64_t max) const {
    multiplier *= options_.bytes_per_element.value_or(1);
    return multiplier * read_integer("comm_size", node_->size, max / multiplier);
  }

  TraceNode convert_node() {
    // In a capture, the CPU operator that launches a kernel has its type, but no size.
    const bool is_launcher = node_->is_cpu_op && !node_->size;
    if (!is_launcher && node_->type == NodeType::kCollective) {
      return convert_collective();
    }
    if (!is_launcher && (node_->type == NodeType::kSend || node_->type == NodeType::kReceive)) {
      return convert_message();
    }
    if (node_->type == NodeType::kInvalid && node_->size) {
      throw_error("it has a comm_size, but no type");
    }
    if (node_->type == NodeType::kLoad || node_->type == NodeType::kStore ||
        node_->type == NodeType::kStorage || node_->type == NodeType::kDataOperation) {
      instant_memory_node_count_ += node_->duration_us == 0 ? 1 : 0;
    }
    return convert_computation();
  }

  TraceNode convert_computation() {
    if (const long double count = node_->operation_count.value_or(0);
        node_->duration_us == 0 && !(count >= 0)) {
      throw_error(fmt::format("num_ops is {:g}; expected 0 or more", count));
    }
    std::chrono::duration<long double> time =
        std::chrono::duration<long double, std::micro>(node_->duration_us);
    if (node_->duration_us == 0 && node_->operation_count.value_or(0) > 0) {
      has_operation_counts_ = true;
      time = std::chrono::duration<long double>(*node_->operation_count /
                                                options_.flops.value_or(kDefaultFlops));
    }
    if (time > kMaxDelay) {
      throw_error("its duration is above the limit of " + format_duration(kMaxDelay));
    }
    TraceNode result;
    result.operation.duration = std::chrono::round<Picoseconds>(time);
    if (result.operation.duration.count() != 0) {
      result.operation.stream = node_->is_cpu_op ? kCpuStream : kGpuStream;
    }
    return result;
  }

  // The ranks of the node's group, which include the current one.
  const std::vector<Rank>& find_group_ranks() {
    const std::string& name = node_->group_name;
    for (const ProcessGroups* groups : {&file_groups_, &rank_groups_}) {
      const auto entry = groups->find(name);
      if (entry != groups->end() && !entry->second.ranks.empty()) {
        return entry->second.ranks;
      }
    }
    // "0" is PyTorch's default group.
    if (!options_.replica_count && !name.empty() && name != "0" && !file_groups_.contains(name) &&
        !rank_groups_.contains(name)) {
      throw_error(
          fmt::format("the ranks of group {} are unknown; pass a file that has them with --groups",
                      quote_text(name)));
    }
    if (all_ranks_.empty()) {
      all_ranks_.resize(get_file_count());
      std::iota(all_ranks_.begin(), all_ranks_.end(), 0);
    }
    return all_ranks_;
  }

  // The index in Trace::groups of the node's group. Ranks may use one name for several.
  std::uint32_t find_group() {
    if (const auto entry = group_indexes_.find(node_->group_name); entry != group_indexes_.end()) {
      return entry->second;
    }
    const std::vector<Rank>& ranks = find_group_ranks();
    auto [entry, is_new] = groups_.try_emplace({node_->group_name, ranks.front(), ranks.size()});
    Group& group = entry->second;
    if (is_new) {
      group = {static_cast<std::uint32_t>(trace_.groups.size()), ranks};
      std::ranges::sort(group.sorted_ranks);
      trace_.groups.push_back(ranks);
    }
    if (!std::ranges::binary_search(group.sorted_ranks, rank_)) {
      throw_error(fmt::format("the rank is not in group {}", quote_text(node_->group_name)));
    }
    return group_indexes_[node_->group_name] = group.index;
  }

  TraceNode convert_collective() {
    const std::size_t type = read_integer("comm_type", node_->collective_type, kBarrierType);
    if (find_group_ranks().size() * trace_.replica_count == 1 &&
        find_group_ranks().front() == rank_) {
      return convert_computation();
    }
    TraceNode result{.operation = {}, .peer = find_group()};
    const std::vector<Rank>& ranks = trace_.groups[result.peer];
    has_unnamed_groups_ = has_unnamed_groups_ || node_->group_name.empty();
    result.operation.kind = NodeKind::kCollective;
    Collective& collective = result.operation.collective;
    collective.kind = kCollectiveKinds.at(type);
    // comm_size is a rank's input.
    const bool is_shard = collective.kind == kAllGather || collective.kind == kGather;
    collective.size =
        type == kBarrierType
            ? 0
            : read_size(is_shard ? ranks.size() * trace_.replica_count : 1, kMaxCollectiveSize);
    return result;
  }

  // PyTorch's converter names no peer, which only a group of two then determines.
  Rank find_peer(std::string_view name, const std::optional<long double>& peer) {
    if (options_.replica_count) {
      throw_error("--replicate cannot assign peers to a send or a receive");
    }
    if (!peer && find_group_ranks().size() == 2) {
      return find_group_ranks()[find_group_ranks()[0] == rank_ ? 1 : 0];
    }
    const auto rank = static_cast<Rank>(read_integer(name, peer, kMaxNicCount - 1));
    if (rank >= get_file_count()) {
      throw_missing_rank(rank,
                         fmt::format("node {} of rank {} has it as {}", node_->id, rank_, name));
    }
    return rank;
  }

  TraceNode convert_message() {
    const bool is_send = node_->type == NodeType::kSend;
    TraceNode result{.operation = {},
                     .tag = read_integer("comm_tag", node_->tag.value_or(0), trace::kAnyTag - 1),
                     .peer = is_send ? find_peer("comm_dst", node_->destination)
                                     : find_peer("comm_src", node_->source)};
    const std::string_view own_name = is_send ? "comm_src" : "comm_dst";
    if (const auto& own_rank = is_send ? node_->source : node_->destination;
        own_rank && read_integer(own_name, own_rank, kMaxNicCount - 1) != rank_) {
      throw_error(fmt::format("{} is {:.0f}, not the file's rank", own_name, *own_rank));
    }
    const auto [context, is_new] =
        contexts_.try_emplace(node_->group_name, trace_.context_names.size());
    if (is_new) {
      trace_.context_names.push_back(node_->group_name);
    }
    result.context = context->second;
    result.operation.kind = is_send ? NodeKind::kSend : NodeKind::kReceive;
    result.operation.collective.size = read_size(1, transport::kMaxWriteSize);
    return result;
  }

  struct Group {
    std::uint32_t index = 0;
    std::vector<Rank> sorted_ranks;
  };

  ReadOptions options_;
  TraceFiles files_;
  trace::Trace trace_;
  ProcessGroups file_groups_;
  std::vector<Rank> all_ranks_;
  std::map<std::tuple<std::string, Rank, std::size_t>, Group>
      groups_;  // By name, first rank and size.
  bool has_operation_counts_ = false;
  bool has_unnamed_groups_ = false;
  std::uint64_t instant_memory_node_count_ = 0;
  // By group name, into Trace::context_names. "0" is PyTorch's default group.
  std::map<std::string, std::uint32_t> contexts_{{"", 0}, {"0", 0}};
  // Of the current rank and node.
  Rank rank_ = 0;
  ProcessGroups rank_groups_;
  std::map<std::string, std::uint32_t> group_indexes_;
  const FileNode* node_ = nullptr;
};

}  // namespace

std::set<std::filesystem::path> list_trace_paths(const std::filesystem::path& prefix,
                                                 const ReadOptions& options) {
  const TraceFiles files = find_trace_files(prefix);
  std::set paths{prefix, files.get_group_path(), options.group_path};
  paths.insert(files.paths.begin(), files.paths.end());
  return paths;
}

trace::Trace read_trace(const std::filesystem::path& prefix, const ReadOptions& options) {
  return TraceReader(prefix, options).read_ranks();
}

}  // namespace spray::chakra
