#include "transport/route_table.hpp"

#include <utility>

namespace spray::transport {
namespace {

// Probes sent a round trip apart. If none is answered, the route is down rather than lossy.
constexpr std::uint8_t kInitialProbeCount = 2;

void record_event(NicContext& nic, const RetiredRoute& route, bool is_retired, Picoseconds now) {
  if (!route.is_avoided) {
    return;
  }
  nic.record_path_event({.time = now,
                         .node = route.leaf,
                         .spine = route.spine,
                         .plane = route.plane,
                         .scope = PathEvent::Scope::kFabricLink,
                         .is_retired = is_retired});
}

// The fault may be the target's own port, so half of the later probes go to any NIC of its leaf.
NicId select_probe_target(NicContext& nic, const RetiredRoute& route) {
  if (route.probe_count <= kInitialProbeCount || nic.draw_below(2) == 0) {
    return route.probe_target;
  }
  const std::span<const NicId> nics = nic.profile->topology->get_leaf_nics(route.leaf);
  const NicId target = nics[nic.draw_below(static_cast<std::uint32_t>(nics.size()))];
  return ((nic.profile->get_location(target).plane_mask >> route.plane) & 1) != 0
             ? target
             : route.probe_target;
}

}  // namespace

template <typename Predicate>
void RouteTable::restore_routes(NicContext& nic, Picoseconds now, Predicate is_restored) {
  const auto restored_count = std::erase_if(routes_, [&](RetiredRoute& route) {
    if (!is_restored(route)) {
      return false;
    }
    record_event(nic, route, false, now);
    return true;
  });
  if (restored_count != 0) {
    update_summaries(nic);
  }
}

void RouteTable::retire_route(NicContext& nic, std::uint32_t leaf, NicId probe_target,
                              std::uint32_t plane, std::uint32_t spine, Picoseconds now,
                              bool needs_probe) {
  if (std::ranges::any_of(routes_, [&](const RetiredRoute& route) {
        return route.leaf == leaf && route.plane == plane && route.spine == spine;
      })) {
    return;
  }
  // A link of the NIC's own leaf explains the losses to every other leaf.
  bool is_full = routes_.size() >= nic.profile->max_retired_route_count;
  restore_routes(nic, now, [&](const RetiredRoute& route) {
    const bool is_explained =
        leaf == nic.location.leaf && route.plane == plane && route.spine == spine;
    return std::exchange(is_full, false) || is_explained;
  });
  routes_.push_back({.due_time = now,
                     .leaf = leaf,
                     .probe_target = probe_target,
                     .spine = static_cast<std::uint16_t>(spine),
                     .plane = static_cast<std::uint8_t>(plane),
                     .state = RetiredRoute::State::kProbing,
                     .probe_count = 0,
                     .is_avoided = !needs_probe && now >= diffuse_loss_end_time_});
  record_event(nic, routes_.back(), true, now);
  update_summaries(nic);
}

void RouteTable::forget_routes(NicContext& nic, std::uint32_t leaf, PlaneMask planes,
                               std::uint32_t spine, Picoseconds now) {
  restore_routes(nic, now, [&](const RetiredRoute& route) {
    return route.leaf == leaf && leaf != nic.location.leaf && route.spine == spine &&
           ((planes >> route.plane) & 1) != 0;
  });
}

void RouteTable::forget_plane(NicContext& nic, std::uint32_t leaf, std::uint32_t plane,
                              Picoseconds now) {
  restore_routes(nic, now, [&](const RetiredRoute& route) {
    return route.plane == plane && (route.leaf == leaf || leaf == nic.location.leaf);
  });
}

void RouteTable::handle_probe_reply(NicContext& nic, std::uint32_t leaf, std::uint32_t plane,
                                    std::uint32_t spine, Picoseconds now) {
  // Counted separately: the NIC's own links, and its routes to other leaves.
  std::array<std::uint32_t, 2> lossy_counts = {};
  restore_routes(nic, now, [&](RetiredRoute& route) {
    const bool is_own_link = route.leaf == nic.location.leaf;
    if (route.state == RetiredRoute::State::kProbing && route.plane == plane &&
        route.spine == spine && (is_own_link || route.leaf == leaf)) {
      if (route.probe_count > kInitialProbeCount) {
        return true;
      }
      route.state = RetiredRoute::State::kLossy;
      route.due_time = now + nic.profile->lossy_route_hold_time;
    }
    lossy_counts[is_own_link ? 1 : 0] += route.state == RetiredRoute::State::kLossy ? 1 : 0;
    return false;
  });
  // So many lossy routes mean that the loss is everywhere. Retiring some of them would then cost
  // their capacity and save few packets.
  if (std::ranges::max(lossy_counts) > nic.profile->max_lossy_route_count) {
    diffuse_loss_end_time_ = now + nic.profile->hold_down_time;
  }
  if (now < diffuse_loss_end_time_) {
    restore_routes(nic, now, [](const RetiredRoute& route) {
      return route.state == RetiredRoute::State::kLossy;
    });
  }
}

Picoseconds RouteTable::run_timers(NicContext& nic, NicId remote_peer, Picoseconds now) {
  const Profile& profile = *nic.profile;
  restore_routes(nic, now, [&](const RetiredRoute& route) {
    return route.state == RetiredRoute::State::kLossy && route.due_time <= now;
  });
  Picoseconds next_time = kNever;
  for (RetiredRoute& route : routes_) {
    if (route.due_time <= now) {
      const NicId target =
          route.leaf == nic.location.leaf ? remote_peer : select_probe_target(nic, route);
      if (target != nic.id) {
        nic.queue_probe(target, PlaneMask{1} << route.plane, route.spine, now);
        if (route.probe_count <= kInitialProbeCount) {
          ++route.probe_count;
        }
        if (route.probe_count > kInitialProbeCount && !std::exchange(route.is_avoided, true)) {
          record_event(nic, route, true, now);
          update_summaries(nic);
        }
      }
      route.due_time = now + (route.probe_count <= kInitialProbeCount ? profile.round_trip
                                                                      : profile.probe_interval);
    }
    next_time = std::min(next_time, route.due_time);
  }
  return next_time;
}

void RouteTable::update_summaries(const NicContext& nic) {
  spine_filter_ = 0;
  advertised_links_ = kEmptyAdvertisement.retired_links;
  std::size_t advertised_count = 0;
  // The newest first: senders have had the least time to learn of them by themselves.
  for (auto route = routes_.rbegin(); route != routes_.rend(); ++route) {
    spine_filter_ |= std::uint64_t{1} << (route->spine % 64);
    if (route->leaf == nic.location.leaf && route->is_avoided &&
        advertised_count < advertised_links_.size()) {
      advertised_links_[advertised_count++] = encode_link(route->plane, route->spine);
    }
  }
}

}  // namespace spray::transport
