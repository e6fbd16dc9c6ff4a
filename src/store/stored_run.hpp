#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "store/inputs.hpp"
#include "store/record.hpp"

namespace spray::store {

// The results that a run of `scenario` writes, in the order in which they are discarded.
std::vector<std::string> list_result_names(const Scenario& scenario);
// Those, then the list files, then scenario.toml.
std::vector<std::string> list_output_names(const Scenario& scenario);
bool is_result_name(std::string_view name);

// Throws InputError if a run of `scenario` in `directory` would change or remove one of `inputs`.
// If `scenario_path` is the directory's own scenario.toml, the run replaces that and its list files
// together, by equivalent ones.
void check_run_inputs(const AnchoredPath& directory, const Scenario& scenario,
                      const std::filesystem::path& scenario_path, const InputFiles& inputs);

// Null unless summary.json is spray's.
nlohmann::json read_summary(const AnchoredPath& directory);
bool is_finished_summary(const nlohmann::json& summary);

// What a directory holds of a run. Reading it changes nothing, and throws std::system_error if a
// file cannot be read: it may be a finished run's, which must not be repeated.
struct StoredRun {
  explicit StoredRun(const AnchoredPath& directory);

  // Whether summary.json may be that of a finished run, and fails a checksum.
  [[nodiscard]] bool has_damaged_summary(const AnchoredPath& directory) const;

  // The versions that --overwrite may delete. A prefix identifies rows only beside their scenario.
  [[nodiscard]] decltype(Record::files) list_deletable_files() const;

  nlohmann::json summary;
  std::optional<Record> record;
  // Whether `record` is that of the visible files. A restore or an edit can put another scenario or
  // finished summary beside it; those then decide, and legacy_reader reads them.
  bool is_described = false;
  bool has_held_run = false;
  // The existing files under the names of that run's, in the order in which they are discarded.
  std::vector<std::string> names;
};

}  // namespace spray::store
