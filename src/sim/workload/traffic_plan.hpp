#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "sim/workload/peer_layout.hpp"
#include "sim/workload/write_sizes.hpp"
#include "transport/work.hpp"

namespace spray::workload {

// One write of one step. Only `size` and `start` depend on the step.
struct PlannedWrite {
  NicId source;
  NicId destination;
  std::uint64_t size;
  // A lower bound of the post time as an offset in the step, with jitter and compute. Dependencies,
  // windows and the post interval can delay the post.
  Picoseconds start;
  std::uint32_t traffic_block;
  std::uint32_t round;           // A ring round above 0 also waits for the previous round.
  std::uint32_t repetition;      // Below TrafficBlock::write_count.
  std::uint32_t outgoing_index;  // Among the writes of `source`.
  std::uint32_t incoming_index;  // Among the writes to `destination`.
  std::uint32_t position;        // As in PeerEdge.
  const ListedWrite* row;        // Null unless the block is a list with triggers.
};

// Such as "the write of 4096 bytes from NIC 3 to NIC 9 (step 0, traffic block 1, round 0, write
// 0)".
std::string format_write(std::uint32_t step, const PlannedWrite& write);

// Throws the RunError of a failed self-check on `write`.
[[noreturn]] void throw_write_violation(std::uint32_t step, const PlannedWrite& write,
                                        std::string_view problem, Picoseconds now);

// Of the node instances and the transfers inside hosts of one step.
inline constexpr std::uint64_t kMaxGraphRecordCount = 10'000'000;

// The writes of a scenario, as pure functions of (seed, step, NIC). Immutable and thread-safe. Its
// memory is proportional to the NICs of each traffic block and the list rows, not to the writes.
class TrafficPlan {
 public:
  // The part of one NIC in one traffic block.
  struct Segment {
    std::uint32_t traffic_block;
    std::uint32_t member;  // In the block's PeerLayout.
    std::uint32_t outgoing_begin;
    std::uint32_t outgoing_end;
    std::uint32_t incoming_begin;
    std::uint32_t incoming_end;

    // In both directions.
    [[nodiscard]] std::uint32_t get_write_count() const {
      return outgoing_end - outgoing_begin + incoming_end - incoming_begin;
    }
  };

  // `scenario` and `topology` must outlive the plan. Throws InputError if a pattern cannot be drawn
  // or a NIC has more than kMaxWritesPerNic writes in one direction.
  TrafficPlan(const Scenario& scenario, const Topology& topology);

  // A step omits the blocks whose `every` does not divide its index in the job. Their writes keep
  // their indexes, and the counts and loads below include them.
  [[nodiscard]] bool is_posted(std::uint32_t step, std::uint32_t traffic_block) const {
    const std::uint32_t interval = get_config(traffic_block).step_interval;
    return interval == 1 || get_job_step(step) % interval == 0;
  }
  [[nodiscard]] bool has_omitted_blocks() const { return has_omitted_blocks_; }
  // The steps of the run that post the block.
  [[nodiscard]] std::uint32_t count_posting_steps(std::uint32_t traffic_block) const;
  // These cover the first `step_count` steps. The second counts the nodes of the pattern "graph".
  [[nodiscard]] std::uint32_t count_posting_steps(std::uint32_t traffic_block,
                                                  std::uint32_t step_count) const;
  [[nodiscard]] std::uint64_t count_graph_nodes(std::uint32_t step_count) const;
  // The writes that `nic` posts in `step`.
  [[nodiscard]] std::uint32_t count_posted_writes(std::uint32_t step, NicId nic) const;

  // Of one step.
  [[nodiscard]] std::uint64_t get_write_count() const { return write_count_; }
  [[nodiscard]] double get_packet_count() const { return packet_count_; }
  // Of those, the writes that can release another: all in a block with internal dependencies, and
  // each NIC's last in any other block with a successor.
  [[nodiscard]] std::uint64_t get_awaited_write_count() const { return awaited_write_count_; }
  [[nodiscard]] std::uint32_t get_outgoing_count(NicId nic) const;
  [[nodiscard]] std::uint32_t get_incoming_count(NicId nic) const;

