#pragma once

#include "transport/congestion/delivery_planes.hpp"
#include "transport/congestion/rate_controller.hpp"
#include "transport/nic_context.hpp"

namespace spray::transport {

// Paces all that a NIC sends through the uplinks of an oversubscribed leaf, at the share that the
// LeafArbiter grants. Its RateController corrects for capacity that the arbiter does not know is
// lost, and finds spare capacity while there is no arbiter.
class UplinkPacer {
 public:
  struct Transmission {
    float wire_size;            // Of the packets, their ACK, and the slots that were left idle.
    std::uint32_t plane_count;  // Whose shares the connection may use.
    bool lacks_plane;           // A port of the NIC does not reach the peer.
  };

  [[nodiscard]] Picoseconds get_next_send_time() const { return next_send_time_; }
  // Of the NIC's line rate.
  [[nodiscard]] float get_share(const NicContext& nic) const;
  // Whether a plane has been missing for so long that the arbiters know if it is a whole leaf's.
  [[nodiscard]] bool has_settled_planes() const;

  // Takes changes of the posted and the unsent bytes of the connections to other leaves.
  void add_demand(std::int64_t posted_size, std::int64_t backlog) {
    weight_ += posted_size;
    backlog_ += backlog;
  }
  [[nodiscard]] float get_backlog() const { return static_cast<float>(backlog_); }
  [[nodiscard]] bool has_demand() const { return weight_ != 0; }
  [[nodiscard]] LeafDemand take_demand(const Profile& profile, Picoseconds now);

  void record_transmission(const NicContext& nic, const Transmission& transmission,
                           Picoseconds now);
  void record_deliveries(PlaneMask planes) { planes_.record_deliveries(planes); }
  [[gnu::noinline]] void handle_feedback(const NicContext& nic, const CongestionFeedback& feedback,
                                         Picoseconds now);

 private:
  // Whether the next transmission restarts the controller, whose rate is that of earlier traffic.
  [[nodiscard]] bool has_paused(const Profile& profile, Picoseconds now) const {
    return next_send_time_ < now - profile.loss_deadline;
  }

  Picoseconds next_send_time_ = -kNever;
  std::int64_t weight_ = 0;
  std::int64_t backlog_ = 0;
  DeliveryPlanes planes_;
  std::uint32_t lacking_score_ = 0;  // Rises with each demand that follows a missing plane.
  bool lacks_plane_ = false;         // Since the last demand.
  RateController controller_;
};

}  // namespace spray::transport
