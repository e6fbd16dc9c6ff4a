#pragma once

#include <string>

#include "analysis/metrics/result_chunk.hpp"
#include "net/channel/serialization.hpp"

// LeafResult::compressed_chunk. The rows of writes.csv are most of it, and are compressed apart, so
// that the coordinator can merge a step's totals before it writes them.
namespace spray::cluster {

// Requires the chunk of one leaf.
Bytes compress_chunk(metrics::ResultChunk chunk);

// These throw RunError if `bytes` is malformed.
metrics::ResultChunk decompress_chunk_without_write_rows(ByteSpan bytes);
std::string decompress_write_rows(ByteSpan bytes);

}  // namespace spray::cluster
