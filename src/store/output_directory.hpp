#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/files.hpp"
#include "scenario/scenario.hpp"
#include "store/run_files.hpp"

namespace spray::report {

// Creates `path` if it is missing, and returns it anchored and locked against other runs. Throws
// InputError if that fails or another run holds it. `path` may be the result of an earlier call.
AnchoredPath lock_output_directory(const AnchoredPath& path);

// The number of failed writes, if summary.json is that of a finished run. Throws std::system_error
// if that file cannot be read: the run must not be repeated.
std::optional<std::uint64_t> read_finished_failure_count(const AnchoredPath& directory);

// The locked directory of one run. It changes only the files that a run wrote there, and makes
// every refusal before its first change. Every change is on disk when its function returns; a
// failed system call throws std::system_error.
class OutputDirectory {
 public:
  // As lock_output_directory.
  explicit OutputDirectory(const AnchoredPath& path, bool is_sweep_run = false,
                           bool is_served = false)
      : path_(lock_output_directory(path)), is_sweep_run_(is_sweep_run), is_served_(is_served) {}

  // For every access to the directory: its name may be another run's by now.
  [[nodiscard]] const AnchoredPath& get_path() const { return path_; }

  // Throw std::system_error if the directory, or a CSV file that a resume continues, is read-only.
  void check_write_access() const;
  void check_row_access(const Scenario& scenario) const;

  // Throws InputError if a run that writes `output_names` would replace a file of the user's, or an
  // earlier run without `overwrites`.
  void check_start(std::span<const std::string> output_names, bool overwrites) const;

  // Leaves the files of `scenario` and no results. Throws InputError if that or check_start fails,
  // but std::system_error once the removal of an earlier run has started.
  void start_run(const Scenario& scenario, bool overwrites) const;

  // For a resume, which keeps a sweep's run in its sweep.
  void inherit_sweep_membership();

  // Precedes restart_run in a resume without a record. Renames the CSV files that lack their
  // header, and returns their new paths. Throws InputError if check_start fails for another file.
  [[nodiscard]] std::vector<AnchoredPath> prepare_restart(const Scenario& scenario) const;

  // As start_run with `overwrites`, but keeps the coordinator's files. Requires prepare_restart.
  void restart_run(const Scenario& scenario) const;

  // For the run of `scenario` that the directory's record describes: saves `scenario`, and removes
  // the summary, which must not outlive its rows. Throws InputError if the user has put a file in
  // the place of one of the run's. Renames and returns as prepare_restart does.
  // `copies_linked_rows` replaces symbolic links by copies of their targets, which another
  // directory may link to as well.
  [[nodiscard]] std::vector<AnchoredPath> reopen_run(const Scenario& scenario,
                                                     bool copies_linked_rows = false) const;
  // Requires reopen_run.
  void remove_rows(const Scenario& scenario) const;

  void save_injected_faults(const Scenario& scenario) const;

  // Removes every file of a run, if the directory is one's.
  void remove_run() const;
  void remove_control_run() const;

 private:
  void copy_linked_rows(const Scenario& scenario) const;
  [[nodiscard]] bool has_coordinator_files(std::span<const std::string> run_files) const;
  void remove_results(std::span<const std::string> run_files,
                      bool keeps_coordinator_files = false) const;
  // Also removes those of `run_files` that `scenario` does not have.
  void save_scenario(const Scenario& scenario, std::vector<std::string> run_files) const;

  AnchoredPath path_;
  bool is_sweep_run_;
  bool is_served_;
};

}  // namespace spray::report
