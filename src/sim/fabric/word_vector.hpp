#pragma once

#include "base/instruction_set.hpp"

#if defined(SPRAY_TARGET_AVX512)
// GCC 12 warns of the deliberately undefined operands in its own intrinsics.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#pragma GCC diagnostic ignored "-Wuninitialized"
#include <immintrin.h>
#pragma GCC diagnostic pop

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

// The same operations on vectors of 64-bit words for each instruction set. A Mask has one truth
// value for each word, and supports &, | and ^. A pair is an object of two words, such as a Packet.
namespace spray::fabric::avx2 {

#define SPRAY_INLINE_AVX2 [[SPRAY_TARGET_AVX2, gnu::always_inline]] inline

inline constexpr std::uint32_t kWidth = 4;
using Words [[gnu::vector_size(8 * kWidth), gnu::may_alias]] = long long;
using UnsignedWords [[gnu::vector_size(8 * kWidth)]] = unsigned long long;
using Mask = Words;

struct WordPairs {
  Words first;
  Words second;
};

SPRAY_INLINE_AVX2 Words make_indices() { return Words{0, 1, 2, 3}; }
SPRAY_INLINE_AVX2 Words load_words(const void* address) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(address));
}
// Zero-extends 32-bit values.
SPRAY_INLINE_AVX2 Words load_half_words(const std::uint32_t* address) {
  return _mm256_cvtepu32_epi64(_mm_loadu_si128(reinterpret_cast<const __m128i*>(address)));
}
// Stores the lower halves.
SPRAY_INLINE_AVX2 void store_half_words(std::uint32_t* address, Words words) {
  _mm_storeu_si128(reinterpret_cast<__m128i*>(address),
                   _mm256_castsi256_si128(_mm256_permutevar8x32_epi32(
                       words, _mm256_setr_epi32(0, 2, 4, 6, 0, 2, 4, 6))));
}

// GCC would rewrite the intrinsic's comparison with a constant as two instructions.
SPRAY_INLINE_AVX2 Mask is_less(Words left, Words right) {
  Mask mask;
  asm("vpcmpgtq %2, %1, %0" : "=x"(mask) : "x"(right), "xm"(left));
  return mask;
}
SPRAY_INLINE_AVX2 Mask is_equal(Words left, Words right) { return _mm256_cmpeq_epi64(left, right); }
SPRAY_INLINE_AVX2 unsigned get_bits(Mask mask) {
  return static_cast<unsigned>(_mm256_movemask_pd(_mm256_castsi256_pd(mask)));
}
// GCC would test the mask's sign again before the intrinsic.
SPRAY_INLINE_AVX2 Words select_words(Mask mask, Words if_true, Words if_false) {
  Words words;
  asm("vblendvpd %3, %2, %1, %0" : "=x"(words) : "x"(if_false), "xm"(if_true), "x"(mask));
  return words;
}
SPRAY_INLINE_AVX2 Words add_if(Mask mask, Words words, Words addends) {
  return words + (mask & addends);
}

// For packet words.
SPRAY_INLINE_AVX2 Words min_words(Words left, Words right) {
  return _mm256_castpd_si256(_mm256_min_pd(_mm256_castsi256_pd(left), _mm256_castsi256_pd(right)));
}
SPRAY_INLINE_AVX2 Words max_words(Words left, Words right) {
  return _mm256_castpd_si256(_mm256_max_pd(_mm256_castsi256_pd(left), _mm256_castsi256_pd(right)));
}
// For each signed 32-bit half by itself.
SPRAY_INLINE_AVX2 Words min_halves(Words left, Words right) {
  return _mm256_min_epi32(left, right);
}
SPRAY_INLINE_AVX2 Words max_halves(Words left, Words right) {
  return _mm256_max_epi32(left, right);
}
// One truth value for each half. Its bits are inverted, since AVX2 can only test for "greater".
struct HalfMask {
  Words is_false;
};
SPRAY_INLINE_AVX2 HalfMask is_half_at_most(Words left, Words right) {
  HalfMask mask;
  asm("vpcmpgtd %2, %1, %0" : "=x"(mask.is_false) : "x"(left), "xm"(right));
  return mask;
}
SPRAY_INLINE_AVX2 bool has_true_half(HalfMask mask) {
  return _mm256_movemask_ps(_mm256_castsi256_ps(mask.is_false)) != UINT8_MAX;
}
SPRAY_INLINE_AVX2 Words select_halves(HalfMask mask, Words if_true, Words if_false) {
  return if_true ^ ((if_true ^ if_false) & mask.is_false);
}
// Where `mask` is false, the result is `left`, which must not be negative.
SPRAY_INLINE_AVX2 Words max_halves_if(HalfMask mask, Words left, Words right) {
  return max_halves(left, _mm256_andnot_si256(mask.is_false, right));
}
// The lower halves of `lower` and the upper halves of `upper`.
SPRAY_INLINE_AVX2 Words merge_halves(Words lower, Words upper) {
  return _mm256_blend_epi32(lower, upper, 0xaa);
}
// Of the lower halves.
SPRAY_INLINE_AVX2 Words multiply_halves(Words left, Words right) {
  return _mm256_mul_epu32(left, right);
}
// The result of max_halves over all words.
SPRAY_INLINE_AVX2 std::uint64_t reduce_max_halves(Words words) {
  const __m128i pair =
      _mm_max_epi32(_mm256_castsi256_si128(words), _mm256_extracti128_si256(words, 1));
  return static_cast<std::uint64_t>(
      _mm_cvtsi128_si64(_mm_max_epi32(pair, _mm_unpackhi_epi64(pair, pair))));
}

