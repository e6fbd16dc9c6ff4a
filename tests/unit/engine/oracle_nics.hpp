#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "sim/nic/leaf_nics.hpp"
#include "unit/engine/oracle_fabric.hpp"

namespace spray::engine {

struct OracleLeaf {
  OracleLeaf(const Model& model, std::uint32_t leaf)
      : recorder(model.scenario, model.network, model.environment.plan,
                 model.environment.bounds_cache, leaf),
        nics(model.environment, leaf, recorder) {}

  metrics::LeafRecorder recorder;
  nic::LeafNics nics;
  std::vector<nic::LeafMessage> inbox;
};

// Drives every NIC from the oracle's events, one packet at a time.
class OracleNics {
 public:
  // The arguments must outlive the NICs.
  OracleNics(const Model& model, EventQueue& events, OracleFabric& fabric);

  [[nodiscard]] std::span<const std::unique_ptr<OracleLeaf>> get_leaves() const { return leaves_; }
  // Of sent and delivered packets only.
  [[nodiscard]] const fabric::PacketCounts& get_packet_counts() const { return packet_counts_; }

  void schedule_all_timers();
  // Whether `event` is a timer that a later one has replaced.
  [[nodiscard]] bool is_stale(const Event& event) const;
  // Takes the packet of an event of kNicArrival.
  void receive_packet(const fabric::Link& link, const WholePacket& packet);
  // Takes an event of kNicDelivery or kNicTimer that is not stale.
  void handle_nic_event(const Event& event);

 private:
  struct NicState {
    Picoseconds timer_time = kNever;
    Picoseconds idle_deadline = kNever;  // The last one that expect_idle_endpoint has checked.
    PlaneMask down_planes = 0;
    Picoseconds fetch_end_time{0};
    Picoseconds last_delivery_time{0};
    std::deque<WholePacket> received_packets;  // Not yet delivered to the transport.
    std::array<Picoseconds, kMaxPlaneCount> port_idle_times{};
  };

  nic::SimulatedNic& get_nic(NicId id);
  // The NIC has the link signals up to `signal_time`.
  void schedule_timer(NicId id, Picoseconds signal_time);
  void deliver_packet(nic::SimulatedNic& nic, const WholePacket& packet);
  void send_stripe(nic::SimulatedNic& nic, const transport::Stripe& stripe);

  const Model* model_;
  const fabric::FaultSchedule* faults_;
  EventQueue* events_;
  OracleFabric* fabric_;
  std::vector<std::unique_ptr<OracleLeaf>> leaves_;
  std::vector<NicState> nic_states_;
  fabric::PacketCounts packet_counts_;
};

}  // namespace spray::engine
