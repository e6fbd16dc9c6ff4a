#pragma once

#include "transport/path/baseline_policies.hpp"
#include "transport/path/ecmp_policy.hpp"
#include "transport/path/entropy_policy.hpp"
#include "transport/path/reps_policy.hpp"
#include "transport/path/source_route_policy.hpp"
#include "transport/policy_variant.hpp"

namespace spray::transport {

// Chooses the labels and planes of one NIC's data. PathPolicyBase describes the interface.
using PathPolicy = PolicyVariant<SourceRoutePolicy, EntropyPolicy, HostPathPolicy, RepsPolicy,
                                 ObliviousPolicy, SinglePathPolicy, EcmpPolicy>;

}  // namespace spray::transport
