#include "store/run_store.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <random>
#include <system_error>
#include <utility>

#include "base/error.hpp"
#include "store/cluster_files.hpp"
#include "store/cut_rows.hpp"
#include "store/legacy_reader.hpp"
#include "store/names.hpp"
#include "store/saved_scenario.hpp"
#include "store/stored_run.hpp"
#include "store/summary_checksums.hpp"

namespace spray::store {
namespace {

std::uint64_t generate_run_id() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1)(random);
}

bool is_row_name(std::string_view name) {
  return name == kWritesName || name == kThroughputName || name == kNodesName;
}

// The checksum of the scenario that `record` started with, as this release writes that scenario.
std::uint64_t recompute_scenario_checksum(const AnchoredPath& directory, const Record& record) {
  std::optional<Scenario> scenario = load_saved_scenario(directory);
  return scenario ? compute_scenario_checksum(
                        remove_injected_faults(std::move(*scenario), record.injected_faults))
                  : record.scenario_checksum;
}

}  // namespace

bool has_finished_summary(const AnchoredPath& directory) {
  try {
    return is_finished_summary(read_summary(directory));
  } catch (const std::system_error&) {
    return false;
  }
}

RunStore::RunStore(Scenario scenario, const AnchoredPath& path, const RunOptions& options)
    : scenario_(std::move(scenario)),
      directory_(std::make_shared<Directory>(lock_output_directory(path), kRunRecordName)) {
  const auto throw_refusal = [&](const std::exception& error) {
    throw InputError(fmt::format("cannot {} output directory {}: {}",
                                 options.mode == OpenMode::kResume ? "resume in" : "use",
                                 path.to_string(), error.what()));
  };
  try {
    open_directory(options);
  } catch (const InputError&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw_refusal(error);
  } catch (const std::logic_error& error) {  // A checksum in summary.json is no number.
    throw_refusal(error);
  } catch (const nlohmann::json::exception& error) {
    throw_refusal(error);
  }
}

void RunStore::open_directory(const RunOptions& options) {
  const StoredRun stored(get_path());
  const bool resumes = options.mode == OpenMode::kResume;
  earlier_names_ = stored.names;
  has_earlier_record_ = stored.record.has_value();
  // `rm DIR/*` leaves the record, which then describes nothing.
  is_resumed_ =
      resumes &&
      (!stored.names.empty() ||
       (stored.record && has_entry(get_partial_path(get_path() / kResolvedScenarioName))));
  keeps_earlier_record_ = resumes && stored.record && !stored.record->injected_faults.empty() &&
                          !(is_resumed_ && stored.is_described);
  Record& record = directory_->get_record();
  if (is_resumed_) {
    if (stored.has_damaged_summary(get_path())) {
      throw RunError(
          "summary.json differs from the file that the run wrote; restore it, or remove "
          "summary.json to "
          "recompute the run. If it is restored from a backup, restore .spray-run too");
    }
    match_run(stored, options.is_sweep_run);
    if (is_finished_summary(stored.summary)) {
      check_finished_results(stored, options.is_sweep_run);
      return;
    }
    check_row_access();
  } else {
    check_start(stored, options.mode);
    record.scenario_checksum = compute_scenario_checksum(scenario_);
    record.files = stored.list_deletable_files();
    record.is_sweep_run = options.is_sweep_run;
    record.is_served = options.is_served;
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    record.discard_time =
        resumes ? 0 : static_cast<std::uint64_t>(now / std::chrono::microseconds{1});
  }
  record.run_id = record.run_id == 0 ? generate_run_id() : record.run_id;
  check_write_access(get_path());
  if (options.uses_workers) {
    check_cluster_owner(get_path(), /*keeps_files=*/is_resumed_);
  }
}

void RunStore::check_start(const StoredRun& stored, OpenMode mode) const {
  if (stored.has_held_run && mode == OpenMode::kOverwrite) {
    return;
  }
  const std::vector<std::string> cluster_names = find_cluster_files(get_path());
  if (stored.has_held_run && mode == OpenMode::kCreate &&
      !(stored.names.empty() && cluster_names.empty())) {
    throw InputError(fmt::format(
        "output directory {} holds an earlier run; choose another directory or pass --overwrite",
        get_path().to_string()));
  }
  for (const std::string& name : find_entries(get_path(), list_output_names(scenario_))) {
    throw_foreign_entry_error(get_path() / name, "run");
  }
  if (!stored.has_held_run && mode != OpenMode::kOverwrite && !cluster_names.empty()) {
    throw_foreign_entry_error(get_path() / cluster_names.front(), "run");
  }
}

