#include "metrics/ideal_time.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "metrics/resource_bound.hpp"

namespace spray::metrics {
namespace {

using workload::PlannedWrite;

// Appends `demand`, or adds it to the last element if only their sizes differ.
void append_demand(std::vector<Demand>& demands, const Demand& demand) {
  if (!demands.empty() && demands.back().start == demand.start &&
      demands.back().round_trip == demand.round_trip) {
    demands.back().wire_size += demand.wire_size;
  } else {
    demands.push_back(demand);
  }
}

class IdealCalculator {
 public:
  IdealCalculator(const LeafContext& context, const StepInterval& interval)
      : context_(context),
        step_(interval.step),
        schedule_{
            select_faults(context.scenario->faults, interval.start_time, interval.next_start_time),
            interval.start_time, interval.next_start_time},
        remote_round_trip_(metrics::get_round_trip(context.scenario->fabric, false)),
        local_round_trip_(metrics::get_round_trip(context.scenario->fabric, true)) {}

  [[nodiscard]] const IdealBounds& get_bounds() const { return bounds_; }

  // Loads the writes of `nic` in one direction, and adds those that change leaf to the leaf's.
  void load_writes(NicId nic, bool is_outbound) {
    const workload::TrafficPlan& plan = *context_.plan;
    const std::uint32_t write_count =
        is_outbound ? plan.get_outgoing_count(nic) : plan.get_incoming_count(nic);
    peer_demands_.clear();
    ring_heads_.clear();
    for (std::uint32_t index = 0; index < write_count; ++index) {
      const PlannedWrite write = is_outbound ? plan.get_outgoing_write(step_, nic, index)
                                             : plan.get_incoming_write(step_, nic, index);
      // The earlier rounds may have taken the shortest path; compute_ring_bound follows the real
      // ones.
      const Picoseconds round_start =
          get_block(write).start + write.round * (local_round_trip_ / 2);
      const Demand demand{std::max(write.start, round_start), get_round_trip(write),
                          get_wire_size(write)};
      peer_demands_.emplace_back(is_outbound ? write.destination : write.source, demand);
      if (demand.round_trip == remote_round_trip_) {
        append_demand(leaf_demands_, demand);
      }
      if (is_outbound && write.round == 0 && write.repetition == 0 &&
          get_block(write).round_count > 1) {
        ring_heads_.push_back(write);
      }
    }
  }

  void add_port_bound(NicId nic, bool is_outbound) {
    demands_.clear();
    for (const auto& [peer, demand] : peer_demands_) {
      append_demand(demands_, demand);
    }
    add_bound({get_port_kind(is_outbound), nic}, demands_);
  }

  // Unless both ends have faults of their own, a connection is as fast as the ports of one end. Its
  // bound then exceeds that end's only by a longer round trip, so few need an evaluation.
  void add_connection_bounds(NicId nic, bool is_outbound) {
    const bool has_own_fault =
        std::any_of(schedule_.faults.begin(), schedule_.faults.end(), [&](const Fault* fault) {
          return fault->target != FaultTarget::kPlane &&
                 get_covered_ports(*fault, *context_.topology, nic) != 0;
        });
    const bool has_local_write = std::any_of(
        peer_demands_.begin(), peer_demands_.end(),
        [&](const auto& entry) { return entry.second.round_trip == local_round_trip_; });
    if (!has_own_fault && !has_local_write) {
      return;
    }
    std::sort(peer_demands_.begin(), peer_demands_.end());
    if (!has_own_fault && !can_connection_raise_bounds({get_port_kind(is_outbound), nic})) {
      return;
    }
    for (auto entry = peer_demands_.begin(); entry != peer_demands_.end();) {
      const NicId peer = entry->first;
      demands_.clear();
      for (; entry != peer_demands_.end() && entry->first == peer; ++entry) {
        append_demand(demands_, entry->second);
      }
      add_bound({ResourceKind::kConnection, is_outbound ? nic : peer, is_outbound ? peer : nic},
                demands_);
    }
  }

  void add_ring_bounds() {
    for (const PlannedWrite& head : ring_heads_) {
      bounds_.merge({compute_ring_bound(head, schedule_), compute_ring_bound(head, no_faults_)});
    }
  }

  void add_leaf_bound(bool is_outbound) {
    add_bound(
        {is_outbound ? ResourceKind::kLeafUplinks : ResourceKind::kLeafDownlinks, context_.leaf},
        leaf_demands_);
    leaf_demands_.clear();
  }

 private:
  static ResourceKind get_port_kind(bool is_outbound) {
    return is_outbound ? ResourceKind::kNicOutbound : ResourceKind::kNicInbound;
  }

  [[nodiscard]] const TrafficBlock& get_block(const PlannedWrite& write) const {
    return context_.scenario->traffic[write.traffic_block];
  }

  [[nodiscard]] Picoseconds get_round_trip(const PlannedWrite& write) const {
    const bool is_local = context_.topology->get_location(write.source).leaf ==
                          context_.topology->get_location(write.destination).leaf;
    return is_local ? local_round_trip_ : remote_round_trip_;
  }

