#include "analysis/metrics/graph_bounds.hpp"

#include <algorithm>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "analysis/metrics/collective_bounds.hpp"
#include "analysis/metrics/stream_order.hpp"
#include "base/error.hpp"

namespace spray::metrics {
namespace {

using graph::NodeIndex;
using graph::NodeKind;
using workload::NodeInstance;

// A step that fails early can have bounds beyond the clock's range.
Picoseconds add_duration(Picoseconds time, Picoseconds duration) {
  return duration > kNever - std::chrono::days{1} - time ? kNever : time + duration;
}

// Visits the nodes of each iteration in a topological order of all ranks. A faster network can
// change the order in which a stream selects its nodes, and so delay one. The bounds therefore use
// only the part of that order which is certain.
class GraphPropagator {
 public:
  GraphPropagator(const StepBounds& bounds, std::uint32_t traffic_block)
      : bounds_(&bounds),
        layout_(bounds.get_plan().find_graph_layout(traffic_block)),
        graph_(&layout_->get_graph()),
        collectives_(bounds, traffic_block),
        orders_(graph_->get_programs().begin(), graph_->get_programs().end()) {}

  GraphBounds compute_bounds(std::vector<Picoseconds> rank_starts) && {
    std::uint64_t instance_count = 0;
    std::uint64_t node_count = 0;
    for (graph::Rank rank = 0; rank < graph_->get_rank_count(); ++rank) {
      result_.node_offsets.push_back(instance_count);
      state_offsets_.push_back(node_count);
      instance_count += layout_->count_instances(rank);
      node_count += graph_->get_program(rank).get_node_count();
    }
    result_.node_starts.resize(instance_count);
    result_.rank_ends = rank_starts;
    result_.rank_starts = std::move(rank_starts);
    for (std::uint32_t iteration = 0; iteration < layout_->get_iteration_count(); ++iteration) {
      ended_predecessor_counts_.assign(node_count, 0);
      const std::uint64_t earlier_count = ended_node_count_;
      for (graph::Rank rank = 0; rank < graph_->get_rank_count(); ++rank) {
        start_iteration(rank, iteration);
      }
      while (!ready_nodes_.empty()) {
        const NodeInstance instance = ready_nodes_.back();
        ready_nodes_.pop_back();
        start_node(instance);
      }
      SPRAY_CHECK(ended_node_count_ - earlier_count == node_count);
      for (graph::Rank rank = 0; rank < graph_->get_rank_count(); ++rank) {
        add_stream_bounds(rank, iteration);
      }
    }
    return std::move(result_);
  }

 private:
  using Member = CollectiveBounds::Member;

  // The writes of the ended predecessors of a node, which share the rank's ports.
  struct Join {
    std::vector<Demand> outgoing;
    std::vector<Demand> incoming;
  };

  [[nodiscard]] std::uint64_t get_state_index(NodeInstance instance) const {
    return state_offsets_[instance.rank] + instance.node;
  }
  [[nodiscard]] const StreamOrder& get_order(graph::Rank rank) const {
    return orders_[graph_->get_program_index(rank)];
  }
  Picoseconds& get_start(NodeInstance instance) {
    return result_
        .node_starts[result_.node_offsets[instance.rank] + layout_->get_instance_index(instance)];
  }

  void start_iteration(graph::Rank rank, std::uint32_t iteration) {
    const graph::Program& program = graph_->get_program(rank);
    for (const NodeIndex node : program.get_roots()) {
      get_start({rank, iteration, node}) = result_.rank_ends[rank];
      if (get_order(rank).get_predecessor_count(node) == 0) {
        ready_nodes_.push_back({rank, iteration, node});
      }
    }
  }

  void start_node(NodeInstance instance) {
    const graph::Operation& operation =
        *graph_->get_program(instance.rank).get_node(instance.node).operation;
    const Picoseconds start = get_start(instance);
    switch (operation.kind) {
      case NodeKind::kCompute:
        end_node(instance,
                 {start, add_duration(start, layout_->compute_duration(instance.rank, operation))});
        break;
      case NodeKind::kSend:
        start_send(layout_->get_part(instance));
        break;
      case NodeKind::kReceive:
        if (const auto arrival = arrivals_.extract(get_state_index(instance))) {
          end_receive(instance, arrival.mapped());
        } else {
          arrivals_.try_emplace(get_state_index(instance));
        }
        break;
      case NodeKind::kCollective:
        join_collective(layout_->get_part(instance));
        break;
    }
  }

  // A send does not wait for its receive.
  void start_send(const workload::NodePart& part) {
    std::array<Member, 2> members{Member{.start = get_start(part.instance)}};
    collectives_.bound_members(part, members);
    end_node(part.instance, members[0]);
    const NodeInstance receive = layout_->find_peer_instance(part, 1);
    if (arrivals_.erase(get_state_index(receive)) != 0) {
      end_receive(receive, members[1]);
    } else {
      arrivals_.try_emplace(get_state_index(receive), members[1]);
    }
  }

  void end_receive(NodeInstance instance, Member bound) {
    bound.end = std::max(bound.end, get_start(instance));
    end_node(instance, bound);
  }

  void join_collective(const workload::NodePart& part) {
    const std::uint64_t key = std::uint64_t{part.binding.communicator} << 32 | part.sequence;
    if (++joined_counts_[key] != part.members.size()) {
      return;
    }
    joined_counts_.erase(key);
    members_.resize(part.members.size());
    for (std::uint32_t member = 0; member < members_.size(); ++member) {
      members_[member].start = get_start(layout_->find_peer_instance(part, member));
    }
    collectives_.bound_members(part, members_);
    for (std::uint32_t member = 0; member < members_.size(); ++member) {
      end_node(layout_->find_peer_instance(part, member), members_[member]);
    }
  }

