#include "analysis/metrics/ideal_time.hpp"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "analysis/metrics/dependency_bounds.hpp"
#include "analysis/metrics/fault_cost.hpp"
#include "base/bucket_sort.hpp"

namespace spray::metrics {
namespace {

using workload::EdgeDirection;
using workload::PlannedWrite;

// The larger bound. If they differ only by rounding, `preferred`, which names the cause more
// exactly.
IdealBound select_bound(const IdealBound& preferred, const IdealBound& other) {
  constexpr Picoseconds kRoundingTolerance = std::chrono::nanoseconds{1};
  return other.duration > add_saturating(preferred.duration, kRoundingTolerance) ? other
                                                                                 : preferred;
}

StepBounds make_step_bounds(const LeafContext& context, const StepInterval& interval,
                            bool has_faults) {
  return {*context.scenario,
          *context.topology,
          *context.plan,
          interval.step,
          {has_faults ? select_faults(context, interval.start_time, interval.next_start_time)
                      : FaultList{},
           interval.start_time, interval.next_start_time}};
}

void make_demands(const StepBounds& bounds, EdgeDirection direction,
                  std::span<const PlannedWrite> writes, Picoseconds min_start,
                  std::vector<Demand>& demands) {
  if (direction == EdgeDirection::kOutgoing) {
    bounds.make_outgoing_demands(writes, min_start, demands);
  } else {
    bounds.make_incoming_demands(writes, min_start, demands);
  }
}

struct StepBound {
  IdealBound block;   // The largest of one block.
  IdealBound shared;  // The largest of several blocks on one resource.
};

// Bounds the writes of one leaf's NICs in one direction: each block alone, and all together.
class LeafCalculator {
 public:
  LeafCalculator(const LeafContext& context, const StepBounds& bounds, EdgeDirection direction)
      : context_(context),
        bounds_(&bounds),
        direction_(direction),
        is_outgoing_(direction == EdgeDirection::kOutgoing) {}

  // From now on passes the demands of each resource to `builder`. Requires bounds without faults.
  void set_load_builder(ResourceLoadBuilder builder) { load_builder_ = std::move(builder); }

  // Takes the `writes` of `nic` in one block. Requires at least one.
  void add_segment(NicId nic, std::span<const PlannedWrite> writes, Picoseconds min_start) {
    const std::uint32_t traffic_block = writes.front().traffic_block;
    const TrafficBlock& config = context_.plan->get_config(traffic_block);
    Block& block = blocks_[traffic_block];
    make_demands(*bounds_, direction_, writes, min_start, demands_);
    if (load_builder_) {
      load_builder_->add_segment(nic, traffic_block, demands_);
    }
    IdealBound bound;
    if (is_outgoing_ && config.round_count > 1) {
      bound = {bounds_->follow_ring(writes.front(), demands_.front().start).times.completion,
               ResourceKind::kRingChain, nic};
    }
    const bool bounds_each_write =
        is_outgoing_ && context_.plan->is_in_dependency_chain(traffic_block);
    const std::size_t begin = transfers_.size();
    for (std::size_t index = 0; index < writes.size(); ++index) {
      const PlannedWrite& write = writes[index];
      const Demand& demand = demands_[index];
      transfers_.push_back(
          {demand, is_outgoing_ ? write.destination : write.source, write.outgoing_index});
      if (demand.distance != Distance::kLeaf) {
        append_demand(block.fabric_demands, demand);
      }
      if (bounds_each_write) {
        bound.merge({bounds_->bound_unloaded_write(write, demand.start).completion,
                     ResourceKind::kConnection, nic});
      }
      block.start = std::min(block.start, demand.start);
    }
    add_nic_bounds(nic, std::span(transfers_).subspan(begin), demands_, block.bound.duration,
                   bound);
    port_demands_.insert(port_demands_.end(), demands_.begin(), demands_.end());
    ++segment_count_;

    if (!config.predecessors.empty() || config.trigger_count != 0 || config.has_graph()) {
      bound = {bound.duration, ResourceKind::kDependencyChain, nic};
    } else if (config.window != 0 && is_outgoing_ &&
               (bound.kind == ResourceKind::kConnection || demands_.size() > 1)) {
      bound.kind = ResourceKind::kWindow;  // The ports have idle periods.
    }
    block.bound.merge(bound);
  }

