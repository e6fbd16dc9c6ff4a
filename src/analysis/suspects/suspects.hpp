#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "analysis/suspects/component_index.hpp"

namespace spray::suspects {

enum class Symptom : std::uint8_t { kDown, kFlapping, kLossy, kSlow, kDelayed };

// As in suspects.csv.
std::string_view get_symptom_name(Symptom symptom);

// One fault, as the endpoints' evidence shows it.
struct Suspect {
  std::vector<Component> candidates;  // The likeliest first. One if it is confirmed.
  bool is_confirmed = false;          // No other hypothesis explains its evidence.
  Symptom symptom = Symptom::kLossy;
  Picoseconds first_time = kNever;
  std::uint64_t data_packets = 0;  // Sent on routes through the first candidate.
  // Estimated from the samples.
  double lost_packets = 0.0;
  double late_packets = 0.0;
  double excess_delay_ns = 0.0;  // The mean over the late packets.
  double port_events = 0.0;  // Outages that NICs' own ports signalled, or packets that they slowed.
  std::uint64_t observer_count = 0;
  // The time for which it was seen, times the share of a NIC's capacity that it then took away.
  double severity = 0.0;
};

// The confirmed ones first, and the most severe of those. Reads the nominal fabric, its cables and
// the kind of label from `scenario`, but not its faults. The result does not depend on
// `thread_count`.
std::vector<Suspect> find_suspects(const Scenario& scenario, const Topology& topology,
                                   const Evidence& evidence, std::uint32_t thread_count);

}  // namespace spray::suspects
