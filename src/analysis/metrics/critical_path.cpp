#include "analysis/metrics/critical_path.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <span>
#include <variant>

#include "analysis/metrics/chain_index.hpp"
#include "analysis/metrics/chain_recorder.hpp"
#include "analysis/metrics/graph_path.hpp"
#include "analysis/metrics/resource_bound.hpp"
#include "analysis/verdicts/failure_period.hpp"

namespace spray::metrics {
namespace {

using workload::EdgeDirection;
using workload::PlannedWrite;

// Subtracts up to `limit` from `remaining`, and returns what it subtracted.
Picoseconds take_duration(Picoseconds& remaining, Picoseconds limit) {
  const Picoseconds duration = std::clamp(limit, Picoseconds{0}, remaining);
  remaining -= duration;
  return duration;
}

// Walks from the step's last completion back to its start.
class PathTracer final : private GraphPathVisitor {
 public:
  PathTracer(const Scenario& scenario, const Topology& topology, const workload::TrafficPlan& plan,
             const ResultChunk& chunk)
      : scenario_(&scenario),
        topology_(&topology),
        plan_(&plan),
        chunk_(&chunk),
        index_(topology, plan, chunk) {
    for (const LeafRows& rows : chunk.rows) {
      for (const RankRecord& record : rows.ranks) {
        graph_paths_
            .try_emplace(record.traffic_block, plan, index_, chunk.step, record.traffic_block)
            .first->second.add_record(record);
      }
    }
  }

  CriticalPath trace_path() && {
    Cause cause = find_last_event();
    if (std::holds_alternative<std::monostate>(cause)) {
      return {};
    }
    const Picoseconds end_time = get_time(cause);
    faults_ = select_faults(scenario_->faults, chunk_->start_time, end_time);
    const auto first_fault = std::ranges::find_if(faults_, [&](const Fault* fault) {
      return covers_traffic(*fault, *topology_, *plan_, chunk_->step);
    });
    first_fault_time_ = first_fault == faults_.end() ? kNever : (*first_fault)->start;
    const auto* last_rank = std::get_if<RankEnd>(&cause);
    const ChainIdeal& chain = chunk_->chain_ideals.get_value(
        last_rank != nullptr ? last_rank->traffic_block
                             : std::get<WriteEvent>(cause).write.traffic_block);
    fault_budget_ = std::max(end_time - chunk_->start_time - chunk_->fault_free_ideal.duration,
                             chain.end_time - chain.fault_free_end_time);
    while (!std::holds_alternative<std::monostate>(cause)) {
      const auto* event = std::get_if<WriteEvent>(&cause);
      cause = event != nullptr ? add_write(*event) : add_rank(std::get<RankEnd>(cause));
    }
    std::ranges::reverse(path_.blocks);
    for (const auto& [fault_index, duration] : fault_durations_) {
      path_.faults.push_back({duration, fault_index});
    }
    std::ranges::stable_sort(path_.faults, std::greater{}, &FaultDelay::duration);
    return std::move(path_);
  }

 private:
  // The bytes of its block that a write shared a resource with, its own included.
  struct Load {
    Resource resource;
    std::uint64_t wire_size;
  };

  // The end of a rank of a graph.
  struct RankEnd {
    std::uint32_t traffic_block;
    graph::Rank rank;
    Picoseconds time;
  };

  // What something waited for last: the step's start, a write outside the graphs, or a rank.
  using Cause = std::variant<std::monostate, WriteEvent, RankEnd>;

  [[nodiscard]] Picoseconds get_time(const Cause& cause) const {
    if (const auto* event = std::get_if<WriteEvent>(&cause)) {
      return event->get_time();
    }
    const auto* rank = std::get_if<RankEnd>(&cause);
    return rank != nullptr ? rank->time : chunk_->start_time;
  }

