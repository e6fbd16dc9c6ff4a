#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sim/engine/round.hpp"
#include "sim/fabric/buffer.hpp"
#include "sim/fabric/leaf_links.hpp"

namespace spray::engine {

// The storage of the batches that one leaf emits in one round, grouped by destination.
struct Outbox {
  bool is_transient = false;  // Its thread reads it at once, so it should stay in the cache.
  fabric::Buffer<transport::Stripe> stripes{};
  fabric::Buffer<fabric::Packet> packets{};
  std::vector<fabric::Attachment> attachments{};
  fabric::Buffer<fabric::LossNotice> loss_notices{};
  fabric::Buffer<nic::LeafMessage> messages{};

  // Overwrites the storage with the data of `batches`, and makes them refer to it.
  void store_batches(std::span<Batch> batches);

  void release_storage() {
    stripes.release_storage();
    packets.release_storage();
    messages.release_storage();
  }
};

// Groups what a leaf emits by destination, and a batch's packets by stripe. The cost follows the
// input, not the number of leaves. One builder serves all the leaves of a thread.
class BatchBuilder {
 public:
  explicit BatchBuilder(std::uint32_t leaf_count) : destinations_(leaf_count) {}

  // Queues what add_packets will touch.
  void queue_state(PrefetchQueue& queue) const { queue.add_elements(stripe_uses_); }

  // Counts `packets` while they are in the cache. The next build_batches takes them and clears
  // them.
  void add_packets(fabric::Buffer<fabric::Packet>& packets, const fabric::StripeTable& stripes);

  // Overwrites `outbox` with the added packets, the losses of `links` and `messages`. Returns the
  // batches in ascending order of destination; the span is valid until the next call. The stripes
  // and packets go to the memory of `allocate` instead, if it has any.
  std::span<const Batch> build_batches(fabric::LeafLinks& links,
                                       std::span<const nic::LeafMessage> messages, Outbox& outbox,
                                       const OutboxAllocator& allocate = {});

 private:
  // First the sizes of a destination's spans, then where their next elements go.
  struct Destination {
    std::uint32_t stripe = 0;
    std::uint32_t packet = 0;
    std::uint32_t attachment = 0;
    std::uint32_t loss_notice = 0;
    std::uint32_t message = 0;
    std::uint32_t first_stripe = 0;
  };

  struct StripeUse {
    std::uint32_t packet;       // First the packet count, then where the next one goes.
    std::uint32_t batch_index;  // Of the stripe in its batch.
  };

  Destination& touch_destination(std::uint32_t leaf);
  void list_used_stripes(std::size_t table_size);
  void count_stripes(const fabric::StripeTable& stripes);
  void allocate_output(Outbox& outbox, const OutboxAllocator& allocate);
  void lay_out_batches(std::uint32_t source_leaf, Outbox& outbox);
  void copy_stripes(const fabric::StripeTable& stripes, Outbox& outbox);
  void copy_packets(fabric::StripeTable& stripes, Outbox& outbox);

  std::vector<fabric::Buffer<fabric::Packet>*> inputs_;
  std::size_t packet_count_ = 0;
  std::vector<Destination> destinations_;  // By leaf; all zero between calls.
  std::vector<std::uint64_t> used_destination_words_;
  std::vector<StripeUse> stripe_uses_;  // By index in the leaf's StripeTable; zero between calls.
  fabric::Buffer<std::uint32_t> used_stripes_;
  fabric::Buffer<fabric::Packet> attached_packets_;
  std::span<transport::Stripe> output_stripes_;
  std::span<fabric::Packet> output_packets_;
  std::vector<Batch> batches_;
};

}  // namespace spray::engine
