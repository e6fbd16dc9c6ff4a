#pragma once

#include <span>
#include <string>

#include "analysis/suspects/suspects.hpp"
#include "report/summary_json.hpp"

namespace spray::report {

// The contents of suspects.csv.
std::string format_suspects_csv(const FabricConfig& fabric,
                                std::span<const suspects::Suspect> suspects);

// The worst suspects, for the report.
Json make_suspects_json(std::span<const suspects::Suspect> suspects);

// The worst suspects, for a terminal. Empty if there is none.
std::string format_suspect_lines(std::span<const suspects::Suspect> suspects);

}  // namespace spray::report