  [[nodiscard]] Cause find_last_event() const {
    Cause cause;
    for (const auto& [traffic_block, graph] : chunk_->graphs) {
      if (const IterationTotals& last =
              graph.iterations.at(plan_->get_config(traffic_block).iteration_count - 1);
          last.end >= get_time(cause)) {
        cause = RankEnd{traffic_block, last.last_rank, last.end};
      }
    }
    if (chunk_->totals.last_writes.empty()) {
      return cause;
    }
    // No write of a graph completes after its rank's end.
    const WriteRecord& last = chunk_->totals.last_writes.front().record;
    if (last.completion_time <= get_time(cause)) {
      return cause;
    }
    const PlannedWrite write =
        plan_->get_incoming_write(last.step, last.destination, last.incoming_index);
    const ChainRecord record{last.destination,   last.incoming_index,  last.post_time,
                             last.delivery_time, last.completion_time, {}};
    return index_.find_event(write, /*is_completion=*/true)
        .value_or(WriteEvent{write, record, /*is_completion=*/true});
  }

  // The last event on `nic` of the predecessors of the block.
  Cause find_predecessor_event(std::uint32_t traffic_block, NicId nic) {
    Cause cause;
    if (const std::optional<WriteEvent> event = index_.find_predecessor_event(traffic_block, nic)) {
      cause = *event;
    }
    for (const std::uint32_t predecessor : plan_->get_config(traffic_block).predecessors) {
      const auto* segment = plan_->find_segment(nic, predecessor);
      if (segment != nullptr && chunk_->graphs.contains(predecessor)) {
        const Picoseconds time = graph_paths_.at(predecessor).get_rank_end(segment->member);
        cause = time > get_time(cause) ? RankEnd{predecessor, segment->member, time} : cause;
      }
    }
    return cause;
  }

  void enter_block(std::uint32_t traffic_block) {
    if (path_.blocks.empty() || path_.blocks.back().traffic_block != traffic_block) {
      path_.blocks.push_back({.traffic_block = traffic_block, .times = {}});
    }
  }

  // Divides the `duration` from the end of the current block's predecessors on `nic` to its start.
  void add_start_delay(NicId nic, Picoseconds duration) {
    PathBlock& block = path_.blocks.back();
    const Picoseconds compute_time =
        plan_->draw_compute_time(chunk_->step, nic, block.traffic_block);
    block.times.compute += compute_time;
    block.times.start_delay += duration - compute_time;
  }

  // These two account for the time up to their argument from what it waited for last, and return
  // that.
  Cause add_write(const WriteEvent& event) {
    const PlannedWrite& write = event.write;
    enter_block(write.traffic_block);
    ++path_.blocks.back().write_count;
    const Cause predecessor = find_predecessor_event(write.traffic_block, write.source);
    const Picoseconds ready_time = get_time(predecessor);
    const Picoseconds start_time =
        chunk_->start_time + plan_->get_start(write, ready_time - chunk_->start_time);
    if (const auto release = index_.find_release_event(write);
        release && release->get_observed_time() >= start_time) {
      add_transfer(event, release->get_observed_time());
      path_.blocks.back().times.latency += release->transit_time;
      return *release;
    }
    add_transfer(event, start_time);
    add_start_delay(write.source, start_time - ready_time);
    return predecessor;
  }

  Cause add_rank(const RankEnd& end) {
    enter_block(end.traffic_block);
    GraphPath& graph = graph_paths_.at(end.traffic_block);
    const graph::Rank rank = graph.trace_rank(end.rank, *this);
    const NicId nic = plan_->get_members(end.traffic_block)[rank];
    const Cause predecessor = find_predecessor_event(end.traffic_block, nic);
    const Picoseconds ready_time = get_time(predecessor);
    const Picoseconds start_time =
        chunk_->start_time +
        plan_->get_nic_start(chunk_->step, nic, end.traffic_block, ready_time - chunk_->start_time);
    add_pause(nic, graph.get_rank_start(rank), graph.get_rank_start(rank) - start_time);
    add_start_delay(nic, start_time - ready_time);
    return predecessor;
  }

  void add_compute(Picoseconds duration) override { path_.blocks.back().times.compute += duration; }

  void add_intra_host_transfer(Picoseconds duration) override {
    path_.blocks.back().times.intra_host += duration;
  }

