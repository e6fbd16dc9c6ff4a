#pragma once

#include <cstdint>
#include <functional>
#include <span>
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
    double wire_size;
    Picoseconds post_time;
    Picoseconds start_time;
    Picoseconds end_time;
  };

  // Gives wire bytes per picosecond, above 0.
  using CapacityFunction = std::function<double(Picoseconds time)>;

  // One block's transfers to one NIC take at most `max_nic_rate`.
  LinkShares(std::vector<Transfer> transfers, CapacityFunction get_capacity, double max_nic_rate);

  // The mean rate of one more connection beside all the transfers.
  [[nodiscard]] double compute_fair_rate(Picoseconds start, Picoseconds end) const {
    return make_share_function(/*excluded_block=*/UINT64_MAX, start, end)(1.0);
  }

  // `writes` belong to one block and are sorted by post time. Returns the time from the post to
  // the last byte of each, if their connections get fair shares beside the other blocks' transfers.
  // Those are averaged over intervals of `resolution`.
  [[nodiscard]] std::vector<Picoseconds> compute_fair_durations(std::span<const Transfer> writes,
                                                                Picoseconds resolution) const;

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
    std::uint64_t traffic_block;
    StepFunction rate;
    StepFunction connection_count;
  };

  // Returns the rate of a further connection, as a function of the number of those.
  [[nodiscard]] std::function<double(double)> make_share_function(std::uint64_t excluded_block,
                                                                  Picoseconds start,
                                                                  Picoseconds end) const;

  std::vector<Competitor> competitors_;
  CapacityFunction get_capacity_;
  double max_nic_rate_;
};

}  // namespace spray::metrics
