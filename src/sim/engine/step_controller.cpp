#include "sim/engine/step_controller.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "sim/engine/model.hpp"

namespace spray::engine {
namespace {

// A run is stuck after this many windows with events but with no data delivered and no write
// completed, beyond the windows that kStallTimeoutCount transport timeouts can hold.
constexpr std::uint64_t kMaxStalledWindowCount = 1'000'000;
constexpr int kStallTimeoutCount = 4;

// Picoseconds holds 106.75 days. The rest is for timers, of which the longest is 16 timeouts of 1
// h.
constexpr std::chrono::days kMaxClockTime{105};

}  // namespace

StepController::StepController(const Scenario& scenario)
    : scenario_(&scenario), window_duration_(engine::get_window_duration(scenario.fabric)) {
  state_.step_start = scenario.job.start_time;
  state_.fault_count = scenario.faults.size();
}

RoundCommand StepController::plan_round(Picoseconds time_limit) {
  const RoundCommand command = select_round(time_limit);
  if (command.time > kMaxClockTime &&
      (command.kind == RoundKind::kStartStep || command.kind == RoundKind::kRunWindow)) {
    throw RunError("step " + std::to_string(command.step) + " passes the clock's range of " +
                   std::to_string(kMaxClockTime.count()) + " days of simulated time");
  }
  return command;
}

RoundCommand StepController::select_round(Picoseconds time_limit) {
  const RoundStatus& status = state_.status;
  if (state_.phase == Phase::kBeforeStep && state_.step != scenario_->job.step_count) {
    state_.phase = Phase::kInStep;
    return {RoundKind::kStartStep, state_.step, state_.step_start};
  }

  // A new fault can signal a NIC before the event that the status announced.
  const bool has_new_fault = state_.fault_count != scenario_->faults.size();
  const Picoseconds event_time =
      has_new_fault ? state_.time : std::max(state_.time, status.next_event_time);
  const Picoseconds window_start = get_window_start(event_time);
  if (state_.phase == Phase::kBeforeStep) {
    return time_limit == kNever ? RoundCommand{RoundKind::kFinished, state_.step, state_.time}
                                : plan_window(window_start, time_limit);
  }
  if (status.open_count != 0) {
    const auto stall_limit =
        kMaxStalledWindowCount +
        static_cast<std::uint64_t>(kStallTimeoutCount * scenario_->transport.timeout /
                                   window_duration_);
    // Clients cause windows that say nothing about the step, and they can do so without end.
    if (event_time == kNever ||
        (time_limit == kNever && state_.stalled_window_count > stall_limit)) {
      return {RoundKind::kStuck, state_.step, state_.time};
    }
    return plan_window(window_start, time_limit);
  }

  // Packets of failed writes and duplicates may still be in flight. They run for as long as the
  // next action allows, which does not depend on how the windows before were skipped.
  const Picoseconds settled_time =
      status.last_completion_time + scenario_->fabric.get_unloaded_round_trip();
  // Both arguments are cut so that adding the job's interval stays in the clock's range.
  const Picoseconds max_time =
      kMaxClockTime + window_duration_ - scenario_->job.get_min_step_interval();
  const Picoseconds next_start =
      std::max({settled_time,
                scenario_->job.get_next_start(std::min(state_.step_start, max_time),
                                              std::min(status.last_completion_time, max_time)),
                state_.step + 1 == delayed_step_ ? min_step_start_ : Picoseconds{0}});
  const bool has_blocked_writes = status.blocked_count != 0;
  if (window_start <= (has_blocked_writes ? settled_time : next_start) - window_duration_) {
    return plan_window(window_start, time_limit);
  }
  if (has_blocked_writes) {
    return {RoundKind::kCancelBlocked, state_.step, state_.time};
  }
  state_.phase = Phase::kBeforeStep;
  state_.step_start = next_start;
  return {RoundKind::kEndStep, state_.step++, next_start};
}

bool StepController::is_next_window_certain() const {
  // If the last write completes in this window, the packets run for a round trip after that.
  return state_.phase == Phase::kInStep && state_.status.open_count != 0 &&
         scenario_->fabric.get_unloaded_round_trip() >= 2 * window_duration_ &&
         state_.stalled_window_count <= kMaxStalledWindowCount && state_.time <= kMaxClockTime;
}

void StepController::handle_status(const RoundStatus& status) {
  if (status.packets.delivered_data != state_.status.packets.delivered_data ||
      status.last_completion_time != state_.status.last_completion_time) {
    state_.stalled_window_count = 0;
  }
  state_.status = status;
}

Picoseconds StepController::get_fault_horizon() const {
  return std::max(state_.time - window_duration_ + get_lookahead(*scenario_),
                  state_.status.committed_time + Picoseconds{1});
}

Picoseconds StepController::get_window_start(Picoseconds time) const {
  return time - time % window_duration_;
}

RoundCommand StepController::plan_window(Picoseconds window_start, Picoseconds time_limit) {
  if (window_start <= time_limit) {
    ++state_.stalled_window_count;
  } else if (time_limit > state_.time) {
    window_start = get_window_start(time_limit);
  } else {
    return {RoundKind::kWait, state_.step, state_.time};
  }
  state_.time = window_start + window_duration_;
  state_.fault_count = scenario_->faults.size();
  return {RoundKind::kRunWindow, state_.step, window_start};
}

}  // namespace spray::engine