SPRAY_INLINE_AVX2 WordPairs load_pairs(const void* address) {
  const auto* const pairs = static_cast<const __m128i*>(address);
  const __m256i even = _mm256_loadu2_m128i(pairs + 2, pairs);
  const __m256i odd = _mm256_loadu2_m128i(pairs + 3, pairs + 1);
  return {_mm256_unpacklo_epi64(even, odd), _mm256_unpackhi_epi64(even, odd)};
}

// Stores the pairs that `bits` selects, one after another. May overwrite kWidth pairs.
SPRAY_INLINE_AVX2 void store_pairs(void* address, unsigned bits, WordPairs pairs) {
  // By `bits`: the byte offset of each pair.
  static constexpr auto kOffsets = [] {
    std::array<std::array<std::uint8_t, kWidth>, 1 << kWidth> offsets{};
    for (unsigned index = 0; index < offsets.size() * kWidth; ++index) {
      offsets[index / kWidth][index % kWidth] = static_cast<std::uint8_t>(
          sizeof(__m128i) * std::popcount(index / kWidth & ((1U << index % kWidth) - 1)));
    }
    return offsets;
  }();
  const __m256i even = _mm256_unpacklo_epi64(pairs.first, pairs.second);
  const __m256i odd = _mm256_unpackhi_epi64(pairs.first, pairs.second);
  char* const bytes = static_cast<char*>(address);
  const std::array<std::uint8_t, kWidth>& offsets = kOffsets[bits];
  _mm_storeu_si128(reinterpret_cast<__m128i*>(bytes), _mm256_castsi256_si128(even));
  _mm_storeu_si128(reinterpret_cast<__m128i*>(bytes + offsets[1]), _mm256_castsi256_si128(odd));
  _mm_storeu_si128(reinterpret_cast<__m128i*>(bytes + offsets[2]),
                   _mm256_extracti128_si256(even, 1));
  _mm_storeu_si128(reinterpret_cast<__m128i*>(bytes + offsets[3]),
                   _mm256_extracti128_si256(odd, 1));
}

// Word i is word i of `rows[row_indices[i]]`. AVX2's own gather is slower on most processors.
SPRAY_INLINE_AVX2 Words gather_words(const Words* rows, Words row_indices) {
  return Words{rows[row_indices[0]][0], rows[row_indices[1]][1], rows[row_indices[2]][2],
               rows[row_indices[3]][3]};
}

// As gather_words, with the row index `table[the highest byte of selectors[i]]`.
SPRAY_INLINE_AVX2 Words gather_by_table(const Words* rows, const std::uint8_t* table,
                                        Words selectors) {
  asm("" : "+m"(selectors));  // Loading a byte is cheaper than extracting it from a register.
  const auto* const bytes = reinterpret_cast<const std::uint8_t*>(&selectors);
  return Words{rows[table[bytes[7]]][0], rows[table[bytes[15]]][1], rows[table[bytes[23]]][2],
               rows[table[bytes[31]]][3]};
}

}  // namespace spray::fabric::avx2

namespace spray::fabric::avx512 {

#define SPRAY_INLINE_AVX512 [[SPRAY_TARGET_AVX512, gnu::always_inline]] inline

inline constexpr std::uint32_t kWidth = 8;
using Words [[gnu::vector_size(8 * kWidth), gnu::may_alias]] = long long;
using UnsignedWords [[gnu::vector_size(8 * kWidth)]] = unsigned long long;
using Mask = __mmask8;

struct WordPairs {
  Words first;
  Words second;
};

SPRAY_INLINE_AVX512 Words make_indices() { return Words{0, 1, 2, 3, 4, 5, 6, 7}; }
SPRAY_INLINE_AVX512 Words load_words(const void* address) { return _mm512_loadu_si512(address); }
SPRAY_INLINE_AVX512 Words load_half_words(const std::uint32_t* address) {
  return _mm512_cvtepu32_epi64(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(address)));
}
SPRAY_INLINE_AVX512 void store_half_words(std::uint32_t* address, Words words) {
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(address), _mm512_cvtepi64_epi32(words));
}

