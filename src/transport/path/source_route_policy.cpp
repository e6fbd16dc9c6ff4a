#include "transport/path/source_route_policy.hpp"

#include <utility>

#include "transport/scheduling/latin_square.hpp"

namespace spray::transport {

namespace {

// Every NIC of a leaf steps through the spines once a slot, each from its own port's offset, so
// they load the uplinks evenly. A NIC with several peers draws the leaf's offset anew in each
// cycle: a fixed one would resonate with the period of its peer order. A paced NIC keeps no slots,
// and steps once a stripe. Core links need the exact period, and keep their offset. The time that
// ACKs took does not count: a NIC would skip a spine for it, and the skips of all NICs would drive
// each queue like random arrivals.
std::uint64_t compute_slot(const NicContext& nic, Picoseconds start_time) {
  return static_cast<std::uint64_t>((start_time - nic.ports.get_control_time()) /
                                    nic.profile->slot_time);
}

std::uint32_t get_scheduled_spine(const NicContext& nic, std::uint64_t slot, bool redraws_offset) {
  const Profile& profile = *nic.profile;
  const std::uint64_t cycle = slot / profile.label_count;
  const std::uint32_t offset =
      reduce_to_range(hash_values(profile.seed + nic.location.leaf, redraws_offset ? cycle : 0),
                      profile.label_count);
  const auto position = static_cast<std::uint32_t>(slot - cycle * profile.label_count);
  return (nic.location.port * profile.port_stride + position + offset) % profile.label_count;
}

std::uint32_t get_requested_spine(const NicContext& nic, const RouteRequest& request,
                                  Picoseconds start_time) {
  const std::uint64_t slot = nic.profile->paces_uplinks || request.is_core_paced
                                 ? request.paced_stripe_count
                                 : compute_slot(nic, start_time);
  return get_scheduled_spine(nic, slot, request.peer_count > 1 && !request.is_core_paced);
}

// The ports of the next stripe of a NIC with more ready ports than a stripe has members. A port
// that changes its stripe repeats and skips spines, so the planes rotate only if they are idle or
// shared. A peer would otherwise always get the same ones.
[[gnu::noinline]] PortPacer::ReadyPorts select_stripe_ports(const NicContext& nic,
                                                            SendConnection& connection,
                                                            const RouteRequest& request) {
  // A port that has never been used is idle, even at time 0.
  const Picoseconds idle_time = nic.ports.find_earliest_idle_time(request.ready.planes);
  if (request.peer_count == 1 && idle_time.count() != 0 &&
      idle_time + nic.profile->packet_time / 2 > request.now) {
    connection.next_plane = 0;
  }
  // The spine follows the start time, which must be that of the stripe's own ports.
  return nic.ports.find_ready_ports(
      PortPacer::take_in_rotation(request.ready.planes, kMaxStripeSize, connection.next_plane),
      request.now, nic.profile->loss_deadline);
}

// A port that idles for the slot of a retired route risks no queue. On a 1:1 leaf at full load the
// queues of detours cost about two round trips, so the rest of the backlog must gain more.
bool is_idling_cheap(const Profile& profile, const PathHealth& health, std::int64_t nic_backlog) {
  const float retired_share = static_cast<float>(health.get_retired_link_count()) /
                              static_cast<float>(profile.port_count * profile.label_count);
  if (profile.paces_uplinks || profile.label_count > profile.topology->get_config().nics_per_leaf) {
    return retired_share <= 1.0F / 64;
  }
  return retired_share <= 0.25F && retired_share * static_cast<float>(nic_backlog) <=
                                       2 * profile.byte_rate * convert_to_float(profile.round_trip);
}

// A NIC with idle slots, such as a sender of an incast, leaves room on every spine.
bool has_idle_slot(const NicContext& nic, PlaneMask planes, Picoseconds now) {
  return nic.ports.find_earliest_idle_time(planes) + nic.profile->packet_time <= now;
}

// Whether a detour needs no admission, after `idle_count` attempts in which no port had a route. A
// retransmission that avoids a plane may never advance a paced NIC's rotation to a usable slot.
// Ports that become ready in turn each advance it, and can each meet a retired spine every time.
bool is_detour_free(const Profile& profile, const RouteRequest& request, bool is_loss_small,
                    std::uint32_t idle_count) {
  if (request.lost_spine != kNoIndex) {
    return true;
  }
  return profile.paces_uplinks
             ? !request.is_congested || idle_count >= profile.label_count * profile.port_count
             : is_loss_small && profile.port_count > 1;
}

// Whether a busy port outside `request` has a route to the peer that is not retired. A ready one
// was left out by choice, and a paced connection that waited for it would leave it out forever.
bool has_busy_route(const NicContext& nic, const PathHealth& health, const PeerPaths& paths,
                    const RouteRequest& request) {
  const Profile& profile = *nic.profile;
  PlaneMask other_planes =
      PathHealth::get_usable_planes(paths, health.get_usable_planes(nic)) & ~request.ready.planes;
  other_planes &=
      ~nic.ports.find_ready_ports(other_planes, request.now, profile.max_port_backlog).planes;
  for (std::uint32_t spine = 0; other_planes != 0 && spine < nic.profile->label_count; ++spine) {
    if ((other_planes & ~health.find_retired_routes(nic, paths, spine)) != 0) {
      return true;
    }
  }
  return false;
}

}  // namespace

SpineSequence SourceRoutePolicy::plan_write(const Profile& profile, const WriteRequest& request,
                                            bool is_nic_idle) {
  const SpineSequence spines = compute_latin_square(profile, request);
  has_latin_square_ = (has_latin_square_ && !is_nic_idle) || spines.stride != 0;
  return spines;
}

// Beside a Latin square, or other peers of a paced NIC, the slots of a write are irregular. They
// would load its receiver's links like a random choice, so it steps through the spines itself.
void SourceRoutePolicy::record_route(const Profile& profile, const RouteRequest& request,
                                     const Route& route) const {
  if ((has_latin_square_ || (profile.paces_uplinks && request.peer_count > 1)) &&
      request.spines != nullptr && request.spines->stride == 0) {
    *request.spines = {.next = static_cast<std::uint16_t>(route.label), .stride = 1};
  }
}

bool SourceRoutePolicy::record_spine_report(const NicContext& nic, const StripeReport& report) {
  const SentStripe& stripe = report.stripe;
  const std::uint32_t leaf = nic.profile->get_location(report.header.source).leaf;
  const bool is_last_hop = (report.header.flags & HeaderFlags::kTrimmedAtLastHop) != 0;
  spine_weights_.record_report(
      nic, leaf, stripe.label,
      {.arrived = stripe.get_planes(report.outcomes.arrived),
       .marked = stripe.get_planes(report.outcomes.arrived & report.header.ack.marked),
       .trimmed = is_last_hop ? 0 : stripe.get_planes(report.outcomes.trimmed)});
  return spine_weights_.find_throttled_planes(*nic.profile, leaf, stripe.label, stripe.planes) == 0;
}

Route SourceRoutePolicy::select_route(NicContext& nic, const PathHealth& health,
                                      SendConnection& connection, const RouteRequest& request) {
  const Profile& profile = *nic.profile;
  const PeerPaths& paths = connection.paths;
  const std::uint32_t idle_count = std::exchange(idle_count_, 0);
  const auto [ready_planes, start_time] = count_bits(request.ready.planes) > kMaxStripeSize
                                              ? select_stripe_ports(nic, connection, request)
                                              : request.ready;
  std::uint32_t scheduled_spine =
      request.spines != nullptr && !request.is_core_paced ? request.spines->get_spine() : kNoIndex;
  if (scheduled_spine == kNoIndex) {
    scheduled_spine = get_requested_spine(nic, request, start_time);
  }
  // A doubtful loss retires no route, and the timers can resonate with the cycle of the spines.
  if (scheduled_spine == request.lost_spine) [[unlikely]] {
    const std::uint32_t spine =
        (scheduled_spine + 1 + nic.draw_below(profile.label_count - 1)) % profile.label_count;
    if ((health.find_retired_routes(nic, paths, spine) & ready_planes) == 0) {
      scheduled_spine = spine;
    }
  }
  PlaneMask retired_planes = health.find_retired_routes(nic, paths, scheduled_spine) & ready_planes;
  if (spine_weights_.has_throttled_route() && paths.leaf != nic.location.leaf) [[unlikely]] {
    retired_planes |= spine_weights_.take_skipped_planes(profile, paths.leaf, scheduled_spine,
                                                         ready_planes ^ retired_planes);
  }
  detour_limiter_.record_unused_slots(
      scheduled_spine, paths.leaf == nic.location.leaf ? ready_planes : retired_planes,
      request.train_length);
  if (retired_planes == 0) [[likely]] {
    return {ready_planes, scheduled_spine};
  }
  // Another spine would take the load of a lost one to its core links.
  if (request.is_core_paced && retired_planes != ready_planes) {
    return {ready_planes ^ retired_planes, scheduled_spine, retired_planes};
  }
  if (!profile.paces_uplinks && has_idle_slot(nic, retired_planes, request.now)) {
    const std::uint32_t spine = nic.draw_label();
    if (is_usable_detour(nic, health, paths, spine, ready_planes)) {
      return {ready_planes, spine};
    }
  }
  const bool is_loss_small = !spine_weights_.has_throttled_route() &&
                             is_idling_cheap(profile, health, request.nic_backlog);
  if (!is_loss_small && !profile.paces_uplinks) {
    detour_limiter_.allocate_state(profile);
  }
  const bool should_idle = is_loss_small || (profile.paces_uplinks && request.is_congested);
  if (retired_planes != ready_planes) {
    const PlaneMask idle_planes = should_idle ? retired_planes : 0;
    return {ready_planes ^ retired_planes, scheduled_spine, idle_planes,
            retired_planes ^ idle_planes};
  }
  Route route = select_detour(nic, health, paths, ready_planes,
                              is_detour_free(profile, request, is_loss_small, idle_count));
  // Idling is safe only if a later slot, or a busy port, has a usable spine.
  if (route.label == kNoIndex) {
    route = has_busy_route(nic, health, paths, request) ? Route{0, scheduled_spine, ready_planes}
                                                        : Route{ready_planes, nic.draw_label()};
  }
  idle_count_ = route.planes == 0 ? idle_count + 1 : 0;
  return route;
}

std::uint32_t SourceRoutePolicy::find_shared_spine(const NicContext& nic, Picoseconds start_time,
                                                   std::uint32_t peer_count) const {
  return has_latin_square_
             ? kNoIndex
             : get_scheduled_spine(nic, compute_slot(nic, start_time), peer_count > 1);
}

PlaneMask SourceRoutePolicy::take_plain_route(const NicContext& nic, const PathHealth& health,
                                              const PeerPaths& paths, PlaneMask planes,
                                              std::uint32_t spine, std::int64_t nic_backlog,
                                              Picoseconds now) {
  const PlaneMask retired_planes = health.find_retired_routes(nic, paths, spine) & planes;
  if (retired_planes != 0 && (retired_planes == planes || has_idle_slot(nic, retired_planes, now) ||
                              !is_idling_cheap(*nic.profile, health, nic_backlog))) [[unlikely]] {
    return 0;
  }
  detour_limiter_.record_unused_slots(spine,
                                      paths.leaf == nic.location.leaf ? planes : retired_planes);
  return planes ^ retired_planes;
}

Route SourceRoutePolicy::select_detour(NicContext& nic, const PathHealth& health,
                                       const PeerPaths& paths, PlaneMask planes, bool is_free) {
  Route route = {.planes = 0, .label = kNoIndex, .idle_planes = 0, .skipped_planes = planes};
  while (route.planes == 0 && route.skipped_planes != 0) {
    const std::uint32_t plane = find_lowest_bit(route.skipped_planes);
    const std::uint32_t spine = detour_limiter_.find_spine(nic, plane, [&](std::uint32_t label) {
      return is_usable_detour(nic, health, paths, label, PlaneMask{1} << plane);
    });
    const bool is_admitted =
        spine != kNoIndex && (is_free || detour_limiter_.admit_detour(nic, plane, spine));
    route.label = spine != kNoIndex ? spine : route.label;
    route.skipped_planes ^= PlaneMask{1} << plane;
    (is_admitted ? route.planes : route.idle_planes) |= PlaneMask{1} << plane;
  }
  return route;
}

}  // namespace spray::transport
