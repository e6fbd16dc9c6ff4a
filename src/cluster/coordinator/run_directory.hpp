#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "cluster/coordinator/run_record.hpp"
#include "cluster/coordinator/worker_group.hpp"
#include "cluster/protocol/control_messages.hpp"
#include "report/output_writer.hpp"
#include "store/run_store.hpp"

namespace spray::cluster {

using store::OpenMode;

// The subdirectory of an output directory that holds the coordinator's files.
AnchoredPath get_cluster_directory(const AnchoredPath& output_directory);
// Its subdirectory for the images of local workers and for spooled results.
AnchoredPath get_local_state_directory(const AnchoredPath& output_directory);

// A coordinator's output directory: the results, and the record that makes them resumable. Each
// step reaches the files once, whatever the rollbacks; a resume cuts them back to the last record.
class RunDirectory {
 public:
  // Throws InputError as store::RunStore does. If the recorded progress is missing, damaged or
  // another build's, a run resumes from its start, with its injected faults and none of its rows. A
  // run that starts with `is_served` accepts clients, and cannot be resumed.
  RunDirectory(Scenario scenario, const AnchoredPath& output_directory, OpenMode mode,
               WorkerGroup* worker_group = nullptr, bool is_served = false);
  RunDirectory(const RunDirectory&) = delete;
  RunDirectory& operator=(const RunDirectory&) = delete;

  // The number of failed writes, if the run had finished before it was resumed. Its files are then
  // left as they are, and there is no writer.
  [[nodiscard]] std::optional<std::uint64_t> get_earlier_failure_count() const {
    return store_.get_earlier_failure_count();
  }
  [[nodiscard]] std::string describe_finished_run() const { return store_.describe_finished_run(); }

  [[nodiscard]] const AnchoredPath& get_path() const { return store_.get_path(); }

  // With the injected faults.
  [[nodiscard]] const Scenario& get_scenario() const { return store_.get_scenario(); }
  [[nodiscard]] Scenario get_initial_scenario() const { return store_.get_initial_scenario(); }
  [[nodiscard]] const RunRecord& get_record() const { return record_; }
  [[nodiscard]] std::uint64_t get_discard_time() const { return store_.get_record().discard_time; }
  [[nodiscard]] bool has_writer() const { return writer_.has_value(); }
  [[nodiscard]] const report::OutputWriter& get_writer() const { return *writer_; }
  [[nodiscard]] bool is_finished() const {
    return writer_->get_finished_step_count() == get_scenario().job.step_count;
  }
  [[nodiscard]] double get_wall_seconds() const;

  // For the checkpoint images of the workers that the coordinator starts.
  [[nodiscard]] AnchoredPath get_local_state_directory() const;
  void remove_local_images() const;

  // `reports` holds every owner's results of the next step, from one epoch.
  void commit_step(std::vector<StepFinished> reports);
  void count_restart() { ++record_.restart_count; }
  // `handler` runs before each record is saved, which makes the committed steps resumable.
  void set_save_handler(std::function<void()> handler) { handle_save_ = std::move(handler); }

  // These return when the record is on disk.
  void commit_checkpoint(Checkpoint checkpoint, Checkpoint fallback_checkpoint = {});
  void commit_faults(const std::vector<Fault>& faults);
  // Replaces the injected faults and the id, and drops the rows and the checkpoints. If it throws,
  // there may be no writer.
  void restart_with_faults(std::vector<Fault> injected_faults, std::uint64_t run_id);
  void write_summary(report::RunStatus status, std::uint32_t worker_count,
                     const report::ControlResults* control = nullptr);

 private:
  // Returns nothing, and logs the reason, unless this build can continue from the progress.
  [[nodiscard]] std::optional<RunProgress> read_progress() const;
  // Returns whether the CSV files hold the rows that `progress` counts.
  bool restore_progress(const RunProgress& progress);
  void start_at_time_zero();
  void save_record();

  Clock::time_point start_time_ = Clock::now();
  double earlier_wall_seconds_ = 0.0;
  store::RunStore store_;
  WorkerGroup* worker_group_;
  RunRecord record_;
  std::function<void()> handle_save_ = [] {};
  std::optional<report::OutputWriter> writer_;
};

}  // namespace spray::cluster
