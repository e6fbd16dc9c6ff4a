#pragma once

#include <cstdint>

#include "base/topology.hpp"
#include "metrics/result_chunk.hpp"
#include "scenario/scenario.hpp"
#include "transport/packet.hpp"
#include "transport/work.hpp"

namespace spray::workload {
class TrafficPlan;
}

namespace spray::metrics {

// Measures what happens on one leaf index. Not thread-safe; movable. `nic_index` is
// NicLocation::index, and `fault_index` an index into Scenario::faults. Times must not decrease
// for one NIC; different NICs and the fabric's calls need no common order. Calls between two steps
// count towards the later one.
class LeafRecorder {
 public:
  // The arguments must outlive the recorder. Faults that start in the future may be appended to
  // `scenario` between calls.
  LeafRecorder(const Scenario& scenario, const Topology& topology,
               const workload::TrafficPlan& plan, std::uint32_t leaf);

  // Call for every leaf, idle ones included, before the step's first post.
  void begin_step(std::uint32_t step, Picoseconds start_time);
  // Call for every leaf, on its own thread, once the step's writes are recorded. Computes the
  // leaf's share of the ideal time and formats its rows. `next_start_time` is when the next step
  // starts, or would start; no placement so far may be later.
  [[nodiscard]] ResultChunk end_step(Picoseconds next_start_time);

  // Takes the first placement of member `member_index` of `header`, with `size` payload bytes.
  void record_placement(std::uint32_t nic_index, const transport::PacketHeader& header,
                        std::uint32_t member_index, std::uint32_t size, Picoseconds time);
  // Takes, at the destination, a data packet that a fault destroyed at `loss_time` and whose bytes
  // are not placed yet. Its later placement gives a loss repair time.
  void record_missing_packet(std::uint32_t nic_index, const transport::PacketHeader& header,
                             std::uint32_t member_index, std::uint32_t fault_index,
                             Picoseconds loss_time);
  // Takes the arrival of a trimmed header.
  void record_trimmed_header(std::uint32_t nic_index);
  // Takes each write once, at its destination's leaf.
  void record_write(const WriteRecord& record);
  void record_path_event(NicId nic, const transport::PathEvent& event);
  // Takes an endpoint's running totals. Call before end_step and before Endpoint::reset.
  void record_endpoint(std::uint32_t nic_index, const transport::Counters& counters,
                       std::uint64_t memory_size);

  // Adds `totals` to this leaf's ports of one plane and tier: for each event, or in bulk.
  void record_ports(std::uint32_t plane, PortTier tier, const PortTotals& totals);
  // Takes an untrimmed data packet from `source` that the fault destroyed or corrupted on `link`.
  void record_fault_loss(std::uint32_t fault_index, LinkId link, NicId source, Picoseconds time);
  // Takes an untrimmed data packet from `source` that enters a link of the fault's target, lost or
  // not. Needed from FaultTotals::kBaselineDuration before the fault to kReuseHorizon after it.
  void record_fault_crossing(std::uint32_t fault_index, NicId source, Picoseconds time);

  void visit_state(ArchiveWriter& archive);
  void visit_state(ArchiveReader& archive);
};

}  // namespace spray::metrics
