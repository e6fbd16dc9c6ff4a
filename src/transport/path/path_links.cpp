// The part of PathHealth that shares the health of fabric links. Only a link's arbiter probes and
// judges it. It notifies the NICs of its leaf, and they tell their senders.

#include "transport/path/path_health.hpp"

namespace spray::transport {
namespace {

using Evidence = ComponentHealth::Evidence;

// Between two queries of a NIC, in round trips. Each keeps an idle arbiter probing for twice that.
constexpr std::int64_t kQueryRttCount = 16;
// A scan's timers run for this many round trips.
constexpr std::int64_t kScanRttCount = 16;
// A link is down if its probes to this many leaves are lost.
constexpr std::uint32_t kTargetLeafCount = 4;

LinkFields make_link_fields(const NicContext& nic, Component link) {
  return {link.get_plane(), link.get_spine(), nic.id, nic.location.leaf};
}

NicId find_local_arbiter(const NicContext& nic, Component link) {
  return LinkArbiter::find_arbiter(*nic.profile->topology, nic.location.leaf, link.get_plane(),
                                   link.get_spine());
}

// An arbiter that posts nothing cannot predict a step. The requests to each NIC's successor reach
// all of the leaf, and those to the NIC at twice its port do so in a logarithmic number of hops.
void request_scans(NicContext& nic, PlaneMask planes) {
  const std::span<const NicId> neighbors = nic.profile->topology->get_leaf_nics(nic.location.leaf);
  auto next_plane = static_cast<std::uint8_t>(nic.location.port % nic.profile->plane_count);
  for (std::size_t index : {nic.location.port + 1U, 2U * nic.location.port + 2}) {
    while ((nic.profile->get_location(neighbors[index % neighbors.size()]).plane_mask & planes) ==
           0) {
      ++index;
    }
    if (const NicId neighbor = neighbors[index % neighbors.size()]; neighbor != nic.id) {
      nic.queue_control_packet(PacketKind::kLossReport, neighbor,
                               PortPacer::take_in_rotation(planes, 2, next_plane), 0)
          .flags = HeaderFlags::kIsScanRequest;
    }
  }
}

}  // namespace

void PathHealth::update_peer_links(NicContext& nic, PeerPaths& paths,
                                   LinkAdvertisement advertisement, const PacketHeader& ack,
                                   Picoseconds now) {
  if (paths.leaf == nic.location.leaf) {
    paths.links.digest = advertisement.digest;
  } else if (directory_.record_advertisement(*nic.profile, paths.leaf, advertisement, paths.links,
                                             now)) {
    // The request and its reply retrace the route of `ack`.
    nic.queue_control_packet(PacketKind::kLossReport, paths.peer, std::bit_floor(ack.plane_mask),
                             ack.label)
        .flags = HeaderFlags::kIsLinkList;
  }
}

void PathHealth::send_link_list(NicContext& nic, const PacketHeader& request) const {
  std::span<const LinkCode> links = directory_.get_local_links();
  LinkCode first = 0;
  do {
    PacketHeader& header = nic.queue_control_packet(PacketKind::kLinkNotice, request.source,
                                                    request.plane_mask, request.label);
    header.flags = HeaderFlags::kIsLinkList;
    LinkListFields list = {.first = first, .last = UINT16_MAX, .count = 0, .links = {}};
    list.count = static_cast<std::uint16_t>(std::min(links.size(), list.links.size()));
    std::ranges::copy(links.first(list.count), list.links.begin());
    links = links.subspan(list.count);
    if (!links.empty()) {
      first = links.front();
      list.last = static_cast<LinkCode>(first - 1);
    }
    header.link_list = list;
  } while (!links.empty());
}

std::uint16_t PathHealth::draw_usable_label(NicContext& nic, const PeerPaths& paths,
                                            PlaneMask planes) const {
  constexpr int kMaxDrawCount = 4;
  std::uint16_t label = nic.draw_label();
  for (int count = 1;
       count < kMaxDrawCount && (find_retired_routes(nic, paths, label) & planes) != 0; ++count) {
    label = nic.draw_label();
  }
  return label;
}

void PathHealth::report_loss(NicContext& nic, const PeerPaths& paths, const SentRoute& route,
                             Picoseconds now) {
  const ComponentHealth health =
      table_.get_health(Component::make_link(paths.leaf, route.label, route.plane));
  // A loss that a wider component explains by now needs no report, and a second one within a round
  // trip is rarely a second faulty link.
  if (!nic.profile->paths.retires_links || !health.is_retired() || now < next_report_time_ ||
      (directory_.find_planes(*nic.profile, paths.links, route.label) >> route.plane & 1) != 0) {
    return;
  }
  next_report_time_ = now + nic.profile->round_trip;
  const auto send_report = [&](std::uint32_t near_leaf, NicId near_nic, std::uint32_t far_leaf) {
    const NicId arbiter =
        LinkArbiter::find_arbiter(*nic.profile->topology, near_leaf, route.plane, route.label);
    send_link_packet(nic, PacketKind::kLossReport, arbiter,
                     {route.plane, route.label, near_nic, far_leaf},
                     health.is_probed() ? HeaderFlags::kIsRouteDown : 0);
  };
  send_report(nic.location.leaf, nic.id, paths.leaf);
  send_report(paths.leaf, paths.peer, nic.location.leaf);
}

void PathHealth::send_link_packet(NicContext& nic, PacketKind kind, NicId destination,
                                  const LinkFields& link, std::uint8_t flags,
                                  bool is_ordered) const {
  const PlaneMask usable_planes = get_usable_planes(nic);
  const PlaneMask planes =
      select_nonempty(usable_planes & ~(PlaneMask{1} << link.plane), usable_planes);
  const std::uint32_t spine_count = nic.profile->label_count;
  const std::uint32_t other_spine =
      (link.spine + 1 + nic.draw_below(spine_count - 1)) % spine_count;
  const PlaneMask plane = is_ordered
                              ? PlaneMask{1} << find_next_plane(
                                    planes, (link.spine + destination) % nic.profile->plane_count)
                              : nic.ports.take_in_rotation(planes, 1);
  PacketHeader& header = nic.queue_control_packet(kind, destination, plane, other_spine);
  header.flags = flags;
  header.link = link;
}

void PathHealth::send_notice(NicContext& nic, NicId destination, Component link,
                             bool is_ordered) const {
  const ComponentHealth health = table_.get_health(link);
  send_link_packet(nic, PacketKind::kLinkNotice, destination, make_link_fields(nic, link),
                   health.is_retired() ? HeaderFlags::kIsLinkRetired
                   : health.is_lossy() ? HeaderFlags::kIsLinkLossy
                                       : std::uint8_t{0},
                   is_ordered);
}

void PathHealth::publish_links(NicContext& nic) {
  while (const std::optional<Component> link = table_.poll_changed_link()) {
    if (find_local_arbiter(nic, *link) != nic.id) {
      continue;
    }
    set_local_link(nic, *link, table_.get_health(*link).is_retired());
    visit_neighbors(nic, link->get_plane(), [&](NicId neighbor) {
      send_notice(nic, neighbor, *link, /*is_ordered=*/true);
    });
  }
}

// A leaf with over 65,536 links shares only those that have a LinkCode.
bool PathHealth::set_local_link(const NicContext& nic, Component link, bool is_retired) {
  const std::uint32_t code = link.get_spine() * nic.profile->plane_count + link.get_plane();
  return code <= UINT16_MAX &&
         directory_.set_local_link(*nic.profile, static_cast<LinkCode>(code), is_retired);
}

void PathHealth::handle_link_packet(NicContext& nic, const PacketHeader& header, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const bool is_list = (header.flags & HeaderFlags::kIsLinkList) != 0;
  if (header.kind == PacketKind::kLinkNotice && !is_list && profile.paths.retires_links &&
      profile.label_format.get_core_count() != 0 &&
      profile.label_format.get_core_code(header.link.spine) != 0) {
    handle_core_notice(nic, header.link, now);
    return;
  }
  if (!profile.paths.retires_links || (!is_list && (header.link.plane >= profile.plane_count ||
                                                    header.link.spine >= profile.label_count))) {
    ++nic.counters.rejected_packets;
    return;
  }
  if (header.kind == PacketKind::kLossReport && (header.flags & HeaderFlags::kIsScanRequest) != 0) {
    // A NIC that posts has scans of its own.
    if (scan_time_ == kNever && now >= scan_end_time_ + profile.hold_down_time / 2) {
      scan_links(nic, now);
      scan_cores(nic, now);
    }
  } else if (!is_list) {
    const Component link =
        Component::make_link(nic.location.leaf, header.link.spine, header.link.plane);
    header.kind == PacketKind::kLinkNotice ? handle_notice(nic, link, header.flags, now)
                                           : handle_report(nic, link, header, now);
  } else if (header.kind == PacketKind::kLinkNotice) {
    directory_.record_list(profile.get_location(header.source).leaf, header.link_list);
  } else {
    send_link_list(nic, header);
  }
}

void PathHealth::handle_notice(NicContext& nic, Component link, std::uint8_t flags,
                               Picoseconds now) {
  const bool is_retired = (flags & HeaderFlags::kIsLinkRetired) != 0;
  if (set_local_link(nic, link, is_retired)) {
    ComponentTable::record_event(nic, link, is_retired, now);
    next_timer_time_ = std::min(next_timer_time_, now + kQueryRttCount * nic.profile->round_trip);
  }
  queried_link_ = queried_link_.key == link.key ? kNoComponent : queried_link_;
  if ((flags & HeaderFlags::kIsLinkLossy) != 0) {
    update_health(nic, link, nic.id, now, &ComponentHealth::record_remote_failure,
                  static_cast<std::uint8_t>(nic.draw_below(256)));
  } else if (table_.get_health(link).is_loss_confirmed()) {
    update_health(nic, link, nic.id, now, &ComponentHealth::record_passed_test);
  }
}

// On a fabric with many dead links, each spine has some, so a route that is down proves nothing
// about this end of it.
void PathHealth::handle_report(NicContext& nic, Component link, const PacketHeader& header,
                               Picoseconds now) {
  const Profile& profile = *nic.profile;
  active_end_time_ = std::max(active_end_time_, now + 2 * kQueryRttCount * profile.round_trip);
  const ComponentHealth health = table_.get_health(link);
  const bool is_query = (header.flags & HeaderFlags::kIsLinkQuery) != 0;
  if (is_query ||
      (health.is_retired() && header.source == header.link.near_nic && header.source != nic.id)) {
    send_notice(nic, header.source, link, /*is_ordered=*/false);
  }
  if (is_query || health.get_state() == ComponentHealth::State::kDown) {
    return;
  }
  test_reported_link(nic, header, now);
  if (table_.get_health(Component::make_port(nic.id, link.get_plane())).get_state() !=
      ComponentHealth::State::kInUse) {
    return;
  }
  if ((header.flags & HeaderFlags::kIsRouteDown) != 0) {
    record_failure(nic, link, nic.id, Evidence::kReport, now);
    if (health.get_state() == ComponentHealth::State::kInUse) {
      // The reporter's probes were the first round.
      table_.update_entry(nic, link, now, [&](Entry& entry) { entry.health.record_probe(now); });
    }
  } else if (arbiter_.record_report(profile, header.link, now)) {
    record_failure(nic, link, nic.id, Evidence::kLoss, now);
    next_test_time_ = now;  // The test restores a healthy link, so it must not be skipped.
    test_reported_link(nic, header, now);
  }
}

// A notice can be lost, and an arbiter can be idle or have crashed. A link whose query has no reply
// is forgotten.
void PathHealth::query_arbiter(NicContext& nic, Picoseconds now) {
  const Profile& profile = *nic.profile;
  if (queried_link_.key != kNoComponent.key) {
    handle_notice(nic, queried_link_, 0, now);
  }
  next_query_time_ = now + kQueryRttCount * profile.round_trip;
  const std::span<const LinkCode> links = directory_.get_local_links();
  if (links.empty()) {
    return;
  }
  const LinkCode code = links[nic.draw_below(static_cast<std::uint32_t>(links.size()))];
  const Component link = Component::make_link(nic.location.leaf, code / profile.plane_count,
                                              code % profile.plane_count);
  if (const NicId arbiter = find_local_arbiter(nic, link); arbiter != nic.id) {
    queried_link_ = link;
    send_link_packet(nic, PacketKind::kLossReport, arbiter, make_link_fields(nic, link),
                     HeaderFlags::kIsLinkQuery);
  }
}

// The last round before a suspect link is down goes to several leaves, since their own links may be
// dead, and also through a sibling spine, since the plane may be. Returns false if it was.
bool PathHealth::probe_local_link(NicContext& nic, const Entry& entry, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const Component link = entry.component;
  const bool is_suspect = entry.health.get_state() == ComponentHealth::State::kSuspect;
  if (is_suspect && !entry.health.needs_initial_probe() &&
      (unanswered_planes_ & link.get_plane_bit()) != 0) {
    return false;
  }
  const bool is_last_round = is_suspect && entry.health.get_probe_count() == 1;
  unanswered_planes_ |= is_last_round ? link.get_plane_bit() : 0;
  const std::uint32_t other_leaf_count = profile.topology->get_leaf_count() - 1;
  const std::uint32_t first_offset = nic.draw_below(other_leaf_count);
  for (std::uint32_t index = 0; index < (is_last_round ? kTargetLeafCount : 1); ++index) {
    if (const std::optional<NicId> target =
            LinkArbiter::draw_remote_nic(nic, link.get_plane(), first_offset + index)) {
      nic.queue_probe(*target, link.get_plane_bit(), link.get_spine(), now);
      if (is_last_round) {
        nic.queue_probe(*target, link.get_plane_bit(),
                        draw_usable_label(nic, {.leaf = kNoIndex}, link.get_plane_bit()), now);
      }
    }
  }
  return true;
}

// Each NIC probes the links whose arbiter it is, and its port in a plane where it has
// none. The timers of all that it has retired or penalized run too.
void PathHealth::scan_links(NicContext& nic, Picoseconds now) {
  const Profile& profile = *nic.profile;
  std::uint64_t probe_count = 0;
  const auto scan_component = [&](Component component) {
    if (table_.get_health(component).is_healthy()) {
      record_failure(nic, component, nic.id, Evidence::kReport, now);
    }
    ++probe_count;
  };
  const std::uint32_t leaf = nic.location.leaf;
  const bool has_links = profile.paths.retires_links && profile.topology->get_leaf_count() > 1;
  visit_planes(get_usable_planes(nic), [&](std::uint32_t plane) {
    const std::uint64_t earlier_count = probe_count;
    if (has_links) {
      LinkArbiter::visit_spines(nic, plane, [&](std::uint32_t spine) {
        if ((drains_.find_routes(profile, leaf, leaf, spine) >> plane & 1) == 0) {
          scan_component(Component::make_link(leaf, spine, plane));
        }
      });
    }
    if (probe_count == earlier_count && profile.balances_planes() &&
        profile.topology->get_leaf_nics(leaf).size() > 1) {
      scan_component(Component::make_port(nic.id, plane));
    }
  });
  if (has_links) {
    request_scans(nic, get_usable_planes(nic));
  }
  next_scan_packet_count_ = nic.counters.data_packets + kPacketsPerScanProbe * probe_count;
  scan_end_time_ = now + kScanRttCount * profile.round_trip;
  active_end_time_ = std::max(active_end_time_, scan_end_time_);
}

}  // namespace spray::transport
