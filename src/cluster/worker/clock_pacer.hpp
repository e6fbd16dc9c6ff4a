#pragma once

#include <algorithm>

#include "cluster/protocol/control_messages.hpp"

namespace spray::cluster {

// Ties the simulated clock of `spray serve` to its clients. Busy time runs as fast as it can. Idle
// time advances at wall speed at most, and not at all while clients are uploading writes or may be
// about to answer a completion, so that their own speed stays out of what they measure.
class ClockPacer {
 public:
  // The longest step of idle time, and the longest sleep between two rounds.
  static constexpr Milliseconds kTick{10};
  // How long the clock waits for clients after their last activity.
  static constexpr Milliseconds kGracePeriod{100};
  // How long activity can prolong that wait if no write enters the fabric.
  static constexpr Milliseconds kMaxGraceDuration{1000};
  // By how much the wall time of all holds together can exceed the wall time without a hold.
  static constexpr Milliseconds kMaxHoldBudget{5000};
  // By how much the clients' pauses between writes can exceed their other wall time before the
  // grace period ceases. A pause is a gap of more than kTick, and counts up to kGracePeriod.
  static constexpr Milliseconds kMaxPauseBudget{5000};
  // By how much active clients can delay an awaited time, compared with a clock at wall speed,
  // before idle time runs up to it whatever they do.
  static constexpr Milliseconds kMaxLag{5000};

  // The state of all owners after a round.
  struct RoundState {
    Picoseconds time{0};
    Picoseconds next_event_time = kNever;
    std::uint64_t input_count = 0;  // Applied in this epoch.
    std::uint64_t open_write_count = 0;
    std::uint64_t crashed_write_count = 0;  // Ended in the round, because their host is down.
    Picoseconds window_duration{0};
    bool is_held = false;                 // For a receiver, whose progress comes with an order.
    bool has_slow_receiver = false;       // It asks for that hold, whether or not it gets it.
    Picoseconds scheduled_time = kNever;  // Of the scenario's next traffic or fault.
  };

  void handle_gateway_status(const GatewayStatus& status, Clock::time_point now);
  void handle_round(const RoundState& state, bool has_waited, Clock::time_point now);

  // Whether the gateway has attached its clients in this epoch.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // Whether an upload or a receiver may stop busy time in the next round.
  [[nodiscard]] bool allows_holds() const { return !is_hold_suspended_ && !is_retrying_; }
  [[nodiscard]] Picoseconds get_client_time() const { return gateway_.client_time; }
  // When a RoundKind::kWait round should end, unless an order arrives first.
  [[nodiscard]] Clock::time_point get_wake_time(Clock::time_point now) const;
  // For StepController::plan_round, after a round that ends at `time`.
  [[nodiscard]] Picoseconds compute_time_limit(Picoseconds time, bool is_waiting,
                                               Clock::time_point now) const;

 private:
  [[nodiscard]] bool has_input_in_transit() const {
    return round_.input_count < gateway_.input_count;
  }
  // In an idle fabric, an open write waits for a timer, and a client on a crashed host for its
  // restart. No activity may delay either, or an overdue time.
  [[nodiscard]] bool has_waiting_client() const {
    return round_.open_write_count != 0 || is_retrying_ || is_overdue_;
  }
  // Charges the wall time since the previous round, less the simulated time up to `state`.
  void update_lag(const RoundState& state, Clock::time_point now);
  // Charges the wall time since the previous round.
  void update_hold_budget(Clock::time_point now);
  // Charges the wall time since the previous call. Called for every sign of a client's work.
  void update_pause_budget(Clock::time_point now);
  [[nodiscard]] Clock::time_point get_grace_end() const {
    const Clock::time_point end_time =
        std::max(std::min(activity_end_, max_grace_end_), transfer_grace_end_);
    return is_grace_suspended_ ? std::min(end_time, last_work_time_) : end_time;
  }
  // Without a budget, an upload or a slow receiver still stops idle time for kMaxHoldBudget after a
  // write in the fabric. Otherwise a stream of large writes would measure its wall time.
  void extend_transfer_grace(Clock::time_point end_time);
  // Not even busy time advances before this.
  [[nodiscard]] Clock::time_point get_hold_end() const;
  [[nodiscard]] Picoseconds get_idle_step() const;
  // When the clock may advance by get_idle_step.
  [[nodiscard]] Clock::time_point get_idle_end() const;

  GatewayStatus gateway_;
  RoundState round_;
  bool has_gateway_status_ = false;
  bool is_ready_ = false;
  Clock::time_point upload_end_;
  Clock::time_point activity_end_;  // kGracePeriod after the latest activity.
  Clock::time_point max_grace_end_;
  Clock::time_point transfer_grace_end_;
  Clock::time_point last_write_time_;  // Of the latest round with a write in the fabric.
  Clock::time_point retry_end_;  // Until then, a client is taken to wait for its host's restart.
  bool is_retrying_ = false;
  Clock::duration hold_budget_ = kMaxHoldBudget;
  bool is_hold_suspended_ = false;  // From an empty budget until it has kGracePeriod again.
  bool is_holding_ = false;         // Since `round_end_`.
  Clock::duration pause_budget_ = kMaxPauseBudget;
  bool is_grace_suspended_ = false;    // From an empty budget until it has kGracePeriod again.
  Picoseconds awaited_time_ = kNever;  // By the scenario.
  Clock::duration lag_{0};             // Behind a clock at wall speed. Falls while none is awaited.
  bool is_overdue_ = false;            // That clock has passed `awaited_time_` by kMaxLag.
  Clock::time_point last_work_time_;
  Clock::time_point round_end_;
  Clock::time_point last_hold_time_;
  Clock::time_point paced_time_;  // Wall time up to this is spent; later time pays for idle steps.
};

}  // namespace spray::cluster
