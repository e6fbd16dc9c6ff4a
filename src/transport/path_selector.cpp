#include "transport/path_selector.hpp"

#include <utility>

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
  // The stripes of one instant share a label, so that the driver can send them as one batch.
  if (profile.topology == nullptr) {
    return {ready_planes,
            reduce_to_range(hash_values(profile.seed, request.now.count()), profile.label_count)};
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
                                       std::uint32_t plane_count, std::uint8_t& next_plane) {
  const Profile& profile = *nic.profile;
  const PlaneMask planes = select_nonempty(nic.up_planes, nic.location.plane_mask);
  if (profile.config.path_selection == PathSelection::kSinglePath) {
    return get_single_route(nic, paths, planes);
  }
  return {PortPacer::take_in_rotation(planes, plane_count, next_plane),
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
  // A detour must not take the next write's spine: in a Latin square that is always the same one.
  const bool is_detour = std::exchange(detour_planes_, 0) == ready_planes;
  if (retired_planes == 0 && !is_detour) {
    return {ready_planes, scheduled_spine};
  }
  const auto draw_detours = [&] {
    if (profile.paces_uplinks) {
      return request.is_congested ? PlaneMask{0} : retired_planes;
    }
    return detour_limiter_.draw_detours(nic, retired_planes);
  };
  // A port that idles for this slot gives up exactly the capacity that its plane has lost, where
  // another spine would only move the excess to a queue. That is too costly if the fabric is not
  // the bottleneck and the lost share is large; the next stripe then takes the port.
  constexpr std::uint32_t kRoutesPerIdleSlot = 64;
  // A single route can have both of its links retired.
  const std::size_t link_count = health.get_retired_link_count();
  const bool is_loss_small = (link_count <= 2 ? 1 : link_count) * kRoutesPerIdleSlot <=
                             std::size_t{count_bits(nic.location.plane_mask)} * profile.label_count;
  if (retired_planes != ready_planes && !is_detour) {
    const PlaneMask idle_planes = is_loss_small ? retired_planes : retired_planes ^ draw_detours();
    detour_planes_ = profile.paces_uplinks ? 0 : retired_planes ^ idle_planes;
    return {ready_planes & ~retired_planes, scheduled_spine, idle_planes,
            profile.paces_uplinks ? retired_planes ^ idle_planes : 0};
  }
  // Random draws first, since a linear search would overload the spine after a retired one.
  constexpr std::uint32_t kDrawCount = 4;
  std::uint32_t spine = 0;
  for (std::uint32_t attempt = 0; attempt < kDrawCount + profile.label_count; ++attempt) {
    spine = attempt < kDrawCount ? nic.draw_below(profile.label_count)
                                 : (spine + 1) % profile.label_count;
    const PlaneMask planes = ready_planes & ~health.find_retired_routes(nic, paths, spine);
    if (planes != 0) {
      // Idling is safe only now, when a later slot is known to have a usable spine.
      // A repeat that avoids a plane may never advance a paced NIC's rotation to that slot.
      return is_detour || request.lost_spine != kNoIndex || draw_detours() != 0
                 ? Route{planes, spine}
                 : Route{0, spine, ready_planes};
    }
  }
  return {ready_planes, spine};
}

}  // namespace spray::transport
