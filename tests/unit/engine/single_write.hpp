#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "scenario/parser.hpp"
#include "unit/engine/run_summary.hpp"

namespace spray::engine {

// 100 Gbit/s.
inline constexpr Picoseconds kByteTime{80};

// NIC 0 writes `size` bytes to `destination`. NICs 0 to 3 share a leaf.
inline Scenario make_single_write(NicId destination, std::uint64_t size,
                                  const std::vector<std::string>& overrides = {},
                                  const std::string& faults = "") {
  Scenario scenario = parse_scenario(R"(
    fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 4 }
    traffic = [{ pattern = "ring", size = 1 }]
    )" + faults,
                                     overrides);
  TrafficBlock& block = scenario.traffic.front();
  block.pattern = TrafficPattern::kList;
  block.listed_writes = {
      {.source = 0, .destination = destination, .size = size, .start = Picoseconds{0}}};
  return scenario;
}

inline WriteRecord run_single_write(const Scenario& scenario) {
  return run_staged(scenario).totals.longest_writes.at(0).record;
}

inline std::vector<fabric::HopEvent> trace_packets(const Scenario& scenario, NicId source,
                                                   NicId destination) {
  std::vector<fabric::HopEvent> events;
  run_staged(scenario, 1, {source, destination, [&](const fabric::HopEvent& event) {
                             events.push_back(event);
                           }});
  std::ranges::stable_sort(events, {}, &fabric::HopEvent::start_time);
  return events;
}

}  // namespace spray::engine
