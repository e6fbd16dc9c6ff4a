#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.hpp"

namespace spray::transport {

inline float convert_to_float(Picoseconds duration) { return static_cast<float>(duration.count()); }

inline Picoseconds convert_to_duration(float picoseconds) {
  return Picoseconds{static_cast<std::int64_t>(picoseconds)};
}

// std::clamp for a `value` that often reaches a bound. GCC branches on constant bounds.
inline float clamp_float(float value, float low, float high) {
#if defined(__SSE2__)
  asm("" : "+x"(low), "+x"(high));
#endif
  return std::min(std::max(value, low), high);
}

// Floor of a moving average, since subnormal operands are slow.
inline constexpr float kMinShare = 1e-6F;
// Trim share from which a receiver is overloaded, and its senders jump to their fair shares.
inline constexpr float kOverloadTrimShare = 0.25F;
// Multiple of the fair share from which a connection takes too much.
inline constexpr float kExcessShareMultiple = 1.25F;
// A short write among long ones keeps this part of an equal share, which P4 requires to exceed 1/3.
inline constexpr float kEqualPart = 0.375F;
// Part of the lost share that a window gives up in one round trip.
inline constexpr float kLossGain = 0.5F;
// Mark share from which the queues are long enough not to run empty.
inline constexpr float kBusyMarkShare = 0.4F;

// The relative change of a window in one round trip.
inline float compute_window_correction(float drop_share, float mark_share) {
  constexpr float kIdleGain = 0.2F;
  return kIdleGain * std::max(1 - mark_share / kBusyMarkShare, 0.0F) - kLossGain * drop_share;
}

// What one ACK, or one loss to congestion, says about the path. Times are in picoseconds.
struct CongestionFeedback {
  Picoseconds send_time;
  float base_round_trip = 0;          // 0 on a host network.
  float posted_share = 1;             // Of the NIC's rate, when it last posted.
  float current_share = 1;            // The same now.
  float remaining_share = 1;          // The connection's backlog over its weight.
  float queueing_delay = 0;           // Mean over the arrived packets.
  std::uint32_t in_flight_count = 0;  // Of the connection, the reported packets included.

  std::uint32_t peer_count = 0;  // Connections of the NIC that have data to send.
  std::uint32_t arrived_count = 0;
  std::uint32_t dropped_count = 0;  // Trimmed, or lost to a full queue.
  bool has_excess_share = false;    // The scheduler now gives it more than the receiver can take.
  bool is_same_leaf = false;
  bool is_marked = false;
  bool is_dropped_at_last_hop = false;
  // The receiver's report; `sender_count` is 0 if there is none.
  std::uint32_t sender_count = 0;
  float fair_share = 1;  // Of its rate.
  // For the uplink pacer: `fair_share` if it is fresh and all senders have the same, else 1.
  float equal_share = 1;
  float trim_share = 0;
  float mark_share = 0;

  // Those before the last hop.
  [[nodiscard]] std::uint32_t count_fabric_drops() const {
    return is_dropped_at_last_hop ? 0 : dropped_count;
  }
};

}  // namespace spray::transport
