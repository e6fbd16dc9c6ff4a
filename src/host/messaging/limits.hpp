#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>

namespace spray::messaging {

// Covers the endpoint name, the records and the notifications.
inline constexpr std::uint8_t kProtocolVersion = 4;

// An endpoint divides kTotalRingSize among its peers' receive rings, within these bounds.
inline constexpr std::size_t kTotalRingSize = 64 << 20;
inline constexpr std::size_t kMinRingSize = 32 << 10;
inline constexpr std::size_t kMaxRingSize = 2 << 20;

// A message up to this size is copied through the ring. A larger one is written directly into the
// receive buffer, which costs a round trip.
constexpr std::size_t compute_max_eager_size(std::size_t ring_size) {
  return std::min<std::size_t>(ring_size / 4, 128 << 10);
}

// Bytes of one peer's eager messages that an endpoint buffers until receives match them. Beyond
// that, the peer refuses inject calls. Its other sends use the rendezvous protocol for every size,
// and leave kReservedInjectSize.
inline constexpr std::size_t kMaxBufferedSize = 4 << 20;
inline constexpr std::size_t kReservedInjectSize = 256 << 10;
inline constexpr std::size_t kBufferCreditThreshold = kMaxBufferedSize / 4;

// A receiver that takes no message may depend on one behind a refused inject. The sender may then
// inject another kMaxBufferedSize: after kMaxReceiverStall in which the receiver polls for an
// operation, or else after kMaxInjectStall.
inline constexpr std::chrono::milliseconds kMaxReceiverStall{100};
inline constexpr std::chrono::milliseconds kMaxInjectStall{5000};

// What a message of `size` bytes counts towards that limit. The rest is its entry in the matcher.
constexpr std::size_t compute_buffered_size(std::size_t size) { return size + 208; }

inline constexpr std::size_t kMaxInjectSize = compute_max_eager_size(kMinRingSize);

// The largest write of a simulated cluster.
inline constexpr std::size_t kMaxPayloadWriteSize = 1 << 30;

// The size of the write that carries the notification, if `size` bytes go in parts of `part_size`.
constexpr std::size_t compute_last_part_size(std::size_t size, std::size_t part_size) {
  return size == 0 ? 0 : (size - 1) % part_size + 1;
}

// Outstanding transmits of an endpoint. Sends and receives that wait for a match have no limit: a
// refused operation could be the one on which all the others depend. Each peer may have an equal
// share of this count although the queue is full, so that one that does not poll blocks no other.
inline constexpr std::size_t kQueueSize = 65'536;

// Replaces a peer's share for an empty send that is not injected and has no completion. Open MPI
// 4.1 acknowledges a synchronous send with one, and corrupts its memory if that is refused.
inline constexpr std::size_t kReservedEmptySendCount = 16 * kQueueSize;

}  // namespace spray::messaging
