#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "cluster/exchange/bit_stream.hpp"
#include "engine/model.hpp"
#include "engine/round.hpp"
#include "workload/address.hpp"

namespace spray::cluster {

// The wire format of one batch's stripes and packets, for a BitWriter or a BitReader.
//
// Both ends predict each stripe from the scenario and from the batch's last stripe of its kind. The
// fields that always vary are sent as numbers. The XOR of the result with the real stripe follows,
// which takes one bit if it is 0: a wrong prediction costs bytes and never changes a stripe.
class StripeFormat {
 public:
  // Bounds the encoded size of a stripe without its packets, and that of a packet.
  static constexpr std::size_t kMaxStripeSize = 192;
  static constexpr std::size_t kMaxPacketSize = 32;

  StripeFormat(const engine::Model& model, std::uint32_t source_leaf,
               std::uint32_t destination_leaf)
      : model_(model),
        nic_order_(get_index_width(model.scenario.fabric.nics_per_leaf)),
        spine_order_(get_index_width(model.scenario.fabric.spine_count)),
        plane_width_(get_index_width(model.scenario.fabric.plane_count)),
        time_unit_(std::max<std::int64_t>(1, model.network.header_duration.count())) {
    const std::uint32_t plane_count = model.scenario.fabric.plane_count;
    for (transport::Stripe& stripe : last_stripes_) {
      stripe.header.source = source_leaf * model.scenario.fabric.nics_per_leaf;
      stripe.header.destination = destination_leaf * model.scenario.fabric.nics_per_leaf;
      stripe.header.plane_mask = ~PlaneMask{0} >> (kMaxPlaneCount - plane_count);
    }
    transport::AckFields ack{};
    ack.placed = ack.arrived =
        static_cast<transport::MemberMask>(last_stripes_[0].header.plane_mask);
    ack.advertisement = transport::kEmptyAdvertisement;
    last_stripes_[static_cast<std::size_t>(transport::PacketKind::kAck)].header.ack = ack;
  }

  // A reader ignores `stripe`. The result is valid until the next call.
  template <typename Stream>
  [[gnu::always_inline]] const transport::Stripe& transfer_stripe(Stream& stream,
                                                                  const transport::Stripe& stripe) {
    const std::uint64_t kind = stream.transfer_number(static_cast<unsigned>(stripe.header.kind), 1);
    transport::Stripe& result = last_stripes_[std::min(kind, last_stripes_.size() - 1)];
    transport::PacketHeader& header = result.header;
    header.kind = static_cast<transport::PacketKind>(kind);
    transfer_change(stream, stripe.header.source, header.source, nic_order_);
    transfer_change(stream, stripe.header.destination, header.destination, nic_order_);
    transfer_field(stream, stripe.header.label, header.label, spine_order_);
    transfer_change(stream, stripe.header.flags, header.flags, 4);
    const std::uint32_t last_sequence = header.sequence;
    transfer_change(stream, stripe.header.sequence, header.sequence, 8);
    if (header.kind == transport::PacketKind::kData) {
      transfer_data_fields(stream, stripe.header, last_sequence, result);
    } else if (header.kind == transport::PacketKind::kAck) {
      transfer_ack_fields(stream, stripe.header, header);
    }
    transfer_remainder(stream, stripe, result);
    return result;
  }

  // Transfers the packets of the stripe with `header`. A reader ignores `packets`. Calls
  // `handle_packet` with each, without its stripe index.
  template <typename Stream, typename Function>
  [[gnu::always_inline]] void transfer_packets(Stream& stream,
                                               const transport::PacketHeader& header,
                                               std::span<const fabric::Packet> packets,
                                               Function handle_packet) {
    const auto member_count = static_cast<std::uint64_t>(std::popcount(header.plane_mask));
    const std::uint64_t count =
        member_count ^ stream.transfer_rare_number(packets.size() ^ member_count, 3);
    if (count == 0) {
      return;
    }
    const auto get_packet = [packets](std::size_t index) {
      return Stream::kIsReader ? fabric::Packet{} : packets[index];
    };
    const bool is_data = transport::is_data_class(header);
    const std::uint64_t salt =
        stream.transfer_bits(get_packet(0).key & fabric::kSaltMask, fabric::kSaltBitCount);
    fabric::Packet packet{
        .key = (first_key_ & ~fabric::kSaltMask) | salt,
        .stripe = 0,
        .plane = 0,
        .flags = is_data ? fabric::PacketFlags::kFullSize : fabric::PacketFlags::kControl,
        .port = header.label};
    const bool is_irregular =
        stream.transfer_flag(has_surprise(packets, packet, header.plane_mask));
    PlaneMask planes = header.plane_mask;
    for (std::uint64_t index = 0; index < count; ++index) {
      const fabric::Packet actual = get_packet(index);
      packet.plane = static_cast<std::uint8_t>(std::countr_zero(planes));
      if (is_data) {
        packet.flags = static_cast<std::uint8_t>(
            (packet.flags & ~fabric::PacketFlags::kEcn) |
            stream.transfer_bits(actual.flags & fabric::PacketFlags::kEcn, 1));
      }
      if (is_irregular) {
        transfer_rare_change(stream, actual.plane, packet.plane, plane_width_);
        transfer_rare_change(stream, actual.flags, packet.flags, 8);
        transfer_rare_change(stream, actual.port, packet.port, spine_order_);
        packet.key ^=
            stream.transfer_rare_number((actual.key ^ packet.key) & fabric::kSaltMask, 15);
      }
      const std::int64_t delay = get_time_difference(actual.key, packet.key);
      if (index == 0) {
        first_key_ = advance_key(packet.key, transfer_signed(stream, delay, kStripeTimeOrder));
        packet.key = first_key_;
      } else {
        packet.key = advance_key(packet.key, transfer_member_delay(stream, delay));
      }
      handle_packet(packet);
      planes &= ~PlaneMask{1} << (packet.plane % kMaxPlaneCount);
    }
  }

