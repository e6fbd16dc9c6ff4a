#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "analysis/metrics/chain_record.hpp"
#include "analysis/metrics/fault_delays.hpp"
#include "analysis/metrics/graph_totals.hpp"
#include "analysis/metrics/histogram.hpp"
#include "analysis/metrics/keyed_table.hpp"
#include "analysis/metrics/link_id.hpp"
#include "analysis/metrics/sender_exposures.hpp"
#include "analysis/metrics/write_record.hpp"
#include "analysis/suspects/evidence.hpp"
#include "analysis/verdicts/drain_times.hpp"
#include "analysis/verdicts/placement_series.hpp"
#include "sim/fabric/port.hpp"
#include "sim/fabric/port_series.hpp"

// Mergeable results. Every value is an integer, and every merge is a sum, a minimum, a maximum or a
// top-K under a total order, so the outcome does not depend on the partition or the merge order.
namespace spray::metrics {

// The value of a maximum over no instant or duration.
inline constexpr Picoseconds kUnset{-1};

inline constexpr std::size_t kSlowestWriteCount = 10;
inline constexpr std::size_t kBusiestReceiverCount = 16;
inline constexpr std::size_t kOutcomeCount = static_cast<std::size_t>(WriteOutcome::kCancelled) + 1;

// The switch egress ports that a packet passes: those of a pod in order, then those between pods. A
// spine port belongs to the leaf index that it points at, and the last two to their links' owner.
enum class PortTier : std::uint8_t { kLeafUplink, kSpine, kLeafDownlink, kSpineUplink, kCore };
inline constexpr std::size_t kLeafPortTierCount = 3;
inline constexpr std::size_t kPortTierCount = 5;

using PortTotals = fabric::PortCounters;

struct PortGroup {
  std::uint32_t leaf;
  std::uint16_t plane;
  std::uint16_t tier;  // A PortTier.

  auto operator<=>(const PortGroup&) const = default;
};

struct LinkTotals {
  std::uint64_t lost_packets = 0;  // Data packets destroyed on the link.
  std::uint64_t retirement_count = 0;
  std::uint64_t restoration_count = 0;
  Picoseconds first_loss_time = kNever;
  Picoseconds first_retirement_time = kNever;

  void merge(const LinkTotals& other);
};

// The writes of one traffic block.
struct WriteTotals {
  std::array<std::uint64_t, kOutcomeCount> outcome_counts{};
  std::uint64_t ok_size = 0;  // Payload bytes of the successful writes.
  Picoseconds slowest_time =
      kUnset;  // From the step's start to a sender completion or a rank's end.
  Picoseconds max_first_wait = kUnset;  // From a post to the first placement.
  Picoseconds max_gap = kUnset;
  Histogram completion_times;  // From a post to its successful sender completion.

  void merge(const WriteTotals& other);
  [[nodiscard]] std::uint64_t get_write_count() const;
  [[nodiscard]] std::uint64_t get_ok_count() const { return outcome_counts[0]; }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(outcome_counts, ok_size, slowest_time, max_first_wait, max_gap, completion_times);
  }
};

struct Counter {
  std::uint64_t value = 0;

  void merge(const Counter& other) { value += other.value; }
};

// The largest recovery time, and the lowest NIC id that has it.
struct Recovery {
  Picoseconds duration = kUnset;  // kUnset if no window was judged.
  std::uint64_t nic = 0;
  // As `duration`, without the windows that fail only against an estimate of their senders' offer.
  Picoseconds certain_duration = kUnset;
  Picoseconds certain_end = kUnset;  // What that would be if each of those windows had failed.

  void merge(const Recovery& other);
};

// The window with the least ratio of placed to owed bytes.
struct PaceScore {
  double score = std::numeric_limits<double>::infinity();
  Picoseconds start_time = kNever;
  Picoseconds end_time = kNever;
  std::uint64_t nic = 0;
  std::uint64_t placed_size = 0;
  // 1 if writes that were posted after the failure share the senders of `nic`, and it got the
  // required part of an equal share of them.
  std::uint32_t has_equal_share = 0;
  // 1 if `score` is a lower bound, and an upper bound in any window is below the required share.
  std::uint32_t has_certain_miss = 0;

  [[nodiscard]] bool is_judged() const { return start_time != kNever; }
  void merge(const PaceScore& other);
};

// The duration with the largest ratio to its reference.
struct DurationRatio {
  Picoseconds duration = kUnset;
  Picoseconds reference{1};
  std::uint64_t index = 0;

  [[nodiscard]] double get_ratio() const {
    return static_cast<double>(duration.count()) / static_cast<double>(reference.count());
  }
  void merge(const DurationRatio& other);
};

struct FaultTotals {
  static constexpr Picoseconds kBaselineDuration = std::chrono::microseconds{40};
  static constexpr Picoseconds kReuseBin = std::chrono::microseconds{10};
  static constexpr Picoseconds kReuseHorizon = std::chrono::milliseconds{2};

