#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "store/record.hpp"

namespace spray::store {

// The results that a run of `scenario` writes, in the order in which they are discarded.
std::vector<std::string> list_result_names(const Scenario& scenario);
// Those, then the list files, then scenario.toml.
std::vector<std::string> list_output_names(const Scenario& scenario);
bool is_result_name(std::string_view name);

// Throws InputError if one of `input_paths` is among the entries `names` of `directory`.
void check_inputs(const AnchoredPath& directory, std::span<const std::string> names,
                  const std::set<std::filesystem::path>& input_paths);

// Null unless summary.json is spray's.
nlohmann::json read_summary(const AnchoredPath& directory);
bool is_finished_summary(const nlohmann::json& summary);

// What a directory holds of a run. Reading it changes nothing, and throws std::system_error if a
// file cannot be read: it may be a finished run's, which must not be repeated.
struct StoredRun {
  explicit StoredRun(const AnchoredPath& directory);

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
