// Distributes packets over the columns of a LaneMatrix. vector_kernels.cpp includes this file once
// for each instruction set.
//
// A `Format` describes the lanes and the low bits of the packet words:
//   get_low_bits(fields, index)    from PacketWords::fields of the packets from `index` on
//   select_fields(fields)          the bits that the next one needs
//   is_supported(minimum, union)   of those bits of one packet, or of several
//   get_lanes(fields)
//   reject_packet(packet)           takes a packet that gets no cell

// The bounds of the packets that each word of a vector has seen.
struct PacketBounds {
  Words min_keys;  // Relative to the origin. These three are bounds for each half of a word.
  Words max_keys;
  Words min_fields;
  Words field_union;
};

// Converts the kWidth packets from `packets[index]` on.
template <typename Format>
SPRAY_KERNEL_INLINE PacketBounds encode_packets(const Packet* packets, std::size_t index,
                                                Words negated_origins, const Format& format,
                                                Words& words, Words& lanes) {
  const WordPairs pairs = load_pairs(packets + index);
  const Words keys = add_wrapping(pairs.first, negated_origins);
  const Words fields = format.select_fields(pairs.second);
  words = shift_left(keys, packet_word::kKeyShift) | format.get_low_bits(pairs.second, index);
  lanes = format.get_lanes(pairs.second);
  return {keys, keys, fields, fields};
}

// The words of `bounds` whose packets have valid packet words.
template <typename Format>
SPRAY_KERNEL_INLINE Mask check_bounds(const PacketBounds& bounds, const Format& format) {
  static_assert((packet_word::kMinTime | packet_word::kEndTime) % (1 << (32 - kSaltBitCount)) == 0);
  return is_less(broadcast_word((packet_word::kMinTime << kSaltBitCount) - 1), bounds.min_keys) &
         is_less(bounds.max_keys, broadcast_word(packet_word::kEndTime << kSaltBitCount)) &
         format.is_supported(bounds.min_fields, bounds.field_union);
}

// Converts the packets from `packets[first]` on, and gives `rejecting_lane` to those that have no
// valid word. The results are padded to whole vectors.
template <typename Format>
SPRAY_KERNEL_INLINE void encode_chunk(const Packet* packets, std::size_t first, std::size_t count,
                                      OrderKey origin, std::uint32_t rejecting_lane, Format format,
                                      Words* words, Words* lanes) {
  const Words negated_origins = broadcast_word(-origin);
  const Words upper_bounds = broadcast_word(std::int64_t{INT32_MAX} << 32);
  PacketBounds bounds{upper_bounds, Words{}, upper_bounds, Words{}};
  for (std::size_t part = 0; kWidth * part < count; ++part) {
    for (std::size_t offset = 0; offset < kWidth; offset += kCacheLineSize / sizeof(Packet)) {
      prefetch_ahead(packets + first + kWidth * part + offset);
    }
    const PacketBounds next = encode_packets(packets, first + kWidth * part, negated_origins,
                                             format, words[part], lanes[part]);
    bounds = {
        min_halves(bounds.min_keys, next.min_keys), max_halves(bounds.max_keys, next.max_keys),
        min_halves(bounds.min_fields, next.min_fields), bounds.field_union | next.field_union};
  }
  if (get_bits(check_bounds(bounds, format)) == kAllLanes) [[likely]] {
    return;
  }
  for (std::size_t part = 0; kWidth * part < count; ++part) {
    const Mask is_valid =
        check_bounds(encode_packets(packets, first + kWidth * part, negated_origins, format,
                                    words[part], lanes[part]),
                     format);
    lanes[part] = select_words(is_valid, lanes[part], broadcast_word(rejecting_lane));
  }
}

// A load of one word cannot take it from a pending store of a whole vector, so chunks are long.
inline constexpr std::size_t kChunkSize = 128;
inline constexpr std::size_t kScatterBlockSize = 8;

// Advances the cursors of `lanes`, and sets `indices` to their old values. Returns the union of
// those. `count` is rounded up to whole blocks.
SPRAY_KERNEL_INLINE std::uint32_t allocate_cells(const std::uint64_t* lanes, std::size_t count,
                                                 LaneMatrix& matrix, std::uint32_t* indices) {
  const auto cells = reinterpret_cast<std::uintptr_t>(matrix.cells.begin());
  std::uint32_t* const cursors = matrix.cursors.begin();
  const std::uint32_t stride = matrix.stride;
  std::uint32_t index_union = 0;
  for (std::size_t first = 0; first < count; first += kScatterBlockSize) {
#pragma GCC unroll 8
    for (std::size_t offset = 0; offset < kScatterBlockSize; ++offset) {
      const std::uint64_t lane = lanes[first + offset];
      const std::uint32_t index = cursors[lane];
      cursors[lane] = index + stride;
      indices[first + offset] = index;
      index_union |= index;
      asm("" : "+r"(index_union));  // Or GCC would keep all the indices for one tree of ORs.
      // A store that misses the cache waits for the stores before it, but a prefetch does not.
      prefetch_line(reinterpret_cast<const void*>(cells + sizeof(std::int64_t) * index));
    }
  }
  return index_union;
}

// Appends the word of each of `packets` to its lane, or rejects the packet. One loop would be
// slower: each cursor's load would wait for the address of the store before it.
template <typename Format>
[[SPRAY_KERNEL_TARGET, gnu::noinline]] void scatter_packets(Buffer<Packet>& packets,
                                                            OrderKey origin, const Format& format,
                                                            LaneMatrix& matrix) {
  Words word_vectors[kChunkSize / kWidth]{};  // std::array drops the type's attributes.
  Words lane_vectors[(kChunkSize + kScatterBlockSize) / kWidth];
  const auto* const words = reinterpret_cast<const std::int64_t*>(word_vectors);
  auto* const lanes = reinterpret_cast<std::uint64_t*>(lane_vectors);
  std::array<std::uint32_t, kChunkSize> indices;
  packets.reserve_tail(kWidth);
  std::int64_t* const cells = matrix.cells.begin();
  const std::uint32_t cell_count = LaneMatrix::kMaxRowCount * matrix.stride;
  const std::uint32_t full_lane = matrix.stride;
  matrix.cursors[full_lane] = cell_count;
  for (std::size_t first = 0; first < packets.size(); first += kChunkSize) {
    const std::size_t count = std::min(kChunkSize, packets.size() - first);
    encode_chunk(packets.begin(), first, count, origin, full_lane, format, word_vectors,
                 lane_vectors);
    std::fill_n(lanes + count, kScatterBlockSize, full_lane);
    if (allocate_cells(lanes, count, matrix, indices.data()) >= std::bit_floor(cell_count))
        [[unlikely]] {
      for (std::size_t offset = 0; offset < count || offset % kScatterBlockSize != 0; ++offset) {
        if (indices[offset] >= cell_count) {
          indices[offset] = cell_count;
          matrix.cursors[lanes[offset]] -= matrix.stride;
          if (offset < count) {
            format.reject_packet(packets[first + offset]);
          }
        }
      }
    }
    for (std::size_t block = 0; block < count; block += kScatterBlockSize) {
#pragma GCC unroll 8
      for (std::size_t offset = 0; offset < kScatterBlockSize; ++offset) {
        cells[indices[block + offset]] = words[block + offset];
      }
    }
  }
  cells[cell_count] = packet_word::kPadding;
}
