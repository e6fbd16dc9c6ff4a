#pragma once

#include <cstdint>
#include <vector>

#include "analysis/metrics/chain_recorder.hpp"
#include "analysis/metrics/ideal_time.hpp"
#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/loss_tracker.hpp"
#include "analysis/metrics/result_chunk.hpp"
#include "analysis/metrics/throughput_tracker.hpp"
#include "analysis/metrics/transfer_timer.hpp"
#include "analysis/metrics/write_rows.hpp"
#include "analysis/suspects/evidence_collector.hpp"
#include "analysis/verdicts/failover_recorder.hpp"
#include "analysis/verdicts/incast_tracker.hpp"
#include "transport/packet.hpp"
#include "transport/work.hpp"

namespace spray::metrics {

// What a placement touches in a LeafRecorder. The sizes and counts are those of the current step.
struct alignas(32) NicProgress {
  Picoseconds next_boundary{0};  // Of an output bin or a slot.
  Picoseconds last_placement_time{0};
  std::uint64_t placed_size = 0;
  std::uint32_t missing_count : 30 = 0;
  std::uint32_t is_incast_receiver : 1 = 0;
  std::uint32_t is_recorded_by_write : 1 = 0;  // In the current slot.
  std::uint32_t trimmed_count = 0;

  // A shortcut of LeafRecorder::record_placement for a packet that repairs no loss. Returns false,
  // with nothing changed, if that has more to record.
  [[nodiscard, gnu::always_inline]] bool try_add_placement(std::uint32_t size, Picoseconds time) {
    if (time >= next_boundary || is_incast_receiver != 0 || is_recorded_by_write != 0) {
      return false;
    }
    add_placement(size, time);
    return true;
  }
  [[gnu::always_inline]] void add_placement(std::uint32_t size, Picoseconds time) {
    placed_size += size;
    last_placement_time = time;
  }
};

// Measures what happens on one leaf index. Not thread-safe; movable. `nic_index` is
// NicLocation::index, and `fault_index` an index into Scenario::faults. Times must not decrease
// for one NIC; different NICs and the fabric's calls need no common order. Calls between two steps
// count towards the later one.
class LeafRecorder {
 public:
  // The arguments must outlive the recorder. Faults that start in the future may be appended to
  // `scenario` between calls.
  LeafRecorder(const Scenario& scenario, const fabric::Network& network,
               const workload::TrafficPlan& plan, const PropagatedBoundsCache& bounds_cache,
               std::uint32_t leaf);

  // Call for every leaf, idle ones included, before the step's first post.
  void begin_step(std::uint32_t step, Picoseconds start_time);
  // Call for every leaf, on its own thread, once the step's writes are recorded. Computes the
  // leaf's share of the ideal time and formats its rows. `next_start_time` is when the next step
  // starts, or would start; no placement so far may be later.
  [[nodiscard]] ResultChunk end_step(Picoseconds next_start_time);

  // Takes what the endpoints observe.
  [[nodiscard]] suspects::EvidenceCollector& get_evidence_collector() { return evidence_; }

  // At the sender.
  void record_post(std::uint32_t nic_index, const workload::PlannedWrite& write, Picoseconds time) {
    transfers_.record_post(nic_index, write, time);
  }
  // Takes the sender's completion of its write `outgoing_index`.
  void record_completion(std::uint32_t nic_index, std::uint32_t outgoing_index, Picoseconds time) {
    transfers_.record_completion(nic_index, outgoing_index, time);
  }

