#include "net/channel/frame.hpp"

#include <fmt/format.h>
#include <sodium.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

namespace spray::cluster {
namespace {

using SizeField = std::uint32_t;
using Tag = std::array<std::byte, crypto_aead_chacha20poly1305_ABYTES>;
constexpr SizeField kContinuationBit = SizeField{1} << 31;

// An authenticator is the AEAD's tag for an empty plaintext, with `frame` as associated data.
Tag compute_tag(ByteSpan frame, std::uint64_t frame_index, const Key& key, TagKind kind) {
  if (kind == TagKind::kChecksum) {
    return std::bit_cast<Tag>(XXH3_128bits_withSeed(frame.data(), frame.size(), frame_index));
  }
  static_assert(sizeof(frame_index) == crypto_aead_chacha20poly1305_NPUBBYTES);
  Tag tag;
  const unsigned char plaintext = 0;
  crypto_aead_chacha20poly1305_encrypt(
      reinterpret_cast<unsigned char*>(tag.data()), nullptr, &plaintext, 0,
      reinterpret_cast<const unsigned char*>(frame.data()), frame.size(), nullptr,
      reinterpret_cast<const unsigned char*>(&frame_index), key.data());
  return tag;
}

}  // namespace

std::size_t FrameEncoder::append_frame(ByteSpan message, Bytes& output) {
  const std::size_t payload_size = std::min(message.size(), kMaxFramePayloadSize);
  SizeField size_field =
      static_cast<SizeField>(payload_size) | (payload_size < message.size() ? kContinuationBit : 0);
  const std::size_t start = output.size();
  ArchiveWriter writer(output);
  writer(size_field);
  writer.transfer_bytes(message.data(), payload_size);
  Tag tag = compute_tag(ByteSpan(output).subspan(start), frame_index_++, key_, tag_kind_);
  writer(tag);
  return payload_size;
}

std::vector<Bytes> FrameDecoder::decode_messages(ByteSpan input) {
  std::vector<Bytes> messages;
  if (partial_frame_.empty()) {
    const ByteSpan remainder = decode_frames(input, messages);
    partial_frame_.assign(remainder.begin(), remainder.end());
  } else {
    partial_frame_.insert(partial_frame_.end(), input.begin(), input.end());
    const std::ptrdiff_t remaining_size = std::ssize(decode_frames(partial_frame_, messages));
    partial_frame_.erase(partial_frame_.begin(), partial_frame_.end() - remaining_size);
  }
  return messages;
}

ByteSpan FrameDecoder::decode_frames(ByteSpan input, std::vector<Bytes>& messages) {
  while (input.size() >= sizeof(SizeField)) {
    SizeField size_field = 0;
    std::memcpy(&size_field, input.data(), sizeof(size_field));
    const std::size_t payload_size = size_field & ~kContinuationBit;
    if (payload_size > kMaxFramePayloadSize) {
      throw RunError(fmt::format("frame payload of {} bytes exceeds the limit of {}", payload_size,
                                 kMaxFramePayloadSize));
    }
    const std::size_t tag_offset = sizeof(SizeField) + payload_size;
    if (input.size() < tag_offset + sizeof(Tag)) {
      break;
    }
    const Tag expected_tag = compute_tag(input.first(tag_offset), frame_index_++, key_, tag_kind_);
    if (sodium_memcmp(expected_tag.data(), &input[tag_offset], sizeof(Tag)) != 0) {
      throw RunError("frame failed authentication");
    }
    const ByteSpan payload = input.subspan(sizeof(SizeField), payload_size);
    partial_message_.insert(partial_message_.end(), payload.begin(), payload.end());
    if ((size_field & kContinuationBit) == 0) {
      messages.push_back(std::exchange(partial_message_, {}));
    }
    input = input.subspan(tag_offset + sizeof(Tag));
  }
  return input;
}

}  // namespace spray::cluster
