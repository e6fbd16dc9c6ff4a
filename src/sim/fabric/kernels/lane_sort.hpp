// try_sort_in_matrix. vector_kernels.cpp includes this file once for each instruction set.

// The low bits of a packet word are the packet's index in the input.
struct NicLaneFormat {
  SPRAY_KERNEL_INLINE static Words select_fields(Words /*fields*/) { return Words{}; }
  SPRAY_KERNEL_INLINE static Words get_low_bits(Words /*fields*/, std::size_t index) {
    return make_indices() + static_cast<std::int64_t>(index);
  }
  SPRAY_KERNEL_INLINE static Mask is_supported(Words /*minimum*/, Words /*field_union*/) {
    return is_equal(Words{}, Words{});
  }
  // As NicLanes::get_lane.
  [[nodiscard]] SPRAY_KERNEL_INLINE Words get_lanes(Words fields) const {
    return (shift_right(fields, get_field_shift(offsetof(Packet, port))) & (kNicBlockSize - 1)) +
           multiply_halves(
               shift_right(fields, get_field_shift(offsetof(Packet, plane))) & UINT8_MAX,
               plane_strides);
  }
  void reject_packet(const Packet& /*packet*/) const { *has_rejections = true; }

  Words plane_strides;
  bool* has_rejections;
};

// Writes the `count` packets of `column` of `rows` from `position` on, and up to 3 more.
SPRAY_KERNEL_INLINE void gather_lane(const Words* rows, std::uint32_t column, std::uint32_t count,
                                     const Packet* packets, Packet* position) {
  for (std::size_t first = 0; first < count; first += 4) {
    prefetch_ahead(position + first, 4 * kCacheLineSize);
#pragma GCC unroll 4
    for (std::size_t row = 0; row < 4; ++row) {
      position[first + row] =
          packets[rows[first + row][column] & ((1 << packet_word::kKeyShift) - 1)];
    }
  }
}

// Writes `lane`, unless it is empty, with its sentinels from `position` on. Returns the end.
SPRAY_KERNEL_INLINE Packet* write_lane(const MatrixSort& sort, const Words* rows,
                                       std::uint32_t lane, bool has_tie, Packet* position) {
  const std::uint32_t count = sort.matrix->get_row(sort.matrix->cursors[lane]);
  const std::span<const Packet> prefix = sort.prefixes[lane];
  if (count + prefix.size() == 0) {
    return position;
  }
  const OrderKey begin_key = make_order_key(sort.range.begin, 0);
  (position++)->key = begin_key - kSentinelDistance;
  sort.lanes->push_back({lane, count + static_cast<std::uint32_t>(prefix.size()), position});
  if (!prefix.empty()) {
    position = copy_packet_blocks<HeldLanes::kMinBlockSize>(prefix, position);
  }
  gather_lane(rows, lane % kWidth, count, sort.packets->begin(), position);
  position[count].key = begin_key + kSentinelDistance;
  if (has_tie || (!prefix.empty() && !is_key_lower(prefix.back().key, position->key)))
      [[unlikely]] {
    sort.unordered_lanes->push_back(lane);
  }
  return position + count + 1;
}

[[SPRAY_KERNEL_TARGET]] bool try_sort_in_matrix(const MatrixSort& sort) {
  LaneMatrix& matrix = *sort.matrix;
  matrix.prepare_columns(sort.layout.lane_count);
  std::iota(matrix.cursors.begin(), matrix.cursors.end(), 0U);
  bool has_rejections = false;
  scatter_packets(*sort.packets, packet_word::get_origin(sort.range.begin + sort.range.duration),
                  NicLaneFormat{broadcast_word(sort.layout.plane_stride), &has_rejections}, matrix);

  auto* const rows = reinterpret_cast<Words*>(matrix.group_rows[0].begin());
  Packet* position = sort.output;
  for (std::uint32_t first_lane = 0; first_lane < sort.layout.lane_count; first_lane += kWidth) {
    const std::uint32_t row_count = matrix.get_row(static_cast<std::uint32_t>(
        reduce_max_halves(load_half_words(&matrix.cursors[first_lane]))));
    take_rows(&matrix.cells[first_lane], matrix.stride, row_count, rows);
    if (!has_rejections) [[likely]] {
      sort_columns(rows, row_count);
      Mask tied_lanes{};
      for (std::size_t row = 1; row < row_count; ++row) {
        tied_lanes =
            tied_lanes | (is_packet(rows[row]) & have_equal_keys(rows[row - 1], rows[row]));
      }
      const std::uint32_t lane_count = std::min(kWidth, sort.layout.lane_count - first_lane);
      for (std::uint32_t column = 0; column < lane_count; ++column) {
        position = write_lane(sort, rows, first_lane + column,
                              (get_bits(tied_lanes) >> column & 1) != 0, position);
      }
    }
    clear_rows(rows, 0, row_count);
  }
  return !has_rejections;
}
