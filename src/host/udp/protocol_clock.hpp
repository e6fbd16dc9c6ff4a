#pragma once

#include <algorithm>
#include <chrono>

#include "base/error.hpp"
#include "base/units.hpp"

namespace spray::udp {

using WallTime = std::chrono::steady_clock::time_point;

// The transport's clock. It follows the wall clock, except that it stops `max_lateness` after a
// deadline that the process did not meet. A pause of this process is therefore not read as the
// peer's silence, and idle time does not use up the range of Picoseconds.
class ProtocolClock {
 public:
  ProtocolClock(WallTime start, Picoseconds max_lateness)
      : wall_time_(start), max_lateness_(max_lateness) {}

  // Moves to `wall_time`. `deadline` is the transport's next one, or kNever. Throws RunError at the
  // end of the clock's range.
  Picoseconds advance_time(WallTime wall_time, Picoseconds deadline) {
    const Picoseconds until_deadline =
        deadline == kNever ? Picoseconds{0} : std::max(deadline, time_) - time_;
    const auto max_step = std::chrono::ceil<WallTime::duration>(until_deadline + max_lateness_);
    time_ += std::min(wall_time - wall_time_, max_step);
    wall_time_ = wall_time;
    if (time_ > kMaxTime) {
      throw RunError("the endpoint has been active for 100 days, the range of its clock");
    }
    return time_;
  }

  [[nodiscard]] Picoseconds get_time() const { return time_; }

  // Returns WallTime::max() for kNever.
  [[nodiscard]] WallTime convert_to_wall_time(Picoseconds deadline) const {
    return deadline == kNever
               ? WallTime::max()
               : wall_time_ +
                     std::chrono::ceil<WallTime::duration>(std::max(deadline, time_) - time_);
  }

 private:
  static constexpr Picoseconds kMaxTime = std::chrono::days{100};

  WallTime wall_time_;
  Picoseconds max_lateness_;
  Picoseconds time_{0};
};

}  // namespace spray::udp
