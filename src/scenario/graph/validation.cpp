#include "scenario/graph/validation.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "scenario/graph/deadlock.hpp"
#include "scenario/limits.hpp"
#include "scenario/names.hpp"
#include "scenario/quantity.hpp"

namespace spray::graph {
namespace {

// What the operations of one slot of one program have in common.
struct SlotSummary {
  std::uint64_t hash = 0;  // Of the Collective values, in order.
  std::uint32_t kind_mask = 0;
  std::uint64_t min_member_count = 0;
  NodeIndex limiting_node = 0;  // The one that needs `min_member_count`.
};

constexpr std::uint32_t get_kind_bit(NodeKind kind) { return 1U << static_cast<int>(kind); }

// With fewer members, the root does not exist or a transfer is above the size of a write.
std::uint64_t compute_min_member_count(const Collective& collective) {
  using enum CollectiveKind;
  if (collective.size <= transport::kMaxWriteSize || collective.kind == kBroadcast ||
      collective.kind == kReduce) {
    return collective.root + std::uint64_t{1};
  }
  const bool is_ring = collective.kind <= kReduceScatter;
  return is_ring ? 1 + 2 * collective.size / transport::kMaxWriteSize : UINT64_MAX;
}

std::vector<SlotSummary> summarize_slots(const Program& program) {
  std::vector<SlotSummary> summaries(program.get_slot_count());
  for (NodeIndex index = 0; index < program.get_node_count(); ++index) {
    const Operation& operation = *program.get_node(index).operation;
    if (!operation.is_communication()) {
      continue;
    }
    SlotSummary& summary = summaries[operation.slot];
    summary.hash = operation.collective.compute_hash(summary.hash);
    summary.kind_mask |= get_kind_bit(operation.kind);
    if (const std::uint64_t count = compute_min_member_count(operation.collective);
        count > summary.min_member_count) {
      summary.min_member_count = count;
      summary.limiting_node = index;
    }
  }
  return summaries;
}

class Validator {
 public:
  Validator(const Graph& graph, const NodeFormatter& format_node)
      : graph_(&graph), format_node_(&format_node) {
    for (const Program& program : graph.get_programs()) {
      summaries_.push_back(summarize_slots(program));
    }
  }

  void check_communicator(std::span<const Member> members) const {
    const bool has_collectives =
        (get_summary(members[0]).kind_mask & get_kind_bit(NodeKind::kCollective)) != 0;
    for (std::uint32_t index = 0; index < members.size(); ++index) {
      const Member member = members[index];
      const SlotSummary& summary = get_summary(member);
      const NodeKind message_kind = index == 0 ? NodeKind::kSend : NodeKind::kReceive;
      check_kinds(member,
                  has_collectives || members.size() != 2 ? NodeKind::kCollective : message_kind);
      if (summary.hash != get_summary(members[0]).hash) {
        throw_mismatch(members[0], member);
      }
      if (summary.min_member_count > members.size()) {
        const Collective& collective =
            graph_->get_program(member.rank).get_node(summary.limiting_node).operation->collective;
        throw InputError(fmt::format(
            "{}: {}", describe_node({member.rank, summary.limiting_node}),
            collective.root >= members.size()
                ? fmt::format("root {} is not among the {} members", collective.root,
                              members.size())
                : "needs writes above the limit of " + format_size(transport::kMaxWriteSize)));
      }
    }
  }

  void check_progress() const {
    constexpr std::size_t kMaxListedNodeCount = 6;
    const std::vector<RankNode> chain = find_deadlock(*graph_, kMaxListedNodeCount);
    std::string text = "deadlock: ";
    for (std::size_t index = 0; index < chain.size(); ++index) {
      const char* link = index == 1 ? " waits for " : ", which waits for ";
      text += (index == 0 ? "" : link) + describe_node(chain[index]);
    }
    if (!chain.empty()) {
      throw InputError(text + (chain.front() == chain.back() ? "" : ", and so on"));
    }
  }

