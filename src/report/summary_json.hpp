#pragma once

#include <string>

#include "report/run_summary.hpp"

namespace spray::report {

// The contents of summary.json.
std::string format_summary_json(const RunSummary& summary);

}  // namespace spray::report
