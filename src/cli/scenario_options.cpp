#include "cli/scenario_options.hpp"

#include <algorithm>

#include "base/terminal.hpp"
#include "cli/sweep_plan.hpp"
#include "scenario/limits.hpp"
#include "scenario/parser.hpp"
#include "scenario/text.hpp"
#include "scenario/warnings.hpp"
#include "store/stored_run.hpp"

namespace spray::cli {

std::vector<Option> ScenarioOptions::declare_options(
    std::initializer_list<Option> command_options) {
  std::vector<Option> options{
      {.name = "SCENARIO", .target = &path, .help = "Scenario file (TOML)", .is_required = true},
      {"--set", &overrides, "KEY=VALUE",
       "Override a key, such as fabric.hosts=64 or traffic.0.size=1MiB; repeatable"},
      {"--seed", &seed, "N", "Override the scenario's seed"},
      {.name = "--threads",
       .target = &thread_count,
       .value_name = "N",
       .help = "Threads in each process (default: all permitted cores)",
       .min = 1,
       .max = kMaxThreadCount}};
  options.insert(options.end(), command_options);
  return options;
}

Scenario ScenarioOptions::load_scenario() const { return load_scenario(read_scenario_text()); }

Scenario ScenarioOptions::load_scenario(std::string_view text) const {
  Scenario scenario = parse_scenario(text);
  std::ranges::for_each(find_warnings(scenario), print_warning);
  return scenario;
}

std::string ScenarioOptions::read_scenario_text() const {
  return read_text_file(path, kMaxScenarioFileSize);
}

std::vector<std::string> ScenarioOptions::list_assignments() const {
  std::vector<std::string> assignments = overrides;
  if (seed) {
    assignments.push_back("seed=" + std::to_string(*seed));
  }
  return assignments;
}

Scenario ScenarioOptions::parse_scenario(std::string_view text) const {
  return spray::parse_scenario(text, list_assignments(), path);
}

std::set<std::filesystem::path> ScenarioOptions::list_input_paths(std::string_view text) const {
  const auto list_paths = list_traffic_files(parse_scenario_document(text, overrides, path), path);
  std::set<std::filesystem::path> paths(list_paths.begin(), list_paths.end());
  paths.insert(path);
  return paths;
}

void ScenarioOptions::check_run_inputs(const std::filesystem::path& output_directory,
                                       const Scenario& scenario, std::string_view text) const {
  store::check_run_inputs(output_directory, scenario, path,
                          store::InputFiles(list_input_paths(text)));
}

void print_warning(const std::string& warning) { print_error("spray: warning: {}\n", warning); }

}  // namespace spray::cli
