#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/suspects/component_index.hpp"

namespace spray::report {

// The worst first.
enum class Symptom : std::uint8_t { kDown, kFlapping, kLossy, kSlow, kDelayed };

// As in suspects.csv.
std::string_view get_symptom_name(Symptom symptom);

// One fault, as the endpoints' evidence shows it.
struct Suspect {
  std::vector<Component> candidates;  // Several if the routes cannot tell them apart.
  Symptom symptom = Symptom::kLossy;
  Picoseconds first_time = kNever;
  std::uint64_t data_packets = 0;  // Sent on routes through the first candidate.
  // Estimated from the samples.
  double lost_packets = 0.0;
  double late_packets = 0.0;
  double excess_delay_ns = 0.0;  // The mean over the late packets.
  double port_events = 0.0;  // Outages that NICs' own ports signalled, or packets that they slowed.
  std::uint64_t observer_count = 0;
};

// The worst first. Reads the nominal fabric and the kind of label from `scenario`, but not its
// faults.
std::vector<Suspect> find_suspects(const Scenario& scenario, const Topology& topology,
                                   const metrics::PathEvidence& evidence);

}  // namespace spray::report
