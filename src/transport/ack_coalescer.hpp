#pragma once

#include "base/flat_array.hpp"
#include "transport/bits.hpp"

namespace spray::transport {

// The members of one stripe that have arrived since its last ACK.
struct PendingAck {
  NicId source;
  std::uint32_t incarnation;
  std::uint32_t sequence;
  std::uint16_t stripe_id;
  std::uint16_t label;
  Picoseconds open_time;
  Picoseconds arrival_offset_sum;  // Over `arrived`, from `open_time`.
  PlaneMask stripe_planes;
  PlaneMask return_planes;  // Planes that delivered a member.
  std::uint8_t flags;
  MemberMask awaited;  // 0 once the ACK is sent.
  MemberMask arrived;
  MemberMask marked;
  MemberMask trimmed;
  MemberMask corrupt;
  std::uint8_t status;
};

// Collects the members of each stripe, so that one ACK serves them all. Oldest first.
class AckCoalescer {
 public:
  // Bounds the search, and the memory, under a burst of trimmed headers.
  static constexpr std::uint32_t kMaxPendingCount = 64;

  [[nodiscard]] PendingAck* find(const PacketHeader& header) {
    for (std::uint32_t position = pending_.get_size(); position-- != 0;) {
      PendingAck& ack = pending_[position];
      if (ack.source == header.source && ack.sequence == header.sequence && ack.awaited != 0 &&
          ack.stripe_id == header.data.stripe_id && ack.incarnation == header.incarnation &&
          ack.stripe_planes == header.plane_mask) {
        return &ack;
      }
    }
    return nullptr;
  }

  PendingAck& open(const PendingAck& ack) { return pending_.append() = ack; }

  void close(PendingAck& ack) {
    ack.awaited = 0;
    while (!pending_.is_empty() && pending_[0].awaited == 0) {
      pending_.pop_front();
    }
  }

  void prefetch_pending() const { pending_.prefetch_ends(3); }
  [[nodiscard]] bool is_full() const { return pending_.get_size() == kMaxPendingCount; }
  [[nodiscard]] bool is_empty() const { return pending_.is_empty(); }
  [[nodiscard]] PendingAck& get_oldest() { return pending_[0]; }
  [[nodiscard]] const PendingAck& get_oldest() const { return pending_[0]; }
  [[nodiscard]] std::size_t get_memory_size() const { return pending_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(pending_);
  }

 private:
  RingQueue<PendingAck> pending_;
};

}  // namespace spray::transport
