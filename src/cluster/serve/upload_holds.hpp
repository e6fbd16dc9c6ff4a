#pragma once

#include <map>

#include "base/topology.hpp"
#include "net/channel/channel.hpp"

namespace spray::serve {

// The clock waits while a client uploads a batch of writes, so that they start together. Only that
// client's own progress prolongs the wait, and only up to a limit.
class UploadHolds {
 public:
  static constexpr cluster::Milliseconds kMaxDuration{5000};

  // The client on `nic` has sent a part of its upload, and announced another.
  void extend_hold(NicId nic, cluster::Clock::time_point now);
  void end_hold(NicId nic) { holds_.erase(nic); }

  // Until the last hold expires; 0 if none is in force.
  [[nodiscard]] cluster::Clock::duration get_remaining_duration(
      cluster::Clock::time_point now) const;

 private:
  struct Hold {
    cluster::Clock::time_point start_time;
    cluster::Clock::time_point end_time;
  };

  std::map<NicId, Hold> holds_;
};

}  // namespace spray::serve