  std::uint64_t lost_packets = 0;
  Picoseconds last_loss_time = kUnset;
  Recovery recovery;
  PaceScore pace;
  std::uint64_t failed_writes = 0;  // That met no other fault.
  // Data packets on the target's links in the kBaselineDuration before the fault.
  std::uint64_t baseline_packets = 0;
  // The same in each kReuseBin after the fault's end, up to kReuseHorizon.
  std::vector<std::uint64_t> reuse_packets;
  SenderExposures senders;  // Only if the target is one link.

  void merge(const FaultTotals& other);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(lost_packets, last_loss_time, recovery, pace, failed_writes, baseline_packets,
            reuse_packets, senders);
  }
};

// The data packets of one write that faults destroyed.
struct WriteLosses {
  std::uint32_t lost_packets = 0;
  std::uint32_t last_repair_fault = 0;  // Index of the fault whose loss was repaired last.
  Picoseconds last_repair_time = kUnset;
  Picoseconds last_repair_duration = kUnset;
};

enum class ResourceKind : std::uint32_t {
  kNicOutbound,
  kNicInbound,
  kLeafUplinks,
  kLeafDownlinks,
  kConnection,
  kRingChain,
  kDependencyChain,
  kWindow,
  kPostInterval,
  kPodUplinks,
  kPodDownlinks
};

// A lower bound on a step's duration, and the resource that sets it.
struct IdealBound {
  Picoseconds duration{0};  // kNever if the resource never has the capacity.
  ResourceKind kind = ResourceKind::kNicOutbound;
  std::uint32_t index = 0;  // A leaf index, or a NIC id (the sender, for a connection or a chain).

  void merge(const IdealBound& other);
};

// What an incast block shows about promise 4 in one step.
struct IncastStep {
  static constexpr int kMaxTailRatio = 3;

  // Why a miss may not be the transport's.
  enum class Obstacle : std::uint32_t { kNone, kFault, kOverlap, kOtherTraffic };

  DurationRatio tail;   // The p99 completion time over that of equal shares. The index is the step.
  DurationRatio stall;  // The worst over its limit. The index is the sender.
  std::uint64_t failed_count = 0;
  Picoseconds start_time = kNever;  // From here to the first post, the receiver has open writes.
  Picoseconds last_post_time = kUnset;
  Picoseconds end_time = kUnset;
  Obstacle obstacle = Obstacle::kNone;
  std::uint32_t fault_index = 0;  // With kFault.
  IdealBound bottleneck;          // With kOtherTraffic: the time that this traffic needs there.

  // Above 1 if a limit is exceeded.
  [[nodiscard]] double get_severity() const;
  [[nodiscard]] bool is_broken() const {
    return get_severity() > 1.0 && obstacle == Obstacle::kNone;
  }
  // A broken promise is worse than any other miss.
  [[nodiscard]] bool is_worse_than(const IncastStep& other) const;
};

// In a stall, a connection with posted bytes places none.
struct IncastTotals {
  Picoseconds max_stall = kUnset;
  IncastStep worst_step;

  void merge(const IncastTotals& other);
};

// A write, with the evidence about it that its receiver's leaf has.
struct SlowWrite {
  WriteRecord record{};
  Picoseconds step_start{0};
  WriteLosses losses;
  std::uint64_t receiver_trimmed_packets = 0;  // Trimmed headers at the receiver in the step.
};

// Total orders over posted writes. Failed writes come first in both.
bool has_longer_duration(const SlowWrite& left, const SlowWrite& right);   // From the post.
bool has_later_completion(const SlowWrite& left, const SlowWrite& right);  // From the step's start.

// One NIC's inbound traffic in one step.
struct ReceiverLoad {
  std::uint32_t step;
  NicId nic;
  std::uint64_t placed_size;
  std::uint64_t trimmed_packets;
  Picoseconds last_placement_offset;  // From the step's start.
};

bool is_busier(const ReceiverLoad& left, const ReceiverLoad& right);

// Results that add up over leaves and over steps.
struct Totals {
  std::uint64_t digest = 0;
  transport::Counters counters;
  // The growth of each NIC's peak transport memory, so that the sum over steps is the peak.
  std::uint64_t transport_memory_size = 0;
  KeyedTable<std::uint32_t, WriteTotals> blocks;
  KeyedTable<std::uint32_t, FaultTotals> faults;
  KeyedTable<std::uint32_t, IncastTotals> incasts;  // By traffic block.
  KeyedTable<PortGroup, PortTotals> ports;
  HashedTable<LinkId, LinkTotals> links;
  suspects::Evidence evidence;
  std::vector<fabric::PortSeries> watched_ports;  // Of the whole run, in its last step.
  Histogram loss_repair_times;
  std::vector<SlowWrite> longest_writes;  // Sorted by has_longer_duration.
  std::vector<SlowWrite> last_writes;     // Sorted by has_later_completion.

