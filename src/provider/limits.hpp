#pragma once

#include <cstddef>
#include <cstdint>

namespace spray::provider {

inline constexpr const char* kProviderName = "spray";

// Covers the endpoint name, the mailbox layout and the notifications.
inline constexpr std::uint32_t kProtocolVersion = 1;

// A message up to this size is copied through the receiver's mailbox. A larger one is written
// straight into the receive buffer, which costs a round trip.
inline constexpr std::size_t kMaxEagerSize = 8192;

// Unmatched messages that one peer may have in a mailbox.
inline constexpr std::uint32_t kSlotCount = 32;

inline constexpr std::size_t kMaxInjectSize = 256;

// Outstanding operations of an endpoint, in each direction.
inline constexpr std::size_t kQueueSize = 4096;

}  // namespace spray::provider