// `scenario_` may be the one that the run started with, or its scenario.toml.
void RunStore::match_run(const StoredRun& stored, bool is_sweep_run) {
  Record& record = directory_->get_record();
  record = stored.is_described ? *stored.record : infer_run_record(get_path(), stored.summary);
  record.is_sweep_run = stored.is_described ? record.is_sweep_run : is_sweep_run;
  if (record.is_served) {
    throw RunError(
        "spray serve wrote it, so its results depend on the clients' writes; choose another "
        "--output, or pass --overwrite instead of --resume to run the scenario without clients");
  }
  if (is_sweep_run && !record.injected_faults.empty()) {
    throw RunError(fmt::format(
        "its run has {} injected faults, so the sweep's table would mislabel it; move that "
        "directory, and the sweep recomputes the run",
        record.injected_faults.size()));
  }
  if (const std::uint64_t checksum = compute_scenario_checksum(scenario_);
      checksum != record.scenario_checksum) {
    record.scenario_checksum = recompute_scenario_checksum(get_path(), record);
    if (checksum != record.scenario_checksum) {
      scenario_ = remove_injected_faults(std::move(scenario_), record.injected_faults);
      if (compute_scenario_checksum(scenario_) != record.scenario_checksum) {
        throw RunError(
            fmt::format("its run has another scenario, seed or --set value, which {} holds",
                        (get_path() / kResolvedScenarioName).to_string()));
      }
    }
  }
  std::ranges::copy(record.injected_faults, std::back_inserter(scenario_.faults));
}

// Users remove or empty a CSV file to save space. Any other difference would pass for the results.
void RunStore::check_finished_results(const StoredRun& stored, bool is_sweep_run) {
  earlier_failure_count_ = stored.summary.at("writes").at("failed");
  if (!stored.is_described) {
    are_rows_verified_ = check_inferred_rows(get_path(), stored.summary);
  }
  for (const std::string& name : list_result_names(scenario_)) {
    const bool has_checksum = stored.is_described || has_listed_checksum(stored.summary, name);
    if (read_regular_file(get_path() / name, 1).empty()) {
      if (name == kReportName && has_checksum && !is_sweep_run) {
        throw RunError(fmt::format(
            "its run has finished, but {} is missing; remove summary.json to write it again",
            name));
      }
      if (has_checksum || is_row_name(name)) {
        missing_names_.push_back(name);
      }
    } else if (!has_checksum) {
      if (!is_row_name(name)) {
        unverified_names_.push_back(name);
      }
    } else if (name != kSummaryName &&
               !(stored.is_described ? matches_record(get_path(), name, get_record())
                                     : matches_listed_checksum(get_path(), stored.summary, name))) {
      throw_changed_result_error(name);
    }
  }
}

void RunStore::check_row_access() const {
  for (const std::string& name : earlier_names_) {
    const AnchoredPath path = get_path() / name;
    if (is_row_name(name) && get_record().files.contains(name)) {
      if (find_inode_number(path) == 0) {
        throw RunError(fmt::format(
            "the link {} leads to no file; mount its disk, or remove it to recompute the rows",
            path.to_string()));
      }
      require_write_access(path);
    }
  }
}

std::string RunStore::describe_finished_run() const {
  std::string text = fmt::format("The run in {} has finished already", get_path().to_string());
  if (!are_rows_verified_) {
    text +=
        ", but its CSV files are not verified and may lack rows: its release stored no "
        "checksums. --overwrite recomputes them.";
  } else if (!unverified_names_.empty()) {
    text += fmt::format(". Without its .spray-run, these files are not verified: {}.",
                        fmt::join(unverified_names_, ", "));
  } else if (missing_names_.empty()) {
    text += "; its results are unchanged.";
  } else {
    text += fmt::format(". Missing or empty: {}. Remove summary.json to recompute the run.",
                        fmt::join(missing_names_, ", "));
  }
  return text + '\n';
}

// A new run first frees the space of the earlier one. A resumed one first saves its record, because
// the files that it discards may hold the only other evidence of its injected faults.
void RunStore::prepare_files(bool keeps_progress) {
  SPRAY_CHECK(!earlier_failure_count_);
  try {
    if (keeps_earlier_record_) {
      directory_->keep_file(kRunRecordName);
    }
    if (!is_resumed_) {
      resolve_cut_rows(*directory_);
      discard_results(/*keeps_progress=*/false);
    }
    save_scenario();
    if (is_resumed_) {
      discard_results(keeps_progress);
    }
  } catch (const std::system_error& error) {
    if (!earlier_names_.empty()) {
      throw;  // An InputError would claim that the earlier results are unchanged.
    }
    throw InputError(
        fmt::format("cannot use output directory {}: {}", get_path().to_string(), error.what()));
  }
}

