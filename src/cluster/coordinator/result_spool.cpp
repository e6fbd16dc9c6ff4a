#include "cluster/coordinator/result_spool.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <system_error>
#include <utility>

#include "base/files.hpp"
#include "net/channel/authentication.hpp"

namespace spray::cluster {

struct SpoolFile {
  SpoolFile() = default;
  SpoolFile(const SpoolFile&) = delete;
  SpoolFile& operator=(const SpoolFile&) = delete;
  ~SpoolFile() { unlinkat(path.get_anchor_descriptor(), path.get_relative_path(), 0); }

  AnchoredPath path;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
};

void spool_results(StepFinished& report, const AnchoredPath& directory) {
  constexpr std::size_t kMinSpooledSize = std::size_t{16} << 10;
  for (LeafResult& result : report.results) {
    const ByteSpan chunk = result.compressed_chunk;
    if (chunk.size() < kMinSpooledSize) {
      continue;
    }
    const auto file = std::make_shared<SpoolFile>();
    file->path = directory / fmt::format("{:016x}.chunk", generate_id());
    file->size = chunk.size();
    file->checksum = compute_checksum(chunk);
    try {
      create_private_directory(directory);
      File(file->path, O_WRONLY | O_CREAT | O_EXCL)
          .write_text({reinterpret_cast<const char*>(chunk.data()), chunk.size()});
    } catch (const std::system_error&) {
      return;  // The commit of the step reports a full disk.
    }
    result.spool_file = file;
    result.compressed_chunk = Bytes{};
  }
}

std::uint64_t get_chunk_size(const LeafResult& result) {
  return result.spool_file ? result.spool_file->size : result.compressed_chunk.size();
}

Bytes take_chunk(LeafResult& result) {
  const auto file = std::exchange(result.spool_file, nullptr);
  if (!file) {
    return std::exchange(result.compressed_chunk, {});
  }
  Bytes chunk = read_file(file->path);
  if (compute_checksum(chunk) != file->checksum) {
    throw RunError(fmt::format("{} fails its checksum", file->path.to_string()));
  }
  return chunk;
}

}  // namespace spray::cluster
