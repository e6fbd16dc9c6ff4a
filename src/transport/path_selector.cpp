#include "transport/path_selector.hpp"

namespace spray::transport {

namespace {

// Every NIC of a leaf steps through the spines once a slot, each from its own port's offset, so
// they load the uplinks evenly. A NIC with several peers draws the leaf's offset anew in each
// cycle: a fixed one would resonate with the period of its peer order. A paced NIC keeps no slots,
// and steps once a stripe. The time that ACKs took does not count: a NIC would skip a spine for it,
// and the skips of all NICs would drive each queue like random arrivals.
std::uint32_t get_scheduled_spine(const NicContext& nic, const RouteRequest& request) {
  const Profile& profile = *nic.profile;
  const auto slot = profile.paces_uplinks
                        ? request.paced_stripe_count
                        : static_cast<std::uint64_t>(
                              (request.ready.latest_start_time - nic.ports.get_control_time()) /
                              profile.slot_time);
  const std::uint64_t cycle = slot / profile.label_count;
  const std::uint32_t offset = reduce_to_range(
      hash_values(profile.seed + nic.location.leaf, request.has_other_peers ? cycle : 0),
      profile.label_count);
  const auto position = static_cast<std::uint32_t>(slot - cycle * profile.label_count);
  return (nic.location.port * profile.port_stride + position + offset) % profile.label_count;
}

}  // namespace

Route PathSelector::select_route(NicContext& nic, const PathHealth& health, const PeerPaths& paths,
                                 const RouteRequest& request) {
  const PlaneMask ready_planes = request.ready.planes;
  const Profile& profile = *nic.profile;
  if (paths.has_verified_route) {
    return {ready_planes, paths.verified_label};
  }
  if (profile.retires_links) {
    return select_source_route(nic, health, paths, request);
  }
  if (profile.config.path_selection == PathSelection::kSinglePath) {
    return get_single_route(nic, paths, ready_planes);
  }
  if (profile.recycles_labels) {
    LabelCache& cache = caches_[request.connection_index];
    if (const auto entry = cache.take_entry(ready_planes, cache.has_recent_loss(request.now))) {
      return {entry->planes, entry->label};
    }
  }
  return {ready_planes, nic.draw_below(profile.label_count)};
}

Route PathSelector::select_probe_route(NicContext& nic, const PeerPaths& paths,
                                       std::uint32_t plane_count, std::uint8_t& next_plane,
                                       bool uses_down_planes) {
  const Profile& profile = *nic.profile;
  const PlaneMask planes = select_nonempty(nic.up_planes, nic.location.plane_mask);
  if (profile.config.path_selection == PathSelection::kSinglePath) {
    return get_single_route(nic, paths, planes);
  }
  return {PortPacer::take_in_rotation(uses_down_planes ? nic.location.plane_mask : planes,
                                      plane_count, next_plane),
          nic.draw_below(profile.label_count)};
}

Route PathSelector::get_single_route(const NicContext& nic, const PeerPaths& paths,
                                     PlaneMask planes) {
  const Profile& profile = *nic.profile;
  const std::uint64_t hash = hash_values(profile.seed, nic.id, paths.peer);
  const std::uint32_t plane = find_next_plane(planes, reduce_to_range(hash, profile.plane_count));
  return {PlaneMask{1} << plane, reduce_to_range(mix_bits(hash), profile.label_count)};
}

Route PathSelector::select_source_route(NicContext& nic, const PathHealth& health,
                                        const PeerPaths& paths, const RouteRequest& request) {
  const PlaneMask ready_planes = request.ready.planes;
  const Profile& profile = *nic.profile;
  std::uint32_t scheduled_spine =
      request.planned_spine != kNoIndex ? request.planned_spine : get_scheduled_spine(nic, request);
  // A doubtful loss retires no route, and the timers can resonate with the cycle of the spines.
  if (scheduled_spine == request.lost_spine) [[unlikely]] {
    const std::uint32_t spine =
        (scheduled_spine + 1 + nic.draw_below(profile.label_count - 1)) % profile.label_count;
    if ((health.find_retired_routes(nic, paths, spine) & ready_planes) == 0) {
      scheduled_spine = spine;
    }
  }
  const PlaneMask retired_planes =
      health.find_retired_routes(nic, paths, scheduled_spine) & ready_planes;
  detour_limiter_.record_unused_slots(
      scheduled_spine, paths.leaf == nic.location.leaf ? ready_planes : retired_planes);
  if (retired_planes == 0) [[likely]] {
    return {ready_planes, scheduled_spine};
  }
  // A port that idles for this slot gives up exactly the capacity that its plane has lost, and
  // risks no queue. That is too costly only if the lost share is large.
  constexpr std::uint32_t kRoutesPerIdleSlot = 64;
  const bool is_loss_small = health.get_retired_link_count() * kRoutesPerIdleSlot <=
                             std::size_t{profile.port_count} * profile.label_count;
  if (!is_loss_small && !profile.paces_uplinks) {
    detour_limiter_.allocate_state(profile);
  }
  const bool should_idle = is_loss_small || (profile.paces_uplinks && request.is_congested);
  if (retired_planes != ready_planes) {
    const PlaneMask idle_planes = should_idle ? retired_planes : 0;
    return {ready_planes ^ retired_planes, scheduled_spine, idle_planes,
            retired_planes ^ idle_planes};
  }
  // A retransmission that avoids a plane may never advance a paced NIC's rotation to a usable slot.
  const bool is_free =
      request.lost_spine != kNoIndex ||
      (profile.paces_uplinks ? !request.is_congested : is_loss_small && profile.port_count > 1);
  const Route detour = select_detour(nic, health, paths, ready_planes, is_free);
  // Idling is safe only if a later slot has a usable spine.
  return detour.label != kNoIndex ? detour : Route{ready_planes, nic.draw_label()};
}

Route PathSelector::select_detour(NicContext& nic, const PathHealth& health, const PeerPaths& paths,
                                  PlaneMask planes, bool is_free) {
  Route route = {.planes = 0, .label = kNoIndex, .idle_planes = 0, .skipped_planes = planes};
  while (route.planes == 0 && route.skipped_planes != 0) {
    const std::uint32_t plane = find_lowest_bit(route.skipped_planes);
    const std::uint32_t spine = detour_limiter_.find_spine(nic, plane, [&](std::uint32_t label) {
      return (health.find_retired_routes(nic, paths, label) >> plane & 1) == 0;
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
