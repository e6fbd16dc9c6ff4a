#pragma once

#include "transport/congestion_feedback.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// One connection's congestion window on a host network, whose rate, delay and buffers are unknown.
// Once a round trip, it moves to the size at which the measured rate fills the target delay. It
// uses the round's shortest delay, which scheduling noise and reordering do not raise. Losses count
// only above a share that a faulty link would not explain (journal/udp-congestion-control.md).
class HostWindow {
 public:
  // The driver of a receiver with more senders admits about this many at a time.
  static constexpr std::uint32_t kMaxSenderCount = 8;

  HostWindow() = default;
  explicit HostWindow(const Profile& profile);

  // Packets that may be sent as one stripe with `in_flight_count` outstanding; 0 if none.
  [[nodiscard]] std::uint32_t get_burst_limit(const Profile& profile,
                                              std::uint32_t in_flight_count) const {
    return static_cast<float>(in_flight_count) < size_ - deferred_size_ &&
                   in_flight_count < packet_limit_
               ? std::min({profile.stripe_size, static_cast<std::uint32_t>(size_), packet_limit_})
               : 0;
  }

  // The queueing delay of `feedback` is its whole round trip.
  void handle_feedback(const Profile& profile, const CongestionFeedback& feedback, Picoseconds now);

  // Packets that had been declared lost arrived after all.
  void record_late_arrivals(std::uint32_t packet_count) {
    lost_count_ -= std::min(lost_count_, packet_count);
  }

  // Flow control: a bound on the packets in flight that does not change the window.
  void set_packet_limit(std::uint32_t packet_limit) { packet_limit_ = packet_limit; }

  [[nodiscard]] float get_size() const { return size_; }

 private:
  void finish_round(const Profile& profile, float sender_count);

  Picoseconds round_start_time_{0};
  float size_ = 0;
  std::uint32_t packet_limit_ = UINT32_MAX;
  float burst_size_ = 0;
  float deferred_size_ = 0;  // `burst_size_` from when the window is full until that much is free.
  float max_growth_ = 1;     // Share of `size_` in one round.
  float base_round_trip_ = 0;
  float shortest_round_trip_ = 0;     // In this round.
  std::uint32_t peak_in_flight_ = 0;  // In this round.
  // Since the share of losses was last judged.
  std::uint32_t sample_count_ = 0;
  std::uint32_t lost_count_ = 0;
  std::uint32_t marked_count_ = 0;
};

}  // namespace spray::transport
