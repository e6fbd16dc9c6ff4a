#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/anchored_path.hpp"

// Checks the CSV files of a finished run of 0.1.0 or 0.2.0, whose `summary` has neither their sizes
// nor their checksums. A file that passes is not verified. Each function needs a non-empty file.
namespace spray::store {

// Whether writes.csv has another number of rows than `summary` counts.
bool has_wrong_write_count(const AnchoredPath& directory, const nlohmann::json& summary);

// Whether `summary`, the scenario, writes.csv, report.html or the file's own `all` rows prove that
// throughput.csv lacks rows.
bool lacks_throughput_rows(const AnchoredPath& directory, const nlohmann::json& summary);

}  // namespace spray::store