  // Takes the ranks of `nic` in graphs, which can end after their last writes.
  void add_ranks(NicId nic) {
    for (const workload::TrafficPlan::Segment& segment : context_.plan->get_segments(nic)) {
      const GraphBounds* graph = bounds_->find_graph_bounds(segment.traffic_block);
      if (graph == nullptr || !is_outgoing_) {
        continue;
      }
      Block& block = blocks_[segment.traffic_block];
      block.bound.merge({graph->rank_ends[segment.member], ResourceKind::kDependencyChain, nic});
      if (context_.plan->get_config(segment.traffic_block).predecessors.empty()) {
        block.start = std::min(block.start, graph->rank_starts[segment.member]);
      }
    }
  }

  // Call after the last segment of `nic`.
  void finish_nic(NicId nic) {
    add_ranks(nic);
    if (segment_count_ > 1) {
      add_nic_bounds(nic, transfers_, port_demands_, Picoseconds{0}, shared_bound_);
    }
    if (load_builder_) {
      load_builder_->add_resource(get_ports(nic), port_demands_);
    }
    discard_nic();
  }

  // As finish_nic, without the bounds for the NIC's blocks together.
  void discard_nic() {
    transfers_.clear();
    port_demands_.clear();
    segment_count_ = 0;
  }

  // Call after the last NIC.
  void finish_leaf() {
    add_cut_bounds(
        {is_outgoing_ ? ResourceKind::kLeafUplinks : ResourceKind::kLeafDownlinks, context_.leaf});
    // The two directions of a pod go to different leaf indices, which can run in parallel.
    const std::uint32_t leaf_count = context_.topology->get_pod_leaf_count();
    if (context_.scenario->fabric.has_pods() &&
        context_.leaf % leaf_count == (is_outgoing_ ? 0 : leaf_count - 1)) {
      const std::uint32_t pod = context_.topology->get_pod(context_.leaf);
      list_pod_demands(pod);
      add_cut_bounds({is_outgoing_ ? ResourceKind::kPodUplinks : ResourceKind::kPodDownlinks, pod});
    }
  }

  void merge_step_bound(StepBound& bound) const {
    for (const auto& [traffic_block, block] : blocks_) {
      bound.block.merge(block.bound);
    }
    bound.shared.merge(shared_bound_);
  }

  // Takes only the blocks that have predecessors, or only the others.
  void merge_block_ideals(bool has_predecessors,
                          KeyedTable<std::uint32_t, BlockIdeal>& ideals) const {
    for (const auto& [traffic_block, block] : blocks_) {
      if (context_.plan->get_config(traffic_block).predecessors.empty() != has_predecessors) {
        ideals[traffic_block].merge({block.start, block.bound.duration});
      }
    }
  }

  // `faulty` has had the same writes as this calculator, which has no faults.
  void merge_chain_ideals(const LeafCalculator& faulty,
                          KeyedTable<std::uint32_t, ChainIdeal>& ideals) const {
    for (const auto& [traffic_block, block] : blocks_) {
      ideals[traffic_block].merge(
          {faulty.blocks_.at(traffic_block).bound.duration, block.bound.duration});
    }
  }

 private:
  // One write of the current NIC.
  struct Transfer {
    Demand demand;
    NicId peer;
    std::uint32_t outgoing_index;
  };

  struct Block {
    Picoseconds start = kNever;
    IdealBound bound;
    std::vector<Demand> fabric_demands;  // Of the writes that change leaf, or pod.
  };

  // Appends `demand`, or merges it into the last element if that has the same start.
  static void append_demand(std::vector<Demand>& demands, const Demand& demand) {
    if (!demands.empty() && demands.back().start == demand.start) {
      demands.back().merge(demand);
    } else {
      demands.push_back(demand);
    }
  }

  // Bounds and clears the blocks' `fabric_demands`, which are those of `links`.
  void add_cut_bounds(const Resource& links) {
    demands_.clear();
    for (auto& [traffic_block, block] : blocks_) {
      block.bound = select_bound(block.bound, compute_bound(links, block.fabric_demands));
      demands_.insert(demands_.end(), block.fabric_demands.begin(), block.fabric_demands.end());
      block.fabric_demands.clear();
    }
    shared_bound_.merge(compute_bound(links, demands_));
    if (load_builder_) {
      load_builder_->add_resource(links, demands_);
    }
  }

