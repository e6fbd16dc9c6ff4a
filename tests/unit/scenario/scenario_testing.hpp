#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "base/error.hpp"
#include "scenario/parser.hpp"
#include "scenario/writer.hpp"
#include "support/temporary_directory.hpp"

namespace spray::test {

// 16 hosts, 128 NICs, 4 leaves and 32 spines in each of 8 planes.
inline constexpr std::string_view kBaseScenario = R"([fabric]
hosts = 16

[[traffic]]
pattern = "ring"
size = "1MiB"
)";

inline Scenario parse_with_overrides(const std::vector<std::string>& overrides) {
  return parse_scenario(kBaseScenario, overrides);
}

// The message of the InputError that `action` throws.
template <typename Action>
std::string capture_input_error(Action action) {
  try {
    action();
  } catch (const InputError& error) {
    return error.what();
  }
  return "no InputError was thrown";
}

// Loads a scenario whose only traffic is the list file `contents`.
inline Scenario load_list(std::string_view contents, const std::vector<std::string>& overrides) {
  const TemporaryDirectory directory;
  directory.write_file("list.txt", contents);
  return load_scenario(
      directory.write_file(
          "job.toml", "[fabric]\nhosts = 256\n[[traffic]]\npattern = 'list'\nfile = 'list.txt'\n"),
      overrides);
}

inline Scenario write_and_reload(const Scenario& scenario) {
  const TemporaryDirectory directory;
  for (const ScenarioFile& file : format_scenario_files(scenario)) {
    directory.write_file(file.name, file.contents);
  }
  return load_scenario(directory.get_path() / "scenario.toml");
}

}  // namespace spray::test
