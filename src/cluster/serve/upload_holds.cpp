#include "cluster/serve/upload_holds.hpp"

#include <algorithm>

#include "cluster/worker/clock_pacer.hpp"

namespace spray::serve {

using cluster::Clock;

void UploadHolds::extend_hold(NicId nic, Clock::time_point now) {
  Hold& hold = holds_.try_emplace(nic, Hold{now, now}).first->second;
  hold.end_time = std::min(now + cluster::ClockPacer::kGracePeriod, hold.start_time + kMaxDuration);
}

Clock::duration UploadHolds::get_remaining_duration(Clock::time_point now) const {
  Clock::time_point end_time = now;
  for (const auto& [nic, hold] : holds_) {
    end_time = std::max(end_time, hold.end_time);
  }
  return end_time - now;
}

}  // namespace spray::serve
