#include "fuzz/posting_generator.hpp"

#include <algorithm>
#include <numeric>
#include <string>

#include "fuzz/random_stream.hpp"

namespace spray::fuzz {
namespace {

void remove_random_hosts(RandomStream& random, TrafficBlock& block) {
  std::vector<std::uint32_t> hosts = block.hosts.list_hosts();
  while (hosts.size() > 2 && random.draw_boolean(0.4)) {
    hosts.erase(hosts.begin() + random.draw_index(static_cast<std::uint32_t>(hosts.size())));
  }
  block.hosts = HostSet(hosts);
}

// Keeps the block's bytes about the same.
void convert_to_collective(RandomStream& random, TrafficBlock& block) {
  using enum TrafficPattern;
  block.pattern = random.draw_element({kAllReduce, kAllGather, kReduceScatter});
  block.min_size = block.max_size = block.max_size * block.write_count * block.round_count;
  block.write_count = 1;
  block.overlaps = false;
  block.round_count = block.count_collective_rounds(block.get_full_group_size());
}

void generate_groups(RandomStream& random, TrafficBlock& block) {
  remove_random_hosts(random, block);
  if (block.placement == HostPlacement::kStrided) {
    block.stride = random.draw_index(4);
  }
  if (block.is_ring()) {
    block.is_reversed = random.draw_boolean(0.3);
    if (random.draw_boolean(0.4)) {
      convert_to_collective(random, block);
    }
  }
}

}  // namespace

void generate_posting_keys(Scenario& scenario) {
  RandomStream random(hash_values(scenario.seed, 0x706f7374696e67));
  if (random.draw_index(3) == 0) {
    return;
  }
  // A block waits only for those before it in this order, so there is no cycle.
  std::vector<std::uint32_t> order(scenario.traffic.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::rotate(order,
                      order.begin() + random.draw_index(static_cast<std::uint32_t>(order.size())));

  const Picoseconds round_trip = scenario.fabric.get_unloaded_round_trip();
  for (std::size_t position = 0; position < order.size(); ++position) {
    TrafficBlock& block = scenario.traffic[order[position]];
    block.name = "block-" + std::to_string(order[position]);
    for (std::size_t earlier = 0; earlier < position; ++earlier) {
      if (random.draw_boolean(0.7)) {
        block.predecessors.push_back(order[earlier]);
      }
    }
    std::ranges::sort(block.predecessors);
    if (random.draw_boolean(0.5)) {
      block.compute.max = random.draw_duration(round_trip / 100, 5 * round_trip);
      block.compute.min = block.compute.max * random.draw_index(3) / 2;
    }
    if (block.pattern == TrafficPattern::kAllToAll) {
      block.window = random.draw_element({0U, 1U, 1U, 2U, 5U});
    }
    if (block.pattern != TrafficPattern::kIncast && block.pattern != TrafficPattern::kList) {
      generate_groups(random, block);
    }
    if (random.draw_boolean(0.3)) {
      block.priority = transport::Priority::kHigh;
    }
  }
}

}  // namespace spray::fuzz
