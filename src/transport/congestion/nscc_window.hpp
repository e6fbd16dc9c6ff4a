#pragma once

#include "transport/congestion/controller_base.hpp"

namespace spray::transport {

// The baseline congestion control: Ultra Ethernet's NSCC, for one connection, in packets.
class NsccWindow {
 public:
  static constexpr std::array<Gain, 6> kGains{{
      {"max_window", 1.5, 0.01, 100},
      {"target_delay", 1, 0.01, 100},
      {"fast_increase", 0.25, 0, 100},
      {"proportional_increase", 4, 0, 1000},
      {"fair_increase", 5, 0, 1000},
      {"decrease", 0.8, 0, 10},
  }};

  NsccWindow() = default;
  explicit NsccWindow(const Profile& profile) : size_(get_max_size(profile)) {}

  // Packets that may be sent as one stripe with `in_flight_count` outstanding; 0 if none.
  [[nodiscard]] std::uint32_t get_burst_limit(const Profile& profile,
                                              std::uint32_t in_flight_count) const;
  void handle_feedback(const Profile& profile, const CongestionFeedback& feedback, Picoseconds now);
  [[nodiscard]] bool has_overload_since(Picoseconds time) const {
    return last_overload_time_ >= time;
  }
  [[nodiscard]] float get_size() const { return size_; }
  // The time in which the receiver's queue drains if each of its senders has the largest window.
  [[nodiscard]] Picoseconds get_max_queue_time(const Profile& profile) const;

 private:
  struct Constants;
  // In the order of kGains.
  enum GainIndex : std::uint8_t {
    kMaxWindow,
    kTargetDelay,
    kFastIncrease,
    kProportionalIncrease,
    kFairIncrease,
    kDecrease
  };

  static float get_max_size(const Profile& profile) {
    return std::max(profile.gains[kMaxWindow] * profile.bandwidth_delay_product, 1.0F);
  }
  // Returns true if the feedback is to be ignored.
  bool run_quick_adapt(const Profile& profile, const Constants& constants,
                       const CongestionFeedback& feedback, Picoseconds now);
  void handle_arrivals(const Profile& profile, const Constants& constants,
                       const CongestionFeedback& feedback, Picoseconds now);

  Picoseconds last_overload_time_{-1};  // For loss detection, which all policies share.
  Picoseconds last_adjustment_time_{0};
  Picoseconds last_decrease_time_{0};
  Picoseconds period_end_time_{0};  // Of quick adapt; 0 before the first feedback.
  float size_ = 0;
  float pending_increase_ = 0;
  float average_delay_ = 0;
  float uncongested_count_ = 0;
  std::uint32_t unadjusted_count_ = 0;
  std::uint32_t period_delivered_count_ = 0;
  std::uint32_t ignored_count_ = 0;  // Packets in flight at the last quick adapt, yet to report.
  std::uint16_t sender_count_ = 0;   // The receiver's latest report; 0 if there is none.
  bool is_quick_adapt_triggered_ = false;
};

// `congestion_control = "nscc"` on a fabric.
class NsccController : public WindowController<NsccWindow> {
 public:
  static constexpr bool kAllowsForLongRtt = false;
  static constexpr std::string_view kName = "nscc";
  static constexpr auto kGains = NsccWindow::kGains;

  // A window does not follow the queue, so its packets can wait behind those of all other senders.
  [[nodiscard]] CongestionStatus get_status(const Profile& profile, std::uint32_t index,
                                            std::uint32_t /*in_flight_count*/,
                                            Picoseconds send_time) const {
    return {.is_receiver_overloaded = get_state(index).has_overload_since(send_time),
            .flight_time = get_state(index).get_max_queue_time(profile)};
  }
};

}  // namespace spray::transport
