#pragma once

#include "base/flat_array.hpp"
#include "transport/bits.hpp"
#include "transport/config.hpp"
#include "transport/work.hpp"

namespace spray::transport {

// The spines that a write's successive stripes take.
struct SpineSequence {
  std::uint16_t next = 0;
  std::uint16_t stride = 0;  // At most the spine count; 0 if the write has no spines of its own.

  [[nodiscard]] std::uint32_t get_spine() const { return stride != 0 ? next : kNoIndex; }
  void advance(std::uint32_t spine_count) {
    const std::uint32_t sum = next + stride;
    next = static_cast<std::uint16_t>(sum >= spine_count ? sum - spine_count : sum);
  }
};

struct QueuedWrite {
  static_assert(kMaxWriteSize <= DataFields::kWriteSizeMask);

  std::uint64_t remote_offset;
  std::uint64_t source_address;
  std::uint64_t size : kWriteSizeBitCount;
  std::uint64_t peer_boot_count : kBootCountBitCount;
  bool has_immediate : 1;
  Priority priority : 1;
  bool is_ordered : 1;                // By the RoundQueue.
  std::uint8_t parity_row_count : 4;  // Of its unsent packets.
  WriteStatus status;
  std::uint64_t context;
  MemoryKey key;
  std::uint32_t immediate;
  std::uint32_t first_sequence;  // Valid from when the write becomes the current one.
  std::uint32_t packet_count;
  std::uint32_t next;
  SpineSequence spines;

  [[nodiscard]] std::uint32_t get_end_sequence() const { return first_sequence + packet_count; }
};
static_assert(sizeof(QueuedWrite) == 56);

// A write waits for the earlier ones that it overlaps, so that their retransmissions cannot
// overwrite it. It also waits for those to an earlier boot of the receiver: if that boot has
// rejected one, the write is flushed, and the later boot would not know that it must refuse it.
[[nodiscard]] bool has_overlap(const QueuedWrite& first, const QueuedWrite& second);

using WritePool = Pool<QueuedWrite>;

// One connection's incomplete writes, in posting order, and the sequence numbers that they take.
class WriteQueue {
 public:
  WriteQueue() = default;
  explicit WriteQueue(std::uint32_t initial_sequence)
      : next_sequence_(initial_sequence),
        acknowledged_sequence_(initial_sequence),
        run_sequence_(initial_sequence) {}

  // Returns the index of the write in `pool`.
  std::uint32_t push(WritePool& pool, const WriteRequest& request, std::uint32_t packet_count);

  // Packets of the current write that may be sent for the first time now, unless OverlapIndex
  // blocks it.
  [[nodiscard]] std::uint32_t count_sendable_packets(const WritePool& pool,
                                                     std::uint32_t sequence_range) const {
    if (current_ == kNoIndex || is_stopped_) {
      return 0;
    }
    const std::uint32_t unacknowledged_count = next_sequence_ - acknowledged_sequence_;
    return unacknowledged_count + 2 * kMaxStripeSize > sequence_range
               ? 0
               : pool[current_].get_end_sequence() - next_sequence_;
  }

  // Whether the current write has not begun, and may overlap an incomplete one.
  [[nodiscard]] bool has_overlap_candidates(const WritePool& pool) const {
    return oldest_ != current_ && current_ != kNoIndex &&
           compute_distance(acknowledged_sequence_, run_sequence_) > 0 &&
           next_sequence_ == pool[current_].first_sequence && !is_repeat_;
  }

  [[nodiscard]] std::uint32_t count_current_packets(const WritePool& pool) const {
    return current_ == kNoIndex ? 0 : pool[current_].get_end_sequence() - next_sequence_;
  }
  // Whether the write after the current one must wait for its completion.
  [[nodiscard]] bool is_next_write_blocked(const WritePool& pool) const;

