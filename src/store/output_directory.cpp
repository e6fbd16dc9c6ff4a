#include "store/output_directory.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <system_error>
#include <utility>

#include "base/error.hpp"
#include "scenario/writer.hpp"
#include "store/manifest.hpp"

namespace spray::report {
namespace {

constexpr const char* kDisplacedSuffix = ".unrecognized";

[[noreturn]] void throw_directory_error(const AnchoredPath& path, std::string_view reason) {
  throw InputError(fmt::format("cannot use output directory {}: {}", path.to_string(), reason));
}

void require_absent(const AnchoredPath& path) {
  if (has_entry(path)) {
    throw InputError(
        fmt::format("{} exists and is not a run's output; move it, or choose another --output",
                    path.to_string()));
  }
}

bool is_row_file(const AnchoredPath& directory, const std::string& name) {
  return (name == kWritesName || name == kThroughputName) &&
         has_output_signature(directory, kResolvedScenarioName);
}

// Rows whose header is damaged look like a file of the user's, so they are kept under another name.
std::vector<std::string> find_unrecognized_rows(const AnchoredPath& directory,
                                                std::vector<std::string> names) {
  std::erase_if(names, [&](const std::string& name) {
    return !is_row_file(directory, name) || has_output_signature(directory, name) ||
           get_entry_type(directory / name) != EntryType::kRegularFile;
  });
  for (const std::string& name : names) {
    require_absent(directory / (name + kDisplacedSuffix));
  }
  return names;
}

// Returns the new paths.
std::vector<AnchoredPath> displace_files(const AnchoredPath& directory,
                                         std::span<const std::string> names) {
  std::vector<AnchoredPath> paths;
  for (const std::string& name : names) {
    rename_file(directory / name, paths.emplace_back(directory / (name + kDisplacedSuffix)));
  }
  return paths;
}

// Removes those of `names` that are in `run_files`.
void remove_run_files(const AnchoredPath& directory, std::span<const std::string> run_files,
                      std::vector<std::string> names) {
  std::erase_if(names, [&](const std::string& name) { return !contains_name(run_files, name); });
  remove_entries(directory, names);
}

// Throws if remove_tree would meet a read-only directory.
void check_tree_write_access(const AnchoredPath& path) {
  if (get_entry_type(path) == EntryType::kDirectory) {
    require_write_access(path);
    for (const std::string& name : list_directory(path)) {
      check_tree_write_access(path / name);
    }
  }
}

// Leaves none of them if it throws.
void write_partial_files(const AnchoredPath& directory, std::span<const ScenarioFile> files) {
  try {
    for (const ScenarioFile& file : files) {
      write_partial_file(directory / file.name, file.contents);
    }
  } catch (const std::system_error&) {
    for (const ScenarioFile& file : files) {
      remove_entry(get_partial_path(directory / file.name));
    }
    throw;
  }
}

}  // namespace

AnchoredPath lock_output_directory(const AnchoredPath& path) {
  AnchoredPath directory;
  try {
    create_directory_tree(path);
    directory = path.open_directory();
  } catch (const std::system_error& error) {
    throw_directory_error(path, error.code().message());
  }
  if (!directory.try_lock_anchor()) {
    throw_directory_error(path, "another run is using it");
  }
  return directory;
}

bool OutputDirectory::has_coordinator_files(std::span<const std::string> run_files) const {
  return (!run_files.empty() || has_entry(path_ / kRunManifestName) ||
          has_run_record_signature(path_) || has_unused_coordinator_directory(path_) ||
          (has_entry(path_ / kClusterDirectoryName / kOwnerMarkerName) && !has_sweep_table(path_) &&
           !has_entry(path_ / kSweepManifestName))) &&
         has_coordinator_directory(path_);
}

void OutputDirectory::check_write_access() const {
  require_write_access(path_);
  check_coordinator_write_access(path_);
  check_tree_write_access(path_ / kControlDirectoryName);
}

void OutputDirectory::check_row_access(const Scenario& scenario) const {
  for (const std::string& name : list_output_names(scenario)) {
    if (is_row_file(path_, name) && has_output_signature(path_, name)) {
      require_write_access(path_ / name);
    }
  }
}

void OutputDirectory::check_start(std::span<const std::string> output_names,
                                  bool overwrites) const {
  const std::vector<std::string> run_files = find_run_files(path_, is_sweep_run_);
  if (is_sweep_run_ && !run_files.empty()) {
    if (const auto manifest = read_manifest(path_ / kRunManifestName);
        manifest && !manifest->is_sweep_run) {
      throw InputError(
          fmt::format("{} holds a run that is not the sweep's; move it", path_.to_string()));
    }
  }
  for (const std::string& name : output_names) {
    if (!contains_name(run_files, name)) {
      require_absent(path_ / name);
    }
  }
  if (!has_coordinator_files(run_files)) {
    require_absent(path_ / kClusterDirectoryName);
  }
  const bool has_cluster_state =
      has_entry(path_ / kClusterDirectoryName) && !has_unused_coordinator_directory(path_);
  if (!overwrites && (!run_files.empty() || has_cluster_state)) {
    throw InputError(fmt::format(
        "output directory {} holds an earlier run; choose another directory or pass --overwrite",
        path_.to_string()));
  }
  check_write_access();
}

void OutputDirectory::start_run(const Scenario& scenario, bool overwrites) const {
  bool replaces_run = false;
  try {
    check_start(list_output_names(scenario), overwrites);
    std::vector<std::string> run_files = find_run_files(path_, is_sweep_run_);
    replaces_run = !run_files.empty();
    remove_results(run_files);
    save_scenario(scenario, std::move(run_files));
  } catch (const std::system_error& error) {
    if (replaces_run) {
      throw;  // An InputError would claim that the earlier results are unchanged.
    }
    throw_directory_error(path_, error.what());
  }
}

void OutputDirectory::inherit_sweep_membership() {
  const std::optional<Manifest> manifest = read_manifest(path_ / kRunManifestName);
  try {
    // A sweep counts a listed run without a manifest, such as one of 0.2.0, as its own.
    is_sweep_run_ =
        is_sweep_run_ || (manifest ? manifest->is_sweep_run : has_sweep_table(path_ / ".."));
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): it is another user's table.
  }
}

