#include "analysis/verdicts/placement_series.hpp"

#include <array>
#include <utility>

namespace spray::metrics {

void PlacementSeries::append_entries(std::span<const Entry> entries) {
  constexpr std::size_t kMaxEntrySize = 20;
  std::array<std::uint8_t, kMaxBatchSize * kMaxEntrySize> buffer;  // NOLINT(*-member-init)
  std::uint8_t* end = buffer.data();
  const auto encode_integer = [&](std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
      *end++ = static_cast<std::uint8_t>(value | 0x80);
    }
    *end++ = static_cast<std::uint8_t>(value);
  };
  for (const auto [slot, size, write_index] : entries) {
    const std::int64_t distance = slot - std::exchange(last_slot_, slot);
    const bool has_distance = distance != get_default_distance();
    const bool is_in_bytes = size % packet_size_ != 0;
    encode_integer(std::uint64_t{is_in_bytes ? size : size / packet_size_} << kFlagBitCount |
                   (is_in_bytes ? kIsSizeInBytes : 0) | (has_distance ? kHasSlotDistance : 0));
    if (has_distance) {
      encode_integer(static_cast<std::uint64_t>(distance));
    }
    if (is_by_write_) {
      encode_integer(write_index);
    }
  }
  bytes_.insert(bytes_.end(), buffer.data(), end);
}

void PlacementSeries::drop_entries(std::int64_t slot) {
  std::size_t dropped_offset = 0;
  Entry entry{.slot = origin_slot_};
  for (std::size_t offset = 0; offset != bytes_.size(); dropped_offset = offset) {
    decode_entry(offset, entry);
    if (entry.slot >= slot) {
      break;
    }
    origin_slot_ = entry.slot;
    dropped_size_ += entry.size;
  }
  bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<std::ptrdiff_t>(dropped_offset));
}

}  // namespace spray::metrics
