#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "store/directory.hpp"

namespace spray::store {

struct StoredRun;

struct RunOptions {
  OpenMode mode = OpenMode::kCreate;
  // A resume then refuses injected faults, and accepts a finished run without its report.
  bool is_sweep_run = false;
  bool is_served = false;
  bool uses_workers = false;  // The run then needs a .cluster of this user's.
};

// Whether summary.json says that a run has finished. Only RunStore checks the other files.
bool has_finished_summary(const AnchoredPath& directory);

// The locked directory of one run.
class RunStore {
 public:
  // Decides whether the run has finished, continues or starts, and changes no file. Throws
  // InputError if the directory is unusable or in use, or if `options.mode` refuses its contents.
  RunStore(Scenario scenario, const AnchoredPath& path, const RunOptions& options);

  // Whether a resume has found a run, finished or not.
  [[nodiscard]] bool is_resumed() const { return is_resumed_; }
  // The number of failed writes, if that run has finished.
  [[nodiscard]] std::optional<std::uint64_t> get_earlier_failure_count() const {
    return earlier_failure_count_;
  }
  [[nodiscard]] std::string describe_finished_run() const;

  // For an unfinished run: saves the record and the scenario, and discards the results. With
  // `keeps_progress` a resumed run keeps .cluster, and the rows that match the record. Throws
  // std::system_error, or InputError if there were no results.
  void prepare_files(bool keeps_progress = false);
  // Lets a prepared run start again at time 0.
  void discard_rows();

  // Replaces the injected faults, in the record and then in scenario.toml.
  void save_injected_faults(std::vector<Fault> faults);
  // Precedes the summary of a finished run, whose scenario.toml equals that of a plain run.
  void finalize_faults();

  [[nodiscard]] const std::shared_ptr<Directory>& get_directory() const { return directory_; }
  [[nodiscard]] const AnchoredPath& get_path() const { return directory_->get_path(); }
  [[nodiscard]] const Record& get_record() const { return directory_->get_record(); }
  // With the injected faults.
  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] Scenario get_initial_scenario() const;

 private:
  void open_directory(const RunOptions& options);
  void check_start(const StoredRun& stored, OpenMode mode) const;
  void match_run(const StoredRun& stored, bool is_sweep_run);
  void check_finished_results(const StoredRun& stored, bool is_sweep_run);
  void check_row_access() const;
  void discard_results(bool keeps_progress);
  void unshare_rows(const std::string& name) const;
  [[nodiscard]] OutputFile format_main_file() const;
  void save_scenario();
  void save_main_file();

  Scenario scenario_;
  std::shared_ptr<Directory> directory_;
  std::vector<std::string> earlier_names_;  // See StoredRun::names.
  bool has_earlier_record_ = false;
  bool keeps_earlier_record_ = false;  // It has injected faults that the run does not take.
  bool is_resumed_ = false;
  bool are_faults_final_ = false;
  bool are_rows_verified_ = true;
  std::vector<std::string> unverified_names_;
  std::vector<std::string> missing_names_;  // The results that the user has removed or emptied.
  std::optional<std::uint64_t> earlier_failure_count_;
};

}  // namespace spray::store
