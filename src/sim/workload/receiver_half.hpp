#pragma once

#include <cstdint>

#include "base/units.hpp"

namespace spray::workload {

// The receiver's half of a write's record, but for its first placement time. Once the write is
// placed, its delivery takes the storage of the two counters that have reached 0.
class alignas(32) ReceiverHalf {
 public:
  static constexpr std::uint8_t kJoined = 1;
  // A write into this buffer failed, and none has succeeded since, so its packets may still arrive.
  static constexpr std::uint8_t kAfterFailure = 2;
  static constexpr std::uint8_t kOverlapsPrevious = 4;  // Uses the buffer of the previous index.
  // Its first bytes were placed while an earlier write to the same buffer was incomplete.
  static constexpr std::uint8_t kOvertookOverlap = 8;
  static constexpr std::uint8_t kEmpty = 16;  // Its size is 0.

  ReceiverHalf() = default;
  explicit ReceiverHalf(std::uint64_t size)
      : state_(kNotPartial | size << kFlagBitCount | (size == 0 ? kEmpty : 0U)),
        hash_or_time_(hash_range(0, size)) {}

  [[nodiscard]] bool has_flag(std::uint8_t flag) const { return (state_ & flag) != 0; }
  void set_flag(std::uint8_t flag, bool is_set) {
    state_ = (state_ & ~std::uint64_t{flag}) | (is_set ? flag : 0U);
  }

  [[nodiscard]] bool has_placement() const { return (state_ & kNotPartial) == 0 || is_placed(); }
  [[nodiscard]] bool is_placed() const { return has_flag(kPlaced); }
  [[nodiscard]] std::uint64_t get_missing_size() const { return is_placed() ? 0 : get_count(); }
  [[nodiscard]] Picoseconds get_last_placement_time() const { return last_placement_time_; }
  [[nodiscard]] Picoseconds get_max_gap() const { return max_gap_; }
  // Among the NIC's deliveries in the step, from 1; 0 before the delivery.
  [[nodiscard]] std::uint64_t get_delivery_order() const { return is_placed() ? get_count() : 0; }
  [[nodiscard]] Picoseconds get_delivery_time() const {
    return get_delivery_order() == 0 ? kNever : Picoseconds{hash_or_time_};
  }

  // Whether a placement of `size` bytes would be neither the first nor the last.
  [[nodiscard]] bool is_inner_placement(std::uint32_t size) const {
    return static_cast<std::int64_t>(state_ - (std::uint64_t{size} << kFlagBitCount)) >=
           std::int64_t{1} << kFlagBitCount;
  }
  // Precedes the first add_placement.
  void begin_placement(Picoseconds now) {
    state_ &= ~kNotPartial;
    last_placement_time_ = now;
  }
  // Requires `size` <= get_missing_size().
  [[gnu::always_inline]] void add_placement(std::uint64_t offset, std::uint32_t size,
                                            Picoseconds now) {
    state_ -= std::uint64_t{size} << kFlagBitCount;
    hash_or_time_ -= hash_range(offset, size);
    max_gap_ = select_max_time(max_gap_, now - last_placement_time_);
    last_placement_time_ = now;
  }
  // Requires that no byte is missing. Returns whether the placements have tiled the buffer.
  [[nodiscard]] bool end_placement() {
    state_ |= kNotPartial;
    set_flag(kPlaced, true);
    return hash_or_time_ == 0;
  }
  // Requires is_placed(), and no earlier delivery.
  void record_delivery(std::uint32_t order, Picoseconds now) {
    state_ |= std::uint64_t{order} << kFlagBitCount;
    hash_or_time_ = now.count();
  }

 private:
  static constexpr std::uint8_t kPlaced = 32;
  // Set before the first placement and after the last. `state_` is then negative, with or without
  // a packet's size.
  static constexpr std::uint64_t kNotPartial = std::uint64_t{3} << 62;
  static constexpr int kFlagBitCount = 8;

  // Bijective. A last multiplication, as in mix_bits, would not change which sums are equal.
  static std::uint64_t hash_offset(std::uint64_t offset) {
    const std::uint64_t product = offset * 0x9e3779b97f4a7c15;
    return product ^ product >> 32;
  }
  // The sum over ranges telescopes to the hash of the buffer exactly if they tile it, in any order.
  static std::uint64_t hash_range(std::uint64_t offset, std::uint64_t size) {
    return hash_offset(offset + size) - hash_offset(offset);
  }

  [[nodiscard]] std::uint64_t get_count() const { return (state_ & ~kNotPartial) >> kFlagBitCount; }

  std::uint64_t state_ =
      kNotPartial;                  // Above the flags: the missing size, then the delivery order.
  std::uint64_t hash_or_time_ = 0;  // The hash of the missing ranges, then the delivery time.
  Picoseconds last_placement_time_{0};
  Picoseconds max_gap_{0};
};
static_assert(sizeof(ReceiverHalf) == 32);

}  // namespace spray::workload
