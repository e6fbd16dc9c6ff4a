#include "sim/fabric/stripe_table.hpp"

#include <cstring>
#include <utility>

#include "sim/fabric/lane.hpp"

namespace spray::fabric {

void StripeTable::grow_table() {
  const std::size_t old_size = entries_.size();
  const std::size_t new_size = old_size + old_size / 8 + kMinGrowth;
  entries_.reserve(new_size);
  entries_.resize(new_size);
  targets_.resize(new_size);
  is_unmarked_.resize(is_sweeping() ? new_size : 0, 1);
  for (std::size_t index = new_size; index > old_size; --index) {
    free_indices_.push_back(static_cast<std::uint32_t>(index - 1));
  }
}

std::uint32_t StripeTable::copy_stripe(std::uint32_t index) {
  const transport::Stripe stripe = get_stripe(index);
  return add_stripe(stripe, targets_[index]);
}

Attachment& StripeTable::add_attachment(std::uint32_t index) {
  if (index >= attachments_.size()) {
    attachments_.resize(entries_.size());
  }
  return attachments_[index] = Attachment{};
}

Attachment& StripeTable::ensure_attachment(Packet& packet) {
  if ((packet.flags & PacketFlags::kHasAttachment) != 0) {
    return get_attachment(packet);
  }
  packet.stripe = copy_stripe(packet.stripe);
  packet.flags |= PacketFlags::kHasAttachment;
  return add_attachment(packet.stripe);
}

Packet StripeTable::duplicate_packet(const Packet& packet) {
  Packet copy = packet;
  if ((packet.flags & PacketFlags::kHasAttachment) != 0) {
    copy.stripe = copy_stripe(packet.stripe);
    Attachment& attachment = add_attachment(copy.stripe);
    attachment = get_attachment(packet);
  }
  return copy;
}

bool StripeTable::has_lower_content(const Packet& left, const Packet& right) const {
  const int header_order =
      // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison): a header has no undefined byte.
      std::memcmp(&get_stripe(left.stripe).header, &get_stripe(right.stripe).header,
                  sizeof(transport::PacketHeader));
  if (header_order != 0) {
    return header_order < 0;
  }
  const auto get_damage = [this](const Packet& packet) {
    return std::pair{packet.flags & PacketFlags::kMarks, get_flipped_bit(packet)};
  };
  return get_damage(left) < get_damage(right);
}

void StripeTable::begin_sweep_if_due() {
  // A window at a steady rate adds about as many entries as stay live, so each one sweeps. A sweep
  // scans the whole table, which a burst may have left far larger than `live_count_`.
  if (used_count_ + added_count_ >
      std::max(live_count_ + live_count_ / 2, entries_.size() / 4) + kMinGrowth) {
    is_unmarked_.assign(entries_.size() + 1, 1);
  }
}

void StripeTable::mark_packets(std::span<const Packet> packets) {
  if (!is_sweeping()) {
    return;
  }
  visit_packets(packets, [is_unmarked = is_unmarked_.data()](const Packet& packet) {
    is_unmarked[packet.stripe] = 0;
  });
}

void StripeTable::finish_sweep() {
  const std::size_t used_count = entries_.size() - free_indices_.size();
  added_count_ = used_count - std::exchange(used_count_, used_count);
  if (!is_sweeping()) {
    return;
  }
  free_indices_.resize(entries_.size());
  std::size_t free_count = 0;
#pragma GCC unroll 4
  for (std::size_t index = entries_.size(); index-- > 0;) {
    free_indices_[free_count] = static_cast<std::uint32_t>(index);
    free_count += is_unmarked_[index];
  }
  free_indices_.resize(free_count);
  used_count_ = live_count_ = entries_.size() - free_count;
  for (std::size_t index = 0; index < attachments_.size(); ++index) {
    if (is_unmarked_[index] != 0) {
      attachments_[index] = Attachment{};
    }
  }
  is_unmarked_.clear();
}

}  // namespace spray::fabric
