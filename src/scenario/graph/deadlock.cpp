#include "scenario/graph/deadlock.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <unordered_map>

#include "base/hash.hpp"

namespace spray::graph {
namespace {

// Maps each element to the first one with the same hash. Returns the number of such classes.
std::size_t assign_representatives(std::span<const std::uint64_t> hashes,
                                   std::vector<std::uint32_t>& representatives) {
  std::unordered_map<std::uint64_t, std::uint32_t> first_indexes;
  representatives.resize(hashes.size());
  for (std::uint32_t index = 0; index < hashes.size(); ++index) {
    representatives[index] = first_indexes.try_emplace(hashes[index], index).first->second;
  }
  return first_indexes.size();
}

// Equivalent ranks have one program, and equivalent communicators in each slot. Equivalent
// communicators have the same set of (class, slot) as members. So they make the same progress.
struct Classes {
  std::vector<Rank> ranks;  // The representative of each.
  std::vector<std::uint32_t> communicators;

  // The distinct members of `communicator`, with each rank replaced by its representative.
  void list_members(const Graph& graph, std::uint32_t communicator,
                    std::vector<Member>& members) const {
    members.clear();
    for (const Member& member : graph.get_members(communicator)) {
      if (const Member mapped{ranks[member.rank], member.slot};
          members.empty() || members.back() != mapped) {
        members.push_back(mapped);
      }
    }
    std::ranges::sort(members, {},
                      [](Member member) { return std::pair(member.rank, member.slot); });
    members.erase(std::unique(members.begin(), members.end()), members.end());
  }
};

// Refines the partition by program until it is stable. A long chain of ranks would take a round
// for each, so every rank becomes its own class once the rounds have cost as much as running all.
Classes find_classes(const Graph& graph) {
  std::vector<std::uint64_t> rank_hashes(graph.get_rank_count());
  std::vector<std::uint64_t> communicator_hashes(graph.get_communicator_count());
  std::uint64_t node_count = 0;
  std::uint64_t round_cost = 0;
  for (Rank rank = 0; rank < rank_hashes.size(); ++rank) {
    rank_hashes[rank] = graph.get_program_index(rank);
    node_count += graph.get_program(rank).get_node_count();
    round_cost += 1 + 2 * graph.get_bindings(rank).size();
  }
  Classes classes;
  std::vector<Member> members;
  std::size_t class_count = assign_representatives(rank_hashes, classes.ranks);
  for (std::uint64_t cost = 0; cost < node_count && class_count < rank_hashes.size();
       cost += round_cost) {
    for (std::uint32_t index = 0; index < communicator_hashes.size(); ++index) {
      classes.list_members(graph, index, members);
      communicator_hashes[index] = 0;
      for (const Member& member : members) {
        communicator_hashes[index] =
            hash_values(communicator_hashes[index], member.rank, member.slot);
      }
    }
    for (Rank rank = 0; rank < rank_hashes.size(); ++rank) {
      for (const Binding& binding : graph.get_bindings(rank)) {
        rank_hashes[rank] =
            hash_values(rank_hashes[rank], communicator_hashes[binding.communicator]);
      }
    }
    const std::size_t previous_count = class_count;
    class_count = assign_representatives(rank_hashes, classes.ranks);
    if (class_count == previous_count) {
      assign_representatives(communicator_hashes, classes.communicators);
      return classes;
    }
  }
  classes.communicators.resize(communicator_hashes.size());
  std::iota(classes.ranks.begin(), classes.ranks.end(), 0);
  std::iota(classes.communicators.begin(), classes.communicators.end(), 0);
  return classes;
}

// Ends every node of the representative ranks that can end.
class DryRun {
 public:
  explicit DryRun(const Graph& graph)
      : graph_(&graph),
        classes_(find_classes(graph)),
        node_offsets_(graph.get_rank_count()),
        groups_(graph.get_communicator_count()) {
    std::vector<Member> members;
    for (std::uint32_t index = 0; index < groups_.size(); ++index) {
      if (classes_.communicators[index] == index) {
        classes_.list_members(graph, index, members);
        groups_[index] = {members_.size(), members.size(), absent_counts_.size()};
        members_.insert(members_.end(), members.begin(), members.end());
        const std::uint32_t count =
            graph.get_program(members[0].rank).count_slot_nodes(members[0].slot);
        absent_counts_.resize(absent_counts_.size() + count,
                              static_cast<std::uint32_t>(members.size()));
      }
      groups_[index] = groups_[classes_.communicators[index]];
    }
    for (Rank rank = 0; rank < graph.get_rank_count(); ++rank) {
      if (classes_.ranks[rank] != rank) {
        node_offsets_[rank] = node_offsets_[classes_.ranks[rank]];
        continue;
      }
      node_offsets_[rank] = pending_counts_.size();
      const Program& program = graph.get_program(rank);
      for (NodeIndex index = 0; index < program.get_node_count(); ++index) {
        pending_counts_.push_back(
            static_cast<std::uint32_t>(program.get_node(index).predecessor_distances.size()));
      }
      for (const NodeIndex root : program.get_roots()) {
        ready_nodes_.push_back({rank, root});
      }
    }
    while (!ready_nodes_.empty()) {
      const RankNode node = ready_nodes_.back();
      ready_nodes_.pop_back();
      start_node(node);
    }
  }

