#pragma once

#include <algorithm>

#include "transport/profile.hpp"

namespace spray::transport {

// A port sends no control packet while it serializes a data packet, and a scarce control buffer
// keeps only the first arrivals. Under steady data those are always the same connections' ACKs, so
// another connection can lose every probe or reply until it times out. NICs with evidence of that
// pause their data, at common times of the clock, and control packets then have the links.
class DataPause {
 public:
  // Joins the current or next pause, for long enough to drain the queues and exchange probes.
  void request_pause(const Profile& profile, Picoseconds loss_deadline, Picoseconds now) {
    constexpr std::int64_t kPausesPerTimeout = 2;
    constexpr std::int64_t kMinPeriodPerPause = 3;
    constexpr std::int64_t kDeadlinesPerPause = 4;
    if (profile.has_scarce_control_buffer) {
      Picoseconds period = std::max(profile.config.timeout / kPausesPerTimeout, profile.round_trip);
      const Picoseconds duration =
          std::min(kDeadlinesPerPause * loss_deadline, period / kMinPeriodPerPause);
      // A short pause gives a connection few probes, so there are twice as many.
      if (2 * kMinPeriodPerPause * duration <= period) {
        period = period / 2;
      }
      end_time_ = (now / period + 1) * period;
      start_time_ = end_time_ - duration;
    }
  }

  [[nodiscard]] bool is_active(Picoseconds now) const {
    return now < end_time_ && now >= start_time_;
  }
  // By then the queues have drained.
  [[nodiscard]] Picoseconds get_middle_time() const {
    return end_time_ - (end_time_ - start_time_) / 2;
  }
  [[nodiscard]] Picoseconds get_end_time() const { return end_time_; }

 private:
  Picoseconds end_time_{0};
  Picoseconds start_time_{0};
};

}  // namespace spray::transport
