#include "scenario/trace/goal_reader.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <map>
#include <memory>
#include <optional>
#include <unordered_map>
#include <utility>

#include "base/error.hpp"
#include "base/fabric_config.hpp"
#include "scenario/graph/line_scanner.hpp"
#include "scenario/graph/validation.hpp"
#include "scenario/limits.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"
#include "transport/config.hpp"

namespace spray::trace {
namespace {

// A node's id is the offset of its statement in the text, and this bit if that starts with a label.
constexpr std::uint64_t kHasLabel = std::uint64_t{1} << 62;
// The node stands for the start of that statement's operation.
constexpr std::uint64_t kIsStart = std::uint64_t{1} << 63;
constexpr std::uint64_t kOffsetMask = kHasLabel - 1;

bool is_label_character(char character) {
  return std::isalnum(static_cast<unsigned char>(character)) != 0 || character == '_' ||
         character == '.';
}

// Empty without a label.
std::string format_label(std::string_view text, std::uint64_t id) {
  text.remove_prefix(id & kOffsetMask);
  if ((id & kHasLabel) == 0) {
    return "";
  }
  return ((id & kIsStart) != 0 ? "start of " : "") +
         std::string(text.begin(), std::ranges::find_if_not(text, is_label_character));
}

class GoalParser {
 public:
  GoalParser(std::string_view text, const std::string& file_name, Picoseconds time_unit)
      : text_(text), scanner_(text, file_name), time_unit_(time_unit) {}

  void parse_ranks(Trace& trace) {
    scanner_.advance_line();
    scanner_.require_word("num_ranks");
    rank_count_ = static_cast<Rank>(scanner_.read_integer("a rank count", 1, kMaxNicCount));
    std::map<Rank, RankTrace> early_ranks;  // Those ahead of a lower one in the file.
    while (advance_statement()) {
      scanner_.require_word("rank");
      rank_ = static_cast<Rank>(scanner_.read_integer("a rank", 0, rank_count_ - 1));
      if (rank_ < trace.ranks.size() || early_ranks.contains(rank_)) {
        scanner_.throw_error(fmt::format("rank {} is defined twice", rank_));
      }
      const RankTrace& rank = early_ranks.emplace(rank_, parse_rank()).first->second;
      node_count_ += rank.nodes.size();
      edge_count_ += rank.edges.size();
      while (auto entry = early_ranks.extract(static_cast<Rank>(trace.ranks.size()))) {
        trace.add_rank(std::move(entry.mapped()));
      }
    }
    if (trace.ranks.size() != rank_count_) {
      scanner_.throw_error(
          fmt::format("rank {} is missing: num_ranks is {}", trace.ranks.size(), rank_count_));
    }
    if (max_nic_ != 0) {
      trace.has_host_ranks = true;
      trace.warnings.push_back(fmt::format(
          "the trace uses {} NICs of a rank, but a rank has one, which carries all its messages",
          max_nic_ + 1));
    }
  }

 private:
  struct Dependency {
    std::string_view successor;
    std::string_view predecessor;
    bool is_on_start;
    std::size_t line_number;
  };

  // A brace needs no line break around it.
  bool advance_statement() {
    const bool is_after_brace = std::exchange(is_after_brace_, false);
    return scanner_.is_word("}") || (is_after_brace && !scanner_.get_token().empty()) ||
           scanner_.advance_line();
  }

  void require_statement() {
    if (!advance_statement()) {
      scanner_.throw_error(
          fmt::format("the file is truncated: rank {} has no closing brace", rank_));
    }
  }

  RankTrace parse_rank() {
    is_after_brace_ = true;
    require_statement();
    scanner_.require_word("{");
    is_after_brace_ = true;
    RankTrace rank;
    // Unlike clear, these free the buckets, which would cost every later rank the largest one's
    // time.
    labels_ = decltype(labels_)();
    streams_ = decltype(streams_)();
    dependencies_.clear();
    while (require_statement(), !scanner_.accept_word("}")) {
      try {
        parse_statement(rank);
        check_size(rank);
      } catch (const InputError& error) {
        throw InputError(fmt::format("{} (rank {})", error.what(), rank_));
      }
    }
    is_after_brace_ = true;
    add_edges(rank);
    return rank;
  }

