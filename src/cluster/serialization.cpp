#include "cluster/serialization.hpp"

#include <fmt/format.h>
#include <xxhash.h>
#include <zstd.h>

#include <memory>

namespace spray::cluster {
namespace {

constexpr int kCompressionLevel = 1;

// A zstd block of 128 KiB takes at least 4 bytes.
constexpr std::uint64_t kMaxCompressionRatio = 32 * 1024;

}  // namespace

Bytes compress_bytes(ByteSpan bytes) {
  // Not initialized, so that only the pages of the compressed size become resident.
  const std::size_t capacity = ZSTD_compressBound(bytes.size());
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(capacity);  // NOLINT(*-c-arrays)
  const std::size_t size =
      ZSTD_compress(buffer.get(), capacity, bytes.data(), bytes.size(), kCompressionLevel);
  SPRAY_CHECK(ZSTD_isError(size) == 0);
  return {buffer.get(), buffer.get() + size};
}

Bytes decompress_bytes(ByteSpan bytes) {
  const std::uint64_t size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size > bytes.size() * kMaxCompressionRatio) {
    throw RunError("compressed data has an invalid header");
  }
  Bytes output(size);
  const std::size_t result = ZSTD_decompress(output.data(), size, bytes.data(), bytes.size());
  if (result != size) {
    throw RunError(fmt::format("compressed data is invalid: {}", ZSTD_getErrorName(result)));
  }
  return output;
}

std::uint64_t compute_checksum(ByteSpan bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace spray::cluster
