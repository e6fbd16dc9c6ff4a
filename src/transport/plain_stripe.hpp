#pragma once

#include "transport/ack_coalescer.hpp"
#include "transport/receive_connection.hpp"

namespace spray::transport {

// A data stripe whose connection, region and bounds the receiver has checked. See Endpoint.
struct PlainStripe {
  // Another stripe can have this record once every member is placed. They are duplicates then.
  PendingAck* ack;
  ReceiveConnection* connection;
  std::uint32_t sequence;
  // The member that ends its write, or kMaxStripeSize. It may be short, and bring a completion.
  std::uint32_t final_member_index;

  // Returns false, with nothing changed, if the member needs Receiver::handle_data.
  [[nodiscard, gnu::always_inline]] bool try_place_member(Member member, Picoseconds now) const {
    const std::uint32_t member_sequence = sequence + member.index;
    // Only the packet at the cumulative sequence can release a completion.
    if ((!connection->deliveries.is_empty() && member_sequence == connection->placed.cumulative) ||
        !SequenceTracker::try_insert(connection->placed, member_sequence)) [[unlikely]] {
      return false;
    }
    PendingAck& pending_ack = *ack;
    const std::uint32_t member_bit = get_bit(member.index);
    pending_ack.add_arrival_offset(member.index, now);
    pending_ack.return_planes |= get_bit(member.plane);
    pending_ack.flags |= HeaderFlags::kHasNewBytes;
    pending_ack.marked |= static_cast<MemberMask>(-(member.marks & PacketMarks::kEcn) & member_bit);
    pending_ack.arrived |= static_cast<MemberMask>(member_bit);
    pending_ack.awaited &= static_cast<MemberMask>(~member_bit);
    return true;
  }
  // Requires that try_place_member has just returned true.
  [[nodiscard]] bool is_complete() const { return ack->awaited == 0; }
};

}  // namespace spray::transport