  // Sets the blocks' `fabric_demands` to those of the core links of `pod`.
  void list_pod_demands(std::uint32_t pod) {
    const std::uint32_t nic_count = context_.topology->get_pod_nic_count();
    std::vector<PlannedWrite> writes;
    for (NicId nic = pod * nic_count; nic < (pod + 1) * nic_count; ++nic) {
      for (const workload::TrafficPlan::Segment& segment : context_.plan->get_segments(nic)) {
        if (context_.plan->get_config(segment.traffic_block).scope == TrafficScope::kPod) {
          continue;
        }
        context_.plan->list_writes(bounds_->get_step(), segment, direction_, writes);
        make_demands(*bounds_, direction_, writes, Picoseconds{0}, demands_);
        for (const Demand& demand : demands_) {
          if (demand.distance == Distance::kFabric) {
            append_demand(blocks_[segment.traffic_block].fabric_demands, demand);
          }
        }
      }
    }
  }

  [[nodiscard]] Resource get_ports(NicId nic) const {
    return {is_outgoing_ ? ResourceKind::kNicOutbound : ResourceKind::kNicInbound, nic};
  }

  [[nodiscard]] IdealBound compute_bound(const Resource& resource,
                                         std::vector<Demand>& demands) const {
    return {bounds_->make_timeline(resource).compute_bound(demands).completion, resource.kind,
            resource.index};
  }

  // `port_demands` are those of `transfers`. Bounds below `known_bound` can be skipped.
  void add_nic_bounds(NicId nic, std::span<Transfer> transfers, std::vector<Demand>& port_demands,
                      Picoseconds known_bound, IdealBound& bound) const {
    bound.merge(compute_bound(get_ports(nic), port_demands));
    if (can_connection_exceed(nic, transfers, std::max(known_bound, bound.duration))) {
      add_connection_bounds(nic, transfers, bound);
    }
    if (is_outgoing_ && !context_.scenario->hardware.post_interval.is_zero() &&
        transfers.size() > 1) {
      const Picoseconds duration = compute_post_bound(nic, transfers);
      if (add_saturating(duration, context_.scenario->hardware.post_interval.max) >=
          bound.duration) {
        bound = {std::max(duration, bound.duration), ResourceKind::kPostInterval, nic};
      }
    }
  }

  // Unless its ends have faults of their own, a connection is as fast as the ports of one end. Its
  // bound then exceeds that end's only by a longer path, so few need an evaluation. If the result
  // is true, `transfers` are sorted by peer.
  [[nodiscard]] bool can_connection_exceed(NicId nic, std::span<Transfer> transfers,
                                           Picoseconds bound) const {
    const bool has_own_fault = bounds_->has_port_fault(nic);
    const Distance max_distance = context_.scenario->fabric.get_max_distance();
    if (!has_own_fault &&
        (!is_outgoing_ || std::ranges::all_of(transfers, [&](const Transfer& transfer) {
          return transfer.demand.distance == max_distance;
        }))) {
      return false;
    }
    sort_by_buckets(transfers, [](const Transfer& transfer) { return transfer.peer; });
    // The largest connection at the latest start.
    Demand limit{
        .start = Picoseconds{0}, .forwarding_delay = Picoseconds{0}, .distance = max_distance};
    std::uint64_t wire_size = 0;
    for (std::size_t index = 0; index < transfers.size(); ++index) {
      const Demand& demand = transfers[index].demand;
      const bool is_same_peer = index > 0 && transfers[index - 1].peer == transfers[index].peer;
      wire_size = demand.wire_size + (is_same_peer ? wire_size : 0);
      limit.start = std::max(limit.start, demand.start);
      limit.wire_size = std::max(limit.wire_size, wire_size);
      limit.forwarding_delay = std::max(limit.forwarding_delay, demand.forwarding_delay);
    }
    return has_own_fault ||
           bounds_->make_timeline(get_ports(nic)).compute_bound(limit).completion >= bound;
  }

