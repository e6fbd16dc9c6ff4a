#pragma once

#include "transport/congestion_feedback.hpp"
#include "transport/nic_context.hpp"

namespace spray::transport {

// One connection's congestion window, for congestion at the receiver and on the links into its
// leaf. It is paced over the round trip, so it can be far below one packet.
//
// Long queues are no reason to slow down: at full load every queue wanders between empty and full,
// and a sender never makes up time that it gave away. The window therefore stays open until the
// receiver reports sustained trimming, or the sender foresees it. From then on it is a multiple of
// the fair share, which follows the receiver's sender count, and only that multiple is adjusted.
class AdaptiveWindow {
 public:
  AdaptiveWindow() = default;
  explicit AdaptiveWindow(const Profile& profile) : size_(profile.max_window) {}

  // Whether `feedback` ends the state in which a window is open.
  [[nodiscard]] static bool is_binding(const Profile& profile, const CongestionFeedback& feedback);

  // Packets that may be sent as one stripe with `in_flight_count` outstanding; 0 if none.
  [[nodiscard]] std::uint32_t get_burst_limit(const Profile& profile, std::uint32_t in_flight_count,
                                              Picoseconds now) const;

  void record_transmission(const Profile& profile, std::uint32_t packet_count, float wire_size,
                           Picoseconds now);
  void handle_feedback(NicContext& nic, const CongestionFeedback& feedback, Picoseconds now);

  [[nodiscard]] float get_size() const { return size_; }
  [[nodiscard]] Picoseconds get_next_send_time() const { return next_send_time_; }
  // Whether the receiver's queues have overflowed so far since `time` that even trimmed headers
  // may be lost.
  [[nodiscard]] bool has_overload_since(Picoseconds time) const {
    return last_overload_time_ >= time;
  }

 private:
  [[nodiscard]] bool has_seen_overload() const { return hold_end_time_.count() != 0; }
  [[nodiscard]] Picoseconds compute_interval(const Profile& profile, float packet_count) const;
  // Stripes are short enough that one is sent every two round trips, down to single packets.
  [[nodiscard]] std::uint32_t get_paced_stripe_size(const Profile& profile) const {
    return std::clamp(static_cast<std::uint32_t>(2 * size_), 1U, profile.stripe_size);
  }
  void adjust_size(const Profile& profile, const CongestionFeedback& feedback);
  void update_round_trip(const Profile& profile, const CongestionFeedback& feedback);
  void follow_fair_size(float fair_size, Picoseconds now);
  void cut_to_fair_size(NicContext& nic, const CongestionFeedback& feedback, float fair_size,
                        Picoseconds now);

  Picoseconds next_send_time_{0};
  Picoseconds last_send_time_{0};
  Picoseconds last_overload_time_{-1};
  Picoseconds hold_end_time_{0};   // Reports on earlier packets still reflect the last overload.
  float size_ = 0;                 // In full packets.
  float packet_fill_ = 1;          // Moving average of the packets' size, in full packets.
  float fair_size_ = 0;            // 0 while the window is open.
  float round_trip_ = 0;           // Over which the window is paced.
  bool has_excess_share_ = false;  // At the latest feedback.
};

}  // namespace spray::transport
