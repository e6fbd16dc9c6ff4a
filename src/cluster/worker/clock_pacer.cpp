#include "cluster/worker/clock_pacer.hpp"

#include <algorithm>

namespace spray::cluster {

void ClockPacer::handle_gateway_status(const GatewayStatus& status, Clock::time_point now) {
  gateway_ = status;
  has_gateway_status_ = true;
  if (status.is_active != 0) {
    grace_end_ = now + kGracePeriod;
  }
}

void ClockPacer::handle_round(const RoundState& state, bool has_waited, Clock::time_point now) {
  round_ = state;
  if (!has_waited || !is_ready_) {
    last_run_time_ = now;
  }
  is_ready_ |= has_gateway_status_ && !has_input_in_transit();
}

Clock::time_point ClockPacer::get_hold_end() const {
  if (!is_ready_) {
    return Clock::time_point::max();
  }
  return gateway_.is_uploading != 0 ? grace_end_ : Clock::time_point::min();
}

Picoseconds ClockPacer::get_idle_step() const {
  // After a rollback, the clients' clocks stand still until the simulation is back at their time.
  const Picoseconds max_step =
      round_.time < gateway_.client_time ? gateway_.client_time - round_.time : kTick;
  return std::clamp(round_.next_event_time - round_.time, Picoseconds{0}, max_step);
}

Clock::time_point ClockPacer::get_idle_end() const {
  const Picoseconds step = get_idle_step();
  if (step == Picoseconds{0} || round_.time < gateway_.client_time) {
    return Clock::time_point::min();
  }
  // An open write in an idle fabric waits for a timer, which other clients must not delay.
  const Clock::time_point start =
      round_.open_write_count != 0 ? last_run_time_ : std::max(last_run_time_, grace_end_);
  return start + std::chrono::ceil<Clock::duration>(step);
}

Clock::time_point ClockPacer::get_wake_time(Clock::time_point now) const {
  return has_input_in_transit()
             ? now
             : std::clamp(std::max(get_hold_end(), get_idle_end()), now, now + kTick);
}

Picoseconds ClockPacer::compute_time_limit(Picoseconds time, bool is_waiting,
                                           Clock::time_point now) const {
  if (now < get_hold_end()) {
    return time - Picoseconds{1};
  }
  return is_waiting && !has_input_in_transit() && now >= get_idle_end() ? time + get_idle_step()
                                                                        : time;
}

}  // namespace spray::cluster
