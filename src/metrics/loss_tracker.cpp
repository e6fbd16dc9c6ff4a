#include "metrics/loss_tracker.hpp"

#include <algorithm>

namespace spray::metrics {

std::uint32_t LossTracker::add_loss(const transport::PacketHeader& header,
                                    std::uint32_t member_index, std::uint32_t fault_index,
                                    Picoseconds loss_time) {
  const auto [entry, is_new] =
      fault_indexes_.try_emplace({make_key(header, member_index), loss_time}, fault_index);
  entry->second = std::min(entry->second, fault_index);
  return is_new ? 1 : 0;
}

std::uint32_t LossTracker::repair_losses(const transport::PacketHeader& header,
                                         std::uint32_t member_index, Picoseconds time,
                                         Histogram& repair_times) {
  const PacketKey packet = make_key(header, member_index);
  std::uint32_t loss_count = 0;
  auto entry = fault_indexes_.lower_bound({packet, Picoseconds{0}});
  for (; entry != fault_indexes_.end() && entry->first.packet == packet; ++loss_count) {
    const Picoseconds duration = std::max(Picoseconds{0}, time - entry->first.loss_time);
    repair_times.add_value(duration);

    PacketKey first_packet = packet;
    first_packet.sequence = header.sequence - header.data.packet_index;
    WriteLosses& losses = write_losses_[first_packet];
    ++losses.lost_packets;
    if (loss_count == 0) {
      losses.last_repair_fault = entry->second;
      losses.last_repair_time = time;
      losses.last_repair_duration = duration;
    }
    entry = fault_indexes_.erase(entry);
  }
  return loss_count;
}

WriteLosses LossTracker::get_write_losses(const WriteRecord& record) const {
  // A record has no sequence number, so its write is the one repaired while it was being placed.
  WriteLosses result;
  for (auto entry = write_losses_.lower_bound({record.destination, record.source, 0, 0});
       entry != write_losses_.end() && entry->first.destination == record.destination &&
       entry->first.source == record.source;
       ++entry) {
    const Picoseconds repair_time = entry->second.last_repair_time;
    if (repair_time >= record.first_placement_time &&
        repair_time <= std::min(record.delivery_time, record.completion_time) &&
        repair_time > result.last_repair_time) {
      result = entry->second;
    }
  }
  return result;
}

}  // namespace spray::metrics
