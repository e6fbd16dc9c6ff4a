#pragma once

#include <array>

#include "transport/bits.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// The weights of a receiver's own ports, which it advertises to its senders. Only the receiver has
// the samples to regulate them, since each of many senders has few. A port loses weight while its
// packets meet far more congestion than the others': it has lost capacity, or it carries the load
// of NICs that have lost a port. Congestion that all ports share is left to the congestion control.
class PortWeights {
 public:
  // The planes of the members of one ACK.
  struct Report {
    PlaneMask arrived;
    PlaneMask marked;  // Of `arrived`.
    PlaneMask trimmed;
    std::uint32_t sender_count = 1;
  };

  // SpineWeights has a spine in the role of each plane.
  struct Shape {
    std::uint32_t plane_count;
    std::uint32_t port_count;   // The planes that are in use.
    std::uint32_t sample_size;  // Packets between two updates.
  };

  // Returns the planes that have become silent: they have had no packet in a whole sample.
  PlaneMask record_report(const Profile& profile, Report report) {
    return record_report(
        profile, {profile.plane_count, profile.port_count, profile.balance_packet_count}, report);
  }
  PlaneMask record_report(const Profile& profile, Shape shape, Report report) {
    increment_counts(packet_counts_, report.arrived | report.trimmed);
    if ((report.marked | report.trimmed) != 0) {
      increment_counts(marked_counts_, report.marked | report.trimmed);
      increment_counts(trimmed_counts_, report.trimmed);
    }
    packet_count_ += count_bits(report.arrived | report.trimmed);
    return packet_count_ >= shape.sample_size ? finish_sample(profile, shape, report.sender_count)
                                              : 0;
  }

  // Those without a packet in the current sample or, while that is short, in the previous one.
  [[nodiscard]] PlaneMask find_silent_planes(const Profile& profile) const;

  // The subset of `planes` that the next ACK advertises as retired; never all of them.
  [[nodiscard]] PlaneMask take_skipped_planes(PlaneMask planes) {
    const PlaneMask skipped_planes =
        (planes & throttled_planes_) == 0 ? 0 : draw_skipped_planes(planes);
    return skipped_planes == planes ? 0 : skipped_planes;
  }
  // The same, but possibly all of them.
  [[nodiscard]] PlaneMask draw_skipped_planes(PlaneMask planes);
  [[nodiscard]] PlaneMask get_throttled_planes() const { return throttled_planes_; }

 private:
  using PlaneCounts = std::array<std::uint16_t, kMaxPlaneCount>;
  static constexpr int kShareBits = 14;

  static void increment_counts(PlaneCounts& counts, PlaneMask planes) {
    using Vector [[gnu::vector_size(16), gnu::aligned(2), gnu::may_alias]] = std::int16_t;
    constexpr Vector kBits = {1, 2, 4, 8, 16, 32, 64, 128};
    Vector* vector = reinterpret_cast<Vector*>(counts.data());
    do {
      // A comparison that holds gives -1.
      *vector++ -= (kBits & static_cast<std::int16_t>(planes)) == kBits;
      planes >>= 8;
    } while (planes != 0);
  }
  [[nodiscard]] PlaneMask find_empty_planes(std::uint32_t plane_count) const;
  [[gnu::noinline]] PlaneMask finish_sample(const Profile& profile, Shape shape,
                                            std::uint32_t sender_count);
  void update_weights(const Profile& profile, Shape shape, std::uint32_t sender_count);

  std::uint32_t packet_count_ = 0;
  PlaneMask throttled_planes_ = 0;
  PlaneMask silent_planes_ = 0;  // In the latest sample.
  std::uint32_t phase_ = 0;
  PlaneCounts packet_counts_{};  // These three are since the last update.
  PlaneCounts marked_counts_{};  // With the trimmed packets.
  PlaneCounts trimmed_counts_{};
  // In units of 2^-kShareBits: the integral term below its maximum, and the weight below 1.
  std::array<std::int16_t, kMaxPlaneCount> integral_deficits_{};
  std::array<std::int16_t, kMaxPlaneCount> skip_shares_{};
};

}  // namespace spray::transport