  void check_size(const RankTrace& rank) const {
    if (const auto problem =
            graph::check_graph_size(rank.nodes.size(), node_count_ + rank.nodes.size(),
                                    edge_count_ + dependencies_.size())) {
      scanner_.throw_error(*problem);
    }
  }

  void parse_statement(RankTrace& rank) {
    const std::uint64_t offset = scanner_.get_token().data() - text_.data();
    const std::string_view label = scanner_.get_token();
    const std::optional<NodeKind> unlabeled_kind = find_kind();
    if (!std::ranges::all_of(label, is_label_character)) {
      scanner_.throw_unexpected("a label, calc, send, recv or }");
    }
    scanner_.pop_token();
    if (const bool is_on_start = scanner_.is_word("irequires");
        is_on_start || scanner_.is_word("requires")) {
      scanner_.pop_token();
      if (scanner_.get_token().empty()) {
        scanner_.throw_unexpected("a label");
      }
      dependencies_.push_back(
          {label, scanner_.pop_token(), is_on_start, scanner_.get_line_number()});
    } else if (scanner_.accept_word(":")) {
      if (!labels_.try_emplace(label, rank.nodes.size()).second) {
        scanner_.throw_error(fmt::format("label {} is defined twice", quote_text(label)));
      }
      const std::optional<NodeKind> kind = find_kind();
      if (!kind) {
        scanner_.throw_unexpected("calc, send or recv");
      }
      scanner_.pop_token();
      rank.nodes.push_back(parse_operation(*kind, offset | kHasLabel));
    } else if (unlabeled_kind) {
      rank.nodes.push_back(parse_operation(*unlabeled_kind, offset));
    } else {
      scanner_.throw_unexpected(
          fmt::format(R"(":", requires or irequires after {})", quote_text(label)));
    }
  }

  [[nodiscard]] std::optional<NodeKind> find_kind() const {
    if (scanner_.is_word("calc")) {
      return NodeKind::kCompute;
    }
    if (scanner_.is_word("send")) {
      return NodeKind::kSend;
    }
    return scanner_.is_word("recv") ? std::optional(NodeKind::kReceive) : std::nullopt;
  }

  // Generators that compute a time in floating point write it with a fraction.
  Picoseconds read_duration() {
    scanner_.split_number();
    const std::optional<std::uint64_t> count =
        parse_decimal(scanner_.get_token(), time_unit_.count(), Rounding::kNearest);
    if (!count || *count > static_cast<std::uint64_t>(kMaxDelay.count())) {
      scanner_.throw_unexpected(fmt::format("a time from 0 to {}", kMaxDelay / time_unit_));
    }
    scanner_.pop_token();
    return Picoseconds{static_cast<std::int64_t>(*count)};
  }

  // An operation needs no space between a number and a word.
  std::uint64_t read_integer(std::string_view name, std::uint64_t max) {
    scanner_.split_number();
    return scanner_.read_integer(name, 0, max);
  }

  // Sources and tags have 32 bits, and a generator may print the wildcard as unsigned.
  bool accept_wildcard() {
    scanner_.split_number();
    return scanner_.accept_word("-1") || scanner_.accept_word("4294967295");
  }

