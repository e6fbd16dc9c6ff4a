#include "scenario/host_placement.hpp"

#include <algorithm>

#include "base/hash.hpp"

namespace spray {
namespace {

// Orders the ascending `hosts` so that each run of `group_size` hosts is a group.
void place_hosts(const TrafficBlock& block, std::uint32_t group_size, std::uint64_t seed,
                 std::span<std::uint32_t> hosts) {
  const auto host_count = static_cast<std::uint32_t>(hosts.size());
  if (block.placement == HostPlacement::kRandom) {
    shuffle_values(hosts, seed);
    // The transport serves peers in id order, which is then the order of their records in memory.
    for (std::uint32_t begin = 0; block.pattern == TrafficPattern::kAllToAll && begin < host_count;
         begin += group_size) {
      std::ranges::sort(hosts.subspan(begin, std::min(group_size, host_count - begin)));
    }
  } else if (block.placement == HostPlacement::kStrided) {
    const std::vector sorted_hosts(hosts.begin(), hosts.end());
    auto host = sorted_hosts.begin();
    const std::uint64_t span_size =
        block.stride == 0 ? host_count : std::uint64_t{block.stride} * group_size;
    for (std::uint64_t begin = 0; begin < host_count; begin += span_size) {
      const std::uint64_t end = std::min<std::uint64_t>(begin + span_size, host_count);
      for (std::uint32_t rank = 0; rank < group_size; ++rank) {
        for (std::uint64_t position = begin + rank; position < end; position += group_size) {
          hosts[position] = *host++;
        }
      }
    }
  }
  for (std::uint32_t begin = 0; block.is_reversed && begin < host_count; begin += group_size) {
    std::ranges::reverse(hosts.subspan(begin, std::min(group_size, host_count - begin)));
  }
}

}  // namespace

std::uint64_t compute_placement_seed(std::uint64_t scenario_seed, std::size_t block_index) {
  constexpr std::uint32_t kDrawPurpose = 0x7261'0001;
  return hash_values(hash_values(scenario_seed, block_index), kDrawPurpose);
}

// Fisher-Yates with stateless draws; the result of std::shuffle depends on the standard library.
void shuffle_values(std::span<std::uint32_t> values, std::uint64_t seed) {
  for (auto count = static_cast<std::uint32_t>(values.size()); count > 1; --count) {
    std::swap(values[count - 1], values[reduce_to_range(hash_values(seed, count), count)]);
  }
}

std::vector<std::uint32_t> order_hosts(const TrafficBlock& block, const FabricConfig& fabric,
                                       std::uint32_t group_size, std::uint64_t seed) {
  std::vector<std::uint32_t> hosts = block.hosts.list_hosts();
  const std::uint32_t scope_size =
      fabric.host_count / (block.scope == TrafficScope::kPod ? fabric.pod_count : 1);
  for (auto begin = hosts.begin(); begin != hosts.end();) {
    const std::uint32_t index = *begin / scope_size;
    const auto end = std::lower_bound(begin, hosts.end(), (index + 1) * scope_size);
    place_hosts(block, group_size, index == 0 ? seed : hash_values(seed, index), {begin, end});
    begin = end;
  }
  return hosts;
}

}  // namespace spray
