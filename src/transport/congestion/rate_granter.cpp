#include "transport/congestion/rate_granter.hpp"

#include <utility>

namespace spray::transport {
namespace {

float get_leaf_plane_share(const NicContext& nic) {
  return nic.leaf_shares.is_granted() ? static_cast<float>(nic.leaf_shares.plane_count) /
                                            static_cast<float>(nic.profile->port_count)
                                      : 1;
}

}  // namespace

void RateGranter::add_sender(Entry& entry, float size, Priority priority) {
  release_weight(entry);
  shares_.set_size(entry.share, size, priority);
  entry.is_recent = true;
  if (entry.is_remote) {
    remote_weight_ += entry.share.size.decode_integer();
  }
}

void RateGranter::limit_reservation(const Profile& profile, Entry& entry,
                                    std::uint32_t packet_count) {
  if (entry.share.is_raised && !has_many_senders(profile) &&
      is_short_write(profile, packet_count)) {
    shares_.cancel_raise(entry.share);
    entry.is_finishing = true;
  }
}

void RateGranter::release_weight(Entry& entry) {
  entry.is_finishing = false;
  if (entry.is_remote && entry.share.is_active) {
    remote_weight_ -= entry.share.size.decode_integer();
  }
}

void RateGranter::remove_sender(Entry& entry) {
  release_weight(entry);
  shares_.remove(entry.share);
}

void RateGranter::record_stripe(const NicContext& nic, const Entry& entry,
                                const PacketHeader& header, bool has_slot, float packet_size,
                                Picoseconds now) {
  if (now - std::exchange(last_arrival_time_, now) > nic.profile->round_trip &&
      shares_.get_count() <= 1) {
    controller_.restart(now);
  }
  if (nic.profile->pod_profile != nullptr &&
      nic.profile->topology->get_distance(nic.id, header.source) == Distance::kFabric)
      [[unlikely]] {
    other_pod_end_time_ = now + nic.profile->loss_deadline;
  }
  float size = static_cast<float>(count_bits(header.plane_mask)) * packet_size;
  if (get_capacity_share(nic) < port_share_) {
    if (!entry.is_remote) {
      return;
    }
    // The leaf's links also lose the slots of retired routes, and carry the ACKs.
    size += ((header.flags & HeaderFlags::kHasIdleSlot) != 0 ? packet_size : 0) + kHeaderSize;
    size /= get_remote_share();
  }
  // Among many senders, a released share covers the last stripes until the others learn of it.
  const bool has_share =
      has_slot || (entry.share.is_active && !entry.is_finishing) || has_many_senders(*nic.profile);
  controller_.record_stripe(size, (header.flags & HeaderFlags::kIsRateLimited) != 0);
  if ((header.data.weight_bits & WeightFlags::kIsChained) != 0) [[unlikely]] {
    controller_.record_chained_write(size);
  } else if (!has_share &&
             is_short_write(*nic.profile, nic.profile->count_packets(header.data.write_size))) {
    controller_.record_short_write(size);
  }
}

void RateGranter::record_outcomes(const NicContext& nic, PlaneMask usable_planes,
                                  const Outcomes& outcomes, Picoseconds now) {
  // The feedback loop has the round trip of the farthest sender.
  const Profile& profile = nic.profile->pod_profile != nullptr && now >= other_pod_end_time_
                               ? *nic.profile->pod_profile
                               : *nic.profile;
  controller_.record_outcomes(outcomes.packet_count, outcomes.marked_count, outcomes.dropped_count);
  if (!controller_.is_update_due(profile, now)) {
    return;
  }
  port_share_ =
      static_cast<float>(count_bits(usable_planes)) / static_cast<float>(profile.port_count);
  const float leaf_share = remote_weight_ == 0 ? 0 : nic.leaf_shares.incoming;
  controller_.update_multiple(
      profile,
      {.capacity = get_capacity_share(nic) * profile.byte_rate,
       .flow_count = shares_.get_count(),
       .equal_multiple =
           profile.equal_uplink_share / std::max(leaf_share, profile.equal_uplink_share),
       // With this, the smallest share is the whole capacity.
       .max_multiple = static_cast<float>(shares_.get_count() + 1) /
                       (ShareTable::kMinEqualShare * ShareTable::kNormalShare)},
      now);
}

CompactNumber RateGranter::get_grant_divisor(const NicContext& nic, const Entry& entry) const {
  const float capacity_share = get_capacity_share(nic);
  const float own_share =
      entry.is_finishing ? shares_.get_min_share(entry.share) : shares_.get_share(entry.share);
  float share = own_share * controller_.get_multiple() * capacity_share;
  if (!entry.is_remote && capacity_share < port_share_) [[unlikely]] {
    // Senders on the NIC's own leaf divide what the others leave of its ports. That can be nothing
    // if none of them is active.
    const float size = entry.share.size.decode();
    const float local_size =
        std::max({shares_.get_size_sum() - static_cast<float>(remote_weight_), size, 1.0F});
    const float spare_share = port_share_ - capacity_share * get_remote_share();
    share = std::max(
        share, std::max(own_share, size / local_size) * controller_.get_multiple() * spare_share);
  }
  return share >= port_share_ ? CompactNumber{} : CompactNumber::encode(1 / share);
}

LeafDemand RateGranter::take_demand(const NicContext& nic) {
  return {.weight = static_cast<float>(remote_weight_),
          .rate = controller_.estimate_demand(nic.profile->byte_rate * get_leaf_plane_share(nic)) *
                  get_remote_share(),
          .planes = has_demand() ? remote_planes_.take_planes(nic.profile->port_count) : 0};
}

float RateGranter::get_capacity_share(const NicContext& nic) const {
  // Where both leaves are full, only the senders' uplink pacers should bind.
  constexpr float kHeadroom = 1.005F;
  if (remote_weight_ == 0) {
    return port_share_;
  }
  return std::min(port_share_, kHeadroom * nic.leaf_shares.incoming * get_leaf_plane_share(nic) *
                                   shares_.get_size_sum() / static_cast<float>(remote_weight_));
}

}  // namespace spray::transport