  void merge(Totals other);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(digest, counters, transport_memory_size, blocks, faults, incasts, ports, links,
            evidence, watched_ports, loss_repair_times, longest_writes, last_writes);
  }
};

// The bound of one traffic block with the fabric to itself, as offsets in the step. A block with
// predecessors starts at its measured first posts.
struct BlockIdeal {
  Picoseconds start_time = kNever;  // Of the first post.
  Picoseconds end_time = kUnset;    // Of the last completion.

  void merge(const BlockIdeal& other) {
    start_time = std::min(start_time, other.start_time);
    end_time = std::max(end_time, other.end_time);
  }
};

// When a block ends at the earliest, with the fabric to itself and its predecessors. Offsets in the
// step.
struct ChainIdeal {
  Picoseconds end_time{0};
  Picoseconds fault_free_end_time{0};

  void merge(const ChainIdeal& other) {
    end_time = std::max(end_time, other.end_time);
    fault_free_end_time = std::max(fault_free_end_time, other.fault_free_end_time);
  }
};

// The time that one block's transfer takes in one step, without the skew between its NICs' starts.
struct TransferTime {
  // The NICs of one ring that has several rounds.
  struct RingSpan {
    Picoseconds last_start_time = kUnset;  // The latest of their first posts.
    Picoseconds end_time = kUnset;

    void merge(const RingSpan& other) {
      last_start_time = std::max(last_start_time, other.last_start_time);
      end_time = std::max(end_time, other.end_time);
    }
  };

  Picoseconds max_nic_duration{0};  // Of a sender, or of the receiver of an incast.
  KeyedTable<std::uint32_t, RingSpan> rings;
  // Sums over the senders, without those of a smaller last group.
  std::uint64_t full_group_payload_size = 0;
  std::uint64_t full_group_sender_count = 0;

  void merge(const TransferTime& other);
  // Requires the results of all leaves.
  [[nodiscard]] Picoseconds compute_duration() const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(max_nic_duration, rings, full_group_payload_size, full_group_sender_count);
  }
};

// The CSV rows of one leaf, formatted by its owner, and its records for the critical path and P3.
struct LeafRows {
  std::uint32_t leaf = 0;
  std::uint64_t write_row_count = 0;
  std::string write_rows;
  std::string throughput_rows;
  std::vector<ChainRecord> chain_records;
  std::vector<ReceiverRecord> receivers;
  std::string open_throughput_rows{};  // Of the bins in ResultChunk::open_goodput.
  std::vector<RankRecord> ranks{};     // Empty unless TrafficPlan::records_nodes().

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(leaf, write_row_count, write_rows, throughput_rows, chain_records, receivers,
            open_throughput_rows, ranks);
  }
};

// The results of one step on a set of leaves. Its size follows those leaves' activity.
struct ResultChunk {
  std::uint32_t step = 0;
  std::uint32_t leaf_count = 0;  // 0: an empty chunk, the identity of merge.
  Picoseconds start_time{0};
  IdealBound ideal;
  IdealBound fault_free_ideal;
  FaultDelayTable fault_delays;
  KeyedTable<std::uint32_t, BlockIdeal> block_ideals;
  KeyedTable<std::uint32_t, ChainIdeal> chain_ideals;  // By traffic block, if the step has a fault.
  KeyedTable<std::uint32_t, TransferTime> transfer_times;  // By traffic block.
  KeyedTable<std::uint32_t, GraphTotals> graphs;           // By traffic block.
  Totals totals;
  std::uint64_t placed_size = 0;
  std::uint64_t receiver_count = 0;
  std::vector<ReceiverLoad> busiest_receivers;  // Sorted by is_busier.
  KeyedTable<std::int64_t, Counter> goodput;    // Placed bytes, by the index of the output bin.
  // The same, so far, for a bin that the next step shares. A later chunk has its final value.
  KeyedTable<std::int64_t, Counter> open_goodput;
  DrainTimes drain_times;  // Only in a step without complete records.
  std::vector<LeafRows> rows;

  // Requires the same step and disjoint leaves.
  void merge(ResultChunk&& other);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(step, leaf_count, start_time, ideal, fault_free_ideal, fault_delays, block_ideals,
            chain_ideals, transfer_times, graphs, totals, placed_size, receiver_count,
            busiest_receivers, goodput, open_goodput, drain_times, rows);
  }
};

// Inserts `element` into `elements`, which is sorted by `precedes` and keeps its first `limit`.
template <typename Element, typename Compare>
void insert_top_element(std::vector<Element>& elements, const Element& element, std::size_t limit,
                        Compare precedes) {
  if (elements.size() == limit) {
    if (!precedes(element, elements.back())) {
      return;
    }
    elements.pop_back();
  }
  elements.insert(std::upper_bound(elements.begin(), elements.end(), element, precedes), element);
}

}  // namespace spray::metrics