 private:
  using StripeWords = std::array<std::uint64_t, sizeof(transport::Stripe) / sizeof(std::uint64_t)>;

  // Orders of the differences of times, in picoseconds or in units of time_unit_.
  static constexpr unsigned kStripeTimeOrder = 22;
  static constexpr unsigned kMemberTimeOrder = 18;
  static constexpr unsigned kMemberUnitOrder = 4;

  static unsigned get_index_width(std::uint32_t count) {
    return static_cast<unsigned>(std::bit_width(count - 1));
  }

  // Signed, modulo 2^48.
  static std::int64_t get_time_difference(fabric::OrderKey key, fabric::OrderKey earlier_key) {
    return static_cast<std::int64_t>((key & ~fabric::kSaltMask) -
                                     (earlier_key & ~fabric::kSaltMask)) >>
           fabric::kSaltBitCount;
  }

  static fabric::OrderKey advance_key(fabric::OrderKey key, std::uint64_t delay) {
    return key + (delay << fabric::kSaltBitCount);
  }

  // Whether `packets` differ from `prototype` in more than the time, the ECN mark and the planes of
  // `planes` in ascending order.
  [[gnu::always_inline]] static bool has_surprise(std::span<const fabric::Packet> packets,
                                                  const fabric::Packet& prototype,
                                                  PlaneMask planes) {
    const unsigned free_flags =
        prototype.flags == fabric::PacketFlags::kControl ? 0 : fabric::PacketFlags::kEcn;
    std::uint64_t difference = 0;
    for (const fabric::Packet& packet : packets) {
      difference |= ((packet.key ^ prototype.key) & fabric::kSaltMask) |
                    static_cast<unsigned>(packet.plane ^ std::countr_zero(planes)) |
                    ((packet.flags ^ prototype.flags) & ~free_flags) |
                    static_cast<unsigned>(packet.port ^ prototype.port);
      planes &= planes - 1;
    }
    return difference != 0;
  }

  template <typename Stream, typename Field>
  [[gnu::always_inline]] static void transfer_field(Stream& stream, Field actual, Field& result,
                                                    unsigned order) {
    result = static_cast<Field>(stream.transfer_number(actual, order));
  }

  // These two send the XOR with the prediction that `result` holds.
  template <typename Stream, typename Field>
  [[gnu::always_inline]] static void transfer_change(Stream& stream, Field actual, Field& result,
                                                     unsigned order) {
    result ^= static_cast<Field>(stream.transfer_number(actual ^ result, order));
  }
  template <typename Stream, typename Field>
  [[gnu::always_inline]] static void transfer_rare_change(Stream& stream, Field actual,
                                                          Field& result, unsigned order) {
    result ^= static_cast<Field>(stream.transfer_rare_number(actual ^ result, order));
  }

  // In zigzag order. Returns the two's complement.
  template <typename Stream>
  [[gnu::always_inline]] static std::uint64_t transfer_signed(Stream& stream, std::int64_t value,
                                                              unsigned order) {
    const std::uint64_t code =
        stream.transfer_number(static_cast<std::uint64_t>(value << 1 ^ value >> 63), order);
    return code >> 1 ^ -(code & 1);
  }

  // Members leave together and mostly queue behind whole packets, whose durations are multiples of
  // a header's.
  template <typename Stream>
  [[gnu::always_inline]] std::uint64_t transfer_member_delay(Stream& stream,
                                                             std::int64_t delay) const {
    const std::int64_t unit_count = delay / time_unit_;
    // All ones or 0. The choice is unpredictable, so it selects by masks.
    const std::int64_t mask = -static_cast<std::int64_t>(
        stream.transfer_bits(unit_count * time_unit_ == delay ? 1 : 0, 1));
    const auto order =
        static_cast<unsigned>(kMemberTimeOrder - ((kMemberTimeOrder - kMemberUnitOrder) & mask));
    return transfer_signed(stream, delay + ((unit_count - delay) & mask), order) *
           static_cast<std::uint64_t>(1 + ((time_unit_ - 1) & mask));
  }

