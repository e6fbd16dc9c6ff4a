#pragma once

#include "transport/path/path_policy_base.hpp"

// The path policies that keep no state.
namespace spray::transport {

// `path_selection = "adaptive"` on a host network: random labels, on the planes that work.
class HostPathPolicy : public PathPolicyBase {
 public:
  static constexpr PathTraits kTraits = {.is_striped = true, .retires_planes = true};

  [[nodiscard]] static bool is_selected(const Profile& profile) {
    return !profile.is_fabric() && profile.config.path_selection == PathSelection::kAdaptive;
  }
};

// `path_selection = "oblivious"`: a random label for each stripe.
class ObliviousPolicy : public PathPolicyBase {
 public:
  static constexpr PathTraits kTraits = {.is_striped = true};

  [[nodiscard]] static bool is_selected(const Profile& profile) {
    return profile.config.path_selection == PathSelection::kOblivious;
  }
};

// `path_selection = "single-path"`: one plane and one label for each connection, by hash.
class SinglePathPolicy : public PathPolicyBase {
 public:
  static constexpr PathTraits kTraits = {};

  [[nodiscard]] static bool is_selected(const Profile& profile) {
    return profile.config.path_selection == PathSelection::kSinglePath;
  }

  [[nodiscard]] static PlaneMask get_peer_planes(const NicContext& nic, const PeerPaths& paths,
                                                 PlaneMask planes) {
    return get_route(nic, paths, planes).planes;
  }
  [[nodiscard]] static Route select_route(NicContext& nic, const PathHealth& /*health*/,
                                          SendConnection& connection, const RouteRequest& request) {
    return get_route(nic, connection.paths, request.ready.planes);
  }
  [[nodiscard]] static Route select_probe_route(NicContext& nic, SendConnection& connection,
                                                std::uint32_t /*plane_count*/,
                                                bool /*uses_down_planes*/) {
    return get_route(nic, connection.paths, nic.get_up_planes());
  }

 private:
  static Route get_route(const NicContext& nic, const PeerPaths& paths, PlaneMask planes) {
    const Profile& profile = *nic.profile;
    const std::uint64_t hash = hash_values(profile.seed, nic.id, paths.peer);
    const std::uint32_t plane = find_next_plane(planes, reduce_to_range(hash, profile.plane_count));
    return {PlaneMask{1} << plane, reduce_to_range(mix_bits(hash), profile.label_count)};
  }
};

}  // namespace spray::transport
