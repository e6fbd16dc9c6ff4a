#pragma once

#include "transport/congestion/controller_base.hpp"

namespace spray::transport {

// The rate of one connection under DCQCN (Zhu et al., SIGCOMM 2015), as a share of its line rate.
// The timers run only when the connection sends or gets an ACK, with the same result.
class DcqcnRate {
 public:
  // The defaults are the paper's, whose additive step is 40 Mbit/s on a link of 40 Gbit/s.
  static constexpr std::array<Gain, 8> kGains{{
      {"alpha_gain", 1.0 / 256, 1e-6, 1},
      {"alpha_period", 55e6, 1e6, 1e12, Gain::Unit::kPicoseconds},
      {"notification_interval", 50e6, 0, 1e12, Gain::Unit::kPicoseconds},
      {"increase_period", 55e6, 1e6, 1e12, Gain::Unit::kPicoseconds},
      {"increase_bytes", 10e6, 1024, 1e12, Gain::Unit::kBytes},
      {"fast_recovery_steps", 5, 0, 100},
      {"additive_increase", 0.001, 1e-6, 1},
      {"hyper_increase", 0.01, 0, 1},
  }};

  DcqcnRate() = default;
  explicit DcqcnRate(const Profile& /*profile*/) {}

  [[nodiscard]] Picoseconds get_next_send_time() const { return next_send_time_; }
  [[nodiscard]] float get_share() const { return share_; }
  void record_transmission(const Profile& profile, float wire_size, Picoseconds now);
  void handle_ack(const Profile& profile, bool is_marked, Picoseconds now);

 private:
  void run_timers(const Profile& profile, Picoseconds now);
  void advance_periods(const Profile& profile, Picoseconds now);
  void decrease_rate(const Profile& profile, Picoseconds now);
  void increase_rate(const Profile& profile);

  Picoseconds next_send_time_{0};
  Picoseconds notification_time_{0};  // The receiver sends none earlier.
  Picoseconds alpha_time_ = kNever;   // The next expiry of each timer.
  Picoseconds increase_time_ = kNever;
  float share_ = 1;
  float target_share_ = 1;
  float alpha_ = 1;
  float sent_size_ = 0;             // Since the byte counter's last expiry.
  std::uint16_t period_count_ = 0;  // Expiries since the last decrease.
  std::uint16_t byte_period_count_ = 0;
  std::uint32_t is_notification_due_ = 0;  // A mark has arrived before `notification_time_`.
};

// `congestion_control = "dcqcn"`. ACKs echo the marks, so the sender limits the notifications.
class DcqcnController : public ControllerBase<DcqcnRate> {
 public:
  static constexpr std::string_view kName = "dcqcn";
  static constexpr auto kGains = DcqcnRate::kGains;

  [[nodiscard]] SendLimit get_limit(const Profile& profile, std::uint32_t index,
                                    std::uint32_t in_flight_count, Picoseconds /*now*/) const {
    return {static_cast<float>(in_flight_count) < profile.max_window ? profile.stripe_size : 0,
            get_state(index).get_next_send_time()};
  }
  GrantUsage record_transmission(const Profile& profile, std::uint32_t index,
                                 const Transmission& transmission, Picoseconds now) {
    get_state(index).record_transmission(profile, transmission.wire_size, now);
    return {};
  }
  bool handle_feedback(NicContext& nic, std::uint32_t index, const CongestionFeedback& feedback,
                       Picoseconds now) {
    get_state(index).handle_ack(*nic.profile, feedback.is_marked || feedback.dropped_count != 0,
                                now);
    return false;
  }
  [[nodiscard]] float get_window_size(const Profile& profile, std::uint32_t index) const {
    return get_state(index).get_share() * profile.bandwidth_delay_product;
  }
  // A rate does not bound the queue.
  [[nodiscard]] static CongestionStatus get_status(const Profile& profile, std::uint32_t /*index*/,
                                                   std::uint32_t /*in_flight_count*/,
                                                   Picoseconds /*send_time*/) {
    return {.may_overflow = !profile.has_trimming, .flight_time = profile.drain_time};
  }
};

}  // namespace spray::transport
