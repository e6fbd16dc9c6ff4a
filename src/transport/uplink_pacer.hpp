#pragma once

#include "transport/congestion_feedback.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// Paces all that a NIC sends to other leaves, if its own is oversubscribed. As in FAST TCP, the
// equilibrium rate is a function of the queueing delay, so NICs that meet the same queues get the
// same rate.
// Rates are multiples of the NIC's equal share of the uplinks, in each plane that it can use.
class UplinkPacer {
 public:
  [[nodiscard]] Picoseconds get_next_send_time() const { return next_send_time_; }
  // The count of whole stripes so far.
  [[nodiscard]] std::uint64_t get_stripe_count() const { return slot_count_ / kSlotsPerStripe; }

  // The NIC has used, or left idle, `slot_count` packet slots of `plane_count` planes.
  void record_transmission(const Profile& profile, std::uint32_t slot_count,
                           std::uint32_t plane_count, Picoseconds now);
  // Takes feedback from another leaf.
  void handle_feedback(const Profile& profile, const CongestionFeedback& feedback);

 private:
  static constexpr std::uint64_t kSlotsPerStripe = 720'720;  // Divisible by 1 to 16.

  [[nodiscard]] float compute_rate(const Profile& profile) const;
  // In one round trip.
  [[nodiscard]] float compute_rate_change(const Profile& profile, float rate,
                                          float round_trip) const;

  Picoseconds next_send_time_ = -kNever;
  std::uint64_t slot_count_ = 0;

  float base_rate_ = 1;       // At the target delay.
  float queueing_delay_ = 0;  // Moving average.
  float plane_count_ = 1;     // Of the latest stripe.
  bool is_starting_ = true;   // No queue was seen since the NIC was last idle.
};

}  // namespace spray::transport
