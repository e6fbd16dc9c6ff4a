#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

#include "cluster/serialization.hpp"

// Bit fields for the batch codec, lowest bit first, whose inner loops cannot afford a capacity
// check or a branch for each field. The writer and the reader have the same transfer methods, so
// one function template defines a format in both directions: the writer stores and returns
// `value`, and the reader ignores it and returns what was stored.
namespace spray::cluster {

static_assert(std::endian::native == std::endian::little);

inline constexpr unsigned kMaxFieldWidth = 56;

template <typename Derived>
class BitStream {
 public:
  bool transfer_flag(bool value) {
    return static_cast<Derived&>(*this).transfer_bits(value ? 1 : 0, 1) != 0;
  }

  // Exp-Golomb: `order` + 1 bits for a value below 2^`order`, and two more for each doubling.
  // Requires a value below 2^55 and an order below 55.
  std::uint64_t transfer_number(std::uint64_t value, unsigned order) {
    auto& stream = static_cast<Derived&>(*this);
    const std::uint64_t biased_value = value + (std::uint64_t{1} << order);
    const unsigned width =
        order +
        stream.transfer_unary(static_cast<unsigned>(std::bit_width(biased_value)) - 1 - order);
    if constexpr (Derived::kIsReader) {
      SPRAY_CHECK(width <= kMaxFieldWidth);
    }
    const std::uint64_t top_bit = std::uint64_t{1} << width;
    return (stream.transfer_bits(biased_value & (top_bit - 1), width) | top_bit) -
           (std::uint64_t{1} << order);
  }

  // One bit if `value` is 0.
  std::uint64_t transfer_rare_number(std::uint64_t value, unsigned order) {
    return transfer_flag(value != 0) ? transfer_number(value, order) : 0;
  }

  // A mask of the nonzero bytes of `value`, then those bytes.
  std::uint64_t transfer_sparse_word(std::uint64_t value) {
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
};

// Writes to memory that the caller has sized for the worst case, plus 8 bytes.
class BitWriter : public BitStream<BitWriter> {
 public:
  static constexpr bool kIsReader = false;

  explicit BitWriter(std::byte* output) : position_(output) {}

  // Requires a `value` below 2^`width`, and a `width` of at most kMaxFieldWidth.
  std::uint64_t transfer_bits(std::uint64_t value, unsigned width) {
    pending_bits_ |= value << pending_count_;
    pending_count_ += width;
    std::memcpy(position_, &pending_bits_, sizeof(pending_bits_));
    position_ += pending_count_ / 8;
    pending_bits_ >>= pending_count_ & ~7U;
    pending_count_ %= 8;
    return value;
  }

  unsigned transfer_unary(unsigned value) {
    transfer_bits(std::uint64_t{1} << value, value + 1);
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

  std::uint64_t transfer_bits(std::uint64_t /*value*/, unsigned width) {
    const std::uint64_t value = peek_bits() & ((std::uint64_t{1} << width) - 1);
    bit_offset_ += width;
    return value;
  }

  unsigned transfer_unary(unsigned /*value*/) {
    const auto value = static_cast<unsigned>(std::countr_zero(peek_bits()));
    bit_offset_ += value + 1;
    return value;
  }

  // The bytes after the last one that was read from. Throws RunError if the input was too short.
  [[nodiscard]] ByteSpan get_remainder() const {
    const std::size_t size = (bit_offset_ + 7) / 8;
    SPRAY_CHECK(size <= input_.size());
    return input_.subspan(size);
  }

 private:
  [[nodiscard]] std::uint64_t peek_bits() const {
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
