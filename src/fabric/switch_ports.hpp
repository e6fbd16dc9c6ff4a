#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "fabric/buffer.hpp"
#include "fabric/leaf_links.hpp"
#include "fabric/packet_sorter.hpp"

namespace spray::fabric {

// What full buffers did to packets, since the last call of SwitchPorts::take_counters.
struct PortCounters {
  std::uint64_t trimmed_packets = 0;
  std::uint64_t dropped_data_packets = 0;
  std::uint64_t dropped_headers = 0;
  std::uint64_t dropped_control_packets = 0;
  std::uint64_t peak_queue_size = 0;  // Bytes in one port's data class, since the start of the run.

  bool operator==(const PortCounters&) const = default;
};

// Buffers that the ports of all leaves on one thread reuse.
struct PortWorkspace {
  PacketSorter sorter;
  Buffer<Packet> data_queue;
  Buffer<Packet> trimmed_queue;
  Buffer<Packet> control_queue;
  FaultList plane_faults;
  FaultList link_faults;
};

// The egress ports of one hop, plane and leaf index: the uplinks or downlinks of a leaf switch, or
// the spines' ports that point at it.
//
// A port keeps no queue between runs. The packets that wait at the horizon return to one flat list
// and arrive again in the next run, at their original times, which rebuilds the same queues.
class SwitchPorts {
 public:
  SwitchPorts(const Network& network, Hop hop, std::uint32_t plane);

  // Takes `arrivals`, and commits every transmission that starts before `horizon`, which is about
  // `period` after the last one. Every packet that arrives before `horizon` must be known. Appends
  // the departures to `output`.
  void run_until(Picoseconds horizon, Picoseconds period, Buffer<Packet>& arrivals,
                 Buffer<Packet>& output, LeafLinks& links, PortWorkspace& workspace) {
    if (!arrivals.empty() || next_event_time_ < horizon) {
      run_ports(horizon, period, arrivals, output, links, workspace);
    }
  }

  // Starts loading what the next run reads, unless the ports are idle.
  void prefetch_state() const {
    if (!held_.empty()) {
      prefetch_elements(held_);
      prefetch_elements(ports_);
    }
  }

  // Takes `arrivals` for the next run.
  void hold_packets(Buffer<Packet>& arrivals);

  // A run with a horizon up to this time and no arrivals does nothing.
  [[nodiscard]] Picoseconds get_next_event_time() const { return next_event_time_; }
  [[nodiscard]] std::span<const Packet> get_held_packets() const { return held_; }
  [[nodiscard]] PortCounters take_counters();

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(next_event_time_, counters_, ports_, held_);
  }

 private:
  struct Port {
    Picoseconds idle_time{0};
    // Bytes of trimmed headers sent while the first packet of the data class has been waiting.
    std::uint64_t trimmed_size = 0;
  };

  class UniformRun;
  class GeneralRun;

  void run_ports(Picoseconds horizon, Picoseconds period, Buffer<Packet>& arrivals,
                 Buffer<Packet>& output, LeafLinks& links, PortWorkspace& workspace);

  Picoseconds next_event_time_ = kNever;
  Hop hop_;
  std::uint32_t plane_;
  std::uint64_t ecn_multiplier_;
  PortCounters counters_;
  std::vector<Port> ports_;
  Buffer<Packet> held_;
};

// The earliest time in the keys of `packets`, or kNever.
Picoseconds find_first_arrival(std::span<const Packet> packets, Picoseconds reference_time);

}  // namespace spray::fabric
