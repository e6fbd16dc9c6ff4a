#pragma once

#include "scenario/scenario.hpp"
#include "unit/engine/run_summary.hpp"

namespace spray::engine {

// Simulates `scenario` with one event heap, whole packets and explicit queues. It shares the NICs,
// the step controller and the stateless rules of fabric::Network with the staged engine, and none
// of its ordering, ports or batching.
RunSummary run_oracle(const Scenario& scenario);

}  // namespace spray::engine
