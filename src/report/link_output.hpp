#pragma once

#include <span>
#include <string>

#include "report/summary_json.hpp"
#include "sim/fabric/port_series.hpp"

namespace spray::report {

// The contents of links.csv.
std::string format_links_csv(std::span<const fabric::PortSeries> ports, const Topology& topology,
                             Picoseconds bin_width);

// The queues and loads of the deepest watched ports in one step, for the report. Null without any.
Json make_links_json(const RunSummary& summary);

}  // namespace spray::report
