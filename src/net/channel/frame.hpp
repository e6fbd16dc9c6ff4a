#pragma once

#include <cstdint>
#include <vector>

#include "net/channel/authentication.hpp"
#include "net/channel/serialization.hpp"

// A message crosses a connection as one or more frames:
//
//   uint32 payload size, with bit 31 set if the message continues | payload | Poly1305 tag
//
// The tag covers the size, the payload and the frame's index in its direction, so a frame cannot be
// altered, repeated, reordered or moved to another connection. Frames are not encrypted.
namespace spray::cluster {

inline constexpr std::size_t kMaxFramePayloadSize = std::size_t{1} << 20;

// Without a secret, which only loopback allows, anyone can derive the key. The tag can then only
// detect damage, and XXH3 does that at a fraction of Poly1305's cost.
enum class TagKind : std::uint8_t { kAuthenticator, kChecksum };

class FrameEncoder {
 public:
  explicit FrameEncoder(const Key& key, TagKind tag_kind = TagKind::kAuthenticator)
      : key_(key), tag_kind_(tag_kind) {}

  // Appends a frame with the first bytes of `message` to `output`, and returns their count.
  std::size_t append_frame(ByteSpan message, Bytes& output);

 private:
  Key key_;
  TagKind tag_kind_;
  std::uint64_t frame_index_ = 0;
};

class FrameDecoder {
 public:
  explicit FrameDecoder(const Key& key, TagKind tag_kind = TagKind::kAuthenticator)
      : key_(key), tag_kind_(tag_kind) {}

  // Consumes the next bytes of the stream and returns the messages that they complete. Throws
  // RunError on an oversized frame or a wrong tag, after which the decoder must not be used.
  std::vector<Bytes> decode_messages(ByteSpan input);

  // Of the complete frames of a message that continues.
  [[nodiscard]] std::size_t get_partial_message_size() const { return partial_message_.size(); }
  // Frees its memory. The decoder must not be used afterwards.
  void drop_partial_message() { partial_message_ = Bytes(); }

 private:
  // Returns the bytes after the last complete frame.
  ByteSpan decode_frames(ByteSpan input, std::vector<Bytes>& messages);

  Key key_;
  TagKind tag_kind_;
  std::uint64_t frame_index_ = 0;
  Bytes partial_frame_;
  Bytes partial_message_;
};

}  // namespace spray::cluster
