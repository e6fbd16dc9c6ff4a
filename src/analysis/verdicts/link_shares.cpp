#include "analysis/verdicts/link_shares.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <queue>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "base/hash.hpp"

namespace spray::metrics {
namespace {

// Bounds the memory of a LinkShares. It holds 128 intervals of 4,096 competitors.
constexpr std::size_t kMaxCachedSegmentCount = std::size_t{1} << 19;

// The longest `resolution` * 2^n within `max_length`, and at least `resolution`.
Picoseconds compute_interval_length(Picoseconds resolution, Picoseconds max_length) {
  const auto ratio = static_cast<std::uint64_t>(std::max(max_length, resolution) / resolution);
  return resolution * static_cast<std::int64_t>(std::bit_floor(ratio));
}

// Of the writes with `needs_duration`.
std::vector<Picoseconds> list_needed_post_times(std::span<const LinkShares::Transfer> writes) {
  std::vector<Picoseconds> post_times;
  for (const LinkShares::Transfer& write : writes) {
    if (write.needs_duration) {
      post_times.push_back(write.post_time);
    }
  }
  return post_times;
}

// From `time` to the nearest of the sorted `post_times`. Past posts count only while there are more
// than `completed_count`.
Picoseconds compute_post_distance(std::span<const Picoseconds> post_times,
                                  std::ptrdiff_t completed_count, Picoseconds time) {
  const auto next = std::ranges::upper_bound(post_times, time);
  const Picoseconds distance = next == post_times.end() ? kNever : *next - time;
  return next - post_times.begin() > completed_count ? std::min(distance, time - *std::prev(next))
                                                     : distance;
}

}  // namespace

void LinkShares::StepFunction::add_interval(Picoseconds start, Picoseconds end, double value) {
  points_.push_back({start, value});
  points_.push_back({end, -value});
}

void LinkShares::StepFunction::accumulate_points() {
  std::ranges::sort(points_, {},
                    [](const Point& point) { return std::pair(point.time, point.value); });
  for (std::size_t index = 1; index < points_.size(); ++index) {
    const Point& previous = points_[index - 1];
    Point& point = points_[index];
    point.integral = previous.integral +
                     previous.value * static_cast<double>((point.time - previous.time).count());
    point.value += previous.value;
  }
}

double LinkShares::StepFunction::compute_integral(Picoseconds time) const {
  const auto next = std::ranges::upper_bound(points_, time, {}, &Point::time);
  if (next == points_.begin()) {
    return 0.0;
  }
  const Point& point = *std::prev(next);
  return next == points_.end()
             ? point.integral
             : point.integral + point.value * static_cast<double>((time - point.time).count());
}

double LinkShares::StepFunction::compute_mean(Picoseconds start, Picoseconds end) const {
  return (compute_integral(end) - compute_integral(start)) /
         static_cast<double>((end - start).count());
}

LinkShares::LinkShares(std::vector<Transfer> transfers, CapacityFunction get_capacity,
                       double max_nic_rate)
    : get_capacity_(std::move(get_capacity)), max_nic_rate_(max_nic_rate) {
  std::ranges::sort(transfers, {}, [](const Transfer& transfer) {
    return std::tuple(transfer.traffic_block, transfer.destination, transfer.source,
                      transfer.post_time, transfer.end_time);
  });
  const Transfer* previous = nullptr;
  Picoseconds busy_end{0};  // Of the connection.
  for (const Transfer& transfer : transfers) {
    const bool is_new = previous == nullptr || previous->traffic_block != transfer.traffic_block ||
                        previous->destination != transfer.destination;
    if (is_new) {
      competitors_.push_back({transfer.group, {}, {}});
    }
    const Picoseconds busy_start = is_new || previous->source != transfer.source
                                       ? transfer.post_time
                                       : std::max(busy_end, transfer.post_time);
    busy_end = std::max(busy_start, transfer.end_time);
    competitors_.back().connection_count.add_interval(busy_start, busy_end, 1.0);
    const Picoseconds duration = std::max(transfer.end_time - transfer.start_time, Picoseconds{1});
    competitors_.back().rate.add_interval(
        transfer.start_time, transfer.start_time + duration,
        transfer.wire_size / static_cast<double>(duration.count()));
    previous = &transfer;
  }
  for (Competitor& competitor : competitors_) {
    competitor.rate.accumulate_points();
    competitor.connection_count.accumulate_points();
  }
}

void LinkShares::DemandCurve::accumulate_segments() {
  std::ranges::sort(segments_, {}, [](const Segment& segment) {
    return std::pair(segment.max_share, segment.connection_count);
  });
  segments_.push_back({HUGE_VAL, 0.0});
  for (std::size_t index = 1; index < segments_.size(); ++index) {
    const Segment& previous = segments_[index - 1];
    segments_[index].fixed_rate =
        previous.fixed_rate + previous.connection_count * previous.max_share;
  }
  for (std::size_t index = segments_.size() - 1; index > 0; --index) {
    segments_[index - 1].connection_count += segments_[index].connection_count;
  }
}

const LinkShares::DemandCurve::Segment& LinkShares::DemandCurve::find_segment(double share) const {
  return *std::ranges::lower_bound(segments_, share, {}, &Segment::max_share);
}

double LinkShares::IntervalLoad::compute_share(std::uint64_t group, double further_count) const {
  using Segment = DemandCurve::Segment;
  const auto group_demand = group_demands.find(group);
  const auto solve_segment = [&](const Segment& total) {
    const Segment excluded = group_demand == group_demands.end()
                                 ? Segment{HUGE_VAL, 0.0}
                                 : group_demand->second.find_segment(total.max_share);
    return (capacity - (total.fixed_rate - excluded.fixed_rate)) /
           (total.connection_count - excluded.connection_count + further_count);
  };
  return solve_segment(*std::ranges::partition_point(
      total_demand.get_segments(),
      [&](const Segment& total) { return solve_segment(total) > total.max_share; }));
}

LinkShares::IntervalLoad LinkShares::compute_load(Picoseconds start, Picoseconds end,
                                                  Picoseconds sample_time, bool has_groups) const {
  IntervalLoad load;
  load.capacity = get_capacity_(sample_time);
  for (const Competitor& competitor : competitors_) {
    const double rate = std::min(competitor.rate.compute_mean(start, end), max_nic_rate_);
    const double count = competitor.connection_count.compute_mean(start, end);
    if (rate > 0.0 && count > 0.0) {
      load.total_demand.add_competitor(rate, count);
      if (has_groups) {
        load.group_demands[competitor.group].add_competitor(rate, count);
      }
    }
  }
  load.total_demand.accumulate_segments();
  for (auto& [group, demand] : load.group_demands) {
    demand.accumulate_segments();
  }
  return load;
}

const LinkShares::IntervalLoad& LinkShares::get_cached_load(Picoseconds start, Picoseconds end,
                                                            Picoseconds resolution) {
  if (const auto entry = cached_loads_.find({start, end}); entry != cached_loads_.end()) {
    return entry->second;
  }
  if (cached_segment_count_ > kMaxCachedSegmentCount) {
    cached_loads_.clear();
    cached_segment_count_ = 0;
  }
  // A fixed offset would sample a flap at one phase if its period divides the interval's length.
  const std::uint64_t sample_index = mix_bits(static_cast<std::uint64_t>(start.count())) %
                                     static_cast<std::uint64_t>((end - start) / resolution);
  const Picoseconds sample_time = start + resolution * static_cast<std::int64_t>(sample_index);
  const IntervalLoad& load = cached_loads_[{start, end}] =
      compute_load(start, end, sample_time, /*has_groups=*/true);
  cached_segment_count_ += load.total_demand.get_segments().size();
  return load;
}

double LinkShares::compute_fair_rate(Picoseconds start, Picoseconds end) const {
  return compute_load(start, end, /*sample_time=*/start, /*has_groups=*/false)
      .compute_share(/*group=*/UINT64_MAX, 1.0);
}

// Processor sharing in virtual time: the bytes that a connection that is always active has got.
std::vector<Picoseconds> LinkShares::compute_fair_durations(std::span<const Transfer> writes,
                                                            Picoseconds origin,
                                                            Picoseconds resolution,
                                                            int interval_divisor) {
  struct Connection {
    double end_tag;  // Of its last open write.
    std::size_t open_count = 0;
  };
  using OpenWrite = std::pair<double, std::size_t>;  // Its end in virtual time, and its index.
  std::priority_queue<OpenWrite, std::vector<OpenWrite>, std::greater<>> open_writes;
  std::unordered_map<NicId, Connection> connections;
  std::vector<Picoseconds> durations(writes.size());
  const IntervalLoad* load = nullptr;
  Picoseconds time{0};
  Picoseconds interval_end{0};
  double virtual_time = 0.0;
  const std::vector<Picoseconds> needed_post_times = list_needed_post_times(writes);
  std::ptrdiff_t completed_count = 0;  // Of the writes with `needs_duration`.
  for (std::size_t next_index = 0; completed_count < std::ssize(needed_post_times);) {
    const Picoseconds post_time =
        next_index < writes.size() ? writes[next_index].post_time : kNever;
    if (open_writes.empty() || time == post_time) {
      time = post_time;
      Connection& connection =
          connections.try_emplace(writes[next_index].source, Connection{virtual_time})
              .first->second;
      connection.end_tag += writes[next_index].wire_size;
      ++connection.open_count;
      open_writes.emplace(connection.end_tag, next_index++);
      continue;
    }
    if (load == nullptr || time >= interval_end) {
      const Picoseconds length = compute_interval_length(
          resolution,
          compute_post_distance(needed_post_times, completed_count, time) / interval_divisor);
      const Picoseconds interval_start = time - (time - origin) % length;
      interval_end = interval_start + length;
      load = &get_cached_load(interval_start, interval_end, resolution);
    }
    const double share =
        load->compute_share(writes.front().group, static_cast<double>(connections.size()));
    const Picoseconds deadline = std::min(post_time, interval_end);
    const double deadline_tag =
        virtual_time + share * static_cast<double>((deadline - time).count());
    const auto [tag, index] = open_writes.top();
    if (tag > deadline_tag) {
      time = deadline;
      virtual_time = deadline_tag;
      continue;
    }
    time = std::min(deadline,
                    time + Picoseconds{static_cast<std::int64_t>((tag - virtual_time) / share)});
    virtual_time = tag;
    durations[index] = time - writes[index].post_time;
    completed_count += writes[index].needs_duration ? 1 : 0;
    open_writes.pop();
    if (--connections.at(writes[index].source).open_count == 0) {
      connections.erase(writes[index].source);
    }
  }
  return durations;
}

}  // namespace spray::metrics
