#include "transport/nic_window.hpp"

namespace spray::transport {

void NicWindow::handle_feedback(const Profile& profile, const CongestionFeedback& feedback) {
  const std::uint32_t dropped_count = feedback.is_dropped_at_last_hop ? 0 : feedback.dropped_count;
  const auto packet_count = static_cast<float>(feedback.arrived_count + dropped_count);
  if (packet_count == 0) {
    return;
  }
  const float used_size =
      std::max(static_cast<float>(feedback.nic_in_flight_count), profile.min_nic_window);
  if (dropped_count != 0) {
    size_ = std::min(size_, used_size);
  }
  const float round_trip_share = std::min(packet_count / used_size, 1.0F);
  const float mark_sample = feedback.is_marked || dropped_count != 0 ? 1 : kMinShare;
  mark_share_ += round_trip_share * (mark_sample - mark_share_);

  lost_plane_share_ = std::clamp(
      lost_plane_share_ + round_trip_share * (profile.target_trim_share / 3 -
                                              static_cast<float>(dropped_count) / packet_count),
      0.0F, kMaxLostPlaneShare);
  // Long uplink queues mark every packet; a lower share comes from a few hot destinations.
  constexpr float kUplinkMarkWeight = 0.7F;
  // The fair share is safe, so the window can yield at a far lower loss than a connection's, and
  // faster.

  const float excess_drop_share =
      static_cast<float>(dropped_count) / packet_count - 0.1F * profile.target_trim_share;
  size_ += round_trip_share * size_ *
           compute_window_correction(2.0F * excess_drop_share, kUplinkMarkWeight * mark_share_);
  size_ = std::clamp(size_, profile.min_nic_window, profile.max_window);
}

}  // namespace spray::transport
