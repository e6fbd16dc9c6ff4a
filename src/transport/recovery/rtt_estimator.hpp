#pragma once

#include "transport/congestion_feedback.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// Whether `rtt` is longer than unequal cables and the latency of NICs explain.
[[nodiscard]] inline bool is_slow_round_trip(const Profile& profile, Picoseconds rtt) {
  return rtt > 8 * profile.round_trip;
}

// On fast links the loss deadline can be below what cables and NIC latency add.
[[nodiscard]] inline bool indicates_fault(const Profile& profile, Picoseconds rtt) {
  return rtt > profile.loss_deadline && is_slow_round_trip(profile, rtt);
}

// Follows the round trips of one NIC's data, and derives its loss timers from them. Queues are
// bounded, so the timers use decaying maxima rather than a mean and a deviation. Samples are in
// picoseconds.
class RttEstimator {
 public:
  struct Sample {
    float first_rtt;  // The mean of the members that a stripe's first ACK reported.
    float skew;       // From there to its latest member.
    float queueing_delay;
    bool keeps_peaks = false;  // The maxima do not decay.
  };
  // A maximum forgets its excess over the samples within about this many of them.
  static constexpr std::uint32_t kPeakSampleCount = 256;

  explicit RttEstimator(const Profile& profile);

  // The NIC has sent a stripe while no other was unacknowledged.
  void record_start(Picoseconds send_time) { start_time_ = send_time; }
  // Call before each sample, with the time at which its stripe was sent.
  void revalidate_peak(const Profile& profile, Picoseconds send_time, Picoseconds now);
  // The same for a round trip within the loss deadline, unless has_fault_peak().
  void record_timely_ack(Picoseconds now) { last_sample_time_ = now; }
  void record_sample(const Sample& sample);
  // Raises the loss timeout above `rtt`, which is that of the only route known to work.
  void record_probe_rtt(const Profile& profile, Picoseconds rtt, Picoseconds now);
  // Undoes those raises, since a faster route works.
  void discard_probe_rtts();
  // An ACK came after its stripe was declared lost. Acts once in a loss timeout. The peak stays
  // within an eighth of the timeout, unless `is_every_ack_late`.
  void back_off(const Profile& profile, Picoseconds now, bool is_every_ack_late = false);
  // Whether stripes have been unacknowledged for a loss timeout without any sample.
  [[nodiscard]] bool lacks_samples(const Profile& profile, Picoseconds now) const {
    return now - std::max(last_sample_time_, start_time_) > get_loss_timeout(profile);
  }
  // A packet has arrived twice, so it was late when it was declared lost.
  void record_duplicate(const Profile& profile, Picoseconds now);
  [[nodiscard]] bool has_fault_peak(const Profile& profile) const {
    return indicates_fault(profile, convert_to_duration(peak_rtt_)) && profile.is_fabric();
  }
  [[nodiscard]] bool is_backing_off(Picoseconds now) const { return now < next_backoff_time_; }

  // The age at which a stripe without an ACK is queried.
  [[nodiscard]] Picoseconds get_query_timeout() const {
    return convert_to_duration(peak_rtt_) + ack_margin_;
  }
  // The same for a query that follows the stripe on its route, and so cannot come too early.
  [[nodiscard]] Picoseconds get_early_query_timeout(float min_rtt) const {
    return convert_to_duration(std::min(peak_rtt_, 2 * (min_rtt + smoothed_queueing_delay_))) +
           ack_margin_;
  }
  // Added to a round trip, for the receiver's ACK delay.
  [[nodiscard]] Picoseconds get_ack_margin() const { return ack_margin_; }
  // The age at which no packet can still be on its way.
  [[nodiscard]] Picoseconds get_loss_timeout(const Profile& profile) const {
    // Longer round trips than the queues allow come from a delay fault or a loaded host.
    return std::max(profile.loss_deadline, convert_to_duration(1.25F * peak_rtt_) + ack_margin_);
  }
  // The same with evidence that the packet is in no deep queue.
  [[nodiscard]] Picoseconds get_unqueued_timeout() const { return 4 * get_query_timeout(); }
  // The time by which a member may follow its siblings.
  [[nodiscard]] Picoseconds get_reorder_window() const {
    return convert_to_duration(2 * peak_skew_);
  }
  // The age at which a member is lost, if its siblings had `sibling_rtt`.
  [[nodiscard]] Picoseconds get_reorder_timeout(Picoseconds sibling_rtt) const {
    return std::max(sibling_rtt + get_reorder_window(), convert_to_duration(peak_rtt_));
  }
  // The skew between siblings that unequal cables and queues explain.
  [[nodiscard]] float get_skew_tolerance(float min_rtt) const {
    return min_rtt / 4 + 2 * smoothed_queueing_delay_;
  }

 private:
  // Raises the loss timeout above `rtt`, which was not measured on a stripe.
  void record_slow_route(const Profile& profile, Picoseconds rtt);
  // Ends a suspension, since its fault lasts.
  void restore_peak();

  Picoseconds ack_margin_;
  Picoseconds next_backoff_time_{0};
  Picoseconds last_sample_time_{0};
  Picoseconds start_time_{0};
  Picoseconds last_delay_time_{0};  // Of the latest evidence of a round trip that needs a fault.
  float peak_rtt_;
  float data_peak_rtt_ = 0;  // `peak_rtt_` without the probes' round trips; 0 if it has none.
  float suspended_peak_rtt_ = 0;
  float peak_skew_;
  float max_skew_step_;
  float smoothed_queueing_delay_ = 0;
  bool is_unmeasured_;  // The first sample replaces `peak_rtt_`.
};

}  // namespace spray::transport
