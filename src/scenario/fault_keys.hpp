#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "scenario/scenario.hpp"

// Which keys of a [[fault]] table apply to each target and kind.
namespace spray {

struct FaultCoordinate {
  std::string_view key;
  std::uint32_t Fault::*member;
  std::uint32_t target_mask;  // Bit t is set if FaultTarget t has this coordinate.

  [[nodiscard]] constexpr bool applies_to(FaultTarget target) const {
    return (target_mask >> static_cast<int>(target) & 1) != 0;
  }
  // The text of a scenario without pods, which identifies a stored run, names none.
  [[nodiscard]] constexpr bool is_named_in(const Fault& fault) const {
    return member == &Fault::pod ? fault.has_pod : applies_to(fault.target);
  }
};

template <typename... Targets>
constexpr std::uint32_t make_target_mask(Targets... targets) {
  return ((1U << static_cast<int>(targets)) | ...);
}

inline constexpr auto kFaultCoordinates = [] {
  using enum FaultTarget;
  return std::to_array<FaultCoordinate>({
      {"nic", &Fault::nic, make_target_mask(kNicLink, kNic)},
      {"plane", &Fault::plane,
       make_target_mask(kFabricLink, kNicLink, kLeaf, kSpine, kPlane, kCoreLink, kCore)},
      {"pod", &Fault::pod, make_target_mask(kSpine, kCoreLink)},
      {"leaf", &Fault::leaf, make_target_mask(kFabricLink, kLeaf)},
      {"spine", &Fault::spine, make_target_mask(kFabricLink, kSpine, kCoreLink, kCore)},
      {"core", &Fault::core, make_target_mask(kCoreLink, kCore)},
      {"host", &Fault::host, make_target_mask(kHost)},
  });
}();

inline bool has_pod_coordinate(FaultTarget target, const FabricConfig& fabric) {
  return fabric.has_pods() && (target == FaultTarget::kSpine || target == FaultTarget::kCoreLink);
}

constexpr bool has_direction(FaultTarget target) {
  return target == FaultTarget::kFabricLink || target == FaultTarget::kNicLink ||
         target == FaultTarget::kNic || target == FaultTarget::kCoreLink;
}

constexpr bool has_probability(FaultKind kind) {
  return kind == FaultKind::kDrop || kind == FaultKind::kCorrupt || kind == FaultKind::kDuplicate;
}

}  // namespace spray
