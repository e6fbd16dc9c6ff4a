#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.hpp"
#include "transport/compact_number.hpp"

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

struct SendLimit {
  std::uint32_t packet_count = 0;  // Of the next stripe; 0 until an ACK arrives.
  Picoseconds time{0};             // The earliest for that stripe.
};

// A stripe that a connection has just sent.
struct Transmission {
  float wire_size;
  float backlog;  // Wire bytes that are left to send.
  std::uint32_t unacknowledged_count = 0;
  std::uint32_t in_flight_count = 0;
  std::uint32_t turn_stripe_count = 1;  // Of each of the connection's turns.
  // The receiver bounds its rate, and not its NIC's other peers: there are none, or it has a
  // fan-in.
  bool is_receiver_bound = false;
  bool is_fan_in_start = false;  // It has a fan-in, and its NIC began less than a round trip ago.
  bool is_chained = false;       // Its credit spans the pause between two writes.
};

// What the stripe tells the receiver.
struct GrantUsage {
  bool is_limited = false;  // A higher grant would be used.
  // The backlog ends within a round trip or a packet, when the other senders can first use this
  // share.
  bool is_finishing = false;
};

// What congestion control knows about the queues in which a stripe may wait.
struct CongestionStatus {
  bool is_receiver_overloaded = false;  // Since the stripe was sent.
  bool may_overflow = false;  // A full queue may have dropped the packet with no other sign.
  // In which the connection's packets in flight are delivered. A deep buffer can hold them all.
  Picoseconds flight_time{0};
  Picoseconds min_query_interval{0};  // For a peer that is known to be busy.
};

// What one ACK, or one loss to congestion, says about the path. Times are in picoseconds.
struct CongestionFeedback {
  Picoseconds send_time;
  float base_round_trip = 0;          // 0 on a host network.
  float queueing_delay = 0;           // Mean over the arrived packets.
  std::uint32_t in_flight_count = 0;  // Of the connection, the reported packets included.
  float packet_size = 0;              // The mean of the stripe, on the wire.

  std::uint32_t arrived_count = 0;
  std::uint32_t dropped_count = 0;  // Trimmed, or lost to a full queue.
  std::uint32_t marked_count = 0;
  bool is_marked = false;
  bool is_dropped_at_last_hop = false;
  // The receiver's report; `sender_count` is 0 if there is none.
  std::uint32_t sender_count = 0;
  CompactNumber grant_divisor{};  // The line rate over the granted rate.
  float trim_share = 0;

  // Those before the last hop.
  [[nodiscard]] std::uint32_t count_fabric_drops() const {
    return is_dropped_at_last_hop ? 0 : dropped_count;
  }
};

}  // namespace spray::transport
