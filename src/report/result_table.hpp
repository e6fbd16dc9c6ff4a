#pragma once

#include <string>

#include "report/run_summary.hpp"

namespace spray::report {

// The main figures of a run, in at most about 25 lines for a terminal.
std::string format_result_table(const RunSummary& summary);

}  // namespace spray::report
