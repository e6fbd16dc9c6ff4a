#pragma once

#include <string>

#include "analysis/metrics/critical_path.hpp"
#include "report/run_summary.hpp"
#include "report/summary_json.hpp"

namespace spray::report {

// `steps[].critical_path` of summary.json; null if `path` is empty.
Json make_critical_path_json(const metrics::CriticalPath& path);

// The same for the slowest step, with the names that the report shows and a bounded size.
Json make_critical_path_page_data(const RunSummary& summary);

// The slowest step's critical path, for the terminal; empty if it has none.
std::string format_critical_path(const RunSummary& summary);

}  // namespace spray::report