  // Writes that become ready at the same instant are posted in `outgoing_index` order.
  [[nodiscard]] PlannedWrite get_outgoing_write(std::uint32_t step, NicId nic,
                                                std::uint32_t outgoing_index) const;
  [[nodiscard]] PlannedWrite get_incoming_write(std::uint32_t step, NicId nic,
                                                std::uint32_t incoming_index) const;

  // Of the ring that `write` belongs to; 1 for any other pattern.
  [[nodiscard]] std::uint32_t get_round_count(const PlannedWrite& write) const;

  // The first write of the ring round after `received`, at the NIC that received it. Requires that
  // the ring has such a round.
  [[nodiscard]] PlannedWrite get_next_round_write(std::uint32_t step,
                                                  const PlannedWrite& received) const;

  // Sets `writes` to those of `segment` in one direction, in index order; none if `step` omits
  // the block.
  void list_writes(std::uint32_t step, const Segment& segment, EdgeDirection direction,
                   std::vector<PlannedWrite>& writes) const;

  // The NICs that take part in the block, by Segment::member.
  [[nodiscard]] std::span<const NicId> get_members(std::uint32_t traffic_block) const {
    return blocks_[traffic_block].layout.get_members();
  }
  // Ordered by traffic block.
  [[nodiscard]] std::span<const Segment> get_segments(NicId nic) const;
  // Null if `nic` is not a member of the block.
  [[nodiscard]] const Segment* find_segment(NicId nic, std::uint32_t traffic_block) const;
  // Requires that `nic` is a member of the block.
  [[nodiscard]] const Segment& get_segment(NicId nic, std::uint32_t traffic_block) const;

  [[nodiscard]] const TrafficBlock& get_config(std::uint32_t traffic_block) const {
    return scenario_->traffic[traffic_block];
  }
  // Null unless the block has a graph. Its ranks are the block's members.
  [[nodiscard]] const GraphLayout* find_graph_layout(std::uint32_t traffic_block) const {
    return blocks_[traffic_block].layout.find_graph_layout();
  }
  [[nodiscard]] bool has_graphs() const { return has_graphs_; }
  // Whether a step keeps the times of each node of its graphs.
  [[nodiscard]] bool records_nodes() const {
    return node_instance_count_ + intra_host_transfer_count_ <= kMaxGraphRecordCount;
  }
  // The blocks whose `after` names `traffic_block`.
  [[nodiscard]] std::span<const std::uint32_t> get_successors(std::uint32_t traffic_block) const {
    return successors_[traffic_block];
  }
  // Whether writes of the block wait for other writes, or are waited for.
  [[nodiscard]] bool is_in_dependency_chain(std::uint32_t traffic_block) const {
    const TrafficBlock& block = get_config(traffic_block);
    return block.has_internal_dependencies() || !block.predecessors.empty() ||
           !successors_[traffic_block].empty();
  }
  // Whether any block has `after` or `window`.
  [[nodiscard]] bool has_block_progress() const { return has_block_progress_; }

  // Whether any write has its ends on two leaves of `topology`, which must be the plan's. The first
  // call can scan all writes. Thread-safe.
  [[nodiscard]] bool has_traffic_between_leaves(const Topology& topology) const;

  // PlannedWrite::start, given that the predecessors of the block end at offset `ready_time`.
  [[nodiscard]] Picoseconds get_start(const PlannedWrite& write, Picoseconds ready_time) const {
    return write.start +
           std::max(ready_time - get_config(write.traffic_block).start, Picoseconds{0});
  }
  // The same for a write of `nic` without a start of its own, and for the start of a graph's rank.
  [[nodiscard]] Picoseconds get_nic_start(std::uint32_t step, NicId nic,
                                          std::uint32_t traffic_block,
                                          Picoseconds ready_time) const {
    return std::max(ready_time, get_config(traffic_block).start) +
           draw_start_delay(step, nic, traffic_block);
  }
  // How long the host of `nic` computes before it posts the block.
  [[nodiscard]] Picoseconds draw_compute_time(std::uint32_t step, NicId nic,
                                              std::uint32_t traffic_block) const;
  // The minimum time from the post of a write to the NIC's next post.
  [[nodiscard]] Picoseconds draw_post_interval(std::uint32_t step, NicId nic,
                                               std::uint32_t outgoing_index) const;

