#include "store/stored_run.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <set>
#include <system_error>

#include "base/error.hpp"
#include "store/directory.hpp"
#include "store/legacy_reader.hpp"
#include "store/names.hpp"
#include "store/saved_scenario.hpp"
#include "store/summary_checksums.hpp"

namespace spray::store {
namespace {

// summary.json goes first: it must not outlive the rows that it describes.
constexpr std::array<std::string_view, 8> kResultNames{kSummaryName, kReportName,     kSuspectsName,
                                                       kLinksName,   kIterationsName, kNodesName,
                                                       kWritesName,  kThroughputName};

// scenario.toml goes last: without a record, it shows that the other files are a run's.
void sort_names(std::vector<std::string>& names) {
  std::ranges::stable_sort(names, {}, [](const std::string& name) {
    return std::pair(std::ranges::find(kResultNames, name), name == kResolvedScenarioName);
  });
}

// Also true if the files are damaged, or differ only in their formatting.
bool has_recorded_scenario(const AnchoredPath& directory, const Record& record) {
  if (std::ranges::all_of(record.files, [&](const auto& file) {
        return is_result_name(file.first) || matches_record(directory, file.first, record);
      })) {
    return true;
  }
  const std::optional<Scenario> scenario = load_saved_scenario(directory);
  if (!scenario) {
    return true;
  }
  const Scenario initial_scenario = remove_injected_faults(*scenario, record.injected_faults);
  return has_served_comment(directory) == record.is_served &&
         initial_scenario.faults.size() + record.injected_faults.size() ==
             scenario->faults.size() &&
         compute_scenario_checksum(initial_scenario) == record.scenario_checksum;
}

}  // namespace

std::vector<std::string> list_result_names(const Scenario& scenario) {
  std::vector<std::string> names(kResultNames.begin(), kResultNames.end());
  if (scenario.output.write_share == 0.0) {
    std::erase(names, kWritesName);
  }
  if (scenario.output.write_share == 0.0 || !scenario.has_graph_pattern()) {
    std::erase(names, kNodesName);
  }
  if (!scenario.has_graph_pattern()) {
    std::erase(names, kIterationsName);
  }
  if (!scenario.output.finds_suspects) {
    std::erase(names, kSuspectsName);
  }
  if (!scenario.output.watches_links()) {
    std::erase(names, kLinksName);
  }
  return names;
}

std::vector<std::string> list_output_names(const Scenario& scenario) {
  std::vector<std::string> names = list_result_names(scenario);
  std::ranges::move(list_saved_scenario_files(format_scenario(scenario)),
                    std::back_inserter(names));
  sort_names(names);
  return names;
}

bool is_result_name(std::string_view name) { return std::ranges::count(kResultNames, name) != 0; }

void check_run_inputs(const AnchoredPath& directory, const Scenario& scenario,
                      const std::filesystem::path& scenario_path, const InputFiles& inputs) try {
  inputs.check_entries(directory, list_result_names(scenario));
  if (std::ranges::none_of(list_directory(directory), [&](const std::string& name) {
        return inputs.find_input(directory / name).has_value();
      })) {
    return;
  }
  const StoredRun stored(directory);
  if (!stored.has_held_run) {
    return;  // RunStore refuses every entry that is in the way.
  }
  const bool is_own_scenario =
      InputFiles({scenario_path}).find_input(directory / kResolvedScenarioName).has_value();
  std::set<std::string> names(stored.names.begin(), stored.names.end());
  for (const OutputFile& file : format_scenario_files(scenario)) {
    if (read_regular_file(directory / file.name, file.contents.size() + 1) == file.contents) {
      names.erase(file.name);
    } else {
      names.insert(file.name);
    }
  }
  for (const std::string& name : names) {
    if (!is_own_scenario || is_result_name(name)) {
      inputs.check_entries(directory, {{name}});
    }
  }
} catch (const std::system_error& error) {
  throw InputError(
      fmt::format("cannot use output directory {}: {}", directory.to_string(), error.what()));
}

nlohmann::json read_summary(const AnchoredPath& directory) {
  auto summary = nlohmann::json::parse(read_regular_file(directory / kSummaryName), nullptr,
                                       /*allow_exceptions=*/false);
  if (summary.contains("format_version") && summary.contains("status") && summary.contains("run")) {
    return summary;
  }
  return nullptr;
}

bool is_finished_summary(const nlohmann::json& summary) {
  return !summary.is_null() && summary.at("status") == "finished";
}

StoredRun::StoredRun(const AnchoredPath& directory)
    : summary(read_summary(directory)),
      record(decode_record(read_regular_file(directory / kRunRecordName))) {
  is_described =
      record && has_recorded_scenario(directory, *record) &&
      (!is_finished_summary(summary) || matches_record(directory, kSummaryName, *record));
  if (!is_described) {
    names = infer_run_files(directory, summary);
  }
  has_held_run = record || !names.empty();
  if (record) {
    for (const auto& [name, versions] : record->files) {
      names.push_back(name);
    }
  }
  names = find_entries(directory, names);
  sort_names(names);
}

// A summary that the record lacks is damaged, unless it shows that it is another run's.
bool StoredRun::has_damaged_summary(const AnchoredPath& directory) const {
  if (read_regular_file(directory / kSummaryName, 1).empty() ||
      (record && matches_record(directory, kSummaryName, *record)) ||
      (!summary.is_null() &&
       (summary["status"] == "interrupted" || summary["status"] == "failed"))) {
    return false;
  }
  if (const SummaryState state = verify_summary(directory, summary);
      state != SummaryState::kWithoutChecksum) {
    return state == SummaryState::kDamaged;
  }
  return record && record->files.contains(kSummaryName) && !predates_records(summary) &&
         has_recorded_scenario(directory, *record);
}

decltype(Record::files) StoredRun::list_deletable_files() const {
  auto files = record.value_or(Record{}).files;
  for (auto& [name, versions] : files) {
    for (Fingerprint& version : versions) {
      version.is_prefix = version.is_prefix && is_described;
    }
  }
  return files;
}

}  // namespace spray::store
