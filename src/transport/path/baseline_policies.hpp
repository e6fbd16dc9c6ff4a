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
  static constexpr std::string_view kName = "oblivious";
};

}  // namespace spray::transport
