#pragma once

#include "transport/congestion/controller_base.hpp"

namespace spray::transport {

// What a driver's flow control imposes on a connection. It does not change the window.
struct FlowLimit {
  std::uint32_t packet_count = UINT32_MAX;  // No data is sent while this many are in flight.
  Picoseconds min_query_interval{0};        // For a peer that is known to be busy.
};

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
                   in_flight_count < flow_limit_.packet_count
               ? std::min({profile.stripe_size, static_cast<std::uint32_t>(size_),
                           flow_limit_.packet_count})
               : 0;
  }

  // The queueing delay of `feedback` is its whole round trip.
  void handle_feedback(const Profile& profile, const CongestionFeedback& feedback, Picoseconds now);

  // Packets that had been declared lost arrived after all.
  void record_late_arrivals(std::uint32_t packet_count) {
    lost_count_ -= std::min(lost_count_, packet_count);
  }

  void set_flow_limit(const FlowLimit& limit) { flow_limit_ = limit; }
  [[nodiscard]] Picoseconds get_min_query_interval() const {
    return flow_limit_.min_query_interval;
  }

  // Packets that may leave back to back on one plane. After a cut for losses or marks, that is half
  // of a plane's part of the window, since its buffer may hold no more.
  [[nodiscard]] float get_plane_burst_size(const Profile& profile) const {
    return std::max(size_ / static_cast<float>(2 * profile.port_count), max_growth_ * burst_size_);
  }

  [[nodiscard]] float get_size() const { return size_; }

 private:
  void finish_round(const Profile& profile, Picoseconds now);

  Picoseconds round_start_time_{0};
  FlowLimit flow_limit_;
  float size_ = 0;
  float burst_size_ = 0;
  float deferred_size_ = 0;  // `burst_size_` from when the window is full until that much is free.
  float max_growth_ = 1;     // Share of `size_` in one round.
  float base_round_trip_ = 0;
  float shortest_round_trip_ = 0;      // In this round.
  std::uint32_t peak_in_flight_ = 0;   // In this round.
  std::uint32_t delivered_count_ = 0;  // In this round.
  // Since the share of losses was last judged.
  std::uint32_t sample_count_ = 0;
  std::uint32_t lost_count_ = 0;
  std::uint32_t marked_count_ = 0;
};

// The congestion control of a host network.
class HostController : public WindowController<HostWindow> {
 public:
  [[nodiscard]] static bool is_selected(const Profile& profile) { return !profile.is_fabric(); }

  void record_late_arrivals(std::uint32_t index, std::uint32_t packet_count) {
    get_state(index).record_late_arrivals(packet_count);
  }
  [[nodiscard]] CongestionStatus get_status(const Profile& /*profile*/, std::uint32_t index,
                                            std::uint32_t /*in_flight_count*/,
                                            Picoseconds /*send_time*/) const {
    return {.min_query_interval = get_state(index).get_min_query_interval()};
  }
};

}  // namespace spray::transport
