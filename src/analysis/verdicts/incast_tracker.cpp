#include "analysis/verdicts/incast_tracker.hpp"

#include <algorithm>
#include <bit>
#include <functional>
#include <map>
#include <queue>
#include <span>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "analysis/metrics/path_latency.hpp"
#include "analysis/verdicts/failure_period.hpp"

namespace spray::metrics {
namespace {

using Gap = IncastTracker::Gap;

constexpr Picoseconds kMinStallLimit = std::chrono::milliseconds{1};
constexpr double kStallPacketCount = 40;

bool is_incast(const LeafContext& context, const WriteRecord& write) {
  return context.scenario->traffic[write.traffic_block].pattern == TrafficPattern::kIncast;
}

// The union of `intervals`, as disjoint intervals in time order.
std::vector<Gap> merge_intervals(std::vector<Gap> intervals) {
  std::ranges::sort(intervals, {}, &Gap::start);
  std::vector<Gap> merged;
  for (const Gap& interval : intervals) {
    if (merged.empty() || interval.start > merged.back().end) {
      merged.push_back(interval);
    } else {
      merged.back().end = std::max(merged.back().end, interval.end);
    }
  }
  return merged;
}

Picoseconds select_p99(std::vector<Picoseconds> times) {
  const auto tail = times.begin() + (std::ssize(times) * 99 + 99) / 100 - 1;
  std::ranges::nth_element(times, tail);
  return *tail;
}

// For each of `writes`, which are sorted by post time: the time from its post to its last byte, if
// the connections with posted bytes share `rate` wire bytes per picosecond equally. This is
// processor sharing, whose virtual time is the bytes that an always active connection has got.
std::vector<Picoseconds> compute_fair_durations(std::span<const WriteRecord> writes,
                                                std::uint32_t mtu, double rate) {
  struct Connection {
    double finish_tag = 0.0;  // The virtual time at which its last write ends.
    std::uint32_t open_count = 0;
  };
  using Finish = std::pair<double, std::size_t>;
  std::unordered_map<NicId, Connection> connections;
  std::priority_queue<Finish, std::vector<Finish>, std::greater<>> finishes;
  std::vector<Picoseconds> durations(writes.size());
  Picoseconds time{0};
  double virtual_time = 0.0;
  double active_count = 0.0;
  const auto run_until = [&](Picoseconds deadline) {
    for (; !finishes.empty(); finishes.pop()) {
      const auto [tag, index] = finishes.top();
      const double duration = std::max(tag - virtual_time, 0.0) * active_count / rate;
      if (const auto limit = static_cast<double>((deadline - time).count()); duration > limit) {
        virtual_time += limit * rate / active_count;
        break;
      }
      virtual_time = tag;
      time += Picoseconds{static_cast<std::int64_t>(duration)};
      durations[index] = time - writes[index].post_time;
      active_count -= --connections[writes[index].source].open_count == 0 ? 1 : 0;
    }
    time = deadline;
  };
  for (std::size_t index = 0; index < writes.size(); ++index) {
    run_until(writes[index].post_time);
    Connection& connection = connections[writes[index].source];
    active_count += connection.open_count++ == 0 ? 1 : 0;
    connection.finish_tag = std::max(connection.finish_tag, virtual_time) +
                            static_cast<double>(get_wire_size(writes[index].size, mtu));
    finishes.emplace(connection.finish_tag, index);
  }
  run_until(kNever);
  return durations;
}

// Measures the incasts into one NIC in one step.
class IncastMeter {
 public:
  IncastMeter(const LeafContext& context, NicId nic, const IncastTracker::Receiver& receiver)
      : context_(context),
        receiver_(&receiver),
        rate_(std::popcount(context.topology->get_location(nic).plane_mask) *
              context.scenario->fabric.link_rate.get_bytes_per_picosecond()) {}

  void measure_incasts(Totals& totals) {
    std::vector<Gap> busy_intervals;
    for (const auto& [source, connection] : receiver_->connections) {
      std::vector<Gap> open_intervals;
      for (const WriteRecord& write : connection.writes) {
        if (write.outcome == WriteOutcome::kOk) {
          writes_.push_back(write);
        }
        if (write.post_time != kNever) {
          open_intervals.push_back(
              {write.post_time, std::min(write.placement_time, write.completion_time)});
          busy_intervals.push_back({write.post_time, write.completion_time});
        }
      }
      for (const Gap& interval : merge_intervals(std::move(open_intervals))) {
        connection_starts_.push_back(interval.start);
        connection_ends_.push_back(interval.end);
      }
    }
    std::ranges::sort(connection_starts_);
    std::ranges::sort(connection_ends_);
    for (const auto& [source, connection] : receiver_->connections) {
      measure_connection(source, connection, totals);
    }
    measure_tails(totals);
    busy_intervals = merge_intervals(std::move(busy_intervals));
    for (const auto& [block, first_post_time] : first_post_times_) {
      totals.incasts[block].worst_step.start_time =
          std::ranges::upper_bound(busy_intervals, first_post_time, {}, &Gap::start)[-1].start;
    }
  }

