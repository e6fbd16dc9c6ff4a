#include "cluster/exchange/batch_codec.hpp"

#include <algorithm>
#include <utility>

#include "cluster/exchange/stripe_format.hpp"

namespace spray::cluster {
namespace {

using fabric::Packet;
using transport::Stripe;

constexpr std::size_t kMaxBatchHeaderSize = 48;
constexpr unsigned kLeafOrder = 9;
constexpr unsigned kCountOrder = 4;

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

ByteSpan BatchEncoder::encode_batch(const engine::Model& model, const engine::Batch& batch) {
  const std::size_t max_size =
      kMaxBatchHeaderSize + batch.stripes.size() * StripeFormat::kMaxStripeSize +
      batch.packets.size() * StripeFormat::kMaxPacketSize + 2 * batch.messages.size_bytes();
  output_.resize(std::max(output_.size(), max_size));
  const bool has_extras = !batch.attachments.empty() || !batch.loss_notices.empty();
  BitWriter writer(output_.data());
  writer.transfer_number(batch.source_leaf, kLeafOrder);
  writer.transfer_number(batch.destination_leaf, kLeafOrder);
  writer.transfer_number(batch.stripes.size(), kCountOrder);
  writer.transfer_flag(has_extras);
  StripeFormat format(model, batch.source_leaf, batch.destination_leaf);
  auto first_packet = batch.packets.begin();
  for (std::uint32_t index = 0; index < batch.stripes.size(); ++index) {
    prefetch_ahead(&batch.stripes[index]);
    prefetch_ahead(std::to_address(first_packet));
    const auto end_packet =
        std::find_if(first_packet, batch.packets.end(),
                     [index](const Packet& packet) { return packet.stripe != index; });
    format.transfer_stripe(writer, batch.stripes[index]);
    format.transfer_packets(writer, batch.stripes[index].header, {first_packet, end_packet},
                            [](const Packet&) {});
    first_packet = end_packet;
  }
  SPRAY_CHECK(first_packet == batch.packets.end());
  writer.transfer_rare_number(batch.messages.size(), kCountOrder);
  nic::LeafMessage last_message;
  for (const nic::LeafMessage& message : batch.messages) {
    writer.transfer_correction(message, last_message);
  }
  const auto size = static_cast<std::size_t>(writer.get_end() - output_.data());
  if (!has_extras) {
    return ByteSpan(output_).first(size);
  }
  output_.resize(size);
  ArchiveWriter archive(output_);
  append_elements(batch.attachments, archive);
  append_elements(batch.loss_notices, archive);
  return output_;
}

std::span<const engine::Batch> BatchDecoder::decode_batches(std::span<const ByteSpan> parcels) {
  batches_.clear();
  stripes_.clear();
  packets_.clear();
  messages_.clear();
  extras_.clear();
  for (ByteSpan parcel : parcels) {
    while (!parcel.empty()) {
      parcel = decode_batch(parcel);
      validate_batch(batches_.back());  // While it is in the cache.
    }
  }
  // The buffers no longer move.
  std::span<const Stripe> stripes = stripes_;
  std::span<const Packet> packets = packets_;
  std::span<const nic::LeafMessage> messages = messages_;
  const auto take_elements = [](auto& elements, std::size_t count) {
    return std::exchange(elements, elements.subspan(count)).first(count);
  };
  for (engine::Batch& batch : batches_) {
    batch.stripes = take_elements(stripes, batch.stripes.size());
    batch.packets = take_elements(packets, batch.packets.size());
    batch.messages = take_elements(messages, batch.messages.size());
  }
  return batches_;
}

ByteSpan BatchDecoder::decode_batch(ByteSpan input) {
  BitReader reader(input);
  engine::Batch& batch = batches_.emplace_back();
  batch.source_leaf = static_cast<std::uint32_t>(reader.transfer_number(0, kLeafOrder));
  batch.destination_leaf = static_cast<std::uint32_t>(reader.transfer_number(0, kLeafOrder));
  const std::uint64_t stripe_count = reader.transfer_number(0, kCountOrder);
  const bool has_extras = reader.transfer_flag(false);
  const std::size_t first_packet = packets_.size();
  StripeFormat format(model_, batch.source_leaf, batch.destination_leaf);
  for (std::uint64_t index = 0; index < stripe_count; ++index) {
    const Stripe& stripe = format.transfer_stripe(reader, {});
    stripes_.push_back(stripe);
    format.transfer_packets(reader, stripe.header, {}, [&](const Packet& packet) {
      Packet& copy = packets_.append_element();
      copy.key = packet.key;
      copy.stripe = static_cast<std::uint32_t>(index);
      copy.plane = packet.plane;
      copy.flags = packet.flags;
      copy.port = packet.port;
    });
  }
  batch.stripes = std::span(stripes_).last(stripe_count);
  batch.packets = std::span(packets_).subspan(first_packet);
  const std::uint64_t message_count = reader.transfer_rare_number(0, kCountOrder);
  nic::LeafMessage message;
  for (std::uint64_t index = 0; index < message_count; ++index) {
    reader.transfer_correction({}, message);
    messages_.push_back(message);
  }
  batch.messages = std::span(messages_).last(message_count);
  const ByteSpan remainder = reader.get_remainder();
  if (!has_extras) {
    return remainder;
  }
  ArchiveReader archive(remainder);
  Extras& extras = extras_.emplace_back();
  archive(extras.attachments, extras.loss_notices);
  batch.attachments = extras.attachments;
  batch.loss_notices = extras.loss_notices;
  return remainder.last(archive.get_remaining_size());
}

void BatchDecoder::validate_header(const transport::PacketHeader& header,
                                   const engine::Batch& batch) const {
  const std::uint32_t nic_count = model_.scenario.fabric.get_nic_count();
  SPRAY_CHECK(header.source < nic_count && header.destination < nic_count);
  SPRAY_CHECK(model_.network.locate_nic(header.destination).leaf == batch.destination_leaf);
}

void BatchDecoder::validate_batch(const engine::Batch& batch) const {
  SPRAY_CHECK(std::max(batch.source_leaf, batch.destination_leaf) <
              model_.topology.get_leaf_count());
  for (const Stripe& stripe : batch.stripes) {
    validate_header(stripe.header, batch);
  }
  std::size_t attached_count = 0;
  for (const Packet& packet : batch.packets) {
    SPRAY_CHECK(packet.port < model_.scenario.fabric.spine_count &&
                packet.plane < model_.scenario.fabric.plane_count);
    attached_count += (packet.flags & fabric::PacketFlags::kHasAttachment) != 0 ? 1 : 0;
  }
  SPRAY_CHECK(attached_count == batch.attachments.size());
  for (const fabric::Attachment& attachment : batch.attachments) {
    SPRAY_CHECK(attachment.stripe < batch.stripes.size() &&
                attachment.payload.get_bytes().size() <= model_.scenario.transport.mtu);
  }
  for (const fabric::LossNotice& notice : batch.loss_notices) {
    validate_header(notice.header, batch);
    SPRAY_CHECK(notice.fault_index < model_.scenario.faults.size() &&
                notice.member_index < transport::kMaxStripeSize);
  }
}

}  // namespace spray::cluster
