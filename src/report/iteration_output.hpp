#pragma once

#include <cstdint>
#include <string>

#include "report/summary_json.hpp"

// The iterations of the blocks with `pattern = "graph"`, each of which is one job.
namespace spray::report {

// `traffic[].graph` of summary.json. Null for any other pattern.
Json make_job_json(const RunSummary& summary, std::uint32_t traffic_block);

// The jobs for the page, with a series of their iterations.
Json make_job_page_data(const RunSummary& summary);

// Empty if the scenario has no job.
std::string format_job_table(const RunSummary& summary);

std::string format_iterations_csv(const RunSummary& summary);

}  // namespace spray::report
