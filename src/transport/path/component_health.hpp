#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.hpp"

namespace spray::transport {

// The health of one component of a route: a NIC's port or a fabric link. It is retired, or has a
// penalty: the time by which it can delay a packet, so that only packets with more slack take it.
class ComponentHealth {
 public:
  // A NIC does without one of this many like components, rather than lose packets to it.
  static constexpr std::uint32_t kMinDispensableCount = 64;

  // Probes sent a round trip apart. If none is answered, the component is down rather than lossy.
  static constexpr std::uint8_t kInitialProbeCount = 2;

  enum class State : std::uint8_t {
    kInUse,
    kSuspect,  // In use, and probed after a loss that may have another cause.
    kDown,     // Retired, and probed.
    kHeld,     // Retired until its hold-down ends.
  };

  enum class Evidence : std::uint8_t {
    kDoubtfulLoss,  // It may have another cause, so the component is only probed.
    kLoss,          // The component is lossy if it answers its initial probes, and otherwise down.
    kOutage,        // The component is down, unless it answers its initial probes.
    kReport,        // The same, but it stays in use until then.
  };

  // What scales the times of one component.
  struct Scale {
    Picoseconds min_rtt;
    std::uint32_t sibling_count;     // Like components that share the NIC's traffic with it.
    Picoseconds max_excess_delay;    // A component with more would stall a connection.
    bool has_paired_probes = false;  // Two probes are sent at a time.
    bool has_loss_tests = false;     // A LossTester can extend a penalty.
  };

