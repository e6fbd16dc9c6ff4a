#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/scenario.hpp"

namespace spray {

inline constexpr const char* kResolvedScenarioName = "scenario.toml";

// The first line of a run's scenario.toml, in every release.
inline constexpr std::string_view kResolvedScenarioHeading =
    "# Written by spray: the scenario as it ran, with every default and drawn fault.\n";

struct ScenarioFile {
  std::string name;
  std::string contents;
};

// Requires a `text` with no control character.
std::string quote_toml_string(std::string_view text);

// TOML with every key filled in, which parses back to `scenario`. List traffic refers to the files
// that format_scenario_files returns.
std::string format_scenario(const Scenario& scenario);

// Only the [[fault]] tables.
std::string format_fault_tables(const std::vector<Fault>& faults);

// "scenario.toml", then one file for each list or graph block. They belong in one directory.
std::vector<ScenarioFile> format_scenario_files(const Scenario& scenario);

// Writes `files` to disk, in the existing `directory`. Throws std::system_error.
void save_scenario_files(const std::vector<ScenarioFile>& files,
                         const std::filesystem::path& directory);

// The same in a new directory: `path` or, if that exists, the first free one of `path`-2, `path`-3
// and so on. Returns that directory.
std::filesystem::path save_to_new_directory(const std::vector<ScenarioFile>& files,
                                            const std::filesystem::path& path);

// The names of scenario.toml and of the list files that go with its `text`. None unless
// format_scenario wrote that text.
std::vector<std::string> list_saved_scenario_files(std::string_view text);

// Such as "drop 2%".
std::string describe_fault_kind(const Fault& fault);

// One line for people, such as "drop 2% on fabric-link (plane 3, leaf 5, spine 9)".
std::string describe_fault(const Fault& fault);

}  // namespace spray
