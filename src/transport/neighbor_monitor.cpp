#include "transport/neighbor_monitor.hpp"

namespace spray::transport {
namespace {

Picoseconds compute_poll_interval(const Profile& profile) {
  constexpr std::int64_t kMinSlotCount = 8;
  return std::max(profile.round_trip, kMinSlotCount * profile.slot_time);
}

void send_poll(NicContext& nic, NicId destination, PlaneMask planes, PollKind kind) {
  // A neighbor with one port may be in another plane.
  planes &= nic.profile->get_location(destination).plane_mask;
  if (planes == 0) {
    return;
  }
  std::uint32_t first_plane = nic.draw_below(nic.profile->plane_count);
  nic.queue_control_packet(PacketKind::kProbe, destination,
                           PortPacer::take_in_rotation(planes, 1, first_plane), nic.draw_label())
      .probe = {.send_time_ps = 0, .poll_kind = kind, .delivered_planes = 0, .load = 0};
}

}  // namespace

void NeighborMonitor::record_deliveries(PlaneMask planes) {
  constexpr std::uint32_t kRunLength = kMaxPlaneCount / kMaxStripeSize;
  if (++ack_count_ % kRunLength == 0) {
    delivered_planes_ = {0, delivered_planes_[0]};
  }
  delivered_planes_[0] |= planes;
}

// Steps of the golden ratio soon reach every host of the leaf.
void NeighborMonitor::select_next_neighbor(const NicContext& nic) {
  const auto nic_count =
      static_cast<std::uint32_t>(nic.profile->topology->get_leaf_nics(nic.location.leaf).size());
  const std::uint32_t stride = find_golden_stride(nic_count);
  neighbor_index_ = (neighbor_index_ + stride) % nic_count;
  if (neighbor_index_ == nic.location.index) {
    neighbor_index_ = (neighbor_index_ + stride) % nic_count;
  }
}

void NeighborMonitor::start_load_polls(NicContext& nic, PlaneMask planes, Picoseconds now) {
  constexpr std::uint32_t kInitialPollCount = 3;
  neighbor_index_ = nic.location.index;
  is_leaf_saturated_ = true;
  for (std::uint32_t poll_count = 0; poll_count < kInitialPollCount; ++poll_count) {
    select_next_neighbor(nic);
    next_load_poll_time_ = now;
    unanswered_count_ = 0;
    poll_load(nic, planes, now);
  }
}

void NeighborMonitor::poll_load(NicContext& nic, PlaneMask planes, Picoseconds now) {
  // Polls are lost in a failed plane until it is retired.
  constexpr std::uint32_t kMaxUnansweredCount = 8;
  if (now < next_load_poll_time_) {
    return;
  }
  next_load_poll_time_ = now + compute_poll_interval(*nic.profile);
  if (++unanswered_count_ > kMaxUnansweredCount) {
    is_leaf_saturated_ = false;
  }
  send_poll(nic, nic.profile->topology->get_leaf_nics(nic.location.leaf)[neighbor_index_], planes,
            PollKind::kLoad);
}

void NeighborMonitor::poll_planes(NicContext& nic, NicId peer, PlaneMask planes, Picoseconds now) {
  const Profile& profile = *nic.profile;
  if (now < next_plane_poll_time_) {
    return;
  }
  // For a round trip after a fault, the neighbors still get ACKs of earlier packets.
  const bool is_new_fault = next_plane_poll_time_ < now - profile.loss_deadline;
  // All senders to a leaf that lacks a plane poll it, and must leave its links to the data.
  constexpr std::int64_t kMaxBackoffFactor = 32;
  const Picoseconds min_interval = compute_poll_interval(profile);
  plane_poll_interval_ = is_new_fault
                             ? min_interval
                             : std::min(2 * plane_poll_interval_, kMaxBackoffFactor * min_interval);
  next_plane_poll_time_ = now + plane_poll_interval_;
  missing_planes_ = nic.location.plane_mask & ~planes;
  if (is_new_fault) {
    return;
  }
  for (const NicLocation& location : {nic.location, profile.get_location(peer)}) {
    const std::span<const NicId> nics = profile.topology->get_leaf_nics(location.leaf);
    if (const auto nic_count = static_cast<std::uint32_t>(nics.size()); nic_count > 1) {
      send_poll(nic, nics[(location.index + 1 + nic.draw_below(nic_count - 1)) % nic_count], planes,
                PollKind::kPlanes);
    }
  }
}

void NeighborMonitor::handle_poll(NicContext& nic, const PacketHeader& header, float load,
                                  Picoseconds now) {
  constexpr float kMinLoadRatio = 0.7F;
  constexpr std::int64_t kEvidenceIntervalCount = 4;
  const Profile& profile = *nic.profile;
  const ProbeFields& poll = header.probe;
  if (header.kind == PacketKind::kProbe) {
    nic.queue_control_packet(PacketKind::kProbeReply, header.source, header.plane_mask,
                             header.label)
        .probe = {.send_time_ps = 0,
                  .poll_kind = poll.poll_kind,
                  .delivered_planes = delivered_planes_[0] | delivered_planes_[1],
                  .load = load};
  } else if (poll.poll_kind == PollKind::kPlanes) {
    if ((poll.delivered_planes & missing_planes_) != 0) {
      const bool is_near = profile.get_location(header.source).leaf == nic.location.leaf;
      (is_near ? near_evidence_end_time_ : far_evidence_end_time_) =
          now + kEvidenceIntervalCount * plane_poll_interval_;
    }
  } else if (poll.load < kMinLoadRatio * load) {
    neighbor_index_ = profile.get_location(header.source).index;
    is_leaf_saturated_ = false;
  } else if (profile.get_location(header.source).index == neighbor_index_) {
    select_next_neighbor(nic);
    unanswered_count_ = 0;
    is_leaf_saturated_ = true;
  }
}

}  // namespace spray::transport
