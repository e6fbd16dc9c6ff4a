#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <variant>
#include <vector>

#include "base/archive.hpp"

struct ZSTD_CCtx_s;

namespace spray::cluster {

using Bytes = std::vector<std::byte>;
using ByteSpan = std::span<const std::byte>;

template <typename... Values>
Bytes serialize_values(const Values&... values) {
  constexpr std::size_t kInitialCapacity = 128;
  Bytes bytes;
  bytes.reserve(kInitialCapacity);
  ArchiveWriter writer(bytes);
  // visit_state is not const because readers share it; a writer modifies nothing.
  writer(const_cast<Values&>(values)...);  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  return bytes;
}

// Throws RunError unless `bytes` holds exactly `values`.
template <typename... Values>
void deserialize_values(ByteSpan bytes, Values&... values) {
  ArchiveReader reader(bytes);
  reader(values...);
  if (reader.get_remaining_size() != 0) {
    throw RunError("serialized state has trailing bytes");
  }
}

// A message is an alternative of a std::variant: one byte of index, then the alternative.
// `prefix` goes before both.
template <typename Variant, typename... Prefix>
Bytes encode_message(const Variant& message, const Prefix&... prefix) {
  const auto type = static_cast<std::uint8_t>(message.index());
  return std::visit([&](const auto& body) { return serialize_values(prefix..., type, body); },
                    message);
}

// Throws RunError if `bytes` is not an alternative of `Variant`.
template <typename Variant, std::size_t kIndex = 0>
Variant decode_message(ByteSpan bytes) {
  if constexpr (kIndex == std::variant_size_v<Variant>) {
    throw RunError("message type is unknown");
  } else {
    if (bytes.empty() || std::to_integer<std::size_t>(bytes[0]) != kIndex) {
      return decode_message<Variant, kIndex + 1>(bytes);
    }
    Variant message{std::in_place_index<kIndex>};
    deserialize_values(bytes.subspan(1), std::get<kIndex>(message));
    return message;
  }
}

// Its result is one zstd frame, then the uncompressed size.
class StreamCompressor {
 public:
  StreamCompressor();

  void add_bytes(ByteSpan bytes);
  // Also starts the next stream.
  Bytes finish_stream();

 private:
  void compress_bytes(ByteSpan bytes, bool is_last);

  std::unique_ptr<ZSTD_CCtx_s, std::size_t (*)(ZSTD_CCtx_s*)> context_;
  Bytes block_;
  Bytes output_;
  std::uint64_t input_size_ = 0;
};

// Streams what `write_values` serializes through a StreamCompressor, so the uncompressed bytes are
// never held.
Bytes compress_archive(const std::function<void(ArchiveWriter&)>& write_values);

template <typename Value>
Bytes compress_value(Value value) {
  return compress_archive([&](ArchiveWriter& archive) { archive(value); });
}

// Throws RunError if `bytes` is not a result of compress_archive.
Bytes decompress_bytes(ByteSpan bytes);

// XXH3, 64 bits.
std::uint64_t compute_checksum(ByteSpan bytes);

}  // namespace spray::cluster
