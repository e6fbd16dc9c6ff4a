// Sorts each column of a LaneMatrix's vector of lanes. vector_kernels.cpp includes this file once
// for each instruction set.

SPRAY_KERNEL_INLINE Words broadcast_word(std::int64_t word) { return Words{} + word; }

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

SPRAY_KERNEL_INLINE Mask is_packet(Words words) {
  return is_less(words, broadcast_word(packet_word::kPadding));
}

SPRAY_KERNEL_INLINE Mask have_equal_keys(Words left, Words right) {
  return is_less(left ^ right, broadcast_word(1 << packet_word::kKeyShift));
}

// Negative where `keys`, relative to the origin, have a time that no packet word can hold.
SPRAY_KERNEL_INLINE Words check_time_range(Words keys) {
  const Words times = shift_right(keys, kSaltBitCount);
  return (times - packet_word::kMinTime) | (packet_word::kEndTime - 1 - times);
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
#pragma GCC unroll 16
    for (int row = kFirst + kStep; row < std::min(kFirst + kSize, kRowCount) - kStep;
         row += 2 * kStep) {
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

// merge_rows for sizes that are not known at compile time, and `size` of 16 or more.
[[SPRAY_KERNEL_TARGET, gnu::noinline]] void merge_blocks(Words* rows, std::uint32_t row_count,
                                                         std::uint32_t size) {
  for (std::uint32_t step = size / 2; step != 0; step /= 2) {
    for (std::uint32_t first = step % (size / 2); first + step < row_count; first += 2 * step) {
      for (std::uint32_t row = first; row < std::min(first + step, row_count - step); ++row) {
        order_rows(rows[row], rows[row + step]);
      }
    }
  }
}

// Sorts each column of `rows`, which padding must follow.
SPRAY_KERNEL_INLINE void sort_columns(Words* rows, std::uint32_t row_count) {
  constexpr std::uint32_t kBlockSize = 32;
  static constexpr std::array kSorts = {sort_block<4>,  sort_block<8>,         sort_block<12>,
                                        sort_block<16>, sort_block<20>,        sort_block<24>,
                                        sort_block<28>, sort_block<kBlockSize>};
  for (std::uint32_t first = 0; first < row_count; first += kBlockSize) {
    kSorts[(std::min(row_count - first, kBlockSize) - 1) / 4](rows + first);
  }
  for (std::uint32_t size = 2 * kBlockSize; size / 2 < row_count; size *= 2) {
    for (std::uint32_t first = 0; first + size / 2 < row_count; first += size) {
      merge_blocks(rows + first, std::min(row_count - first, size), size);
    }
  }
}

// Moves `row_count` vectors, `stride` words apart, from `cells` to `rows`, and leaves padding.
// Returns the number of leading rows that sorting would not change.
SPRAY_KERNEL_INLINE std::uint32_t take_rows(std::int64_t* cells, std::size_t stride,
                                            std::uint32_t row_count, Words* rows) {
  const Words padding = broadcast_word(packet_word::kPadding);
  Words minimum = padding;
  std::uint32_t sorted_count = row_count;
  for (std::uint32_t row = row_count; row-- != 0;) {
    Words& cell = *reinterpret_cast<Words*>(cells + row * stride);
    const Words words = cell;
    cell = padding;
    rows[row] = words;
    const unsigned unordered_lanes = get_bits(is_less(minimum, words));
    asm("test %1, %1; cmovnz %2, %0" : "+r"(sorted_count) : "r"(unordered_lanes), "r"(row) : "cc");
    minimum = min_words(minimum, words);
  }
  return sorted_count;
}

SPRAY_KERNEL_INLINE void clear_rows(Words* rows, std::uint32_t row_count) {
  // In blocks, so that the loop's branch is more predictable.
  for (std::uint32_t first = 0; first < row_count; first += 8) {
#pragma GCC unroll 8
    for (std::uint32_t row = 0; row < 8; ++row) {
      rows[first + row] = broadcast_word(packet_word::kPadding);
    }
  }
}
