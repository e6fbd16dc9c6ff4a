#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "scenario/scenario.hpp"

namespace spray {

// The seed from which a traffic block draws its groups or peers.
std::uint64_t compute_placement_seed(std::uint64_t scenario_seed, std::size_t block_index);

void shuffle_values(std::span<std::uint32_t> values, std::uint64_t seed);

// The block's hosts, such that each run of `group_size` is a group, in the order of its ring.
std::vector<std::uint32_t> order_hosts(const TrafficBlock& block, const FabricConfig& fabric,
                                       std::uint32_t group_size, std::uint64_t seed);

}  // namespace spray
