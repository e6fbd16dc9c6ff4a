#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "analysis/suspects/stripe_sample.hpp"

namespace spray::report {

// Whether a component has a fault at a time.
using FaultPredicate = std::function<bool(std::uint32_t number, Picoseconds time)>;

// A component's traffic, in sampled stripes.
struct FaultCoverage {
  double total_count = 0.0;
  // Delivered past every faulty component. For port events: on a port that would have reported one.
  double unaffected_count = 0.0;

  // `prior_share` counts as one stripe.
  [[nodiscard]] double estimate_unaffected_share(double prior_share) const {
    return (unaffected_count + prior_share) / (total_count + 1);
  }
};

// Of component `number`, at the times of `routes`.
FaultCoverage measure_coverage(const ComponentIndex& components, const StripeSample& stripes,
                               std::uint32_t number, std::span<const SampledRoute> routes,
                               const FaultPredicate& is_faulty);

}  // namespace spray::report
