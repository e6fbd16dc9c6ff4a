#pragma once

#include "analysis/suspects/evidence.hpp"
#include "sim/engine/simulation.hpp"

namespace spray::suspects {

// Runs `model`, which must have one step.
inline Evidence simulate_evidence(const engine::Model& model) {
  Evidence step_evidence;
  engine::run_simulation(model, {.thread_count = 1,
                                 .handle_result =
                                     [&](metrics::ResultChunk chunk) {
                                       step_evidence.merge(std::move(chunk.totals.evidence));
                                     },
                                 .handle_progress = {}});
  Evidence evidence;
  append_step_evidence(model.scenario, model.topology, std::move(step_evidence), evidence);
  return evidence;
}

}  // namespace spray::suspects