  void end_node(NodeInstance instance, const Member& bound) {
    ++ended_node_count_;
    result_.rank_ends[instance.rank] = std::max(result_.rank_ends[instance.rank], bound.end);
    const graph::Node node = graph_->get_program(instance.rank).get_node(instance.node);
    for (const std::uint32_t distance : node.successor_distances) {
      count_predecessor({instance.rank, instance.iteration, instance.node + distance}, bound);
    }
    for (const NodeIndex successor : get_order(instance.rank).get_successors(instance.node)) {
      count_predecessor({instance.rank, instance.iteration, successor}, bound);
    }
  }

  // A predecessor of `instance` has ended with `bound`.
  void count_predecessor(NodeInstance instance, const Member& bound) {
    const std::size_t predecessor_count =
        graph_->get_program(instance.rank).get_node(instance.node).predecessor_distances.size() +
        get_order(instance.rank).get_predecessor_count(instance.node);
    const std::uint64_t index = get_state_index(instance);
    Picoseconds& start = get_start(instance);
    start = std::max(start, bound.end);
    if (predecessor_count > 1 && bound.outgoing.wire_size + bound.incoming.wire_size != 0) {
      Join& join = joins_[index];
      join.outgoing.push_back(bound.outgoing);
      join.incoming.push_back(bound.incoming);
    }
    if (++ended_predecessor_counts_[index] == predecessor_count) {
      if (predecessor_count > 1) {
        start = std::max(start, take_join_bound(instance));
      }
      ready_nodes_.push_back(instance);
    }
  }

  Picoseconds take_join_bound(NodeInstance instance) {
    const auto entry = joins_.extract(get_state_index(instance));
    if (entry.empty() || entry.mapped().outgoing.size() == 1) {
      return Picoseconds{0};
    }
    const NicId nic = layout_->get_nics()[instance.rank];
    return std::max(bounds_->make_timeline({ResourceKind::kNicOutbound, nic})
                        .compute_bound(entry.mapped().outgoing)
                        .completion,
                    bounds_->make_timeline({ResourceKind::kNicInbound, nic})
                        .compute_bound(entry.mapped().incoming)
                        .delivery);
  }

  // No order ends sooner than that of the earliest starts.
  void add_stream_bounds(graph::Rank rank, std::uint32_t iteration) {
    const graph::Program& program = graph_->get_program(rank);
    stream_nodes_.clear();
    for (NodeIndex node = 0; program.get_stream_count() > 1 && node < program.get_node_count();
         ++node) {
      if (const graph::Operation& operation = *program.get_node(node).operation;
          !operation.is_communication() && operation.stream != 0) {
        stream_nodes_.emplace_back(get_start({rank, iteration, node}),
                                   layout_->compute_duration(rank, operation),
                                   program.find_stream_index(operation.stream));
      }
    }
    std::ranges::sort(stream_nodes_);
    std::vector<Picoseconds> idle_times(program.get_stream_count());
    for (const auto& [start, duration, stream] : stream_nodes_) {
      idle_times[stream] = add_duration(std::max(idle_times[stream], start), duration);
    }
    result_.rank_ends[rank] = std::max(result_.rank_ends[rank], std::ranges::max(idle_times));
  }

  const StepBounds* bounds_;
  const workload::GraphLayout* layout_;
  const graph::Graph* graph_;
  CollectiveBounds collectives_;
  std::vector<StreamOrder> orders_;  // By program.
  GraphBounds result_;
  std::uint64_t ended_node_count_ = 0;
  std::vector<std::uint64_t> state_offsets_;  // By rank: the state index of its node 0.
  std::vector<NodeInstance> ready_nodes_;
  // These three are by state index.
  std::vector<std::uint32_t> ended_predecessor_counts_;
  std::unordered_map<std::uint64_t, Join> joins_;
  // The receives for which either the send or the node itself has started.
  std::unordered_map<std::uint64_t, Member> arrivals_;
  std::unordered_map<std::uint64_t, std::uint32_t> joined_counts_;  // By communicator and sequence.
  std::vector<Member> members_;
  std::vector<std::tuple<Picoseconds, Picoseconds, std::uint16_t>> stream_nodes_;
};

}  // namespace

GraphBounds compute_graph_bounds(const StepBounds& bounds, std::uint32_t traffic_block,
                                 std::span<const Picoseconds> ready_times) {
  const workload::TrafficPlan& plan = bounds.get_plan();
  std::vector<Picoseconds> rank_starts;
  for (const NicId nic : plan.get_members(traffic_block)) {
    const Picoseconds ready_time =
        ready_times.empty() ? Picoseconds{0} : ready_times[rank_starts.size()];
    rank_starts.push_back(ready_time == kNever ? kNever
                                               : plan.get_nic_start(bounds.get_step(), nic,
                                                                    traffic_block, ready_time));
  }
  return GraphPropagator(bounds, traffic_block).compute_bounds(std::move(rank_starts));
}

std::uint64_t estimate_graph_bounds_size(const workload::GraphLayout& layout, int bounds_count) {
  const graph::Graph& graph = layout.get_graph();
  std::uint64_t size = layout.get_max_transfer_count() * sizeof(Picoseconds);
  for (graph::Rank rank = 0; rank < graph.get_rank_count(); ++rank) {
    size += bounds_count * (layout.count_instances(rank) + 3) * sizeof(Picoseconds) +
            graph.get_program(rank).get_node_count() * sizeof(std::uint32_t);
  }
  return size;
}

}  // namespace spray::metrics
