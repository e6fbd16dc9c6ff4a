#include "scenario/graph/graph_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "base/error.hpp"
#include "scenario/graph/line_scanner.hpp"
#include "scenario/graph/validation.hpp"
#include "scenario/limits.hpp"
#include "scenario/names.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray::graph {
namespace {

constexpr std::uint32_t kGraphFormatVersion = 1;

template <typename... Arguments>
void append_text(std::string& text, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  fmt::format_to(std::back_inserter(text), format, std::forward<Arguments>(arguments)...);
}

// Three or more ranks at equal distances become "FIRST-LAST/STEP".
void append_members(std::string& text, std::span<const Member> members) {
  for (std::size_t begin = 0, end = 1; begin < members.size(); begin = end++) {
    const auto get_step = [&](std::size_t index) {
      return std::int64_t{members[index].rank} - members[index - 1].rank;
    };
    while (end < members.size() && get_step(end) == get_step(begin + 1) && get_step(end) > 0) {
      ++end;
    }
    append_text(text, " {}", members[begin].rank);
    if (end - begin < 3) {
      end = begin + 1;
    } else if (get_step(begin + 1) == 1) {
      append_text(text, "-{}", members[end - 1].rank);
    } else {
      append_text(text, "-{}/{}", members[end - 1].rank, get_step(begin + 1));
    }
  }
}

void append_node(std::string& text, const Node& node) {
  const Operation& operation = *node.operation;
  if (operation.is_communication()) {
    append_text(text, "{} {} slot {}", get_operation_name(operation),
                format_size(operation.collective.size), operation.slot);
  } else {
    append_text(text, "compute {}", format_duration(operation.duration));
  }
  if (operation.collective.root != 0) {
    append_text(text, " root {}", operation.collective.root);
  }
  if (operation.stream != 0) {
    append_text(text, " stream {}", operation.stream);
  }
  if (!node.predecessor_distances.empty()) {
    append_text(text, " after {}", fmt::join(node.predecessor_distances, " "));
  }
  text += '\n';
}

void append_program(std::string& text, const Program& program) {
  for (const Program::Section& section : program.get_sections()) {
    const bool repeats = section.repeat_count > 1;
    if (repeats) {
      append_text(text, "  repeat {} {{\n", section.repeat_count);
    }
    for (std::uint32_t offset = 0; offset < section.length; ++offset) {
      text += repeats ? "    " : "  ";
      append_node(text, program.get_node(section.first_node + offset));
    }
    text += repeats ? "  }\n" : "";
  }
}

class GraphParser {
 public:
  GraphParser(std::string_view text, const std::string& file_name)
      : scanner_(text, file_name), file_size_(text.size()) {}

  GraphBuilder parse_statements() && {
    parse_header();
    while (advance_line(), !scanner_.accept_word("end")) {
      if (scanner_.accept_word("program")) {
        parse_program();
      } else if (scanner_.accept_word("communicator")) {
        parse_communicator();
      } else if (scanner_.accept_word("rank")) {
        parse_ranks();
      } else {
        scanner_.throw_unexpected("program, communicator, rank or end");
      }
    }
    if (next_rank_ != rank_count_) {
      scanner_.throw_error(fmt::format("rank {} of {} is missing", next_rank_, rank_count_));
    }
    if (scanner_.advance_line()) {
      scanner_.throw_unexpected("the end of the file");
    }
    return std::move(builder_);
  }

 private:
  void advance_line() {
    if (!scanner_.advance_line()) {
      scanner_.throw_error(R"(the file is truncated: it has no "end")");
    }
  }

  std::uint32_t read_integer(std::string_view name, std::uint32_t min, std::uint32_t max) {
    return static_cast<std::uint32_t>(scanner_.read_integer(name, min, max));
  }

  // Pops the index of one of the `count` items that are defined so far.
  std::uint32_t read_reference(std::string_view name, std::size_t count) {
    const std::uint32_t index = read_integer("an index", 0, UINT32_MAX);
    if (index >= count) {
      scanner_.throw_error(fmt::format("{} {} is not defined above this line", name, index));
    }
    return index;
  }

  void read_next_index(std::string_view name, std::size_t expected_index) {
    if (read_integer("an index", 0, UINT32_MAX) != expected_index) {
      scanner_.throw_error(
          fmt::format("expected {} {}: they are numbered in order", name, expected_index));
    }
  }

  template <typename Value>
  Value read_quantity(Value (*parse)(std::string_view), Value max, std::string (*format)(Value)) {
    std::string text(scanner_.pop_token());
    if (!scanner_.get_token().empty() && !scanner_.is_word("slot") && !scanner_.is_word("stream") &&
        !scanner_.is_word("after")) {
      text += fmt::format(" {}", scanner_.pop_token());  // The unit.
    }
    std::string problem = "above the limit of ";
    try {
      if (const Value value = parse(text); value <= max) {
        return value;
      }
      problem += format(max);
    } catch (const InputError& error) {
      problem = error.what();
    }
    scanner_.throw_error(fmt::format("{}: {}", quote_text(text), problem));
  }

