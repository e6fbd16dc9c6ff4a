#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <utility>

#include "net/channel/serialization.hpp"

// Bit fields for the batch codec, lowest bit first, whose inner loops cannot afford a capacity
// check or a branch for each field. The writer and the reader have the same transfer methods, so
// one function template defines a format in both directions: the writer stores and returns
// `value`, and the reader ignores it and returns what was stored.
namespace spray::cluster {

static_assert(std::endian::native == std::endian::little);

inline constexpr unsigned kMaxFieldWidth = 56;

// The low `width` bits of `value`.
struct BitField {
  std::uint32_t value;
  unsigned width;
};

template <typename Derived>
class BitStream {
 public:
  [[gnu::always_inline]] bool transfer_flag(bool value) {
    return static_cast<Derived&>(*this).transfer_bits(value ? 1 : 0, 1) != 0;
  }

  // Requires widths that sum to at most kMaxFieldWidth. Returns an array of the truncated values.
  template <typename... Fields>
  [[gnu::always_inline]] auto transfer_fields(Fields... fields) {
    const auto get_mask = [](BitField field) { return (std::uint64_t{1} << field.width) - 1; };
    std::uint64_t bits = 0;
    unsigned width = 0;
    ((bits |= (fields.value & get_mask(fields)) << width, width += fields.width), ...);
    bits = static_cast<Derived&>(*this).transfer_bits(bits, width);
    return std::array{static_cast<std::uint32_t>(
        (Derived::kIsReader ? std::exchange(bits, bits >> fields.width) : fields.value) &
        get_mask(fields))...};
  }

  // One bit if `value` is 0.
  [[gnu::always_inline]] std::uint64_t transfer_rare_number(std::uint64_t value, unsigned order) {
    return transfer_flag(value != 0) ? static_cast<Derived&>(*this).transfer_number(value, order)
                                     : 0;
  }

  // A mask of the nonzero bytes of `value`, then those bytes.
  [[gnu::always_inline]] std::uint64_t transfer_sparse_word(std::uint64_t value) {
    auto& stream = static_cast<Derived&>(*this);
    std::uint64_t mask = 0;
    for (unsigned index = 0; index < 8; ++index) {
      mask |= (value >> (8 * index) & 0xff) != 0 ? 1U << index : 0;
    }
    std::uint64_t result = 0;
    for (mask = stream.transfer_bits(mask, 8); mask != 0; mask &= mask - 1) {
      const int shift = 8 * std::countr_zero(mask);
      result |= stream.transfer_bits(value >> shift & 0xff, 8) << shift;
    }
    return result;
  }

  // Turns the prediction that `result` holds into `actual`. One bit if they are equal.
  template <typename Object>
  [[gnu::always_inline]] void transfer_correction(const Object& actual, Object& result) {
    using Words = std::array<std::uint64_t, sizeof(Object) / sizeof(std::uint64_t)>;
    const auto actual_words = std::bit_cast<Words>(actual);
    auto words = std::bit_cast<Words>(result);
    std::uint64_t mask = 0;
    if constexpr (!Derived::kIsReader) {
      for (std::size_t index = 0; index < words.size(); ++index) {
        mask |= actual_words[index] != words[index] ? 1U << index : 0;
      }
    }
    if (!transfer_flag(mask != 0)) {
      return;
    }
    for (mask = static_cast<Derived&>(*this).transfer_bits(mask, words.size()); mask != 0;
         mask &= mask - 1) {
      const auto index = static_cast<std::size_t>(std::countr_zero(mask));
      words[index] ^= transfer_sparse_word(actual_words[index] ^ words[index]);
    }
    result = std::bit_cast<Object>(words);
  }
};

// Writes to memory that the caller has sized for the worst case, plus 8 bytes.
class BitWriter : public BitStream<BitWriter> {
 public:
  static constexpr bool kIsReader = false;

  explicit BitWriter(std::byte* output) : position_(output) {}

