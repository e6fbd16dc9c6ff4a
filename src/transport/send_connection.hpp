#pragma once

#include "transport/congestion_controller.hpp"
#include "transport/path/peer_paths.hpp"
#include "transport/recovery/connection_liveness.hpp"
#include "transport/write_queue.hpp"

namespace spray::transport {

// A connection's part of LossRecovery.
struct PacketsInFlight {
  std::uint32_t first_lost_stripe = kNoIndex;  // The list of those with members to retransmit.
  std::uint32_t last_lost_stripe = kNoIndex;
  std::uint16_t packet_count = 0;
  std::uint16_t delayed_count = 0;  // Of those, the overdue ones on routes with an excess delay.

  [[nodiscard]] bool has_lost_packets() const { return first_lost_stripe != kNoIndex; }
};

// The sender's state of one connection: two cache lines.
struct alignas(64) SendConnection {
  WriteQueue writes;
  std::uint32_t incarnation = 0;
  PeerPaths paths;

  float backlog = 0;  // Wire bytes that were never sent.
  std::uint64_t schedule_key = 0;
  WindowHandle window;

  PacketsInFlight flight;
  [[no_unique_address]] ConnectionLiveness liveness;
  std::uint8_t next_plane = 0;
  // The backlog at the latest post. The connection's share of the NIC is proportional to it, so
  // that writes posted together finish together and every receiver's load is even.
  CompactNumber weight{};
  std::int8_t turn_slot_count = 0;  // Used of the current turn; negative if the last ended early.
  bool is_scheduled : 1 = false;    // In the scheduler, or waiting to enter it.
  bool is_in_repair_queue : 1 = false;

  // Wire bytes of the writes that were posted after `write`.
  [[nodiscard]] CompactNumber estimate_later_size(const QueuedWrite& write) const {
    if (write.next == kNoIndex) {
      return {};
    }
    const auto sent_count =
        static_cast<float>(compute_distance(write.get_end_sequence(), writes.get_next_sequence()));
    return CompactNumber::encode(
        std::max(backlog + sent_count * compute_mean_wire_size(write.size, write.packet_count),
                 float{kHeaderSize}));
  }

  // The packets in flight that count against the window. A flapping path loses most of them, and a
  // window of one packet would wait a loss deadline for each.
  [[nodiscard]] std::uint32_t count_window_packets() const {
    constexpr std::uint32_t kFlapAllowance = 3;
    const std::uint32_t count = flight.packet_count - flight.delayed_count;
    return liveness.is_flapping() ? std::max(count, kFlapAllowance) - kFlapAllowance : count;
  }

  // Returns true if `slot_count` more packet slots finish a turn of `turn_size`: one slot of each
  // plane that reaches the peer. Counting whole turns keeps the order of the peers, and the Latin
  // square, intact when stripes are partial.
  bool use_slots(std::uint32_t slot_count, std::uint32_t turn_size) {
    const int size = static_cast<int>(turn_size);
    const int used_count = turn_slot_count + static_cast<int>(slot_count);
    const bool is_finished = 2 * used_count > size;
    turn_slot_count =
        static_cast<std::int8_t>(is_finished ? std::min(used_count - size, size / 2) : used_count);
    return is_finished;
  }
};
static_assert(sizeof(SendConnection) == 128);

}  // namespace spray::transport
