#pragma once

#include <array>

#include "transport/bits.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// Lets a receiver's senders leave a plane out of some stripes, if it is far more congested than the
// others: it has lost capacity, or it carries the load of NICs that have lost a port. Congestion
// that all planes share is left to the windows.
class PlaneBalancer {
 public:
  struct Report {
    PlaneMask arrived;
    PlaneMask marked;  // Of `arrived`.
    PlaneMask dropped;
    PlaneMask late = 0;     // Of `arrived`: after an earlier ACK of the stripe.
    bool is_noisy = false;  // Its drops may differ between the planes by chance.
    PlaneMask offered = 0;  // The stripe's planes, in its first report only.
    bool has_mark = true;   // On one of `arrived`, even if `marked` leaves it out.
  };

  void record_report(const Profile& profile, Report report) {
    increment_counts(packet_counts_, report.arrived | report.dropped);
    increment_counts(marked_counts_, report.marked | (report.is_noisy ? 0 : report.dropped));
    increment_counts(offered_counts_, report.offered);
    if (report.dropped != 0) {
      increment_counts(dropped_counts_, report.dropped);
      has_noisy_drops_ = has_noisy_drops_ || report.is_noisy;
    }
    if (report.late != 0) {
      increment_counts(late_counts_, report.late);
      queued_planes_ |= report.has_mark ? report.late : 0;
    }
    packet_count_ += count_bits(report.arrived | report.dropped);
    if (packet_count_ >= profile.balance_packet_count) {
      update_skip_shares(profile);
    }
  }

  // The subset of `planes` that the next ACK advertises as retired; never all of them.
  [[nodiscard]] PlaneMask take_skipped_planes(PlaneMask planes) {
    return (planes & throttled_planes_) == 0 ? 0 : draw_skipped_planes(planes);
  }

 private:
  using PlaneCounts = std::array<std::uint16_t, kMaxPlaneCount>;
  static constexpr std::int32_t kShareScale = 1 << 14;

  // The inner loop compiles to a few vector instructions.
  static void increment_counts(PlaneCounts& counts, PlaneMask planes) {
    static constexpr std::array<std::uint16_t, 8> kBits = {1, 2, 4, 8, 16, 32, 64, 128};
    std::uint16_t* count = counts.data();
    do {
#pragma GCC unroll 1
      for (const std::uint16_t bit : kBits) {
        *count = static_cast<std::uint16_t>(*count + ((planes & bit) != 0 ? 1 : 0));
        ++count;
      }
      planes >>= kBits.size();
    } while (planes != 0);
  }
  [[gnu::noinline]] void update_skip_shares(const Profile& profile);
  PlaneMask draw_skipped_planes(PlaneMask planes);

  std::uint32_t packet_count_ = 0;
  PlaneMask throttled_planes_ = 0;
  PlaneMask queued_planes_ = 0;  // With a late and marked packet since the last update.
  std::uint32_t phase_ = 0;
  bool has_noisy_drops_ = false;
  PlaneCounts packet_counts_{};  // These five are since the last update.
  PlaneCounts offered_counts_{};
  PlaneCounts marked_counts_{};
  PlaneCounts dropped_counts_{};
  PlaneCounts late_counts_{};
  // In 1/kShareScale. Below 0 a share is a margin against chance.
  std::array<std::int16_t, kMaxPlaneCount> skip_shares_{};
  // Bit n is set if the plane had a mark n updates ago.
  std::array<std::uint8_t, kMaxPlaneCount> mark_histories_{};
};

}  // namespace spray::transport
