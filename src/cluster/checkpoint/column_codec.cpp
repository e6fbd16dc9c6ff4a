#include "cluster/checkpoint/column_codec.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

namespace spray::cluster {
namespace {

// The encoding is a sequence of segments, and then the decoded size.
struct SegmentHeader {
  std::uint32_t row_size;  // 0: `count` literal bytes follow.
  std::uint32_t count;     // Of rows. Each column follows, as a flag and then one byte or `count`.
};

constexpr std::size_t kBlockSize = 16;  // The rows and the columns that are transposed at once.
constexpr std::size_t kTileRowCount = 512;
constexpr std::size_t kMaxRowSize = 1024;
constexpr std::size_t kMaxLiteralSize = std::size_t{64} << 10;

using Vector [[gnu::vector_size(kBlockSize)]] = std::uint8_t;

void transpose_block(const std::byte* input, std::size_t input_stride, std::byte* output,
                     std::size_t output_stride) {
  std::array<Vector, kBlockSize> rows;  // NOLINT(*-member-init)
#pragma GCC unroll 16
  for (std::size_t index = 0; index < kBlockSize; ++index) {
    std::memcpy(&rows[index], input + index * input_stride, kBlockSize);
  }
  // Each pass rotates the eight bits of a byte's row and column by one.
#pragma GCC unroll 4
  for (int pass = 0; pass < 4; ++pass) {
    const std::array<Vector, kBlockSize> sources = rows;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kBlockSize / 2; ++index) {
      const Vector first = sources[index];
      const Vector second = sources[index + kBlockSize / 2];
      rows[2 * index] = __builtin_shufflevector(first, second, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5,
                                                21, 6, 22, 7, 23);
      rows[2 * index + 1] = __builtin_shufflevector(first, second, 8, 24, 9, 25, 10, 26, 11, 27, 12,
                                                    28, 13, 29, 14, 30, 15, 31);
    }
  }
#pragma GCC unroll 16
  for (std::size_t index = 0; index < kBlockSize; ++index) {
    std::memcpy(output + index * output_stride, &rows[index], kBlockSize);
  }
}

// Requires at least kBlockSize rows and columns. The last blocks overlap their neighbors.
void transpose_matrix(const std::byte* input, std::size_t row_count, std::size_t row_size,
                      std::byte* output) {
  for (std::size_t row = 0; row < row_count; row += kBlockSize) {
    const std::size_t first_row = std::min(row, row_count - kBlockSize);
    for (std::size_t column = 0; column < row_size; column += kBlockSize) {
      const std::size_t first_column = std::min(column, row_size - kBlockSize);
      transpose_block(input + first_row * row_size + first_column, row_size,
                      output + first_column * row_count + first_row, row_count);
    }
  }
}

class ColumnEncoder {
 public:
  explicit ColumnEncoder(const std::function<void(ByteSpan)>& handle_bytes)
      : handle_bytes_(handle_bytes) {}

  // An archive writes an array's count just before its elements. A wrong guess only costs bytes.
  void add_bytes(ByteSpan bytes) {
    decoded_size_ += bytes.size();
    const std::uint64_t count = std::exchange(last_count_, 0);
    if (bytes.size() == sizeof(last_count_)) {
      std::memcpy(&last_count_, bytes.data(), sizeof(last_count_));
    } else if (count >= kBlockSize && bytes.size() >= count && bytes.size() % count == 0) {
      const std::size_t element_size = bytes.size() / count;
      const std::size_t row_size = (kBlockSize + element_size - 1) / element_size * element_size;
      while (row_size <= kMaxRowSize && bytes.size() >= kBlockSize * row_size) {
        const std::size_t row_count = bytes.size() / row_size;
        bytes = add_tile(bytes, row_count < kTileRowCount + kBlockSize ? row_count : kTileRowCount,
                         row_size);
      }
    }
    while (!bytes.empty()) {
      const ByteSpan part = bytes.first(std::min(bytes.size(), kMaxLiteralSize - literals_.size()));
      literals_.insert(literals_.end(), part.begin(), part.end());
      bytes = bytes.subspan(part.size());
      if (literals_.size() == kMaxLiteralSize) {
        flush_literals();
      }
    }
  }

