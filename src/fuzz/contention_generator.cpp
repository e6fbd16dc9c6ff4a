#include "fuzz/contention_generator.hpp"

#include <bit>

#include "base/topology.hpp"
#include "fuzz/random_stream.hpp"

namespace spray::fuzz {
namespace {

void add_small_writes(RandomStream& random, Scenario& scenario) {
  TrafficBlock block = scenario.traffic.front();
  if (block.pattern == TrafficPattern::kList) {
    return;
  }
  constexpr std::uint32_t kMaxWriteCount = 1000;
  const std::uint32_t edge_count =
      scenario.fabric.get_nic_count() *
      (block.pattern == TrafficPattern::kAllToAll ? scenario.fabric.host_count : block.round_count);
  block.write_count = random.draw_integer(1, std::max(kMaxWriteCount / edge_count, 1U));
  block.overlaps = false;
  block.min_size = block.max_size = random.draw_element({8U, scenario.transport.mtu});
  scenario.traffic.push_back(block);
}

void add_dead_hosts(RandomStream& random, Scenario& scenario) {
  Fault fault;
  fault.target = FaultTarget::kHost;
  fault.kind = FaultKind::kCrash;
  fault.start = scenario.fabric.get_unloaded_round_trip() * random.draw_index(4);
  for (fault.host = 1; fault.host < scenario.fabric.host_count; ++fault.host) {
    if (random.draw_boolean(0.6)) {
      scenario.faults.push_back(fault);
    }
  }
}

// It ends, since a write can crawl through such a link for longer than the run's time limit.
void add_slow_link(RandomStream& random, Scenario& scenario) {
  const Topology topology(scenario.fabric);
  Fault fault;
  fault.target = FaultTarget::kNicLink;
  fault.kind = FaultKind::kDegrade;
  fault.nic = random.draw_index(scenario.fabric.get_nic_count());
  const PlaneMask planes = topology.get_location(fault.nic).plane_mask;
  if (std::has_single_bit(planes)) {
    return;
  }
  fault.plane = random.draw_index(scenario.fabric.plane_count);
  fault.bits_per_second =
      scenario.fabric.link_rate.get_bits_per_second() / random.draw_element({100U, 1000U});
  fault.end = scenario.job.step_count * scenario.job.step_period + scenario.transport.timeout;
  scenario.faults.push_back(fault);
}

}  // namespace

void generate_contention(Scenario& scenario) {
  RandomStream random(hash_values(scenario.seed, 0x636f6e74656e64));
  if (random.draw_boolean(0.15)) {
    add_small_writes(random, scenario);
  }
  if (random.draw_boolean(0.05)) {
    add_dead_hosts(random, scenario);
  }
  if (random.draw_boolean(0.05)) {
    add_slow_link(random, scenario);
  }
}

}  // namespace spray::fuzz
