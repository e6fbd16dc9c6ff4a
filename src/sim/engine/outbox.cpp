#include "sim/engine/outbox.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/prefetch.hpp"
#include "sim/fabric/lane.hpp"

namespace spray::engine {

using fabric::Packet;

namespace {

constexpr std::ptrdiff_t kPrefetchDistance = 16;
// With fewer packets than this share of the table's entries, a scan of the table costs too much.
constexpr std::size_t kEntriesPerSparsePacket = 4;

// GCC would assemble a modified Packet on the stack.
using PacketVector [[gnu::vector_size(sizeof(Packet)), gnu::may_alias]] = std::uint32_t;

template <typename Storage, typename Element>
void store_elements(std::span<Batch> batches, std::span<Element> Batch::*elements,
                    Storage& storage) {
  std::size_t count = 0;
  for (const Batch& batch : batches) {
    count += (batch.*elements).size();
  }
  storage.resize(count);
  auto position = storage.begin();
  for (Batch& batch : batches) {
    const auto start = std::exchange(position, std::ranges::move(batch.*elements, position).out);
    batch.*elements = {start, position};
  }
}

// Discards the contents of `buffer`, a part of `outbox`. The bursts of stripes and of messages at a
// step's end come in different windows, so a leaf frees what one no longer needs for the other.
template <typename Element>
void resize_output(fabric::Buffer<Element>& buffer, std::size_t count, const Outbox& outbox) {
  constexpr std::size_t kMaxSurplusSize = std::size_t{128} << 10;
  const auto capacity = static_cast<std::size_t>(buffer.get_limit() - buffer.begin());
  if (count > capacity ||
      (!outbox.is_transient && capacity > count + count / 3 + kMaxSurplusSize / sizeof(Element))) {
    buffer.release_storage();
  }
  buffer.resize(count);
}

}  // namespace

void Outbox::store_batches(std::span<Batch> batches) {
  store_elements(batches, &Batch::stripes, stripes);
  store_elements(batches, &Batch::packets, packets);
  store_elements(batches, &Batch::attachments, attachments);
  store_elements(batches, &Batch::loss_notices, loss_notices);
  store_elements(batches, &Batch::messages, messages);
}

void BatchBuilder::add_packets(fabric::Buffer<Packet>& packets,
                               const fabric::StripeTable& stripes) {
  if (packets.empty()) {
    return;
  }
  stripe_uses_.resize(std::max(stripe_uses_.size(), stripes.get_capacity()));
  StripeUse* const uses = stripe_uses_.data();
  inputs_.push_back(&packets);
  packet_count_ += packets.size();
  fabric::visit_packets(packets, [=](const Packet& packet) { ++uses[packet.stripe].packet; });
  if (stripes.has_attachments()) [[unlikely]] {
    for (const Packet& packet : packets) {
      if ((packet.flags & fabric::PacketFlags::kHasAttachment) != 0) {
        attached_packets_.push_back(packet);
      }
    }
  }
}

void BatchBuilder::list_used_stripes(std::size_t table_size) {
  std::uint32_t* used_stripe = used_stripes_.reserve_tail(packet_count_ + 1);
  StripeUse* const uses = stripe_uses_.data();
  if (packet_count_ * kEntriesPerSparsePacket >= table_size) {
    const auto end = static_cast<std::uint32_t>(std::min(table_size, stripe_uses_.size()));
#pragma GCC unroll 4
    for (std::uint32_t stripe = 0; stripe < end; ++stripe) {
      *used_stripe = stripe;
      used_stripe += uses[stripe].packet != 0 ? 1 : 0;
    }
  } else {
    for (const fabric::Buffer<Packet>* packets : inputs_) {
      for (const Packet& packet : *packets) {
        *used_stripe = packet.stripe;
        used_stripe += std::exchange(uses[packet.stripe].batch_index, 1) == 0 ? 1 : 0;
      }
    }
  }
  used_stripes_.set_end(used_stripe);
}

std::span<const Batch> BatchBuilder::build_batches(fabric::LeafLinks& links,
                                                   std::span<const nic::LeafMessage> messages,
                                                   Outbox& outbox,
                                                   const OutboxAllocator& allocate) {
  batches_.clear();
  if (inputs_.empty() && links.losses.empty() && messages.empty()) {
    return batches_;
  }
  const auto get_destination_leaf = [&](const fabric::LossEvent& loss) {
    return links.network->topology.get_location(loss.notice.header.destination).leaf;
  };
  used_destination_words_.assign(destinations_.size() / 64 + 1, 0);
  list_used_stripes(links.stripes.get_capacity());
  count_stripes(links.stripes);
  for (const fabric::LossEvent& loss : links.losses) {
    ++touch_destination(get_destination_leaf(loss)).loss_notice;
  }
  for (const nic::LeafMessage& message : messages) {
    ++touch_destination(message.leaf).message;
  }

  allocate_output(outbox, allocate);
  outbox.attachments.resize(attached_packets_.size());
  outbox.loss_notices.resize(links.losses.size());
  resize_output(outbox.messages, messages.size(), outbox);
  lay_out_batches(links.leaf, outbox);

  copy_stripes(links.stripes, outbox);
  copy_packets(links.stripes, outbox);
  finish_streaming();
  for (const fabric::LossEvent& loss : links.losses) {
    outbox.loss_notices[destinations_[get_destination_leaf(loss)].loss_notice++] = loss.notice;
  }
  for (const nic::LeafMessage& message : messages) {
    outbox.messages[destinations_[message.leaf].message++] = message;
  }
  for (const Batch& batch : batches_) {
    destinations_[batch.destination_leaf] = {};
  }
  return batches_;
}

BatchBuilder::Destination& BatchBuilder::touch_destination(std::uint32_t leaf) {
  used_destination_words_[leaf / 64] |= std::uint64_t{1} << leaf % 64;
  return destinations_[leaf];
}

void BatchBuilder::count_stripes(const fabric::StripeTable& stripes) {
  const StripeUse* const uses = stripe_uses_.data();
  const std::uint32_t* const targets = stripes.get_targets();
  for (const std::uint32_t stripe : used_stripes_) {
    prefetch_ahead(&targets[stripe]);
    Destination& destination = touch_destination(targets[stripe]);
    ++destination.stripe;
    destination.packet += uses[stripe].packet;
  }
  for (const Packet& packet : attached_packets_) {
    ++destinations_[targets[packet.stripe]].attachment;
  }
}

void BatchBuilder::allocate_output(Outbox& outbox, const OutboxAllocator& allocate) {
  const std::size_t stripe_count = used_stripes_.size();
  const std::size_t packet_count = std::exchange(packet_count_, 0);
  const std::size_t stripes_size = stripe_count * sizeof(transport::Stripe);
  if (std::byte* const memory =
          allocate ? allocate(stripes_size + packet_count * sizeof(Packet)) : nullptr) {
    output_stripes_ = {reinterpret_cast<transport::Stripe*>(memory), stripe_count};
    output_packets_ = {reinterpret_cast<Packet*>(memory + stripes_size), packet_count};
    return;
  }
  resize_output(outbox.stripes, stripe_count, outbox);
  resize_output(outbox.packets, packet_count, outbox);
  output_stripes_ = outbox.stripes;
  output_packets_ = outbox.packets;
}

void BatchBuilder::lay_out_batches(std::uint32_t source_leaf, Outbox& outbox) {
  Destination offsets;
  for (std::size_t word_index = 0; word_index < used_destination_words_.size(); ++word_index) {
    for (std::uint64_t word = used_destination_words_[word_index]; word != 0; word &= word - 1) {
      const auto leaf = static_cast<std::uint32_t>(64 * word_index + std::countr_zero(word));
      const Destination sizes = std::exchange(destinations_[leaf], offsets);
      batches_.push_back(
          {.source_leaf = source_leaf,
           .destination_leaf = leaf,
           .stripes = {output_stripes_.data() + offsets.stripe, sizes.stripe},
           .packets = {output_packets_.data() + offsets.packet, sizes.packet},
           .attachments = {outbox.attachments.data() + offsets.attachment, sizes.attachment},
           .loss_notices = {outbox.loss_notices.begin() + offsets.loss_notice, sizes.loss_notice},
           .messages = {outbox.messages.begin() + offsets.message, sizes.message}});
      offsets.stripe += sizes.stripe;
      offsets.packet += sizes.packet;
      offsets.attachment += sizes.attachment;
      offsets.loss_notice += sizes.loss_notice;
      offsets.message += sizes.message;
      offsets.first_stripe = offsets.stripe;
    }
  }
}

void BatchBuilder::copy_stripes(const fabric::StripeTable& stripes, Outbox& outbox) {
  StripeUse* const uses = stripe_uses_.data();
  const std::uint32_t* const targets = stripes.get_targets();
  const bool is_streamed = stripes.exceeds_cache() && !outbox.is_transient;
  stripes.prefetch_table_pages();
  prefetch_pages(output_stripes_);
  prefetch_pages(output_packets_);
  for (const std::uint32_t& stripe : used_stripes_) {
    prefetch_line(&stripes.get_stripe(
        *std::min(&stripe + kPrefetchDistance, &std::as_const(used_stripes_).end()[-1])));
    Destination& destination = destinations_[targets[stripe]];
    const std::uint32_t packet_count = uses[stripe].packet;
    uses[stripe] = {.packet = destination.packet,
                    .batch_index = destination.stripe - destination.first_stripe};
    // For copy_packets.
    prefetch_line<CacheLevel::kL2>(&output_packets_[destination.packet]);
    destination.packet += packet_count;
    prefetch_line<CacheLevel::kL2>(&output_packets_[destination.packet - 1]);
    if (transport::Stripe& copy = output_stripes_[destination.stripe++]; is_streamed) {
      stream_object(copy, stripes.get_stripe(stripe));
    } else {
      copy = stripes.get_stripe(stripe);
    }
  }
}

void BatchBuilder::copy_packets(fabric::StripeTable& stripes, Outbox& outbox) {
  StripeUse* const uses = stripe_uses_.data();
  const std::uint32_t* const targets = stripes.get_targets();
  for (fabric::Buffer<Packet>* packets : inputs_) {
    prefetch_pages(*packets);
    fabric::visit_packets(*packets, [uses, output = output_packets_.data()](const Packet& packet) {
      StripeUse& use = uses[packet.stripe];
      auto words = std::bit_cast<PacketVector>(packet);
      words[offsetof(Packet, stripe) / sizeof(packet.stripe)] = use.batch_index;
      Packet* const copy = &output[use.packet++];
      // Stores load their lines one after another, in program order; prefetches overlap.
      prefetch_line(copy);
      *reinterpret_cast<PacketVector*>(copy) = words;
    });
    packets->clear();
  }
  for (const Packet& packet : attached_packets_) {
    fabric::Attachment& attachment =
        outbox.attachments[destinations_[targets[packet.stripe]].attachment++];
    attachment = std::move(stripes.get_attachment(packet));
    attachment.stripe = uses[packet.stripe].batch_index;
  }
  for (const std::uint32_t stripe : used_stripes_) {
    uses[stripe] = {};
  }
  inputs_.clear();
  used_stripes_.clear();
  attached_packets_.clear();
}

}  // namespace spray::engine