void RunStore::discard_results(bool keeps_progress) {
  std::vector<std::string> names = list_result_names(scenario_);
  std::ranges::copy_if(earlier_names_, std::back_inserter(names), [&](const std::string& name) {
    return is_result_name(name) && std::ranges::count(names, name) == 0;
  });
  for (const std::string& name : names) {
    if (is_resumed_ && is_row_name(name)) {
      save_cut_rows(*directory_, name, /*continues_file=*/keeps_progress);
    }
    if (keeps_progress && is_row_name(name) && matches_record(get_path(), name, get_record())) {
      unshare_rows(name);
    } else {
      directory_->discard_files({{name}});
    }
  }
  if (!keeps_progress) {
    remove_cluster_files(*directory_, has_earlier_record_);
  }
}

// The run truncates the file. A snapshot or a copy of the directory may share it by a link, and may
// need the bytes that the record does not cover.
void RunStore::unshare_rows(const std::string& name) const {
  const AnchoredPath path = get_path() / name;
  if (get_entry_type(path) == EntryType::kOther &&
      File(path, O_RDONLY).get_size() != get_record().files.at(name).back().size) {
    replace_with_copy(path);
  } else {
    unshare_file(path);
  }
}

void RunStore::discard_rows() {
  for (const std::string& name : list_result_names(scenario_)) {
    if (is_row_name(name)) {
      directory_->discard_file(name);
    }
  }
}

OutputFile RunStore::format_main_file() const {
  OutputFile file{kResolvedScenarioName, format_scenario(scenario_)};
  if (get_record().is_served) {
    file.contents.insert(kResolvedScenarioHeading.size(), kServedComment);
  } else if (!are_faults_final_ && !get_record().injected_faults.empty()) {
    file.contents.insert(kResolvedScenarioHeading.size(), format_injection_comment(get_record()));
  }
  return file;
}

// The old files may be this run's only input, so they stay until the new ones are on disk.
// scenario.toml never stands beside the list files of another scenario.
void RunStore::save_scenario() {
  std::vector<OutputFile> files = format_scenario_files(scenario_);
  files.front() = format_main_file();
  std::vector<std::string> obsolete_names = earlier_names_;
  std::erase_if(obsolete_names, [&](const std::string& name) {
    return is_result_name(name) || std::ranges::count(files, name, &OutputFile::name) != 0;
  });
  const auto is_changed = [&](const OutputFile& file) {
    return has_entry(get_path() / file.name) &&
           read_regular_file(get_path() / file.name) != file.contents;
  };
  for (const OutputFile& file : files) {
    // The new record would match it, but the results that were kept need their scenario.
    if (!is_resumed_ && has_entry(get_path() / file.name) && !is_changed(file) &&
        !matches_record(get_path(), file.name, get_record())) {
      directory_->keep_file(file.name);
    }
  }
  const std::span list_files = std::span(files).subspan(1);
  directory_->stage_files(files);
  if (std::ranges::any_of(list_files, is_changed)) {
    directory_->discard_file(kResolvedScenarioName);
  }
  directory_->install_files(list_files);
  directory_->install_files(std::span(files).first(1));
  directory_->discard_files(obsolete_names);
}

void RunStore::save_injected_faults(std::vector<Fault> faults) {
  std::vector<Fault>& injected_faults = directory_->get_record().injected_faults;
  scenario_.faults.resize(scenario_.faults.size() - injected_faults.size());
  injected_faults = std::move(faults);
  std::ranges::copy(injected_faults, std::back_inserter(scenario_.faults));
  save_main_file();
}

void RunStore::finalize_faults() {
  are_faults_final_ = true;
  if (!get_record().injected_faults.empty()) {
    save_main_file();
  }
}

void RunStore::save_main_file() {
  const std::array files{format_main_file()};
  directory_->stage_files(files);
  directory_->install_files(files);
  directory_->save_record();  // From now on, the old scenario.toml is a restored backup.
}

Scenario RunStore::get_initial_scenario() const {
  Scenario scenario = scenario_;
  scenario.faults.resize(scenario.faults.size() - get_record().injected_faults.size());
  return scenario;
}

}  // namespace spray::store
