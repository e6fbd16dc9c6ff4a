#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/topology.hpp"

namespace spray::fabric {

// The directed links of a route. list_hops gives their order.
enum class Hop : std::uint8_t {
  kNicToLeaf,
  kLeafToSpine,
  kSpineToLeaf,
  kLeafToNic,
  kSpineToCore,
  kCoreToSpine
};

constexpr bool is_nic_hop(Hop hop) { return hop == Hop::kNicToLeaf || hop == Hop::kLeafToNic; }
constexpr bool is_core_hop(Hop hop) { return hop >= Hop::kSpineToCore; }

// Whether `hop` points away from the NICs.
constexpr bool is_upward_hop(Hop hop) {
  return hop <= Hop::kLeafToSpine || hop == Hop::kSpineToCore;
}

constexpr LinkTier get_tier(Hop hop) {
  if (is_nic_hop(hop)) {
    return LinkTier::kNic;
  }
  return is_core_hop(hop) ? LinkTier::kCore : LinkTier::kUplink;
}

inline std::span<const Hop> list_hops(Distance distance) {
  using enum Hop;
  static constexpr std::array kLeafHops{kNicToLeaf, kLeafToNic};
  static constexpr std::array kPodHops{kNicToLeaf, kLeafToSpine, kSpineToLeaf, kLeafToNic};
  static constexpr std::array kFabricHops{kNicToLeaf,   kLeafToSpine, kSpineToCore,
                                          kCoreToSpine, kSpineToLeaf, kLeafToNic};
  if (distance == Distance::kLeaf) {
    return kLeafHops;
  }
  return distance == Distance::kPod ? std::span<const Hop>(kPodHops) : kFabricHops;
}

// One direction of a link, and the egress port that feeds it.
struct Link {
  Hop hop;
  std::uint32_t plane;
  std::uint32_t leaf;      // At one end. Of a core link, Topology::get_core_owner.
  std::uint32_t peer;      // A NIC id if is_nic_hop(hop), otherwise a spine index.
  std::uint32_t pod = 0;   // Of the spine.
  std::uint32_t core = 0;  // Of a core link.
};

// `hop` is between a leaf and a spine.
inline Link make_uplink(const Topology& topology, Hop hop, std::uint32_t plane, std::uint32_t leaf,
                        std::uint32_t spine) {
  return {hop, plane, leaf, spine, topology.get_pod(leaf)};
}

inline Link make_core_link(const Topology& topology, Hop hop, std::uint32_t plane,
                           const CoreLink& link) {
  return {hop, plane, topology.get_core_owner(link.spine), link.spine, link.pod, link.core};
}

}  // namespace spray::fabric
