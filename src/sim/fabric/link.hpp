#pragma once

#include <cstdint>

namespace spray::fabric {

// The four directed links of a path between leaves, in order. A path inside a leaf has the first
// and the last.
enum class Hop : std::uint8_t { kNicToLeaf, kLeafToSpine, kSpineToLeaf, kLeafToNic };

constexpr bool is_nic_hop(Hop hop) { return hop == Hop::kNicToLeaf || hop == Hop::kLeafToNic; }

// Whether `hop` points towards the spines.
constexpr bool is_upward_hop(Hop hop) { return hop <= Hop::kLeafToSpine; }

// One direction of a link, and the egress port that feeds it. Every link has a leaf at one end.
struct Link {
  Hop hop;
  std::uint32_t plane;
  std::uint32_t leaf;
  std::uint32_t peer;  // The other end: a NIC id if is_nic_hop(hop), otherwise a spine index.
};

}  // namespace spray::fabric
