#include "analysis/metrics/loss_tracker.hpp"

#include <algorithm>
#include <tuple>

#include "base/hash.hpp"

namespace spray::metrics {
namespace {

constexpr std::size_t kFilterSize = 1 << 15;

}  // namespace

bool LossTracker::add_loss(const transport::PacketHeader& header, std::uint32_t member_index,
                           std::uint32_t fault_index, Picoseconds loss_time) {
  const Loss loss{loss_time, fault_index};
  const auto [entry, is_new] =
      missing_packets_.try_emplace(make_packet_key(header, member_index), loss);
  entry->second = std::min(entry->second, loss);
  if (is_new) {
    filter_counts_.resize(kFilterSize);
    SPRAY_CHECK(++filter_counts_[get_filter_index(entry->first)] != 0);
  }
  return is_new;
}

bool LossTracker::may_have_loss(const transport::PacketHeader& header) const {
  const std::size_t first_index = get_filter_index(make_packet_key(header, 0));
  std::uint32_t counts = 0;
  for (std::size_t member = 0; member < transport::kMaxStripeSize; ++member) {
    counts |= filter_counts_[(first_index + member) % kFilterSize];
  }
  return counts != 0;
}

std::optional<FaultDelay> LossTracker::repair_loss(const transport::PacketHeader& header,
                                                   std::uint32_t member_index, Picoseconds time,
                                                   Histogram& repair_times) {
  const PacketKey packet = make_packet_key(header, member_index);
  std::uint16_t& filter_count = filter_counts_[get_filter_index(packet)];
  if (filter_count == 0) {
    return std::nullopt;
  }
  const auto entry = missing_packets_.extract(packet);
  if (!entry) {
    return std::nullopt;
  }
  --filter_count;
  const Picoseconds duration = std::max(Picoseconds{0}, time - entry.mapped().time);
  repair_times.add_value(duration);

  PacketKey first_packet = packet;
  first_packet.sequence = header.sequence - header.data.packet_index;
  WriteLosses& losses = write_losses_[first_packet];
  losses = {losses.lost_packets + 1, static_cast<std::uint32_t>(entry.mapped().fault_index), time,
            duration};
  return FaultDelay{duration, entry.mapped().fault_index};
}

WriteLosses LossTracker::get_write_losses(const WriteRecord& record) const {
  const auto get_order = [](const WriteLosses& losses) {
    return std::tie(losses.last_repair_time, losses.last_repair_duration, losses.lost_packets,
                    losses.last_repair_fault);
  };
  // A record has no sequence number, so its write is the last one repaired while it was placed.
  WriteLosses result;
  for (const auto& [packet, losses] : write_losses_) {
    if (packet.destination == record.destination && packet.source == record.source &&
        losses.last_repair_time >= record.first_placement_time &&
        losses.last_repair_time <= std::min(record.placement_time, record.completion_time) &&
        get_order(losses) > get_order(result)) {
      result = losses;
    }
  }
  return result;
}

// The members of a stripe share a cache line.
std::size_t LossTracker::get_filter_index(const PacketKey& packet) {
  const std::uint64_t offset = mix_bits(std::uint64_t{packet.destination} << 32 | packet.source);
  return (offset + packet.sequence) % kFilterSize;
}

}  // namespace spray::metrics
