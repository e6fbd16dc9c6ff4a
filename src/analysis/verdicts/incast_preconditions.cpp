#include "analysis/verdicts/incast_preconditions.hpp"

#include <algorithm>
#include <bit>
#include <optional>
#include <set>

#include "analysis/metrics/path_latency.hpp"
#include "analysis/verdicts/fault_index.hpp"

namespace spray::metrics {
namespace {

using Obstacle = IncastStep::Obstacle;

// Looks for a cause, other than the transport, of one incast's miss in one step.
class ObstacleFinder {
 public:
  ObstacleFinder(const LeafContext& context, const ResultChunk& chunk, std::uint32_t block)
      : context_(context),
        chunk_(&chunk),
        block_(&context.scenario->traffic[block]),
        incast_(&chunk.totals.incasts.at(block).worst_step) {
    for (std::uint32_t index = 0; index < context.plan->get_incoming_count(block_->receiver);
         ++index) {
      const workload::PlannedWrite write =
          context.plan->get_incoming_write(chunk.step, block_->receiver, index);
      if (can_be_open(write, incast_->end_time)) {
        senders_.insert(write.source);
      }
    }
  }

  // One that covers a path into the receiver while the incast or a write ahead of it is open.
  [[nodiscard]] std::optional<std::uint32_t> find_fault() const {
    const std::vector<Fault>& faults = context_.scenario->faults;
    const FaultIndex index(
        *context_.topology,
        select_faults(faults, incast_->start_time, add_saturating(incast_->end_time, kTick)));
    for (const NicId sender : senders_) {
      for (const Fault* fault : index.select_faults(sender, block_->receiver)) {
        if (covers_connection(*fault, *context_.topology, sender, block_->receiver)) {
          return static_cast<std::uint32_t>(fault - faults.data());
        }
      }
    }
    return std::nullopt;
  }

  // A resource whose other traffic takes so long that the incast is within its limits after it.
  [[nodiscard]] std::optional<IdealBound> find_bottleneck() const {
    const DurationRatio& tail = incast_->tail;
    const DurationRatio& stall = incast_->stall;
    const Picoseconds excess = std::max(tail.duration / IncastStep::kMaxTailRatio - tail.reference,
                                        stall.duration - stall.reference);
    // A write that is posted after the limit has passed cannot be why it passed.
    Picoseconds limit = stall.get_ratio() > 1.0 ? incast_->end_time - incast_->last_post_time
                                                : IncastStep::kMaxTailRatio * tail.reference;
    while (true) {
      const IdealBound load = compute_max_load(incast_->last_post_time + limit);
      if (load.duration >= excess) {
        return load;
      }
      const Picoseconds next_limit = IncastStep::kMaxTailRatio * (tail.reference + load.duration);
      if (next_limit <= limit) {
        return std::nullopt;
      }
      limit = std::max(next_limit, 2 * limit);
    }
  }

 private:
  static constexpr Picoseconds kTick{1};

  // Between the incast's start and `end_time`.
  [[nodiscard]] bool can_be_open(const workload::PlannedWrite& write, Picoseconds end_time) const {
    return context_.plan->is_posted(chunk_->step, write.traffic_block) &&
           chunk_->start_time + write.start <= end_time &&
           chunk_->start_time + chunk_->totals.blocks.get_value(write.traffic_block).slowest_time >=
               incast_->start_time;
  }

  // The wire bytes that `nic` adds to a resource of `kind` until `end_time`, on routes of at least
  // `min_distance`.
  [[nodiscard]] double sum_sizes(ResourceKind kind, NicId nic, Picoseconds end_time,
                                 Distance min_distance = Distance::kLeaf,
                                 bool includes_incast = false) const {
    const Topology& topology = *context_.topology;
    const workload::TrafficPlan& plan = *context_.plan;
    const NicId receiver = block_->receiver;
    const bool is_outgoing = kind == ResourceKind::kNicOutbound ||
                             kind == ResourceKind::kLeafUplinks ||
                             kind == ResourceKind::kPodUplinks;
    double size = 0.0;
    const std::uint32_t count =
        is_outgoing ? plan.get_outgoing_count(nic) : plan.get_incoming_count(nic);
    for (std::uint32_t index = 0; index < count; ++index) {
      const workload::PlannedWrite write = is_outgoing
                                               ? plan.get_outgoing_write(chunk_->step, nic, index)
                                               : plan.get_incoming_write(chunk_->step, nic, index);
      const bool has_precedence =
          kind == ResourceKind::kNicInbound &&
          plan.get_config(write.traffic_block).priority == transport::Priority::kHigh &&
          block_->priority != transport::Priority::kHigh;
      if ((write.destination != receiver || has_precedence || includes_incast) &&
          can_be_open(write, end_time) &&
          topology.get_distance(write.source, write.destination) >= min_distance) {
        size += static_cast<double>(get_wire_size(write.size, context_.scenario->transport.mtu));
      }
    }
    return size;
  }

