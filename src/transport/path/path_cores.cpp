// The part of PathHealth that concerns the cores on the routes to other pods.

#include "transport/path/path_health.hpp"

namespace spray::transport {

PlaneMask PathHealth::find_retired_cores(const NicContext& nic, const CoreHealth::Route& route,
                                         bool avoids_suspects, Picoseconds now) const {
  return (avoids_suspects ? cores_.find_suspect_planes(route, now) : 0) |
         cores_.find_retired_planes(route, now) |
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

// The arbiter of a leaf's link to a spine also probes that spine's cores, towards each other pod.
void PathHealth::scan_cores(NicContext& nic, Picoseconds now) {
  constexpr std::size_t kMaxProbeCount = 1024;  // No further pod begins beyond it.
  const Profile& profile = *nic.profile;
  const std::uint32_t core_count = profile.label_format.get_core_count();
  if (core_count == 0 || !profile.paths.retires_links || core_scan_.get_probe_count() != 0) {
    return;
  }
  const Topology& topology = *profile.topology;
  const std::uint32_t own_pod = topology.get_pod(nic.location.leaf);
  const std::uint32_t pod_count = topology.get_config().pod_count;
  const auto add_spine = [&](std::uint32_t pod, std::uint32_t plane, std::uint32_t spine) {
    const std::uint32_t leaf_count = topology.get_pod_leaf_count();
    const std::span<const NicId> nics =
        topology.get_leaf_nics(pod * leaf_count + nic.draw_below(leaf_count));
    const std::size_t first_index = nic.draw_below(static_cast<std::uint32_t>(nics.size()));
    for (std::size_t offset = 0; offset < nics.size(); ++offset) {
      const NicId target = nics[(first_index + offset) % nics.size()];
      if ((profile.get_location(target).plane_mask >> plane & 1) != 0) {
        for (std::uint32_t core = 0; core < core_count; ++core) {
          if ((drains_.find_cores(own_pod, pod, spine, core) >> plane & 1) == 0) {
            core_scan_.add_probe({{pod, spine, core + 1}, plane, target}, now);
          }
        }
        return;
      }
    }
  };
  for (std::uint32_t offset = 1;
       offset < pod_count && core_scan_.get_probe_count() < kMaxProbeCount; ++offset) {
    visit_planes(get_usable_planes(nic), [&](std::uint32_t plane) {
      LinkArbiter::visit_spines(nic, plane, [&](std::uint32_t spine) {
        add_spine((own_pod + offset) % pod_count, plane, spine);
      });
    });
  }
  next_core_scan_packet_count_ =
      nic.counters.data_packets + kPacketsPerScanProbe * core_scan_.get_probe_count();
}

void PathHealth::run_core_scan(NicContext& nic, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const Picoseconds reply_timeout =
      2 * get_min_rtt(profile) +
      static_cast<std::int64_t>(core_scan_.get_probe_count()) * profile.header_time;
  for (const CoreScan::Probe& probe : core_scan_.run_round(nic, reply_timeout, now)) {
    const LinkFields notice = {
        probe.plane, profile.label_format.make_label(probe.route.spine, probe.route.core_code),
        nic.id, profile.get_location(probe.target).leaf};
    handle_core_notice(nic, notice, now);
    visit_neighbors(nic, probe.plane, [&](NicId neighbor) {
      send_link_packet(nic, PacketKind::kLinkNotice, neighbor, notice, HeaderFlags::kIsLinkRetired);
    });
  }
}

void PathHealth::handle_core_notice(NicContext& nic, const LinkFields& notice, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const RouteLabelFormat& format = profile.label_format;
  cores_.retire_core(profile,
                     {profile.topology->get_pod(notice.far_leaf), format.get_spine(notice.spine),
                      format.get_core_code(notice.spine)},
                     notice.plane, steps_.get_period(), now);
}

}  // namespace spray::transport
