#pragma once

#include <span>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"

namespace spray::engine {

// The expected losses for each packet of uniform traffic that avoids no fault, at their peaks.
struct LossRates {
  double mean = 0.0;         // Over the planes, outages included.
  double unavoidable = 0.0;  // Of the random losses in the best plane.
};

LossRates estimate_loss_rates(std::span<const Fault> faults, const Topology& topology);

}  // namespace spray::engine
