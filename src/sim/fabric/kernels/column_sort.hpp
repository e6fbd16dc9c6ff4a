// Sorts each column of a LaneMatrix's vector of lanes. vector_kernels.cpp includes this file once
// for each instruction set.

inline constexpr unsigned kAllLanes = (1U << kWidth) - 1;

SPRAY_KERNEL_INLINE Words broadcast_word(std::int64_t word) { return Words{} + word; }

SPRAY_KERNEL_INLINE Words shift_left(Words words, int bit_count) {
  return reinterpret_cast<Words>(reinterpret_cast<UnsignedWords>(words) << bit_count);
}
SPRAY_KERNEL_INLINE Words shift_right(Words words, int bit_count) {
  return reinterpret_cast<Words>(reinterpret_cast<UnsignedWords>(words) >> bit_count);
}

// Modulo 2^64.
SPRAY_KERNEL_INLINE Words add_wrapping(Words left, Words right) {
  return reinterpret_cast<Words>(reinterpret_cast<UnsignedWords>(left) +
                                 reinterpret_cast<UnsignedWords>(right));
}
SPRAY_KERNEL_INLINE Words multiply_wrapping(Words left, Words right) {
  return reinterpret_cast<Words>(reinterpret_cast<UnsignedWords>(left) *
                                 reinterpret_cast<UnsignedWords>(right));
}

SPRAY_KERNEL_INLINE Words get_times(Words words) {
  return shift_right(words, packet_word::kTimeShift);
}

SPRAY_KERNEL_INLINE Mask is_packet(Words words) {
  return is_less(words, broadcast_word(packet_word::kPadding));
}

SPRAY_KERNEL_INLINE Mask have_equal_keys(Words left, Words right) {
  return is_less(left ^ right, broadcast_word(1 << packet_word::kKeyShift));
}

SPRAY_KERNEL_INLINE void order_rows(Words& lower, Words& upper) {
  const Words minimum = min_words(lower, upper);
  upper = max_words(lower, upper);
  lower = minimum;
}

// Merges the two sorted halves of the rows kFirst + i * kStep, for i below kSize / kStep, with
// Batcher's odd-even network. The rows from kRowCount on count as padding.
template <int kRowCount, int kFirst, int kSize, int kStep>
SPRAY_KERNEL_INLINE void merge_rows(Words* rows) {
  if constexpr (2 * kStep < kSize) {
    merge_rows<kRowCount, kFirst, kSize, 2 * kStep>(rows);
    merge_rows<kRowCount, kFirst + kStep, kSize, 2 * kStep>(rows);
    constexpr int kEnd = std::min(kFirst + kSize, kRowCount) - kStep;
#pragma GCC unroll 64
    for (int row = kFirst + kStep; row < kEnd; row += 2 * kStep) {
      order_rows(rows[row], rows[row + kStep]);
    }
  } else if constexpr (kFirst + kStep < kRowCount) {
    order_rows(rows[kFirst], rows[kFirst + kStep]);
  }
}

template <int kRowCount, int kFirst = 0, int kSize = std::bit_ceil(unsigned{kRowCount})>
SPRAY_KERNEL_INLINE void apply_sorting_network(Words* rows) {
  if constexpr (kSize > 1) {
    apply_sorting_network<kRowCount, kFirst, kSize / 2>(rows);
    if constexpr (kFirst + kSize / 2 < kRowCount) {
      apply_sorting_network<kRowCount, kFirst + kSize / 2, kSize / 2>(rows);
      merge_rows<kRowCount, kFirst, kSize, 1>(rows);
    }
  }
}

template <int kRowCount>
[[SPRAY_KERNEL_TARGET, gnu::noinline]] void sort_block(Words* rows) {
  apply_sorting_network<kRowCount>(rows);
}

template <int kRowCount>
[[SPRAY_KERNEL_TARGET, gnu::noinline]] void merge_blocks(Words* rows) {
  merge_rows<kRowCount, 0, std::bit_ceil(unsigned{kRowCount}), 1>(rows);
}

// Sorts each column of `rows`, which padding must follow. `row_count` is at most kMaxRowCount.
template <std::uint32_t kMaxRowCount = LaneMatrix::kMaxRowCount>
SPRAY_KERNEL_INLINE void sort_columns(Words* rows, std::uint32_t row_count) {
  constexpr std::uint32_t kHalf = kMaxRowCount / 2;
  if constexpr (kMaxRowCount == 32) {
    static constexpr std::array kSorts = {sort_block<4>,  sort_block<8>,  sort_block<12>,
                                          sort_block<16>, sort_block<20>, sort_block<24>,
                                          sort_block<28>, sort_block<32>};
    if (row_count > 1) {
      kSorts[(row_count - 1) / 4](rows);
    }
  } else if (row_count <= kHalf) {
    sort_columns<kHalf>(rows, row_count);
  } else {
    sort_columns<kHalf>(rows, kHalf);
    sort_columns<kHalf>(rows + kHalf, row_count - kHalf);
    row_count <= kHalf * 5 / 4   ? merge_blocks<kHalf * 5 / 4>(rows)
    : row_count <= kHalf * 3 / 2 ? merge_blocks<kHalf * 3 / 2>(rows)
                                 : merge_blocks<kMaxRowCount>(rows);
  }
}

// Moves `row_count` vectors, `stride` words apart, from `cells` to `rows`, and leaves padding.
// Rounds `row_count` up to a multiple of 4, which makes the loop's branch more predictable.
SPRAY_KERNEL_INLINE void take_rows(std::int64_t* cells, std::size_t stride, std::size_t row_count,
                                   Words* rows) {
  for (const Words* const end = rows + row_count; rows < end; rows += 4) {
#pragma GCC unroll 4
    for (std::size_t row = 0; row < 4; ++row, cells += stride) {
      prefetch_ahead(cells, kCacheLineSize);  // Of the next lanes.
      Words& cell = *reinterpret_cast<Words*>(cells);
      rows[row] = cell;
      cell = broadcast_word(packet_word::kPadding);
    }
  }
}

// Fills the rows from `begin` to `end` with padding, and up to 8 more.
SPRAY_KERNEL_INLINE void clear_rows(Words* rows, std::size_t begin, std::size_t end) {
  do {
#pragma GCC unroll 8
    for (std::size_t row = 0; row < 8; ++row) {
      rows[begin + row] = broadcast_word(packet_word::kPadding);
    }
    begin += 8;
  } while (begin < end);
}
