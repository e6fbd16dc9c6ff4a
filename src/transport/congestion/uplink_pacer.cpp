#include "transport/congestion/uplink_pacer.hpp"

#include <utility>

namespace spray::transport {
namespace {

// The score falls by 1 with every other demand, since a peer need not have a turn in each interval.
constexpr std::uint32_t kLackingStep = 8;
constexpr std::uint32_t kSettledScore = 4 * kLackingStep;

}  // namespace

float UplinkPacer::get_share(const NicContext& nic) const {
  const float multiple = controller_.get_multiple();
  return nic.leaf_shares.outgoing *
         (nic.leaf_shares.is_granted() ? std::min(multiple, 1.0F) : multiple);
}

bool UplinkPacer::has_settled_planes() const { return lacking_score_ >= kSettledScore; }

LeafDemand UplinkPacer::take_demand(const Profile& profile, Picoseconds now) {
  lacking_score_ = std::exchange(lacks_plane_, false)
                       ? std::min(lacking_score_ + kLackingStep, 2 * kSettledScore)
                       : std::max(lacking_score_, 1U) - 1;
  return {.weight = static_cast<float>(weight_),
          .rate = has_paused(profile, now) ? 1 : controller_.estimate_demand(profile.byte_rate),
          .planes = has_demand() ? planes_.take_planes(profile.port_count) : 0};
}

void UplinkPacer::record_transmission(const NicContext& nic, const Transmission& transmission,
                                      Picoseconds now) {
  // Makes up for the turns of peers on the NIC's own leaf.
  constexpr std::int64_t kMaxBurstStripeCount = 4;
  const Profile& profile = *nic.profile;
  // A burst of every NIC at its start would leave a queue that takes a hundred times as long to
  // drain.
  if (has_paused(profile, now)) {
    controller_.restart(now);
    next_send_time_ = now;
  }
  lacks_plane_ = lacks_plane_ || transmission.lacks_plane;
  const float size = transmission.wire_size * static_cast<float>(profile.port_count) /
                     static_cast<float>(transmission.plane_count);
  const Picoseconds min_time = now - kMaxBurstStripeCount * profile.slot_time;
  controller_.record_stripe(size, next_send_time_ > min_time);
  next_send_time_ = std::max(next_send_time_, min_time) +
                    convert_to_duration(size / (get_share(nic) * profile.byte_rate));
}

void UplinkPacer::handle_feedback(const NicContext& nic, const CongestionFeedback& feedback,
                                  Picoseconds now) {
  // Lets the multiple return to 1 within a few round trips.
  constexpr float kCapacityMargin = 1.1F;
  const Profile& profile = *nic.profile;
  controller_.record_outcomes(feedback.arrived_count + feedback.dropped_count,
                              feedback.marked_count, feedback.count_fabric_drops());
  if (controller_.is_update_due(profile, now)) {
    const float share = nic.leaf_shares.outgoing;
    const float max_share = nic.leaf_shares.is_granted() ? share : 1;
    controller_.update_multiple(
        profile,
        {.capacity = kCapacityMargin * max_share * profile.byte_rate,
         .flow_count = 1,
         .equal_multiple = std::min(profile.equal_uplink_share / share, 1.0F),
         .max_multiple = max_share / share},
        now);
  }
}

}  // namespace spray::transport