 private:
  // The time for kStallPacketCount packets at an equal share among the connections that have posted
  // bytes at any time of `stall`.
  [[nodiscard]] Picoseconds compute_stall_limit(const Gap& stall) const {
    const std::int64_t count =
        (std::ranges::lower_bound(connection_starts_, stall.end) - connection_starts_.begin()) -
        (std::ranges::upper_bound(connection_ends_, stall.start) - connection_ends_.begin());
    const double size = kStallPacketCount * (context_.scenario->transport.mtu + kHeaderSize) *
                        static_cast<double>(std::min(count, std::ssize(receiver_->connections)));
    return std::max({kMinStallLimit, get_max_recovery_time(context_.scenario->fabric),
                     Picoseconds{static_cast<std::int64_t>(size / rate_)}});
  }

  void measure_connection(NicId source, const IncastTracker::Connection& connection,
                          Totals& totals) {
    std::map<std::uint32_t, std::vector<Gap>> open_intervals;  // By traffic block.
    for (const WriteRecord& write : connection.writes) {
      if (!is_incast(context_, write) || write.post_time == kNever) {
        continue;
      }
      IncastStep& step = totals.incasts[write.traffic_block].worst_step;
      Picoseconds& first_post_time =
          first_post_times_.try_emplace(write.traffic_block, kNever).first->second;
      first_post_time = std::min(first_post_time, write.post_time);
      step.last_post_time = std::max(step.last_post_time, write.post_time);
      step.end_time = std::max(step.end_time, write.completion_time);
      if (write.outcome == WriteOutcome::kOk) {
        open_intervals[write.traffic_block].push_back({write.post_time, write.placement_time});
      } else {
        ++step.failed_count;
      }
    }
    const std::vector<Gap>& gaps = connection.gaps;
    for (auto& [block, intervals] : open_intervals) {
      IncastTotals& incast = totals.incasts[block];
      for (const Gap& interval : merge_intervals(std::move(intervals))) {
        for (auto gap = std::ranges::upper_bound(gaps, interval.start, {}, &Gap::end);
             gap != gaps.end() && gap->start < interval.end; ++gap) {
          const Gap stall{std::max(gap->start, interval.start), std::min(gap->end, interval.end)};
          incast.max_stall = std::max(incast.max_stall, stall.get_duration());
          incast.worst_step.stall.merge({stall.get_duration(), compute_stall_limit(stall), source});
        }
      }
    }
  }

  void measure_tails(Totals& totals) {
    std::ranges::sort(writes_, {}, [](const WriteRecord& write) {
      return std::tuple(write.post_time, write.connection, write.message);
    });
    const std::vector<Picoseconds> fair_durations =
        compute_fair_durations(writes_, context_.scenario->transport.mtu, rate_);
    struct BlockTimes {
      std::vector<Picoseconds> measured;
      std::vector<Picoseconds> fair;
    };
    std::map<std::uint32_t, BlockTimes> blocks;
    for (std::size_t index = 0; index < writes_.size(); ++index) {
      if (const WriteRecord& write = writes_[index]; is_incast(context_, write)) {
        BlockTimes& times = blocks[write.traffic_block];
        times.measured.push_back(write.completion_time - write.post_time);
        times.fair.push_back(fair_durations[index] +
                             compute_mean_round_trip(*context_.scenario, write.size));
      }
    }
    for (auto& [block, times] : blocks) {
      totals.incasts[block].worst_step.tail = {select_p99(std::move(times.measured)),
                                               select_p99(std::move(times.fair)),
                                               writes_.front().step};
    }
  }

  LeafContext context_;
  const IncastTracker::Receiver* receiver_;
  double rate_;                      // Of the receiver's ports, in wire bytes per picosecond.
  std::vector<WriteRecord> writes_;  // The successful ones.
  // Of the intervals in which a connection has posted bytes. Each is sorted.
  std::vector<Picoseconds> connection_starts_;
  std::vector<Picoseconds> connection_ends_;
  std::map<std::uint32_t, Picoseconds> first_post_times_;  // By traffic block.
};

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

void IncastTracker::end_step(Totals& totals) {
  for (auto& [nic, receiver] : receivers_) {
    IncastMeter(context_, nic, receiver).measure_incasts(totals);
    receiver = {};
  }
}

}  // namespace spray::metrics
