#include "analysis/verdicts/incast_tracker.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "analysis/metrics/path_latency.hpp"
#include "analysis/metrics/resource_bound.hpp"
#include "analysis/verdicts/degraded_ports.hpp"
#include "analysis/verdicts/path_outage.hpp"
#include "analysis/verdicts/surviving_ports.hpp"
#include "analysis/verdicts/tail_selection.hpp"

namespace spray::metrics {
namespace {

constexpr Picoseconds kMinStallLimit = std::chrono::milliseconds{1};
// A sender that backs off exponentially can notice the end of an outage as late again.
constexpr int kStallOutageFactor = 2;

bool is_incast(const LeafContext& context, const WriteRecord& write) {
  return context.scenario->traffic[write.traffic_block].pattern == TrafficPattern::kIncast;
}

// When `write` was placed, or failed.
Picoseconds get_placement_end(const WriteRecord& write) {
  return std::min(write.placement_time, write.completion_time);
}

// The union of `intervals`, as disjoint intervals in time order.
std::vector<IncastTracker::Gap> merge_intervals(std::vector<IncastTracker::Gap> intervals) {
  std::ranges::sort(intervals, {}, &IncastTracker::Gap::start);
  std::vector<IncastTracker::Gap> merged;
  for (const IncastTracker::Gap& interval : intervals) {
    if (merged.empty() || interval.start > merged.back().end) {
      merged.push_back(interval);
    } else {
      merged.back().end = std::max(merged.back().end, interval.end);
    }
  }
  return merged;
}

void sort_by_post(std::vector<WriteRecord>& writes) {
  std::ranges::sort(writes, {}, [](const WriteRecord& write) {
    return std::tuple(write.post_time, write.connection, write.message);
  });
}

// The times in which a connection with `gaps` placed nothing while one of `writes` had unplaced
// bytes.
std::vector<IncastTracker::Gap> list_stalls(std::span<const IncastTracker::Gap> gaps,
                                            std::span<const WriteRecord> writes) {
  std::vector<IncastTracker::Gap> open_intervals;
  for (const WriteRecord& write : writes) {
    open_intervals.push_back({write.post_time, write.placement_time});
  }
  std::vector<IncastTracker::Gap> stalls;
  for (const IncastTracker::Gap& interval : merge_intervals(std::move(open_intervals))) {
    for (auto gap = std::ranges::upper_bound(gaps, interval.start, {}, &IncastTracker::Gap::end);
         gap != gaps.end() && gap->start < interval.end; ++gap) {
      stalls.push_back({std::max(gap->start, interval.start), std::min(gap->end, interval.end)});
    }
  }
  return stalls;
}

// Counts the connections that have posted bytes at an instant.
class ActiveConnections {
 public:
  // `writes` are sorted by post time.
  void add_connection(std::span<const WriteRecord> writes) {
    Picoseconds busy_end{0};
    for (const WriteRecord& write : writes) {
      start_times_.push_back(std::max(write.post_time, busy_end));
      busy_end = std::max(busy_end, get_placement_end(write));
      end_times_.push_back(busy_end);
    }
  }

  void sort_times() {
    std::ranges::sort(start_times_);
    std::ranges::sort(end_times_);
    std::ranges::merge(start_times_, end_times_, std::back_inserter(change_times_));
    Picoseconds previous_time{0};
    double share_time = 0.0;
    for (const Picoseconds time : change_times_) {
      share_time += compute_share_time(std::exchange(previous_time, time), time);
      share_times_.push_back(share_time);
    }
  }

  // Requires sort_times.
  [[nodiscard]] std::int64_t count_connections(Picoseconds time) const {
    return (std::ranges::upper_bound(start_times_, time) - start_times_.begin()) -
           (std::ranges::upper_bound(end_times_, time) - end_times_.begin());
  }

  // The constant count that gives a connection the same share of `gap`. Requires sort_times.
  [[nodiscard]] double compute_harmonic_mean(const IncastTracker::Gap& gap) const {
    const double share_time = sum_share_times(gap.end) - sum_share_times(gap.start);
    return share_time > 0.0 ? static_cast<double>(gap.get_duration().count()) / share_time : 0.0;
  }

