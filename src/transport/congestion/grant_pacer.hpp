#pragma once

#include "transport/congestion_feedback.hpp"
#include "transport/nic_context.hpp"

namespace spray::transport {

// Paces one connection at the rate that its receiver grants: a token bucket, kept as the time at
// which it is no longer in debt. Until the first grant, the rate is the line rate.
class GrantPacer {
 public:
  struct Transmission {
    float wire_size;
    float backlog;  // Wire bytes that are left to send.
    std::uint32_t unacknowledged_count = 0;
    std::uint32_t in_flight_count = 0;
  };

  // What the stripe tells the receiver.
  struct Usage {
    bool is_limited = false;  // A higher grant would be used.
    // The backlog ends within a round trip or a packet, when the other senders can first use this
    // share.
    bool is_finishing = false;
  };

  [[nodiscard]] SendLimit get_limit(const Profile& profile, std::uint32_t in_flight_count,
                                    Picoseconds now) const;
  [[nodiscard]] Usage record_transmission(const Profile& profile, const Transmission& transmission,
                                          Picoseconds now);
  // Returns whether the connection may send much earlier than before.
  bool handle_feedback(NicContext& nic, const CongestionFeedback& feedback, Picoseconds now);

  // The packets of a round trip.
  [[nodiscard]] float get_size(const Profile& profile) const {
    return divisor_bits_ == 0 ? profile.max_window
                              : profile.bandwidth_delay_product / get_divisor();
  }
  // Whether the receiver's queues have overflowed so far since `time` that even trimmed headers
  // may be lost.
  [[nodiscard]] bool has_overload_since(Picoseconds time) const {
    return overload_tick_ > convert_to_tick(time);
  }

 private:
  void pause_after_overload(const Profile& profile, const CongestionFeedback& feedback, float part,
                            Picoseconds now);
  void draw_send_time(NicContext& nic, std::uint32_t max_count, float packet_size, Picoseconds now);
  static std::uint64_t convert_to_tick(Picoseconds time) {
    return static_cast<std::uint64_t>(time.count()) >> 16;
  }
  [[nodiscard]] float get_divisor() const {
    return CompactNumber{static_cast<std::uint16_t>(divisor_bits_)}.decode();
  }

  Picoseconds next_send_time_{0};
  std::uint64_t overload_tick_ : 48 = 0;  // Follows the latest report of an overload.

  std::uint64_t divisor_bits_ : 16 = 0;  // A CompactNumber: the line rate over the grant.
};

}  // namespace spray::transport