  // Requires `transfers` sorted by peer.
  void add_connection_bounds(NicId nic, std::span<const Transfer> transfers,
                             IdealBound& bound) const {
    std::vector<Demand> demands;
    for (auto transfer = transfers.begin(); transfer != transfers.end();) {
      const NicId peer = transfer->peer;
      demands.clear();
      for (; transfer != transfers.end() && transfer->peer == peer; ++transfer) {
        append_demand(demands, transfer->demand);
      }
      bound.merge(compute_bound(
          {ResourceKind::kConnection, is_outgoing_ ? nic : peer, is_outgoing_ ? peer : nic},
          demands));
    }
  }

  // The posts are served one at a time. The last one's interval does not count, and any write of
  // the last busy period can be the last.
  [[nodiscard]] Picoseconds compute_post_bound(NicId nic, std::span<Transfer> transfers) const {
    std::ranges::sort(transfers, {}, [](const Transfer& transfer) {
      return std::pair(transfer.demand.start, transfer.outgoing_index);
    });
    Picoseconds idle_time{0};
    Picoseconds max_interval{0};
    Demand last;
    for (const Transfer& transfer : transfers) {
      if (transfer.demand.start > idle_time || last.wire_size == 0) {
        idle_time = transfer.demand.start;
        max_interval = Picoseconds{0};
        last = transfer.demand;
      }
      const Picoseconds interval =
          context_.plan->draw_post_interval(bounds_->get_step(), nic, transfer.outgoing_index);
      idle_time = add_saturating(idle_time, interval);
      max_interval = std::max(max_interval, interval);
      const std::uint64_t min_wire_size = std::min(last.wire_size, transfer.demand.wire_size);
      last.merge(transfer.demand);
      last.wire_size = min_wire_size;
    }
    last.start = add_saturating(idle_time, -max_interval);
    return bounds_->make_timeline(get_ports(nic)).compute_bound(last).completion;
  }

