#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/units.hpp"

namespace spray::metrics {

// Promise 3 is measured in slots of this length, counted from time 0.
inline constexpr Picoseconds kSlotDuration = std::chrono::microseconds{1};

// The first slot that starts at or after `time`.
constexpr std::int64_t round_up_to_slot(Picoseconds time) {
  return time / kSlotDuration + (time % kSlotDuration != Picoseconds{0} ? 1 : 0);
}

// The bytes that one NIC placed in each slot, as variable-length integers. A slot of up to 31 full
// packets that follows the previous one takes one byte.
class PlacementSeries {
 public:
  struct Entry {
    std::int64_t slot = 0;
    std::uint32_t size = 0;
    std::uint32_t write_index = 0;  // The incoming index. Stored only with `is_by_write`.
  };

  // Iterates over the entries. The series must outlive it, unchanged.
  class Reader {
   public:
    explicit Reader(const PlacementSeries& series)
        : series_(&series), entry_{.slot = series.origin_slot_} {
      advance();
    }

    [[nodiscard]] bool has_entry() const { return has_entry_; }
    [[nodiscard]] const Entry& get_entry() const { return entry_; }
    void advance() {
      has_entry_ = offset_ != series_->bytes_.size();
      if (has_entry_) {
        series_->decode_entry(offset_, entry_);
      }
    }

   private:
    const PlacementSeries* series_;
    std::size_t offset_ = 0;
    Entry entry_;
    bool has_entry_ = false;
  };

  PlacementSeries() = default;
  // Sizes that are a multiple of `packet_size` take the least space.
  PlacementSeries(std::uint32_t packet_size, bool is_by_write)
      : packet_size_(packet_size), is_by_write_(is_by_write) {}

  static constexpr std::size_t kMaxBatchSize = 64;

  // Takes at most kMaxBatchSize entries. Slots must not decrease.
  void append_entries(std::span<const Entry> entries);
  // The same for one entry of a series that is not by write.
  void append_slot(std::int64_t slot, std::uint32_t size) {
    const std::uint64_t head = std::uint64_t{size / packet_size_} << kFlagBitCount;
    if (slot == last_slot_ + 1 && size % packet_size_ == 0 && head < 0x80) [[likely]] {
      last_slot_ = slot;
      bytes_.push_back(static_cast<std::uint8_t>(head));
    } else {
      const Entry entry{slot, size};
      append_entries({&entry, 1});
    }
  }
  // Removes the entries before `slot`.
  void drop_entries(std::int64_t slot);

  [[nodiscard]] std::uint64_t get_dropped_size() const { return dropped_size_; }
  [[nodiscard]] std::size_t get_encoded_size() const { return bytes_.size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(bytes_, last_slot_, packet_size_, is_by_write_, origin_slot_, dropped_size_);
  }

 private:
  // The low bits of an entry's first integer. The others hold the size.
  static constexpr std::uint64_t kHasSlotDistance = 1;
  static constexpr std::uint64_t kIsSizeInBytes = 2;
  static constexpr int kFlagBitCount = 2;

  [[nodiscard]] std::int64_t get_default_distance() const { return is_by_write_ ? 0 : 1; }

  std::uint64_t decode_integer(std::size_t& offset) const {
    std::uint64_t value = 0;
    for (int shift = 0;; shift += 7) {
      const std::uint64_t byte = bytes_[offset++];
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) {
        return value;
      }
    }
  }

  // Replaces `entry` with the next one, which starts at `offset`.
  void decode_entry(std::size_t& offset, Entry& entry) const {
    const std::uint64_t head = decode_integer(offset);
    entry.size = static_cast<std::uint32_t>(head >> kFlagBitCount) *
                 ((head & kIsSizeInBytes) != 0 ? 1 : packet_size_);
    entry.slot += (head & kHasSlotDistance) != 0 ? static_cast<std::int64_t>(decode_integer(offset))
                                                 : get_default_distance();
    if (is_by_write_) {
      entry.write_index = static_cast<std::uint32_t>(decode_integer(offset));
    }
  }

  std::vector<std::uint8_t> bytes_;
  std::int64_t last_slot_ = 0;
  std::uint32_t packet_size_ = 1;
  bool is_by_write_ = false;
  std::int64_t origin_slot_ = 0;  // The first entry's slot is relative to this one.
  std::uint64_t dropped_size_ = 0;
};

struct WriteTimes {
  Picoseconds post_time{0};
  Picoseconds placement_time{0};
};

// A window of the recovery test that passes only if its senders offered at most `max_offer` wire
// bytes per picosecond.
struct UndecidedWindow {
  std::int64_t slot;
  double max_offer;
};

// What one NIC received in one step.
struct ReceiverRecord {
  NicId nic = 0;
  PlacementSeries placements;
  std::vector<WriteTimes> writes;  // By incoming index. Missing ones have the default value.
  std::vector<UndecidedWindow> undecided_windows{};

  [[nodiscard]] WriteTimes get_times(std::uint32_t index) const {
    return index < writes.size() ? writes[index] : WriteTimes{};
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(nic, placements, writes, undecided_windows);
  }
};

}  // namespace spray::metrics
