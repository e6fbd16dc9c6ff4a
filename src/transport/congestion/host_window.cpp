#include "transport/congestion/host_window.hpp"

#include <algorithm>
#include <limits>

#include "transport/packet.hpp"

namespace spray::transport {
namespace {

constexpr float kUnmeasured = std::numeric_limits<float>::max();
constexpr float kMinSize = 2 * kMaxStripeSize;
constexpr float kInitialSize = 8 * kMaxStripeSize;

// Just below the most that one system call sends on a plane.
constexpr float kSendSize = 60'000;

constexpr float kRateHeadroom = 1.25F;

// Three times the loss of a gray link.
constexpr float kToleratedLossShare = 0.06F;
constexpr std::uint32_t kMinSampleCount = 128;

// After a cut the growth restarts here, and recovers by kGrowthRecovery in each round.
constexpr float kMinGrowth = 1.0F / 256;
constexpr float kGrowthRecovery = 1.25F;

}  // namespace

HostWindow::HostWindow(const Profile& profile)
    : size_(std::min(kInitialSize, profile.max_window)),
      burst_size_(size_ / 2),
      base_round_trip_(kUnmeasured),
      shortest_round_trip_(kUnmeasured) {}

void HostWindow::handle_feedback(const Profile& profile, const CongestionFeedback& feedback,
                                 Picoseconds now) {
  peak_in_flight_ = std::max(peak_in_flight_, feedback.in_flight_count);
  delivered_count_ += feedback.arrived_count;
  sample_count_ += feedback.arrived_count + feedback.dropped_count;
  lost_count_ += feedback.dropped_count;
  marked_count_ += feedback.is_marked ? feedback.arrived_count : 0;
  // An ACK clock would break the window into ever smaller sends, and a host pays for each send.
  const auto in_flight = static_cast<float>(feedback.in_flight_count);
  if (in_flight - static_cast<float>(feedback.arrived_count) < size_ - burst_size_ ||
      feedback.dropped_count != 0) {
    deferred_size_ = 0;
  } else if (in_flight >= size_) {
    deferred_size_ = burst_size_;
  }
  if (feedback.arrived_count == 0) {
    return;
  }
  shortest_round_trip_ = std::min(shortest_round_trip_, feedback.queueing_delay);
  const auto sender_count =
      static_cast<float>(std::clamp(feedback.sender_count, 1U, kMaxSenderCount));
  if (feedback.send_time >= round_start_time_) {
    finish_round(profile, now);
    round_start_time_ = now;
    shortest_round_trip_ = kUnmeasured;
    peak_in_flight_ = delivered_count_ = 0;
  }
  // All senders share the receiver's socket buffers, which are taken to be as large as the local
  // ones.
  size_ = std::min(size_, std::max(profile.max_window / sender_count, 1.0F));
  burst_size_ = std::min(burst_size_, size_ / 2);
  deferred_size_ = std::min(deferred_size_, burst_size_);
}

void HostWindow::finish_round(const Profile& profile, Picoseconds now) {
  // A delay that persists at the smallest window is not this connection's queue: the route changed.
  base_round_trip_ =
      size_ <= kMinSize ? shortest_round_trip_ : std::min(base_round_trip_, shortest_round_trip_);
  const float target_delay = convert_to_float(profile.target_delay);
  const float target_round_trip = base_round_trip_ + std::max(target_delay, base_round_trip_ / 4);
  // Half of the correction, since its effect shows a round later.
  float change = std::min((target_round_trip / shortest_round_trip_ - 1) / 2, max_growth_);
  max_growth_ = std::min(max_growth_ * kGrowthRecovery, 1.0F);

  if (sample_count_ >= kMinSampleCount) {
    const float loss_share = static_cast<float>(lost_count_) / static_cast<float>(sample_count_);
    const float mark_share = static_cast<float>(marked_count_) / static_cast<float>(sample_count_);
    const float cut = std::max(loss_share > kToleratedLossShare ? loss_share : 0, mark_share / 2);
    if (cut > 0) {
      change = std::min(change, -std::min(cut, 0.5F));
      max_growth_ = kMinGrowth;
    }
    sample_count_ = lost_count_ = marked_count_ = 0;
  }
  // A queue that empties once in a round hides from the shortest round trip. The window therefore
  // grows neither far beyond what the delivery rate needs, nor while it is not used.
  const float needed_size = kRateHeadroom * static_cast<float>(delivered_count_) *
                            target_round_trip /
                            std::max(convert_to_float(now - round_start_time_), 1.0F);
  const float size_limit = std::max(
      size_, std::min(std::max(needed_size, size_ + 1), 2 * static_cast<float>(peak_in_flight_)));
  // One packet more equalizes competing windows.
  size_ = std::min({std::max(size_ * (1 + change) + 1, kMinSize), size_limit, profile.max_window});
  // As in TCP's TSO autosizing, the bottleneck drains a burst in a bounded time.
  burst_size_ = std::min(size_ * target_delay / 4 / shortest_round_trip_,
                         kSendSize * static_cast<float>(profile.stripe_size) /
                             static_cast<float>(profile.config.mtu + kHeaderSize));
}

}  // namespace spray::transport