  // Takes the first placement of member `member_index` of `header`, with `size` payload bytes.
  // `may_be_repair` is false only if may_repair_loss is.
  [[gnu::always_inline]] void record_placement(std::uint32_t nic_index,
                                               const transport::PacketHeader& header,
                                               std::uint32_t member_index, std::uint32_t size,
                                               Picoseconds time, bool may_be_repair = true) {
    NicProgress& progress = progress_[nic_index];
    if (time >= progress.next_boundary) [[unlikely]] {
      advance_time(nic_index, time);
    }
    if ((may_be_repair && progress.missing_count != 0) || progress.is_incast_receiver != 0)
        [[unlikely]] {
      record_watched_placement(nic_index, header, member_index, time);
    }
    if (progress.is_recorded_by_write != 0) {
      // The immediate of a scenario's write is its incoming index.
      failover_.record_placement(nic_index, header.data.immediate, size + kHeaderSize);
    }
    progress.add_placement(size, time);
  }
  [[nodiscard]] NicProgress& get_progress(std::uint32_t nic_index) { return progress_[nic_index]; }
  // Whether a member of the stripe `header` may be missing, until the next record_missing_packet.
  [[nodiscard]] bool may_repair_loss(std::uint32_t nic_index,
                                     const transport::PacketHeader& header) const {
    return progress_[nic_index].missing_count != 0 && losses_.may_have_loss(header);
  }
  // Takes, at the destination, a data packet that a fault destroyed at `loss_time` and whose bytes
  // are not placed yet. Its later placement gives a loss repair time.
  void record_missing_packet(std::uint32_t nic_index, const transport::PacketHeader& header,
                             std::uint32_t member_index, std::uint32_t fault_index,
                             Picoseconds loss_time);
  // Starts loading what the NIC's placements will touch.
  void prefetch_receiver(std::uint32_t nic_index) const {
    prefetch_line(&progress_[nic_index]);
    throughput_.prefetch_bin(nic_index);
    failover_.prefetch_receiver(nic_index);
  }
  // The same for the placements of the stripe with `header`, once that has been loaded.
  void prefetch_placement(std::uint32_t nic_index, const transport::PacketHeader& header) const {
    if (progress_[nic_index].missing_count != 0) {
      losses_.prefetch_filter(header);
    }
  }
  // Takes, after its placement, the data packet that lets its receiver complete a write.
  void record_final_packet(const transport::PacketHeader& header, transport::Member member,
                           Picoseconds time) {
    chains_.record_final_packet(header, member, chunk_.start_time, time);
  }
  // Takes a data packet that was trimmed, rejected or already placed.
  void record_unplaced_packet(const transport::PacketHeader& header, transport::Member member,
                              Picoseconds time) {
    chains_.record_unplaced_packet(header, member, chunk_.start_time, time);
  }
  // Takes the arrival of a trimmed header.
  void record_trimmed_header(std::uint32_t nic_index) { ++progress_[nic_index].trimmed_count; }
  // Takes each write once, at its destination's leaf.
  void record_write(const WriteRecord& record);
  // Takes each posted write again at the step's end, by its incoming index.
  void record_write_times(std::uint32_t nic_index, std::uint32_t write_index, WriteTimes times) {
    failover_.record_write_times(nic_index, write_index, times);
  }
  // Takes the time of the first post of `nic` in a block that has predecessors.
  void record_first_post(NicId nic, std::uint32_t traffic_block, Picoseconds time);
  // Takes each rank of a graph block just before end_step.
  void record_rank(RankRecord record);
  void record_path_event(NicId nic, const transport::PathEvent& event);
  // Takes an endpoint's running totals. Call before end_step and before Endpoint::reset.
  void record_endpoint(std::uint32_t nic_index, const transport::Counters& counters,
                       std::uint64_t memory_size);

  // Adds `totals` to this leaf's ports of one plane and tier: for each event, or in bulk.
  void record_ports(std::uint32_t plane, PortTier tier, const PortTotals& totals);
  // Takes an untrimmed data packet from `source` that the fault destroyed or corrupted on `link`.
  void record_fault_loss(std::uint32_t fault_index, LinkId link, NicId source, Picoseconds time,
                         bool is_parity = false);
  // Takes an untrimmed data packet from `source` that enters a link of the fault's target, lost or
  // not. Needed from FaultTotals::kBaselineDuration before the fault to kReuseHorizon after it.
  void record_fault_crossing(std::uint32_t fault_index, NicId source, Picoseconds time);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(chunk_, progress_, endpoints_, sampled_writes_, first_posts_, chains_, throughput_,
            transfers_, failover_, incasts_, evidence_, losses_);
  }

 private:
  struct EndpointTotals {
    transport::Counters counters;
    std::uint64_t peak_memory_size = 0;
  };

  void advance_time(std::uint32_t nic_index, Picoseconds time);
  void record_watched_placement(std::uint32_t nic_index, const transport::PacketHeader& header,
                                std::uint32_t member_index, Picoseconds time);
  void add_post(const SegmentKey& segment, Picoseconds time);
  void attribute_failed_write(const WriteRecord& record);
  void attach_evidence(std::vector<SlowWrite>& writes) const;

  LeafContext context_;
  const PropagatedBoundsCache* bounds_cache_;
  WriteSampler sampler_;
  FaultSelector fault_selector_;
  ResultChunk chunk_;
  std::vector<NicProgress> progress_;
  std::vector<EndpointTotals> endpoints_;
  WriteRowBuffer sampled_writes_;
  std::vector<RankRecord> ranks_;  // Empty between rounds.
  FirstPostTable first_posts_;
  ChainRecorder chains_;
  ThroughputTracker throughput_;
  TransferTimer transfers_;
  FailoverRecorder failover_;
  IncastTracker incasts_;
  suspects::EvidenceCollector evidence_;
  LossTracker losses_;
};

}  // namespace spray::metrics
