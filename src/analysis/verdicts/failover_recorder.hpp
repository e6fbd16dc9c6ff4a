#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/result_chunk.hpp"
#include "analysis/verdicts/outgoing_sizes.hpp"
#include "analysis/verdicts/placement_series.hpp"
#include "base/prefetch.hpp"

namespace spray::metrics {

// Keeps what the receivers of one leaf place after a fault, for the tests of promise 3 at the
// step's end. The results are the same if a fault becomes known only just before it starts.
class FailoverRecorder {
 public:
  // `outgoing_sizes` must outlive the recorder.
  FailoverRecorder(const LeafContext& context, const OutgoingSizesCache& outgoing_sizes);

  void begin_step(Picoseconds start_time);
  // Adds the recovery times to `chunk`, and returns the records that replay_step or
  // bound_step_pace needs. Requires close_slot for each NIC.
  std::vector<ReceiverRecord> end_step(Picoseconds next_start_time, ResultChunk& chunk);

  // Call before the NIC's first placement in each slot. `placed_size` counts the step's earlier
  // placements. Returns whether those of this slot need record_placement.
  [[nodiscard]] bool begin_slot(std::uint32_t nic_index, std::int64_t slot,
                                std::uint64_t placed_size);
  void close_slot(std::uint32_t nic_index, std::uint64_t placed_size);

  [[gnu::always_inline]] void record_placement(std::uint32_t nic_index, std::uint32_t write_index,
                                               std::uint32_t wire_size) {
    if (nic_index != batch_.nic_index || batch_.size == batch_.entries.size()) [[unlikely]] {
      flush_batch();
      batch_.nic_index = nic_index;
    }
    // The packets of a few writes interleave at random, so this avoids branches.
    std::uint8_t& position = batch_.positions[write_index % batch_.positions.size()];
    const bool is_new =
        (position >= batch_.size) | (batch_.entries[position].write_index != write_index);
    position = is_new ? static_cast<std::uint8_t>(batch_.size) : position;
    batch_.size += is_new ? 1 : 0;
    batch_.entries[position].write_index = write_index;
    batch_.entries[position].size += wire_size;
  }
  // Call for each write just before end_step, so that a large step keeps no second copy.
  void record_write_times(std::uint32_t nic_index, std::uint32_t write_index, WriteTimes times);

  void prefetch_receiver(std::uint32_t nic_index) const { prefetch_object(receivers_[nic_index]); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(step_start_, receivers_, batch_);
    schedule_end_ = Picoseconds{0};
  }

 private:
  // Sums each write's consecutive placements at one NIC in one slot. Unused entries have size 0.
  struct Batch {
    std::uint32_t nic_index = 0;
    std::uint32_t size = 0;
    std::array<std::uint8_t, 256> positions{};  // In `entries`, by write index. May be outdated.
    std::array<PlacementSeries::Entry, PlacementSeries::kMaxBatchSize> entries{};
  };

  struct alignas(64) Receiver {
    std::int64_t open_slot = 0;
    std::uint64_t closed_size = 0;  // Placed before `open_slot`.
    ReceiverRecord record;          // Payload bytes, of all writes together.
    PlacementSeries by_write;       // Wire bytes, from `pace_start_` on.

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(open_slot, closed_size, record, by_write);
    }
  };

  void reset_records();
  void flush_batch();
  // Makes the two start times below right for `time` and every earlier one.
  void update_schedule(Picoseconds time);

  LeafContext context_;
  const OutgoingSizesCache* outgoing_sizes_;
  bool has_complete_records_;
  Picoseconds step_start_{0};
  std::vector<Receiver> receivers_;
  Batch batch_;

  Picoseconds first_fault_start_ = kNever;  // Of the faults that start within the step.
  Picoseconds pace_start_ = kNever;
  Picoseconds schedule_end_{0};
  std::size_t fault_count_ = 0;
};

}  // namespace spray::metrics
