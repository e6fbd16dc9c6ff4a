#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "store/directory.hpp"
#include "store/inputs.hpp"

// A directory of runs, run-0 to run-N, and of tables that are derived from their summaries. The
// tables are never parsed, and nothing here depends on their names or on why the runs differ.
namespace spray::store {

struct SweepOptions {
  OpenMode mode = OpenMode::kCreate;
  bool uses_workers = false;
  std::size_t run_count = 0;
  // Further runs may follow from the results of these.
  bool can_grow = false;
  std::function<Scenario(std::size_t run_index)> load_scenario;
  std::uint64_t plan_checksum = 0;  // Equal for two commands that give the same runs.
  // Identifies what the tables depend on besides the runs; empty if nothing. A resume refuses
  // another value.
  std::string job_checksum;
  // Optional. Decides the same from the tables, if the record has no such checksum.
  std::function<bool(const AnchoredPath& directory)> holds_other_job;
  std::vector<std::string> table_names;
  InputFiles inputs;
};

struct ResumedRun {
  std::size_t index = 0;
  std::uint64_t run_id = 0;  // 0 if it has finished without one.
  bool is_finished = false;
};

class SweepStore {
 public:
  // Locks the directory, and changes no file. Throws InputError if it is unusable, if
  // `options.mode` refuses its contents, or if the sweep would replace one of its inputs.
  SweepStore(const AnchoredPath& path, SweepOptions options);

  [[nodiscard]] const AnchoredPath& get_path() const { return directory_.get_path(); }
  [[nodiscard]] const std::vector<ResumedRun>& get_resumed_runs() const { return resumed_runs_; }
  [[nodiscard]] const std::set<std::size_t>& get_deferred_runs() const {
    return directory_.get_record().deferred_runs;
  }

  // The bytes that are free on the disk, and those that start_sweep will free.
  [[nodiscard]] std::uint64_t measure_available_size() const;

  // Discards the runs that this sweep replaces, and saves `tables`. Each run is then opened with
  // OpenMode::kResume. Throws InputError before the first change, and RunError after it.
  void start_sweep(std::span<const OutputFile> tables);

  // Raises the number of runs to `run_count`, and adds those that a resume finds to
  // get_resumed_runs. Throws InputError if another run has one of their names.
  void add_runs(std::size_t run_count);

  // `tables` have the results of `finished_runs`. These throw std::system_error.
  void save_tables(std::span<const OutputFile> tables, std::set<std::size_t> finished_runs);
  void save_deferred_runs(const std::set<std::size_t>& indices);

 private:
  struct ReplacedRun {
    std::string name;
    std::vector<std::string> file_names;
    bool is_deleted = false;  // Otherwise even the files that match its record are kept.
  };

  [[nodiscard]] bool keeps_cluster_files() const {
    return options_.mode == OpenMode::kResume && options_.uses_workers;
  }
  void open_directory();
  void check_start(std::size_t earlier_run_count) const;
  void find_resumed_runs(std::size_t earlier_run_count, bool completes_overwrite);
  void find_resumed_run(std::size_t index);
  // Whether `path` holds a sample of this forecast that cannot serve as that of `scenario`.
  [[nodiscard]] bool holds_other_sample(const AnchoredPath& path, const Scenario& scenario) const;
  void check_new_run(std::size_t index) const;
  void check_job() const;
  void plan_table_removal();
  [[nodiscard]] bool can_recompute_tables() const;
  // Plans the removal of the entry run-`index`, if it is in the way or is the earlier sweep's.
  void plan_removal(std::size_t index, bool may_delete);
  void remove_run(const ReplacedRun& run);
  void check_table_access(std::span<const OutputFile> tables) const;
  void save_overwrite_record() const;

  SweepOptions options_;
  Directory directory_;
  bool has_held_sweep_ = false;
  bool has_earlier_record_ = false;
  // Empty unless the runs are this forecast's, or those of one of 0.4.0, whose record does not
  // identify its job. Another release or --samples value gives a run other steps or another of
  // these combinations, and it is then replaced.
  std::set<std::uint64_t> combination_checksums_;
  bool is_started_ = false;
  std::vector<ResumedRun> resumed_runs_;
  std::vector<ReplacedRun> replaced_runs_;
  std::vector<std::string> replaced_tables_;  // Those that another command derived from them.
};

}  // namespace spray::store