  [[nodiscard]] std::vector<RankNode> list_waiting_nodes(std::size_t max_count) const {
    const auto unfinished =
        std::ranges::find_if(pending_counts_, [](std::uint32_t count) { return count != kEnded; });
    if (unfinished == pending_counts_.end()) {
      return {};
    }
    const std::size_t offset = unfinished - pending_counts_.begin();
    Rank rank = 0;
    while (offset - node_offsets_[rank] >= graph_->get_program(rank).get_node_count()) {
      ++rank;
    }
    // The first node may only wait for the cycle, and a cycle can pass through every rank.
    std::vector<RankNode> chain{{rank, static_cast<NodeIndex>(offset - node_offsets_[rank])}};
    std::map<std::pair<Rank, NodeIndex>, std::size_t> positions;
    while (
        positions.try_emplace({chain.back().rank, chain.back().index}, chain.size() - 1).second) {
      chain.push_back(find_awaited_node(chain.back()));
    }
    chain.erase(chain.begin(),
                chain.begin() + positions.at({chain.back().rank, chain.back().index}));
    chain.resize(std::min(chain.size(), max_count));
    return chain;
  }

 private:
  static constexpr std::uint32_t kEnded = UINT32_MAX;

  // A class of communicators.
  struct Group {
    std::size_t members_begin;
    std::size_t member_count;
    std::size_t operations_begin;  // Into `absent_counts_`.
  };

  [[nodiscard]] Node get_node(RankNode node) const {
    return graph_->get_program(node.rank).get_node(node.index);
  }
  [[nodiscard]] std::uint32_t get_communicator(RankNode node) const {
    return graph_->get_bindings(node.rank)[get_node(node).operation->slot].communicator;
  }
  [[nodiscard]] std::uint32_t get_pending_count(RankNode node) const {
    return pending_counts_[node_offsets_[node.rank] + node.index];
  }

  void start_node(RankNode node) {
    const Node view = get_node(node);
    const NodeKind kind = view.operation->kind;
    if (kind == NodeKind::kCompute || kind == NodeKind::kSend) {
      end_node(node);
    }
    if (kind == NodeKind::kCompute) {
      return;
    }
    const Group& group = groups_[get_communicator(node)];
    if (--absent_counts_[group.operations_begin + view.sequence] != 0) {
      return;
    }
    for (const Member& member :
         std::span(members_).subspan(group.members_begin, group.member_count)) {
      if (const RankNode peer{member.rank, graph_->find_node(member, view.sequence)};
          get_pending_count(peer) != kEnded) {
        end_node(peer);
      }
    }
  }

  void end_node(RankNode node) {
    std::uint32_t* counts = &pending_counts_[node_offsets_[node.rank] + node.index];
    *counts = kEnded;
    for (const std::uint32_t distance : get_node(node).successor_distances) {
      if (--counts[distance] == 0) {
        ready_nodes_.push_back({node.rank, node.index + distance});
      }
    }
  }

  // For a node that has started: a peer's node that has not. For one that has not: the started
  // node of its rank that it depends on.
  [[nodiscard]] RankNode find_awaited_node(RankNode node) const {
    if (get_pending_count(node) == 0) {
      for (const Member& member : graph_->get_members(get_communicator(node))) {
        const RankNode peer{member.rank, graph_->find_node(member, get_node(node).sequence)};
        if (get_pending_count(peer) != 0 && get_pending_count(peer) != kEnded) {
          return peer;
        }
      }
    }
    while (get_pending_count(node) != 0) {
      node.index -=
          *std::ranges::find_if(get_node(node).predecessor_distances, [&](std::uint32_t distance) {
            return get_pending_count({node.rank, node.index - distance}) != kEnded;
          });
    }
    return node;
  }

  const Graph* graph_;
  Classes classes_;
  std::vector<std::size_t> node_offsets_;      // By rank, into `pending_counts_`.
  std::vector<std::uint32_t> pending_counts_;  // The predecessors that have not ended, or kEnded.
  std::vector<Group> groups_;                  // By communicator.
  std::vector<Member> members_;
  std::vector<std::uint32_t> absent_counts_;  // The members that have not started an operation.
  std::vector<RankNode> ready_nodes_;
};

}  // namespace

std::vector<RankNode> find_deadlock(const Graph& graph, std::size_t max_count) {
  return DryRun(graph).list_waiting_nodes(max_count);
}

}  // namespace spray::graph