  void parse_header() {
    scanner_.advance_line();
    if (!scanner_.accept_word("spray-graph")) {
      scanner_.throw_error(R"(expected "spray-graph"; a GOAL file needs format = "goal")");
    }
    if (read_integer("a version", 0, UINT32_MAX) != kGraphFormatVersion) {
      scanner_.throw_error(
          fmt::format("this build reads graph format version {}", kGraphFormatVersion));
    }
    advance_line();
    scanner_.require_word("ranks");
    rank_count_ = read_integer("a rank count", 1, kMaxNicCount);
  }

  void parse_program() {
    read_next_index("program", programs_.size());
    scanner_.require_word("{");
    NodeList nodes;
    earlier_slot_count_ = slot_count_;
    parse_block(nodes, /*depth=*/0);
    programs_.push_back(builder_.add_program(nodes));
  }

  // Up to the closing brace.
  void parse_block(NodeList& nodes, std::uint32_t depth) {
    constexpr std::uint32_t kMaxDepth = 8;
    while (advance_line(), !scanner_.accept_word("}")) {
      if (!scanner_.accept_word("repeat")) {
        parse_node(nodes);
        continue;
      }
      const std::uint32_t repeat_count = read_integer("a count", 1, kMaxProgramNodeCount);
      scanner_.require_word("{");
      if (depth == kMaxDepth) {
        scanner_.throw_error(fmt::format("more than the limit of {} nested repeats", kMaxDepth));
      }
      const NodeIndex begin = nodes.get_node_count();
      parse_block(nodes, depth + 1);
      repeat_nodes(nodes, begin, repeat_count);
    }
  }

  void repeat_nodes(NodeList& nodes, NodeIndex begin, std::uint32_t repeat_count) {
    const std::uint32_t length = nodes.get_node_count() - begin;
    std::uint64_t edge_count = 0;
    for (NodeIndex index = begin; index < begin + length; ++index) {
      edge_count += nodes.get_predecessor_distances(index).size();
    }
    const std::uint64_t copy_count = std::uint64_t{length} * (repeat_count - 1);
    count_nodes(nodes, copy_count, edge_count * (repeat_count - 1));
    for (NodeIndex index = begin; index < begin + copy_count; ++index) {
      predecessors_.clear();
      for (const std::uint32_t distance : nodes.get_predecessor_distances(index)) {
        predecessors_.push_back(index + length - distance);
      }
      nodes.add_node(nodes.get_operation(index), predecessors_);
    }
  }

  void count_nodes(const NodeList& nodes, std::uint64_t node_count, std::uint64_t edge_count) {
    node_count_ += node_count;
    edge_count_ += edge_count;
    if (const auto problem =
            check_graph_size(nodes.get_node_count() + node_count, node_count_, edge_count_)) {
      scanner_.throw_error(*problem);
    }
  }

  Operation parse_operation() {
    Operation operation;
    if (scanner_.accept_word("compute")) {
      operation.duration = read_quantity(parse_duration, kMaxDelay, format_duration);
      if (scanner_.accept_word("stream")) {
        operation.stream = static_cast<std::uint16_t>(read_integer("a stream", 0, UINT16_MAX));
      }
      return operation;
    }
    const auto names =
        list_enum_names<CollectiveKind>().first(static_cast<std::size_t>(CollectiveKind::kMessage));
    const auto name =
        std::ranges::find_if(names, [&](std::string_view word) { return scanner_.is_word(word); });
    operation.collective.kind = static_cast<CollectiveKind>(name - names.begin());
    if (name != names.end()) {
      operation.kind = NodeKind::kCollective;
    } else if (scanner_.is_word("send") || scanner_.is_word("receive")) {
      operation.kind = scanner_.is_word("send") ? NodeKind::kSend : NodeKind::kReceive;
    } else {
      scanner_.throw_unexpected(
          fmt::format("compute, send, receive, {}, repeat or }}", fmt::join(names, ", ")));
    }
    scanner_.pop_token();
    operation.collective.size = read_quantity(parse_size, kMaxCollectiveSize, format_size);
    scanner_.require_word("slot");
    operation.slot = read_integer("a slot", 0, kMaxProgramNodeCount);
    // A program takes memory for every slot up to its highest, and a rank lists them all.
    slot_count_ = std::max(slot_count_, earlier_slot_count_ + operation.slot + 1);
    if (slot_count_ > file_size_) {
      scanner_.throw_error(
          fmt::format("slot {}: the file is too short to bind that many slots", operation.slot));
    }
    if (operation.collective.has_root() && scanner_.accept_word("root")) {
      operation.collective.root = read_integer("a root", 0, rank_count_ - 1);
    }
    return operation;
  }

  void parse_node(NodeList& nodes) {
    const Operation operation = parse_operation();
    const NodeIndex index = nodes.get_node_count();
    predecessors_.clear();
    for (bool has_more = scanner_.accept_word("after"); has_more;
         has_more = !scanner_.get_token().empty()) {
      if (index == 0) {
        scanner_.throw_error("the first node of a program has no predecessor");
      }
      predecessors_.push_back(index - read_integer("a distance", 1, index));
    }
    count_nodes(nodes, 1, predecessors_.size());
    nodes.add_node(operation, predecessors_);
  }

