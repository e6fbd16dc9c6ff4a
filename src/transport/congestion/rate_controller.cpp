#include "transport/congestion/rate_controller.hpp"

#include <utility>

namespace spray::transport {

// Takes the `load` of chains in a sample of `round_trip_count`, and returns what they left unused
// of their mean. The other flows must not fill a pause, since their grants would outlast it. The
// mean falls slowly, because a late write is usually followed by several.
float RateController::estimate_paused_load(float load, float round_trip_count) {
  const float gain = round_trip_count / (load > mean_chained_load_ ? 4.0F : 16.0F);
  mean_chained_load_ += (load - mean_chained_load_) * std::min(gain, 0.5F);
  return std::max(mean_chained_load_ - load, 0.0F);
}

// Takes a sample of `response_share` response times, and returns the highest multiple. After many
// short writes have ended, the load is low until the other flows learn of their larger shares. A
// multiple that filled that gap would then overflow the queue for the next ones.
float RateController::limit_multiple(const Bottleneck& bottleneck, bool has_short_writes,
                                     float response_share) {
  const auto flow_count = static_cast<float>(bottleneck.flow_count);
  const bool has_stale_grants = has_short_writes && flow_count < 0.7F * mean_flow_count_;
  mean_flow_count_ += (flow_count - mean_flow_count_) * response_share;
  return has_stale_grants ? std::min(std::max(base_multiple_, 1.0F), bottleneck.max_multiple)
                          : bottleneck.max_multiple;
}

void RateController::update_multiple(const Profile& profile, const Bottleneck& bottleneck,
                                     Picoseconds now) {
  // The parts of each error that one response time corrects.
  constexpr float kLoadGain = 0.5F;
  constexpr float kDropGain = 0.25F;
  constexpr float kQueueGain = 0.1F;
  constexpr float kDrainGain = 0.3F;
  constexpr float kFillGain = 0.01F;
  constexpr float kDecayGain = 0.025F;
  // A load above this has packets that were sent without a grant, and says nothing of the grants.
  constexpr float kMaxGrantedLoad = 1.1F;
  constexpr float kMinFreeShare = 0.375F;
  constexpr float kMinMultiple = 0.125F;
  constexpr float kMaxHeadroom = 0.08F;  // About half of what promise 3 leaves.

  const Sample sample = std::exchange(sample_, {.start_time = now});
  // A slow link delivers stale copies long after their writes have ended. No grant caused them.
  if (bottleneck.flow_count == 0 && sample.offered_size == 0) {
    return;
  }
  const float duration = convert_to_float(now - sample.start_time);
  const float rate = sample.offered_size / duration;
  const float round_trip = convert_to_float(profile.round_trip);
  // A short write has no share. Such writes arrive at random, and would overflow the queue of a
  // full link, so half of their mean load stays free as headroom.
  const float short_write_load = sample.short_write_size / duration / bottleneck.capacity;
  mean_short_write_load_ += (std::min(short_write_load, 1.0F) - mean_short_write_load_) *
                            std::min(duration / (4 * round_trip), 0.5F);
  const float headroom = std::min(mean_short_write_load_ / 2, kMaxHeadroom);
  const float load = rate / bottleneck.capacity + headroom +
                     estimate_paused_load(sample.chained_size / duration / bottleneck.capacity,
                                          duration / round_trip);
  const float limited_share = sample.limited_size / std::max(sample.offered_size, 1.0F);
  smoothed_rate_ = is_limiting_ ? rate : smoothed_rate_ + (rate - smoothed_rate_) / 4;
  is_limiting_ = 2 * limited_share > 1;
  // Without trimming, a drop that comes with no mark is a fault's.
  const float drop_share =
      static_cast<float>(profile.has_trimming
                             ? sample.dropped_count
                             : std::min(sample.dropped_count, sample.marked_count)) /
      static_cast<float>(sample.packet_count);
  const float mark_share =
      static_cast<float>(sample.marked_count) / static_cast<float>(sample.packet_count) +
      drop_share;

  // The mark share measures the queue in drain times. Its target is at most about a round trip. The
  // target rises below an equal share, so that NICs behind one queue converge to equal shares.
  const float drain_time = convert_to_float(profile.drain_time);
  const float target_share = std::clamp(0.7F * round_trip / drain_time, 0.075F, 0.6F) +
                             2 * std::max(1 - base_multiple_ / bottleneck.equal_multiple, 0.0F);
  // A flow learns of a new multiple from the ACK of its next stripe.
  const float response_time = round_trip + mark_share * drain_time +
                              duration * static_cast<float>(bottleneck.flow_count) /
                                  static_cast<float>(2 * std::max(sample.stripe_count, 1U));
  // The part of the rate that would drain the excess queue in that time.
  const float excess_queue = std::max(mark_share - target_share, 0.0F) * drain_time / response_time;
  const float excess_drops = drop_share - profile.target_trim_share;
  const float load_error = (1 - load) / std::max(load, 0.25F);

  float change = 0;
  if (excess_queue > 0 || excess_drops > 0) {
    change =
        -kQueueGain * excess_queue - kDropGain * std::clamp(excess_drops, 0.0F, kOverloadTrimShare);
  } else if (limited_share == 0 && base_multiple_ >= 1) {
    // A multiple that limits no flow must not stay far above the next overload's.
    change = (1 / base_multiple_ - 1) * kDecayGain;
  } else {
    change = (kLoadGain * std::max(load_error, 0.0F) + kFillGain) * (1 - mark_share / target_share);
  }
  // Only limited flows respond. With few of them and a queue, the multiple is far too high.
  const bool is_slack = change <= 0 && mark_share > 0 && base_multiple_ > 1.25F;
  const float responsive_share = std::max(limited_share, is_slack ? 0.125F : 0.5F);
  change /= responsive_share;
  // The last stripes of a long write have no share either, but that load ends in a round trip.
  const float free_share = std::max(1 - short_write_load - headroom, kMinFreeShare);
  if (load > 1) {
    // The shares sum to the capacity, so the load alone takes the multiple no lower than the part
    // of it that short writes leave.
    change = std::min(
        {change, 0.0F,
         std::max(kLoadGain * load_error / responsive_share, free_share / base_multiple_ - 1)});
  }

  const float min_multiple =
      load > kMaxGrantedLoad ? std::min(base_multiple_, free_share) : kMinMultiple;
  const float response_share = std::min(duration / response_time, 1.0F);
  const float max_multiple =
      limit_multiple(bottleneck, headroom > kMaxHeadroom / 8, response_share);
  base_multiple_ *= 1 + std::clamp(change, -0.5F, 0.5F) * response_share;
  base_multiple_ = std::min(std::max(base_multiple_, min_multiple), max_multiple);
  multiple_ = base_multiple_ * (1 - kDrainGain * excess_queue);
}

}  // namespace spray::transport
