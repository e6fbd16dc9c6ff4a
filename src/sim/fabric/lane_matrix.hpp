#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "sim/fabric/buffer.hpp"
#include "sim/fabric/packet_word.hpp"

namespace spray::fabric {

// Packet words with one column for each lane, so that a vector holds one packet of each of several
// lanes, and sorts or forwards all of them without a shuffle. Every word is padding between runs.
struct LaneMatrix {
  static constexpr std::uint32_t kMaxWidth = 8;  // Words in a vector.
  static constexpr std::uint32_t kMaxRowCount = 128;
  static constexpr std::uint32_t kSpareRowCount = 4;  // Rows are read in blocks.
  // A group's rows can be read this far after their end.
  static constexpr std::uint32_t kMaxRowDistance = 256;

  // Sets `stride` for `column_count` columns, and makes room for them.
  void prepare_columns(std::uint32_t column_count) {
    // An odd number of cache lines spreads a column over all the cache's sets.
    stride = ((column_count + kMaxWidth - 1) / kMaxWidth | 1) * kMaxWidth;
    cursors.resize(stride + 1);
    row_scale = (std::uint64_t{1} << kRowScaleShift) / stride + 1;
    extend_padding(cells, (kMaxRowCount + kSpareRowCount) * stride);
    for (Buffer<std::int64_t>& rows : group_rows) {
      extend_padding(rows, (kMaxRowCount + kMaxRowDistance) * kMaxWidth);
    }
  }

  // `index` / `stride`.
  [[nodiscard]] std::uint32_t get_row(std::uint32_t index) const {
    return static_cast<std::uint32_t>(index * row_scale >> kRowScaleShift);
  }

  std::uint64_t row_scale = 0;
  std::uint32_t stride = 0;  // Words in a row of `cells`.
  Buffer<std::int64_t> cells;
  Buffer<std::uint32_t> cursors;                   // By lane: the index of its next cell.
  std::array<Buffer<std::int64_t>, 2> group_rows;  // Of the vectors of lanes that are in progress.

 private:
  static constexpr int kRowScaleShift = 40;

  static void extend_padding(Buffer<std::int64_t>& words, std::size_t size) {
    if (words.size() < size) {
      words.resize(size);
      std::ranges::fill(words, packet_word::kPadding);
    }
  }
};

}  // namespace spray::fabric
