#include "cluster/batch_codec.hpp"

#include <algorithm>
#include <array>
#include <bit>

namespace spray::cluster {
namespace {

using fabric::Packet;
using transport::Stripe;

constexpr std::size_t kStripeWordCount = sizeof(Stripe) / sizeof(std::uint64_t);
using StripeWords = std::array<std::uint64_t, kStripeWordCount>;
static_assert(kStripeWordCount <= 8 && sizeof(StripeWords) == sizeof(Stripe));

constexpr std::size_t kMaxBatchHeaderSize = 4 * kMaxVarintSize;
constexpr std::size_t kMaxEncodedStripeSize = kMaxVarintSize + 1 + kStripeWordCount * 9;
constexpr std::size_t kMaxEncodedPacketSize = kMaxVarintSize + 8;

// The fields of a packet that differ from the prediction.
struct ChangedFields {
  static constexpr unsigned kPort = 1;
  static constexpr unsigned kPlane = 2;
  static constexpr unsigned kFlags = 4;
  static constexpr unsigned kSalt = 8;
};

// What both ends expect next, from what the batch has held so far.
struct Prediction {
  std::array<StripeWords, 2> stripes{};  // Control class, data class.
  std::array<std::uint8_t, 2> flags{fabric::PacketFlags::kControl, fabric::PacketFlags::kFullSize};
  fabric::OrderKey key = 0;
};

std::uint8_t get_lowest_plane(PlaneMask planes) {
  return static_cast<std::uint8_t>(std::countr_zero(planes));
}

// The signed distance between the times of two keys, modulo 2^48, in zigzag order.
std::uint64_t encode_time_difference(fabric::OrderKey key, fabric::OrderKey previous_key) {
  const std::int64_t difference =
      static_cast<std::int64_t>((key & ~fabric::kSaltMask) - (previous_key & ~fabric::kSaltMask)) >>
      fabric::kSaltBitCount;
  return static_cast<std::uint64_t>(difference << 1 ^ difference >> 63);
}

fabric::OrderKey apply_time_difference(fabric::OrderKey previous_key, std::uint64_t difference) {
  return previous_key + ((difference >> 1 ^ -(difference & 1)) << fabric::kSaltBitCount);
}

void write_salt(fabric::OrderKey key, ByteWriter& writer) {
  static_assert(fabric::kSaltBitCount == 16);
  writer.write_byte(key);
  writer.write_byte(key >> 8);
}

void read_salt(ByteReader& reader, fabric::OrderKey& key) {
  key = (key & ~fabric::kSaltMask) | reader.read_byte();
  key |= fabric::OrderKey{reader.read_byte()} << 8;
}

void encode_stripe(const Stripe& stripe, std::span<const Packet> packets, Prediction& prediction,
                   ByteWriter& writer) {
  const std::size_t class_index = transport::is_data_class(stripe.header) ? 1 : 0;
  writer.write_varint(packets.size() << 1 | class_index);
  const auto words = std::bit_cast<StripeWords>(stripe);
  std::byte* const word_mask_position = writer.get_position();
  writer.write_byte(0);
  unsigned word_mask = 0;
  for (std::size_t index = 0; index < kStripeWordCount; ++index) {
    if (const std::uint64_t difference = words[index] ^ prediction.stripes[class_index][index]) {
      word_mask |= 1U << index;
      writer.write_sparse_word(difference);
    }
  }
  *word_mask_position = static_cast<std::byte>(word_mask);
  prediction.stripes[class_index] = words;
  if (packets.empty()) {
    return;
  }

  write_salt(packets.front().key, writer);
  fabric::OrderKey key =
      (prediction.key & ~fabric::kSaltMask) | (packets.front().key & fabric::kSaltMask);
  PlaneMask planes = stripe.header.plane_mask;
  for (const Packet& packet : packets) {
    const unsigned changes =
        (packet.port != stripe.header.label ? ChangedFields::kPort : 0) |
        (packet.plane != get_lowest_plane(planes) ? ChangedFields::kPlane : 0) |
        (packet.flags != prediction.flags[class_index] ? ChangedFields::kFlags : 0) |
        (((packet.key ^ key) & fabric::kSaltMask) != 0 ? ChangedFields::kSalt : 0);
    writer.write_varint(encode_time_difference(packet.key, key) << 1 | (changes != 0 ? 1 : 0));
    if (changes != 0) {
      writer.write_byte(changes);
      if ((changes & ChangedFields::kPort) != 0) {
        writer.write_varint(packet.port);
      }
      if ((changes & ChangedFields::kPlane) != 0) {
        writer.write_byte(packet.plane);
      }
      if ((changes & ChangedFields::kFlags) != 0) {
        writer.write_byte(packet.flags);
      }
      if ((changes & ChangedFields::kSalt) != 0) {
        write_salt(packet.key, writer);
      }
    }
    key = packet.key;
    planes &= ~PlaneMask{1} << (packet.plane % kMaxPlaneCount);
  }
  prediction.key = key;
}

Stripe decode_stripe(ByteReader& reader, std::uint32_t stripe_index, Prediction& prediction,
                     std::vector<Packet>& packets) {
  const std::uint64_t count_and_class = reader.read_varint();
  const std::size_t class_index = count_and_class & 1;
  const std::uint64_t packet_count = count_and_class >> 1;
  StripeWords& words = prediction.stripes[class_index];
  for (unsigned word_mask = reader.read_byte(); word_mask != 0; word_mask &= word_mask - 1) {
    words.at(std::countr_zero(word_mask)) ^= reader.read_sparse_word();
  }
  const auto stripe = std::bit_cast<Stripe>(words);
  if (packet_count == 0) {
    return stripe;
  }

  fabric::OrderKey key = prediction.key;
  read_salt(reader, key);
  PlaneMask planes = stripe.header.plane_mask;
  for (std::uint64_t index = 0; index < packet_count; ++index) {
    const std::uint64_t value = reader.read_varint();
    key = apply_time_difference(key, value >> 1);
    std::uint16_t port = stripe.header.label;
    std::uint8_t plane = get_lowest_plane(planes);
    std::uint8_t flags = prediction.flags[class_index];
    if ((value & 1) != 0) {
      const unsigned changes = reader.read_byte();
      if ((changes & ChangedFields::kPort) != 0) {
        port = static_cast<std::uint16_t>(reader.read_varint());
      }
      if ((changes & ChangedFields::kPlane) != 0) {
        plane = reader.read_byte();
      }
      if ((changes & ChangedFields::kFlags) != 0) {
        flags = reader.read_byte();
      }
      if ((changes & ChangedFields::kSalt) != 0) {
        read_salt(reader, key);
      }
    }
    packets.push_back(
        {.key = key, .stripe = stripe_index, .plane = plane, .flags = flags, .port = port});
    planes &= ~PlaneMask{1} << (plane % kMaxPlaneCount);
  }
  prediction.key = key;
  return stripe;
}

// Writes `elements` as ArchiveWriter writes a vector.
template <typename Element>
void append_elements(std::span<Element> elements, ArchiveWriter& archive) {
  std::uint64_t count = elements.size();
  archive(count);
  for (Element& element : elements) {
    archive(const_cast<std::remove_const_t<Element>&>(element));  // NOLINT(*-const-cast)
  }
}

}  // namespace

ByteSpan BatchEncoder::encode_batch(const engine::Batch& batch) {
  const std::size_t max_size = kMaxBatchHeaderSize + batch.stripes.size() * kMaxEncodedStripeSize +
                               batch.packets.size() * kMaxEncodedPacketSize;
  output_.resize(std::max(output_.size(), max_size));
  const bool has_extras =
      !batch.attachments.empty() || !batch.loss_notices.empty() || !batch.messages.empty();
  ByteWriter writer(output_.data());
  writer.write_varint(batch.source_leaf);
  writer.write_varint(batch.destination_leaf);
  writer.write_varint(batch.stripes.size() << 1 | (has_extras ? 1 : 0));
  Prediction prediction;
  auto first_packet = batch.packets.begin();
  for (std::uint32_t index = 0; index < batch.stripes.size(); ++index) {
    const auto end_packet =
        std::find_if(first_packet, batch.packets.end(),
                     [index](const Packet& packet) { return packet.stripe != index; });
    encode_stripe(batch.stripes[index], {first_packet, end_packet}, prediction, writer);
    first_packet = end_packet;
  }
  SPRAY_CHECK(first_packet == batch.packets.end());
  const auto size = static_cast<std::size_t>(writer.get_position() - output_.data());
  if (!has_extras) {
    return ByteSpan(output_).first(size);
  }
  output_.resize(size);
  ArchiveWriter archive(output_);
  append_elements(batch.attachments, archive);
  append_elements(batch.loss_notices, archive);
  append_elements(batch.messages, archive);
  return output_;
}

std::span<const engine::Batch> BatchDecoder::decode_batches(std::span<const ByteSpan> parcels) {
  batches_.clear();
  extents_.clear();
  stripes_.clear();
  packets_.clear();
  extras_.clear();
  for (const ByteSpan parcel : parcels) {
    for (ByteReader reader(parcel); reader.get_remaining_size() != 0;) {
      decode_batch(reader);
    }
  }
  // The vectors no longer move.
  std::span<const Stripe> stripes = stripes_;
  std::span<const Packet> packets = packets_;
  for (std::size_t index = 0; index < batches_.size(); ++index) {
    engine::Batch& batch = batches_[index];
    batch.stripes = stripes.first(extents_[index].stripe_count);
    batch.packets = packets.first(extents_[index].packet_count);
    stripes = stripes.subspan(batch.stripes.size());
    packets = packets.subspan(batch.packets.size());
    validate_batch(batch);
  }
  return batches_;
}

void BatchDecoder::decode_batch(ByteReader& reader) {
  engine::Batch& batch = batches_.emplace_back();
  batch.source_leaf = static_cast<std::uint32_t>(reader.read_varint());
  batch.destination_leaf = static_cast<std::uint32_t>(reader.read_varint());
  const std::uint64_t count_and_flag = reader.read_varint();
  const std::uint64_t stripe_count = count_and_flag >> 1;
  const std::size_t first_packet = packets_.size();
  Prediction prediction;
  for (std::uint64_t index = 0; index < stripe_count; ++index) {
    stripes_.push_back(
        decode_stripe(reader, static_cast<std::uint32_t>(index), prediction, packets_));
  }
  extents_.push_back({stripe_count, packets_.size() - first_packet});
  if ((count_and_flag & 1) != 0) {
    const ByteSpan remainder = reader.read_bytes(reader.get_remaining_size());
    ArchiveReader archive(remainder);
    Extras& extras = extras_.emplace_back();
    archive(extras.attachments, extras.loss_notices, extras.messages);
    reader = ByteReader(remainder.last(archive.get_remaining_size()));
    batch.attachments = extras.attachments;
    batch.loss_notices = extras.loss_notices;
    batch.messages = extras.messages;
  }
}

void BatchDecoder::validate_header(const transport::PacketHeader& header,
                                   const engine::Batch& batch) const {
  const std::uint32_t nic_count = scenario_.fabric.get_nic_count();
  SPRAY_CHECK(header.source < nic_count && header.destination < nic_count);
  SPRAY_CHECK(topology_.get_location(header.destination).leaf == batch.destination_leaf);
}

void BatchDecoder::validate_batch(const engine::Batch& batch) const {
  SPRAY_CHECK(std::max(batch.source_leaf, batch.destination_leaf) < topology_.get_leaf_count());
  for (const Stripe& stripe : batch.stripes) {
    validate_header(stripe.header, batch);
  }
  std::size_t attached_count = 0;
  for (const Packet& packet : batch.packets) {
    SPRAY_CHECK(packet.port < scenario_.fabric.spine_count &&
                packet.plane < scenario_.fabric.plane_count);
    attached_count += (packet.flags & fabric::PacketFlags::kHasAttachment) != 0 ? 1 : 0;
  }
  SPRAY_CHECK(attached_count == batch.attachments.size());
  for (const fabric::Attachment& attachment : batch.attachments) {
    SPRAY_CHECK(attachment.stripe < batch.stripes.size() &&
                attachment.payload.get_bytes().size() <= scenario_.transport.mtu);
  }
  for (const fabric::LossNotice& notice : batch.loss_notices) {
    validate_header(notice.header, batch);
    SPRAY_CHECK(notice.fault_index < scenario_.faults.size() &&
                notice.member_index < transport::kMaxStripeSize);
  }
}

}  // namespace spray::cluster
