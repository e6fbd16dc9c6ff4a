#pragma once

#include <array>

#include "base/flat_array.hpp"
#include "transport/bits.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// The members of one stripe that have arrived since its last ACK.
struct alignas(64) PendingAck {
  NicId source;
  std::uint32_t incarnation;
  std::uint32_t sequence;
  std::uint16_t stripe_id;
  std::uint16_t label;
  Picoseconds open_time;
  // Of `arrived`, from `open_time`: ArrivalOffsets with Profile::reports_arrival_offsets, otherwise
  // their sum in picoseconds.
  std::uint64_t arrival_offsets;
  std::uint64_t address;  // Of member 0's payload, unless `plain_members` is empty.
  PlaneMask stripe_planes;
  PlaneMask return_planes;        // Planes that delivered a member.
  std::uint32_t connection_slot;  // A hint for FlatMap::find.
  std::uint8_t flags;
  MemberMask awaited;        // 0 once the ACK is sent.
  MemberMask plain_members;  // In a region that was checked, and before the write's last packet.
  MemberMask arrived;
  MemberMask marked;
  MemberMask trimmed;
  MemberMask corrupt;
  std::uint8_t status : 4;
  std::uint8_t last_member : 4;  // Set once none is awaited.
  // The mean wire size of the packets, if trimmed ones may get a RetransmissionSlots slot; or 0.
  std::uint16_t slot_packet_size;
  std::uint8_t first_plane;  // Of the first member to arrive.
  bool is_deferred;          // The stripe has HeaderFlags::kDefersAck.

  // At most one call for each `member_index`.
  void add_arrival_offset(const Profile& profile, std::uint32_t member_index, Picoseconds now) {
    auto offset = static_cast<std::uint64_t>((now - open_time).count());
    if (profile.reports_arrival_offsets()) [[unlikely]] {
      offset = std::min<std::uint64_t>(offset >> profile.arrival_offset_shift, 0xff)
               << (8 * member_index);
    }
    arrival_offsets += offset;
  }

  // The members that an earlier ACK has covered.
  [[nodiscard]] MemberMask get_earlier_members() const {
    return static_cast<MemberMask>(make_member_mask(count_bits(stripe_planes)) &
                                   ~(awaited | arrived | trimmed | corrupt));
  }

  // The route of a late member would delay the ACK as much.
  void avoid_late_planes(const Profile& profile, Picoseconds now) {
    const MemberMask earlier_members = get_earlier_members();
    if (count_bits(earlier_members) >= count_bits(arrived) && arrived != 0) {
      return_planes = get_member_planes(stripe_planes, earlier_members);
    } else if (awaited == 0 && now - open_time > profile.ack_delay) {
      return_planes = PlaneMask{1} << first_plane;
    }
  }

  // Requires `arrived` != 0.
  [[nodiscard]] Picoseconds compute_mean_arrival_offset(const Profile& profile) const {
    const std::uint64_t sum =
        profile.reports_arrival_offsets()
            ? std::uint64_t{sum_offsets(std::bit_cast<ArrivalOffsets>(arrival_offsets))}
                  << profile.arrival_offset_shift
            : arrival_offsets;
    return Picoseconds{static_cast<std::int64_t>(sum)} / count_bits(arrived);
  }
};

// Collects the members of each stripe, so that one ACK serves them all. Oldest first.
class AckCoalescer {
 public:
  // Bounds the search, and the memory, under a burst of trimmed headers.
  static constexpr std::uint32_t kMaxPendingCount = 64;

  // Returns null if the stripe has no pending ACK, or rarely if a later stripe took its hint.
  [[nodiscard, gnu::always_inline]] PendingAck* find_by_hint(const PacketHeader& header) {
    const std::uint32_t position = get_hinted_position(header);
    return position < pending_.get_size() && is_match(pending_[position], header)
               ? &pending_[position]
               : nullptr;
  }

  [[nodiscard]] PendingAck* find(const PacketHeader& header) {
    // The hint names the latest ACK with its hash, so no match is behind it.
    const std::uint32_t hinted_position = get_hinted_position(header);
    for (std::uint32_t position = hinted_position < pending_.get_size() ? hinted_position + 1 : 0;
         position-- != 0;) {
      if (is_match(pending_[position], header)) {
        return &pending_[position];
      }
    }
    return nullptr;
  }

  // The caller must assign the whole result, for the stripe of `header`.
  PendingAck& open(const PacketHeader& header) {
    hints_[get_hint_index(header.source, header.data.stripe_id)] =
        static_cast<std::uint8_t>(closed_count_ + pending_.get_size());
    return pending_.append();
  }

  void close(PendingAck& ack) {
    ack.awaited = 0;
    for (; !pending_.is_empty() && pending_[0].awaited == 0; ++closed_count_) {
      pending_.pop_front();
    }
  }

  void clear_plain_members() {
    for (std::uint32_t position = 0; position < pending_.get_size(); ++position) {
      pending_[position].plain_members = 0;
    }
  }

  [[nodiscard]] const RingQueue<PendingAck>& get_pending() const { return pending_; }
  [[nodiscard]] bool is_full() const { return pending_.get_size() == kMaxPendingCount; }
  [[nodiscard]] bool is_empty() const { return pending_.is_empty(); }
  [[nodiscard]] PendingAck& get_oldest() { return pending_[0]; }
  [[nodiscard]] const PendingAck& get_oldest() const { return pending_[0]; }
  [[nodiscard]] std::size_t get_memory_size() const { return pending_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(pending_, closed_count_, hints_);
  }

 private:
  static std::uint32_t get_hint_index(NicId source, std::uint32_t stripe_id) {
    return (source * 0x9e3779b1 + stripe_id * 0x85ebca6b) >> 25;
  }

  [[nodiscard]] std::uint32_t get_hinted_position(const PacketHeader& header) const {
    return static_cast<std::uint8_t>(hints_[get_hint_index(header.source, header.data.stripe_id)] -
                                     closed_count_);
  }

  static bool is_match(const PendingAck& ack, const PacketHeader& header) {
    return ack.source == header.source && ack.sequence == header.sequence &&
           ack.stripe_id == header.data.stripe_id && ack.incarnation == header.incarnation &&
           ack.stripe_planes == header.plane_mask && ack.awaited != 0;
  }

  RingQueue<PendingAck> pending_;
  // Modulo 256: the ACKs that have left the queue, and that count plus a recent ACK's position.
  std::uint8_t closed_count_ = 0;
  std::array<std::uint8_t, 128> hints_{};
};

}  // namespace spray::transport
