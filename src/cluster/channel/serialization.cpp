#include "cluster/channel/serialization.hpp"

#include <fmt/format.h>
#include <xxhash.h>
#include <zstd.h>

#include <algorithm>
#include <memory>

namespace spray::cluster {
namespace {

constexpr int kCompressionLevel = 1;

// A zstd block of 128 KiB takes at least 4 bytes.
constexpr std::uint64_t kMaxCompressionRatio = 32 * 1024;

void append_compressed(ZSTD_CCtx* context, ByteSpan bytes, ZSTD_EndDirective mode, Bytes& output) {
  thread_local Bytes block(ZSTD_CStreamOutSize());
  ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};
  std::size_t unflushed_size = 0;
  do {
    ZSTD_outBuffer buffer{block.data(), block.size(), 0};
    unflushed_size = ZSTD_compressStream2(context, &buffer, &input, mode);
    SPRAY_CHECK(ZSTD_isError(unflushed_size) == 0);
    output.insert(output.end(), block.data(), block.data() + buffer.pos);
  } while (mode == ZSTD_e_end ? unflushed_size != 0 : input.pos != input.size);
}

}  // namespace

Bytes compress_archive(const std::function<void(ArchiveWriter&)>& write_values) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_only);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  Bytes output;
  std::uint64_t size = 0;
  ArchiveWriter archive([&](ByteSpan bytes) {
    size += bytes.size();
    append_compressed(context.get(), bytes, ZSTD_e_continue, output);
  });
  write_values(archive);
  append_compressed(context.get(), {}, ZSTD_e_end, output);
  ArchiveWriter{output}(size);
  return output;
}

Bytes decompress_bytes(ByteSpan bytes) {
  std::uint64_t size = 0;
  const ByteSpan frame = bytes.first(bytes.size() - std::min(bytes.size(), sizeof(size)));
  deserialize_values(bytes.subspan(frame.size()), size);
  if (size > frame.size() * kMaxCompressionRatio) {
    throw RunError(fmt::format("{} compressed bytes cannot hold {} bytes", frame.size(), size));
  }
  Bytes output(size);
  const std::size_t result = ZSTD_decompress(output.data(), size, frame.data(), frame.size());
  if (result != size) {
    throw RunError(fmt::format("compressed data is invalid: {}", ZSTD_getErrorName(result)));
  }
  return output;
}

std::uint64_t compute_checksum(ByteSpan bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace spray::cluster
