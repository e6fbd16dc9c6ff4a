#include "cluster/sweep/sweep_directory.hpp"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/error.hpp"
#include "cluster/sweep/page.hpp"
#include "cluster/sweep/stored_table.hpp"
#include "cluster/sweep/table.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"
#include "store/manifest.hpp"

namespace spray::sweep {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTableName = report::kSweepTableName;
constexpr const char* kPageName = "sweep.html";
constexpr const char* kPageSignature = "<title>spray sweep</title>";
constexpr const char* kManifestName = report::kSweepManifestName;
constexpr std::string_view kRunPrefix = "run-";

std::optional<std::uint64_t> parse_run_name(std::string_view name) {
  return name.starts_with(kRunPrefix) ? parse_decimal(name.substr(kRunPrefix.size()))
                                      : std::nullopt;
}

// The non-empty cells of each row of sweep.csv, by run name. A spreadsheet may have changed the
// separators, the quotes and the letter case.
std::map<std::string, std::vector<std::string>> split_run_rows(std::string_view table) {
  std::map<std::string, std::vector<std::string>> rows;
  const std::string text =
      convert_to_lowercase(table.substr(table.starts_with("\xEF\xBB\xBF") ? 3 : 0));
  for (const std::string_view line : split_tokens(text, "\r\n")) {
    const std::vector<std::string_view> cells = split_tokens(line, ",;\t\"");
    if (!cells.empty() && parse_run_name(cells.front())) {
      rows[std::string(cells.front())].assign(cells.begin(), cells.end());
    }
  }
  return rows;
}

// The rows that list a sweep's runs. A resume checks each run's scenario, so it also accepts those
// that only parse_stored_table finds.
std::map<std::string, std::vector<std::string>> read_run_rows(const AnchoredPath& directory,
                                                              bool resumes) {
  const std::string text = read_regular_file(directory / kTableName);
  auto rows = split_run_rows(text);
  if (resumes) {
    const StoredTable table = parse_stored_table(text);
    for (const StoredRow& row : table.rows) {
      if (row.status != RowStatus::kUnknown) {
        rows.try_emplace(row.cells.front(), row.cells);
      }
    }
  }
  return rows;
}

// The first column of sweep.csv. Without that table every entry
// is a candidate for a resume, which checks each run's scenario.
std::vector<std::string> infer_run_names(const AnchoredPath& directory, bool resumes) {
  if (resumes && !has_entry(directory / kTableName)) {
    return list_directory(directory);
  }
  std::vector<std::string> names;
  for (const auto& [name, cells] : read_run_rows(directory, resumes)) {
    names.push_back(name);
  }
  return names;
}

// Whether the hidden files of `directory` show that a sweep has used it.
bool has_hidden_sweep_files(const AnchoredPath& directory) {
  return has_entry(directory / kManifestName) || report::has_sweep_coordinator_signature(directory);
}

// Whether `run_name` is a sweep's run of which only the hidden files are left, with a
// coordinator's.
bool is_emptied_sweep_run(const AnchoredPath& directory, const std::string& run_name) {
  const AnchoredPath path = directory / run_name;
  if (get_entry_type(path) != EntryType::kDirectory) {
    return false;
  }
  const auto manifest = report::read_manifest(path / report::kRunManifestName);
  if (!manifest) {  // A run of 0.1.0 or 0.2.0.
    return report::has_run_record_signature(path) && has_hidden_sweep_files(directory) &&
           std::ranges::all_of(list_directory(path),
                               [](const std::string& name) { return name.starts_with('.'); });
  }
  return manifest->is_sweep_run && report::has_coordinator_directory(path) &&
         std::ranges::none_of(manifest->names,
                              [&](const std::string& name) { return has_entry(path / name); });
}

// Whether the row `cells` has the digest of the run in `run_directory`.
bool matches_run_row(const AnchoredPath& run_directory, const std::vector<std::string>& cells) {
  try {
    const auto result = read_run_result(run_directory);
    return result && report::contains_name(cells, result->digest);
  } catch (const std::exception&) {
    return false;  // Its files are damaged, or another program's.
  }
}

// The existing tables and run directories in `directory` that a sweep wrote.
std::set<std::string> find_sweep_entries(const AnchoredPath& directory, bool resumes) {
  std::set<std::string> names;
  if (report::has_sweep_table(directory)) {
    names.insert(kTableName);
  }
  if (report::has_signature(directory / kPageName, kPageSignature)) {
    names.insert(kPageName);
  }
  // `rm -r DIR/*` leaves the manifest, which then describes nothing. A resume also finds the runs
  // of tables that were moved away: it checks their scenarios, and removes no finished run.
  const bool has_tables = !names.empty();
  if (!has_tables && !resumes) {
    std::ranges::copy_if(list_directory(directory), std::inserter(names, names.end()),
                         [&](const std::string& name) {
                           return parse_run_name(name) && is_emptied_sweep_run(directory, name);
                         });
    return names;
  }
  const auto manifest = report::read_manifest(directory / kManifestName);
  std::set<std::string> listed_names;
  if (manifest) {
    listed_names.insert(manifest->names.begin(), manifest->names.end());
  } else {
    std::ranges::move(infer_run_names(directory, resumes),
                      std::inserter(listed_names, listed_names.end()));
  }
  // A restore can put another sweep's table beside the manifest, with or without its runs.
  if (manifest && names.contains(kTableName)) {
    const auto rows = read_run_rows(directory, resumes);
    for (const auto& [name, cells] : rows) {
      if (!listed_names.contains(name) &&
          get_entry_type(directory / name) == EntryType::kDirectory &&
          (has_entry(directory / name / report::kRunManifestName) ||
           matches_run_row(directory / name, cells))) {
        listed_names.insert(name);
      }
    }
  }
  for (const std::string& name : listed_names) {
    const AnchoredPath path = directory / name;
    if (!parse_run_name(name) || get_entry_type(path) != EntryType::kDirectory ||
        list_directory(path).empty()) {
      continue;
    }
    // A separate run can have taken a listed name. A run of 0.1.0 or 0.2.0 does not say.
    if (const auto run = report::read_manifest(path / report::kRunManifestName);
        run ? run->is_sweep_run : has_tables || cluster::contains_run(path)) {
      names.insert(name);
    }
  }
  return names;
}

// Whether `cells` starts with those of `planned_cells` that precede the last `end_cell`.
bool starts_with_cells(const std::vector<std::string>& cells,
                       const std::vector<std::string>& planned_cells, std::string_view end_cell) {
  const auto differing_cell = std::ranges::mismatch(planned_cells, cells).in1;
  const auto last_cell = std::find(planned_cells.rbegin(), planned_cells.rend(), end_cell);
  return last_cell != planned_cells.rend() && differing_cell >= std::prev(last_cell.base());
}

// The table of a sweep, split as `table` is.
class PlannedTable {
 public:
  PlannedTable(const Sweep& sweep, const StoredTable& table) {
    const StoredTable planned_table = parse_stored_table(format_sweep_csv(sweep), table.separators);
    if (starts_with_cells(table.header, planned_table.header, "status")) {
      for (const StoredRow& row : planned_table.rows) {
        rows_.emplace(row.cells.front(), row.cells);
      }
    }
  }

