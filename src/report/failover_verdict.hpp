#pragma once

#include "report/promises.hpp"

namespace spray::report {

// The pace score of Scenario::get_judged_faults()[`fault_index`]. It omits the steps in which a
// write failed.
metrics::PaceScore get_pace_score(const RunSummary& summary, std::uint32_t fault_index);

// The verdict on promise 3, as verdicts/README.md defines it.
PromiseResult judge_failover(const RunSummary& summary);

}  // namespace spray::report