 private:
  [[nodiscard]] const SlotSummary& get_summary(Member member) const {
    return summaries_[graph_->get_program_index(member.rank)][member.slot];
  }
  [[nodiscard]] std::uint32_t count_operations(Member member) const {
    return graph_->get_program(member.rank).count_slot_nodes(member.slot);
  }
  [[nodiscard]] RankNode find_node(Member member, std::uint32_t sequence) const {
    return {member.rank, graph_->find_node(member, sequence)};
  }
  [[nodiscard]] const Operation& get_operation(RankNode node) const {
    return *graph_->get_program(node.rank).get_node(node.index).operation;
  }

  [[nodiscard]] std::string describe_node(RankNode node) const {
    return fmt::format(
        "rank {}, {} ({})", node.rank,
        *format_node_ ? (*format_node_)(node.rank, node.index) : fmt::format("node {}", node.index),
        describe_operation(get_operation(node)));
  }

  void check_kinds(Member member, NodeKind expected_kind) const {
    if ((get_summary(member).kind_mask & ~get_kind_bit(expected_kind)) == 0) {
      return;
    }
    std::uint32_t sequence = 0;
    while (get_operation(find_node(member, sequence)).kind == expected_kind) {
      ++sequence;
    }
    throw InputError(describe_node(find_node(member, sequence)) +
                     ": a communicator has either collectives or, if it has two ranks, messages "
                     "from the first to the second");
  }

  [[noreturn]] void throw_mismatch(Member first, Member second) const {
    if (count_operations(first) < count_operations(second)) {
      std::swap(first, second);
    }
    const std::uint32_t common_count = count_operations(second);
    for (std::uint32_t sequence = 0; sequence < common_count; ++sequence) {
      const RankNode left = find_node(first, sequence);
      const RankNode right = find_node(second, sequence);
      if (get_operation(left).collective != get_operation(right).collective) {
        throw InputError(fmt::format("{} does not match {}; both are operation {} of their group",
                                     describe_node(left), describe_node(right), sequence));
      }
    }
    throw InputError(
        fmt::format("{} is unmatched: rank {} has only {} of the group's {} operations",
                    describe_node(find_node(first, common_count)), second.rank, common_count,
                    count_operations(first)));
  }

  const Graph* graph_;
  const NodeFormatter* format_node_;
  std::vector<std::vector<SlotSummary>> summaries_;  // By program, then by slot.
};

}  // namespace

std::string_view get_operation_name(const Operation& operation) {
  if (operation.kind == NodeKind::kCollective) {
    return get_enum_name(operation.collective.kind);
  }
  return operation.kind == NodeKind::kSend ? "send" : "receive";
}

std::string describe_operation(const Operation& operation) {
  return operation.is_communication() ? fmt::format("{} of {}", get_operation_name(operation),
                                                    format_size(operation.collective.size))
                                      : "compute of " + format_duration(operation.duration);
}

std::optional<std::string> check_graph_size(std::uint64_t program_node_count,
                                            std::uint64_t node_count, std::uint64_t edge_count) {
  if (program_node_count > kMaxProgramNodeCount) {
    return fmt::format("more than the limit of {} nodes on one rank", kMaxProgramNodeCount);
  }
  if (node_count > kMaxGraphNodeCount) {
    return fmt::format("more than the limit of {} nodes", kMaxGraphNodeCount);
  }
  if (edge_count > kMaxGraphEdgeCount) {
    return fmt::format("more than the limit of {} dependencies", kMaxGraphEdgeCount);
  }
  return std::nullopt;
}

void validate_graph(const Graph& graph, const NodeFormatter& format_node) {
  const Validator validator(graph, format_node);
  for (std::uint32_t index = 0; index < graph.get_communicator_count(); ++index) {
    validator.check_communicator(graph.get_members(index));
  }
  validator.check_progress();
}

}  // namespace spray::graph
