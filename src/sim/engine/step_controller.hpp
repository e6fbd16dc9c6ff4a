#pragma once

#include <cstdint>

#include "scenario/scenario.hpp"
#include "sim/engine/round.hpp"

namespace spray::engine {

// Decides the sequence of rounds from their statuses alone, so that every process of a run can keep
// its own copy. Calls to plan_round and handle_status alternate.
class StepController {
 public:
  // `scenario` must outlive the controller; faults may be appended to it after handle_status.
  explicit StepController(const Scenario& scenario);

  // A `time_limit` other than kNever serves attached clients: the run outlasts its steps, no window
  // starts after the limit, and a window starts at the limit if that is in the future and no event
  // is earlier.
  [[nodiscard]] RoundCommand plan_round(Picoseconds time_limit = kNever);
  // `step` starts no earlier than `time`, unless its predecessor has ended already.
  void set_min_step_start(std::uint32_t step, Picoseconds time) {
    delayed_step_ = step;
    min_step_start_ = time;
  }
  // Whether the window that was just planned is followed by the next one, provided that a leaf
  // emits a batch in it and no fault is added. Requires can_split_windows, and no `time_limit`.
  [[nodiscard]] bool is_next_window_certain() const;
  // Takes the merged status of all leaves after the planned round.
  void handle_status(const RoundStatus& status);

  // Every NIC has run up to this time.
  [[nodiscard]] Picoseconds get_time() const { return state_.time; }
  [[nodiscard]] std::uint32_t get_step() const { return state_.step; }
  // Of the current step, or of the next one between two steps.
  [[nodiscard]] Picoseconds get_step_start() const { return state_.step_start; }
  [[nodiscard]] Picoseconds get_window_duration() const { return window_duration_; }
  [[nodiscard]] const RoundStatus& get_status() const { return state_.status; }
  // The earliest start of a fault that is added now.
  [[nodiscard]] Picoseconds get_fault_horizon() const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(state_);
  }

 private:
  enum class Phase : std::uint32_t { kBeforeStep, kInStep };

  struct State {
    RoundStatus status;
    Picoseconds time{0};
    Picoseconds step_start{0};
    std::uint64_t stalled_window_count = 0;  // Windows since the last delivery or completion.
    std::uint64_t fault_count = 0;           // In the scenario when the last window ran.
    std::uint32_t step = 0;
    Phase phase = Phase::kBeforeStep;
  };

  [[nodiscard]] Picoseconds get_window_start(Picoseconds time) const;
  [[nodiscard]] RoundCommand select_round(Picoseconds time_limit);
  [[nodiscard]] RoundCommand plan_window(Picoseconds window_start, Picoseconds time_limit);

  const Scenario* scenario_;
  Picoseconds window_duration_;
  std::uint32_t delayed_step_ = 0;
  Picoseconds min_step_start_{0};
  State state_;
};

}  // namespace spray::engine