  // record_transmission for fewer packets than the current write has left.
  void advance_sequence(std::uint32_t packet_count) { next_sequence_ += packet_count; }
  void record_transmission(WritePool& pool, std::uint32_t packet_count) {
    advance_sequence(packet_count);
    if (next_sequence_ == pool[current_].get_end_sequence()) {
      start_write(pool, current_, pool[current_].next);
    }
  }

  // Returns false for a `cumulative_sequence` that is not new, or was never sent.
  bool record_acknowledgement(std::uint32_t cumulative_sequence) {
    if (cumulative_sequence - acknowledged_sequence_ - 1 >=
        next_sequence_ - acknowledged_sequence_) {
      return false;
    }
    acknowledged_sequence_ = cumulative_sequence;
    return true;
  }

  // The members of the stripe at `sequence` that the cumulative sequence covers.
  [[nodiscard]] MemberMask find_acknowledged_members(std::uint32_t sequence) const {
    return make_member_mask(std::clamp<std::int32_t>(
        compute_distance(sequence, acknowledged_sequence_), 0, kMaxStripeSize));
  }

  // The write at `index` fails when it becomes the oldest; no further packet is sent for the first
  // time.
  void reject_write(WritePool& pool, std::uint32_t index, WriteStatus status) {
    pool[index].status = status;
    is_stopped_ = true;
  }

  // Of the newest write. Requires !is_empty().
  void raise_priority(WritePool& pool) { pool[newest_].priority = priority_ = Priority::kHigh; }

  // The write that holds `sequence`, or kNoIndex if that is acknowledged or was never sent.
  [[nodiscard]] std::uint32_t find_write(const WritePool& pool, std::uint32_t sequence) const;

  // Whether there is an oldest write, and it has no unsent packet or may have been rejected.
  [[nodiscard]] bool may_complete_oldest() const {
    return oldest_ != current_ || (is_stopped_ && !is_empty());
  }
  // Whether every packet of the oldest write is acknowledged. Requires !is_empty().
  [[nodiscard]] bool is_oldest_acknowledged(const WritePool& pool) const {
    return oldest_ != current_ &&
           compute_distance(pool[oldest_].get_end_sequence(), acknowledged_sequence_) >= 0;
  }
  // Returns the removed write, which stays valid until the next push.
  const QueuedWrite& pop_oldest(WritePool& pool);

  [[nodiscard]] bool is_empty() const { return oldest_ == kNoIndex; }
  // The highest of the incomplete writes.
  [[nodiscard]] Priority get_priority() const { return priority_; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  [[nodiscard]] bool has_unsent_packets() const { return current_ != kNoIndex; }
  [[nodiscard]] bool has_unacknowledged_packets() const {
    return acknowledged_sequence_ != next_sequence_;
  }
  [[nodiscard]] std::uint32_t count_unacknowledged_packets() const {
    return next_sequence_ - acknowledged_sequence_;
  }
  [[nodiscard]] std::uint32_t get_oldest_index() const { return oldest_; }
  [[nodiscard]] std::uint32_t get_current_index() const { return current_; }
  [[nodiscard]] std::uint32_t get_next_sequence() const { return next_sequence_; }
  [[nodiscard]] std::uint32_t get_acknowledged_sequence() const { return acknowledged_sequence_; }

 private:
  void start_write(WritePool& pool, std::uint32_t previous_index, std::uint32_t index);

  std::uint32_t oldest_ = kNoIndex;
  std::uint32_t current_ = kNoIndex;  // The first write with an unsent packet.
  std::uint32_t newest_ = kNoIndex;
  std::uint32_t next_sequence_ = 0;
  std::uint32_t acknowledged_sequence_ = 0;
  // Start of the latest run of repeated writes or writes to ascending addresses; none conflict.
  std::uint32_t run_sequence_ = 0;
  bool is_repeat_ = false;  // The current write repeats the previous one, which has begun.
  bool is_stopped_ = false;
  Priority priority_ = Priority::kNormal;
};

}  // namespace spray::transport