std::vector<AnchoredPath> OutputDirectory::prepare_restart(const Scenario& scenario) const {
  std::vector<std::string> names = list_output_names(scenario);
  const std::vector<std::string> displaced_names = find_unrecognized_rows(path_, names);
  std::erase_if(names,
                [&](const std::string& name) { return contains_name(displaced_names, name); });
  check_start(names, /*overwrites=*/true);
  return displace_files(path_, displaced_names);
}

void OutputDirectory::restart_run(const Scenario& scenario) const {
  std::vector<std::string> run_files = find_run_files(path_, is_sweep_run_);
  remove_results(run_files, /*keeps_coordinator_files=*/true);
  save_scenario(scenario, std::move(run_files));
}

std::vector<AnchoredPath> OutputDirectory::reopen_run(const Scenario& scenario,
                                                      bool copies_linked_rows) const {
  check_write_access();
  const std::vector<std::string> names = list_output_names(scenario);
  const std::vector<std::string> displaced_names = find_unrecognized_rows(path_, names);
  for (const std::string& name : names) {
    // Rows may be on another disk, behind a symbolic link. The record's checksum identifies them.
    const bool has_rows = is_row_file(path_, name) && !read_regular_file(path_ / name, 1).empty();
    if (!has_rows && !has_output_signature(path_, name)) {
      require_absent(path_ / name);
    }
  }
  if (copies_linked_rows) {
    copy_linked_rows(scenario);  // It can refuse, so it precedes the removal of the summary.
  }
  std::vector<AnchoredPath> displaced_paths = displace_files(path_, displaced_names);
  for (const char* name : {kWritesName, kThroughputName}) {
    if (contains_name(names, name) && has_entry(path_ / name)) {
      unshare_file(path_ / name);  // With a snapshot, such as that of `cp -al`.
    }
  }
  remove_run_files(path_, names, {kSummaryName, kReportName, kSuspectsName});
  remove_released_partial_files(path_);
  save_scenario(scenario, {});
  return displaced_paths;
}

void OutputDirectory::remove_rows(const Scenario& scenario) const {
  remove_run_files(path_, list_output_names(scenario), {kWritesName, kThroughputName});
}

