#include "cluster/coordinator/deadlock_detector.hpp"

#include <algorithm>
#include <utility>

namespace spray::cluster {

bool DeadlockDetector::poll_deadlock(Clock::time_point now) {
  if (now < next_check_time_) {
    return false;
  }
  const Milliseconds interval = plan_.members.front().liveness.keepalive_interval;
  next_check_time_ = now + interval;
  bool are_all_waiting = true;
  std::uint64_t round_sum = 0;
  Milliseconds max_timeout{0};
  for (const Replica& replica : plan_.replicas) {
    const PlanMember& member = plan_.members[replica.member];
    max_timeout = std::max(max_timeout, member.liveness.timeout);
    if (plan_.routing.is_owner(replica.rank)) {
      const WorkerProgress& progress = membership_.get_worker(member.id).progress;
      are_all_waiting &= progress.is_waiting != 0;
      round_sum += progress.round;
    }
  }
  const bool has_progressed = std::exchange(round_sum_, round_sum) != round_sum;
  wait_duration_ = are_all_waiting && !has_progressed ? wait_duration_ + interval : Milliseconds{0};
  if (wait_duration_ < limit_in_timeouts_ * max_timeout) {
    return false;
  }
  limit_in_timeouts_ *= 2;
  return true;
}

}  // namespace spray::cluster
