#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.hpp"

namespace spray::udp {

// Paces a connection below its smallest window. A loss is repaired only after a query, so the least
// age of a queried stripe bounds the rate of both. That age doubles while most packets are lost, as
// behind a policer that many senders share, and halves otherwise.
class LossBackoff {
 public:
  // Both return whether get_interval() has changed.
  bool record_losses(std::uint32_t packet_count, Picoseconds now) {
    lost_count_ += packet_count;
    if (now < next_update_time_) {
      return false;
    }
    const bool is_overloaded = lost_count_ > kLossesPerDelivery * delivered_count_;
    const bool has_changed =
        set_interval(is_overloaded ? std::min(std::max(2 * interval_, kMinInterval), kMaxInterval)
                                   : interval_ / 2);
    next_update_time_ = now + std::max(interval_, kMinInterval);
    return has_changed;
  }
  bool record_deliveries(std::uint32_t packet_count) {
    delivered_count_ += packet_count;
    return delivered_count_ >= kSampleCount && lost_count_ <= delivered_count_ &&
           set_interval(interval_ / 4);
  }

  [[nodiscard]] Picoseconds get_interval() const { return interval_; }

 private:
  // Random loss of up to three quarters causes no backoff.
  static constexpr std::uint32_t kLossesPerDelivery = 3;
  static constexpr std::uint32_t kSampleCount = 16;  // The smallest window.
  // Below the transport's own delay of a query.
  static constexpr Picoseconds kMinInterval = std::chrono::microseconds{100};
  // Dead planes and MTU black holes lose most packets too, and a longer one would delay their
  // repair.
  static constexpr Picoseconds kMaxInterval = std::chrono::milliseconds{20};

  bool set_interval(Picoseconds interval) {
    lost_count_ = delivered_count_ = 0;
    const Picoseconds previous_interval = interval_;
    interval_ = interval < kMinInterval ? Picoseconds{0} : interval;
    return interval_ != previous_interval;
  }

  Picoseconds interval_{0};
  Picoseconds next_update_time_{0};
  std::uint32_t lost_count_ = 0;  // Both since the latest update.
  std::uint32_t delivered_count_ = 0;
};

}  // namespace spray::udp
