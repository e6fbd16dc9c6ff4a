#pragma once

#include "transport/adaptive_window.hpp"
#include "transport/host_window.hpp"
#include "transport/nscc_window.hpp"
#include "transport/uplink_pacer.hpp"

namespace spray::transport {

// What a connection keeps of its congestion control.
struct WindowHandle {
  // In the table of the profile's policy. The adaptive policy adds an entry only once the
  // connection meets congestion.
  std::uint32_t index = kNoIndex;
};

struct SendLimit {
  std::uint32_t packet_count;  // Of the next stripe; 0 until an ACK arrives.
  Picoseconds time;            // The earliest for that stripe.
};

// The congestion windows of one NIC, under the policy of its profile.
class CongestionController {
 public:
  [[nodiscard]] WindowHandle add_connection(const Profile& profile);

  [[nodiscard]] SendLimit get_limit(const Profile& profile, WindowHandle window,
                                    std::uint32_t in_flight_count, Picoseconds now) const {
    if (window.index == kNoIndex) {
      const bool is_open = static_cast<float>(in_flight_count) < profile.max_window;
      return {is_open ? profile.stripe_size : 0, Picoseconds{0}};
    }
    return get_window_limit(profile, window, in_flight_count, now);
  }

  void record_transmission(const Profile& profile, WindowHandle window, std::uint32_t packet_count,
                           float wire_size, Picoseconds now) {
    if (window.index != kNoIndex && !adaptive_windows_.empty()) {
      adaptive_windows_[window.index].record_transmission(profile, packet_count, wire_size, now);
    }
  }

  void handle_feedback(NicContext& nic, WindowHandle& window, const CongestionFeedback& feedback,
                       Picoseconds now);

  // Packets that had been declared lost arrived after all.
  void record_late_arrivals(WindowHandle window, std::uint32_t packet_count) {
    if (!host_windows_.empty()) {
      host_windows_[window.index].record_late_arrivals(packet_count);
    }
  }

  HostWindow& get_host_window(WindowHandle window) { return host_windows_.at(window.index); }

  [[nodiscard]] bool has_overload_since(WindowHandle window, Picoseconds time) const {
    if (window.index == kNoIndex || !host_windows_.empty()) {
      return false;
    }
    return nscc_windows_.empty() ? adaptive_windows_[window.index].has_overload_since(time)
                                 : nscc_windows_[window.index].has_overload_since(time);
  }

  void prefetch_window(WindowHandle window) const {
    if (window.index < adaptive_windows_.size()) {
      prefetch_object(adaptive_windows_[window.index]);
    } else if (window.index < nscc_windows_.size()) {
      prefetch_object(nscc_windows_[window.index]);
    }
  }

  UplinkPacer& get_uplink_pacer() { return uplink_pacer_; }
  // Whether the NIC's packets have lately met queues.
  [[nodiscard]] bool is_congested() const {
    constexpr float kMinMarkShare = 0.05F;
    return mark_share_ >= kMinMarkShare;
  }
  [[nodiscard]] float get_window_size(const Profile& profile, WindowHandle window) const;
  [[nodiscard]] std::size_t get_memory_size() const {
    return adaptive_windows_.get_memory_size() + nscc_windows_.get_memory_size() +
           host_windows_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(mark_share_, uplink_pacer_, adaptive_windows_, nscc_windows_, host_windows_);
  }

 private:
  [[nodiscard]] SendLimit get_window_limit(const Profile& profile, WindowHandle window,
                                           std::uint32_t in_flight_count, Picoseconds now) const;

  float mark_share_ = 0;  // Moving average over about a full window.
  UplinkPacer uplink_pacer_;
  // At most one of these tables has entries.
  FlatArray<AdaptiveWindow> adaptive_windows_;
  FlatArray<NsccWindow> nscc_windows_;
  FlatArray<HostWindow> host_windows_;
};

}  // namespace spray::transport