  // Appends the ranks of "R", "FIRST-LAST" or "FIRST-LAST/STEP" to `ranks_`.
  void read_rank_range() {
    const std::string_view token = scanner_.get_token();
    const std::size_t slash = token.find('/');
    const std::optional<IntegerRange> range = parse_integer_range(token.substr(0, slash));
    const std::uint64_t step =
        slash == std::string_view::npos ? 1 : parse_decimal(token.substr(slash + 1)).value_or(0);
    if (!range || range->last >= rank_count_ || step == 0 || step > rank_count_) {
      scanner_.throw_unexpected(
          fmt::format("a rank below {}, or a range such as 0-7 or 0-56/8", rank_count_));
    }
    count_members((range->last - range->first) / step + 1);
    for (std::uint64_t rank = range->first; rank <= range->last; rank += step) {
      ranks_.push_back(static_cast<Rank>(rank));
    }
    scanner_.pop_token();
  }

  // A short range can stand for many members or bindings.
  void count_members(std::uint64_t count) {
    member_count_ += count;
    if (member_count_ > 2 * kMaxGraphNodeCount) {
      scanner_.throw_error(
          fmt::format("more than the limit of {} members of communicators", kMaxGraphNodeCount));
    }
  }

  void parse_communicator() {
    read_next_index("communicator", communicator_count_++);
    scanner_.require_word("ranks");
    ranks_.clear();
    while (ranks_.empty() || !scanner_.get_token().empty()) {
      read_rank_range();
    }
    builder_.add_communicator(ranks_);
  }

  void parse_ranks() {
    ranks_.clear();
    read_rank_range();
    if (ranks_.front() != next_rank_ || ranks_.back() + 1 != next_rank_ + ranks_.size()) {
      scanner_.throw_error(fmt::format("expected rank {}: ranks are listed in order", next_rank_));
    }
    scanner_.require_word("program");
    const std::uint32_t program = programs_[read_reference("program", programs_.size())];
    communicators_.clear();
    for (const bool has_slots = scanner_.accept_word("slots");
         has_slots && !scanner_.get_token().empty();) {
      communicators_.push_back(read_reference("communicator", communicator_count_));
    }
    if (const std::uint32_t slot_count = builder_.get_program(program).get_slot_count();
        communicators_.size() != slot_count) {
      scanner_.throw_error(fmt::format("rank {} binds {} slots, but its program has {}", next_rank_,
                                       communicators_.size(), slot_count));
    }
    count_members(ranks_.size() * communicators_.size());
    for (; next_rank_ <= ranks_.back(); ++next_rank_) {
      builder_.add_rank(program, communicators_);
    }
  }

  LineScanner scanner_;
  std::size_t file_size_;
  GraphBuilder builder_;
  std::uint32_t rank_count_ = 0;
  Rank next_rank_ = 0;
  std::uint32_t communicator_count_ = 0;
  std::vector<std::uint32_t> programs_;  // The builder's index of each.
  std::uint64_t node_count_ = 0;
  std::uint64_t edge_count_ = 0;
  std::uint64_t member_count_ = 0;
  // The sums over the programs, with and without the current one.
  std::uint64_t slot_count_ = 0;
  std::uint64_t earlier_slot_count_ = 0;
  // Of the current line.
  std::vector<NodeIndex> predecessors_;
  std::vector<Rank> ranks_;
  std::vector<std::uint32_t> communicators_;
};

}  // namespace

std::string format_graph(const Graph& graph) {
  std::string text =
      fmt::format("spray-graph {}\nranks {}\n", kGraphFormatVersion, graph.get_rank_count());
  for (std::size_t index = 0; index < graph.get_programs().size(); ++index) {
    append_text(text, "program {} {{\n", index);
    append_program(text, graph.get_programs()[index]);
    text += "}\n";
  }
  for (std::uint32_t index = 0; index < graph.get_communicator_count(); ++index) {
    append_text(text, "communicator {} ranks", index);
    append_members(text, graph.get_members(index));
    text += '\n';
  }
  for (Rank rank = 0; rank < graph.get_rank_count(); ++rank) {
    append_text(text, "rank {} program {}{}", rank, graph.get_program_index(rank),
                graph.get_bindings(rank).empty() ? "" : " slots");
    for (const Binding& binding : graph.get_bindings(rank)) {
      append_text(text, " {}", binding.communicator);
    }
    text += '\n';
  }
  text += "end\n";
  return text;
}

Graph parse_graph(std::string_view text, const std::string& file_name) {
  GraphBuilder builder = GraphParser(text, file_name).parse_statements();
  try {
    Graph graph = std::move(builder).build_graph();
    validate_graph(graph);
    return graph;
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", file_name, error.what()));
  }
}

}  // namespace spray::graph
