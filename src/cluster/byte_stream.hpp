#pragma once

#include <bit>
#include <cstdint>

#include "cluster/serialization.hpp"

// Variable-length integers for the batch codec, whose inner loops cannot afford a capacity check or
// a call for each byte.
namespace spray::cluster {

inline constexpr std::size_t kMaxVarintSize = 10;

// Writes to memory that the caller has sized for the worst case.
class ByteWriter {
 public:
  explicit ByteWriter(std::byte* position) : position_(position) {}

  void write_byte(std::uint64_t value) { *position_++ = static_cast<std::byte>(value); }

  // LEB128.
  void write_varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
      write_byte(value | 0x80);
    }
    write_byte(value);
  }

  // A mask of the nonzero bytes of `value`, then those bytes.
  void write_sparse_word(std::uint64_t value) {
    std::byte* const mask_position = position_;
    std::byte* position = position_ + 1;
    unsigned mask = 0;
#pragma GCC unroll 8
    for (unsigned index = 0; index < 8; ++index) {
      const auto byte = static_cast<std::uint8_t>(value >> (8 * index));
      const unsigned is_nonzero = byte != 0 ? 1 : 0;
      *position = std::byte{byte};
      position += is_nonzero;
      mask |= is_nonzero << index;
    }
    *mask_position = static_cast<std::byte>(mask);
    position_ = position;
  }

  [[nodiscard]] std::byte* get_position() const { return position_; }

 private:
  std::byte* position_;
};

// Throws RunError at the end of the input.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan input) : position_(input.data()), end_(position_ + input.size()) {}

  std::uint8_t read_byte() {
    SPRAY_CHECK(position_ != end_);
    return std::to_integer<std::uint8_t>(*position_++);
  }

  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    for (unsigned shift = 0;; shift += 7) {
      SPRAY_CHECK(shift < 64);
      const std::uint64_t byte = read_byte();
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) {
        return value;
      }
    }
  }

  std::uint64_t read_sparse_word() {
    std::uint64_t value = 0;
    for (unsigned mask = read_byte(); mask != 0; mask &= mask - 1) {
      value |= std::uint64_t{read_byte()} << (8 * std::countr_zero(mask));
    }
    return value;
  }

  ByteSpan read_bytes(std::size_t size) {
    SPRAY_CHECK(size <= get_remaining_size());
    position_ += size;
    return {position_ - size, size};
  }

  [[nodiscard]] std::size_t get_remaining_size() const { return end_ - position_; }

 private:
  const std::byte* position_;
  const std::byte* end_;
};

}  // namespace spray::cluster
