#include "net/channel/serialization.hpp"

#include <fmt/format.h>
#include <xxhash.h>
#include <zstd.h>
#include <zstd_errors.h>

#include <algorithm>
#include <memory>
#include <mutex>
#include <new>

namespace spray::cluster {
namespace {

constexpr int kCompressionLevel = 1;

// A zstd block of 128 KiB takes at least 4 bytes.
constexpr std::uint64_t kMaxCompressionRatio = 32 * 1024;

// A RunError would end the run, although other workers may have the memory.
void throw_if_out_of_memory(std::size_t zstd_result) {
  if (ZSTD_getErrorCode(zstd_result) == ZSTD_error_memory_allocation) {
    throw std::bad_alloc();
  }
}

// A compressor takes 1.3 MB, and a sweep has a thread for each run, so threads share them.
class CompressorPool {
 public:
  StreamCompressor take_compressor() {
    const std::lock_guard lock(mutex_);
    if (compressors_.empty()) {
      return {};
    }
    StreamCompressor compressor = std::move(compressors_.back());
    compressors_.pop_back();
    return compressor;
  }

  void return_compressor(StreamCompressor compressor) {
    const std::lock_guard lock(mutex_);
    compressors_.push_back(std::move(compressor));
  }

 private:
  std::mutex mutex_;
  std::vector<StreamCompressor> compressors_;
};

}  // namespace

StreamCompressor::StreamCompressor()
    : context_(ZSTD_createCCtx(), ZSTD_freeCCtx), block_(ZSTD_CStreamOutSize()) {
  if (!context_) {
    throw std::bad_alloc();
  }
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kCompressionLevel);
}

void StreamCompressor::compress_bytes(ByteSpan bytes, bool is_last) {
  ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};
  std::size_t unflushed_size = 0;
  do {
    ZSTD_outBuffer buffer{block_.data(), block_.size(), 0};
    unflushed_size = ZSTD_compressStream2(context_.get(), &buffer, &input,
                                          is_last ? ZSTD_e_end : ZSTD_e_continue);
    throw_if_out_of_memory(unflushed_size);
    SPRAY_CHECK(ZSTD_isError(unflushed_size) == 0);
    output_.insert(output_.end(), block_.data(), block_.data() + buffer.pos);
  } while (is_last ? unflushed_size != 0 : input.pos != input.size);
}

void StreamCompressor::add_bytes(ByteSpan bytes) {
  input_size_ += bytes.size();
  compress_bytes(bytes, /*is_last=*/false);
}

Bytes StreamCompressor::finish_stream() {
  compress_bytes({}, /*is_last=*/true);
  ArchiveWriter{output_}(input_size_);
  input_size_ = 0;
  return std::exchange(output_, {});
}

Bytes compress_archive(const std::function<void(ArchiveWriter&)>& write_values) {
  static CompressorPool pool;
  StreamCompressor compressor = pool.take_compressor();
  ArchiveWriter archive([&](ByteSpan bytes) { compressor.add_bytes(bytes); });
  write_values(archive);
  Bytes output = compressor.finish_stream();
  pool.return_compressor(std::move(compressor));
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
  throw_if_out_of_memory(result);
  if (result != size) {
    throw RunError(fmt::format("compressed data is invalid: {}", ZSTD_getErrorName(result)));
  }
  return output;
}

std::uint64_t compute_checksum(ByteSpan bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace spray::cluster
