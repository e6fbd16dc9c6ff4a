#include "metrics/incast_tracker.hpp"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "metrics/failure_period.hpp"
#include "metrics/inbound_ports.hpp"
#include "metrics/resource_bound.hpp"

namespace spray::metrics {
namespace {

constexpr Picoseconds kMinStallLimit = std::chrono::milliseconds{1};
constexpr double kStallPacketCount = 40;

bool is_incast(const LeafContext& context, const WriteRecord& write) {
  return context.scenario->traffic[write.traffic_block].pattern == TrafficPattern::kIncast;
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

// The longest time in which `connection` had posted bytes and placed none. Its writes must be
// sorted.
IncastTracker::Gap find_longest_stall(const IncastTracker::Connection& connection) {
  IncastTracker::Gap stall = connection.longest_gap;
  auto oldest_open_write = connection.writes.begin();
  for (IncastTracker::Gap gap : connection.leading_gaps) {
    oldest_open_write =
        std::find_if(oldest_open_write, connection.writes.end(), [&](const WriteRecord& write) {
          return std::min(write.placement_time, write.completion_time) > gap.start;
        });
    if (oldest_open_write == connection.writes.end()) {
      break;
    }
    gap.start = std::max(gap.start, oldest_open_write->post_time);
    stall = gap.get_duration() > stall.get_duration() ? gap : stall;
  }
  return stall;
}

// Counts the connections that have posted bytes at an instant.
class ActiveConnections {
 public:
  // `writes` are sorted by post time.
  void add_connection(std::span<const WriteRecord> writes) {
    Picoseconds busy_end{0};
    for (const WriteRecord& write : writes) {
      start_times_.push_back(std::max(write.post_time, busy_end));
      busy_end = std::max(busy_end, std::min(write.placement_time, write.completion_time));
      end_times_.push_back(busy_end);
    }
  }

  void sort_times() {
    std::ranges::sort(start_times_);
    std::ranges::sort(end_times_);
  }

  // Requires sort_times.
  [[nodiscard]] std::int64_t count_connections(Picoseconds time) const {
    return (std::ranges::upper_bound(start_times_, time) - start_times_.begin()) -
           (std::ranges::upper_bound(end_times_, time) - end_times_.begin());
  }

 private:
  std::vector<Picoseconds> start_times_;
  std::vector<Picoseconds> end_times_;
};

// Whether a fault left the connection without a path during some of `stall`.
bool has_outage(const LeafContext& context, const FaultList& faults, const WriteRecord& write,
                const IncastTracker::Gap& stall) {
  return std::ranges::any_of(faults, [&](const Fault* fault) {
    const bool stops_packets = fault->kind == FaultKind::kDown || fault->kind == FaultKind::kFlap ||
                               fault->target == FaultTarget::kHost;
    return stops_packets && !has_other_path(*fault, context.scenario->fabric) &&
           fault->start < stall.end && fault->end > stall.start &&
           covers_connection(*fault, *context.topology, write.source, write.destination);
  });
}

void measure_stalls(const LeafContext& context, const FaultList& faults, const InboundPorts& ports,
                    IncastTracker::Receiver& receiver, Totals& totals) {
  ActiveConnections active_connections;
  for (auto& [source, connection] : receiver.connections) {
    sort_by_post(connection.writes);
    active_connections.add_connection(connection.writes);
  }
  active_connections.sort_times();
  const double share_size = kStallPacketCount * (context.scenario->transport.mtu + kHeaderSize);
  for (const auto& [source, connection] : receiver.connections) {
    const IncastTracker::Gap gap = find_longest_stall(connection);
    if (connection.writes.empty() || has_outage(context, faults, connection.writes.front(), gap)) {
      continue;
    }
    const Picoseconds share_end = ports.compute_finish_time(
        gap.start,
        share_size * static_cast<double>(active_connections.count_connections(gap.start)));
    const IncastTotals stall{
        .max_stall = gap.get_duration(),
        .worst_stall = {gap.get_duration(), std::max(share_end - gap.start, kMinStallLimit),
                        source},
        .worst_tail = {}};
    for (const WriteRecord& write : connection.writes) {
      if (context.scenario->traffic[write.traffic_block].pattern == TrafficPattern::kIncast) {
        totals.incasts[write.traffic_block].merge(stall);
      }
    }
  }
}

Picoseconds select_tail_duration(std::vector<Picoseconds>& durations) {
  const auto tail = durations.begin() + (std::ssize(durations) * 99 + 99) / 100 - 1;
  std::ranges::nth_element(durations, tail);
  return *tail;
}

// How long the ports need for the writes that overlap those of `block` and have a higher priority.
Picoseconds compute_priority_delay(const LeafContext& context, const InboundPorts& ports,
                                   std::span<const WriteRecord> writes, std::uint32_t block) {
  const auto is_high = [&](std::uint32_t index) {
    return context.scenario->traffic[index].priority == transport::Priority::kHigh;
  };
  Picoseconds start_time = kNever;
  Picoseconds end_time{0};
  for (const WriteRecord& write : writes) {
    if (write.traffic_block == block) {
      start_time = std::min(start_time, write.post_time);
      end_time = std::max(end_time, write.placement_time);
    }
  }
  double size = 0.0;
  for (const WriteRecord& write : writes) {
    if (is_high(write.traffic_block) && !is_high(block) && write.post_time < end_time &&
        write.placement_time > start_time) {
      size += static_cast<double>(get_wire_size(write.size, context.scenario->transport.mtu));
    }
  }
  return ports.compute_finish_time(start_time, size) - start_time;
}

void measure_tails(const LeafContext& context, const InboundPorts& ports,
                   const IncastTracker::Receiver& receiver, Totals& totals) {
  std::vector<WriteRecord> writes;
  for (const auto& [source, connection] : receiver.connections) {
    std::ranges::copy_if(
        connection.writes, std::back_inserter(writes),
        [](const WriteRecord& write) { return write.outcome == WriteOutcome::kOk; });
  }
  sort_by_post(writes);
  const std::vector<Picoseconds> fair_durations = ports.compute_fair_durations(writes);
  struct Durations {
    std::vector<Picoseconds> measured;
    std::vector<Picoseconds> fair;
  };
  std::map<std::uint32_t, Durations> blocks;
  for (std::size_t index = 0; index < writes.size(); ++index) {
    const WriteRecord& write = writes[index];
    if (context.scenario->traffic[write.traffic_block].pattern == TrafficPattern::kIncast) {
      blocks[write.traffic_block].measured.push_back(write.completion_time - write.post_time);
      blocks[write.traffic_block].fair.push_back(fair_durations[index]);
    }
  }
  for (auto& [block, durations] : blocks) {
    totals.incasts[block].worst_tail.merge(
        {select_tail_duration(durations.measured),
         select_tail_duration(durations.fair) +
             compute_priority_delay(context, ports, writes, block) +
             context.scenario->fabric.get_unloaded_round_trip(),
         writes.front().step});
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
  if (!receiver.started_writes.contains(header.data.immediate)) {
    receiver.started_writes.insert(header.data.immediate);
    connection.leading_gaps.push_back(gap);
  } else if (gap.get_duration() > connection.longest_gap.get_duration()) {
    connection.longest_gap = gap;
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

void IncastTracker::end_step(Picoseconds start_time, Picoseconds next_start_time, Totals& totals) {
  if (receivers_.empty()) {
    return;
  }
  const FaultList faults = select_faults(context_.scenario->faults, start_time, next_start_time);
  for (auto& [nic, receiver] : receivers_) {
    const InboundPorts ports(context_, faults, nic, next_start_time);
    measure_stalls(context_, faults, ports, receiver, totals);
    measure_tails(context_, ports, receiver, totals);
    receiver = {};
  }
}

}  // namespace spray::metrics
