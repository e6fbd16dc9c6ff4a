#pragma once

#include "transport/congestion/delivery_planes.hpp"
#include "transport/congestion/rate_controller.hpp"
#include "transport/nic_context.hpp"
#include "transport/scheduling/share_table.hpp"

namespace spray::transport {

// Divides a receiver's capacity among its senders. That is the rate of its ports or, if less, its
// share of an oversubscribed leaf's fabric links.
class RateGranter {
 public:
  // What the receiver keeps for each connection.
  struct Entry {
    [[no_unique_address]] ShareTable::Entry share;
    bool is_recent : 1 = false;          // Added since the receiver last cleared this flag.
    bool is_remote : 1 = false;          // Behind oversubscribed links. Constant.
    bool has_reduced_grant : 1 = false;  // For a sender of high priority, since it was last raised.
    bool is_finishing : 1 = false;       // Has the minimum share, which the others do not leave.
  };

  struct Outcomes {
    std::uint32_t packet_count;
    std::uint32_t marked_count;
    std::uint32_t dropped_count;
  };

  // The size by which to weigh a sender that has advertised `size` (or 0) in the stripe `header`.
  // The minimum share alone would leave 3/8 of the ports to a few long writes, however many short
  // ones wait behind their queue.
  [[nodiscard]] float weigh_write(const Profile& profile, const Entry& entry,
                                  const PacketHeader& header, float size) {
    constexpr float kMaxShortBdpShare = 0.125F;
    constexpr float kMinShortWeight = 0.25F;  // Of a long write's.
    if (entry.is_remote || (header.data.weight_bits & 1U) != 0) {
      return size;
    }
    const bool is_short = static_cast<float>(header.data.write_size) <=
                          kMaxShortBdpShare * profile.bandwidth_delay_product *
                              static_cast<float>(profile.config.mtu);
    if (!is_short) {
      long_write_size_ = size > 0 ? size : long_write_size_;
      return size;
    }
    long_write_size_ = get_sender_count() == (entry.share.is_active ? 1 : 0) ? 0 : long_write_size_;
    return std::max(size, kMinShortWeight * long_write_size_);
  }
  // Adds `entry`, or updates it.
  void add_sender(Entry& entry, float size, Priority priority);
  // The last write of the active `entry` has `packet_count` packets. If it is short, the others
  // would leave the minimum share only after its use, and it has no grant yet to release that.
  void limit_reservation(const Profile& profile, Entry& entry, std::uint32_t packet_count);
  void remove_sender(Entry& entry);
  [[nodiscard]] std::uint32_t get_sender_count() const { return shares_.get_count(); }
  [[nodiscard]] Picoseconds get_last_arrival_time() const { return last_arrival_time_; }
  // Whether a sender's share is less than a stripe in a round trip.
  [[nodiscard]] bool has_many_senders(const Profile& profile) const {
    return static_cast<float>(get_sender_count() * profile.stripe_size) >=
           profile.bandwidth_delay_product;
  }
  // Whether one has arrived since there was last no sender.
  [[nodiscard]] bool has_long_write() const { return long_write_size_ != 0; }
  [[nodiscard]] bool has_high_priority() const { return shares_.has_high_priority(); }

  // The first member of the data stripe `header` has arrived. Its members have `packet_size` bytes.
  // `has_slot`: it has the ports to itself, by the SlotArbiter.
  void record_stripe(const NicContext& nic, const Entry& entry, const PacketHeader& header,
                     bool has_slot, float packet_size, Picoseconds now);
  // Packets of a remote sender have arrived on `planes`.
  void record_planes(PlaneMask planes) { remote_planes_.record_deliveries(planes); }
  void record_outcomes(const NicContext& nic, PlaneMask usable_planes, const Outcomes& outcomes,
                       Picoseconds now);

  // Of the line rate.
  [[nodiscard]] float get_capacity_share(const NicContext& nic) const;
  // The line rate over the rate at which `entry` may send.
  [[nodiscard]] CompactNumber get_grant_divisor(const NicContext& nic, const Entry& entry) const;

  [[nodiscard]] bool has_demand() const { return remote_weight_ != 0; }
  [[nodiscard]] LeafDemand take_demand(const NicContext& nic);

 private:
  // Undoes add_sender, but for the ShareTable.
  void release_weight(Entry& entry);
  // Whether `packet_count` packets take at most a round trip at the minimum share.
  [[nodiscard]] bool is_short_write(const Profile& profile, std::uint32_t packet_count) const {
    return static_cast<float>(packet_count) *
               static_cast<float>(std::max(get_sender_count(), 1U)) <=
           ShareTable::kMinEqualShare * profile.bandwidth_delay_product;
  }

  // Of the senders' sizes, those behind oversubscribed links.
  [[nodiscard]] float get_remote_share() const {
    return static_cast<float>(remote_weight_) / std::max(shares_.get_size_sum(), 1.0F);
  }

  ShareTable shares_;
  RateController controller_;
  Picoseconds last_arrival_time_ = -kNever / 2;
  Picoseconds other_pod_end_time_{0};  // Until then, a sender in another pod counts as active.
  std::uint64_t remote_weight_ = 0;
  DeliveryPlanes remote_planes_;
  float long_write_size_ = 0;  // The latest that a long write has advertised.
  float port_share_ = 1;       // Of the ports, those that work.
};

}  // namespace spray::transport