  TraceNode parse_operation(NodeKind kind, std::uint64_t id) {
    TraceNode node{.operation = {}, .id = id};
    node.operation.kind = kind;
    const bool is_receive = kind == NodeKind::kReceive;
    if (kind == NodeKind::kCompute) {
      node.operation.duration = read_duration();
    } else {
      node.operation.collective.size = read_integer("a size in bytes", transport::kMaxWriteSize);
      scanner_.accept_prefix("b");
      if (const std::string_view word = is_receive ? "from" : "to"; !scanner_.accept_prefix(word)) {
        scanner_.throw_unexpected(quote_text(word));
      }
      node.peer = is_receive && accept_wildcard()
                      ? kAnyRank
                      : static_cast<Rank>(read_integer("a rank", rank_count_ - 1));
    }
    std::uint64_t cpu = 0;
    while (true) {
      if (scanner_.accept_prefix("cpu")) {
        cpu = read_integer("a CPU", UINT32_MAX);
      } else if (kind != NodeKind::kCompute && scanner_.accept_prefix("tag")) {
        node.tag = is_receive && accept_wildcard() ? kAnyTag : read_integer("a tag", kAnyTag - 1);
      } else if (kind != NodeKind::kCompute && scanner_.accept_prefix("nic")) {
        max_nic_ = std::max(max_nic_, read_integer("a NIC", kMaxNicsPerHost - 1));
      } else {
        break;
      }
    }
    // A calc of 0 joins dependencies, and needs no CPU.
    if (node.operation.duration.count() != 0) {
      node.operation.stream = streams_.try_emplace(cpu, streams_.size() + 1).first->second;
      if (streams_.size() > UINT16_MAX) {
        scanner_.throw_error(fmt::format("more than the limit of {} CPUs", UINT16_MAX));
      }
    }
    return node;
  }

  NodeIndex find_label(std::string_view label, const Dependency& dependency) const {
    const auto entry = labels_.find(label);
    if (entry == labels_.end()) {
      scanner_.throw_error(fmt::format("rank {} has no label {}, which line {} names", rank_,
                                       quote_text(label), dependency.line_number));
    }
    return entry->second;
  }

  // `irequires` waits for an empty node, which takes the named node's predecessors, stream and
  // position in the file. The named node moves to the front, so that no other starts between them.
  void add_edges(RankTrace& rank) const {
    std::map<NodeIndex, NodeIndex> front_indexes;  // By index in the file.
    for (const Dependency& dependency : dependencies_) {
      if (dependency.is_on_start) {
        front_indexes.try_emplace(find_label(dependency.predecessor, dependency));
      }
    }
    const auto offset = static_cast<NodeIndex>(front_indexes.size());
    rank.nodes.insert(rank.nodes.begin(), offset, TraceNode{});
    for (NodeIndex next_index = 0; auto& [index, front_index] : front_indexes) {
      front_index = next_index++;
      TraceNode& node = rank.nodes[offset + index];
      TraceNode start{.operation = {}, .id = node.id | kIsStart};
      start.operation.stream = node.operation.stream;
      rank.nodes[front_index] = std::exchange(node, start);
      rank.edges.push_back({offset + index, front_index});
    }
    for (const Dependency& dependency : dependencies_) {
      const NodeIndex index = find_label(dependency.predecessor, dependency);
      const auto entry = dependency.is_on_start ? front_indexes.end() : front_indexes.find(index);
      rank.edges.push_back({entry == front_indexes.end() ? offset + index : entry->second,
                            offset + find_label(dependency.successor, dependency)});
    }
  }

  std::string_view text_;
  graph::LineScanner scanner_;
  Picoseconds time_unit_;
  bool is_after_brace_ = false;
  Rank rank_count_ = 0;
  std::uint64_t max_nic_ = 0;
  // Of the ranks that have ended.
  std::uint64_t node_count_ = 0;
  std::uint64_t edge_count_ = 0;
  // Of the current rank.
  Rank rank_ = 0;
  std::unordered_map<std::string_view, NodeIndex> labels_;
  std::unordered_map<std::uint64_t, std::uint16_t> streams_;  // By CPU.
  std::vector<Dependency> dependencies_;
};

}  // namespace

Trace read_goal_file(const std::filesystem::path& path, Picoseconds time_unit) {
  const auto text = std::make_shared<const std::string>(read_text_file(path, kMaxGraphFileSize));
  Trace trace;
  trace.name = path.string();
  trace.format_name = [text](std::uint64_t id) { return format_label(*text, id); };
  trace.format_phrase = [text](std::uint64_t id) {
    const std::string label = format_label(*text, id);
    return fmt::format(
        "{} in line {}", label.empty() ? "the operation" : label,
        1 + std::ranges::count(std::string_view(*text).substr(0, id & kOffsetMask), '\n'));
  };
  GoalParser(*text, trace.name, time_unit).parse_ranks(trace);
  return trace;
}

}  // namespace spray::trace
