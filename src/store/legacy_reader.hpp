#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "store/record.hpp"

// Reads a directory that no record describes: one of 0.1.0 to 0.3.0, a copy without the hidden
// files, or a backup restored over another run. It changes nothing, and what it infers never
// authorizes a deletion. `summary` is the directory's summary.json, or null.
namespace spray::store {

// Whether a release before 0.4.0 wrote `summary`.
bool predates_records(const nlohmann::json& summary);

// The names that the run there has written, or would write. None if nothing shows a run.
std::vector<std::string> infer_run_files(const AnchoredPath& directory,
                                         const nlohmann::json& summary);

// A record without files. Throws RunError if the run's scenario is unknown, or if a finished
// `summary` is of another scenario than scenario.toml.
Record infer_run_record(const AnchoredPath& directory, const nlohmann::json& summary);

// For a finished run. Throws RunError if a CSV file contradicts `summary`; a missing or empty one
// does not. Returns whether `summary` has their checksums, so that they are verified.
bool check_inferred_rows(const AnchoredPath& directory, const nlohmann::json& summary);

// A record with only the number of runs. Nothing if no table or run shows a sweep.
std::optional<Record> infer_sweep_record(const AnchoredPath& directory);

}  // namespace spray::store
