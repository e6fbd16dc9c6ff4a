#pragma once

#include <algorithm>

#include "transport/profile.hpp"

namespace spray::transport {

// Whether a connection's peer answers, and whether its data makes progress.
struct ConnectionLiveness {
  enum class State : std::uint8_t {
    kActive,
    kSilent,     // No data is sent until the peer answers a probe.
    kDataProbe,  // Data takes the place of one probe.
  };

  // What the connection's own round trips have shown since a fault raised its NIC's loss timers.
  enum class RttClass : std::uint8_t { kUnknown, kTimely, kSlow };

  // Loss deadlines without progress after which a connection is stalled.
  static constexpr std::int64_t kStallDeadlineCount = 4;
  // Probes without backoff that the end of a stall grants.
  static constexpr std::uint8_t kFastProbeCount = 255;
  // Queries and probes in the control class that progress has not offset, at most.
  static constexpr std::uint8_t kMaxPriorityRequestCount = 2;

  Picoseconds last_answer_time{0};
  Picoseconds last_progress_time{0};
  State state : 2 = State::kActive;
  RttClass rtt_class : 2 = RttClass::kUnknown;
  bool has_probe_timer : 1 = false;
  bool has_queried : 1 = false;             // Since the last answer, on a host network.
  std::uint8_t unanswered_query_count = 0;  // Of those that are limited, since the last answer.
  std::uint8_t fast_probe_count = 0;        // Probes that may still be sent without backoff.
  std::uint8_t priority_request_count = 0;  // See kMaxPriorityRequestCount.

  // The peer had nothing to answer until `now`.
  void restart_timeouts(Picoseconds now) { last_answer_time = last_progress_time = now; }

  void record_answer(Picoseconds now) {
    last_answer_time = now;
    state = State::kActive;
    has_queried = false;
    unanswered_query_count = 0;
  }

  // A stall that ends is evidence of a flapping path, which passes one probe in tens. Backoff would
  // grow exponentially in that count. The evidence expires with each probe and each timely ACK.
  // On a host network the cause is rather a paused peer.
  void record_progress(const Profile& profile, Picoseconds now) {
    if (is_stalled(profile, now) && profile.is_fabric()) {
      fast_probe_count = kFastProbeCount;
    } else if (is_flapping()) {
      --fast_probe_count;
    }
    last_progress_time = now;
    if (priority_request_count != 0) {
      --priority_request_count;
    }
  }

  [[nodiscard]] bool is_silent() const { return state == State::kSilent; }
  [[nodiscard]] bool is_flapping() const { return fast_probe_count != 0; }
  [[nodiscard]] Picoseconds get_stall_time(Picoseconds now) const {
    return now - last_progress_time;
  }
  [[nodiscard]] bool has_recent_progress(const Profile& profile, Picoseconds now) const {
    return get_stall_time(now) <= 2 * profile.probe_interval;
  }
  [[nodiscard]] bool is_stalled(const Profile& profile, Picoseconds now) const {
    return get_stall_time(now) > kStallDeadlineCount * profile.loss_deadline;
  }
  // The interval of its probes and queries. A long outage costs few, and lasts an eighth longer.
  [[nodiscard]] Picoseconds get_backoff(Picoseconds now) const { return get_stall_time(now) / 8; }
};

}  // namespace spray::transport
