#pragma once

#include <string>
#include <string_view>

#include "cluster/coordinator/membership.hpp"
#include "cluster/coordinator/run_directory.hpp"

namespace spray::cluster {

// "512 owners, 4 spares, cube routing (8 x 8 x 8)".
std::string describe_roles(const Plan& plan, const Membership& membership);

// The text of `spray status`. `plan` is the current or last one, and has no members before the
// first epoch.
std::string format_status_report(std::string_view state, const RunDirectory& directory,
                                 const Membership& membership, const Plan& plan);

}  // namespace spray::cluster
