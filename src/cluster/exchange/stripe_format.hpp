#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "cluster/exchange/byte_stream.hpp"
#include "sim/engine/model.hpp"
#include "sim/workload/address.hpp"

namespace spray::cluster {

// The wire format of one batch's stripes, without their packets.
//
// The fields that follow from other fields are first replaced by their difference from that
// prediction. A stripe is then a tag, the bytes that vary in most stripes of its class (data or
// control), and the other bytes that differ from the batch's last stripe of that class. A wrong
// prediction costs bytes and never changes a stripe.
class StripeFormat {
 public:
  static constexpr std::size_t kMaxStripeSize = 1 + 2 * sizeof(transport::Stripe);

  StripeFormat(const engine::Model& model, std::uint32_t source_leaf,
               std::uint32_t destination_leaf)
      : model_(model) {
    const FabricConfig& fabric = model.scenario.fabric;
    const PlaneMask planes = ~PlaneMask{0} >> (kMaxPlaneCount - fabric.plane_count);
    for (transport::Stripe& stripe : last_residuals_) {
      stripe.header.source = source_leaf * fabric.nics_per_leaf;
      stripe.header.destination = destination_leaf * fabric.nics_per_leaf;
    }
    last_residuals_[1].header.plane_mask = planes;
    transport::AckFields ack{};
    ack.placed = ack.arrived = static_cast<transport::MemberMask>(planes);
    last_residuals_[0].header.kind = transport::PacketKind::kAck;
    last_residuals_[0].header.ack = ack;
  }

  // The tag's kIsData bit selects the class. The bits from kChangeCountShift on count the changed
  // bytes, and kIsIrregular belongs to PacketFormat.
  static constexpr unsigned kIsData = 1;
  static constexpr unsigned kIsIrregular = 2;

  // Returns the tag, without kIsIrregular, and leaves writing it to the caller.
  template <bool kData>
  [[gnu::always_inline]] unsigned write_stripe(ByteWriter& writer,
                                               const transport::Stripe& stripe) {
    transport::Stripe residual = stripe;
    add_predictions<kData, -1>(stripe, residual);
    const auto words = std::bit_cast<Words>(residual);
    Words changes = std::bit_cast<Words>(last_residuals_[kData]);
    last_residuals_[kData] = residual;
    std::uint64_t changed_bits = 0;
    static constexpr Words kStableBits = make_stable_bits(get_varying_fields<kData>());
#pragma GCC unroll 8
    for (std::size_t index = 0; index < words.size(); ++index) {
      changes[index] = (changes[index] ^ words[index]) & kStableBits[index];
      changed_bits |= changes[index];
    }
#pragma GCC unroll 16
    for (const Field field : get_varying_fields<kData>()) {
      writer.write_field(words[field.offset / 8] >> field.offset % 8 * 8, field.size);
    }
    return (kData ? kIsData : 0) |
           (changed_bits == 0 ? 0 : writer.write_changes(changes) << kChangeCountShift);
  }

  // Throws RunError if the stripe's destination is outside the fabric.
  template <bool kData>
  [[gnu::always_inline]] void read_stripe(ByteReader& reader, unsigned tag,
                                          transport::Stripe& stripe) {
    transport::Stripe& residual = last_residuals_[kData];
#pragma GCC unroll 16
    for (const Field field : get_varying_fields<kData>()) {
      const std::uint64_t value = reader.read_word(field.size);
      std::memcpy(reinterpret_cast<std::byte*>(&residual) + field.offset, &value, field.size);
    }
    reader.apply_changes(tag >> kChangeCountShift, residual);
    stripe = residual;
    add_predictions<kData, 1>(stripe, stripe);
  }

 private:
  using Words = ObjectWords<transport::Stripe>;

  // The low `size` bytes of the field at `offset` of a stripe. They lie in one word.
  struct Field {
    std::size_t offset;
    std::size_t size;
  };

  static constexpr unsigned kChangeCountShift = 2;

  template <bool kData>
  static constexpr auto get_varying_fields() {
    using transport::AckFields;
    using transport::DataFields;
    using transport::PacketHeader;
    constexpr Field kSource{offsetof(PacketHeader, source), 1};
    constexpr Field kDestination{offsetof(PacketHeader, destination), 1};
    constexpr Field kLabel{offsetof(PacketHeader, label), 1};
    constexpr Field kFlags{offsetof(PacketHeader, flags), 1};
    constexpr Field kSequence{offsetof(PacketHeader, sequence), 2};
    constexpr std::size_t kUnion = offsetof(PacketHeader, words);
    if constexpr (kData) {
      return std::array{kSource,
                        kDestination,
                        kLabel,
                        kFlags,
                        kSequence,
                        Field{kUnion + offsetof(DataFields, immediate), 2},
                        Field{kUnion + offsetof(DataFields, unacknowledged_count), 1},
                        Field{kUnion + offsetof(DataFields, stripe_id), 1}};
    } else {
      return std::array{kSource,
                        kDestination,
                        Field{offsetof(PacketHeader, plane_mask), 1},
                        kLabel,
                        kFlags,
                        kSequence,
                        Field{kUnion + offsetof(AckFields, stripe_id), 1},
                        Field{kUnion + offsetof(AckFields, share_divisor), 4},  // And hold_time_ns.
                        Field{kUnion + offsetof(AckFields, marked), 1},
                        Field{kUnion + offsetof(AckFields, corrupt) + 1, 1}};  // last_member.
    }
  }

  // The bits outside `fields`.
  static constexpr Words make_stable_bits(const auto& fields) {
    std::array<std::uint8_t, sizeof(Words)> bytes{};
    bytes.fill(0xff);
    for (const Field field : fields) {
      std::fill_n(&bytes[field.offset], field.size, 0);
    }
    return std::bit_cast<Words>(bytes);
  }

  // Adds kSign times the predictions to `result`. They depend on the fields that `stripe` has when
  // they are read: a reader passes one object twice, so that the packet index is restored first.
  template <bool kData, int kSign>
  [[gnu::always_inline]] void add_predictions(const transport::Stripe& stripe,
                                              transport::Stripe& result) const {
    const transport::PacketHeader& header = stripe.header;
    SPRAY_CHECK(header.destination < model_.scenario.fabric.get_nic_count());
    if constexpr (kData) {
      // The workload derives the key and both addresses from the destination and the immediate.
      transport::DataFields& data = result.header.data;
      data.set_packet_index(data.packet_index + kSign * header.sequence);
      data.key ^= model_.environment.host_schedule.get_first_memory_key(header.destination);
      data.remote_offset ^= workload::get_buffer_address(header.data.immediate);
      result.source_address ^=
          workload::get_source_address(0, header.data.immediate, false) +
          std::uint64_t{header.data.packet_index} * model_.scenario.transport.mtu;
    } else {
      result.header.ack.stripe_sequence += kSign * header.sequence;
    }
  }

  const engine::Model& model_;
  std::array<transport::Stripe, 2> last_residuals_{};  // Control, data.
};

}  // namespace spray::cluster
