#include "store/saved_scenario.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.hpp"
#include "scenario/parser.hpp"
#include "scenario/writer.hpp"
#include "store/fingerprint.hpp"

namespace spray::store {

bool has_served_comment(const AnchoredPath& directory) {
  const std::string_view comment = kServedComment.substr(0, kServedComment.size() - 1);  // Or CRLF.
  return read_regular_file(directory / kResolvedScenarioName).find(comment) != std::string::npos;
}

std::uint64_t compute_scenario_checksum(const Scenario& scenario) {
  Hasher hasher;
  for (const ScenarioFile& file : format_scenario_files(scenario)) {
    hasher.add_text(file.contents);
  }
  return hasher.get_fingerprint().checksum;
}

std::optional<Scenario> load_saved_scenario(const AnchoredPath& directory) {
  // The name of `directory` may be another run's by now.
  const std::filesystem::path anchor_path =
      fmt::format("/proc/self/fd/{}", directory.get_anchor_descriptor());
  const std::filesystem::path path =
      has_entry(anchor_path) ? anchor_path / directory.get_relative_path() : directory.get_path();
  const std::string text = read_regular_file(directory / kResolvedScenarioName);
  // Without its last table the file is truncated, although the remainder may parse.
  if (text.find("[output]") == std::string::npos) {
    return std::nullopt;
  }
  try {
    return parse_scenario(text, {}, path / kResolvedScenarioName);
  } catch (const InputError&) {
    return std::nullopt;
  }
}

Scenario remove_injected_faults(Scenario scenario, std::span<const Fault> injected_faults) {
  std::vector<Fault>& faults = scenario.faults;
  std::size_t count = std::min(faults.size(), injected_faults.size());
  while (!std::ranges::equal(std::span(faults).last(count), injected_faults.first(count))) {
    --count;
  }
  faults.resize(faults.size() - count);
  return scenario;
}

}  // namespace spray::store
