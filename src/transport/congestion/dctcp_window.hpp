#pragma once

#include "transport/congestion/controller_base.hpp"

namespace spray::transport {

// The window of one connection under DCTCP (RFC 8257), in packets. docs/extending.md explains it.
class DctcpWindow {
 public:
  DctcpWindow() = default;
  explicit DctcpWindow(const Profile& profile)
      : size_(std::max(profile.bandwidth_delay_product, 1.0F)) {}

  [[nodiscard]] float get_size() const { return size_; }
  [[nodiscard]] std::uint32_t get_burst_limit(const Profile& profile,
                                              std::uint32_t in_flight_count) const {
    const auto size = static_cast<std::uint32_t>(size_);
    return std::min(size - std::min(size, in_flight_count), profile.stripe_size);
  }

  // Adjusts the window once a round trip.
  void handle_feedback(const Profile& profile, const CongestionFeedback& feedback,
                       Picoseconds now) {
    reported_count_ += feedback.arrived_count + feedback.dropped_count;
    marked_count_ += feedback.marked_count + feedback.dropped_count;
    if (feedback.send_time < round_start_ || reported_count_ == 0) {
      return;
    }
    const float share = static_cast<float>(marked_count_) / static_cast<float>(reported_count_);
    alpha_ += profile.gains[0] * (share - alpha_);
    size_ = marked_count_ == 0 ? size_ + profile.gains[1] : size_ * (1 - alpha_ / 2);
    size_ = std::clamp(size_, 1.0F, profile.max_window);
    round_start_ = now;
    reported_count_ = marked_count_ = 0;
  }

 private:
  Picoseconds round_start_{0};
  float size_ = 1;
  float alpha_ = 1;
  std::uint32_t reported_count_ = 0;
  std::uint32_t marked_count_ = 0;
};

class DctcpController : public WindowController<DctcpWindow> {
 public:
  static constexpr std::string_view kName = "dctcp";
  // Each has a key, a default, a minimum and a maximum.
  static constexpr std::array<Gain, 2> kGains{
      {{"alpha_gain", 1.0 / 16, 0, 1}, {"increase", 1, 0, 1000}}};
};

}  // namespace spray::transport