  // `failure_time` is when the lost packet was sent, if there is one.
  void record_failure(const Scale& scale, Evidence evidence, Picoseconds failure_time,
                      Picoseconds now);
  // The component has delivered a packet since its latest failure, which was none.
  void cancel_failure(const Scale& scale, Picoseconds now);
  // The packet of the latest failure is placed, but perhaps by its retransmission. Only the answer
  // to a probe restores the component.
  void withdraw_failure(const Scale& scale, Picoseconds now);
  // A probe has been sent; the next is due at `due_time`.
  void record_probe(Picoseconds due_time);
  // The next probe, if any, waits for `delay`, but no longer than the longest hold-down.
  void postpone_probe(const Scale& scale, Picoseconds delay, Picoseconds now);
  // A probe was answered, or the link signal is back. If that shows the component to be lossy, or
  // if it has relapsed, it is held down or gets a penalty.
  void record_answer(const Scale& scale, Picoseconds now);
  // With the second such loss the component is lossy. It stays in use for the packets that have the
  // slack to be sent again.
  void record_sporadic_loss(const Scale& scale, Picoseconds now);
  // A packet arrived together with its siblings. The penalty still ends only with expire().
  void record_timely_packet();
  // A packet arrived `excess_delay` later than by other routes.
  void record_delay(const Scale& scale, Picoseconds excess_delay, Picoseconds now);
  // Retires the component for a time that grows with its relapses.
  void hold_down(const Scale& scale, Picoseconds now);
  // The port is retired until it has answered every probe for longer than it was lately up.
  void begin_probation(const Scale& scale, Picoseconds now);
  void begin_test() { is_tested_ = true; }
  void record_passed_test(const Scale& scale, Picoseconds now);
  // A test has lost no probe. That ends only a first hold-down, since probes have no payload that
  // a link could corrupt.
  void record_lossless_test(const Scale& scale, Picoseconds now);
  // The component keeps its penalty or hold-down until it passes a later test.
  void record_failed_test(const Scale& scale, Picoseconds now);
  // Another NIC tests the link, and has found it lossy. This one tests it after one to two of the
  // longest intervals, by the random `phase`, in case the notice of its repair is lost.
  void record_remote_failure(const Scale& scale, std::uint8_t phase, Picoseconds now);
  // Ends a hold-down or a penalty. Returns false if nothing is left to remember.
  [[nodiscard]] bool expire(const Scale& scale, Picoseconds now);

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool is_retired() const { return state_ == State::kDown || state_ == State::kHeld; }
  [[nodiscard]] bool is_probed() const {
    return state_ == State::kSuspect || state_ == State::kDown;
  }
  [[nodiscard]] bool is_lossy_if_answered() const {
    return probe_count_ <= kInitialProbeCount &&
           (failure_count_ > 1 || evidence_ == Evidence::kLoss) && evidence_ < Evidence::kOutage;
  }
  [[nodiscard]] bool is_reported() const {
    return state_ == State::kSuspect && evidence_ == Evidence::kReport;
  }
  [[nodiscard]] std::uint32_t get_probe_count() const { return probe_count_; }
  [[nodiscard]] bool is_unconfirmed() const { return is_unconfirmed_; }
  [[nodiscard]] bool is_lossy() const { return is_lossy_; }
  [[nodiscard]] bool has_penalty() const { return is_lossy_ || excess_delay_ != 0; }
  [[nodiscard]] bool is_healthy() const { return state_ == State::kInUse && !has_penalty(); }
  // Probes cannot measure a delay under load, so a test ends only what losses have caused.
  [[nodiscard]] bool is_test_due(Picoseconds now) const {
    return now >= get_due_time() && !is_probed() && (is_lossy_ || is_held_for_loss_) &&
           excess_delay_ == 0;
  }
  [[nodiscard]] Picoseconds get_test_duration(const Scale& scale) const;
  [[nodiscard]] bool is_loss_confirmed() const { return failed_test_count_ != 0; }
  // Whether the component, which is about to answer, has failed so soon after its last restoration
  // that its use has cost more than it has carried.
  [[nodiscard]] bool is_flapping() const { return is_probed() && quick_relapse_count_ != 0; }
  [[nodiscard]] bool is_tested() const { return is_tested_; }
  [[nodiscard]] bool needs_initial_probe() const { return probe_count_ < kInitialProbeCount; }
  [[nodiscard]] Picoseconds get_excess_delay() const {
    return Picoseconds{static_cast<std::int64_t>(excess_delay_)};
  }
  // A loss is detected and repaired within two round trips. A component that keeps failing also
  // loses ACKs and retransmissions.
  [[nodiscard]] Picoseconds get_penalty(Picoseconds min_rtt) const {
    return get_excess_delay() + (is_lossy_ ? std::max<int>(failure_count_, 2) : 0) * min_rtt;
  }
  // The outcome of an earlier packet says nothing about the present state.
  [[nodiscard]] Picoseconds get_change_time() const { return change_time_; }
  // Of the next probe, test or call of expire().
  [[nodiscard]] Picoseconds get_due_time() const { return is_tested_ ? kNever : due_time_; }

 private:
  [[nodiscard]] Picoseconds compute_hold_time(const Scale& scale, std::uint32_t level) const;
  [[nodiscard]] Picoseconds compute_penalty_time(const Scale& scale, std::uint32_t level) const;
  void count_failure();
  void resume_use(const Scale& scale, Picoseconds now);

  Picoseconds change_time_{0};
  Picoseconds due_time_{0};
  float excess_delay_ = 0;  // A decaying maximum, in picoseconds.
  State state_ : 2 = State::kInUse;
  Evidence evidence_ : 2 = Evidence::kLoss;
  bool is_lossy_ : 1 = false;
  bool has_sporadic_loss_ : 1 = false;
  bool is_unconfirmed_ : 1 = false;  // Lossy only until the next answer.
  bool is_held_for_loss_ : 1 = false;
  bool is_tested_ : 1 = false;
  std::uint8_t failed_test_count_ : 3 = 0;    // Consecutive.
  std::uint8_t quick_relapse_count_ : 2 = 0;  // Consecutive, up to 2; see is_flapping.
  std::uint8_t failure_count_ = 0;  // Since the component was last healthy for a hold time.
  std::uint8_t probe_count_ = 0;
};

}  // namespace spray::transport
