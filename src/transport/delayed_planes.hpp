#pragma once

#include <algorithm>

#include "transport/bits.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// Planes that a NIC uses although, to some peers, their round trip is longer than queues explain.
// Timers, windows and delay samples leave that extra delay out.
class DelayedPlanes {
 public:
  [[nodiscard]] PlaneMask get_planes() const { return planes_; }
  [[nodiscard]] Picoseconds get_extra_delay() const { return extra_delay_; }

  // Whether all of `members`, of a stripe on `stripe_planes`, are on delayed planes.
  [[nodiscard]] bool contains(PlaneMask stripe_planes, MemberMask members) const {
    return (planes_ & stripe_planes) != 0 && members != 0 &&
           (get_member_planes(stripe_planes, members) & ~planes_) == 0;
  }

  // Takes the packets that the extra delay holds at line rate off `in_flight_count`.
  [[nodiscard]] std::uint32_t discount_packets(std::uint32_t in_flight_count) const {
    return in_flight_count - std::min(in_flight_count, held_count_);
  }

  void add_plane(const Profile& profile, std::uint32_t plane, Picoseconds extra_delay,
                 Picoseconds now) {
    planes_ |= PlaneMask{1} << plane;
    extra_delay_ = std::max(extra_delay_, extra_delay);
    held_count_ =
        static_cast<std::uint32_t>(count_bits(planes_) * extra_delay_ / profile.packet_time);
    sample_time_ = now;
    first_sample_deadline_ = now + extra_delay_ + profile.loss_deadline;
  }

  // Whether it is too early for samples to show which peers have the extra delay.
  [[nodiscard]] bool awaits_samples(Picoseconds now) const { return now < first_sample_deadline_; }

  // Packets on `planes` took `delay` beyond the base round trip. Returns whether that includes the
  // extra delay, which the paths to some peers do not have.
  [[nodiscard]] bool record_sample(PlaneMask planes, Picoseconds delay, Picoseconds now) {
    const bool is_delayed = (planes & planes_) != 0 && delay >= extra_delay_ * 3 / 4;
    sample_time_ = is_delayed ? now : sample_time_;
    return is_delayed;
  }

  // Forgets the planes if no sample has shown their delay lately.
  void expire_planes(const Profile& profile, Picoseconds now) {
    if (now - sample_time_ > 2 * (extra_delay_ + profile.loss_deadline)) {
      *this = {};
    }
  }

 private:
  PlaneMask planes_ = 0;
  std::uint32_t held_count_ = 0;
  Picoseconds extra_delay_{0};
  Picoseconds sample_time_{0};
  Picoseconds first_sample_deadline_{0};
};

}  // namespace spray::transport
