#include "cluster/worker/clock_pacer.hpp"

#include <algorithm>
#include <utility>

namespace spray::cluster {

void ClockPacer::handle_gateway_status(const GatewayStatus& status, Clock::time_point now) {
  if (status.is_active != 0) {
    update_pause_budget(now);
  }
  gateway_ = status;
  has_gateway_status_ = true;
  upload_end_ = now + status.upload_hold;
  if (status.is_active != 0) {
    if (now >= activity_end_) {
      // Activity without a write stops the clock for no longer than it has just run.
      const Clock::duration running_duration = now - std::max(get_grace_end(), last_hold_time_);
      max_grace_end_ = std::max(
          max_grace_end_, now + std::min<Clock::duration>(running_duration, kMaxGraceDuration));
    }
    activity_end_ = now + kGracePeriod;
  }
  if (upload_end_ > now) {
    extend_transfer_grace(upload_end_);
  }
}

void ClockPacer::extend_transfer_grace(Clock::time_point end_time) {
  // The transfer could be the next retry of a client that waits for its host's restart.
  if (end_time >= retry_end_ + kMaxHoldBudget) {
    transfer_grace_end_ =
        std::max(transfer_grace_end_, std::min(end_time, last_write_time_ + kMaxHoldBudget));
  }
}

void ClockPacer::handle_round(const RoundState& state, bool has_waited, Clock::time_point now) {
  if (!is_ready_ || (!has_waited && !has_waiting_client())) {
    paced_time_ = now;
  } else if (!has_waited) {
    // The windows of other clients' writes leave the wall time that a waiting client has earned.
    const auto advance = std::chrono::ceil<Clock::duration>(state.time - round_.time);
    const auto max_lag = std::chrono::ceil<Clock::duration>(kTick + state.window_duration);
    paced_time_ = std::clamp(paced_time_ + advance, now - max_lag, now);
  }
  if (round_.open_write_count != 0 || state.open_write_count != 0) {
    update_pause_budget(now);
    max_grace_end_ = now + kMaxGraceDuration;
    last_write_time_ = now;
  }
  if (state.has_slow_receiver) {
    extend_transfer_grace(now + kGracePeriod);
  }
  if (state.crashed_write_count != 0) {
    retry_end_ = now + kGracePeriod;
  }
  is_retrying_ = now < retry_end_;
  update_lag(state, now);
  round_ = state;
  update_hold_budget(now);
  is_ready_ |= has_gateway_status_ && !has_input_in_transit();
}

// The lag has no effect until the awaited time is overdue. From then on, the lag and the distance
// fall together until that time. The scenario yields to a measurement, which then meets each step
// and fault at the right simulated time.
void ClockPacer::update_lag(const RoundState& state, Clock::time_point now) {
  // An idle step of 0 runs no window, so the awaited time is always ahead of the clock.
  awaited_time_ = gateway_.is_measuring != 0
                      ? kNever
                      : std::max(state.scheduled_time, state.time + Picoseconds{1});
  if (!is_ready_ || awaited_time_ == kNever) {
    lag_ -= now - round_end_;
  } else if (!is_overdue_ && now < activity_end_) {
    lag_ += now - round_end_;
  }
  lag_ = std::max(lag_ - std::chrono::floor<Clock::duration>(state.time - round_.time),
                  Clock::duration{0});
  is_overdue_ = lag_ - kMaxLag >= std::chrono::floor<Clock::duration>(awaited_time_ - state.time);
}

// A stream or a ping-pong pauses only when its process is delayed, so it keeps its grace period.
void ClockPacer::update_pause_budget(Clock::time_point now) {
  const Clock::duration gap = now - std::exchange(last_work_time_, now);
  const bool is_pause = gap > kTick && round_.open_write_count == 0 && now >= upload_end_ &&
                        now < last_write_time_ + kMaxGraceDuration;
  const Clock::duration pause =
      is_pause ? std::min<Clock::duration>(gap, kGracePeriod) : Clock::duration{0};
  pause_budget_ = std::clamp<Clock::duration>(pause_budget_ + (gap - pause) - pause,
                                              Clock::duration{0}, kMaxPauseBudget);
  is_grace_suspended_ =
      is_grace_suspended_ ? pause_budget_ < kGracePeriod : pause_budget_ == Clock::duration{0};
}

void ClockPacer::update_hold_budget(Clock::time_point now) {
  const Clock::duration elapsed = now - std::exchange(round_end_, now);
  hold_budget_ = std::clamp<Clock::duration>(hold_budget_ + (is_holding_ ? -elapsed : elapsed),
                                             Clock::duration{0}, kMaxHoldBudget);
  if (is_holding_) {
    last_hold_time_ = now;
  }
  is_hold_suspended_ =
      is_hold_suspended_ ? hold_budget_ < kGracePeriod : hold_budget_ == Clock::duration{0};
  is_holding_ = round_.is_held || (is_ready_ && now < get_hold_end());
}

Clock::time_point ClockPacer::get_hold_end() const {
  if (!is_ready_) {
    return Clock::time_point::max();
  }
  // No write reaches a NIC before the simulation is back at the clients' time.
  return round_.time < gateway_.client_time || !allows_holds() ? Clock::time_point::min()
                                                               : upload_end_;
}

Picoseconds ClockPacer::get_idle_step() const {
  // After a rollback, the clients' clocks stand still until the simulation is back at their time.
  const Picoseconds max_step =
      round_.time < gateway_.client_time ? gateway_.client_time - round_.time : kTick;
  const Picoseconds end_time =
      std::min(round_.next_event_time, is_overdue_ ? awaited_time_ : kNever);
  return std::clamp(end_time - round_.time, Picoseconds{0}, max_step);
}

Clock::time_point ClockPacer::get_idle_end() const {
  const Picoseconds step = get_idle_step();
  if (step == Picoseconds{0} || round_.time < gateway_.client_time) {
    return Clock::time_point::min();
  }
  const Clock::time_point start = has_waiting_client()
                                      ? paced_time_
                                      : std::max({paced_time_, get_grace_end(), last_hold_time_});
  // The round runs the window in which the step ends.
  return start + std::chrono::ceil<Clock::duration>(step + round_.window_duration);
}

Clock::time_point ClockPacer::get_wake_time(Clock::time_point now) const {
  if (has_input_in_transit()) {
    return now;
  }
  return round_.is_held ? now + kTick
                        : std::clamp(std::max(get_hold_end(), get_idle_end()), now, now + kTick);
}

Picoseconds ClockPacer::compute_time_limit(Picoseconds time, bool is_waiting,
                                           Clock::time_point now) const {
  if (now < get_hold_end()) {
    return time - Picoseconds{1};
  }
  // An input in transit delays the step by a tick at most, because the next one may follow at once.
  const Clock::time_point step_time = has_input_in_transit() ? now - kTick : now;
  return is_waiting && step_time >= get_idle_end() ? time + get_idle_step() : time;
}

}  // namespace spray::cluster
