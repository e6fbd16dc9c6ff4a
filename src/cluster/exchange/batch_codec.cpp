#include "cluster/exchange/batch_codec.hpp"

#include <algorithm>
#include <utility>

#include "cluster/exchange/stripe_format.hpp"

namespace spray::cluster {
namespace {

using fabric::Packet;
using transport::Stripe;

constexpr std::size_t kMaxBatchHeaderSize = 96;
constexpr unsigned kLeafOrder = 9;
constexpr unsigned kCountOrder = 4;
constexpr unsigned kOffsetOrder = 24;

// Writes `elements` as ArchiveWriter writes a vector.
template <typename Element>
void append_elements(std::span<Element> elements, ArchiveWriter& archive) {
  std::uint64_t count = elements.size();
  archive(count);
  for (Element& element : elements) {
    archive(const_cast<std::remove_const_t<Element>&>(element));  // NOLINT(*-const-cast)
  }
}

bool is_in_memory(const engine::Batch& batch, ByteSpan memory) {
  return !batch.stripes.empty() && reinterpret_cast<std::uintptr_t>(batch.stripes.data()) -
                                           reinterpret_cast<std::uintptr_t>(memory.data()) <
                                       memory.size();
}

template <typename Element>
void write_reference(BitWriter& writer, std::span<const Element> elements, ByteSpan memory) {
  writer.transfer_number((std::as_bytes(elements).data() - memory.data()) / sizeof(Element),
                         kOffsetOrder);
}

template <typename Element>
std::span<const Element> read_reference(BitReader& reader, std::uint64_t count, ByteSpan memory) {
  const std::span elements(reinterpret_cast<const Element*>(memory.data()),
                           memory.size() / sizeof(Element));
  const std::uint64_t index = reader.transfer_number(0, kOffsetOrder);
  SPRAY_CHECK(count != 0 && index <= elements.size() && count <= elements.size() - index);
  return elements.subspan(index, count);
}

[[gnu::always_inline]] inline void encode_stripes(const engine::Model& model,
                                                  const engine::Batch& batch, BitWriter& writer) {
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
}

}  // namespace

ByteSpan BatchEncoder::encode_batch(const engine::Model& model, const engine::Batch& batch,
                                    ByteSpan shared_memory) {
  const bool is_shared = is_in_memory(batch, shared_memory);
  const std::size_t max_size =
      kMaxBatchHeaderSize + 2 * batch.messages.size_bytes() +
      (is_shared ? 0
                 : batch.stripes.size() * StripeFormat::kMaxStripeSize +
                       batch.packets.size() * StripeFormat::kMaxPacketSize);
  const std::size_t offset = output_.size();
  const bool has_extras = !batch.attachments.empty() || !batch.loss_notices.empty();
  BitWriter writer(output_.reserve_tail(max_size));
  writer.transfer_number(batch.source_leaf, kLeafOrder);
  writer.transfer_number(batch.stripes.size(), kCountOrder);
  writer.transfer_flag(has_extras);
  writer.transfer_flag(is_shared);
  if (is_shared) {
    write_reference(writer, batch.stripes, shared_memory);
    writer.transfer_number(batch.packets.size(), kCountOrder);
    write_reference(writer, batch.packets, shared_memory);
  } else {
    encode_stripes(model, batch, writer);
  }
  writer.transfer_rare_number(batch.messages.size(), kCountOrder);
  nic::LeafMessage last_message;
  for (const nic::LeafMessage& message : batch.messages) {
    writer.transfer_correction(message, last_message);
  }
  output_.set_end(writer.get_end());
  if (has_extras) {
    ArchiveWriter archive([this](ByteSpan bytes) { output_.append(bytes); });
    append_elements(batch.attachments, archive);
    append_elements(batch.loss_notices, archive);
  }
  return get_output().subspan(offset);
}

std::span<const engine::Batch* const> BatchDecoder::decode_batches(
    std::uint32_t destination_leaf, std::span<const ByteSpan> inputs) {
  batches_.assign(inputs.size(), {});
  results_.clear();
  private_batches_.clear();
  stripes_.clear();
  packets_.clear();
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    batches_[index].destination_leaf = destination_leaf;
    results_.push_back(&decode_batch(inputs[index], batches_[index]));
    if (!is_in_memory(*results_.back(), shared_memory_)) {
      validate_batch(*results_.back());
      private_batches_.push_back(results_.back());
    }
  }
  // The buffers no longer move.
  std::span<const Stripe> stripes = stripes_;
  std::span<const Packet> packets = packets_;
  const auto take_elements = [](auto& elements, std::size_t count) {
    return std::exchange(elements, elements.subspan(count)).first(count);
  };
  for (engine::Batch* batch : private_batches_) {
    batch->stripes = take_elements(stripes, batch->stripes.size());
    batch->packets = take_elements(packets, batch->packets.size());
  }
  return results_;
}

[[gnu::always_inline]] inline void BatchDecoder::decode_stripes(BitReader& reader,
                                                                std::uint64_t stripe_count,
                                                                engine::Batch& batch) {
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
}

engine::Batch& BatchDecoder::decode_batch(ByteSpan input, engine::Batch& batch) {
  BitReader reader(input);
  batch.source_leaf = static_cast<std::uint32_t>(reader.transfer_number(0, kLeafOrder));
  const std::uint64_t stripe_count = reader.transfer_number(0, kCountOrder);
  const bool has_extras = reader.transfer_flag(false);
  if (reader.transfer_flag(false)) {
    batch.stripes = read_reference<Stripe>(reader, stripe_count, shared_memory_);
    const std::uint64_t packet_count = reader.transfer_number(0, kCountOrder);
    batch.packets = read_reference<Packet>(reader, packet_count, shared_memory_);
  } else {
    decode_stripes(reader, stripe_count, batch);
  }
  const std::uint64_t message_count = reader.transfer_rare_number(0, kCountOrder);
  if (message_count == 0 && !has_extras) [[likely]] {
    SPRAY_CHECK(reader.get_remainder().empty());
    return batch;
  }
  ExtendedBatch& extended = extended_batches_.emplace_back();
  nic::LeafMessage message;
  for (std::uint64_t index = 0; index < message_count; ++index) {
    reader.transfer_correction({}, message);
    extended.messages.push_back(message);
  }
  if (has_extras) {
    deserialize_values(reader.get_remainder(), extended.attachments, extended.loss_notices);
  } else {
    SPRAY_CHECK(reader.get_remainder().empty());
  }
  batch.messages = extended.messages;
  batch.attachments = extended.attachments;
  batch.loss_notices = extended.loss_notices;
  return extended.batch = batch;
}

void BatchDecoder::validate_header(const transport::PacketHeader& header,
                                   const engine::Batch& batch) const {
  const std::uint32_t nic_count = model_.scenario.fabric.get_nic_count();
  SPRAY_CHECK(header.source < nic_count && header.destination < nic_count);
  SPRAY_CHECK(model_.network.locate_nic(header.destination).leaf == batch.destination_leaf ||
              model_.scenario.fabric.has_pods());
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
