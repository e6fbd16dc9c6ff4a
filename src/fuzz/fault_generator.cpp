#include "fuzz/fault_generator.hpp"

#include <bit>

#include "scenario/fault_keys.hpp"

namespace spray::fuzz {
namespace {

void draw_target(RandomStream& random, const Topology& topology, Fault& fault) {
  using enum FaultTarget;
  const FabricConfig& fabric = topology.get_config();
  fault.target = random.draw_element(
      {kFabricLink, kFabricLink, kNicLink, kNic, kLeaf, kSpine, kPlane, kPlane, kHost, kHost});
  Fault drawn;
  drawn.nic = random.draw_index(fabric.get_nic_count());
  drawn.plane = random.draw_index(fabric.plane_count);
  drawn.leaf = random.draw_index(topology.get_leaf_count());
  drawn.spine = random.draw_index(fabric.spine_count);
  drawn.host = random.draw_index(fabric.host_count);
  if (fabric.has_pods()) {
    fault.target =
        random.draw_element({fault.target, fault.target, fault.target, kCoreLink, kCore});
    fault.has_pod = fault.target == kSpine || fault.target == kCoreLink;
    drawn.pod = random.draw_index(fabric.pod_count);
    drawn.core = random.draw_index(fabric.core_count);
  }
  if (fault.target == kNicLink && fabric.nic_ports == NicPorts::kOnePlane) {
    drawn.plane = std::countr_zero(topology.get_location(drawn.nic).plane_mask);
  }
  for (const FaultCoordinate& coordinate : kFaultCoordinates) {
    if (coordinate.applies_to(fault.target)) {
      fault.*coordinate.member = drawn.*coordinate.member;
    }
  }
  if (has_direction(fault.target) && random.draw_boolean(0.5)) {
    fault.direction = random.draw_element({FaultDirection::kUp, FaultDirection::kDown});
  }
}

void draw_link_effect(RandomStream& random, const Scenario& scenario, Fault& fault) {
  using enum FaultKind;
  const Picoseconds round_trip = scenario.fabric.get_unloaded_round_trip();
  fault.kind = random.draw_element(
      {kDown, kDown, kFlap, kDrop, kDrop, kCorrupt, kDuplicate, kDegrade, kDelay});
  fault.is_silent = random.draw_boolean(0.6);
  if (has_probability(fault.kind)) {
    fault.probability = random.draw_element({0.005, 0.02, 0.1, 0.25, 0.5});
  }
  if (fault.kind == kFlap) {
    fault.period = random.draw_duration(round_trip / 2, 40 * round_trip);
    fault.down_time = fault.period * random.draw_integer(1, 7) / 8;
  } else if (fault.kind == kDegrade) {
    fault.bits_per_second =
        scenario.fabric.get_min_rate().get_bits_per_second() / random.draw_integer(2, 16);
  } else if (fault.kind == kDelay || (fault.kind == kDuplicate && random.draw_boolean(0.8))) {
    // A long delay carries packets into later steps, after their buffers were reused.
    fault.extra_delay = random.draw_duration(
        round_trip / 16, random.draw_element({20 * round_trip, 2 * scenario.transport.timeout}));
  }
}

}  // namespace

Fault generate_fault(RandomStream& random, const Scenario& scenario, const Topology& topology,
                     Picoseconds busy_duration) {
  Fault fault;
  draw_target(random, topology, fault);
  if (fault.target == FaultTarget::kHost) {
    fault.kind = random.draw_element({FaultKind::kCrash, FaultKind::kCrash, FaultKind::kPause});
  } else {
    draw_link_effect(random, scenario, fault);
  }

  if (random.draw_boolean(0.75)) {
    fault.start = random.draw_index(scenario.job.step_count) * scenario.job.step_period;
    fault.start += busy_duration * random.draw_index(1000) / 1000;
  }
  // Under heavy loss or a long delay a write can advance arbitrarily slowly without timing out, so
  // such a fault must end for the run to have a time limit. A paused host's own writes never end.
  const bool must_end = fault.kind == FaultKind::kPause ||
                        (fault.kind != FaultKind::kDuplicate && fault.probability > 0.1) ||
                        fault.extra_delay > 20 * scenario.fabric.get_unloaded_round_trip();
  if (must_end || random.draw_boolean(0.8)) {
    const Picoseconds max_duration =
        random.draw_element({busy_duration, 4 * busy_duration, 2 * scenario.transport.timeout});
    fault.end = fault.start + random.draw_duration(busy_duration / 64, max_duration);
  }
  return fault;
}

}  // namespace spray::fuzz