  void add_pause(NicId nic, Picoseconds end_time, Picoseconds duration) override {
    for (std::size_t index = 0; duration.count() != 0 && index < faults_.size(); ++index) {
      if (const Fault& fault = *faults_[index];
          fault.kind == FaultKind::kPause && fault.host == nic / scenario_->fabric.nics_per_host) {
        add_fault_time(&fault - scenario_->faults.data(),
                       std::min(fault.end, end_time) - std::max(fault.start, end_time - duration),
                       duration);
      }
    }
    path_.blocks.back().times.unattributed += duration;
  }

  void add_graph_write(const WriteEvent& event, Picoseconds release_time) override {
    ++path_.blocks.back().write_count;
    add_transfer(event, release_time);
  }

  // Divides the time from `release_time`, when the write could be posted, to `event`.
  void add_transfer(const WriteEvent& event, Picoseconds release_time) {
    const PlannedWrite& write = event.write;
    PathTimes& times = path_.blocks.back().times;
    const Distance distance = topology_->get_distance(write.source, write.destination);
    const std::vector<Load> loads = find_loads(event, release_time);
    const auto compute_end_time = [&](std::span<const Load> bounded_loads, FaultList faults) {
      const StepFaults schedule{std::move(faults), Picoseconds{0}, event.get_time()};
      Picoseconds latest_time = release_time;
      for (const Load& load : bounded_loads) {
        const EndTimes end =
            ResourceTimeline(*scenario_, *topology_, schedule, load.resource)
                .compute_bound(Demand{release_time, load.wire_size, Picoseconds{0}, distance});
        latest_time = std::max(latest_time, event.is_completion ? end.completion : end.delivery);
      }
      return latest_time;
    };
    const Picoseconds ack_latency =
        event.is_completion ? get_ack_latency(*scenario_, distance) : Picoseconds{0};

    Picoseconds remaining = event.get_time() - release_time;
    times.latency += take_duration(
        remaining,
        ack_latency +
            compute_unloaded_delivery_time(*scenario_, *topology_, write.source, write.destination,
                                           write.size) -
            compute_serialization_time(*scenario_, *topology_, write.source, write.size));
    const auto connection_load = std::span(loads).first(1);
    Picoseconds end_time = compute_end_time(loads, {});
    Picoseconds connection_end_time = compute_end_time(connection_load, {});
    times.wire += take_duration(
        remaining, end_time - release_time - get_data_latency(*scenario_, distance) - ack_latency);

    // Each fault is charged what it adds to the bound under the faults that started before it.
    FaultList faults;
    for (const Fault* fault : faults_) {
      if (fault->start < event.get_time() && fault->end > release_time &&
          covers_connection(*fault, *topology_, write.source, write.destination)) {
        faults.push_back(fault);
        const Picoseconds previous_end_time =
            std::exchange(end_time, compute_end_time(loads, faults));
        const Picoseconds previous_connection_end_time =
            std::exchange(connection_end_time, compute_end_time(connection_load, faults));
        const Picoseconds max_duration =
            std::max(fault_budget_, connection_end_time - previous_connection_end_time);
        add_fault_time(fault - scenario_->faults.data(),
                       std::min(end_time - previous_end_time, max_duration), remaining);
      }
    }
    const FaultDelay& delay = event.record.fault_delay;
    add_fault_time(delay.fault_index, delay.duration, remaining);
    times.posting += take_duration(remaining, event.record.post_time - release_time);
    // A fault also acts indirectly and after its end, as by a lost ACK, a lower grant, or traffic
    // that it has delayed or moved.
    (event.get_time() <= first_fault_time_ ? times.queueing : times.unattributed) += remaining;
  }

  // Moves up to `limit` from `remaining` to the fault.
  void add_fault_time(std::uint64_t fault_index, Picoseconds limit, Picoseconds& remaining) {
    const Picoseconds duration = take_duration(remaining, limit);
    fault_budget_ -= duration;
    if (duration.count() != 0) {
      fault_durations_[fault_index] += duration;
      path_.blocks.back().times.faults += duration;
    }
  }