 private:
  // One connection's picoseconds of an interval in which the count is constant.
  [[nodiscard]] double compute_share_time(Picoseconds start, Picoseconds end) const {
    return static_cast<double>((end - start).count()) /
           std::max(static_cast<double>(count_connections(start)), 1.0);
  }

  // The same from time 0 until `time`.
  [[nodiscard]] double sum_share_times(Picoseconds time) const {
    const auto index = std::ranges::upper_bound(change_times_, time) - change_times_.begin() - 1;
    return share_times_[index] + compute_share_time(change_times_[index], time);
  }

  std::vector<Picoseconds> start_times_;
  std::vector<Picoseconds> end_times_;
  std::vector<Picoseconds> change_times_{Picoseconds{0}};
  std::vector<double> share_times_;  // Until each of `change_times_`.
};

// One connection's writes in one block: the source and the block.
using Flow = std::pair<NicId, std::uint32_t>;

// The least times of one connection under the faults of its own ports and paths.
class ConnectionBound {
 public:
  // The references must outlive the object.
  ConnectionBound(const LeafContext& context, const StepFaults& schedule, const WriteRecord& write)
      : step_start_(schedule.step_start),
        is_local_(is_local_connection(*context.topology, write.source, write.destination)),
        timeline_(*context.scenario, *context.topology, schedule,
                  {ResourceKind::kConnection, write.source, write.destination}) {}

  // From `time` to the completion of `wire_size` bytes that follow those of the earlier calls. 0 if
  // they cannot complete.
  Picoseconds add_bytes(Picoseconds time, std::uint64_t wire_size) {
    const Demand demand{std::max(time - step_start_, busy_end_), wire_size, Picoseconds{0},
                        is_local_};
    busy_end_ = timeline_.compute_finish_time(demand);
    return busy_end_ == kNever ? Picoseconds{0}
                               : step_start_ + timeline_.compute_bound(demand).completion - time;
  }

