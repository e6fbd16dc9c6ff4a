#pragma once

#include <span>

#include "base/prefetch.hpp"
#include "transport/congestion_feedback.hpp"
#include "transport/nic_context.hpp"
#include "transport/policy_registry.hpp"
#include "transport/send_connection.hpp"

namespace spray::transport {

// A congestion controller limits the connections of one NIC. It hides the defaults that do not suit
// it, and adds:
//
//   static constexpr std::string_view kName;  // Its value of `congestion_control`.
//   SendLimit get_limit(const Profile&, index, in_flight_count, now) const;
//   // Returns whether the connection may send much earlier than before.
//   bool handle_feedback(NicContext&, index, const CongestionFeedback&, now);
//   // In packets a round trip.
//   float get_window_size(const Profile&, index) const;
class ControllerDefaults {
 public:
  static constexpr std::string_view kName = "adaptive";
  // Profile::gains has their values.
  static constexpr std::array<Gain, 0> kGains{};
  // See Profile::grants_rates.
  static constexpr bool kGrantsRates = false;
  // Whether the packets that the measured round trip holds beyond the nominal one are exempt from
  // Profile::max_window.
  static constexpr bool kAllowsForLongRtt = true;

  static std::string_view get_selected_name(const TransportConfig& config) {
    return list_congestion_controls()[static_cast<std::size_t>(config.congestion_control)];
  }

  // The NIC's connections have moved.
  static void set_connections(std::span<SendConnection> /*connections*/) {}
  // The idle connection has a new write, with WriteRequest::fan_in.
  static void resume_connection(const Profile& /*profile*/, std::uint32_t /*index*/,
                                std::uint32_t /*fan_in*/, Picoseconds /*now*/) {}
  static GrantUsage record_transmission(const Profile& /*profile*/, std::uint32_t /*index*/,
                                        const Transmission& /*transmission*/, Picoseconds /*now*/) {
    return {};
  }
  // Packets that had been declared lost arrived after all.
  static void record_late_arrivals(std::uint32_t /*index*/, std::uint32_t /*packet_count*/) {}

  // Whether the NIC's packets have lately met queues.
  [[nodiscard]] static bool is_congested() { return false; }
  // What the loss detector must know about a stripe that was sent at `send_time`.
  [[nodiscard]] static CongestionStatus get_status(const Profile& /*profile*/,
                                                   std::uint32_t /*index*/,
                                                   std::uint32_t /*in_flight_count*/,
                                                   Picoseconds /*send_time*/) {
    return {};
  }

  static void prefetch_connection(std::uint32_t /*index*/) {}
};

// The base of a controller with a table of `State`, its trivially copyable state of one connection.
template <typename State>
class ControllerBase : public ControllerDefaults {
 public:
  void reserve_connections(std::uint32_t count) { states_.reserve(count); }
  void add_connection(const Profile& profile) { states_.push_back(State(profile)); }
  void prefetch_connection(std::uint32_t index) const { prefetch_object(states_[index]); }
  [[nodiscard]] std::size_t get_memory_size() const { return states_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(states_);
  }

  [[nodiscard]] State& get_state(std::uint32_t index) { return states_[index]; }
  [[nodiscard]] const State& get_state(std::uint32_t index) const { return states_[index]; }

 private:
  FlatArray<State> states_;
};

// A controller whose connections are independent windows, with no pacing.
template <typename Window>
class WindowController : public ControllerBase<Window> {
 public:
  [[nodiscard]] SendLimit get_limit(const Profile& profile, std::uint32_t index,
                                    std::uint32_t in_flight_count, Picoseconds /*now*/) const {
    return {this->get_state(index).get_burst_limit(profile, in_flight_count)};
  }
  bool handle_feedback(NicContext& nic, std::uint32_t index, const CongestionFeedback& feedback,
                       Picoseconds now) {
    this->get_state(index).handle_feedback(*nic.profile, feedback, now);
    return false;
  }
  [[nodiscard]] float get_window_size(const Profile& /*profile*/, std::uint32_t index) const {
    return this->get_state(index).get_size();
  }
};

}  // namespace spray::transport
