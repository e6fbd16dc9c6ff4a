#pragma once

#include <string>
#include <string_view>

#include "report/run_summary.hpp"

namespace spray::report {

// The contents of report.html. Its size is bounded, and it does not depend on `summary.cost`.
std::string format_html_report(const RunSummary& summary);

// page/report.html with its style and scripts. The build generates this function.
std::string_view get_page_template();

}  // namespace spray::report
