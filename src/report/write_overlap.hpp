#pragma once

#include "report/run_summary.hpp"

namespace spray::report {

// One receiver's window that failed a test of promise 3.
struct DipWindow {
  NicId receiver;
  Picoseconds start_time;
  Picoseconds end_time;
};

// Whether, during `window`, a sender of its receiver may share its ports between writes to several
// NICs only because `failure` has lengthened the earlier ones. The tests expect more than such a
// share, and a control has no such overlap. This depends on the plan alone, not on the transport.
bool has_new_overlap(const RunSummary& summary, std::uint32_t step, const Fault& failure,
                     const DipWindow& window);

}  // namespace spray::report
