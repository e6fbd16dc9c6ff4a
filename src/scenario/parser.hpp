#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/document.hpp"
#include "scenario/fault_source.hpp"
#include "scenario/scenario.hpp"

// Every function here throws InputError, whose message names the file, line and value.
namespace spray {

// Reads, validates and resolves the scenario file at `path`. Each of `overrides` has the form
// "fabric.hosts=64" or "traffic.0.size=1MiB"; an empty value removes the key.
Scenario load_scenario(const std::filesystem::path& path,
                       const std::vector<std::string>& overrides = {});

// As load_scenario, for TOML `text`. `path` names it in messages and locates its list files.
Scenario parse_scenario(std::string_view text, const std::vector<std::string>& overrides = {},
                        const std::filesystem::path& path = "scenario.toml");

// A scenario whose faults are drawn on demand.
struct StreamedScenario {
  Scenario scenario;  // Without faults.
  std::vector<FaultClass> fault_classes;
  Picoseconds duration{0};
};

// As parse_scenario, for a job that lasts `duration`. No process starts a fault after that.
StreamedScenario parse_streamed_scenario(std::string_view text,
                                         const std::vector<std::string>& overrides,
                                         const std::filesystem::path& path, Picoseconds duration);

// The first half of parse_scenario: the keys and their values, not yet validated.
DocumentNode parse_scenario_document(std::string_view text,
                                     const std::vector<std::string>& overrides,
                                     const std::filesystem::path& path);

// Resolves one [[fault]] table, given as `assignments` such as "target=plane" and "kind=down",
// for the fabric of `scenario`. The result has `count` elements. Drawn coordinates depend on the
// seed and on the number of faults that `scenario` already has.
std::vector<Fault> parse_fault(const std::vector<std::string>& assignments,
                               const Scenario& scenario);

// For injected faults that were stored: requires that each is what the parser makes of its
// [[fault]] table on `fabric`.
void validate_faults(const std::vector<Fault>& faults, const FabricConfig& fabric);

}  // namespace spray
