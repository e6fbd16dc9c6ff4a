#pragma once

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/machine.hpp"
#include "cli/command.hpp"
#include "scenario/scenario.hpp"

namespace spray::cli {

inline constexpr std::uint32_t kMaxThreadCount = 4096;

// The arguments that every command with a scenario has: SCENARIO, --set, --seed and --threads.
struct ScenarioOptions {
  // Returns those options, followed by `command_options`.
  std::vector<Option> declare_options(std::initializer_list<Option> command_options);

  // Also prints the scenario's warnings.
  [[nodiscard]] Scenario load_scenario() const;
  [[nodiscard]] Scenario load_scenario(std::string_view text) const;
  // Its two halves, for a command that resolves one file several times.
  [[nodiscard]] std::string read_scenario_text() const;
  [[nodiscard]] Scenario parse_scenario(std::string_view text) const;
  // The overrides, followed by the seed.
  [[nodiscard]] std::vector<std::string> list_assignments() const;
  // The scenario file, whose content is `text`, and its list files.
  [[nodiscard]] std::set<std::filesystem::path> list_input_paths(std::string_view text) const;
  // Throws InputError if a run of `scenario`, which is parsed from `text`, would replace one.
  void check_run_inputs(const std::filesystem::path& output_directory, const Scenario& scenario,
                        std::string_view text) const;

  std::filesystem::path path;
  std::vector<std::string> overrides;
  std::optional<std::uint64_t> seed;
  std::optional<std::uint32_t> thread_count;

  [[nodiscard]] std::uint32_t get_thread_count() const {
    return thread_count.value_or(get_optional_thread_count());
  }
};

void print_warning(const std::string& warning);

}  // namespace spray::cli
