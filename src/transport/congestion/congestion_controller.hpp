#pragma once

#include <utility>

#include "transport/congestion/grant_pacer.hpp"
#include "transport/congestion/nscc_window.hpp"
#include "transport/host_window.hpp"

namespace spray::transport {

// The sender's congestion control for each connection of one NIC, under the policy of its profile.
class CongestionController {
 public:
  void reserve_connections(const Profile& profile, std::uint32_t count) {
    if (profile.grants_rates) {
      pacers_.reserve(count);
    }
  }

  void add_connection(const Profile& profile) {
    if (profile.grants_rates) {
      pacers_.emplace_back();
      if (has_deep_buffers(profile)) {
        max_divisors_.emplace_back();
      }
    } else if (!profile.has_bounded_delay) {
      host_windows_.push_back(HostWindow(profile));
    } else {
      nscc_windows_.push_back(NsccWindow(profile));
    }
  }

  [[nodiscard]] SendLimit get_limit(const Profile& profile, std::uint32_t index,
                                    std::uint32_t in_flight_count, Picoseconds now) const {
    if (profile.grants_rates) {
      return pacers_[index].get_limit(profile, in_flight_count, now);
    }
    return {host_windows_.empty() ? nscc_windows_[index].get_burst_limit(profile, in_flight_count)
                                  : host_windows_[index].get_burst_limit(profile, in_flight_count)};
  }

  [[nodiscard]] GrantPacer::Usage record_transmission(const Profile& profile, std::uint32_t index,
                                                      const GrantPacer::Transmission& transmission,
                                                      Picoseconds now) {
    return profile.grants_rates ? pacers_[index].record_transmission(profile, transmission, now)
                                : GrantPacer::Usage{};
  }

  // Returns whether the connection may send much earlier than before.
  bool handle_feedback(NicContext& nic, std::uint32_t index, const CongestionFeedback& feedback,
                       Picoseconds now) {
    const Profile& profile = *nic.profile;
    if (!profile.grants_rates) {
      host_windows_.empty() ? nscc_windows_[index].handle_feedback(profile, feedback, now)
                            : host_windows_[index].handle_feedback(profile, feedback, now);
      return false;
    }
    const std::uint32_t dropped_count = feedback.count_fabric_drops();
    const float mark_sample = std::array{
        kMinShare, 1.0F}[dropped_count + std::uint32_t{feedback.is_marked} != 0];  // No branch.
    mark_share_ +=
        std::min(static_cast<float>(feedback.arrived_count + dropped_count) / profile.max_window,
                 1.0F) *
        (mark_sample - mark_share_);
    if (!max_divisors_.empty()) [[unlikely]] {
      max_divisors_[index].bits = std::max(max_divisors_[index].bits, feedback.grant_divisor.bits);
    }
    return pacers_[index].handle_feedback(nic, feedback, now);
  }

  // The idle connection has a new write. The last senders of an incast end with high grants. A deep
  // buffer would hold their whole bursts in the next one, and the others would stall behind those.
  void resume_connection(const Profile& profile, std::uint32_t index, Picoseconds now) {
    if (!max_divisors_.empty() && pacers_[index].get_idle_time(now) > profile.drain_time) {
      const CompactNumber max_divisor = std::exchange(max_divisors_[index], {});
      pacers_[index].set_grant_divisor(
          {std::max(max_divisor.bits, pacers_[index].get_grant_divisor().bits)});
    }
  }

  // Packets that had been declared lost arrived after all.
  void record_late_arrivals(std::uint32_t index, std::uint32_t packet_count) {
    if (!host_windows_.empty()) {
      host_windows_[index].record_late_arrivals(packet_count);
    }
  }

  [[nodiscard]] Picoseconds get_min_query_interval(std::uint32_t index) const {
    return host_windows_.empty() ? Picoseconds{0} : host_windows_[index].get_min_query_interval();
  }
  HostWindow& get_host_window(std::uint32_t index) { return host_windows_.at(index); }

  [[nodiscard]] bool has_overload_since(std::uint32_t index, Picoseconds time) const {
    return (!pacers_.empty() && pacers_[index].has_overload_since(time)) ||
           (!nscc_windows_.empty() && nscc_windows_[index].has_overload_since(time));
  }

  void prefetch_window(std::uint32_t index) const {
    if (!pacers_.empty()) {
      prefetch_object(pacers_[index]);
    } else if (!nscc_windows_.empty()) {
      prefetch_object(nscc_windows_[index]);
    }
  }

  // Whether the NIC's packets have lately met queues.
  [[nodiscard]] bool is_congested() const {
    constexpr float kMinMarkShare = 0.05F;
    return mark_share_ >= kMinMarkShare;
  }
  [[nodiscard]] float get_window_size(const Profile& profile, std::uint32_t index) const {
    if (profile.grants_rates) {
      return pacers_[index].get_size(profile);
    }
    return host_windows_.empty() ? nscc_windows_[index].get_size()
                                 : host_windows_[index].get_size();
  }
  // The time that the connection's `in_flight_count` packets may need. A window does not follow the
  // queue, so its packets can wait behind those of all other senders.
  [[nodiscard]] Picoseconds compute_flight_time(const Profile& profile, std::uint32_t index,
                                                std::uint32_t in_flight_count) const {
    if (profile.grants_rates) {
      return convert_to_duration(convert_to_float(profile.round_trip) *
                                 static_cast<float>(in_flight_count) /
                                 pacers_[index].get_size(profile));
    }
    return host_windows_.empty() ? nscc_windows_[index].get_max_queue_time(profile)
                                 : profile.drain_time;
  }
  [[nodiscard]] std::size_t get_memory_size() const {
    return pacers_.get_memory_size() + nscc_windows_.get_memory_size() +
           host_windows_.get_memory_size() + max_divisors_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(mark_share_, pacers_, nscc_windows_, host_windows_, max_divisors_);
  }

 private:
  float mark_share_ = 0;  // Moving average over about a full window.
  // By connection. At most one of these tables has entries.
  FlatArray<GrantPacer> pacers_;
  FlatArray<NsccWindow> nscc_windows_;
  FlatArray<HostWindow> host_windows_;
  // Of each pacer's lowest grant since it was idle for a drain time. Empty without deep buffers.
  FlatArray<CompactNumber> max_divisors_;
};

}  // namespace spray::transport
