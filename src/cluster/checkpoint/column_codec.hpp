#pragma once

#include <functional>

#include "net/channel/serialization.hpp"

// Most of a leaf's state is arrays of records, in which most byte offsets hardly vary. Storing an
// array by columns, and a constant column as one byte, leaves zstd 40% of the bytes and gives it
// longer runs. See journal/checkpoint-images.md.
namespace spray::cluster {

// Passes the encoding of what `write_values` serializes to `handle_bytes`, in pieces.
void encode_columns(const std::function<void(ArchiveWriter&)>& write_values,
                    const std::function<void(ByteSpan)>& handle_bytes);

// Returns the serialized bytes. Throws RunError if `input` is malformed.
Bytes decode_columns(ByteSpan input);

}  // namespace spray::cluster
