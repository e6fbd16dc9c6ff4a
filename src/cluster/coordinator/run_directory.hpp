#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/coordinator/run_record.hpp"
#include "cluster/coordinator/worker_group.hpp"
#include "cluster/protocol/control_messages.hpp"
#include "report/output_writer.hpp"
#include "store/output_directory.hpp"

namespace spray::cluster {

enum class OpenMode : std::uint8_t { kCreate, kOverwrite, kResume };

// The subdirectory of an output directory that holds the coordinator's files.
AnchoredPath get_cluster_directory(const AnchoredPath& output_directory);
// Its subdirectory for the images of local workers and for spooled results.
AnchoredPath get_local_state_directory(const AnchoredPath& output_directory);

// Whether a run has started in `output_directory`, so that OpenMode::kResume applies.
bool contains_run(const AnchoredPath& output_directory);

// Throws InputError unless contains_run.
AnchoredPath require_run(const AnchoredPath& output_directory);

struct StoredRunIds {
  std::uint64_t run_id = 0;
  std::uint64_t checkpoint_run_id = 0;  // See Checkpoint::run_id. 0 without a checkpoint.
};

// Returns the ids of that run, if it has a record. Changes nothing. Throws InputError if the run
// has another scenario than `scenario`, or with `is_sweep_run` has injected faults.
std::optional<StoredRunIds> identify_run(const Scenario& scenario,
                                         const AnchoredPath& output_directory,
                                         bool is_sweep_run = false);

// Whether the run's files prove that it has another scenario than `scenario`. A file that cannot be
// read, or that disagrees with the others, proves nothing.
bool has_other_scenario(const Scenario& scenario, const AnchoredPath& output_directory);

// A coordinator's output directory: the results, and the record that makes them resumable. Each
// step reaches the files once, whatever the rollbacks; a resume cuts them back to the last record.
class RunDirectory {
 public:
  // Throws InputError if the directory is unusable, is in use, or with OpenMode::kResume holds
  // another scenario's run. If the recorded progress is missing, damaged or another build's, the
  // run resumes from its start, with its injected faults and none of its rows. A run that starts
  // with `is_served` accepts clients, and cannot be resumed.
  RunDirectory(Scenario scenario, const AnchoredPath& output_directory, OpenMode mode,
               WorkerGroup* worker_group = nullptr, bool is_served = false);
  RunDirectory(const RunDirectory&) = delete;
  RunDirectory& operator=(const RunDirectory&) = delete;

  // The number of failed writes, if the run had finished before it was resumed. Its files are then
  // left as they are, and there is no writer.
  [[nodiscard]] std::optional<std::uint64_t> get_earlier_failure_count() const {
    return earlier_failure_count_;
  }

  [[nodiscard]] const AnchoredPath& get_path() const { return directory_.get_path(); }

  // With the injected faults.
  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] Scenario get_initial_scenario() const;
  [[nodiscard]] const RunRecord& get_record() const { return record_; }
  [[nodiscard]] const report::OutputWriter& get_writer() const { return *writer_; }
  [[nodiscard]] bool is_finished() const {
    return writer_->get_finished_step_count() == scenario_.job.step_count;
  }
  [[nodiscard]] double get_wall_seconds() const;

  // For the checkpoint images of the workers that the coordinator starts.
  [[nodiscard]] AnchoredPath get_local_state_directory() const;
  void remove_local_images() const;

  // `reports` holds every owner's results of the next step, from one epoch.
  void commit_step(std::vector<StepFinished> reports);
  void count_restart() { ++record_.restart_count; }

  // These return when the record is on disk.
  void commit_checkpoint(Checkpoint checkpoint, Checkpoint fallback_checkpoint = {});
  void commit_faults(const std::vector<Fault>& faults);
  void write_summary(report::RunStatus status, std::uint32_t worker_count,
                     const report::ControlResults* control = nullptr);

 private:
  void start_run(bool overwrites);
  // Starts the writer and the record at time 0, with a new run id.
  void create_record();
  void resume_run();
  // Returns whether the CSV files hold the rows that `progress` counts.
  bool restore_progress(const RunProgress& progress);
  void save_record();
  void save_initial_fault_count() const;

  Clock::time_point start_time_ = Clock::now();
  double earlier_wall_seconds_ = 0.0;
  Scenario scenario_;
  report::OutputDirectory directory_;
  WorkerGroup* worker_group_;
  bool may_have_removed_results_ = false;  // An error is then no refusal.
  std::optional<std::uint64_t> earlier_failure_count_;
  RunRecord record_;
  std::optional<report::OutputWriter> writer_;
};

}  // namespace spray::cluster
