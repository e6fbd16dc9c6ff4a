// The part of PathHealth that concerns the cores on the routes to other pods.

#include "transport/path/path_health.hpp"

namespace spray::transport {

PlaneMask PathHealth::find_retired_cores(const NicContext& nic, const CoreHealth::Route& route,
                                         bool avoids_suspects, Picoseconds now) const {
  return (avoids_suspects ? cores_.find_suspect_planes(route)
                          : cores_.find_retired_planes(route, now)) |
         drains_.find_cores(nic.profile->topology->get_pod(nic.location.leaf), route.pod,
                            route.spine, route.core_code - 1);
}

std::optional<ComponentHealth::Evidence> PathHealth::record_core_loss(
    const NicContext& nic, const PeerPaths& paths, const SentRoute& route,
    ComponentHealth::Evidence evidence, Picoseconds now) {
  if (route.core_code == 0 || evidence == ComponentHealth::Evidence::kDoubtfulLoss) {
    return evidence;
  }
  const Profile& profile = *nic.profile;
  switch (cores_.record_loss(profile,
                             {profile.topology->get_pod(paths.leaf), route.label, route.core_code},
                             route.plane, route.send_time, now)) {
    case CoreHealth::Cause::kUnknown:
      return ComponentHealth::Evidence::kDoubtfulLoss;
    case CoreHealth::Cause::kCore:
      return std::nullopt;
    default:
      return evidence;
  }
}

std::uint32_t PathHealth::select_link_label(NicContext& nic, Component link,
                                            Picoseconds now) const {
  const RouteLabelFormat& format = nic.profile->label_format;
  const std::uint32_t core_count = format.get_core_count();
  if (core_count == 0 || nic.profile->topology->get_leaf_distance(
                             nic.location.leaf, link.get_node()) != Distance::kFabric) {
    return link.get_spine();
  }
  const std::uint32_t first_core = nic.draw_below(core_count);
  for (std::uint32_t core = first_core; core < first_core + core_count; ++core) {
    const CoreHealth::Route route = {nic.profile->topology->get_pod(link.get_node()),
                                     link.get_spine(), core % core_count + 1};
    if ((find_retired_cores(nic, route, /*avoids_suspects=*/true, now) & link.get_plane_bit()) ==
        0) {
      return format.make_label(route.spine, route.core_code);
    }
  }
  return link.get_spine();
}

}  // namespace spray::transport
