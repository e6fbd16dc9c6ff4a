#include "cluster/protocol/leaf_result.hpp"

#include <algorithm>
#include <utility>

namespace spray::cluster {
namespace {

// Returns the compressed rows and the compressed rest, which the size of the first follows.
std::pair<ByteSpan, ByteSpan> split_parts(ByteSpan bytes) {
  std::uint64_t rows_size = 0;
  deserialize_values(bytes.last(std::min(bytes.size(), sizeof(rows_size))), rows_size);
  const ByteSpan parts = bytes.first(bytes.size() - sizeof(rows_size));
  SPRAY_CHECK(rows_size <= parts.size());
  return {parts.first(rows_size), parts.subspan(rows_size)};
}

}  // namespace

Bytes compress_chunk(metrics::ResultChunk chunk) {
  SPRAY_CHECK(chunk.rows.size() == 1);
  Bytes bytes = compress_value(std::exchange(chunk.rows.front().write_rows, {}));
  std::uint64_t rows_size = bytes.size();
  const Bytes rest = compress_value(std::move(chunk));
  bytes.reserve(rows_size + rest.size() + sizeof(rows_size));
  ArchiveWriter writer(bytes);
  writer.transfer_bytes(rest.data(), rest.size());
  writer(rows_size);
  return bytes;
}

metrics::ResultChunk decompress_chunk_without_write_rows(ByteSpan bytes) {
  metrics::ResultChunk chunk;
  deserialize_values(decompress_bytes(split_parts(bytes).second), chunk);
  SPRAY_CHECK(chunk.rows.size() == 1);
  return chunk;
}

std::string decompress_write_rows(ByteSpan bytes) {
  std::string rows;
  deserialize_values(decompress_bytes(split_parts(bytes).first), rows);
  return rows;
}

}  // namespace spray::cluster
