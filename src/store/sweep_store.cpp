#include "store/sweep_store.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/error.hpp"
#include "store/cluster_files.hpp"
#include "store/cut_rows.hpp"
#include "store/legacy_reader.hpp"
#include "store/names.hpp"
#include "store/run_store.hpp"
#include "store/saved_scenario.hpp"
#include "store/stored_run.hpp"

namespace spray::store {
namespace {

// `spray run` can have taken one of a sweep's names. A run without a record does not say.
bool holds_sweep_run(const AnchoredPath& path) {
  if (get_entry_type(path) != EntryType::kDirectory) {
    return false;
  }
  const StoredRun run(path);
  return !run.names.empty() && (!run.record || run.record->is_sweep_run);
}

// Equal for all samples of one combination of a forecast.
std::uint64_t compute_combination_checksum(Scenario scenario) {
  scenario.job = {};
  scenario.faults.clear();
  return compute_scenario_checksum(scenario);
}

bool holds_run_of_other_release(const AnchoredPath& path) {
  const nlohmann::json summary = read_summary(path);
  return !summary.is_null() && summary["run"].is_object() &&
         summary["run"].value("version", nlohmann::json{}) != SPRAY_VERSION;
}

std::set<std::size_t> list_finished_runs(std::span<const ResumedRun> runs) {
  std::set<std::size_t> indices;
  for (const ResumedRun& run : runs) {
    if (run.is_finished) {
      indices.insert(run.index);
    }
  }
  return indices;
}

}  // namespace

SweepStore::SweepStore(const AnchoredPath& path, SweepOptions options)
    : options_(std::move(options)), directory_(lock_output_directory(path), kSweepRecordName) {
  try {
    open_directory();
  } catch (const std::system_error& error) {
    throw InputError(
        fmt::format("cannot use output directory {}: {}", path.to_string(), error.what()));
  }
}

void SweepStore::open_directory() {
  std::optional<Record> earlier = decode_record(read_regular_file(get_path() / kSweepRecordName));
  has_earlier_record_ = earlier.has_value();
  earlier = earlier ? earlier : infer_sweep_record(get_path());
  has_held_sweep_ = earlier.has_value();
  Record& record = directory_.get_record() = earlier.value_or(Record{});
  options_.inputs.check_entries(get_path(), options_.table_names);
  if (options_.uses_workers && !StoredRun(get_path()).names.empty()) {
    throw InputError(
        fmt::format("{} holds a run's results; choose another --output", get_path().to_string()));
  }
  for (const std::string& name : find_entries(get_path(), options_.table_names)) {
    if (!has_held_sweep_) {
      throw_foreign_entry_error(get_path() / name, "sweep");
    }
  }
  if (options_.mode == OpenMode::kOverwrite) {
    // A restored sweep may have more runs than the record.
    const std::size_t run_count =
        std::max({record.run_count, options_.run_count,
                  infer_sweep_record(get_path()).value_or(Record{}).run_count});
    for (std::size_t index = 0; index < run_count; ++index) {
      plan_removal(index, /*may_delete=*/index < record.run_count);
    }
    plan_table_removal();
    record.deferred_runs.clear();
  } else if (options_.mode == OpenMode::kResume && has_held_sweep_) {
    check_job();
    if (!options_.job_checksum.empty() &&
        (record.job_checksum == options_.job_checksum ||
         (record.job_checksum.empty() && record.files.contains(options_.table_names.front())))) {
      for (std::size_t index = 0; index < options_.run_count; ++index) {
        combination_checksums_.insert(compute_combination_checksum(options_.load_scenario(index)));
      }
    }
    const bool completes_overwrite = record.is_overwriting &&
                                     record.scenario_checksum == options_.plan_checksum &&
                                     record.job_checksum == options_.job_checksum;
    find_resumed_runs(record.run_count, completes_overwrite);
    if (completes_overwrite) {
      plan_table_removal();
    }
  } else {
    check_start(record.run_count);
    record = {};
  }
  check_write_access(get_path());
  if (options_.uses_workers) {
    check_cluster_owner(get_path(), keeps_cluster_files());
  }
}

// The record identifies the job only beside one of its own tables.
void SweepStore::check_job() const {
  const Record& record = directory_.get_record();
  const auto is_recorded = [&](const auto& file) {
    return matches_record(get_path(), file.first, record);
  };
  const bool is_other_job = record.job_checksum.empty()
                                ? options_.holds_other_job && options_.holds_other_job(get_path())
                                : record.job_checksum != options_.job_checksum &&
                                      std::ranges::any_of(record.files, is_recorded);
  if (is_other_job && !record.is_overwriting) {
    throw InputError(fmt::format(
        "cannot resume in output directory {}: its forecast has another scenario, seed, --duration "
        "or --set value; choose another --output, or pass --overwrite",
        get_path().to_string()));
  }
}

void SweepStore::plan_table_removal() {
  for (const auto& [name, versions] : directory_.get_record().files) {
    if (std::ranges::count(options_.table_names, name) == 0) {
      replaced_tables_.push_back(name);
    }
  }
  options_.inputs.check_entries(get_path(), replaced_tables_);
}

bool SweepStore::can_recompute_tables() const {
  const Record& record = directory_.get_record();
  return !record.is_overwriting && record.job_checksum == options_.job_checksum &&
         std::ranges::includes(list_finished_runs(resumed_runs_), record.tabulated_runs);
}

void SweepStore::check_start(std::size_t earlier_run_count) const {
  bool has_results = !find_entries(get_path(), options_.table_names).empty();
  for (std::size_t index = 0; index < earlier_run_count && !has_results; ++index) {
    has_results = holds_sweep_run(get_path() / format_run_name(index));
  }
  if (has_results) {
    throw InputError(fmt::format(
        "{} holds an earlier sweep's results; choose another --output, or add --overwrite or "
        "--resume",
        get_path().to_string()));
  }
  if (options_.uses_workers && !has_held_sweep_) {
    for (const std::string& name : find_cluster_files(get_path())) {
      throw_foreign_entry_error(get_path() / name, "sweep");
    }
  }
  for (std::size_t index = 0; index < options_.run_count; ++index) {
    check_new_run(index);
  }
}

void SweepStore::check_new_run(std::size_t index) const {
  if (const AnchoredPath path = get_path() / format_run_name(index);
      has_entry(path) &&
      RunStore(options_.load_scenario(index), path, {OpenMode::kResume}).is_resumed()) {
    throw_foreign_entry_error(path, "sweep");
  }
}

// A resume deletes no finished run. If it completes an --overwrite, the earlier sweep may have been
// restored since, so its runs go to replaced-N/.
void SweepStore::find_resumed_runs(std::size_t earlier_run_count, bool completes_overwrite) {
  for (std::size_t index = options_.run_count; index < earlier_run_count; ++index) {
    if (completes_overwrite) {
      plan_removal(index, /*may_delete=*/false);
    } else if (const std::string name = format_run_name(index);
               !options_.can_grow && holds_sweep_run(get_path() / name)) {
      throw InputError(fmt::format(
          "cannot resume in output directory {}: it holds {}, but --seeds and --set give {} runs",
          get_path().to_string(), name, options_.run_count));
    }
  }
  for (std::size_t index = 0; index < options_.run_count; ++index) {
    if (completes_overwrite) {
      plan_removal(index, /*may_delete=*/false);
    } else {
      find_resumed_run(index);
    }
  }
}

// A forecast subtracts its samples from each other, so all need the same release's transport.
bool SweepStore::holds_other_sample(const AnchoredPath& path, const Scenario& scenario) const {
  if (combination_checksums_.empty() || !holds_sweep_run(path)) {
    return false;
  }
  const std::optional<Scenario> saved = load_saved_scenario(path);
  return saved && combination_checksums_.contains(compute_combination_checksum(*saved)) &&
         (compute_scenario_checksum(*saved) != compute_scenario_checksum(scenario) ||
          holds_run_of_other_release(path));
}

void SweepStore::find_resumed_run(std::size_t index) {
  const AnchoredPath path = get_path() / format_run_name(index);
  if (!has_entry(path)) {
    return;
  }
  Scenario scenario = options_.load_scenario(index);
  if (holds_other_sample(path, scenario)) {
    plan_removal(index, /*may_delete=*/false);
    return;
  }
  const RunStore run(
      std::move(scenario), path,
      {.mode = OpenMode::kResume, .is_sweep_run = true, .uses_workers = options_.uses_workers});
  if (run.is_resumed()) {
    resumed_runs_.push_back(
        {index, run.get_record().run_id, run.get_earlier_failure_count().has_value()});
  }
}

void SweepStore::add_runs(std::size_t run_count) {
  for (std::size_t index = std::exchange(options_.run_count, run_count); index < run_count;
       ++index) {
    if (options_.mode == OpenMode::kResume && has_held_sweep_) {
      find_resumed_run(index);
    } else {
      check_new_run(index);
    }
  }
  if (is_started_) {
    for (const ReplacedRun& run : std::exchange(replaced_runs_, {})) {
      remove_run(run);
    }
  }
  if (Record& record = directory_.get_record(); is_started_ && record.run_count < run_count) {
    record.run_count = run_count;
    directory_.save_record();
  }
}

void SweepStore::plan_removal(std::size_t index, bool may_delete) {
  const std::string name = format_run_name(index);
  const bool is_planned = index < options_.run_count;
  if (get_entry_type(get_path() / name) != EntryType::kDirectory) {
    if (is_planned && has_entry(get_path() / name)) {
      options_.inputs.check_entries(get_path(), {{name}});
      replaced_runs_.push_back({name, {}});
    }
    return;
  }
  const AnchoredPath path = lock_output_directory(get_path() / name);
  const StoredRun run(path);
  if (!is_planned && (!run.has_held_run || (run.record && !run.record->is_sweep_run))) {
    return;
  }
  std::vector<std::string> names = run.names;
  if (is_planned && std::ranges::any_of(list_directory(path), [&](const std::string& entry) {
        return !entry.starts_with('.') && std::ranges::count(names, entry) == 0;
      })) {
    std::ranges::move(list_output_names(options_.load_scenario(index)), std::back_inserter(names));
  }
  check_write_access(path);
  options_.inputs.check_entries(path, names);
  replaced_runs_.push_back(
      {name, std::move(names), may_delete && run.record && run.record->is_sweep_run});
}

void SweepStore::remove_run(const ReplacedRun& run) {
  if (get_entry_type(get_path() / run.name) != EntryType::kDirectory) {
    directory_.discard_file(run.name);
    return;
  }
  Directory directory(lock_output_directory(get_path() / run.name), kRunRecordName);
  const AnchoredPath& path = directory.get_path();
  directory.set_parent(directory_, run.name);
  const StoredRun stored(path);
  const bool is_deleted = run.is_deleted && stored.record && stored.record->is_sweep_run;
  if (is_deleted) {
    directory.get_record().files = stored.list_deletable_files();
  }
  resolve_cut_rows(directory);
  directory.discard_files(run.file_names);
  remove_cluster_files(directory, stored.record.has_value());
  remove_tree(path / kControlDirectoryName);
  for (const std::string& name : list_directory(path)) {
    if (name.ends_with(get_partial_path("").to_string())) {
      remove_entry(path / name);
    }
  }
  if (is_deleted) {
    remove_entry(path / kRunRecordName);
  }
  directory.discard_file(kRunRecordName);
  remove_entries(get_path(), {{run.name}});
}

std::uint64_t SweepStore::measure_available_size() const {
  std::uint64_t size = measure_free_size(get_path());
  for (const ReplacedRun& run : replaced_runs_) {
    size += run.is_deleted ? measure_directory_size(get_path() / run.name) : 0;
  }
  return size;
}

void SweepStore::start_sweep(std::span<const OutputFile> tables) {
  Record& record = directory_.get_record();
  // A table that may be the only copy of a result no longer matches, and so is kept.
  if (options_.mode == OpenMode::kResume && !can_recompute_tables()) {
    for (auto& [name, versions] : record.files) {
      versions = {Fingerprint{}};
    }
  }
  record.scenario_checksum = options_.plan_checksum;
  record.job_checksum = options_.job_checksum;
  record.run_count = std::max(record.run_count, options_.run_count);
  record.is_overwriting = (options_.mode == OpenMode::kOverwrite || record.is_overwriting) &&
                          (!replaced_runs_.empty() || !replaced_tables_.empty());
  bool has_changed_directory = false;
  try {
    if (record.is_overwriting) {
      check_table_access(tables);
      save_overwrite_record();
    }
    for (const ReplacedRun& run : std::exchange(replaced_runs_, {})) {
      has_changed_directory = true;
      remove_run(run);
    }
    has_changed_directory = has_changed_directory || !replaced_tables_.empty();
    directory_.discard_files(std::exchange(replaced_tables_, {}));
    if (!options_.can_grow || options_.mode != OpenMode::kResume) {
      record.run_count = options_.run_count;
    }
    record.is_overwriting = false;
    record.tabulated_runs = list_finished_runs(resumed_runs_);
    directory_.stage_files(tables);
    has_changed_directory = true;
    directory_.install_files(tables);
    is_started_ = true;
    if ((has_held_sweep_ || options_.uses_workers) && !keeps_cluster_files() &&
        !StoredRun(get_path()).has_held_run) {
      remove_cluster_files(directory_, has_earlier_record_);
    }
  } catch (const std::runtime_error& error) {
    if (has_changed_directory) {
      throw RunError(error.what());
    }
    throw InputError(error.what());
  }
}

// Writes each table under its temporary name. Only a full disk on which the replaced runs free
// enough space may fail that.
void SweepStore::check_table_access(std::span<const OutputFile> tables) const {
  std::uint64_t size = 0;
  for (const OutputFile& table : tables) {
    size += table.contents.size();
    try {
      write_partial_file(get_path() / table.name, table.contents);
      remove_entry(get_partial_path(get_path() / table.name));
    } catch (const std::system_error& error) {
      if (error.code().value() != ENOSPC || measure_free_size(get_path()) >= size) {
        throw;
      }
    }
  }
  if (measure_available_size() < size) {
    throw std::system_error(ENOSPC, std::generic_category(),
                            fmt::format("cannot write the tables in {}", get_path().to_string()));
  }
}

// It only lets a resume complete the removal, which on a full disk must come first.
void SweepStore::save_overwrite_record() const {
  try {
    directory_.save_record();
  } catch (const std::system_error& error) {
    if (error.code().value() != ENOSPC && error.code().value() != EDQUOT) {
      throw;
    }
  }
}

void SweepStore::save_tables(std::span<const OutputFile> tables,
                             std::set<std::size_t> finished_runs) {
  directory_.get_record().tabulated_runs = std::move(finished_runs);
  directory_.stage_files(tables);
  directory_.install_files(tables);
}

void SweepStore::save_deferred_runs(const std::set<std::size_t>& indices) {
  if (std::exchange(directory_.get_record().deferred_runs, indices) != indices) {
    directory_.save_record();
  }
}

}  // namespace spray::store