  // What a collective library would tell the transport about `write`.
  [[nodiscard]] transport::AllToAllHint get_all_to_all_hint(const PlannedWrite& write) const;
  [[nodiscard]] std::uint32_t count_later_rounds(const PlannedWrite& write) const;
  [[nodiscard]] std::uint16_t get_fan_in(const PlannedWrite& write) const;
  [[nodiscard]] std::uint16_t get_exchange_round(const PlannedWrite& write) const;

  // These do not enumerate the writes of a pattern.
  [[nodiscard]] TrafficLoad compute_load(const Segment& segment, EdgeDirection direction) const;
  [[nodiscard]] TrafficLoad compute_outgoing_load(std::span<const NicId> nics) const;
  [[nodiscard]] TrafficLoad compute_incoming_load(std::span<const NicId> nics) const;
  [[nodiscard]] TrafficLoad compute_total_load() const;
  // Of all steps, without the blocks that they omit. The connections are counted once.
  [[nodiscard]] TrafficLoad compute_run_load() const;
  [[nodiscard]] TrafficLoad compute_run_load(std::span<const NicId> nics,
                                             EdgeDirection direction) const;

 private:
  struct Block {
    PeerLayout layout;
    WriteSizes sizes;
    TrafficLoad load{};                                    // Of a step that posts the block.
    std::vector<std::array<TrafficLoad, 2>> list_loads{};  // Of a list, by member and direction.
    std::uint64_t jitter_seed;
    std::uint64_t compute_seed;
    std::uint32_t writes_per_edge;  // 0 for a collective, where it depends on the group.
    bool has_edge_sizes;            // A list or a graph.
    // Whether all members have the same first indexes, so that no peer's segment has to be read.
    bool is_aligned = true;
    std::uint64_t node_instance_count = 0;
  };

  // The index from which `step` draws its traffic.
  [[nodiscard]] std::uint64_t get_job_step(std::uint32_t step) const {
    return scenario_->job.first_step + step;
  }
  // Jitter and compute.
  [[nodiscard]] Picoseconds draw_start_delay(std::uint32_t step, NicId nic,
                                             std::uint32_t traffic_block) const;
  [[nodiscard]] std::uint32_t get_writes_per_edge(std::uint32_t traffic_block,
                                                  std::uint32_t member) const;
  [[nodiscard]] PlannedWrite describe_write(std::uint32_t step, const Segment& segment,
                                            EdgeDirection direction, std::uint32_t index) const;
  [[nodiscard]] TrafficLoad compute_load(std::span<const NicId> nics,
                                         EdgeDirection direction) const;
  [[nodiscard]] TrafficLoad sum_list_load(const Block& block, std::uint32_t member,
                                          EdgeDirection direction) const;
  void index_segments(std::uint32_t nic_count);

  enum class Locality : std::uint8_t { kUnknown, kWithinLeaves, kBetweenLeaves };

  const Scenario* scenario_;
  std::shared_ptr<std::atomic<Locality>> locality_ =
      std::make_shared<std::atomic<Locality>>(Locality::kUnknown);
  std::uint64_t write_count_ = 0;
  std::uint64_t awaited_write_count_ = 0;
  std::uint64_t node_instance_count_ = 0;
  std::uint64_t intra_host_transfer_count_ = 0;
  double packet_count_ = 0.0;
  bool has_block_progress_ = false;
  bool has_omitted_blocks_ = false;
  bool has_graphs_ = false;
  std::vector<Block> blocks_;
  std::vector<std::vector<std::uint32_t>> successors_;  // By traffic block.
  std::vector<std::uint32_t> segment_offsets_;          // By NIC, into `segments_`.
  std::vector<Segment> segments_;
};

}  // namespace spray::workload
