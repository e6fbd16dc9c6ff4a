#pragma once

#include "transport/congestion/grant_pacer.hpp"
#include "transport/path/peer_paths.hpp"
#include "transport/recovery/connection_liveness.hpp"
#include "transport/scheduling/scheduler_entry.hpp"
#include "transport/sequence_heap.hpp"
#include "transport/write_queue.hpp"

namespace spray::transport {

// A connection's part of LossRecovery.
struct PacketsInFlight {
  // Those with members to retransmit. A write must not wait for the retransmissions of later ones.
  SequenceHeap lost_stripes;
  std::uint16_t packet_count = 0;
  std::uint16_t delayed_count = 0;  // Of those, the overdue ones on routes with an excess delay.

  [[nodiscard]] bool has_lost_packets() const { return !lost_stripes.is_empty(); }
};

struct TurnSize {
  std::uint32_t stripe_slot_count = 0;  // Of a stripe, or of a host's burst. 0 outside a turn.
  std::uint32_t train_length = 1;
};

// The sender's state of one connection.
struct alignas(16) SendConnection {
  WriteQueue writes;
  std::uint32_t incarnation = 0;
  PeerPaths paths;

  PacketsInFlight flight;
  // The number of connections that were opened earlier. It breaks the ties of all heaps, so that no
  // result depends on the order of the connection table.
  std::uint32_t rank = 0;
  [[no_unique_address]] ConnectionLiveness liveness;
  std::uint8_t next_plane = 0;
  std::int8_t turn_slot_count = 0;    // Used of the current turn; negative if the last ended early.
  std::uint8_t leaf_plane_count = 0;  // From the latest ACK.
  bool is_in_local_queue : 1 = false;
  bool is_uplink_paced : 1 = false;   // Behind oversubscribed uplinks. Constant.
  bool is_in_other_pod : 1 = false;   // The peer. Constant.
  bool is_starting : 1 = false;       // In the first burst after an idle period, with no ACK yet.
  bool awaits_first_ack : 1 = false;  // Of an untrimmed stripe, since an idle period.
  bool is_in_retransmission_queue : 1 = false;
  // A write without an all-to-all hint was posted since it last had no unsent packets.
  bool has_unhinted_write : 1 = false;
  bool has_fan_in : 1 = false;  // The writes of its first burst had that hint.

  // A table of their own would cost each turn and each ACK another page.
  SchedulerEntry scheduler_entry;
  GrantPacer grant_pacer;  // Only with the GrantController.

  [[nodiscard]] NicId get_key() const { return paths.peer; }
  [[nodiscard]] std::uint8_t get_priority_flag() const {
    return writes.get_priority() == Priority::kHigh ? HeaderFlags::kHasHighPriority
                                                    : std::uint8_t{0};
  }

  // The packets in flight that count against the window. A flapping path loses most of them, and a
  // window of one packet would wait a loss deadline for each.
  [[nodiscard]] std::uint32_t count_window_packets() const {
    constexpr std::uint32_t kFlapAllowance = 3;
    const std::uint32_t count = flight.packet_count - flight.delayed_count;
    return liveness.is_flapping() ? std::max(count, kFlapAllowance) - kFlapAllowance : count;
  }

  // Whether its unacknowledged packets fill the Profile's window or half of its sequence range.
  [[nodiscard]] bool is_near_window_limit(const Profile& profile) const {
    const std::uint32_t count = writes.count_unacknowledged_packets();
    return static_cast<float>(count) >= profile.max_window || 2 * count >= profile.sequence_range;
  }

  // Whether the ACK `header` is of this incarnation, and covers only packets that were sent.
  [[nodiscard]] bool accepts_ack(const PacketHeader& header) const {
    return incarnation == header.incarnation &&
           compute_distance(writes.get_next_sequence(), header.sequence) <= 0;
  }
  // Takes what any accepted ACK says of the peer.
  void record_ack(const AckFields& ack, Picoseconds now) {
    liveness.record_answer(now);
    is_starting = false;
    awaits_first_ack = awaits_first_ack && (ack.trimmed != 0 || ack.arrived == 0);
    leaf_plane_count = ack.leaf_plane_count;
    paths.sender_count =
        std::min(ack.sender_count, PeerPaths::kMaxSenderCount) & PeerPaths::kMaxSenderCount;
  }
  void record_progress(const Profile& profile, Picoseconds now) {
    liveness.record_progress(profile, now);
    paths.has_verified_route = false;
  }

  // A route whose probe was slow takes one packet, until that arrives or a faster route answers.
  [[nodiscard]] bool awaits_route() const {
    return liveness.is_silent() ||
           (paths.has_verified_route && paths.is_verified_route_slow && flight.packet_count != 0);
  }

  // Whether fewer than half of the packets from `sequence` on can still be in flight.
  [[nodiscard]] bool is_overtaken(std::uint32_t sequence) const {
    return compute_distance(sequence, writes.get_next_sequence()) > 2 * flight.packet_count;
  }

  // Returns true if `slot_count` more packet slots finish a turn of `turn_size`, to the nearest
  // stripe. Counting whole turns keeps the order of the peers, and the Latin
  // square, intact when stripes are partial.
  bool use_slots(std::uint32_t slot_count, TurnSize turn_size) {
    const int size = static_cast<int>(turn_size.stripe_slot_count);
    const int used_count = turn_slot_count + static_cast<int>(slot_count);
    const int excess_count = used_count - static_cast<int>(turn_size.train_length) * size;
    const bool is_finished = 2 * excess_count > -size;
    turn_slot_count =
        static_cast<std::int8_t>(is_finished ? std::min(excess_count, size / 2) : used_count);
    return is_finished;
  }

  // Returns whether the next query or probe is sent in the control class. That has strict priority,
  // so the requests of many senders without progress could keep all data out of a slow link.
  [[nodiscard]] bool admit_priority_request(const Profile& profile, Picoseconds now) {
    if (liveness.has_recent_progress(profile, now)) {
      return true;
    }
    if (liveness.priority_request_count == ConnectionLiveness::kMaxPriorityRequestCount) {
      return false;
    }
    ++liveness.priority_request_count;
    return true;
  }
};
static_assert(sizeof(SendConnection) == 144);

}  // namespace spray::transport