  template <typename Stream>
  [[gnu::always_inline]] void transfer_data_fields(Stream& stream,
                                                   const transport::PacketHeader& actual,
                                                   std::uint32_t last_sequence,
                                                   transport::Stripe& result) const {
    transport::PacketHeader& header = result.header;
    transport::DataFields& data = header.data;
    std::uint32_t first_sequence = last_sequence - data.packet_index;  // Of the write.
    transfer_rare_change(stream, actual.sequence - actual.data.packet_index, first_sequence, 9);
    data.packet_index = header.sequence - first_sequence;
    transfer_rare_change(stream, actual.data.immediate, data.immediate, 9);
    transfer_field(stream, actual.data.unacknowledged_count, data.unacknowledged_count, 4);
    transfer_field(stream, actual.data.stripe_id, data.stripe_id, 6);

    // The workload derives the key and both addresses from the destination and the immediate.
    SPRAY_CHECK(header.destination < model_.scenario.fabric.get_nic_count());
    data.key = model_.environment.host_schedule.get_memory_key(header.destination, Picoseconds{0});
    data.remote_offset = workload::get_buffer_address(data.immediate);
    constexpr std::uint64_t kWriteMask =
        workload::get_buffer_address(workload::kIndexTagMask) | workload::kOffsetMask;
    result.source_address = (result.source_address & ~kWriteMask) |
                            (workload::get_source_address(0, data.immediate, false) +
                             transport::get_write_offset(header, 0, model_.scenario.transport.mtu));
  }

  template <typename Stream>
  [[gnu::always_inline]] void transfer_ack_fields(Stream& stream,
                                                  const transport::PacketHeader& actual,
                                                  transport::PacketHeader& header) const {
    const unsigned plane = std::countr_zero(actual.plane_mask) & ((1U << plane_width_) - 1);
    header.plane_mask = PlaneMask{1} << stream.transfer_bits(plane, plane_width_);
    transport::AckFields& ack = header.ack;
    const auto lead = static_cast<std::int32_t>(actual.ack.stripe_sequence - actual.sequence);
    ack.stripe_sequence =
        header.sequence + static_cast<std::uint32_t>(transfer_signed(stream, lead, 4));
    transfer_field(stream, actual.ack.stripe_id, ack.stripe_id, 6);
    ack.hold_time_ns = transport::CompactNumber::encode(static_cast<float>(stream.transfer_number(
        static_cast<std::uint32_t>(actual.ack.hold_time_ns.decode_integer()), 10)));
    const int divisor_change = actual.ack.share_divisor.bits - ack.share_divisor.bits;
    ack.share_divisor.bits +=
        static_cast<std::uint16_t>(transfer_signed(stream, divisor_change, 5));
    transfer_rare_change(stream, actual.ack.sender_count, ack.sender_count, 4);
    ack.marked =
        static_cast<transport::MemberMask>(stream.transfer_rare_number(actual.ack.marked, 8));
    transfer_change(stream, actual.ack.leaf_plane_count, ack.leaf_plane_count, 5);
  }

  template <typename Stream>
  [[gnu::always_inline]] static void transfer_remainder(Stream& stream,
                                                        const transport::Stripe& actual,
                                                        transport::Stripe& result) {
    const auto actual_words = std::bit_cast<StripeWords>(actual);
    auto words = std::bit_cast<StripeWords>(result);
    std::uint64_t mask = 0;
    if constexpr (!Stream::kIsReader) {
      for (std::size_t index = 0; index < words.size(); ++index) {
        mask |= actual_words[index] != words[index] ? 1U << index : 0;
      }
    }
    if (!stream.transfer_flag(mask != 0)) {
      return;
    }
    for (mask = stream.transfer_bits(mask, words.size()); mask != 0; mask &= mask - 1) {
      const auto index = static_cast<std::size_t>(std::countr_zero(mask));
      words[index] ^= stream.transfer_sparse_word(actual_words[index] ^ words[index]);
    }
    result = std::bit_cast<transport::Stripe>(words);
  }

  const engine::Model& model_;
  unsigned nic_order_;
  unsigned spine_order_;
  unsigned plane_width_;
  std::int64_t time_unit_;
  std::array<transport::Stripe, 3> last_stripes_{};  // Data, ACK, any other kind.
  fabric::OrderKey first_key_ = 0;                   // Of the last stripe's packets.
};

}  // namespace spray::cluster