void OutputDirectory::copy_linked_rows(const Scenario& scenario) const {
  const std::vector<std::string> names = list_output_names(scenario);
  for (const char* name : {kWritesName, kThroughputName}) {
    if (contains_name(names, name) && get_entry_type(path_ / name) == EntryType::kOther) {
      try {
        replace_with_copy(path_ / name);
      } catch (const std::system_error& error) {
        throw InputError(fmt::format(
            "{}; a copied or moved run needs its own copy of the rows behind the link {}. Free the "
            "space, or remove the link to recompute them",
            error.what(), (path_ / name).to_string()));
      }
    }
  }
}

void OutputDirectory::save_injected_faults(const Scenario& scenario) const {
  std::string text = format_scenario(scenario);
  if (is_served_) {
    insert_served_comment(text);
  }
  replace_file(path_ / kResolvedScenarioName, text);
}

void OutputDirectory::remove_results(std::span<const std::string> run_files,
                                     bool keeps_coordinator_files) const {
  if (!run_files.empty()) {
    remove_released_partial_files(path_);
  }
  if (!keeps_coordinator_files && has_coordinator_files(run_files)) {
    remove_coordinator_files(path_);
  }
  remove_run_files(path_, run_files, {kSummaryName, kReportName, kSuspectsName});
  remove_run_files(path_, run_files, {kWritesName});
  // Without a manifest, throughput.csv is what shows that the remaining files are a run's. The
  // removals above have made room for one on a full disk.
  if (!run_files.empty() && !read_manifest(path_ / kRunManifestName)) {
    write_manifest(path_ / kRunManifestName, {{run_files.begin(), run_files.end()}, is_sweep_run_});
  }
  remove_run_files(path_, run_files, {kThroughputName});
}

// The old files may be this run's only input, so they stay until the new ones are on disk.
// scenario.toml never stands beside the list files of another scenario.
void OutputDirectory::save_scenario(const Scenario& scenario,
                                    std::vector<std::string> run_files) const {
  const Manifest manifest{.names = list_output_names(scenario), .is_sweep_run = is_sweep_run_};
  std::erase_if(run_files, [&](const std::string& name) {
    return contains_name(manifest.names, name) || !has_entry(path_ / name);
  });
  Manifest combined_manifest = manifest;
  std::ranges::copy(run_files, std::back_inserter(combined_manifest.names));
  write_manifest(path_ / kRunManifestName, combined_manifest);

  std::vector<ScenarioFile> files = format_scenario_files(scenario);
  if (is_served_) {
    insert_served_comment(files.front().contents);
  }
  files.erase(std::remove_if(files.begin() + 1, files.end(),
                             [&](const ScenarioFile& file) {
                               return read_regular_file(path_ / file.name) == file.contents;
                             }),
              files.end());
  write_partial_files(path_, files);
  if (files.size() > 1 || !run_files.empty()) {
    sync_directory(path_);
    remove_entries(path_, {{kResolvedScenarioName}});
    remove_entries(path_, run_files);
    for (const ScenarioFile& file : std::span(files).subspan(1)) {
      rename_partial_file(path_ / file.name);
    }
    sync_directory(path_);
  }
  rename_partial_file(path_ / kResolvedScenarioName);
  sync_directory(path_);
  write_manifest(path_ / kRunManifestName, manifest);
}

void OutputDirectory::remove_run() const {
  std::vector<std::string> names = find_run_files(path_, is_sweep_run_);
  remove_results(names);
  remove_control_run();
  // The last two show that the others are a run's.
  const bool has_scenario = std::erase(names, kResolvedScenarioName) != 0;
  if (const std::optional<Manifest> manifest = read_manifest(path_ / kRunManifestName)) {
    remove_entries(path_, names);
    for (const std::string& name : manifest->names) {
      remove_entry(get_partial_path(path_ / name));
    }
  }
  if (has_scenario) {
    remove_entries(path_, {{kResolvedScenarioName}});
  }
  remove_entries(path_, {{kRunManifestName}});
}

void OutputDirectory::remove_control_run() const { remove_tree(path_ / kControlDirectoryName); }

std::optional<std::uint64_t> read_finished_failure_count(const AnchoredPath& directory) {
  const nlohmann::json summary = nlohmann::json::parse(read_regular_file(directory / kSummaryName),
                                                       nullptr, /*allow_exceptions=*/false);
  if (!summary.contains("status") || summary["status"] != "finished") {
    return std::nullopt;
  }
  return summary.at("writes").at("failed").get<std::uint64_t>();
}

}  // namespace spray::report
