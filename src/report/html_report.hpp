#pragma once

#include <string>
#include <string_view>

#include "report/run_summary.hpp"

namespace spray::report {

// The contents of report.html. Its size is bounded, and it does not depend on `summary.cost`.
std::string format_html_report(const RunSummary& summary);

// Replaces REPORT_DATA, in a script element of `page`, with `json_text`.
std::string fill_page_template(std::string_view page, std::string_view json_text);

// page/report.html with its style and scripts. The build generates this function.
std::string_view get_page_template();

}  // namespace spray::report
