#pragma once

#include "transport/congestion_feedback.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// Paces all that a NIC sends to other leaves, if its own is oversubscribed. As in FAST TCP, the
// equilibrium rate is a function of the queueing delay, so NICs that meet the same queues get the
// same rate, summed over their planes.
// Rates are multiples of the NIC's share of the uplinks, in each plane that it can use.
// Delays are in picoseconds.
class UplinkPacer {
 public:
  struct Transmission {
    std::uint32_t slot_count;   // Packets sent, plus the slots of retired routes.
    std::uint32_t plane_count;  // That reach the peer.
    std::uint32_t peer_count;   // Connections that have data to send; at least 1.
    bool has_backlog;           // New data, of a connection that has more turns to come.
  };

  // The queueing delay in equilibrium. `total_rate` is 1 at the equal share of all planes.
  [[nodiscard]] static float compute_target_delay(const Profile& profile, float total_rate);

  [[nodiscard]] Picoseconds get_next_send_time() const { return next_send_time_; }
  [[nodiscard]] float get_rate() const { return rate_; }
  [[nodiscard]] float get_queueing_delay() const { return queueing_delay_; }
  [[nodiscard]] float compute_stripe_interval(const Profile& profile) const {
    const float equal_multiple = has_backlog_ ? active_share_ : 1;
    return convert_to_float(profile.slot_time) /
           (rate_ * (share_multiple_ != 0 ? share_multiple_ : equal_multiple));
  }

  // The NIC's share of the uplinks over the equal one, or 0 if its leaf has no horizon.
  void set_share_multiple(float multiple) { share_multiple_ = multiple; }
  // A connection to another leaf has got a backlog, or has sent all of it.
  void add_weight(std::uint64_t weight) { posted_weight_sum_ = weight_sum_ += weight; }
  void remove_weight(std::uint64_t weight) { weight_sum_ -= weight; }

  // Holds the equal share while an UplinkTimetable sets the rate, to continue from there.
  void resume_at_share(const Profile& profile, Picoseconds now);
  void set_port_fault(bool has_port_fault) { has_port_fault_ = has_port_fault; }
  [[nodiscard]] bool has_port_fault() const { return has_port_fault_; }

  void record_transmission(const Profile& profile, const Transmission& transmission,
                           Picoseconds now);
  // Takes feedback from another leaf.
  void handle_feedback(const Profile& profile, const CongestionFeedback& feedback, Picoseconds now);

 private:
  static constexpr float kNoRateLimit = 1e6F;

  enum class Phase : std::uint8_t {
    kStarting,   // No queue was seen since the NIC was last idle.
    kMeasuring,  // The ACKs now show the rate that the first queue let through.
    kDraining,   // That queue may still be long.
    kSteady,
  };

  void restart(const Profile& profile);
  [[nodiscard]] bool has_short_backlog(const Profile& profile) const;
  void relax_rate_limit(const Profile& profile, Picoseconds now);
  [[nodiscard]] bool is_compensating_port(const Profile& profile) const;
  [[nodiscard]] float select_target_delay(const Profile& profile) const;
  [[nodiscard]] float estimate_dead_link_share(const Profile& profile) const;
  [[nodiscard]] float compute_min_rate(const Profile& profile) const;
  void update_rate(const Profile& profile);
  void update_start(const Profile& profile, float arrived_share, bool has_drops, Picoseconds now);
  void measure_delivery_rate(const Profile& profile, std::uint32_t arrived_count, Picoseconds now);
  // In one round trip.
  [[nodiscard]] float compute_rate_change(const Profile& profile, float round_trip) const;

  Picoseconds next_send_time_ = -kNever;
  Picoseconds last_send_time_{0};
  Picoseconds phase_start_time_{0};  // Of Phase::kStarting or Phase::kMeasuring.
  std::uint64_t weight_sum_ = 0;
  std::uint64_t posted_weight_sum_ = 1;  // At the latest post.
  std::uint32_t measured_packet_count_ = 0;
  std::uint32_t round_turn_count_ = 0;  // Until `active_share_` is next updated.

  float rate_limit_ = kNoRateLimit;  // Starts at the rate of a short backlog's latest loss.
  float rate_ = 1;
  float base_rate_ = 1;    // At Profile::uplink_target_delay.
  float plane_count_ = 1;  // Of the latest stripe.
  float share_multiple_ = 0;
  // Moving averages.
  float queueing_delay_ = 0;
  float healthy_rate_ = 1;  // While all planes work; at least 1.
  float plane_share_ = 1;   // Of the NIC's ports.
  float fair_share_ = 1;    // CongestionFeedback::equal_share.
  // The part of an all-to-all's connections that is unfinished. They do not inherit the rate of the
  // others, since they may all end on one leaf.
  float active_share_ = 1;
  bool has_backlog_ = false;
  bool has_port_fault_ = false;  // NeighborMonitor::has_port_fault.
  Phase phase_ = Phase::kStarting;
};

}  // namespace spray::transport
