#pragma once

#include "transport/congestion_feedback.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// The window over all of a NIC's connections, for congestion of its leaf's uplinks. The NIC may
// always send at its fair share of those, so the window has no effect unless the leaf is
// oversubscribed, and no NIC falls below that share.
class NicWindow {
 public:
  explicit NicWindow(const Profile& profile) : size_(profile.initial_nic_window) {}

  // A time in the past if the window is open.
  [[nodiscard]] Picoseconds get_next_send_time(std::uint32_t in_flight_count) const {
    return static_cast<float>(in_flight_count) < size_ ? Picoseconds{0} : next_fair_time_;
  }

  // The NIC has used, or left idle, `slot_count` packet slots of `plane_count` planes.
  void record_transmission(const Profile& profile, std::uint32_t slot_count,
                           std::uint32_t plane_count, Picoseconds now) {
    if (profile.fair_packet_time.count() == 0) {
      return;
    }
    const float share_count =
        static_cast<float>(plane_count) +
        lost_plane_share_ * static_cast<float>(profile.port_count - plane_count);
    next_fair_time_ =
        std::clamp(next_fair_time_, now - profile.ack_delay, now) +
        convert_to_duration(convert_to_float(profile.fair_packet_time * slot_count) / share_count);
  }

  void handle_feedback(const Profile& profile, const CongestionFeedback& feedback);

  // Whether the NIC's packets have lately met queues.
  [[nodiscard]] bool is_congested() const {
    constexpr float kMinMarkShare = 0.05F;
    return mark_share_ >= kMinMarkShare;
  }

 private:
  static constexpr float kMaxLostPlaneShare = 0.5F;

  Picoseconds next_fair_time_{0};
  float size_;
  // A lost plane may be only a port, which leaves the uplinks and the fair share as they were. The
  // NIC keeps this part of that plane's share, and gives it up as its packets are trimmed.
  float lost_plane_share_ = kMaxLostPlaneShare;
  float mark_share_ = 0;  // Moving average over about a round trip.
};

}  // namespace spray::transport
