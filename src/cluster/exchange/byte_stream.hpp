#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "net/channel/serialization.hpp"

// Little-endian fields for the batch codec, whose inner loops cannot afford a capacity check or a
// branch for each field.
namespace spray::cluster {

static_assert(std::endian::native == std::endian::little);

template <typename Object>
using ObjectWords = std::array<std::uint64_t, sizeof(Object) / sizeof(std::uint64_t)>;

// Writes to memory that the caller has sized for the worst case, plus 8 bytes.
struct ByteWriter {
  std::byte* position;

  // Writes the low `size` bytes of `value`.
  [[gnu::always_inline]] void write_field(std::uint64_t value, std::size_t size) {
    std::memcpy(position, &value, sizeof(value));
    position += size;
  }

  // Writes the offset and the value of each nonzero byte of `changes`, and returns their count.
  template <std::size_t kWordCount>
  [[gnu::always_inline]] unsigned write_changes(
      const std::array<std::uint64_t, kWordCount>& changes) {
    const std::byte* const start = position;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kWordCount; ++index) {
      for (std::uint64_t word = changes[index]; word != 0;) {
        const int shift = std::countr_zero(word) & ~7;
        write_field((8 * index + shift / 8) | word >> shift << 8, 2);
        word &= ~(std::uint64_t{0xff} << shift);
      }
    }
    return static_cast<unsigned>(position - start) / 2;
  }
};

// Reads records of up to kMaxRecordSize bytes, with one bounds check for each.
class ByteReader {
 public:
  static constexpr std::size_t kMaxRecordSize = 192;
  // Receives the end of the input, so that a record which is cut short is read from valid memory.
  using TailBuffer = std::array<std::byte, 2 * kMaxRecordSize + 8>;

  ByteReader(ByteSpan input, TailBuffer& tail)
      : position_(input.data()), end_(input.data() + input.size()), tail_(&tail) {}

  // Precedes each record. Throws RunError if the last one ended beyond the input.
  [[gnu::always_inline]] void begin_record() {
    SPRAY_CHECK(position_ <= end_);
    if (tail_ != nullptr && end_ - position_ < std::ptrdiff_t{kMaxRecordSize + 8}) [[unlikely]] {
      end_ = std::copy(position_, end_, tail_->data());
      position_ = tail_->data();
      tail_ = nullptr;
    }
  }

  // Requires a `size` of 1 to 8.
  [[gnu::always_inline]] std::uint64_t read_field(std::size_t size) {
    return read_word(size) & ~std::uint64_t{0} >> (64 - 8 * size);
  }

  // As read_field, with arbitrary bytes above the low `size`.
  [[gnu::always_inline]] std::uint64_t read_word(std::size_t size) {
    std::uint64_t word = 0;
    std::memcpy(&word, position_, sizeof(word));
    position_ += size;
    return word;
  }

  // XORs the `count` bytes of ByteWriter::write_changes into `object`.
  template <typename Object>
  [[gnu::always_inline]] void apply_changes(std::size_t count, Object& object) {
    static_assert(2 * sizeof(Object) < kMaxRecordSize);
    SPRAY_CHECK(count <= sizeof(Object));
    for (; count != 0; --count, position_ += 2) {
      const auto offset = std::to_integer<std::size_t>(position_[0]);
      SPRAY_CHECK(offset < sizeof(Object));
      reinterpret_cast<std::byte*>(&object)[offset] ^= position_[1];
    }
  }

  // Throws RunError if the last record ended beyond the input.
  [[nodiscard]] std::size_t get_remaining_size() const {
    SPRAY_CHECK(position_ <= end_);
    return static_cast<std::size_t>(end_ - position_);
  }

 private:
  const std::byte* position_;
  const std::byte* end_;
  TailBuffer* tail_;  // Null once `position_` points into it.
};

}  // namespace spray::cluster
