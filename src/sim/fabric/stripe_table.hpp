#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/prefetch.hpp"
#include "sim/fabric/packet.hpp"

namespace spray::fabric {

// The headers of the packets that one leaf index holds. Packets keep no reference count: unused
// entries are reclaimed in bulk, by marking the packets that are left and sweeping.
class StripeTable {
 public:
  // `target` is the destination's leaf index for a stripe that leaves this leaf index, and the
  // destination's downlink for one that does not. Invalidates references into the table.
  std::uint32_t add_stripe(const transport::Stripe& stripe, std::uint32_t target) {
    const std::uint32_t index = allocate_entry(target);
    if (free_indices_.size() > kPrefetchDistance) {
      prefetch_line(&entries_[free_indices_.end()[-kPrefetchDistance]]);
    }
    entries_[index].stripe = stripe;
    return index;
  }

  // As add_stripe, for one that is not read soon. Requires finish_streaming afterwards.
  std::uint32_t add_inbound_stripe(const transport::Stripe& stripe, std::uint32_t target) {
    if (!exceeds_cache()) {
      return add_stripe(stripe, target);
    }
    const std::uint32_t index = allocate_entry(target);
    stream_object(entries_[index].stripe, stripe);
    return index;
  }

  [[nodiscard]] const transport::Stripe& get_stripe(std::uint32_t index) const {
    return entries_[index].stripe;
  }
  [[nodiscard]] const std::uint32_t* get_targets() const { return targets_.data(); }
  void set_target(std::uint32_t index, std::uint32_t target) { targets_[index] = target; }
  // Returns a new entry with the same stripe and target.
  [[nodiscard]] std::uint32_t copy_stripe(std::uint32_t index);
  // Whether so many headers are live that new ones will have left the cache before they are read.
  [[nodiscard]] bool exceeds_cache() const { return live_count_ >= 4096; }
  void prefetch_table_pages() const {
    if (exceeds_cache()) {
      prefetch_pages(entries_);
      prefetch_pages(targets_);
      prefetch_pages(free_indices_);
    }
  }
  [[nodiscard]] bool has_attachments() const { return !attachments_.empty(); }
  [[nodiscard]] std::size_t get_capacity() const { return entries_.size(); }

  // Returns the attachment of `packet`, after giving it one, and its own stripe, if it had none.
  Attachment& ensure_attachment(Packet& packet);
  // Creates the attachment of a stripe that has one packet.
  Attachment& add_attachment(std::uint32_t index);
  // Requires PacketFlags::kHasAttachment.
  [[nodiscard]] Attachment& get_attachment(const Packet& packet) {
    return attachments_[packet.stripe];
  }
  [[nodiscard]] std::uint32_t get_flipped_bit(const Packet& packet) const {
    return (packet.flags & PacketFlags::kHasAttachment) != 0
               ? attachments_[packet.stripe].flipped_bit
               : kNoFlippedBit;
  }
  // Returns a copy of `packet` that shares no attachment with it.
  [[nodiscard]] Packet duplicate_packet(const Packet& packet);

  // The order of two packets of one plane with equal keys: by content, never by index.
  [[nodiscard]] bool has_lower_content(const Packet& left, const Packet& right) const;

  // Each window calls begin_sweep_if_due, mark_packets with every packet that stays, and
  // finish_sweep. They sweep only if enough entries were added since the last time to pay for it.
  void begin_sweep_if_due();
  void mark_packets(std::span<const Packet> packets);
  // As mark_packets, for `elements` whose stripes `get_index` returns.
  void mark_elements(const auto& elements, auto get_index) {
    if (is_sweeping()) {
      std::uint8_t* const is_unmarked = is_unmarked_.data();
#pragma GCC unroll 8
      for (const auto& element : elements) {
        is_unmarked[get_index(element)] = 0;
      }
    }
  }
  void finish_sweep();
  [[nodiscard]] bool is_sweeping() const { return !is_unmarked_.empty(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(entries_, targets_, free_indices_, attachments_, live_count_, used_count_,
            added_count_);
  }

 private:
  static constexpr std::size_t kMinGrowth = 32;
  static constexpr std::ptrdiff_t kPrefetchDistance = 16;

  struct alignas(64) Entry {
    transport::Stripe stripe;
  };

  std::uint32_t allocate_entry(std::uint32_t target) {
    if (free_indices_.empty()) [[unlikely]] {
      grow_table();
    }
    const std::uint32_t index = free_indices_.back();
    prefetch_ahead(&free_indices_.back(), -4 * kCacheLineSize);
    free_indices_.pop_back();
    prefetch_ahead(&targets_[index], 8 * kCacheLineSize);
    targets_[index] = target;
    return index;
  }

  void grow_table();

  std::vector<Entry> entries_;
  std::vector<std::uint32_t> targets_;
  std::vector<std::uint32_t> free_indices_;  // Descending, so that entries fill in address order.
  std::vector<Attachment> attachments_;      // By stripe index; empty until a packet needs one.
  std::vector<std::uint8_t> is_unmarked_;    // By stripe index: 0 or 1. Empty outside a sweep.
  std::uint64_t live_count_ = 0;             // After the last sweep.
  std::uint64_t used_count_ = 0;             // After the last window.
  std::uint64_t added_count_ = 0;            // In the last window.
};

}  // namespace spray::fabric
