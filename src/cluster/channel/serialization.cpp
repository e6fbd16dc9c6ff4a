#include "cluster/channel/serialization.hpp"

#include <fmt/format.h>
#include <xxhash.h>
#include <zstd.h>

#include <algorithm>
#include <memory>
#include <mutex>

namespace spray::cluster {
namespace {

constexpr int kCompressionLevel = 1;

// A zstd block of 128 KiB takes at least 4 bytes.
constexpr std::uint64_t kMaxCompressionRatio = 32 * 1024;

struct Compressor {
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context{ZSTD_createCCtx(), ZSTD_freeCCtx};
  Bytes block = Bytes(ZSTD_CStreamOutSize());
};

// A compressor takes 1.3 MB, and a sweep has a thread for each run, so threads share them.
class CompressorPool {
 public:
  Compressor take_compressor() {
    const std::lock_guard lock(mutex_);
    if (compressors_.empty()) {
      return {};
    }
    Compressor compressor = std::move(compressors_.back());
    compressors_.pop_back();
    return compressor;
  }

  void return_compressor(Compressor compressor) {
    const std::lock_guard lock(mutex_);
    compressors_.push_back(std::move(compressor));
  }

 private:
  std::mutex mutex_;
  std::vector<Compressor> compressors_;
};

void append_compressed(Compressor& compressor, ByteSpan bytes, ZSTD_EndDirective mode,
                       Bytes& output) {
  auto& [context, block] = compressor;
  ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};
  std::size_t unflushed_size = 0;
  do {
    ZSTD_outBuffer buffer{block.data(), block.size(), 0};
    unflushed_size = ZSTD_compressStream2(context.get(), &buffer, &input, mode);
    SPRAY_CHECK(ZSTD_isError(unflushed_size) == 0);
    output.insert(output.end(), block.data(), block.data() + buffer.pos);
  } while (mode == ZSTD_e_end ? unflushed_size != 0 : input.pos != input.size);
}

}  // namespace

Bytes compress_archive(const std::function<void(ArchiveWriter&)>& write_values) {
  static CompressorPool pool;
  Compressor compressor = pool.take_compressor();
  ZSTD_CCtx_reset(compressor.context.get(), ZSTD_reset_session_only);
  ZSTD_CCtx_setParameter(compressor.context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  Bytes output;
  std::uint64_t size = 0;
  ArchiveWriter archive([&](ByteSpan bytes) {
    size += bytes.size();
    append_compressed(compressor, bytes, ZSTD_e_continue, output);
  });
  write_values(archive);
  append_compressed(compressor, {}, ZSTD_e_end, output);
  pool.return_compressor(std::move(compressor));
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
