#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "host/backend/options.hpp"
#include "transport/bits.hpp"

namespace spray::udp {

// One direction of a path to a peer: the socket from which a datagram leaves.
struct Route {
  std::uint32_t plane;
  std::uint32_t port_index;

  bool operator==(const Route&) const = default;
};

struct RouteSet {
  static constexpr std::uint32_t kMaxPortCount = 64;

  std::array<std::uint64_t, backend::kMaxUdpPlaneCount> port_masks{};  // By plane.

  void add_route(Route route) { port_masks[route.plane] |= std::uint64_t{1} << route.port_index; }

  [[nodiscard]] bool contains_route(Route route) const {
    return (port_masks[route.plane] >> route.port_index & 1U) != 0;
  }

  [[nodiscard]] PlaneMask get_planes() const {
    PlaneMask planes = 0;
    for (std::uint32_t plane = 0; plane < port_masks.size(); ++plane) {
      planes |= port_masks[plane] != 0 ? PlaneMask{1} << plane : 0;
    }
    return planes;
  }

  // Returns the set's first port of `route.plane` from `route.port_index` on, in cyclic order.
  // Returns `route` if the set lacks that plane.
  [[nodiscard]] Route select_port(Route route) const {
    if (const std::uint64_t ports = port_masks[route.plane]; ports != 0) {
      route.port_index += std::countr_zero(std::rotr(ports, static_cast<int>(route.port_index)));
      route.port_index %= kMaxPortCount;
    }
    return route;
  }

  // The same, on the set's first plane from `route.plane` on. Returns `route` if the set is empty.
  [[nodiscard]] Route select_route(Route route) const {
    if (const PlaneMask planes = get_planes(); planes != 0) {
      route.plane = transport::find_next_plane(planes, route.plane);
    }
    return select_port(route);
  }
};

}  // namespace spray::udp