  // Requires a `value` below 2^`width`, and a `width` of at most kMaxFieldWidth.
  [[gnu::always_inline]] std::uint64_t transfer_bits(std::uint64_t value, unsigned width) {
    pending_bits_ |= value << pending_count_;
    pending_count_ += width;
    std::memcpy(position_, &pending_bits_, sizeof(pending_bits_));
    position_ += pending_count_ / 8;
    pending_bits_ >>= pending_count_ & ~7U;
    pending_count_ %= 8;
    return value;
  }

  // Exp-Golomb: `order` + 1 bits for a value below 2^`order`, and two more for each doubling.
  // Requires a value below 2^55 and an order below 55.
  [[gnu::always_inline]] std::uint64_t transfer_number(std::uint64_t value, unsigned order) {
    const std::uint64_t biased_value = value + (std::uint64_t{1} << order);
    const auto width = static_cast<unsigned>(63 - std::countl_zero(biased_value | 1));
    const unsigned zero_count = width - order;
    const std::uint64_t code = (biased_value ^ std::uint64_t{1} << width) << 1 | 1;
    if (zero_count + width < kMaxFieldWidth) [[likely]] {
      transfer_bits(code << zero_count, zero_count + width + 1);
    } else {
      transfer_bits(0, zero_count);
      transfer_bits(code, width + 1);
    }
    return value;
  }

  // Follows the last byte that holds a bit.
  [[nodiscard]] std::byte* get_end() const { return position_ + (pending_count_ + 7) / 8; }

 private:
  std::byte* position_;
  std::uint64_t pending_bits_ = 0;
  unsigned pending_count_ = 0;
};

// Throws RunError for a field that starts beyond the end of the input.
class BitReader : public BitStream<BitReader> {
 public:
  static constexpr bool kIsReader = true;

  explicit BitReader(ByteSpan input) : input_(input) {}

  [[gnu::always_inline]] std::uint64_t transfer_bits(std::uint64_t /*value*/, unsigned width) {
    const std::uint64_t value = peek_bits() & ((std::uint64_t{1} << width) - 1);
    bit_offset_ += width;
    return value;
  }

  [[gnu::always_inline]] std::uint64_t transfer_number(std::uint64_t /*value*/, unsigned order) {
    const std::uint64_t bits = peek_bits();
    const auto zero_count = static_cast<unsigned>(std::countr_zero(bits | 1ULL << kMaxFieldWidth));
    const unsigned width = order + zero_count;
    std::uint64_t low_bits = bits >> (zero_count + 1);
    bit_offset_ += zero_count + 1;
    if (zero_count + width >= kMaxFieldWidth) [[unlikely]] {
      SPRAY_CHECK(width < kMaxFieldWidth);
      low_bits = peek_bits();
    }
    bit_offset_ += width;
    const std::uint64_t top_bit = std::uint64_t{1} << width;
    return (low_bits & (top_bit - 1)) + top_bit - (std::uint64_t{1} << order);
  }

  // The bytes after the last one that was read from. Throws RunError if the input was too short.
  [[nodiscard]] ByteSpan get_remainder() const {
    const std::size_t size = (bit_offset_ + 7) / 8;
    SPRAY_CHECK(size <= input_.size());
    return input_.subspan(size);
  }

 private:
  [[nodiscard, gnu::always_inline]] std::uint64_t peek_bits() const {
    const std::size_t offset = bit_offset_ / 8;
    std::uint64_t word = 0;
    if (offset + sizeof(word) <= input_.size()) [[likely]] {
      std::memcpy(&word, input_.data() + offset, sizeof(word));
    } else {
      word = load_tail(input_, offset);
    }
    return word >> bit_offset_ % 8;
  }

  [[gnu::noinline]] static std::uint64_t load_tail(ByteSpan input, std::size_t offset) {
    SPRAY_CHECK(offset <= input.size());
    std::uint64_t word = 0;
    std::ranges::copy(input.subspan(offset), std::as_writable_bytes(std::span(&word, 1)).begin());
    return word;
  }

  ByteSpan input_;
  std::size_t bit_offset_ = 0;
};

}  // namespace spray::cluster
