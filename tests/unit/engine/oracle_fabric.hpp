#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <tuple>
#include <utility>
#include <vector>

#include "sim/engine/model.hpp"
#include "unit/engine/oracle_events.hpp"
#include "unit/engine/run_summary.hpp"

namespace spray::engine {

inline fabric::Link get_nic_link(const Topology& topology, fabric::Hop hop, NicId id,
                                 std::uint32_t plane) {
  return {hop, plane, topology.get_location(id).leaf, id};
}

// The oracle's links and switch ports, with explicit queues of whole packets.
class OracleFabric {
 public:
  // The arguments must outlive the fabric.
  OracleFabric(const Model& model, EventQueue& events);

  // Returns the duration of the transmission.
  Picoseconds transmit_packet(const fabric::Link& link, WholePacket packet, Picoseconds start_time);
  // Takes an event of kPortArrival or kDequeue.
  void handle_port_event(const Event& event);
  // Moves to `summary` the counts that a run includes if it reaches `end_time`, the end of a
  // window.
  void commit_counters(Picoseconds end_time, RunSummary& summary);
  // The same at the end of the last step's last window.
  void finish_counters(Picoseconds end_time, RunSummary& summary);

 private:
  struct Queue {
    std::deque<WholePacket> packets;
    std::uint64_t size = 0;

    bool try_push(const WholePacket& packet, std::uint64_t limit) {
      if (size + packet.wire_size > limit) {
        return false;
      }
      size += packet.wire_size;
      packets.push_back(packet);
      return true;
    }

    WholePacket pop_packet() {
      WholePacket packet = std::move(packets.front());
      packets.pop_front();
      size -= packet.wire_size;
      return packet;
    }
  };

  struct Port {
    Queue control;
    Queue trimmed;
    Queue data;
    std::uint32_t trimmed_size = 0;  // Sent ahead of the first data packet.
    bool is_busy = false;
  };

  // What one event at a switch port adds to the counters.
  struct CounterUpdate {
    Picoseconds time;
    fabric::Link link;
    fabric::PacketCounts packets{};
    metrics::PortTotals ports{};
    std::uint32_t sent_size = 0;
    std::uint32_t marked_count = 0;
  };

  Port& get_port(const fabric::Link& link) {
    return ports_[{link.hop, link.plane, link.leaf, link.peer, link.pod, link.core}];
  }
  CounterUpdate& add_counter_update(const fabric::Link& link);
  // The counters of a switch port cover its events before this time: docs/fabric-model.md.
  [[nodiscard]] Picoseconds get_counter_horizon(fabric::Hop hop, Picoseconds end_time) const;
  // `packet` reaches the port or NIC after `link` at `time`.
  void schedule_arrival(const fabric::Link& link, WholePacket packet, Picoseconds time);
  void enqueue_packet(const fabric::Link& link, WholePacket packet);
  void dequeue_packet(const fabric::Link& link);

  const Model* model_;
  const FabricConfig* config_;
  const fabric::FaultSchedule* faults_;
  EventQueue* events_;
  fabric::FaultList all_faults_;
  std::map<std::tuple<fabric::Hop, std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t,
                      std::uint32_t>,
           Port>
      ports_;
  std::vector<CounterUpdate> counter_updates_;
};

}  // namespace spray::engine