  [[nodiscard]] std::uint64_t get_wire_size(const PlannedWrite& write) const {
    return metrics::get_wire_size(write.size, context_.scenario->transport.mtu);
  }

  // Follows the data of a ring from `write` through every round.
  [[nodiscard]] IdealBound compute_ring_bound(PlannedWrite write,
                                              const StepFaults& schedule) const {
    const TrafficBlock& block = get_block(write);
    IdealBound bound{Picoseconds{0}, ResourceKind::kRingChain, write.source};
    while (true) {
      std::uint64_t wire_size = get_wire_size(write);
      for (std::uint32_t repetition = 1; repetition < block.write_count; ++repetition) {
        wire_size += get_wire_size(context_.plan->get_outgoing_write(
            step_, write.source, write.outgoing_index + repetition));
      }
      ResourceTimeline connection(*context_.topology, schedule,
                                  {ResourceKind::kConnection, write.source, write.destination});
      bound.duration =
          connection.compute_finish_time(std::max(bound.duration, write.start), wire_size);
      if (bound.duration == kNever) {
        return bound;
      }
      if (write.round + 1 == block.round_count) {
        bound.duration += get_round_trip(write);
        return bound;
      }
      bound.duration += get_round_trip(write) / 2;
      write = context_.plan->get_next_round_write(step_, write);
    }
  }

  // Tests the largest connection at the latest start. Requires peer_demands_ sorted by peer.
  [[nodiscard]] bool can_connection_raise_bounds(const Resource& ports) const {
    Demand largest{Picoseconds{0}, remote_round_trip_, 0};
    std::uint64_t wire_size = 0;
    for (std::size_t index = 0; index < peer_demands_.size(); ++index) {
      const auto& [peer, demand] = peer_demands_[index];
      wire_size =
          demand.wire_size + (index > 0 && peer_demands_[index - 1].first == peer ? wire_size : 0);
      largest.start = std::max(largest.start, demand.start);
      largest.wire_size = std::max(largest.wire_size, wire_size);
    }
    const IdealBounds limits = compute_bounds(ports, {&largest, 1});
    return limits.fault_free.duration >= bounds_.fault_free.duration ||
           limits.with_faults.duration >= bounds_.with_faults.duration;
  }

  [[nodiscard]] IdealBounds compute_bounds(const Resource& resource,
                                           std::span<const Demand> demands) const {
    const IdealBound bound{
        ResourceTimeline(*context_.topology, no_faults_, resource).compute_bound(demands),
        resource.kind, resource.index};
    IdealBounds bounds{bound, bound};
    ResourceTimeline timeline(*context_.topology, schedule_, resource);
    if (timeline.has_faults()) {
      bounds.with_faults.duration = std::max(bound.duration, timeline.compute_bound(demands));
    }
    return bounds;
  }

  void add_bound(const Resource& resource, std::vector<Demand>& demands) {
    if (!demands.empty()) {
      std::sort(demands.begin(), demands.end());
      bounds_.merge(compute_bounds(resource, demands));
    }
  }

  LeafContext context_;
  std::uint32_t step_;
  StepFaults schedule_;
  StepFaults no_faults_;
  Picoseconds remote_round_trip_;
  Picoseconds local_round_trip_;
  IdealBounds bounds_;
  std::vector<std::pair<NicId, Demand>> peer_demands_;
  std::vector<PlannedWrite> ring_heads_;
  std::vector<Demand> demands_;
  std::vector<Demand> leaf_demands_;
};

}  // namespace

IdealBounds compute_leaf_ideal(const LeafContext& context, const StepInterval& interval) {
  IdealCalculator calculator(context, interval);
  for (const bool is_outbound : {true, false}) {
    for (const NicId nic : context.get_nics()) {
      calculator.load_writes(nic, is_outbound);
      calculator.add_port_bound(nic, is_outbound);
      calculator.add_connection_bounds(nic, is_outbound);
      calculator.add_ring_bounds();
    }
    calculator.add_leaf_bound(is_outbound);
  }
  return calculator.get_bounds();
}

IdealBound compute_resource_bound(const LeafContext& context, const StepInterval& interval,
                                  ResourceKind kind, NicId nic) {
  IdealCalculator calculator(context, interval);
  const bool is_outbound = kind == ResourceKind::kNicOutbound || kind == ResourceKind::kLeafUplinks;
  if (kind == ResourceKind::kNicOutbound || kind == ResourceKind::kNicInbound) {
    calculator.load_writes(nic, is_outbound);
    calculator.add_port_bound(nic, is_outbound);
  } else {
    for (const NicId leaf_nic : context.get_nics()) {
      calculator.load_writes(leaf_nic, is_outbound);
    }
    calculator.add_leaf_bound(is_outbound);
  }
  return calculator.get_bounds().with_faults;
}

}  // namespace spray::metrics
