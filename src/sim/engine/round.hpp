#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "sim/fabric/packet.hpp"
#include "sim/nic/leaf_message.hpp"

// A run is a sequence of rounds. In each, every leaf takes the batches of the previous round,
// executes the same command and emits batches and a status.
namespace spray::engine {

enum class RoundKind : std::uint32_t {
  kStartStep,      // `time`: the step's start.
  kRunWindow,      // `time`: the window's start.
  kCancelBlocked,  // Cancels the writes whose dependencies can no longer arrive.
  kEndStep,        // `time`: when the next step starts or would start. Yields the step's results.
  kWait,           // Simulates nothing, so that attached clients can act. `time`: the current time.
  kFinished,       // Not a round: the run is over.
  kStuck,          // Not a round: writes are open and none can progress.
};

struct RoundCommand {
  RoundKind kind;
  std::uint32_t step;
  Picoseconds time;
};

// A leaf can run a window in two halves, and emit batches after each. A half then needs only the
// batches of the same half of the previous window. See can_split_windows.
enum class WindowPart : std::uint8_t { kWhole, kFirstHalf, kSecondHalf };

// The state of a set of leaves after a round. Trivially copyable, without padding. The default
// value is the identity of merge, which is associative and commutative.
struct RoundStatus {
  Picoseconds next_event_time = kNever;  // No window that ends at or before this has work.
  Picoseconds committed_time{0};         // No link state at a later time has been read.
  Picoseconds last_completion_time{0};
  std::int64_t open_count = 0;  // Only the sum over all leaves is meaningful.
  std::int64_t blocked_count = 0;
  fabric::PacketCounts packets;

  void merge(const RoundStatus& other);
  // A leaf has emitted a batch, so the next window has work.
  void mark_emission() { next_event_time = Picoseconds{0}; }
};

// What one leaf sends to another in one round. Not empty, and at most one for each pair of leaves
// and each WindowPart.
//
// The packets are on their way to a spine, whose core links the destination owns if they are
// flagged kTransit: `port` is the spine index, and `key` holds the time of arrival there, within
// 140 s of the window. `stripe` indexes `stripes`, here and in `attachments`. A stripe with an
// attachment has exactly one packet, flagged kHasAttachment. The order of the elements of each span
// does not affect the results; a leaf emits `packets` sorted by `stripe`.
struct Batch {
  std::uint32_t source_leaf = 0;
  std::uint32_t destination_leaf = 0;
  std::span<const transport::Stripe> stripes;
  std::span<const fabric::Packet> packets;
  std::span<fabric::Attachment> attachments;  // The destination moves the payloads out.
  std::span<const fabric::LossNotice> loss_notices;
  std::span<const nic::LeafMessage> messages;
};

// Returns `size` bytes for the stripes and packets of one leaf's batches, or null. They start at a
// cache line, and stay valid until the next round has run. Called concurrently.
using OutboxAllocator = std::function<std::byte*(std::size_t size)>;

}  // namespace spray::engine
