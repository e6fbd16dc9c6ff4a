#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/prefetch.hpp"
#include "sim/workload/address.hpp"
#include "sim/workload/paged_buffer.hpp"
#include "sim/workload/receiver_half.hpp"
#include "sim/workload/traffic_plan.hpp"
#include "transport/work.hpp"

namespace spray::workload {

inline constexpr std::string_view kOverlapViolation =
    "it was placed before an earlier write to the same range";

// What a placed packet held.
struct Payload {
  std::uint64_t source_address;
  std::span<const std::byte> bytes;  // Empty if the payload is synthetic.
  bool is_corrupt;
};

// The memory of one NIC, with one buffer for each incoming write, reused in every step. It checks
// each placement and delivery without any of the transport's state, and throws RunError on a
// violation.
class SimulatedMemory {
 public:
  // `scenario` and `plan` must outlive the memory.
  SimulatedMemory(const Scenario& scenario, const TrafficPlan& plan, NicId nic);

  [[nodiscard]] std::uint64_t get_region_size() const {
    return get_buffer_address(static_cast<std::uint32_t>(halves_.size()));
  }

  void start_step(std::uint32_t step);

  // Returns false if the payload belongs to a write that failed in an earlier step.
  [[gnu::always_inline]] bool place_payload(const transport::Placement& placement,
                                            const Payload& payload, Picoseconds now) {
    if (payload.is_corrupt || !is_expected_payload(placement.address, payload.source_address))
        [[unlikely]] {
      return place_irregular_payload(placement, payload, now);
    }
    record_placement(get_half(placement.address), placement.address & kOffsetMask, placement.size,
                     now);
    return true;
  }

  // Whether the synthetic payload from `source_address` belongs at `address` in this step.
  [[nodiscard, gnu::always_inline]] bool is_expected_payload(std::uint64_t address,
                                                             std::uint64_t source_address) const {
    const std::uint64_t index = address >> kOffsetBits;
    return index < halves_.size() && (source_address & kRealPayloadBit) == 0 &&
           source_address == get_expected_source_address(index) + (address & kOffsetMask);
  }
  // Of the write whose buffer has `address`, which must be in the region.
  [[nodiscard]] ReceiverHalf& get_half(std::uint64_t address) {
    return halves_[address >> kOffsetBits];
  }
  // Takes an expected payload at `offset` in the buffer of the write of `half`.
  [[gnu::always_inline]] void record_placement(ReceiverHalf& half, std::uint64_t offset,
                                               std::uint32_t size, Picoseconds now) {
    if (!half.is_inner_placement(size)) [[unlikely]] {
      record_boundary_placement(half, offset, size, now);
      return;
    }
    half.add_placement(offset, size, now);
  }

  // Takes the receive completion whose immediate is `index`. Returns false if it belongs to a write
  // that failed in an earlier step.
  bool deliver_write(std::uint32_t index, NicId source, std::uint64_t size, Picoseconds now);

  // Marks write `index` as joined with its sender's half, and frees its real buffer.
  void close_write(std::uint32_t index, bool is_ok);

  [[nodiscard]] std::span<const ReceiverHalf> get_halves() const { return halves_; }

  // kNever before the first placement.
  [[nodiscard]] Picoseconds get_first_placement_time(std::uint32_t index) const {
    return first_placement_times_[index];
  }

  // Once a write's record is final, its post time takes the storage of its first placement time.
  void store_post_time(std::uint32_t index, Picoseconds time) {
    first_placement_times_[index] = time;
  }
  // kNever if the write was not posted. Requires store_post_time for every write of the step.
  [[nodiscard]] Picoseconds get_post_time(std::uint32_t index) const {
    return first_placement_times_[index];
  }

  void prefetch_write(std::uint32_t index) const {
    prefetch_line(&halves_[index]);
    prefetch_line(&first_placement_times_[index]);
  }
  void prefetch_buffer(std::uint64_t address) const {
    const std::uint64_t index = address >> kOffsetBits;
    if (index < halves_.size()) {
      prefetch_line<CacheLevel::kL2>(&halves_[index]);
    }
  }

  // Throws the RunError of a failed check on incoming write `index`.
  [[noreturn]] void throw_violation(std::uint32_t index, std::string_view problem,
                                    Picoseconds now) const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(halves_, first_placement_times_, step_source_address_, step_, delivery_count_,
            buffers_);
  }

 private:
  [[nodiscard]] std::uint64_t get_expected_source_address(std::uint64_t index) const {
    return step_source_address_ | (index & kIndexTagMask) << kOffsetBits;
  }

  // The first or last placement of a write, or one too many.
  [[gnu::noinline]] void record_boundary_placement(ReceiverHalf& half, std::uint64_t offset,
                                                   std::uint32_t size, Picoseconds now);
  // Real bytes, an overlapping write, a packet of a failed write, or a violation.
  [[gnu::noinline]] bool place_irregular_payload(const transport::Placement& placement,
                                                 const Payload& payload, Picoseconds now);
  // Whether the earlier writes into the buffer of write `index` are placed.
  [[nodiscard]] bool is_range_settled(std::uint32_t index) const;
  [[nodiscard]] bool expects_stale_packets(std::uint32_t index) const;
  void copy_payload(std::uint32_t index, std::uint64_t offset, std::span<const std::byte> bytes,
                    Picoseconds now);

  std::vector<ReceiverHalf> halves_;  // By incoming index.
  std::uint64_t step_source_address_ = 0;
  std::uint32_t step_ = 0;
  std::uint32_t delivery_count_ = 0;
  std::vector<Picoseconds> first_placement_times_;  // By incoming index.
  std::vector<PagedBuffer> buffers_;  // By incoming index; empty with synthetic payloads.
  const Scenario* scenario_;
  const TrafficPlan* plan_;
  NicId nic_;
};

}  // namespace spray::workload