  // Whether the sweep has a run with the name, keys, values and seed of `row`.
  [[nodiscard]] bool contains_run(const StoredRow& row) const {
    const auto entry = rows_.find(row.cells.front());
    return entry != rows_.end() && starts_with_cells(row.cells, entry->second, "unfinished");
  }

 private:
  std::map<std::string, std::vector<std::string>> rows_;  // Empty if the keys differ.
};

// A removal starts with the record and the summary, so a run that has either is still whole.
bool has_run_results(const AnchoredPath& run_directory) {
  return has_entry(run_directory / report::kSummaryName) ||
         has_entry(cluster::get_cluster_directory(run_directory) / report::kRecordName);
}

// Whether `path` has a later ctime than `reference_path`. A restore can preserve only the mtime.
bool has_later_change_time(const AnchoredPath& path, const AnchoredPath& reference_path) {
  struct stat status {};
  struct stat reference_status {};
  return stat(path.get_path().c_str(), &status) == 0 &&
         stat(reference_path.get_path().c_str(), &reference_status) == 0 &&
         std::pair(status.st_ctim.tv_sec, status.st_ctim.tv_nsec) >
             std::pair(reference_status.st_ctim.tv_sec, reference_status.st_ctim.tv_nsec);
}

// A copy changes the summary's ctime, and a rename that of `run_directory`.
bool is_restored_run(const AnchoredPath& run_directory, const AnchoredPath& manifest_path) {
  return has_run_results(run_directory) &&
         (has_later_change_time(run_directory, manifest_path) ||
          has_later_change_time(run_directory / report::kSummaryName, manifest_path));
}

bool has_valid_scenario(const AnchoredPath& run_directory) {
  try {
    report::load_saved_scenario(run_directory);
    return true;
  } catch (const InputError&) {
    return false;
  }
}

bool is_disk_full(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

AnchoredPath require_sweep(const AnchoredPath& directory) {
  std::string problem = "it holds no sweep";
  try {
    if (has_entry(directory / kTableName) ||
        !find_sweep_entries(directory, /*resumes=*/true).empty()) {
      return directory;
    }
  } catch (const std::system_error& error) {
    problem = error.what();
  }
  throw InputError(
      fmt::format("cannot resume in output directory {}: {}", directory.to_string(), problem));
}

[[noreturn]] void throw_foreign_entry_error(const AnchoredPath& path) {
  throw InputError(
      fmt::format("{} exists and is not a sweep's output; move it, or choose another --output",
                  path.to_string()));
}

}  // namespace

std::string format_run_name(std::size_t run_index) {
  return fmt::format("{}{}", kRunPrefix, run_index);
}

SweepDirectory::SweepDirectory(Sweep& sweep, const AnchoredPath& path, cluster::OpenMode mode)
    : sweep_(sweep),
      path_(report::lock_output_directory(mode == cluster::OpenMode::kResume ? require_sweep(path)
                                                                             : path)) {
  try {
    earlier_names_ = find_sweep_entries(path_, mode == cluster::OpenMode::kResume);
    for (SweepRun& run : sweep_.runs) {
      run.has_earlier_files = earlier_names_.contains(run.name);
    }
    check_tables();
    if (mode == cluster::OpenMode::kResume) {
      check_rows_without_runs(read_runs());
    } else {
      check_replacement(mode == cluster::OpenMode::kOverwrite);
    }
    check_replaced_runs();
    check_unfinished_runs();
  } catch (const std::exception& error) {
    throw InputError(error.what());
  }
}

void SweepDirectory::check_tables() const {
  for (const char* name : {kTableName, kPageName}) {
    if (!earlier_names_.contains(name) && has_entry(path_ / name)) {
      throw_foreign_entry_error(path_ / name);
    }
  }
}

void SweepDirectory::check_replacement(bool overwrites) {
  if (!earlier_names_.empty() && !overwrites) {
    throw InputError(fmt::format(
        "{} holds an earlier sweep's results; choose another --output, or add --overwrite or "
        "--resume",
        path_.to_string()));
  }
  std::ranges::copy_if(earlier_names_, std::back_inserter(replaced_runs_),
                       [](const std::string& name) { return parse_run_name(name).has_value(); });
}

void SweepDirectory::check_replaced_runs() const {
  std::multimap<std::string, fs::path> inputs;  // By file name, with links resolved.
  for (const fs::path& path : sweep_.input_paths) {
    std::error_code ignored_error;  // A pipe has no canonical path.
    inputs.emplace(fs::canonical(path, ignored_error).filename(), path);
  }
  for (const std::string& name : replaced_runs_) {
    const report::OutputDirectory run(path_ / name);  // Throws if it is in use.
    run.check_write_access();
    for (const std::string& file_name :
         report::find_run_files(run.get_path(), /*is_sweep_run=*/true)) {
      for (auto [input, end] = inputs.equal_range(file_name); input != end; ++input) {
        if (fs::equivalent(input->second, (path_ / name / file_name).get_path())) {
          throw InputError(fmt::format("--overwrite would remove {}; choose another --output",
                                       input->second.string()));
        }
      }
    }
  }
}

bool SweepDirectory::is_resumable_run(const std::string& name) const {
  const std::optional<std::uint64_t> index = parse_run_name(name);
  if (!index || *index >= sweep_.runs.size() || !cluster::contains_run(path_ / name)) {
    return false;
  }
  const AnchoredPath path = path_ / name;
  return (has_run_results(path) || has_valid_scenario(path)) &&
         !cluster::has_other_scenario(sweep_.load_scenario(sweep_.runs[*index]), path);
}

// --overwrite saves its table before it removes a run. With any other table, or with a result in
// the run's row, the resume is another sweep's or the earlier sweep has been restored.
std::set<std::string> SweepDirectory::find_replaced_runs(const report::Manifest& manifest) const {
  if (manifest.replaced_names.empty()) {
    return {};
  }
  const StoredTable table = parse_stored_table(read_regular_file(path_ / kTableName));
  const PlannedTable planned_table(sweep_, table);
  bool is_own_table = !table.rows.empty();
  std::set<std::string> finished_names;
  for (const StoredRow& row : table.rows) {
    is_own_table = is_own_table && planned_table.contains_run(row);
    if (row.status != RowStatus::kUnfinished) {
      finished_names.insert(row.cells.front());
    }
  }
  std::set<std::string> names;
  for (const std::string& name : manifest.replaced_names) {
    if (parse_run_name(name) && earlier_names_.contains(name) && !is_resumable_run(name) &&
        !is_restored_run(path_ / name, path_ / kManifestName) &&
        ((is_own_table && !finished_names.contains(name)) || !has_run_results(path_ / name))) {
      names.insert(name);
    }
  }
  return names;
}

std::set<std::string> SweepDirectory::read_runs() {
  const auto manifest = report::read_manifest(path_ / kManifestName).value_or(report::Manifest{});
  const std::set<std::string> replaced_names = find_replaced_runs(manifest);
  replaced_runs_.assign(replaced_names.begin(), replaced_names.end());
  for (const std::string& name : earlier_names_) {
    if (const auto index = parse_run_name(name); index && *index >= sweep_.runs.size() &&
                                                 !replaced_names.contains(name) &&
                                                 cluster::contains_run(path_ / name)) {
      throw InputError(fmt::format(
          "cannot resume in output directory {}: it holds {}, but --seeds and --set give {} runs",
          path_.to_string(), name, sweep_.runs.size()));
    }
  }
  const auto rows = read_run_rows(path_, /*resumes=*/true);
  std::set<std::string> matched_names;
  for (SweepRun& run : sweep_.runs) {
    const AnchoredPath path = path_ / run.name;
    if (replaced_names.contains(run.name) || !cluster::contains_run(path)) {
      continue;
    }
    // Every run is compared, but for a sweep's that has only rows and a damaged scenario.
    const bool has_known_origin = earlier_names_.contains(kTableName) ||
                                  report::read_manifest(path / report::kRunManifestName);
    if (!has_known_origin || has_entry(path / report::kSummaryName) ||
        has_entry(cluster::get_cluster_directory(path)) || has_valid_scenario(path)) {
      if (const auto ids =
              cluster::identify_run(sweep_.load_scenario(run), path, /*is_sweep_run=*/true)) {
        run.run_id = ids->run_id;
        run.checkpoint_run_id = ids->checkpoint_run_id;
      }
      matched_names.insert(run.name);
      run.result = read_run_result(path);
      // An unfinished run of a restored table has no digest, so its whole scenario identifies it.
      if (!run.result && rows.contains(run.name) && get_entry_type(path) == EntryType::kDirectory &&
          !has_entry(path / report::kRunManifestName)) {
        earlier_names_.insert(run.name);
        run.has_earlier_files = true;
      }
    }
    run.stored_size = run.result ? 0 : measure_directory_size(path);
  }
  for (const std::string& name : manifest.deferred_names) {
    if (const auto index = parse_run_name(name); index && *index < sweep_.runs.size()) {
      deferred_points_.insert(sweep_.runs[*index].point_index);
    }
  }
  sweep_.deferred_points = deferred_points_;
  return matched_names;
}

// Once a finished run's directory is removed, its row is its only result. A resume replaces that
// row only by the same run: one with its keys, values and seed, in a sweep whose other runs show
// its scenario.
void SweepDirectory::check_rows_without_runs(const std::set<std::string>& matched_names) const {
  const StoredTable table = parse_stored_table(read_regular_file(path_ / kTableName));
  const PlannedTable planned_table(sweep_, table);
  for (const StoredRow& row : table.rows) {
    const std::string& name = row.cells.front();
    if (row.status == RowStatus::kUnfinished || matched_names.contains(name)) {
      continue;
    }
    if (matched_names.empty() || !planned_table.contains_run(row)) {
      throw InputError(fmt::format(
          "cannot resume in output directory {}: {} holds the only result of {}, which may be "
          "another sweep's; {}, or pass --overwrite",
          path_.to_string(), kTableName, name,
          matched_names.empty() ? "start the sweep with another --output"
                                : "move the tables away"));
    }
  }
}

void SweepDirectory::check_unfinished_runs() const {
  std::map<std::size_t, std::vector<std::string>> output_names;  // By point.
  for (const SweepRun& run : sweep_.runs) {
    const AnchoredPath path = path_ / run.name;
    // A resume would mark the run as the sweep's. No sweep removes a run behind a symbolic link.
    if (!run.result && run.run_id && !run.has_earlier_files &&
        get_entry_type(path) == EntryType::kDirectory) {
      throw_foreign_entry_error(path);
    }
    if (run.result || run.run_id || !has_entry(path)) {
      continue;
    }
    if (!earlier_names_.contains(run.name) && cluster::contains_run(path)) {
      throw_foreign_entry_error(path);
    }
    std::vector<std::string>& names = output_names[run.point_index];
    if (names.empty()) {
      names = report::list_output_names(sweep_.load_scenario(run));
    }
    const bool is_sweep_run = earlier_names_.contains(run.name);
    report::OutputDirectory(path, is_sweep_run).check_start(names, /*overwrites=*/is_sweep_run);
  }
}

std::uint64_t SweepDirectory::measure_available_size() const {
  std::uint64_t size = measure_free_size(path_);
  for (const std::string& name : replaced_runs_) {
    size += measure_directory_size(path_ / name);
  }
  return size;
}

report::Manifest SweepDirectory::make_manifest() const {
  report::Manifest manifest{{kTableName, kPageName}};
  for (const SweepRun& run : sweep_.runs) {
    manifest.names.push_back(run.name);
  }
  for (const std::size_t point_index : deferred_points_) {
    manifest.deferred_names.push_back(sweep_.get_point_runs(point_index).front().name);
  }
  return manifest;
}

void SweepDirectory::save_deferred_points(const std::set<std::size_t>& point_indices) {
  if (point_indices != deferred_points_) {
    deferred_points_ = point_indices;
    report::write_manifest(path_ / kManifestName, make_manifest());
  }
}

void SweepDirectory::start_sweep(bool uses_workers) {
  const bool replaces_runs = !replaced_runs_.empty();
  bool has_changed_directory = false;
  try {
    const bool has_run = cluster::contains_run(path_);
    const bool has_attempt = !has_run && report::has_coordinator_directory(path_) &&
                             (!earlier_names_.empty() || has_hidden_sweep_files(path_));
    if (uses_workers && has_run) {
      throw InputError(
          fmt::format("{} holds a run's results; choose another --output", path_.to_string()));
    }
    if (uses_workers && !has_attempt && has_entry(cluster::get_cluster_directory(path_))) {
      throw_foreign_entry_error(cluster::get_cluster_directory(path_));
    }
    for (const SweepRun& run : sweep_.runs) {
      // Without workers a resume recomputes an unfinished run, which replaces its files.
      if (!uses_workers && !run.result && run.run_id && !run.has_earlier_files) {
        throw_foreign_entry_error(path_ / run.name);
      }
    }
    if (has_attempt) {
      report::check_coordinator_write_access(path_);
    }
    if (has_attempt && uses_workers && !replaces_runs) {
      create_private_directory(cluster::get_cluster_directory(path_));  // Checks its owner.
    }
    if (!earlier_names_.empty() && !has_entry(path_ / kManifestName)) {
      report::remove_released_partial_file(path_ / kTableName, report::kSweepTableSignature);
      report::remove_released_partial_file(path_ / kPageName, kPageSignature);
    }
    const std::string table = format_sweep_csv(sweep_);
    const std::string page = format_sweep_page(sweep_);
    try {
      prepare_tables(table, page);
    } catch (const std::system_error& error) {
      // The manifest is smaller than the table.
      if (!is_disk_full(error) || replaced_runs_.empty() ||
          measure_available_size() < 2 * table.size() + page.size()) {
        throw;
      }
      has_changed_directory = true;
      remove_replaced_runs();
      prepare_tables(table, page);
    }
    has_changed_directory = true;
    rename_partial_file(path_ / kTableName);
    rename_partial_file(path_ / kPageName);
    sync_directory(path_);
    if (has_attempt && (!uses_workers || replaces_runs)) {
      report::remove_coordinator_files(path_);
    }
    remove_replaced_runs();
    report::write_manifest(path_ / kManifestName, make_manifest());
  } catch (const std::runtime_error& error) {
    if (has_changed_directory) {
      throw RunError(error.what());
    }
    throw InputError(error.what());
  }
}

void SweepDirectory::prepare_tables(std::string_view table, std::string_view page) const {
  report::Manifest manifest = make_manifest();
  std::ranges::copy(replaced_runs_, std::back_inserter(manifest.names));
  manifest.replaced_names = replaced_runs_;
  try {
    write_partial_file(path_ / kTableName, table);
    write_partial_file(path_ / kPageName, page);
    report::write_manifest(path_ / kManifestName, manifest);
  } catch (const std::system_error&) {
    remove_entry(get_partial_path(path_ / kTableName));
    remove_entry(get_partial_path(path_ / kPageName));
    throw;
  }
}

void SweepDirectory::remove_replaced_runs() {
  for (const std::string& name : std::exchange(replaced_runs_, {})) {
    report::OutputDirectory(path_ / name, /*is_sweep_run=*/true).remove_run();
    if (get_entry_type(path_ / name) == EntryType::kDirectory) {
      remove_entry(path_ / name);
    }
  }
}

void SweepDirectory::write_tables() const {
  replace_file(path_ / kTableName, format_sweep_csv(sweep_));
  replace_file(path_ / kPageName, format_sweep_page(sweep_));
}

}  // namespace spray::sweep
