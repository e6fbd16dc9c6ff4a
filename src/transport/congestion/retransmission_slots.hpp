#pragma once

#include <optional>

#include "transport/congestion_feedback.hpp"
#include "transport/packet.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// Spaces the retransmissions of short writes at a receiver (journal/short-writes.md). Their senders
// have too few packets left for a rate to act on, and each further trim costs them a round trip.
class RetransmissionSlots {
 public:
  // The mean wire size of the packets of a connection's last write, if that has a few stripes and
  // `sender_count` such writes take about a round trip; otherwise 0.
  [[nodiscard]] static std::uint16_t get_packet_size(const Profile& profile, const DataFields& data,
                                                     std::uint32_t sender_count) {
    constexpr std::uint32_t kMaxPacketCount = 8 * kMaxStripeSize;
    const std::uint32_t packet_count = profile.count_packets(data.write_size);
    if (!profile.grants_rates || (data.weight_bits & 1U) != 0 || packet_count > kMaxPacketCount ||
        static_cast<float>(packet_count * sender_count) > 2 * profile.bandwidth_delay_product) {
      return 0;
    }
    return static_cast<std::uint16_t>(
        std::min(compute_mean_wire_size(data.write_size, packet_count), float{UINT16_MAX}));
  }

  // `wire_size` bytes were trimmed at a receiver of `capacity` bytes a picosecond. Returns the time
  // by which their sender should delay them, or nothing if it should follow its grant.
  [[nodiscard]] std::optional<Picoseconds> reserve_slot(const Profile& profile, float wire_size,
                                                        float capacity, Picoseconds now) {
    constexpr float kLoad = 0.9F;  // The planes of the retransmissions are random.
    const Picoseconds delay = std::max(end_time_ - now, Picoseconds{0});
    // An overload of over a round trip is left to the grants, and slots would add to those.
    if (delay > profile.round_trip || now < overload_end_time_) {
      overload_end_time_ = now + profile.round_trip;
      return std::nullopt;
    }
    end_time_ = now + delay + convert_to_duration(wire_size / (kLoad * capacity));
    return delay;
  }

 private:
  Picoseconds end_time_{0};  // Of the latest slot, less a round trip.
  Picoseconds overload_end_time_{0};
};

}  // namespace spray::transport
