#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/scenario.hpp"

namespace spray {

// The first line of format_scenario's text.
inline constexpr std::string_view kResolvedScenarioHeading =
    "# Written by spray: the scenario as it ran, with every default and drawn fault.\n";

struct ScenarioFile {
  std::string name;
  std::string contents;
};

// TOML with every key filled in, which parses back to `scenario`. List traffic refers to the files
// that format_scenario_files returns.
std::string format_scenario(const Scenario& scenario);

// "scenario.toml", then one file for each list traffic block. They belong in one directory.
std::vector<ScenarioFile> format_scenario_files(const Scenario& scenario);

// Writes `files` into the existing `directory`. Throws InputError.
void save_scenario_files(const std::vector<ScenarioFile>& files,
                         const std::filesystem::path& directory);

// One line for people, such as "drop 2% on fabric-link (plane 3, leaf 5, spine 9)".
std::string describe_fault(const Fault& fault);

}  // namespace spray
