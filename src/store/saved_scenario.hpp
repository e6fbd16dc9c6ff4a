#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/anchored_path.hpp"
#include "scenario/parser.hpp"
#include "store/record.hpp"

// A run's scenario.toml and list files.
namespace spray::store {

// Follows the heading in the scenario.toml of `spray serve`. Unlike the record, it is copied with
// the visible files. No scenario checksum covers it.
inline constexpr std::string_view kServedComment =
    "# Run by spray serve: the results also depend on the clients' writes.\n";

bool has_served_comment(const AnchoredPath& directory);

// Follows the heading while a run with injected faults is unfinished, for a directory that loses
// its record. No scenario checksum covers it.
std::string format_injection_comment(const Record& record);
// The id, checksum and injected faults in such a comment, if it describes the saved `scenario`.
std::optional<Record> parse_injection_comment(const std::string& text, const Scenario& scenario);

// Of the files that save `scenario`, and of a control run's faults, which those omit. Another
// release may write the same scenario differently.
std::uint64_t compute_scenario_checksum(const Scenario& scenario);

// Of a forecast's combinations: their scenarios, fault classes and duration.
std::string compute_job_checksum(std::span<const StreamedScenario> scenarios);

// Returns nothing if the files are missing or invalid.
std::optional<Scenario> load_saved_scenario(const AnchoredPath& directory);

// `scenario` without its last faults, as far as they are the first of `injected_faults`.
Scenario remove_injected_faults(Scenario scenario, std::span<const Fault> injected_faults);

}  // namespace spray::store
