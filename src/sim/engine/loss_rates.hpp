#pragma once

#include <cstdint>
#include <span>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"

namespace spray::engine {

// The expected losses for each packet of uniform traffic that avoids no fault, at their peaks.
struct LossRates {
  double mean = 0.0;         // Over the planes, outages included.
  double unsignalled = 0.0;  // The part of `mean` of which no link signal tells the senders.
  double unavoidable = 0.0;  // Of the random losses in the best plane.
  double weighted = 0.0;     // Of the random losses, by the traffic that each plane keeps.
  // No peaks: the sum of `weighted` over the steps that it can reach, however long the job is, and
  // the integrals of two rates over picoseconds.
  double weighted_step_sum = 0.0;
  double weighted_integral = 0.0;
  double unavoidable_integral = 0.0;
  std::uint32_t dead_link_count = 0;      // Of the fabric links, at once.
  Picoseconds first_fault_time = kNever;  // Of any kind.
};

LossRates estimate_loss_rates(std::span<const Fault> faults, const Topology& topology,
                              Picoseconds step_period);

}  // namespace spray::engine
