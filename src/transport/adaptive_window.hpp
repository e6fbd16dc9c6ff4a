#pragma once

#include "transport/congestion_feedback.hpp"
#include "transport/nic_context.hpp"

namespace spray::transport {

// One connection's congestion window, paced over its round trip so that it can be far below one
// packet. It follows the queueing delay, and jumps to the fair share when the receiver reports an
// overload.
class AdaptiveWindow {
 public:
  AdaptiveWindow() = default;
  AdaptiveWindow(const Profile& profile, Picoseconds base_round_trip)
      : size_(profile.max_window), round_trip_(convert_to_float(base_round_trip)) {}

  // Packets that may be sent as one stripe with `in_flight_count` outstanding; 0 if none.
  [[nodiscard]] std::uint32_t get_burst_limit(const Profile& profile,
                                              std::uint32_t in_flight_count) const {
    // A small window is enforced by pacing alone: one lost packet would otherwise close it.
    if (size_ < static_cast<float>(2 * kMaxStripeSize)) {
      return size_ < 1 ? 1 : profile.stripe_size;
    }
    return static_cast<float>(in_flight_count) < size_ ? profile.stripe_size : 0;
  }

  void record_transmission(const Profile& profile, std::uint32_t packet_count, Picoseconds now);
  void handle_feedback(NicContext& nic, const CongestionFeedback& feedback, Picoseconds now);

  [[nodiscard]] float get_size() const { return size_; }
  [[nodiscard]] Picoseconds get_next_send_time() const { return next_send_time_; }
  // The receiver's queues overflow so far that trimmed headers may be lost too.
  [[nodiscard]] bool is_receiver_overloaded() const { return is_receiver_overloaded_; }

 private:
  Picoseconds next_send_time_{0};
  Picoseconds last_send_time_{0};
  Picoseconds last_cut_time_{-1};
  float size_ = 0;
  float round_trip_ = 0;  // Moving average.
  float packet_gap_ = 0;  // Moving average of the time between packets sent.
  std::uint16_t sender_count_ = 1;
  bool is_receiver_overloaded_ = false;
};

// The window over all of a NIC's connections. It responds to congestion that they share, which no
// connection of many could measure in time.
class NicWindow {
 public:
  explicit NicWindow(const Profile& profile) : size_(profile.max_nic_window) {}

  [[nodiscard]] bool is_open(std::uint32_t in_flight_count) const {
    return static_cast<float>(in_flight_count) < size_;
  }
  void handle_feedback(const Profile& profile, const CongestionFeedback& feedback);

 private:
  float size_;
};

}  // namespace spray::transport
