#pragma once

#include <vector>

#include "host/udp/protocol_clock.hpp"
#include "transport/endpoint.hpp"

namespace spray::udp {

// The planned outages of planes. They keep to the wall clock, which the transport's clock leaves
// while the process is idle or paused, so the transport learns of each only when it is due.
class DrainTimer {
 public:
  // The references must outlive the timer.
  DrainTimer(transport::Endpoint& endpoint, const transport::Profile& profile)
      : endpoint_(endpoint), profile_(profile) {}

  // An empty outage cancels those of `plane`.
  void add_drain(std::uint32_t plane, WallTime start_time, WallTime end_time);

  // Call after add_drain, and whenever the clocks have advanced.
  void advance_time(Picoseconds now, WallTime wall_time) {
    if (wall_time >= next_change_time_) [[unlikely]] {
      apply_drains(now, wall_time);
    }
  }
  [[nodiscard]] WallTime get_next_change_time() const { return next_change_time_; }

 private:
  struct Drain {
    std::uint32_t plane;
    WallTime start_time;
    WallTime end_time;
  };

  void apply_drains(Picoseconds now, WallTime wall_time);

  transport::Endpoint& endpoint_;
  const transport::Profile& profile_;
  std::vector<Drain> drains_;
  PlaneMask drained_planes_ = 0;  // In the transport.
  WallTime next_change_time_ = WallTime::max();
};

}  // namespace spray::udp
