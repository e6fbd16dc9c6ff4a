#pragma once

#include "transport/nic_context.hpp"

namespace spray::transport {

// Polls the other NICs of an oversubscribed leaf for two facts that the queueing delay shows only
// once the queues are long: whether they all use their shares of the uplinks, and whether a plane
// has failed at one port or for a whole leaf.
class NeighborMonitor {
 public:
  // A NIC on another leaf has acknowledged packets that were sent on `planes`.
  void record_deliveries(PlaneMask planes);

  // Assumes a saturated leaf, and polls several neighbors at once.
  void start_load_polls(NicContext& nic, PlaneMask planes, Picoseconds now);
  // These two send a poll on one of `planes` if it is due.
  void poll_load(NicContext& nic, PlaneMask planes, Picoseconds now);
  // `planes` are those that reach `peer`, and not all of the NIC's.
  void poll_planes(NicContext& nic, NicId peer, PlaneMask planes, Picoseconds now);

  // Takes a poll or its reply. `load` is UplinkTimetable::get_load() of this NIC.
  void handle_poll(NicContext& nic, const PacketHeader& header, float load, Picoseconds now);

  // Whether every neighbor that was polled has about this NIC's load or more.
  [[nodiscard]] bool is_leaf_saturated() const { return is_leaf_saturated_; }
  // Whether a connection lacks a plane that the neighbors of both its ends use.
  [[nodiscard]] bool has_port_fault(Picoseconds now) const {
    return now < std::min(near_evidence_end_time_, far_evidence_end_time_);
  }

 private:
  void select_next_neighbor(const NicContext& nic);

  Picoseconds next_load_poll_time_{0};
  Picoseconds next_plane_poll_time_ = -kNever;
  Picoseconds plane_poll_interval_{0};
  // Until these times, `missing_planes_` count as working at this NIC's leaf and at the peer's.
  Picoseconds near_evidence_end_time_{0};
  Picoseconds far_evidence_end_time_{0};
  PlaneMask missing_planes_ = 0;
  std::array<PlaneMask, 2> delivered_planes_{};  // In the current and the previous run of ACKs.
  std::uint32_t ack_count_ = 0;
  // In Topology::get_leaf_nics. It stays at a neighbor until that reports enough load.
  std::uint32_t neighbor_index_ = 0;
  std::uint32_t unanswered_count_ = 0;
  bool is_leaf_saturated_ = false;
};

}  // namespace spray::transport
