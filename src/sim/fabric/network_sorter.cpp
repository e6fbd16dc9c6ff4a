#include "sim/fabric/network_sorter.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "sim/fabric/packet_vector.hpp"

#if defined(SPRAY_TARGET_AVX512)
namespace spray::fabric {
namespace {

constexpr int kWordsPerVector = 16;

// Element i of the network is word i / kVectorCount of vector i % kVectorCount, so that the most
// frequent steps, between near elements, need no shuffle.
template <int kVectorCount>
struct WordVectors {
  __m512i vectors[kVectorCount];  // std::array drops the type's attributes.
};

// Word w of the result is word w ^ kPattern of `vector`.
template <int kPattern, int... kWords>
[[SPRAY_TARGET_AVX512, gnu::always_inline]] inline __m512i exchange_words(
    __m512i vector, std::integer_sequence<int, kWords...> /*words*/) {
  const auto words = reinterpret_cast<__v16si>(vector);
  return reinterpret_cast<__m512i>(__builtin_shufflevector(words, words, (kWords ^ kPattern)...));
}

// Orders each element i with element i ^ kPattern.
template <int kPattern, int kVectorCount>
[[SPRAY_TARGET_AVX512, gnu::always_inline]] inline void order_pairs(
    WordVectors<kVectorCount>& words) {
  constexpr int kWordPattern = kPattern / kVectorCount;
  const WordVectors<kVectorCount> input = words;
#pragma GCC unroll 8
  for (int index = 0; index < kVectorCount; ++index) {
    const int other_index = index ^ (kPattern % kVectorCount);
    const __m512i own = input.vectors[index];
    const __m512i other = exchange_words<kWordPattern>(
        input.vectors[other_index], std::make_integer_sequence<int, kWordsPerVector>());
    if constexpr (kWordPattern == 0) {
      words.vectors[index] =
          index < other_index ? _mm512_min_epu32(own, other) : _mm512_max_epu32(own, other);
    } else {
      // The words whose index has the highest bit of kWordPattern.
      constexpr std::array<__mmask16, 5> kUpperWords = {0, 0xaaaa, 0xcccc, 0xf0f0, 0xff00};
      words.vectors[index] =
          _mm512_mask_max_epu32(_mm512_min_epu32(own, other),
                                kUpperWords[std::bit_width(unsigned{kWordPattern})], own, other);
    }
  }
}

// Sorts each run of 2 * kDistance elements, which must be bitonic.
template <int kDistance, int kVectorCount>
[[SPRAY_TARGET_AVX512, gnu::always_inline]] inline void merge_runs(
    WordVectors<kVectorCount>& words) {
  if constexpr (kDistance != 0) {
    order_pairs<kDistance>(words);
    merge_runs<kDistance / 2>(words);
  }
}

// Sorts each run of kSize elements.
template <int kSize, int kVectorCount>
[[SPRAY_TARGET_AVX512, gnu::always_inline]] inline void sort_runs(
    WordVectors<kVectorCount>& words) {
  if constexpr (kSize > 1) {
    sort_runs<kSize / 2>(words);
    order_pairs<kSize - 1>(words);
    merge_runs<kSize / 4>(words);
  }
}

// The upper half of (key - `origin`) << `shift` rises with the key, across the time range.
struct KeyScale {
  OrderKey origin;
  int shift;
};

[[SPRAY_TARGET_AVX512, gnu::always_inline]] inline __m512i load_scaled_keys(const Packet* packets,
                                                                            KeyScale scale) {
  return _mm512_sllv_epi64(
      _mm512_sub_epi64(load_keys(packets),
                       _mm512_set1_epi64(static_cast<std::int64_t>(scale.origin))),
      _mm512_set1_epi64(scale.shift));
}

// Sorts `part`, of at most kSize packets. Returns whether its keys now rise strictly, from that of
// the packet before it on.
template <int kSize>
[[SPRAY_TARGET_AVX512, gnu::always_inline]] inline bool sort_part(std::span<Packet> part,
                                                                  int group_count, KeyScale scale) {
  constexpr int kVectorCount = std::max(1, kSize / kWordsPerVector);
  Packet* const packets = part.data();
  const __m512i count = _mm512_set1_epi32(static_cast<int>(part.size()));
  WordVectors<kVectorCount> words;
#pragma GCC unroll 8
  for (int index = 0; index < kVectorCount; ++index) {
    const Packet* const first = packets + kWordsPerVector * index;
    const __m512i first_keys = load_scaled_keys(first, scale);
    const __m512i keys = pack_upper_halves(
        first_keys, kSize < kWordsPerVector ? first_keys : load_scaled_keys(first + 8, scale));
    const __m512i indices =
        _mm512_add_epi32(make_indices(), _mm512_set1_epi32(kWordsPerVector * index));
    // The words beyond the part sort last.
    const __m512i key_mask = _mm512_set1_epi32(~(kSize - 1));
    words.vectors[index] = _mm512_or_si512(
        _mm512_mask_and_epi32(key_mask, _mm512_cmplt_epi32_mask(indices, count), keys, key_mask),
        indices);
  }
  alignas(64) std::array<Packet, kSize> unsorted;
  copy_packet_blocks<8>({packets, std::size_t{8} * group_count}, unsorted.data());
  sort_runs<kSize>(words);

  alignas(64) std::array<std::uint32_t, kVectorCount * kWordsPerVector> offsets;
#pragma GCC unroll 8
  for (int index = 0; index < kVectorCount; ++index) {
    _mm512_store_si512(
        &offsets[kWordsPerVector * index],
        _mm512_slli_epi32(_mm512_and_si512(words.vectors[index], _mm512_set1_epi32(kSize - 1)), 4));
  }
  asm("" : "+m"(offsets));  // Loading an offset is cheaper than extracting it from a register.

  __m512i previous = _mm512_set1_epi64(static_cast<std::int64_t>(packets[-1].key));
  __m512i min_difference = _mm512_set1_epi64(1);
  __m512i remaining = _mm512_sub_epi64(_mm512_set1_epi64(std::ssize(part)),
                                       _mm512_setr_epi64(0, 0, 1, 1, 2, 2, 3, 3));
  const std::uint32_t* group_offsets = offsets.data();
  for (Packet* group = packets; group != packets + 8 * group_count;
       group += 8, group_offsets += 8 / kVectorCount) {
#pragma GCC unroll 2
    for (int first = 0; first < 8; first += 4) {
      const auto get_packet = [&](int index) {
        return _mm_load_si128(reinterpret_cast<const __m128i*>(
            reinterpret_cast<const char*>(unsorted.data()) +
            group_offsets[index % kVectorCount * kWordsPerVector + index / kVectorCount]));
      };
      __m512i block = _mm512_castsi128_si512(get_packet(first));
      block = _mm512_mask_broadcast_i32x4(block, 0x00f0, get_packet(first + 1));
      block = _mm512_mask_broadcast_i32x4(block, 0x0f00, get_packet(first + 2));
      block = _mm512_mask_broadcast_i32x4(block, 0xf000, get_packet(first + 3));
      const __mmask8 is_valid = _mm512_cmpgt_epi64_mask(remaining, _mm512_setzero_si512());
      _mm512_mask_storeu_epi64(group + first, is_valid, block);
      min_difference =
          _mm512_mask_min_epi64(min_difference, is_valid, min_difference,
                                _mm512_sub_epi64(block, _mm512_alignr_epi64(block, previous, 6)));
      previous = block;
      remaining = _mm512_sub_epi64(remaining, _mm512_set1_epi64(4));
    }
  }
  return _mm512_mask_cmple_epi64_mask(0x55, min_difference, _mm512_setzero_si512()) == 0;
}

// An insertion sort, which the sentinel before the lane stops.
[[gnu::noinline]] void repair_order(std::span<Packet> part, const StripeTable& stripes) {
  for (Packet& next : part) {
    const Packet packet = next;
    Packet* position = &next;
    for (; arrives_earlier(packet, position[-1], stripes); --position) {
      *position = position[-1];
    }
    *position = packet;
  }
}

template <int kSize>
[[SPRAY_TARGET_AVX512, gnu::noinline]] void sort_parts(std::span<const std::span<Packet>> parts,
                                                       int group_count, KeyScale scale,
                                                       const StripeTable& stripes) {
  for (const std::span<Packet> part : parts) {
    if (!sort_part<kSize>(part, kSize <= 16 ? kSize / 8 : group_count, scale)) [[unlikely]] {
      repair_order(part, stripes);
    }
  }
}

}  // namespace

[[SPRAY_TARGET_AVX512]] void NetworkSorter::sort_lanes(
    std::span<const std::span<Packet>> fresh_parts, TimeRange range, const StripeTable& stripes) {
  const OrderKey begin_key = make_order_key(range.begin, 0);
  const __m512i begin_keys = _mm512_set1_epi64(static_cast<std::int64_t>(begin_key));
  for (const std::span<Packet> part : fresh_parts) {
    // Fresh packets can overtake the held ones that are in the time range.
    const unsigned earlier_packets = _mm512_kunpackb(
        _mm512_movepi64_mask(_mm512_sub_epi64(load_keys(part.data() - 8), begin_keys)),
        _mm512_movepi64_mask(_mm512_sub_epi64(load_keys(part.data() - 16), begin_keys)));
    const std::size_t held_count = std::countl_zero(static_cast<std::uint16_t>(earlier_packets));
    const std::size_t count = held_count + part.size();
    Buffer<std::span<Packet>>& parts = parts_by_size_[(count - 1) / kGroupSize];
    std::span<Packet>* const entry = parts.reserve_tail(1);
    *entry = {part.data() - held_count, count};
    parts.set_end(entry + (count > 1 ? 1 : 0));
  }

  const KeyScale scale{begin_key, std::countl_zero(make_order_key(2 * range.duration, 1))};
  for (int group_count = 1; Buffer<std::span<Packet>> & parts : parts_by_size_) {
    constexpr std::array kSorts = {sort_parts<8>, sort_parts<16>, sort_parts<32>, sort_parts<64>,
                                   sort_parts<kMaxPacketCount>};
    if (!parts.empty()) {
      kSorts[std::bit_width(static_cast<unsigned>(group_count - 1))](parts, group_count, scale,
                                                                     stripes);
      parts.clear();
    }
    ++group_count;
  }
}

}  // namespace spray::fabric
#endif
