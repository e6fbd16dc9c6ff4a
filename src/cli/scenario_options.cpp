#include "cli/scenario_options.hpp"

#include "scenario/parser.hpp"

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
       .help = "Threads in each process (default: all cores)",
       .min = 1,
       .max = kMaxThreadCount}};
  options.insert(options.end(), command_options);
  return options;
}

Scenario ScenarioOptions::load_scenario() const {
  std::vector<std::string> assignments = overrides;
  if (seed) {
    assignments.push_back("seed=" + std::to_string(*seed));
  }
  return spray::load_scenario(path, assignments);
}

}  // namespace spray::cli
