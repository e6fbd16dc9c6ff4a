#pragma once

#include <compare>
#include <cstdint>

#include "base/topology.hpp"
#include "transport/work.hpp"

namespace spray::metrics {

// A link, in both directions. The fields are those of transport::PathEvent.
struct LinkId {
  using Scope = transport::PathEvent::Scope;

  std::uint32_t node;   // The leaf index of a fabric link, or the NIC id of a NIC link.
  std::uint16_t spine;  // 0 for a NIC link.
  std::uint8_t plane;
  Scope scope;

  auto operator<=>(const LinkId&) const = default;
};

constexpr LinkId make_fabric_link(std::uint32_t plane, std::uint32_t leaf, std::uint32_t spine) {
  return {leaf, static_cast<std::uint16_t>(spine), static_cast<std::uint8_t>(plane),
          LinkId::Scope::kFabricLink};
}

constexpr LinkId make_nic_link(std::uint32_t plane, NicId nic) {
  return {nic, 0, static_cast<std::uint8_t>(plane), LinkId::Scope::kNicLink};
}

// Its `node` has the pod and the core.
constexpr LinkId make_core_link(std::uint32_t plane, const CoreLink& link) {
  return {link.pod * kMaxCorePortCount + link.core, static_cast<std::uint16_t>(link.spine),
          static_cast<std::uint8_t>(plane), LinkId::Scope::kCoreLink};
}

constexpr CoreLink get_core_link(const LinkId& link) {
  return {link.spine, link.node / kMaxCorePortCount, link.node % kMaxCorePortCount};
}

}  // namespace spray::metrics
