#pragma once

#include <cstdint>
#include <functional>

#include "sim/fabric/link.hpp"
#include "transport/packet.hpp"

namespace spray::fabric {

enum class HopOutcome : std::uint8_t {
  kSent,
  kDuplicated,  // A fault's copy of the packet that the link has just sent.
  kCorrupted,   // Sent, with a flipped bit.
  kTrimmed,     // By a full data buffer. A second event gives the fate of the header.
  kDropped,     // By a full buffer.
  kLost,        // By a fault.
  // By a paused or crashed host, at `start_time`. This event follows that of the last hop, whose
  // `arrival_time` is between this one's `enqueue_time` and `start_time`.
  kDiscarded,
};

// What happened to one packet at the egress port that feeds `link`.
struct HopEvent {
  transport::PacketHeader header;
  transport::Member member;  // With the marks that the packet has after this event.
  Link link;
  HopOutcome outcome;
  bool has_intact_data = false;  // Before this event. Only such packets count as lost to a fault.
  Picoseconds enqueue_time;
  Picoseconds start_time;    // Of the transmission; `enqueue_time` for kTrimmed and kDropped.
  Picoseconds end_time;      // Of the transmission; `start_time` if there was none.
  Picoseconds arrival_time;  // At the next port or the NIC; kNever if the packet does not arrive.
  double window;             // kNicToLeaf only: the sender's congestion window, in packets.
};

// Selects the packets between two NICs, in both directions. Other packets pay nothing for it.
struct TraceOptions {
  NicId source = 0;
  NicId destination = 0;
  // Called on any thread, one call at a time, not in time order. Empty: no tracing.
  std::function<void(const HopEvent&)> observer;
};

}  // namespace spray::fabric
