#pragma once

#include <spray/spray.h>

#include <array>

#include "provider/limits.hpp"

// The message protocol's memory layout and notifications. docs/libfabric.md describes the protocol.
namespace spray::provider {

struct MessageHeader {
  std::uint64_t size;
  std::uint32_t remote_data;
  std::uint32_t has_remote_data;
};

struct MessageSlot {
  MessageHeader header;
  std::array<std::byte, kMaxEagerSize> payload;  // Unused by a larger message.
};

// Tells the sender of a large message where to write it.
struct Grant {
  std::uint64_t size;
  std::uint64_t key;
};

// The region that an endpoint registers for one peer. Both arrays are rings.
struct Mailbox {
  std::array<MessageSlot, kSlotCount> slots;
  std::array<Grant, kSlotCount> grants;
  std::byte failure_marker;  // Makes a kFailure longer than a greeting. Never read.
};

// The first immediate from a peer is its greeting: the key of its mailbox. Each later one has a
// kind in its upper bits, and a value.
enum class NotificationKind : std::uint8_t {
  kMessage,      // The next slot is filled.
  kGrant,        // The next grant is filled.
  kPayload,      // The oldest granted message is placed.
  kCredit,       // Value: the number of slots that have become free.
  kUpperData,    // Value: the upper bits of the remote data of the following kRemoteWrites.
  kRemoteWrite,  // An RMA write with remote data is placed. Value: the lower bits of that data.
  kFailure,      // The peer's channel has failed. It may come in place of the greeting.
};

inline constexpr int kNotificationValueBitCount = 29;
inline constexpr std::uint32_t kNotificationValueMask = (1U << kNotificationValueBitCount) - 1;

constexpr std::uint32_t make_notification(NotificationKind kind, std::uint32_t value = 0) {
  return static_cast<std::uint32_t>(kind) << kNotificationValueBitCount |
         (value & kNotificationValueMask);
}

}  // namespace spray::provider
