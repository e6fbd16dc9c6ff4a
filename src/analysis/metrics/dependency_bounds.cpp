#include "analysis/metrics/dependency_bounds.hpp"

#include <algorithm>
#include <vector>

#include "analysis/metrics/trigger_bounds.hpp"
#include "scenario/block_dependencies.hpp"

namespace spray::metrics {
namespace {

class DependencyPropagator {
 public:
  explicit DependencyPropagator(StepBounds& bounds)
      : bounds_(&bounds),
        plan_(&bounds.get_plan()),
        blocks_(bounds.get_scenario().traffic.size()) {}

  // Call in topological order.
  void add_block(std::uint32_t traffic_block) {
    const TrafficBlock& block = plan_->get_config(traffic_block);
    if (!block.predecessors.empty()) {
      std::vector<Picoseconds> ready_times;
      for (const NicId nic : plan_->get_members(traffic_block)) {
        ready_times.push_back(compute_ready_time(block, nic));
      }
      bounds_->set_ready_times(traffic_block, std::move(ready_times));
    }
    for (const std::uint32_t predecessor : block.predecessors) {
      if (++blocks_[predecessor].added_successor_count ==
          plan_->get_successors(predecessor).size()) {
        blocks_[predecessor].members = std::vector<Member>();
      }
    }
    if (block.trigger_count != 0) {
      bounds_->set_trigger_times(traffic_block, compute_trigger_times(*bounds_, traffic_block));
    }
    if (block.has_graph() && plan_->is_posted(bounds_->get_step(), traffic_block)) {
      bounds_->propagate_graph(traffic_block);
    }
    if (!plan_->get_successors(traffic_block).empty()) {
      const std::span<const NicId> nics = plan_->get_members(traffic_block);
      blocks_[traffic_block].members.resize(nics.size());
      if (const GraphBounds* graph = bounds_->find_graph_bounds(traffic_block)) {
        for (std::uint32_t rank = 0; rank < nics.size(); ++rank) {
          blocks_[traffic_block].members[rank].end_time = graph->rank_ends[rank];
        }
      }
      member_indexes_.resize(bounds_->get_scenario().fabric.get_nic_count());
      for (std::uint32_t member = 0; member < nics.size(); ++member) {
        member_indexes_[nics[member]] = member;
      }
      for (const NicId nic : nics) {
        add_outgoing_writes(traffic_block, nic);
      }
    }
  }

 private:
  // One NIC's writes in a block that another block waits for.
  struct Member {
    Demand outgoing;
    Demand incoming;
    Picoseconds end_time{0};  // Of its last delivery or completion.

    void delay_end(Picoseconds time) { end_time = std::max(end_time, time); }
  };

  struct Block {
    std::vector<Member> members;
    std::size_t added_successor_count = 0;
  };

  // The predecessors share the NIC's ports, so they can end later than any one of them alone.
  Picoseconds compute_ready_time(const TrafficBlock& block, NicId nic) {
    Picoseconds time{0};
    std::vector<Demand> outgoing;
    std::vector<Demand> incoming;
    for (const std::uint32_t predecessor : block.predecessors) {
      if (const auto* segment = plan_->find_segment(nic, predecessor)) {
        const Member& member = blocks_[predecessor].members[segment->member];
        time = std::max(time, member.end_time);
        outgoing.push_back(member.outgoing);
        incoming.push_back(member.incoming);
      }
    }
    return std::max({time,
                     bounds_->make_timeline({ResourceKind::kNicOutbound, nic})
                         .compute_bound(outgoing)
                         .completion,
                     bounds_->make_timeline({ResourceKind::kNicInbound, nic})
                         .compute_bound(incoming)
                         .delivery});
  }

  void add_outgoing_writes(std::uint32_t traffic_block, NicId nic) {
    plan_->list_writes(bounds_->get_step(), plan_->get_segment(nic, traffic_block),
                       workload::EdgeDirection::kOutgoing, writes_);
    if (writes_.empty()) {
      return;
    }
    const auto get_member = [&](NicId id) -> Member& {
      return blocks_[traffic_block].members[member_indexes_[id]];
    };
    const auto add_end_times = [&](NicId source, NicId destination, const EndTimes& times) {
      get_member(source).delay_end(times.completion);
      get_member(destination).delay_end(times.delivery);
    };
    bounds_->make_outgoing_demands(writes_, Picoseconds{0}, demands_);
    for (std::size_t index = 0; index < writes_.size(); ++index) {
      const workload::PlannedWrite& write = writes_[index];
      get_member(nic).outgoing.merge(demands_[index]);
      get_member(write.destination).incoming.merge(demands_[index]);
      add_end_times(nic, write.destination,
                    bounds_->bound_unloaded_write(write, demands_[index].start));
    }
    if (plan_->get_config(traffic_block).round_count > 1) {
      const StepBounds::RingEnd end = bounds_->follow_ring(writes_.front(), demands_.front().start);
      add_end_times(end.source, end.destination, end.times);
    }
    // The writes to one destination are adjacent.
    if (const NicId peer = writes_.front().destination; peer == writes_.back().destination) {
      add_end_times(
          nic, peer,
          bounds_->make_timeline({ResourceKind::kConnection, nic, peer}).compute_bound(demands_));
    } else {
      get_member(nic).delay_end(bounds_->make_timeline({ResourceKind::kNicOutbound, nic})
                                    .compute_bound(demands_)
                                    .completion);
    }
  }

  StepBounds* bounds_;
  const workload::TrafficPlan* plan_;
  std::vector<Block> blocks_;
  std::vector<std::uint32_t> member_indexes_;  // By NIC, for the current block.
  std::vector<workload::PlannedWrite> writes_;
  std::vector<Demand> demands_;
};

}  // namespace

void propagate_dependencies(StepBounds& bounds) {
  DependencyPropagator propagator(bounds);
  for (const std::uint32_t traffic_block :
       sort_blocks_topologically(bounds.get_scenario().traffic)) {
    propagator.add_block(traffic_block);
  }
}

}  // namespace spray::metrics
