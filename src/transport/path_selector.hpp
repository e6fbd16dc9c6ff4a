#pragma once

#include "transport/path/detour_limiter.hpp"
#include "transport/path/label_cache.hpp"
#include "transport/path/path_health.hpp"

namespace spray::transport {

struct RouteRequest {
  std::uint32_t connection_index;
  PortPacer::ReadyPorts ready;
  std::uint32_t planned_spine;  // kNoIndex unless the write has spines of its own.
  std::uint32_t lost_spine;     // kNoIndex unless the packets were lost there, and not trimmed.
  bool has_other_peers;
  std::uint64_t paced_stripe_count;  // Through the uplinks of an oversubscribed leaf.
  bool is_congested;
  Picoseconds now;
};

struct Route {
  PlaneMask planes;  // If empty, `idle_planes` or `skipped_planes` is not.
  std::uint32_t label;
  PlaneMask idle_planes = 0;     // Ports that skip this slot.
  PlaneMask skipped_planes = 0;  // Ports that skip this label, and are free for the next stripe.
};

// Chooses the label and the planes of each data stripe, by the configured policy.
class PathSelector {
 public:
  void add_connection(const Profile& profile) {
    if (profile.recycles_labels) {
      caches_.emplace_back();
    }
  }

  // The subset of the NIC's `usable_planes` on which data may go to the peer. Never empty.
  [[nodiscard]] static PlaneMask get_peer_planes(const NicContext& nic, const PeerPaths& paths,
                                                 PlaneMask usable_planes) {
    if (const PlaneMask plane_bit = PlaneMask{1} << paths.verified_plane;
        paths.has_verified_route && (usable_planes & plane_bit) != 0) {
      return plane_bit;
    }
    if (nic.profile->config.path_selection == PathSelection::kSinglePath) {
      return get_single_route(nic, paths, usable_planes).planes;
    }
    return PathHealth::get_usable_planes(paths, usable_planes);
  }

  // Returns a label and the subset of the ready planes on which it may be used.
  [[nodiscard]] Route select_route(NicContext& nic, const PathHealth& health,
                                   const PeerPaths& paths, const RouteRequest& request);

  // The detour of the first of `planes` that the DetourLimiter admits, or that has a usable spine
  // if the detour `is_free`. The planes before it idle, and those after it are skipped. The label
  // is kNoIndex if none of `planes` has a usable spine.
  [[nodiscard, gnu::noinline]] Route select_detour(NicContext& nic, const PathHealth& health,
                                                   const PeerPaths& paths, PlaneMask planes,
                                                   bool is_free = false);

  // The route of the next probe to a silent peer: up to `plane_count` planes from `next_plane` on,
  // whatever their verdicts.
  [[nodiscard]] static Route select_probe_route(NicContext& nic, const PeerPaths& paths,
                                                std::uint32_t plane_count, std::uint8_t& next_plane,
                                                bool uses_down_planes);

  DetourLimiter& get_detour_limiter() { return detour_limiter_; }

  // A stripe sent on `route` arrived whole and unmarked.
  void record_delivery(std::uint32_t connection_index, Route route) {
    caches_[connection_index].insert(route.planes, route.label);
  }

  void record_loss(const Profile& profile, std::uint32_t connection_index, Picoseconds now) {
    if (profile.recycles_labels) {
      caches_[connection_index].remember_loss_until(now + profile.hold_down_time);
    }
  }

  void prefetch_labels(std::uint32_t connection_index) const {
    if (!caches_.empty()) {
      prefetch_object(caches_[connection_index]);
    }
  }

  [[nodiscard]] std::size_t get_memory_size() const {
    return caches_.get_memory_size() + detour_limiter_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(detour_limiter_, caches_);
  }

 private:
  static Route get_single_route(const NicContext& nic, const PeerPaths& paths, PlaneMask planes);
  Route select_source_route(NicContext& nic, const PathHealth& health, const PeerPaths& paths,
                            const RouteRequest& request);

  DetourLimiter detour_limiter_;
  FlatArray<LabelCache> caches_;  // One for each connection, if the policy recycles labels.
};

}  // namespace spray::transport
