#pragma once

#include <chrono>
#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/metrics/leaf_recorder.hpp"
#include "scenario/parser.hpp"
#include "sim/fabric/network.hpp"

namespace spray::test {

// A scenario with what a recorder needs of it.
struct MeasuredScenario {
  explicit MeasuredScenario(std::string_view text, const std::vector<std::string>& overrides = {})
      : MeasuredScenario(parse_scenario(text, overrides)) {}
  explicit MeasuredScenario(Scenario parsed_scenario)
      : scenario(std::move(parsed_scenario)),
        topology(scenario.fabric),
        network(scenario, topology, {}),
        plan(scenario, topology) {}

  [[nodiscard]] metrics::LeafRecorder make_recorder(std::uint32_t leaf) const {
    metrics::LeafRecorder recorder(scenario, network, plan, bounds_cache, leaf);
    recorder.begin_step(0, Picoseconds{0});
    return recorder;
  }

  Scenario scenario;
  Topology topology;
  fabric::Network network;
  workload::TrafficPlan plan;
  metrics::PropagatedBoundsCache bounds_cache;
};

// Four NICs on two leaves, each writing 64 MiB to the next. NIC 0 receives from the other leaf.
inline constexpr std::string_view kSmallRing = R"(
[fabric]
hosts = 4
nics_per_host = 1
nics_per_leaf = 2
[[traffic]]
pattern = "ring"
size = "64MiB"
)";

inline double to_microseconds(Picoseconds time) {
  return std::chrono::duration<double, std::micro>(time).count();
}

// A successful write of kSmallRing, posted at the start of `step`.
inline WriteRecord make_ring_write(std::uint32_t step, NicId destination, Picoseconds step_start,
                                   Picoseconds duration) {
  using std::chrono::microseconds;
  return {.step = step,
          .traffic_block = 0,
          .source = (destination + 3) % 4,
          .destination = destination,
          .connection = destination,
          .message = step,
          .size = 64 << 20,
          .post_time = step_start,
          .first_placement_time = step_start + microseconds{5},
          .placement_time = step_start + duration - microseconds{4},
          .delivery_time = step_start + duration - microseconds{4},
          .completion_time = step_start + duration,
          .max_gap = microseconds{1},
          .outcome = WriteOutcome::kOk};
}

// The record of `write` in step 0, which succeeds 4 us after its placement.
template <typename State>
std::vector<std::byte> save_state(State& state) {
  std::vector<std::byte> bytes;
  ArchiveWriter writer(bytes);
  state.visit_state(writer);
  return bytes;
}

template <typename State>
void restore_state(State& state, const std::vector<std::byte>& bytes) {
  ArchiveReader reader(bytes);
  state.visit_state(reader);
}

}  // namespace spray::test
