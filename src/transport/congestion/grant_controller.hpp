#pragma once

#include <utility>

#include "transport/congestion/controller_base.hpp"
#include "transport/congestion/grant_pacer.hpp"

namespace spray::transport {

// `congestion_control = "adaptive"` on a fabric: each connection sends at its receiver's grant.
class GrantController : public ControllerDefaults {
 public:
  static constexpr bool kGrantsRates = true;

  [[nodiscard]] static bool is_selected(const Profile& profile) {
    return profile.is_fabric() && profile.config.congestion_control == CongestionControl::kAdaptive;
  }

  void set_connections(std::span<SendConnection> connections) { connections_ = connections.data(); }
  [[nodiscard]] GrantPacer& get_state(std::uint32_t index) {
    return connections_[index].grant_pacer;
  }
  [[nodiscard]] const GrantPacer& get_state(std::uint32_t index) const {
    return connections_[index].grant_pacer;
  }

  void reserve_connections(std::uint32_t count) { window_credits_.reserve(count); }
  void add_connection(const Profile& profile) {
    window_credits_.emplace_back();
    if (has_deep_buffers(profile)) {
      max_divisors_.emplace_back();
    }
  }

  // The last senders of an incast end with high grants. A deep buffer would hold their whole bursts
  // in the next one, and the others would stall behind those.
  void resume_connection(const Profile& profile, std::uint32_t index, std::uint32_t fan_in,
                         Picoseconds now) {
    window_credits_[index] = 0;
    GrantPacer& pacer = get_state(index);
    if (fan_in != 0) [[unlikely]] {
      pacer.apply_fan_in(profile, fan_in, now);
    }
    if (!max_divisors_.empty() && pacer.get_idle_time(now) > profile.drain_time) {
      const CompactNumber max_divisor = std::exchange(max_divisors_[index], {});
      pacer.set_grant_divisor({std::max(max_divisor.bits, pacer.get_grant_divisor().bits)});
    }
  }

  [[nodiscard]] SendLimit get_limit(const Profile& profile, std::uint32_t index,
                                    std::uint32_t in_flight_count, Picoseconds now) const {
    if (static_cast<float>(in_flight_count) >= profile.max_window) [[unlikely]] {
      in_flight_count -= std::min<std::uint32_t>(window_credits_[index], in_flight_count);
    }
    return get_state(index).get_limit(profile, in_flight_count, now);
  }

  [[nodiscard]] GrantUsage record_transmission(const Profile& profile, std::uint32_t index,
                                               const Transmission& transmission, Picoseconds now) {
    return get_state(index).record_transmission(profile, transmission, now);
  }

  bool handle_feedback(NicContext& nic, std::uint32_t index, const CongestionFeedback& feedback,
                       Picoseconds now) {
    const std::uint32_t dropped_count = feedback.count_fabric_drops();
    const float mark_sample = std::array{
        kMinShare, 1.0F}[dropped_count + std::uint32_t{feedback.is_marked} != 0];  // No branch.
    mark_share_ += std::min(static_cast<float>(feedback.arrived_count + dropped_count) /
                                nic.profile->max_window,
                            1.0F) *
                   (mark_sample - mark_share_);
    if (!max_divisors_.empty()) [[unlikely]] {
      max_divisors_[index].bits = std::max(max_divisors_[index].bits, feedback.grant_divisor.bits);
    }
    if (2 * static_cast<float>(feedback.in_flight_count) >= nic.profile->max_window) [[unlikely]] {
      update_window_credit(*nic.profile, index, feedback);
    }
    return get_state(index).handle_feedback(nic, feedback, now);
  }

  [[nodiscard]] bool is_congested() const {
    constexpr float kMinMarkShare = 0.05F;
    return mark_share_ >= kMinMarkShare;
  }
  [[nodiscard]] float get_window_size(const Profile& profile, std::uint32_t index) const {
    return get_state(index).get_size(profile);
  }
  [[nodiscard]] CongestionStatus get_status(const Profile& profile, std::uint32_t index,
                                            std::uint32_t in_flight_count,
                                            Picoseconds send_time) const {
    return {.is_receiver_overloaded = get_state(index).has_overload_since(send_time),
            .may_overflow = !profile.has_trimming && is_congested(),
            .flight_time = convert_to_duration(convert_to_float(profile.round_trip) *
                                               static_cast<float>(in_flight_count) /
                                               get_window_size(profile, index))};
  }

  [[nodiscard]] std::size_t get_memory_size() const {
    return max_divisors_.get_memory_size() + window_credits_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(mark_share_, max_divisors_, window_credits_);
  }

 private:
  // Profile::max_window counts full packets. A window of short ones doubles in each round trip
  // without a queue, up to the grant. Its whole size at once would overrun a degraded receiver.
  void update_window_credit(const Profile& profile, std::uint32_t index,
                            const CongestionFeedback& feedback) {
    const bool has_queue = feedback.is_marked || feedback.dropped_count != 0 ||
                           2 * feedback.queueing_delay >=
                               convert_to_float(std::min(profile.drain_time, profile.round_trip));
    const float change = static_cast<float>(feedback.arrived_count + feedback.dropped_count) *
                         (has_queue ? -4.0F : 1.0F);
    const float max_credit = std::min(get_window_size(profile, index) *
                                              static_cast<float>(profile.config.mtu + kHeaderSize) /
                                              std::max(feedback.packet_size, 1.0F) -
                                          profile.max_window,
                                      static_cast<float>(profile.sequence_range));
    std::uint16_t& credit = window_credits_[index];
    credit = static_cast<std::uint16_t>(
        std::max(std::min(static_cast<float>(credit) + change, max_credit), 0.0F));
  }

  SendConnection* connections_ = nullptr;
  float mark_share_ = 0;  // Moving average over about a full window.
  // Of each pacer's lowest grant since it was idle for a drain time. Empty without deep buffers.
  FlatArray<CompactNumber> max_divisors_;
  FlatArray<std::uint16_t> window_credits_;  // Packets that do not count against the window.
};

}  // namespace spray::transport
