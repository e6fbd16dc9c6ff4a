#pragma once

#include "transport/path/path_policy_base.hpp"

namespace spray::transport {

// `path_selection = "ecmp"`: each connection has `queue_pairs` fixed paths. Their labels are
// hashes, and their planes follow each other from a hashed first one.
class EcmpPolicy : public PathPolicyBase {
 public:
  static constexpr std::string_view kName = "ecmp";
  static constexpr PathTraits kTraits = {.has_fixed_paths = true};

  // A queue pair whose plane is not in `planes` moves to the next that is.
  [[nodiscard]] static PlaneMask get_peer_planes(const NicContext& nic, const PeerPaths& paths,
                                                 PlaneMask planes) {
    const Profile& profile = *nic.profile;
    const std::uint32_t first_plane = get_first_plane(profile, hash_connection(nic, paths));
    PlaneMask peer_planes = 0;
    for (std::uint32_t index = 0; index < profile.connection_port_count; ++index) {
      peer_planes |=
          PlaneMask{1} << find_next_plane(planes, (first_plane + index) % profile.plane_count);
    }
    return peer_planes;
  }
  [[nodiscard]] static Route select_route(NicContext& nic, const PathHealth& /*health*/,
                                          SendConnection& connection, const RouteRequest& request) {
    return select_queue_pair(nic, connection, request.ready.planes);
  }
  [[nodiscard]] static Route select_probe_route(NicContext& nic, SendConnection& connection,
                                                std::uint32_t /*plane_count*/,
                                                bool /*uses_down_planes*/) {
    return select_queue_pair(nic, connection,
                             get_peer_planes(nic, connection.paths, nic.get_up_planes()));
  }

 private:
  static std::uint64_t hash_connection(const NicContext& nic, const PeerPaths& paths) {
    return hash_values(nic.profile->seed, nic.id, paths.peer);
  }
  static std::uint32_t get_first_plane(const Profile& profile, std::uint64_t hash) {
    return reduce_to_range(hash, profile.plane_count);
  }

  // Takes `planes` in turn, and one of a plane's queue pairs at random.
  static Route select_queue_pair(NicContext& nic, SendConnection& connection, PlaneMask planes) {
    const Profile& profile = *nic.profile;
    const std::uint64_t hash = hash_connection(nic, connection.paths);
    const PlaneMask plane = PortPacer::take_in_rotation(planes, 1, connection.next_plane);
    const std::uint32_t pair_count = profile.config.queue_pair_count;
    std::uint32_t index =
        (find_lowest_bit(plane) + profile.plane_count - get_first_plane(profile, hash)) %
        profile.plane_count;
    index = std::min(index, profile.connection_port_count - 1);
    if (const std::uint32_t count = (pair_count - index - 1) / profile.port_count + 1; count > 1) {
      const auto draw = static_cast<std::uint32_t>(nic.draw_fraction() * static_cast<float>(count));
      index += profile.port_count * std::min(draw, count - 1);
    }
    return {plane, reduce_to_range(mix_bits(hash + index), profile.label_count)};
  }
};

// `path_selection = "single-path"`: the same with one queue pair, whatever `queue_pairs` is.
class SinglePathPolicy : public EcmpPolicy {
 public:
  static constexpr std::string_view kName = "single-path";
};

}  // namespace spray::transport
