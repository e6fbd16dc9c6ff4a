#include "metrics/link_shares.hpp"

#include <algorithm>
#include <queue>
#include <tuple>
#include <unordered_map>
#include <utility>

namespace spray::metrics {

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
      competitors_.push_back({transfer.traffic_block, {}, {}});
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

std::function<double(double)> LinkShares::make_share_function(std::uint64_t excluded_block,
                                                              Picoseconds start,
                                                              Picoseconds end) const {
  // Up to `max_share`, the further connections share `capacity` with `connection_count` others.
  struct Level {
    double max_share;
    double connection_count;
    double capacity = 0.0;
  };
  std::vector<Level> levels;
  double remaining_count = 0.0;
  for (const Competitor& competitor : competitors_) {
    const double rate = std::min(competitor.rate.compute_mean(start, end), max_nic_rate_);
    const double count = competitor.connection_count.compute_mean(start, end);
    if (competitor.traffic_block != excluded_block && rate > 0.0 && count > 0.0) {
      levels.push_back({rate / count, count});
      remaining_count += count;
    }
  }
  std::ranges::sort(levels, {}, [](const Level& level) {
    return std::pair(level.max_share, level.connection_count);
  });
  double remaining_capacity = get_capacity_(start);
  for (Level& level : levels) {
    const double count = std::exchange(level.connection_count, remaining_count);
    level.capacity = remaining_capacity;
    remaining_count -= count;
    remaining_capacity -= count * level.max_share;
  }
  return [levels = std::move(levels), remaining_capacity](double further_count) {
    const auto compute_share = [&](const Level& level) {
      return level.capacity / (level.connection_count + further_count);
    };
    const auto match = std::ranges::partition_point(
        levels, [&](const Level& level) { return compute_share(level) > level.max_share; });
    return match == levels.end() ? remaining_capacity / further_count : compute_share(*match);
  };
}

// Processor sharing in virtual time: the bytes that a connection that is always active has got.
std::vector<Picoseconds> LinkShares::compute_fair_durations(std::span<const Transfer> writes,
                                                            Picoseconds resolution) const {
  struct Connection {
    double end_tag;  // Of its last open write.
    std::size_t open_count = 0;
  };
  using OpenWrite = std::pair<double, std::size_t>;  // Its end in virtual time, and its index.
  std::priority_queue<OpenWrite, std::vector<OpenWrite>, std::greater<>> open_writes;
  std::unordered_map<NicId, Connection> connections;
  std::vector<Picoseconds> durations(writes.size());
  std::function<double(double)> compute_share;
  Picoseconds time{0};
  Picoseconds interval_end{0};
  double virtual_time = 0.0;
  for (std::size_t next_index = 0; next_index < writes.size() || !open_writes.empty();) {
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
    if (time >= interval_end) {
      interval_end = time + resolution;
      compute_share = make_share_function(writes.front().traffic_block, time, interval_end);
    }
    const double share = compute_share(static_cast<double>(connections.size()));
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
    open_writes.pop();
    if (--connections.at(writes[index].source).open_count == 0) {
      connections.erase(writes[index].source);
    }
  }
  return durations;
}

}  // namespace spray::metrics
