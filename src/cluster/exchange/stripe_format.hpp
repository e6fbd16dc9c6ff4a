#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "cluster/exchange/bit_stream.hpp"
#include "sim/engine/model.hpp"
#include "sim/engine/round.hpp"
#include "sim/workload/address.hpp"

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
        nic_width_(get_index_width(get_nic_stride(model) == 0
                                       ? model.scenario.fabric.get_nic_count()
                                       : get_nic_stride(model))),
        first_source_(source_leaf * get_nic_stride(model)),
        first_destination_(destination_leaf * get_nic_stride(model)),
        spine_order_(get_index_width(model.scenario.fabric.spine_count)),
        label_width_(model.network.has_entropy_labels ||
                             model.network.label_format.get_core_count() != 0
                         ? 16
                         : spine_order_),
        plane_width_(get_index_width(model.scenario.fabric.plane_count)),
        time_unit_(std::clamp<std::int64_t>(model.network.header_duration.count(), 1,
                                            1 << kMemberDelayWidth)),
        fraction_width_(
            static_cast<unsigned>(std::bit_width(static_cast<std::uint64_t>(time_unit_)))) {
    const std::uint32_t plane_count = model.scenario.fabric.plane_count;
    for (transport::Stripe& stripe : last_stripes_) {
      stripe.header.plane_mask = ~PlaneMask{0} >> (kMaxPlaneCount - plane_count);
    }
    transport::AckFields ack{};
    ack.placed = ack.arrived =
        static_cast<transport::MemberMask>(last_stripes_[0].header.plane_mask);
    last_stripes_[static_cast<std::size_t>(transport::PacketKind::kAck)].header.ack = ack;
  }

  // A reader ignores `stripe`. The result is valid until the next call.
  template <typename Stream>
  [[gnu::always_inline]] const transport::Stripe& transfer_stripe(Stream& stream,
                                                                  const transport::Stripe& stripe) {
    if (is_in_train_ && stream.transfer_flag(continues_train(stripe.header))) {
      return transfer_train_stripe(stream, stripe);
    }
    time_order_ = kStripeTimeOrder;
    const std::uint64_t kind = stream.transfer_number(static_cast<unsigned>(stripe.header.kind), 1);
    transport::Stripe& result = last_stripes_[std::min(kind, last_stripes_.size() - 1)];
    transport::PacketHeader& header = result.header;
    header.kind = static_cast<transport::PacketKind>(kind);
    const auto [source, destination, flags] =
        stream.transfer_fields(BitField{stripe.header.source - first_source_, nic_width_},
                               BitField{stripe.header.destination - first_destination_, nic_width_},
                               BitField{stripe.header.flags, 8});
    header.source = first_source_ + source;
    header.destination = first_destination_ + destination;
    header.flags = static_cast<std::uint8_t>(flags);
    header.label = static_cast<std::uint16_t>(
        stream.transfer_fields(BitField{stripe.header.label, label_width_})[0]);
    const std::uint32_t last_sequence = header.sequence;
    transfer_change(stream, stripe.header.sequence, header.sequence, 8);
    if (header.kind == transport::PacketKind::kData) {
      transfer_data_fields(stream, stripe.header, last_sequence, result);
    } else if (header.kind == transport::PacketKind::kAck) {
      transfer_ack_fields(stream, stripe.header, header);
    }
    stream.transfer_correction(stripe, result);
    is_in_train_ = defers_ack(header);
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
    first_key_ = advance_key(
        first_key_,
        transfer_signed(stream, get_time_difference(get_packet(0).key, first_key_), time_order_));
    fabric::Packet packet{
        .key = first_key_ | salt,
        .stripe = 0,
        .plane = 0,
        .flags = is_data ? fabric::PacketFlags::kFullSize : fabric::PacketFlags::kControl,
        .port = model_.network.label_format.get_spine(header.label)};
    if (stream.transfer_flag(count != member_count || count > transport::kMaxStripeSize ||
                             has_surprise(packets, packet, header.plane_mask))) {
      PlaneMask planes = header.plane_mask;
      for (std::uint64_t index = 0; index < count; ++index) {
        packet.plane = static_cast<std::uint8_t>(std::countr_zero(planes));
        transfer_irregular_packet(stream, get_packet(index), packet);
        planes &= ~PlaneMask{1} << (packet.plane % kMaxPlaneCount);
        handle_packet(packet);
      }
      return;
    }
    SPRAY_CHECK(count <= transport::kMaxStripeSize);
    transfer_regular_packets(stream, packets, static_cast<unsigned>(count), header.plane_mask,
                             packet, handle_packet);
  }

 private:
  // Orders of the differences of times, in picoseconds.
  static constexpr unsigned kStripeTimeOrder = 22;
  static constexpr unsigned kTrainTimeOrder = 20;
  static constexpr unsigned kMemberTimeOrder = 18;
  // A regular stripe's members arrive within 2^kMemberDelayWidth ps of the first.
  static constexpr unsigned kMemberDelayWidth = 28;

  static bool defers_ack(const transport::PacketHeader& header) {
    return transport::is_data_class(header) &&
           (header.flags & transport::HeaderFlags::kDefersAck) != 0;
  }

  [[nodiscard]] bool continues_train(const transport::PacketHeader& header) const {
    const transport::PacketHeader& last = last_stripes_.front().header;
    return transport::is_data_class(header) && header.source == last.source &&
           header.destination == last.destination && header.label == last.label;
  }

  // The stripe after the last data stripe, on its connection and route.
  template <typename Stream>
  [[gnu::always_inline]] const transport::Stripe& transfer_train_stripe(
      Stream& stream, const transport::Stripe& stripe) {
    transport::Stripe& result = last_stripes_.front();
    transport::PacketHeader& header = result.header;
    transport::DataFields& data = header.data;
    const auto member_count = static_cast<std::uint16_t>(std::popcount(header.plane_mask));
    header.flags =
        static_cast<std::uint8_t>(stream.transfer_fields(BitField{stripe.header.flags, 8})[0]);
    header.sequence += member_count;
    data.set_packet_index(data.packet_index + member_count);
    data.unacknowledged_count += member_count;
    result.source_address += std::uint64_t{member_count} * model_.scenario.transport.mtu;
    transfer_rare_change(stream, stripe.header.data.stripe_id, ++data.stripe_id, 6);
    stream.transfer_correction(stripe, result);
    is_in_train_ = defers_ack(header);
    time_order_ = kTrainTimeOrder;
    return result;
  }

  // The distance between the first NICs of consecutive leaves, or 0 if a leaf's NICs are not
  // consecutive, or a batch can be for the owner of core links.
  static std::uint32_t get_nic_stride(const engine::Model& model) {
    const FabricConfig& fabric = model.scenario.fabric;
    return fabric.cabling == Cabling::kSequential && !fabric.has_pods() ? fabric.nics_per_leaf : 0;
  }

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

  // Whether `packets` differ from `prototype` in more than a short delay, the ECN mark and the
  // planes of `planes` in ascending order.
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
                    static_cast<unsigned>(packet.port ^ prototype.port) |
                    static_cast<std::uint64_t>(get_time_difference(packet.key, prototype.key) +
                                               (1 << kMemberDelayWidth)) >>
                        (kMemberDelayWidth + 1);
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

  template <typename Stream>
  [[gnu::always_inline]] void transfer_irregular_packet(Stream& stream,
                                                        const fabric::Packet& actual,
                                                        fabric::Packet& packet) const {
    transfer_rare_change(stream, actual.plane, packet.plane, plane_width_);
    transfer_rare_change(stream, actual.flags, packet.flags, 1);
    transfer_rare_change(stream, actual.port, packet.port, spine_order_);
    packet.key ^= stream.transfer_rare_number((actual.key ^ packet.key) & fabric::kSaltMask, 15);
    packet.key = advance_key(
        packet.key,
        transfer_signed(stream, get_time_difference(actual.key, packet.key), kMemberTimeOrder));
  }

  // Members leave together and mostly queue behind whole packets, whose durations are multiples of
  // a header's. Each delay is a count of those units, all of one width, and a rare fraction.
  // `packet` is the first one, without its ECN mark.
  template <typename Stream, typename Function>
  [[gnu::always_inline]] void transfer_regular_packets(Stream& stream,
                                                       std::span<const fabric::Packet> packets,
                                                       unsigned count, PlaneMask planes,
                                                       fabric::Packet packet,
                                                       Function handle_packet) const {
    static_assert(fabric::PacketFlags::kEcn == 1);
    const auto unit = static_cast<std::int32_t>(time_unit_);
    std::array<std::uint32_t, transport::kMaxStripeSize> unit_codes{};  // In zigzag order.
    std::array<std::uint32_t, transport::kMaxStripeSize> fractions{};
    std::uint32_t ecn_mask = Stream::kIsReader ? 0 : packets[0].flags & 1U;
    std::uint32_t fraction_mask = 0;
    std::uint32_t code_bits = 0;
    for (unsigned index = 1; index < packets.size(); ++index) {
      const auto delay = static_cast<std::int32_t>((packets[index].key - packets[index - 1].key) >>
                                                   fabric::kSaltBitCount);
      const std::int32_t unit_count = delay / unit + (delay % unit >> 31);
      unit_codes[index] = static_cast<std::uint32_t>(unit_count << 1 ^ unit_count >> 31);
      fractions[index] = static_cast<std::uint32_t>(delay - unit_count * unit);
      code_bits |= unit_codes[index];
      fraction_mask |= (fractions[index] != 0 ? 1U : 0U) << (index - 1);
      ecn_mask |= (packets[index].flags & 1U) << index;
    }
    const auto [marks, has_fractions, width] = stream.transfer_fields(
        BitField{ecn_mask, count}, BitField{fraction_mask, count - 1},
        BitField{static_cast<std::uint32_t>(std::bit_width(code_bits)), count == 1 ? 0U : 5U});
    for (std::uint32_t mask = has_fractions; mask != 0; mask &= mask - 1) {
      std::uint32_t& fraction = fractions[std::countr_zero(mask) + 1];
      fraction = static_cast<std::uint32_t>(stream.transfer_bits(fraction, fraction_width_));
    }
    const std::uint8_t flags = packet.flags;
    for (unsigned index = 0; index < count; ++index, planes &= planes - 1) {
      if (index != 0) {
        const std::uint64_t code = stream.transfer_bits(unit_codes[index], width);
        packet.key =
            advance_key(packet.key, (code >> 1 ^ -(code & 1)) * time_unit_ + fractions[index]);
      }
      packet.plane = static_cast<std::uint8_t>(std::countr_zero(planes));
      packet.flags = static_cast<std::uint8_t>(flags | (marks >> index & 1U));
      handle_packet(packet);
    }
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
    data.set_packet_index(header.sequence - first_sequence);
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
    const auto [plane, hold_time_bits, last_member, marked] = stream.transfer_fields(
        BitField{static_cast<std::uint32_t>(std::countr_zero(actual.plane_mask)), plane_width_},
        BitField{actual.ack.hold_time_ns.bits, 14}, BitField{actual.ack.last_member, 3},
        BitField{actual.ack.marked, 8});
    header.plane_mask = PlaneMask{1} << plane;
    transport::AckFields& ack = header.ack;
    ack.hold_time_ns.bits = static_cast<std::uint16_t>(hold_time_bits);
    ack.last_member = last_member & 7U;
    ack.marked = static_cast<transport::MemberMask>(marked);
    const auto lead = static_cast<std::int32_t>(actual.ack.stripe_sequence - actual.sequence);
    ack.stripe_sequence =
        header.sequence + static_cast<std::uint32_t>(transfer_signed(stream, lead, 4));
    transfer_field(stream, actual.ack.stripe_id, ack.stripe_id, 6);
    const int divisor_change = actual.ack.share_divisor.bits - ack.share_divisor.bits;
    ack.share_divisor.bits +=
        static_cast<std::uint16_t>(transfer_signed(stream, divisor_change, 5));
    transfer_rare_change(stream, actual.ack.sender_count, ack.sender_count, 4);
  }

  const engine::Model& model_;
  unsigned nic_width_;
  NicId first_source_;
  NicId first_destination_;
  unsigned spine_order_;
  unsigned label_width_;
  unsigned plane_width_;
  std::int64_t time_unit_;
  unsigned fraction_width_;
  std::array<transport::Stripe, 3> last_stripes_{};  // Data, ACK, any other kind.
  fabric::OrderKey first_key_ = 0;                   // Of the last stripe's packets.
  bool is_in_train_ = false;                         // The last stripe announces another.
  unsigned time_order_ = kStripeTimeOrder;           // For the packets of the last stripe.
};

}  // namespace spray::cluster
