#include "transport/congestion_controller.hpp"

namespace spray::transport {
namespace {

template <typename Window>
WindowHandle append_window(FlatArray<Window>& windows, const Window& window) {
  windows.push_back(window);
  return {static_cast<std::uint32_t>(windows.size() - 1)};
}

}  // namespace

WindowHandle CongestionController::add_connection(const Profile& profile) {
  if (profile.topology == nullptr) {
    return append_window(host_windows_, HostWindow(profile));
  }
  if (profile.config.congestion_control == CongestionControl::kNscc) {
    return append_window(nscc_windows_, NsccWindow(profile));
  }
  return {};
}

SendLimit CongestionController::get_window_limit(const Profile& profile, WindowHandle window,
                                                 std::uint32_t in_flight_count,
                                                 Picoseconds now) const {
  if (!adaptive_windows_.empty()) {
    const AdaptiveWindow& adaptive = adaptive_windows_[window.index];
    return {adaptive.get_burst_limit(profile, in_flight_count, now), adaptive.get_next_send_time()};
  }
  return {host_windows_.empty()
              ? nscc_windows_[window.index].get_burst_limit(profile, in_flight_count)
              : host_windows_[window.index].get_burst_limit(profile, in_flight_count),
          Picoseconds{0}};
}

void CongestionController::handle_feedback(NicContext& nic, WindowHandle& window,
                                           const CongestionFeedback& feedback, Picoseconds now) {
  const Profile& profile = *nic.profile;
  if (profile.topology == nullptr) {
    host_windows_[window.index].handle_feedback(profile, feedback, now);
    return;
  }
  if (profile.config.congestion_control == CongestionControl::kNscc) {
    nscc_windows_[window.index].handle_feedback(profile, feedback, now);
    return;
  }
  const std::uint32_t dropped_count = feedback.count_fabric_drops();
  const float mark_sample = std::array{
      kMinShare, 1.0F}[dropped_count + std::uint32_t{feedback.is_marked} != 0];  // No branch.
  mark_share_ +=
      std::min(static_cast<float>(feedback.arrived_count + dropped_count) / profile.max_window,
               1.0F) *
      (mark_sample - mark_share_);
  if (profile.paces_uplinks && !feedback.is_same_leaf) {
    uplink_pacer_.handle_feedback(profile, feedback, now);
  }
  if (window.index == kNoIndex && AdaptiveWindow::is_binding(profile, feedback)) {
    window = append_window(adaptive_windows_, AdaptiveWindow(profile));
  }
  if (window.index != kNoIndex) {
    adaptive_windows_[window.index].handle_feedback(nic, feedback, now);
  }
}

float CongestionController::get_window_size(const Profile& profile, WindowHandle window) const {
  if (window.index == kNoIndex) {
    return profile.max_window;
  }
  if (!adaptive_windows_.empty()) {
    return adaptive_windows_[window.index].get_size();
  }
  return host_windows_.empty() ? nscc_windows_[window.index].get_size()
                               : host_windows_[window.index].get_size();
}

}  // namespace spray::transport