SPRAY_INLINE_AVX512 Mask is_less(Words left, Words right) {
  return _mm512_cmplt_epi64_mask(left, right);
}
SPRAY_INLINE_AVX512 Mask is_equal(Words left, Words right) {
  return _mm512_cmpeq_epi64_mask(left, right);
}
// Given a conversion, GCC 12 can spill the mask as one byte and load it as four.
SPRAY_INLINE_AVX512 unsigned get_bits(Mask mask) {
  unsigned bits;
  asm("kmovb %1, %0" : "=r"(bits) : "k"(mask));
  return bits;
}
SPRAY_INLINE_AVX512 Words select_words(Mask mask, Words if_true, Words if_false) {
  return _mm512_mask_mov_epi64(if_false, mask, if_true);
}
SPRAY_INLINE_AVX512 Words add_if(Mask mask, Words words, Words addends) {
  return _mm512_mask_add_epi64(words, mask, words, addends);
}

SPRAY_INLINE_AVX512 Words min_words(Words left, Words right) {
  return _mm512_castpd_si512(_mm512_min_pd(_mm512_castsi512_pd(left), _mm512_castsi512_pd(right)));
}
SPRAY_INLINE_AVX512 Words max_words(Words left, Words right) {
  return _mm512_castpd_si512(_mm512_max_pd(_mm512_castsi512_pd(left), _mm512_castsi512_pd(right)));
}
SPRAY_INLINE_AVX512 Words min_halves(Words left, Words right) {
  return _mm512_min_epi32(left, right);
}
SPRAY_INLINE_AVX512 Words max_halves(Words left, Words right) {
  return _mm512_max_epi32(left, right);
}
using HalfMask = __mmask16;
SPRAY_INLINE_AVX512 HalfMask is_half_at_most(Words left, Words right) {
  return _mm512_cmple_epi32_mask(left, right);
}
SPRAY_INLINE_AVX512 bool has_true_half(HalfMask mask) {
  return _kortestz_mask16_u8(mask, mask) == 0;
}
SPRAY_INLINE_AVX512 Words select_halves(HalfMask mask, Words if_true, Words if_false) {
  return _mm512_mask_mov_epi32(if_false, mask, if_true);
}
SPRAY_INLINE_AVX512 Words max_halves_if(HalfMask mask, Words left, Words right) {
  return _mm512_mask_max_epi32(left, mask, left, right);
}
SPRAY_INLINE_AVX512 Words merge_halves(Words lower, Words upper) {
  return select_halves(0xaaaa, upper, lower);
}
SPRAY_INLINE_AVX512 Words multiply_halves(Words left, Words right) {
  return _mm512_mul_epu32(left, right);
}
SPRAY_INLINE_AVX512 std::uint64_t reduce_max_halves(Words words) {
  return avx2::reduce_max_halves(
      _mm256_max_epi32(_mm512_castsi512_si256(words), _mm512_extracti64x4_epi64(words, 1)));
}

SPRAY_INLINE_AVX512 WordPairs load_pairs(const void* address) {
  const Words lower = load_words(address);
  const Words upper = load_words(static_cast<const char*>(address) + sizeof(Words));
  return {_mm512_permutex2var_epi64(lower, 2 * make_indices(), upper),
          _mm512_permutex2var_epi64(lower, 2 * make_indices() + 1, upper)};
}

SPRAY_INLINE_AVX512 void store_pairs(void* address, unsigned bits, WordPairs pairs) {
  // By `bits`: for each word of the output, its index in `first` and `second`.
  alignas(16) static constexpr auto kSelectors = [] {
    std::array<std::array<std::uint8_t, 2 * kWidth>, 1 << kWidth> selectors{};
    for (unsigned row = 0; row < selectors.size(); ++row) {
      for (unsigned rest = row, word = 0; rest != 0; rest &= rest - 1) {
        selectors[row][word++] = static_cast<std::uint8_t>(std::countr_zero(rest));
        selectors[row][word++] = static_cast<std::uint8_t>(std::countr_zero(rest) + kWidth);
      }
    }
    return selectors;
  }();
  for (std::size_t half = 0; half < 2; ++half) {
    const Words selector = _mm512_cvtepu8_epi64(
        _mm_loadl_epi64(reinterpret_cast<const __m128i*>(&kSelectors[bits][half * kWidth])));
    _mm512_storeu_si512(static_cast<char*>(address) + half * sizeof(Words),
                        _mm512_permutex2var_epi64(pairs.first, selector, pairs.second));
  }
}

SPRAY_INLINE_AVX512 Words gather_words(const Words* rows, Words row_indices) {
  return _mm512_i64gather_epi64(row_indices << 3 | make_indices(), rows, 8);
}

// `table` is aligned like Words.
SPRAY_INLINE_AVX512 Words gather_by_table(const Words* rows, const std::uint8_t* table,
                                          Words selectors) {
  const auto* const parts = reinterpret_cast<const Words*>(table);
  return gather_words(
      rows, _mm512_srli_epi64(select_words(_mm512_movepi64_mask(selectors),
                                           _mm512_permutex2var_epi8(parts[2], selectors, parts[3]),
                                           _mm512_permutex2var_epi8(parts[0], selectors, parts[1])),
                              56));
}

}  // namespace spray::fabric::avx512
#endif
