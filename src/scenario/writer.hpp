#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "scenario/scenario.hpp"

namespace spray {

inline constexpr const char* kResolvedScenarioName = "scenario.toml";

struct ScenarioFile {
  std::string name;
  std::string contents;
};

// TOML with every key filled in, which parses back to `scenario`. List traffic refers to the files
// that format_scenario_files returns.
std::string format_scenario(const Scenario& scenario);

// "scenario.toml", then one file for each list traffic block. They belong in one directory.
std::vector<ScenarioFile> format_scenario_files(const Scenario& scenario);

// Writes `files` to disk, in the existing `directory`. Throws std::system_error.
void save_scenario_files(const std::vector<ScenarioFile>& files,
                         const std::filesystem::path& directory);

// The names of the files that save_scenario_files left in `directory`, scenario.toml first. None if
// that file is missing or the user's own.
std::vector<std::string> list_saved_scenario_files(const std::filesystem::path& directory);

// One line for people, such as "drop 2% on fabric-link (plane 3, leaf 5, spine 9)".
std::string describe_fault(const Fault& fault);

}  // namespace spray
