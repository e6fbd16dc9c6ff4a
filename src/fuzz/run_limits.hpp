#pragma once

#include "scenario/scenario.hpp"

// How long a correct run may take. The bounds are loose: they separate a stall from slow progress.
namespace spray::fuzz {

// Propagation, plus a full queue at each of the three switches.
Picoseconds compute_loaded_round_trip(const Scenario& scenario);

// The last instant at which `fault` can affect a packet or a link signal, or kNever.
Picoseconds compute_effect_end(const Scenario& scenario, const Fault& fault);

// The time in which any write must complete on a fault-free fabric.
Picoseconds compute_completion_allowance(const Scenario& scenario);

// The simulated time by which the whole run must end.
Picoseconds compute_run_time_limit(const Scenario& scenario);

// The packets of every kind after which a run counts as a livelock.
std::uint64_t compute_packet_limit(const Scenario& scenario);

}  // namespace spray::fuzz