  void finish_stream() {
    flush_literals();
    handle_bytes_(std::as_bytes(std::span(&decoded_size_, 1)));
  }

 private:
  void write_segment(std::size_t row_size, std::size_t count, ByteSpan contents) {
    const SegmentHeader header{static_cast<std::uint32_t>(row_size),
                               static_cast<std::uint32_t>(count)};
    handle_bytes_(std::as_bytes(std::span(&header, 1)));
    handle_bytes_(contents);
  }

  void flush_literals() {
    if (!literals_.empty()) {
      write_segment(0, literals_.size(), literals_);
      literals_.clear();
    }
  }

  // Returns the rest of `bytes`.
  ByteSpan add_tile(ByteSpan bytes, std::size_t row_count, std::size_t row_size) {
    flush_literals();
    // The columns move towards the start, and each leaves a gap of at most its flag.
    tile_.resize(std::max(tile_.size(), (row_count + 1) * row_size));
    const std::byte* column = &tile_[row_size];
    transpose_matrix(bytes.data(), row_count, row_size, &tile_[row_size]);
    std::byte* end = tile_.data();
    for (std::size_t index = 0; index < row_size; ++index, column += row_count) {
      const bool is_constant = std::memcmp(column, column + 1, row_count - 1) == 0;
      const std::size_t size = is_constant ? 1 : row_count;
      *end++ = static_cast<std::byte>(is_constant);
      std::memmove(end, column, size);
      end += size;
    }
    write_segment(row_size, row_count, {tile_.data(), end});
    return bytes.subspan(row_count * row_size);
  }

  const std::function<void(ByteSpan)>& handle_bytes_;
  std::uint64_t decoded_size_ = 0;
  std::uint64_t last_count_ = 0;
  Bytes literals_;
  Bytes tile_;
};

}  // namespace

void encode_columns(const std::function<void(ArchiveWriter&)>& write_values,
                    const std::function<void(ByteSpan)>& handle_bytes) {
  ColumnEncoder encoder(handle_bytes);
  ArchiveWriter archive([&encoder](ByteSpan bytes) { encoder.add_bytes(bytes); });
  write_values(archive);
  encoder.finish_stream();
}

Bytes decode_columns(ByteSpan input) {
  std::uint64_t size = 0;
  deserialize_values(input.last(std::min(input.size(), sizeof(size))), size);
  SPRAY_CHECK(size / kTileRowCount <= input.size());
  ArchiveReader reader(input.first(input.size() - sizeof(size)));
  Bytes output(size);
  Bytes tile;
  std::size_t offset = 0;
  while (reader.get_remaining_size() != 0) {
    SegmentHeader header{};
    reader(header);
    const std::size_t segment_size = std::size_t{std::max(header.row_size, 1U)} * header.count;
    SPRAY_CHECK(segment_size <= size - offset);
    std::byte* const destination = output.data() + std::exchange(offset, offset + segment_size);
    if (header.row_size == 0) {
      reader.transfer_bytes(destination, segment_size);
      continue;
    }
    SPRAY_CHECK(std::min(header.row_size, header.count) >= kBlockSize);
    tile.resize(std::max(tile.size(), segment_size));
    for (std::size_t start = 0; start < segment_size; start += header.count) {
      std::uint8_t is_constant = 0;
      reader(is_constant);
      reader.transfer_bytes(&tile[start], is_constant != 0 ? 1 : header.count);
      if (is_constant != 0) {
        std::fill_n(&tile[start + 1], header.count - 1, std::byte{tile[start]});
      }
    }
    transpose_matrix(tile.data(), header.row_size, header.count, destination);
  }
  SPRAY_CHECK(offset == size);
  return output;
}

}  // namespace spray::cluster
