#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/units.hpp"

namespace spray::metrics {

// Max-min fair shares of a set of links, beside traffic that demands only what it was delivered.
class LinkShares {
 public:
  // A write that is open from `post_time`, and crosses evenly from `start_time`, until `end_time`.
  struct Transfer {
    NicId source;
    NicId destination;
    std::uint64_t traffic_block;
    // The transfers of a write's own group are not its competitors. One block's transfers to one
    // NIC have the same group.
    std::uint64_t group;
    double wire_size;
    Picoseconds post_time;
    Picoseconds start_time;
    Picoseconds end_time;
    bool needs_duration = true;  // compute_fair_durations ends with the last such write.
  };

  // Gives wire bytes per picosecond, above 0.
  using CapacityFunction = std::function<double(Picoseconds time)>;

  // One block's transfers to one NIC take at most `max_nic_rate`.
  LinkShares(std::vector<Transfer> transfers, CapacityFunction get_capacity, double max_nic_rate);

  // The mean rate of one more connection beside all the transfers.
  [[nodiscard]] double compute_fair_rate(Picoseconds start, Picoseconds end) const;

  // `writes` belong to one block and are sorted by post time. Returns the time from the post to
  // the last byte of each, if their connections get fair shares beside the other groups' transfers.
  // Those are averaged over intervals of `resolution` from `origin`, which no post precedes.
  // An interval is doubled while `interval_divisor` of them fit before the next post that needs a
  // duration, and after the previous one if such a write is open. So the interval count is
  // logarithmic in the durations. Calls with the same `origin` and `resolution` reuse the averages.
  [[nodiscard]] std::vector<Picoseconds> compute_fair_durations(std::span<const Transfer> writes,
                                                                Picoseconds origin,
                                                                Picoseconds resolution,
                                                                int interval_divisor);

 private:
  // A sum of constant values that each last for an interval.
  class StepFunction {
   public:
    void add_interval(Picoseconds start, Picoseconds end, double value);
    // Call once, between the last add_interval and the first compute_mean.
    void accumulate_points();
    [[nodiscard]] double compute_mean(Picoseconds start, Picoseconds end) const;

   private:
    struct Point {
      Picoseconds time;
      double value;           // From `time` on. Before accumulate_points, its change.
      double integral = 0.0;  // Until `time`.
    };

    [[nodiscard]] double compute_integral(Picoseconds time) const;

    std::vector<Point> points_;
  };

  // The transfers of one block to one NIC.
  struct Competitor {
    std::uint64_t group;
    StepFunction rate;
    StepFunction connection_count;
  };

  // The rate that competitors take, as a piecewise linear function of a connection's fair share.
  class DemandCurve {
   public:
    // Up to `max_share`, the demand is `fixed_rate` + `connection_count` * share.
    struct Segment {
      double max_share;
      double connection_count;
      double fixed_rate = 0.0;
    };

    void add_competitor(double rate, double connection_count) {
      segments_.push_back({rate / connection_count, connection_count});
    }
    // Call once, after the last add_competitor. Appends a segment with an infinite `max_share`.
    void accumulate_segments();
    [[nodiscard]] std::span<const Segment> get_segments() const { return segments_; }
    [[nodiscard]] const Segment& find_segment(double share) const;

   private:
    std::vector<Segment> segments_;
  };

  // The competitors' mean demands in an interval.
  struct IntervalLoad {
    double capacity = 0.0;
    DemandCurve total_demand;
    std::unordered_map<std::uint64_t, DemandCurve> group_demands;

    // The rate of each of `further_count` connections of `group`.
    [[nodiscard]] double compute_share(std::uint64_t group, double further_count) const;
  };

  // Without `has_groups`, `group_demands` stays empty.
  [[nodiscard]] IntervalLoad compute_load(Picoseconds start, Picoseconds end,
                                          Picoseconds sample_time, bool has_groups) const;
  // The result is valid until the next call.
  const IntervalLoad& get_cached_load(Picoseconds start, Picoseconds end, Picoseconds resolution);

  std::vector<Competitor> competitors_;
  CapacityFunction get_capacity_;
  double max_nic_rate_;
  std::map<std::pair<Picoseconds, Picoseconds>, IntervalLoad> cached_loads_;  // By start and end.
  std::size_t cached_segment_count_ = 0;
};

}  // namespace spray::metrics
