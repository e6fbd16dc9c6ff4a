#include "transport/path_health.hpp"

#include <utility>

namespace spray::transport {
namespace {

void record_plane_event(NicContext& nic, NicId port_owner, std::uint32_t plane, bool is_retired,
                        Picoseconds now) {
  nic.record_path_event({.time = now,
                         .node = port_owner,
                         .spine = 0,
                         .plane = static_cast<std::uint8_t>(plane),
                         .scope = PathEvent::Scope::kNicLink,
                         .is_retired = is_retired});
}

void probe_planes(NicContext& nic, NicId target, PlaneMask planes, Picoseconds now) {
  for (planes &= nic.up_planes; planes != 0; planes &= planes - 1) {
    nic.queue_probe(target, planes & -planes, nic.draw_below(nic.profile->label_count), now);
  }
}

}  // namespace

void PathHealth::record_loss(NicContext& nic, PeerPaths& paths, std::uint32_t plane,
                             std::uint32_t label, Picoseconds now, bool needs_probe) {
  const Profile& profile = *nic.profile;
  const PlaneMask plane_bit = PlaneMask{1} << plane;
  const PlaneMask explained_planes = ~nic.up_planes | retired_planes_ | paths.retired_planes |
                                     paths.advertisement.retired_planes |
                                     find_retired_routes(nic, paths, label);
  if (!profile.retires_planes || (explained_planes & plane_bit) != 0) {
    return;
  }

  // A source route is retired on its first loss, so a short run shows that the plane is down.
  // Entropy labels keep hashing to a dead link, and short runs happen by chance.
  const std::uint32_t down_length =
      profile.retires_links || profile.topology == nullptr ? 3 : LossRuns::kMaxLength;
  const bool has_other_planes = nic.location.plane_mask != plane_bit;
  const bool is_new_leaf = std::exchange(last_loss_leaf_, paths.leaf) != paths.leaf;
  if (has_other_planes && is_new_leaf && loss_runs_.record_loss(plane) >= down_length) {
    retired_planes_ |= plane_bit;
    next_timer_time_ = now;
    routes_.forget_plane(nic, nic.location.leaf, plane, now);
    record_plane_event(nic, nic.id, plane, true, now);
  } else if (has_other_planes &&
             paths.loss_runs.record_loss(plane) >= std::min(down_length, profile.label_count)) {
    paths.retired_planes |= plane_bit;
    if (paths.leaf != nic.location.leaf) {
      routes_.forget_plane(nic, paths.leaf, plane, now);
    }
    record_plane_event(nic, paths.peer, plane, true, now);
  } else if (profile.retires_links && paths.leaf != nic.location.leaf) {
    routes_.retire_route(nic, paths.leaf, paths.peer, plane, label, now, needs_probe);
    next_timer_time_ = now;
  }
}

void PathHealth::report_losses(NicContext& nic, const PeerPaths& paths, PlaneMask planes,
                               std::uint32_t spine, Picoseconds now) {
  // A loss that a wider verdict explains by now needs no report, and a second one within a round
  // trip is rarely a second faulty link.
  planes &= routes_.find_retired_planes(nic, paths.leaf, spine) &
            ~routes_.find_retired_planes(nic, nic.location.leaf, spine);
  if (planes == 0 || now < next_report_time_) {
    return;
  }
  const std::uint32_t plane = find_lowest_bit(planes);
  next_report_time_ = now + nic.profile->round_trip;
  const auto send_report = [&](std::uint32_t near_leaf, NicId near_nic, std::uint32_t far_leaf) {
    const NicId arbiter =
        LinkArbiter::find_arbiter(*nic.profile->topology, near_leaf, plane, spine);
    send_link_packet(nic, PacketKind::kLossReport, arbiter, {plane, spine, near_nic, far_leaf});
  };
  send_report(nic.location.leaf, nic.id, paths.leaf);
  send_report(paths.leaf, paths.peer, nic.location.leaf);
}

void PathHealth::send_link_packet(NicContext& nic, PacketKind kind, NicId destination,
                                  const LinkFields& link) const {
  const PlaneMask usable_planes = get_usable_planes(nic);
  const PlaneMask planes =
      select_nonempty(usable_planes & ~(PlaneMask{1} << link.plane), usable_planes);
  const std::uint32_t spine_count = nic.profile->label_count;
  const std::uint32_t other_spine =
      (link.spine + 1 + nic.draw_below(spine_count - 1)) % spine_count;
  nic.queue_control_packet(kind, destination, nic.ports.take_in_rotation(planes, 1), other_spine)
      .link = link;
}

void PathHealth::handle_link_packet(NicContext& nic, const PacketHeader& header, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const LinkFields& link = header.link;
  if (!profile.retires_links || link.plane >= profile.plane_count ||
      link.spine >= profile.label_count) {
    ++nic.counters.rejected_packets;
    return;
  }
  const PlaneMask plane_bit = PlaneMask{1} << link.plane;
  const PlaneMask known_planes =
      retired_planes_ | routes_.find_retired_planes(nic, nic.location.leaf, link.spine);
  if ((known_planes & plane_bit) != 0) {
    return;
  }
  if (header.kind == PacketKind::kLossReport) {
    if (!arbiter_.record_report(profile, link, now)) {
      return;
    }
    for (const NicId neighbor : profile.topology->get_leaf_nics(nic.location.leaf)) {
      if (neighbor != nic.id && (profile.get_location(neighbor).plane_mask & plane_bit) != 0) {
        send_link_packet(nic, PacketKind::kLinkVerdict, neighbor, link);
      }
    }
  }
  routes_.retire_route(nic, nic.location.leaf, nic.id, link.plane, link.spine, now, false);
  next_timer_time_ = now;
}

void PathHealth::retire_peer_planes(NicContext& nic, PeerPaths& paths, PlaneMask planes,
                                    Picoseconds now) {
  for (PlaneMask rest = planes & ~paths.retired_planes; rest != 0; rest &= rest - 1) {
    record_plane_event(nic, paths.peer, find_lowest_bit(rest), true, now);
  }
  paths.retired_planes |= planes;
}

void PathHealth::probe_peer_planes(NicContext& nic, PeerPaths& paths, Picoseconds now) {
  if (paths.next_probe_time <= now) {
    paths.next_probe_time = now + nic.profile->plane_probe_interval;
    probe_planes(nic, paths.peer, paths.retired_planes, now);
  }
}

void PathHealth::handle_probe_reply(NicContext& nic, PeerPaths* paths, const PacketHeader& header,
                                    std::uint32_t plane, Picoseconds now) {
  const PlaneMask plane_bit = PlaneMask{1} << plane;
  if (((retired_planes_ | (paths != nullptr ? paths->retired_planes : 0)) & plane_bit) != 0) {
    restored_planes_ = plane_bit;
    restoration_time_ = now;
  }
  if ((retired_planes_ & plane_bit) != 0) {
    retired_planes_ &= ~plane_bit;
    loss_runs_.record_deliveries(plane_bit);
    record_plane_event(nic, nic.id, plane, false, now);
  }
  if (paths != nullptr && (paths->retired_planes & plane_bit) != 0) {
    paths->retired_planes &= ~plane_bit;
    paths->loss_runs.record_deliveries(plane_bit);
    record_plane_event(nic, paths->peer, plane, false, now);
  }
  const std::uint32_t leaf = nic.profile->get_location(header.source).leaf;
  if (leaf != nic.location.leaf) {
    routes_.handle_probe_reply(nic, leaf, plane, header.label, now);
  }
}

void PathHealth::run_timers(NicContext& nic, NicId sender, Picoseconds now) {
  if (sender != nic.id) {
    recent_peer_ = sender;
    remote_peer_ =
        nic.profile->get_location(sender).leaf != nic.location.leaf ? sender : remote_peer_;
  }
  next_timer_time_ = routes_.run_timers(nic, remote_peer_, now);
  if (retired_planes_ != 0) {
    if (next_plane_probe_time_ <= now) {
      next_plane_probe_time_ = now + nic.profile->plane_probe_interval;
      // A peer on the same leaf would not show that the leaf's uplinks work.
      probe_planes(nic, remote_peer_ != nic.id ? remote_peer_ : recent_peer_, retired_planes_, now);
    }
    next_timer_time_ = std::min(next_timer_time_, next_plane_probe_time_);
  }
}

}  // namespace spray::transport