  LeafContext context_;
  const StepBounds* bounds_;
  EdgeDirection direction_;
  bool is_outgoing_;
  std::map<std::uint32_t, Block> blocks_;
  IdealBound shared_bound_;
  std::vector<Demand> demands_;  // Of the current segment.
  std::optional<ResourceLoadBuilder> load_builder_;
  // Of the current NIC.
  std::uint32_t segment_count_ = 0;
  std::vector<Transfer> transfers_;
  std::vector<Demand> port_demands_;
};

}  // namespace

PropagatedBounds::PropagatedBounds(const LeafContext& context, const StepInterval& step_interval)
    : interval(step_interval),
      fault_free(make_step_bounds(context, interval, /*has_faults=*/false)) {
  propagate_dependencies(fault_free);
  if (StepBounds bounds = make_step_bounds(context, interval, /*has_faults=*/true);
      bounds.has_faults()) {
    propagate_dependencies(with_faults.emplace(std::move(bounds)));
  }
}

std::shared_ptr<const PropagatedBounds> PropagatedBoundsCache::get_bounds(
    const LeafContext& context, const StepInterval& interval) const {
  const std::scoped_lock lock(mutex_);
  if (bounds_ == nullptr || bounds_->interval != interval) {
    bounds_ = std::make_shared<const PropagatedBounds>(context, interval);
  }
  return bounds_;
}

IdealBounds compute_leaf_ideal(const LeafContext& context, const PropagatedBounds& bounds,
                               const FirstPostTable& first_posts) {
  const bool has_faults = bounds.with_faults.has_value();
  const StepBounds& faulty_bounds = has_faults ? *bounds.with_faults : bounds.fault_free;
  IdealBounds result;
  StepBound fault_free_bound;
  StepBound faulty_bound;
  std::vector<PlannedWrite> writes;
  for (const EdgeDirection direction : {EdgeDirection::kOutgoing, EdgeDirection::kIncoming}) {
    LeafCalculator fault_free(context, bounds.fault_free, direction);
    LeafCalculator faulty(context, faulty_bounds, direction);
    LeafCalculator measured(context, faulty_bounds, direction);  // From `first_posts` on.
    if (has_faults) {
      fault_free.set_load_builder(make_fault_delay_recorder(
          context, bounds.fault_free, faulty_bounds.get_faults(), result.fault_delays));
    }
    for (const NicId nic : context.get_nics()) {
      for (const workload::TrafficPlan::Segment& segment : context.plan->get_segments(nic)) {
        context.plan->list_writes(bounds.interval.step, segment, direction, writes);
        if (writes.empty()) {
          continue;
        }
        faulty.add_segment(nic, writes, Picoseconds{0});
        if (has_faults) {
          fault_free.add_segment(nic, writes, Picoseconds{0});
        }
        if (!context.plan->get_config(segment.traffic_block).predecessors.empty()) {
          measured.add_segment(
              nic, writes,
              first_posts.get_value(
                  {nic, segment.traffic_block, direction == EdgeDirection::kOutgoing ? 1U : 0U}));
          measured.discard_nic();
        }
      }
      measured.add_ranks(nic);
      faulty.finish_nic(nic);
      fault_free.finish_nic(nic);
    }
    if (has_faults) {
      fault_free.finish_leaf();
    }
    measured.finish_leaf();
    faulty.finish_leaf();
    (has_faults ? fault_free : faulty).merge_step_bound(fault_free_bound);
    faulty.merge_step_bound(faulty_bound);
    fault_free.merge_chain_ideals(faulty, result.chains);
    faulty.merge_block_ideals(/*has_predecessors=*/false, result.blocks);
    measured.merge_block_ideals(/*has_predecessors=*/true, result.blocks);
  }
  result.fault_free = select_bound(fault_free_bound.block, fault_free_bound.shared);
  result.with_faults = select_bound(faulty_bound.block, faulty_bound.shared);
  result.with_faults.merge(result.fault_free);
  return result;
}

Picoseconds compute_leaf_loads(const LeafContext& context, const StepBounds& bounds,
                               const std::function<void(ResourceLoad)>& handle_load) {
  StepBound bound;
  std::vector<PlannedWrite> writes;
  for (const EdgeDirection direction : {EdgeDirection::kOutgoing, EdgeDirection::kIncoming}) {
    LeafCalculator calculator(context, bounds, direction);
    calculator.set_load_builder({bounds, [](Resource /*resource*/) { return true; }, handle_load});
    for (const NicId nic : context.get_nics()) {
      for (const workload::TrafficPlan::Segment& segment : context.plan->get_segments(nic)) {
        context.plan->list_writes(bounds.get_step(), segment, direction, writes);
        if (!writes.empty()) {
          calculator.add_segment(nic, writes, Picoseconds{0});
        }
      }
      calculator.finish_nic(nic);
    }
    calculator.finish_leaf();
    calculator.merge_step_bound(bound);
  }
  return select_bound(bound.block, bound.shared).duration;
}

std::vector<BusyPeriod> list_busy_periods(const LeafContext& context, const StepInterval& interval,
                                          ResourceKind kind, NicId nic) {
  const StepBounds bounds = make_step_bounds(context, interval, /*has_faults=*/true);
  const bool is_ports = kind == ResourceKind::kNicOutbound || kind == ResourceKind::kNicInbound;
  const EdgeDirection direction =
      kind == ResourceKind::kNicOutbound || kind == ResourceKind::kLeafUplinks
          ? EdgeDirection::kOutgoing
          : EdgeDirection::kIncoming;
  std::vector<PlannedWrite> writes;
  std::vector<Demand> segment_demands;
  std::vector<Demand> demands;
  for (const NicId member : is_ports ? std::span<const NicId>(&nic, 1) : context.get_nics()) {
    for (const workload::TrafficPlan::Segment& segment : context.plan->get_segments(member)) {
      context.plan->list_writes(interval.step, segment, direction, writes);
      make_demands(bounds, direction, writes, Picoseconds{0}, segment_demands);
      std::ranges::copy_if(segment_demands, std::back_inserter(demands), [&](const Demand& demand) {
        return is_ports || demand.distance != Distance::kLeaf;
      });
    }
  }
  ResourceTimeline timeline = bounds.make_timeline({kind, is_ports ? nic : context.leaf});
  timeline.compute_bound(demands);
  std::vector<BusyPeriod> periods;
  periods.reserve(demands.size());
  for (const Demand& demand : demands) {
    periods.push_back({demand.start,
                       add_saturating(timeline.compute_finish_time(demand), -demand.start),
                       demand.wire_size});
  }
  return periods;
}

}  // namespace spray::metrics
