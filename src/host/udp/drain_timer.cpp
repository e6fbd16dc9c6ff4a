#include "host/udp/drain_timer.hpp"

#include "transport/bits.hpp"

namespace spray::udp {

void DrainTimer::add_drain(std::uint32_t plane, WallTime start_time, WallTime end_time) {
  if (end_time <= start_time) {
    std::erase_if(drains_, [&](const Drain& drain) { return drain.plane == plane; });
    next_change_time_ = WallTime::min();
  } else if (drains_.size() < transport::DrainSchedule::kMaxDrainCount) {
    // No packet may still be on its way at the start.
    start_time -= std::chrono::ceil<WallTime::duration>(profile_.loss_deadline);
    drains_.push_back({plane, start_time, end_time});
    next_change_time_ = std::min(next_change_time_, start_time);
  }
}

void DrainTimer::apply_drains(Picoseconds now, WallTime wall_time) {
  std::erase_if(drains_, [&](const Drain& drain) { return drain.end_time <= wall_time; });
  next_change_time_ = WallTime::max();
  PlaneMask planes = 0;
  for (const Drain& drain : drains_) {
    const bool has_started = drain.start_time <= wall_time;
    planes |= has_started ? PlaneMask{1} << drain.plane : 0;
    next_change_time_ =
        std::min(next_change_time_, has_started ? drain.end_time : drain.start_time);
  }
  visit_planes(planes ^ std::exchange(drained_planes_, planes), [&](std::uint32_t plane) {
    endpoint_.add_drain({{.plane = plane}, now, (planes >> plane & 1U) != 0 ? kNever : now}, now);
  });
}

}  // namespace spray::udp
