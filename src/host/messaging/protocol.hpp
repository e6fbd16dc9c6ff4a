#pragma once

#include <spray/spray.h>

#include <cstdint>
#include <stdexcept>
#include <string>
#include <type_traits>

// The records and notifications of the message protocol, which README.md describes.
namespace spray::messaging {

// A peer has sent what the protocol does not allow. It is thrown before that changes any state.
class ProtocolError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// `description` completes "a peer has sent".
inline void check_protocol(bool condition, const char* description) {
  if (!condition) {
    throw ProtocolError(std::string("a peer has sent ") + description);
  }
}

enum class RecordKind : std::uint16_t {
  kEagerMessage,  // `size` bytes of payload follow the header.
  kAnnouncement,  // A message whose payload waits for a grant.
  kGrant,         // Asks for the first `size` bytes of the announced message `id`.
  kReadRequest,   // Asks for `size` bytes at `region_offset` of the region `region_key`.
};

// Starts each record of a receive ring. Records are not aligned.
struct RecordHeader {
  static constexpr std::uint16_t kIsTagged = 1;
  static constexpr std::uint16_t kHasRemoteData = 2;
  static constexpr std::uint16_t kNeedsReceipt = 4;
  // With kNeedsReceipt: a successful probe of the ring confirms the send too.
  static constexpr std::uint16_t kIsProbed = 8;
  // An eager message whose success its sender does not report, so that nobody waits for its ACK.
  static constexpr std::uint16_t kIsUnreported = 16;

  RecordKind kind = RecordKind::kEagerMessage;
  std::uint16_t flags = 0;  // Messages only.
  std::uint32_t id = 0;     // Returned by the notification of the requested bytes.
  std::uint64_t size = 0;
  // The ring's key plus the size of its earlier records. It tells a new record from stale bytes.
  std::uint32_t stream_offset = 0;

  // Messages only.
  std::uint32_t remote_data = 0;
  std::uint64_t tag = 0;

  // Grants and read requests only.
  spray_key destination_key = 0;
  spray_key region_key = 0;
  std::uint64_t region_offset = 0;
};
static_assert(std::has_unique_object_representations_v<RecordHeader>);

// An immediate has a kind in its upper bits, and a value.
enum class NotificationKind : std::uint8_t {
  // These have a 32-bit value, whose upper bits are those of the latest kUpperBits.
  kGreeting,     // Value: the contact key of the side that made the first contact.
  kRingKey,      // Value: the key of a new receive ring.
  kRemoteWrite,  // An RMA write is placed. Value: its remote data.

  kUpperBits,
  kRingRequest,
  kRingSize,      // Precedes kRingKey.
  kRingRecall,    // Asks for kRingRelease.
  kRingRelease,   // No further record goes to the ring.
  kRingCredit,    // Value: bytes of the ring that have become free.
  kRecords,       // The write holds whole records. Value: its offset in the ring, and kIsSplit.
  kBufferCredit,  // Value: bytes of eager messages that are no longer buffered.
  kReceipt,       // Value: the number of processed payloads and messages with kNeedsReceipt.
  kPayload,       // The oldest granted message is placed. Value: its id.
  kReadReply,     // The oldest read has ended. Value: its id.
  kReadStatus,    // Precedes the kReadReply of a refused read. Value: a spray_write_status.
  kPeerStatus,    // Value: a PeerStatus.
};

// The state of the sender's side of a channel, up to kLostTransmit in ascending order of severity.
enum class PeerStatus : std::uint8_t {
  kWaiting,     // A liveness check, which asks for the receiver's status.
  kAlive,       // The answer of a side that has not failed.
  kProbed,      // A probe of the ring that confirms every earlier message with kIsProbed.
  kBufferFull,  // An inject is refused. Asks for any kBufferCredit, or else for kBufferExtended.
  kBufferExtended,  // Allows injects of kMaxBufferedSize beyond the limit.
  kFailed,          // No send, write or read of the application has failed with the channel so far.
  kLostTransmit,    // One has, so a receive may wait for a message that cannot come.
  kClosing,         // Replaces kAlive in a close: no further message will be matched.
};

inline constexpr int kNotificationValueBitCount = 28;
inline constexpr std::uint32_t kNotificationValueMask = (1U << kNotificationValueBitCount) - 1;
static_assert(static_cast<int>(NotificationKind::kPeerStatus) <
              1 << (32 - kNotificationValueBitCount));

// In the value of kRecords: the write is a record's payload, and the previous write its header.
inline constexpr std::uint32_t kIsSplit = 1U << (kNotificationValueBitCount - 1);

struct Notification {
  NotificationKind kind;
  std::uint32_t value = 0;
};

constexpr Notification make_status_notification(PeerStatus status) {
  return {NotificationKind::kPeerStatus, static_cast<std::uint32_t>(status)};
}

constexpr bool has_upper_bits(NotificationKind kind) { return kind < NotificationKind::kUpperBits; }

}  // namespace spray::messaging
