#pragma once

#include "transport/arrival_offsets.hpp"
#include "transport/congestion/uplink_pacer.hpp"
#include "transport/nic_context.hpp"

namespace spray::transport {

// Distributes the rate of an UplinkPacer. The ports of a paced NIC have spare capacity, so a slot
// that it skips on a route with a long queue is made up on the others. At full load nothing else
// evens out the queues of the spines, or frees a plane for a neighbor that has lost a port.
// Delays are in picoseconds.
class UplinkBalancer {
 public:
  // What one ACK says about a stripe.
  struct Report {
    std::uint32_t leaf;
    std::uint32_t label;
    std::uint32_t peer_count;  // Connections that have data to send; at least 1.
    PlaneMask peer_planes;     // That reach the peer.
    PlaneMask stripe_planes;
    MemberMask arrived;
    MemberMask trimmed;
    MemberDelays delays;
    float mean_delay;
  };

  void record_report(NicContext& nic, const UplinkPacer& pacer, const Report& report);

  // The subset of `planes` that a stripe with `label` to `leaf` leaves out. The pacer responds to
  // the skip share that all of `peer_planes` have in common.
  [[nodiscard]] PlaneMask take_skipped_planes(const Profile& profile, std::uint32_t leaf,
                                              std::uint32_t label, PlaneMask planes,
                                              PlaneMask peer_planes);
  // The position in the rotation over the spines. It advances once each plane has had its slot.
  [[nodiscard]] std::uint64_t get_stripe_count() const { return stripe_count_; }
  // Returns the planes of `ready_planes` that have a slot at the position. Advances if none has.
  [[nodiscard]] PlaneMask find_free_slots(PlaneMask ready_planes) {
    if ((ready_planes & ~used_planes_) == 0) {
      ++stripe_count_;
      used_planes_ = 0;
    }
    return ready_planes & ~used_planes_;
  }
  [[nodiscard]] bool has_free_slot(PlaneMask planes) const { return (planes & ~used_planes_) != 0; }
  void use_slots(PlaneMask planes) { used_planes_ |= planes; }

  [[nodiscard]] std::size_t get_memory_size() const {
    return spine_credits_.get_memory_size() + planes_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(mean_delay_, stripe_count_, used_planes_, spine_credits_, planes_);
  }

 private:
  // Destination leaves that are equal modulo this share their PlaneStates.
  static constexpr std::uint32_t kLeafGroupCount = 8;

  struct PlaneState {
    float excess_delay = 0;  // Moving average, over the pacer's delay.
    float integral = 0;      // Of `skip_share`; below 0 it is a margin against noise.
    float skip_share = 0;
    float skip_credit = 0;
  };

  [[nodiscard]] std::span<PlaneState> get_plane_states(const Profile& profile, std::uint32_t leaf) {
    return std::span(planes_).subspan(std::size_t{leaf % kLeafGroupCount} * profile.plane_count,
                                      profile.plane_count);
  }
  // Requires source routes.
  [[nodiscard]] float& get_spine_credit(const Profile& profile, std::uint32_t label,
                                        std::uint32_t plane) {
    return spine_credits_[label * profile.plane_count + plane];
  }
  void allocate_tables(NicContext& nic);

  std::uint64_t stripe_count_ = 0;
  PlaneMask used_planes_ = 0;
  float mean_delay_ = 0;            // Moving average of the queueing delay.
  FlatArray<float> spine_credits_;  // By spine and plane. A credit of 1 skips one slot.
  FlatArray<PlaneState> planes_;    // By leaf group and plane.
};

}  // namespace spray::transport