  // The longest time that a resource on the incast's paths needs for the writes that the
  // fair-share time omits: those to other NICs, and those of a higher priority.
  [[nodiscard]] IdealBound compute_max_load(Picoseconds end_time) const {
    const Topology& topology = *context_.topology;
    const FabricConfig& fabric = topology.get_config();
    const NicId receiver = block_->receiver;
    IdealBound max_load;
    const PlaneMask planes = topology.get_location(receiver).plane_mask;
    const double port_rate = std::popcount(planes) * fabric.link_rate.get_bytes_per_picosecond();
    const auto add_load = [&](ResourceKind kind, std::uint32_t index, double size) {
      max_load.merge({Picoseconds{static_cast<std::int64_t>(size / port_rate)}, kind, index});
    };
    // A cut that is narrower than the receiver's port delays the incast itself.
    const auto add_cut_load = [&](ResourceKind kind, std::uint32_t index, Distance distance) {
      const bool is_pod = distance == Distance::kFabric;
      const double capacity = is_pod ? fabric.get_core_capacity() : fabric.get_uplink_capacity();
      const std::uint32_t leaf_count = is_pod ? topology.get_pod_leaf_count() : 1;
      double size = 0.0;
      for (std::uint32_t leaf = index * leaf_count; leaf < (index + 1) * leaf_count; ++leaf) {
        for (const NicId nic : topology.get_leaf_nics(leaf)) {
          if (topology.get_location(nic).plane_mask == planes) {
            size += sum_sizes(kind, nic, end_time, distance, capacity < 1);
          }
        }
      }
      add_load(kind, index, size / capacity);
    };

    add_load(ResourceKind::kNicInbound, receiver,
             sum_sizes(ResourceKind::kNicInbound, receiver, end_time));
    std::set<std::uint32_t> leaves;
    for (const NicId sender : senders_) {
      add_load(ResourceKind::kNicOutbound, sender,
               sum_sizes(ResourceKind::kNicOutbound, sender, end_time));
      leaves.insert(topology.get_location(sender).leaf);
    }
    const std::uint32_t receiver_leaf = topology.get_location(receiver).leaf;
    leaves.erase(receiver_leaf);
    // With a link for each NIC, a leaf's links limit no NIC.
    if (fabric.has_oversubscribed_leaves() && !leaves.empty()) {
      add_cut_load(ResourceKind::kLeafDownlinks, receiver_leaf, Distance::kPod);
      for (const std::uint32_t leaf : leaves) {
        add_cut_load(ResourceKind::kLeafUplinks, leaf, Distance::kPod);
      }
    }
    std::set<std::uint32_t> pods;
    for (const std::uint32_t leaf : leaves) {
      pods.insert(topology.get_pod(leaf));
    }
    pods.erase(topology.get_pod(receiver_leaf));
    if (!pods.empty()) {
      add_cut_load(ResourceKind::kPodDownlinks, topology.get_pod(receiver_leaf), Distance::kFabric);
      for (const std::uint32_t pod : pods) {
        add_cut_load(ResourceKind::kPodUplinks, pod, Distance::kFabric);
      }
    }
    return max_load;
  }

  LeafContext context_;
  const ResultChunk* chunk_;
  const TrafficBlock* block_;
  const IncastStep* incast_;
  std::set<NicId> senders_;  // Of all writes into the receiver that can be open beside the incast.
};

}  // namespace

void check_incast_preconditions(const LeafContext& context, ResultChunk& chunk) {
  for (auto& [block_index, totals] : chunk.totals.incasts) {
    IncastStep& incast = totals.worst_step;
    if (incast.get_severity() <= 1.0) {
      continue;
    }
    const TrafficBlock& block = context.scenario->traffic[block_index];
    const ObstacleFinder finder(context, chunk, block_index);
    if (const std::optional<std::uint32_t> fault_index = finder.find_fault()) {
      incast.obstacle = Obstacle::kFault;
      incast.fault_index = *fault_index;
    } else if (incast.failed_count != 0) {
      continue;
    } else if (block.overlaps && block.write_count > 1) {
      incast.obstacle = Obstacle::kOverlap;
    } else if (const std::optional<IdealBound> bottleneck = finder.find_bottleneck()) {
      incast.obstacle = Obstacle::kOtherTraffic;
      incast.bottleneck = *bottleneck;
    }
  }
}

}  // namespace spray::metrics
