#pragma once

#include "base/anchored_path.hpp"
#include "forecast/output.hpp"

namespace spray::forecast {

// Whether the forecast.json in `directory` has other combinations, durations, seeds or faults than
// `comparison`. It is the only evidence if no record identifies the job, as in release 0.4.0. A
// missing or damaged file shows nothing.
bool holds_other_job(const AnchoredPath& directory, const Comparison& comparison);

}  // namespace spray::forecast
