#include "analysis/metrics/critical_path.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <span>

#include "analysis/metrics/chain_index.hpp"
#include "analysis/metrics/chain_recorder.hpp"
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
class PathTracer {
 public:
  PathTracer(const Scenario& scenario, const Topology& topology, const workload::TrafficPlan& plan,
             const ResultChunk& chunk)
      : scenario_(&scenario),
        topology_(&topology),
        plan_(&plan),
        chunk_(&chunk),
        index_(topology, plan, chunk) {}

  CriticalPath trace_path(const WriteRecord& last) && {
    faults_ = select_faults(scenario_->faults, chunk_->start_time, last.completion_time);
    const auto first_fault = std::ranges::find_if(faults_, [&](const Fault* fault) {
      return covers_traffic(*fault, *topology_, *plan_, chunk_->step);
    });
    first_fault_time_ = first_fault == faults_.end() ? kNever : (*first_fault)->start;
    const ChainIdeal& chain = chunk_->chain_ideals.get_value(last.traffic_block);
    fault_budget_ =
        std::max(last.completion_time - chunk_->start_time - chunk_->fault_free_ideal.duration,
                 chain.end_time - chain.fault_free_end_time);
    const PlannedWrite write =
        plan_->get_incoming_write(last.step, last.destination, last.incoming_index);
    std::optional<WriteEvent> event = index_.find_event(write, /*is_completion=*/true)
                                          .value_or(WriteEvent{write,
                                                               {last.destination,
                                                                last.incoming_index,
                                                                last.post_time,
                                                                last.delivery_time,
                                                                last.completion_time,
                                                                {}},
                                                               /*is_completion=*/true});
    while (event.has_value()) {
      event = add_write(*event);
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

  // Accounts for the time up to `event` from the event that its write waited for last, and returns
  // that one.
  std::optional<WriteEvent> add_write(const WriteEvent& event) {
    const PlannedWrite& write = event.write;
    if (path_.blocks.empty() || path_.blocks.back().traffic_block != write.traffic_block) {
      path_.blocks.push_back({.traffic_block = write.traffic_block, .times = {}});
    }
    ++path_.blocks.back().write_count;
    PathTimes& times = path_.blocks.back().times;

    const std::optional<WriteEvent> predecessor = index_.find_predecessor_event(write);
    const Picoseconds ready_time = predecessor ? predecessor->get_time() : chunk_->start_time;
    const Picoseconds start_time =
        chunk_->start_time + plan_->get_start(write, ready_time - chunk_->start_time);
    if (const auto release = index_.find_release_event(write);
        release && release->get_observed_time() >= start_time) {
      add_transfer(event, release->get_observed_time());
      times.latency += release->transit_time;
      return release;
    }
    add_transfer(event, start_time);
    const Picoseconds compute_time =
        plan_->draw_compute_time(chunk_->step, write.source, write.traffic_block);
    times.compute += compute_time;
    times.start_delay += start_time - ready_time - compute_time;
    return predecessor;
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
  [[nodiscard]] std::vector<Load> find_loads(const WriteEvent& event,
                                             Picoseconds release_time) const {
    const PlannedWrite& write = event.write;
    const TrafficBlock& block = plan_->get_config(write.traffic_block);
    Load load{{ResourceKind::kConnection, write.source, write.destination},
              get_wire_size(write.size, scenario_->transport.mtu)};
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
  FaultList faults_;                       // Of the step, by start time.
  Picoseconds first_fault_time_ = kNever;  // Of those that cover a write's path.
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
  if (!has_critical_path(plan) || has_failure || chunk.totals.last_writes.empty()) {
    return {};
  }
  return PathTracer(scenario, topology, plan, chunk)
      .trace_path(chunk.totals.last_writes.front().record);
}

}  // namespace spray::metrics
