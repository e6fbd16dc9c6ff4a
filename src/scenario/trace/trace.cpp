#include "scenario/trace/trace.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <iterator>
#include <numeric>
#include <tuple>
#include <unordered_map>

#include "base/error.hpp"
#include "scenario/graph/validation.hpp"
#include "scenario/trace/matcher.hpp"

namespace spray::trace {
namespace {

// A message from a rank to itself becomes an edge.
void remove_loopback_messages(Trace& trace, std::vector<Message>& messages) {
  const auto is_loopback = [](const Message& message) {
    return message.source == message.destination;
  };
  for (const Message& message : messages) {
    if (is_loopback(message)) {
      RankTrace& rank = trace.ranks[message.source];
      rank.nodes[message.send].operation = rank.nodes[message.receive].operation = {};
      rank.edges.push_back({message.send, message.receive});
    }
  }
  std::erase_if(messages, is_loopback);
}

// Sets the `peer` of each message's nodes to a new communicator's index. The messages of one
// communicator are in the same order at both ends, and a pair of ranks gets as few as that allows.
void assign_message_communicators(Trace& trace, std::vector<Message> messages,
                                  const std::vector<std::vector<NodeIndex>>& positions,
                                  graph::GraphBuilder& builder) {
  std::ranges::sort(messages, {}, [&](const Message& message) {
    return std::tuple(message.source, message.destination, positions[message.source][message.send]);
  });
  struct Sequence {
    NodeIndex last_receive;
    std::uint32_t communicator;
  };
  std::vector<Sequence> sequences;  // By descending `last_receive`.
  std::array<Rank, 2> pair{};
  for (const Message& message : messages) {
    if (const std::array ranks{message.source, message.destination}; ranks != pair) {
      pair = ranks;
      sequences.clear();
    }
    const NodeIndex position = positions[message.destination][message.receive];
    auto sequence =
        std::ranges::upper_bound(sequences, position, std::greater{}, &Sequence::last_receive);
    if (sequence == sequences.end()) {
      sequence = sequences.insert(sequence, {position, builder.add_communicator(pair)});
    }
    sequence->last_receive = position;
    trace.ranks[message.source].nodes[message.send].peer = sequence->communicator;
    trace.ranks[message.destination].nodes[message.receive].peer = sequence->communicator;
  }
}

// Adds the rank, whose nodes have their communicators in `peer`. Slots are numbered by first use,
// which ranks in different groups have in common.
void add_program(const RankTrace& rank, std::span<const NodeIndex> positions,
                 std::uint32_t replica_count, graph::GraphBuilder& builder) {
  const Adjacency adjacency = rank.list_predecessors();
  std::unordered_map<std::uint32_t, std::uint32_t> slots;  // By communicator.
  std::vector<std::uint32_t> communicators;
  std::vector<NodeIndex> predecessors;
  graph::NodeList nodes;
  for (const NodeIndex index : invert_order(positions)) {
    graph::Operation operation = rank.nodes[index].operation;
    if (operation.is_communication()) {
      const auto [entry, is_new] = slots.try_emplace(rank.nodes[index].peer, communicators.size());
      if (is_new) {
        communicators.push_back(entry->first);
      }
      operation.slot = entry->second;
    }
    predecessors.clear();
    for (const NodeIndex predecessor : adjacency.get_neighbors(index)) {
      predecessors.push_back(positions[predecessor]);
    }
    nodes.add_node(operation, predecessors);
  }
  const std::uint32_t program = builder.add_program(nodes);
  for (std::uint32_t replica = 0; replica < replica_count; ++replica) {
    builder.add_rank(program, communicators);
  }
}

// Refuses a group that one of its ranks never uses, which a graph cannot express.
void check_group_use(const Trace& trace) {
  std::vector<std::vector<std::pair<Rank, const TraceNode*>>> users(trace.groups.size());
  for (Rank rank = 0; rank < trace.ranks.size(); ++rank) {
    for (const TraceNode& node : trace.ranks[rank].nodes) {
      if (node.operation.kind == NodeKind::kCollective &&
          (users[node.peer].empty() || users[node.peer].back().first != rank)) {
        users[node.peer].emplace_back(rank, &node);
      }
    }
  }
  for (std::size_t group = 0; group < users.size(); ++group) {
    for (const Rank rank : trace.groups[group]) {
      if (!std::ranges::binary_search(users[group], rank, {},
                                      &std::pair<Rank, const TraceNode*>::first)) {
        const auto [user, node] = users[group].front();
        trace.throw_error(user, *node,
                          fmt::format("unmatched {}: rank {} has no collective of this group",
                                      graph::describe_operation(node->operation), rank));
      }
    }
  }
}

}  // namespace

void Trace::add_rank(RankTrace rank) {
  // A capture can list every earlier writer of a tensor: hundreds of predecessors for each node.
  constexpr std::size_t kMaxUnreducedDegree = 4;
  const auto check_size = [&](const RankTrace& added) {
    if (const auto problem = graph::check_graph_size(
            added.nodes.size(), node_count + added.nodes.size(), edge_count + added.edges.size())) {
      throw InputError(fmt::format("{}: {}", name, *problem));
    }
  };
  check_size(rank);
  RankTrace& added = ranks.emplace_back(std::move(rank));
  const std::vector<NodeIndex> order = sort_nodes(static_cast<Rank>(ranks.size() - 1));
  if (added.edges.size() > kMaxUnreducedDegree * added.nodes.size()) {
    added.reduce_edges(order);
  }
  added.nodes.shrink_to_fit();
  added.edges.shrink_to_fit();
  node_count += added.nodes.size();
  edge_count += added.edges.size();
}

std::vector<NodeIndex> Trace::sort_nodes(Rank rank) const {
  constexpr std::size_t kMaxListedNodeCount = 5;
  const RankTrace& source = ranks[rank];
  std::vector<NodeIndex> order = source.sort_topologically();
  if (order.size() == source.nodes.size()) {
    return order;
  }
  const std::vector<NodeIndex> cycle = source.find_cycle(order);
  std::string text = "dependency cycle: it waits for ";
  for (std::size_t index = 1; index < std::min(cycle.size(), kMaxListedNodeCount); ++index) {
    text += format_phrase(source.nodes[cycle[index]].id) + ", which waits for ";
  }
  if (cycle.size() > kMaxListedNodeCount) {
    text += fmt::format("{} more nodes in turn, and they for ", cycle.size() - kMaxListedNodeCount);
  }
  throw_error(rank, source.nodes[cycle[0]], text + format_phrase(source.nodes[cycle[0]].id));
}

void Trace::throw_error(Rank rank, const TraceNode& node, std::string_view problem) const {
  throw InputError(fmt::format("{}: rank {}, {}: {}", name, rank, format_phrase(node.id), problem));
}

ConvertedTrace convert_trace(Trace trace, bool maps_nodes) {
  check_group_use(trace);
  std::vector<Message> messages = match_operations(trace);
  remove_loopback_messages(trace, messages);
  std::vector<std::vector<NodeIndex>>
      positions;  // In the programs, by rank and index in the trace.
  for (Rank rank = 0; rank < trace.ranks.size(); ++rank) {
    positions.push_back(invert_order(trace.sort_nodes(rank)));
  }

  graph::GraphBuilder builder;
  std::vector<Rank> replicas(trace.replica_count);
  std::iota(replicas.begin(), replicas.end(), 0);
  for (const std::vector<Rank>& group : trace.groups) {
    builder.add_communicator(replicas.size() > 1 ? replicas : group);
  }
  assign_message_communicators(trace, std::move(messages), positions, builder);
  std::vector<std::vector<std::uint64_t>> ids(
      trace.ranks.size());  // By rank and index in the program.
  for (Rank rank = 0; rank < trace.ranks.size(); ++rank) {
    const RankTrace source = std::move(trace.ranks[rank]);
    add_program(source, positions[rank], trace.replica_count, builder);
    ids[rank].resize(source.nodes.size());
    for (NodeIndex index = 0; index < source.nodes.size(); ++index) {
      ids[rank][positions[rank][index]] = source.nodes[index].id;
    }
  }

  ConvertedTrace result{std::move(builder).build_graph(), std::move(trace.warnings),
                        maps_nodes ? "rank,node,source\n" : "", trace.has_host_ranks};
  try {
    graph::validate_graph(result.graph, [&](Rank rank, NodeIndex index) {
      return trace.format_phrase(ids[rank % ids.size()][index]);
    });
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", trace.name, error.what()));
  }
  for (Rank rank = 0; maps_nodes && rank < ids.size(); ++rank) {
    for (NodeIndex index = 0; index < ids[rank].size(); ++index) {
      fmt::format_to(std::back_inserter(result.node_map), "{},{},{}\n", rank, index,
                     trace.format_name(ids[rank][index]));
    }
  }
  return result;
}

}  // namespace spray::trace