  // The connection's load is the first. Both ends count, since a fault can make the one with fewer
  // bytes the slower.
  [[nodiscard]] std::vector<Load> find_loads(const WriteEvent& event, Picoseconds release_time) {
    const PlannedWrite& write = event.write;
    const TrafficBlock& block = plan_->get_config(write.traffic_block);
    Load load{{ResourceKind::kConnection, write.source, write.destination},
              get_wire_size(write.size, scenario_->transport.mtu)};
    if (block.has_graph()) {
      const auto sum_size = [&](EdgeDirection direction) {
        return graph_paths_.at(write.traffic_block)
            .sum_concurrent_size(*scenario_, *topology_, event, release_time, direction);
      };
      return {load,
              {{ResourceKind::kNicOutbound, write.source}, sum_size(EdgeDirection::kOutgoing)},
              {{ResourceKind::kNicInbound, write.destination}, sum_size(EdgeDirection::kIncoming)}};
    }
    if (block.round_count > 1) {
      // The rounds that a late NIC has already received are released together.
      for (std::uint32_t distance = 1;
           distance <= write.round * block.write_count + write.repetition; ++distance) {
        const PlannedWrite earlier =
            plan_->get_outgoing_write(chunk_->step, write.source, write.outgoing_index - distance);
        const std::optional<WriteEvent> other = index_.find_event(earlier, /*is_completion=*/false);
        if (!other || other->record.post_time < release_time) {
          break;
        }
        load.wire_size += get_wire_size(earlier.size, scenario_->transport.mtu);
      }
    } else if (block.window != 0) {
      const auto& segment = plan_->get_segment(write.source, write.traffic_block);
      load.wire_size *= std::min(block.window, segment.outgoing_end - segment.outgoing_begin);
    } else if (block.trigger_count == 0) {
      return {load, sum_port_load(write, EdgeDirection::kOutgoing),
              sum_port_load(write, EdgeDirection::kIncoming)};
    }
    return {load};
  }

  // The block's writes at one end of `write`. Of a list, only those that start no earlier.
  [[nodiscard]] Load sum_port_load(const PlannedWrite& write, EdgeDirection direction) const {
    const bool is_outgoing = direction == EdgeDirection::kOutgoing;
    const NicId nic = is_outgoing ? write.source : write.destination;
    const bool is_list = plan_->get_config(write.traffic_block).pattern == TrafficPattern::kList;
    std::vector<PlannedWrite> writes;
    plan_->list_writes(chunk_->step, plan_->get_segment(nic, write.traffic_block), direction,
                       writes);
    Load load{{is_outgoing ? ResourceKind::kNicOutbound : ResourceKind::kNicInbound, nic}, 0};
    for (const PlannedWrite& other : writes) {
      if (!is_list || other.start >= write.start) {
        load.wire_size += get_wire_size(other.size, scenario_->transport.mtu);
      }
    }
    return load;
  }

  const Scenario* scenario_;
  const Topology* topology_;
  const workload::TrafficPlan* plan_;
  const ResultChunk* chunk_;
  ChainIndex index_;
  std::map<std::uint32_t, GraphPath> graph_paths_;  // By traffic block.
  FaultList faults_;                                // Of the step, by start time.
  Picoseconds first_fault_time_ = kNever;           // Of those that cover a write's path.
  // What the step took beyond its fault-free ideal time, or what faults add to the bound of its
  // last block if that is more, less the charges so far. It limits those for the other bytes of a
  // write's ends, which may have arrived earlier or waited elsewhere.
  Picoseconds fault_budget_{0};
  CriticalPath path_;
  std::map<std::uint64_t, Picoseconds> fault_durations_;
};

}  // namespace

CriticalPath trace_critical_path(const Scenario& scenario, const Topology& topology,
                                 const workload::TrafficPlan& plan, const ResultChunk& chunk) {
  const bool has_failure = std::ranges::any_of(chunk.totals.blocks, [](const auto& block) {
    return block.second.get_ok_count() != block.second.get_write_count();
  });
  if (!has_critical_path(plan) || has_failure) {
    return {};
  }
  return PathTracer(scenario, topology, plan, chunk).trace_path();
}

}  // namespace spray::metrics