 private:
  Picoseconds step_start_;
  bool is_local_;
  ResourceTimeline timeline_;
  Picoseconds busy_end_{0};  // Offset in the step.
};

// What no transport can avoid losing to faults on `wire_size` bytes that the connection of `write`
// sends from `time` on.
Picoseconds compute_fault_delay(const LeafContext& context, const StepFaults& schedule,
                                const WriteRecord& write, Picoseconds time,
                                std::uint64_t wire_size) {
  const StepFaults no_faults{{}, schedule.step_start};
  return std::max(ConnectionBound(context, schedule, write).add_bytes(time, wire_size) -
                      ConnectionBound(context, no_faults, write).add_bytes(time, wire_size),
                  Picoseconds{0});
}

// A crash fails writes at once. Any fault that delays or loses packets can cause a timeout, but
// only if no path avoids it for half of the timeout: the sender's backoff can take the other half.
bool has_excused_failure(const LeafContext& context, const FaultList& faults,
                         std::span<const WriteRecord> writes) {
  return std::ranges::any_of(writes, [&](const WriteRecord& write) {
    if (write.outcome == WriteOutcome::kOk) {
      return false;
    }
    FaultList causes = select_write_faults(*context.topology, faults, write);
    std::erase_if(causes, [](const Fault* fault) { return fault->kind == FaultKind::kDuplicate; });
    return std::ranges::count(causes, FaultKind::kCrash, &Fault::kind) != 0 ||
           2 * compute_covered_duration(*context.topology, causes, write) >=
               std::min(context.scenario->transport.timeout,
                        write.completion_time - write.post_time);
  });
}

// Returns the flows that are judged: those that had no failed write.
std::set<Flow> measure_stalls(const LeafContext& context, const StepFaults& schedule,
                              const SurvivingPorts& ports, const IncastTracker::Receiver& receiver,
                              const OutageTable& outages, Totals& totals,
                              LateIncasts& late_incasts) {
  ActiveConnections active_connections;
  for (const auto& [source, connection] : receiver.connections) {
    active_connections.add_connection(connection.writes);
  }
  active_connections.sort_times();
  const double share_size =
      IncastTotals::kStallPacketCount * (context.scenario->transport.mtu + kHeaderSize);
  std::set<Flow> judged_flows;
  for (const auto& [source, connection] : receiver.connections) {
    std::map<std::uint32_t, std::vector<WriteRecord>> writes_by_block;
    for (const WriteRecord& write : connection.writes) {
      if (is_incast(context, write)) {
        writes_by_block[write.traffic_block].push_back(write);
      }
    }
    for (const auto& [block, writes] : writes_by_block) {
      IncastTotals& incast = totals.incasts[block];
      if (std::ranges::any_of(writes, [](const WriteRecord& write) {
            return write.outcome != WriteOutcome::kOk;
          })) {
        // Another block's failure flushes the later writes of the connection.
        ++(has_excused_failure(context, schedule.faults, connection.writes)
               ? incast.excused_failure_count
               : incast.failure_count);
        continue;
      }
      judged_flows.emplace(source, block);
      IncastTracker::Gap gap;
      Picoseconds outage_allowance{0};
      for (const IncastTracker::Gap& stall : list_stalls(connection.gaps, writes)) {
        const Picoseconds outage_duration =
            outages.at(source).sum_durations(stall.start, stall.end);
        incast.max_stall = std::max(incast.max_stall, stall.get_duration() - outage_duration);
        if (stall.get_duration() - kStallOutageFactor * outage_duration >
            gap.get_duration() - outage_allowance) {
          gap = stall;
          outage_allowance = kStallOutageFactor * outage_duration;
        }
      }
      // Other connections can post during the stall.
      const double connection_count =
          std::max(static_cast<double>(active_connections.count_connections(gap.start)),
                   active_connections.compute_harmonic_mean(gap));
      const Picoseconds port_duration =
          ports.compute_finish_time(gap.start, share_size * connection_count) - gap.start;
      const Picoseconds fault_delay = compute_fault_delay(
          context, schedule, writes.front(), gap.start, static_cast<std::uint64_t>(share_size));
      const DurationRatio ratio{
          gap.get_duration(),
          std::max(port_duration, kMinStallLimit) + std::max(fault_delay, outage_allowance),
          source};
      incast.worst_stall.merge(ratio);
      if (ratio.get_ratio() > 1.0) {
        late_incasts[block].stalls.push_back({gap.start, ratio});
      }
    }
  }
  return judged_flows;
}

// How long the ports need for the writes that overlap those of `block` and have a higher priority.
// None counts that is posted after the limit that `fair_tail` and the earlier ones give.
Picoseconds compute_priority_delay(const LeafContext& context, const SurvivingPorts& ports,
                                   std::span<const WriteRecord> writes, std::uint32_t block,
                                   Picoseconds fair_tail) {
  const auto is_high = [&](std::uint32_t index) {
    return context.scenario->traffic[index].priority == transport::Priority::kHigh;
  };
  Picoseconds start_time = kNever;
  Picoseconds last_post_time{0};
  Picoseconds end_time{0};
  for (const WriteRecord& write : writes) {
    if (write.traffic_block == block) {
      start_time = std::min(start_time, write.post_time);
      last_post_time = std::max(last_post_time, write.post_time);
      end_time = std::max(end_time, get_placement_end(write));
    }
  }
  Picoseconds finish_time = start_time;
  for (const WriteRecord& write : writes) {
    if (is_high(write.traffic_block) && !is_high(block) && write.post_time < end_time &&
        get_placement_end(write) > start_time &&
        (write.post_time - last_post_time) / IncastTotals::kMaxTailRatio <=
            fair_tail + finish_time - start_time) {
      finish_time = ports.compute_finish_time(
          finish_time,
          static_cast<double>(get_wire_size(write.size, context.scenario->transport.mtu)));
    }
  }
  return finish_time - start_time;
}

void measure_tails(const LeafContext& context, const StepFaults& schedule,
                   const SurvivingPorts& ports, const IncastTracker::Receiver& receiver,
                   const OutageTable& outages, const std::set<Flow>& judged_flows, Totals& totals,
                   LateIncasts& late_incasts) {
  std::vector<WriteRecord> writes;
  for (const auto& [source, connection] : receiver.connections) {
    std::ranges::copy_if(
        connection.writes, std::back_inserter(writes),
        [](const WriteRecord& write) { return write.first_placement_time != kNever; });
  }
  sort_by_post(writes);
  const auto compute_fair_durations = [&](const SurvivingPorts& shared_ports) {
    // A connection keeps its share in an outage until the receiver notices it, and competes again
    // afterwards. Each of the two bounds some writes.
    std::vector<Picoseconds> durations = shared_ports.compute_fair_durations(writes, {});
    const std::vector<Picoseconds> deferred_durations =
        schedule.faults.empty() ? durations : shared_ports.compute_fair_durations(writes, outages);
    for (std::size_t index = 0; index < writes.size(); ++index) {
      durations[index] = std::max(durations[index], deferred_durations[index]) +
                         compute_mean_round_trip(*context.scenario, writes[index].size);
    }
    return durations;
  };
  const std::vector<Picoseconds> fair_durations = compute_fair_durations(ports);
  // An outage of the receiver's ports must not count twice.
  const std::vector<Picoseconds> fault_free_durations =
      schedule.faults.empty() || writes.empty()
          ? fair_durations
          : compute_fair_durations(
                {context, {}, writes.front().destination, FaultDirection::kDown, schedule.horizon});
  const std::vector<Picoseconds> ack_durations =
      compute_ack_durations(context, schedule, writes, outages);
  const std::vector<Picoseconds> round_trips = compute_min_round_trips(context, schedule, writes);
  struct BlockWrites {
    std::vector<std::size_t> indexes;  // In `writes`.
    std::vector<Picoseconds> fair_durations;
    std::vector<Picoseconds> ack_durations;
  };
  std::map<std::uint32_t, BlockWrites> blocks;
  std::map<NicId, ConnectionBound> connections;
  std::map<Flow, Picoseconds> end_times;
  std::vector<Picoseconds> min_durations;
  for (std::size_t index = 0; index < writes.size(); ++index) {
    const WriteRecord& write = writes[index];
    // A failure ends all open writes of its connection, so no later one waits for these bytes.
    if (write.outcome != WriteOutcome::kOk) {
      min_durations.emplace_back(0);
      continue;
    }
    // A write to the same buffer as an earlier one starts only when that has completed.
    Picoseconds& end_time = end_times[{write.source, write.traffic_block}];
    const bool overlaps =
        context.scenario->traffic[write.traffic_block].overlaps && write.size != 0;
    const Picoseconds start_time = overlaps ? std::max(write.post_time, end_time) : write.post_time;
    end_time = start_time +
               connections.try_emplace(write.source, context, schedule, write)
                   .first->second.add_bytes(
                       start_time, get_wire_size(write.size, context.scenario->transport.mtu));
    min_durations.push_back(end_time - write.post_time);
    if (judged_flows.contains({write.source, write.traffic_block})) {
      blocks[write.traffic_block].indexes.push_back(index);
      blocks[write.traffic_block].fair_durations.push_back(fair_durations[index]);
      blocks[write.traffic_block].ack_durations.push_back(ack_durations[index]);
    }
  }
  for (const auto& [block, block_writes] : blocks) {
    Picoseconds fair_tail = select_tail(block_writes.fair_durations);
    fair_tail += compute_priority_delay(context, ports, writes, block, fair_tail);
    const Picoseconds ack_tail = select_tail(block_writes.ack_durations);
    // Each write has its own allowance, so that one sender's faults excuse no other sender.
    std::vector<DurationRatio> ratios;
    for (const std::size_t index : block_writes.indexes) {
      const WriteRecord& write = writes[index];
      const Picoseconds outage_delay = outages.at(write.source)
                                           .compute_delay(write, fault_free_durations[index],
                                                          IncastTotals::kMaxTailRatio * fair_tail);
      const Picoseconds duration_with_faults =
          std::max({fair_durations[index], min_durations[index],
                    fault_free_durations[index] + outage_delay});
      const Picoseconds reference = std::max(
          {fair_tail + duration_with_faults - fair_durations[index], ack_tail, round_trips[index]});
      ratios.push_back({write.completion_time - write.post_time, reference, write.step});
    }
    const DurationRatio tail = select_tail_ratio(ratios);
    totals.incasts[block].worst_tail.merge(tail);
    if (tail.get_ratio() > IncastTotals::kMaxTailRatio || late_incasts.contains(block)) {
      late_incasts[block].ratios = std::move(ratios);
    }
  }
}

}  // namespace

IncastTracker::IncastTracker(const LeafContext& context) : context_(context) {
  for (const TrafficBlock& block : context.scenario->traffic) {
    if (block.pattern == TrafficPattern::kIncast &&
        context.topology->get_location(block.receiver).leaf == context.leaf) {
      receivers_.try_emplace(block.receiver);
    }
  }
}

void IncastTracker::record_placement(const transport::PacketHeader& header, Picoseconds time) {
  Receiver& receiver = receivers_[header.destination];
  Connection& connection = receiver.connections[header.source];
  const Gap gap{std::exchange(connection.last_placement_time, time), time};
  // The immediate of a scenario's write is its incoming index.
  const bool is_first_placement = !receiver.started_writes.contains(header.data.immediate);
  if (is_first_placement) {
    receiver.started_writes.insert(header.data.immediate);
  }
  const bool is_kept = is_first_placement || gap.get_duration() > kMinStallLimit;
  if (is_kept || !connection.can_replace_last_gap) {
    connection.gaps.push_back(gap);
    connection.can_replace_last_gap = !is_kept;
  } else if (gap.get_duration() > connection.gaps.back().get_duration()) {
    connection.gaps.back() = gap;
  }
}

void IncastTracker::add_transfer_times(KeyedTable<std::uint32_t, TransferTime>& times) const {
  std::map<std::uint32_t, std::vector<Gap>> open_intervals;
  for (const auto& [nic, receiver] : receivers_) {
    for (const auto& [source, connection] : receiver.connections) {
      for (const WriteRecord& write : connection.writes) {
        if (is_incast(context_, write) && write.outcome == WriteOutcome::kOk) {
          open_intervals[write.traffic_block].push_back({write.post_time, write.completion_time});
        }
      }
    }
  }
  for (auto& [block, intervals] : open_intervals) {
    Picoseconds duration{0};
    for (const Gap& interval : merge_intervals(std::move(intervals))) {
      duration += interval.get_duration();
    }
    times[block].merge({.max_nic_duration = duration, .rings = {}});
  }
}

LateIncasts IncastTracker::end_step(Picoseconds start_time, Picoseconds next_start_time,
                                    Totals& totals) {
  LateIncasts late_incasts;
  if (receivers_.empty()) {
    return late_incasts;
  }
  const StepFaults schedule{select_faults(context_.scenario->faults, start_time, next_start_time),
                            start_time, next_start_time};
  for (auto& [nic, receiver] : receivers_) {
    const SurvivingPorts ports(context_, schedule.faults, nic, FaultDirection::kDown,
                               next_start_time);
    OutageTable outages;
    for (auto& [source, connection] : receiver.connections) {
      std::erase_if(connection.writes,
                    [](const WriteRecord& write) { return write.post_time == kNever; });
      sort_by_post(connection.writes);
      if (!connection.writes.empty()) {
        outages.try_emplace(source, *context_.topology, schedule.faults, connection.writes);
      }
    }
    const std::set<Flow> judged_flows =
        measure_stalls(context_, schedule, ports, receiver, outages, totals, late_incasts);
    measure_tails(context_, schedule, ports, receiver, outages, judged_flows, totals, late_incasts);
    receiver = {};
  }
  return late_incasts;
}

}  // namespace spray::metrics
