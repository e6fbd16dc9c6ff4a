#pragma once

#include "transport/congestion_feedback.hpp"
#include "transport/nic_context.hpp"

namespace spray::transport {

// Whether a port holds the first bursts of a large incast, so that no trim or drop ends them.
inline bool has_deep_buffers(const Profile& profile) {
  constexpr std::int64_t kMinRoundTripCount = 32;
  return profile.drain_time > kMinRoundTripCount * profile.round_trip;
}

// Whether a port overflows from a small excess of rate, long before any feedback can correct it.
inline bool has_shallow_buffers(const Profile& profile) {
  constexpr std::int64_t kMinDrainTimeCount = 3;
  return profile.round_trip > kMinDrainTimeCount * profile.drain_time;
}

// Paces one connection at the rate that its receiver grants: a token bucket, kept as the time at
// which it is no longer in debt. Until the first grant, the rate is the line rate.
class GrantPacer {
 public:
  [[nodiscard]] SendLimit get_limit(const Profile& profile, std::uint32_t in_flight_count,
                                    Picoseconds now) const;
  [[nodiscard]] GrantUsage record_transmission(const Profile& profile,
                                               const Transmission& transmission, Picoseconds now);
  // The connection begins a burst, as one of `fan_in` equal senders of its receiver.
  void apply_fan_in(const Profile& profile, std::uint32_t fan_in, Picoseconds now);
  // Returns whether the connection may send much earlier than before.
  bool handle_feedback(NicContext& nic, const CongestionFeedback& feedback, Picoseconds now);

  struct Remainder {
    float backlog;            // Wire bytes of the connection that were never sent.
    float other_backlog;      // Those of the NIC's other connections.
    std::uint32_t turn_size;  // In packets.
    Picoseconds time_left;    // By the receiver's FinishEstimator, as of its ACK.
    Picoseconds min_rtt;
  };
  // A sender whose NIC is the bottleneck has credit for a whole turn. Once their other writes end,
  // all senders of a late receiver would use it at once. Such a turn waits instead.
  void schedule_turn(const Profile& profile, const Remainder& remainder, Picoseconds now);

  [[nodiscard]] CompactNumber get_grant_divisor() const {
    return {static_cast<std::uint16_t>(divisor_bits_)};
  }
  void set_grant_divisor(CompactNumber divisor) {
    divisor_bits_ = std::min<std::uint16_t>(divisor.bits, 0x7fff) & 0x7fffU;
  }
  [[nodiscard]] Picoseconds get_idle_time(Picoseconds now) const { return now - next_send_time_; }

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
  void draw_send_time(NicContext& nic, std::uint32_t max_count, float packet_size, Picoseconds now);
  static std::uint64_t convert_to_tick(Picoseconds time) {
    return static_cast<std::uint64_t>(time.count()) >> 16;
  }
  [[nodiscard]] float get_divisor() const { return get_grant_divisor().decode(); }

  Picoseconds next_send_time_{0};
  std::uint64_t overload_tick_ : 46 = 0;  // Follows the latest report of an overload.
  std::uint64_t has_credit_ : 1 = 0;      // The grant did not limit the latest stripe.
  std::uint64_t is_scheduled_ : 1 = 0;  // It waits for schedule_turn's time, with its whole credit.
  std::uint64_t is_grant_final_ : 1 = 0;  // No ACK raises it before the next stripe.
  std::uint64_t divisor_bits_ : 15 = 0;   // A CompactNumber: the line rate over the grant.
};

}  // namespace spray::transport
