#include "transport/uplink_timetable.hpp"

#include <cmath>
#include <utility>

namespace spray::transport {

void UplinkTimetable::add_peer(const Peer& peer) {
  if (peer.connection_index >= entry_indices_.size()) {
    entry_indices_.resize(peer.connection_index + 1, kNoIndex);
  }
  entry_indices_[peer.connection_index] = static_cast<std::uint32_t>(entries_.size());
  entries_.push_back({.peer = peer});
  unfinished_count_ = remote_count_ += peer.is_remote ? 1 : 0;
}

void UplinkTimetable::remove_peer(std::uint32_t connection_index) {
  if (has_connection(connection_index) &&
      entries_[std::exchange(entry_indices_[connection_index], kNoIndex)].peer.is_remote) {
    --unfinished_count_;
    is_running_ = is_running_ && has_peers();
  }
}

void UplinkTimetable::start_rounds(const NicContext& nic, Picoseconds now) {
  const Profile& profile = *nic.profile;
  // Hashed labels load the links unevenly.
  const float utilization = profile.retires_links ? 0.995F : 0.985F;
  // The ACKs must still fit after a plane has failed.
  const float ack_share =
      convert_to_float(profile.header_time) /
      convert_to_float(profile.packet_time * std::max(profile.stripe_size - 1, 1U));
  round_time_ = convert_to_duration(convert_to_float(profile.slot_time * remote_count_) *
                                    (1 + ack_share) / utilization);
  is_running_ = true;
  // The NICs of a host belong to different groups, whose slots are interleaved.
  const std::uint32_t host_size = profile.topology->get_config().nics_per_host;
  const Picoseconds spacing = round_time_ / static_cast<std::int64_t>(entries_.size());
  Picoseconds phase = spacing * (nic.id % host_size) / host_size;
  for (Entry& entry : entries_) {
    entry.next_round_time = entry.next_slot_time =
        phase + (now - phase + round_time_ - Picoseconds{1}) / round_time_ * round_time_;
    entry.due_planes = 0;
    // The connections must not all take an extra slot in the same round.
    entry.slot_credit = std::fmod(0.618F * static_cast<float>(phase / spacing), 1.0F);
    phase += spacing;
  }
}

PlaneMask UplinkTimetable::open_slots(const Profile& profile, std::uint32_t connection_index,
                                      const Demand& demand, Picoseconds now) {
  const auto [peer_planes, backlog, has_port_fault] = demand;
  Entry& entry = entries_[entry_indices_[connection_index]];
  entry.due_planes &= peer_planes;
  if (now < (entry.due_planes != 0 ? entry.next_round_time : entry.next_slot_time)) {
    return 0;
  }
  entry.due_planes = 0;
  const SpineSequence spines = entry.peer.spines;
  if (entry.next_round_time <= now) {
    entry.next_slot_time = now - (now - entry.next_round_time) % round_time_;
    entry.next_round_time = entry.next_slot_time + round_time_;
    entry.spine = static_cast<std::uint32_t>(
        (spines.next + entry.next_slot_time / round_time_ * spines.stride) % profile.label_count);
    entry.plane_count = count_bits(peer_planes);
    min_backlog_ = entry.peer.is_remote ? std::min(min_backlog_, backlog) : min_backlog_;
    entry.slot_credit =
        std::min(entry.slot_credit, 1.0F) + compute_slots_per_round(profile, entry, demand);
  } else {
    entry.spine = (entry.spine + profile.port_stride) % profile.label_count;
  }
  if (entry.slot_credit >= 1) {
    entry.slot_credit -= 1;
    entry.due_planes = peer_planes;
  }
  entry.next_slot_time +=
      (entry.next_round_time - entry.next_slot_time) / (1 + static_cast<int>(entry.slot_credit));
  return entry.due_planes;
}

Picoseconds UplinkTimetable::find_send_time(std::uint32_t connection_index,
                                            const PortPacer& ports) const {
  const Entry& entry = entries_[entry_indices_[connection_index]];
  return entry.due_planes == 0
             ? entry.next_slot_time
             : std::min(ports.find_earliest_idle_time(entry.due_planes), entry.next_round_time);
}

float UplinkTimetable::compute_slots_per_round(const Profile& profile, const Entry& entry,
                                               const Demand& demand) const {
  constexpr float kMaxPortUtilization = 0.97F;
  // The slots of finished connections are free only if they are free at both ends.
  const auto connection_count =
      static_cast<float>(std::max({unfinished_count_, entry.sender_count, 1U}));
  const float max_count = std::max(kMaxPortUtilization * convert_to_float(round_time_) /
                                       (convert_to_float(profile.packet_time) * connection_count),
                                   1.0F);
  if (entry.peer.is_remote) {
    const float port_ratio = demand.has_port_fault ? static_cast<float>(profile.port_count) /
                                                         static_cast<float>(entry.plane_count)
                                                   : 1;
    return std::min(
        port_ratio * std::max(static_cast<float>(remote_count_) / connection_count, 1.0F),
        max_count);
  }
  // A peer on this leaf finishes with the first remote one, which keeps its receiver's load even.
  constexpr float kLagGain = 0.3F;
  constexpr float kMinSlotCount = 0.8F;
  const bool has_spare_plane = std::ranges::none_of(entries_, [&](const Entry& other) {
    return other.peer.is_remote && other.plane_count >= entry.plane_count;
  });
  const float lag = (demand.backlog - min_backlog_) /
                    static_cast<float>(entry.plane_count * (profile.config.mtu + kHeaderSize));
  return std::clamp(1 + kLagGain * (lag - std::clamp(lag, -1.0F, 1.0F)),
                    has_spare_plane ? 1 : kMinSlotCount, max_count);
}

void UplinkTimetable::record_sender_count(std::uint32_t connection_index,
                                          std::uint32_t sender_count) {
  // In the first rounds, the peer has not heard from all of its senders.
  constexpr std::uint32_t kMinAckCount = 4;
  Entry& entry = entries_[entry_indices_[connection_index]];
  if (++entry.ack_count > kMinAckCount) {
    entry.sender_count = sender_count;
  }
}

}  // namespace spray::transport
