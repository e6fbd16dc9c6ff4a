#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/control_messages.hpp"
#include "cluster/files.hpp"
#include "report/output_writer.hpp"

namespace spray::cluster {

inline constexpr std::uint32_t kRunRecordVersion = 1;

// The subdirectory of an output directory that holds the coordinator's files.
std::filesystem::path get_cluster_directory(const std::filesystem::path& output_directory);

// All that a new coordinator needs to continue a run.
struct RunRecord {
  std::uint64_t run_id = 0;
  std::uint64_t scenario_checksum = 0;  // Without injected faults.
  std::vector<Fault> injected_faults;
  Picoseconds min_fault_start{0};  // An earlier fault could change a committed step.
  Checkpoint checkpoint;
  std::uint32_t restart_count = 0;
  double wall_seconds = 0.0;
  std::uint64_t peak_rss_size = 0;
  Bytes writer_state;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(run_id, scenario_checksum, injected_faults, min_fault_start, checkpoint, restart_count,
            wall_seconds, peak_rss_size, writer_state);
  }
};

Bytes encode_run_record(const RunRecord& record);

// Throws RunError if `bytes` is damaged, or from another format version or build.
RunRecord decode_run_record(ByteSpan bytes);

// Opens the output files and writes the resolved scenario, as a run without workers does.
using OutputOpener = std::function<report::OutputWriter(const Scenario&, report::OpenMode)>;

// A coordinator's output directory: the results, and the record that makes them resumable. Each
// step reaches the files once, whatever the rollbacks; a resume cuts them back to the last record.
class RunDirectory {
 public:
  // Throws InputError if the directory is unusable, is in use, or with OpenMode::kResume holds
  // another scenario's run. A run without a record resumes from its start.
  RunDirectory(Scenario scenario, const std::filesystem::path& output_directory,
               report::OpenMode mode, const OutputOpener& open_output);
  RunDirectory(const RunDirectory&) = delete;
  RunDirectory& operator=(const RunDirectory&) = delete;

  // With the injected faults.
  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] Scenario get_initial_scenario() const;
  [[nodiscard]] const RunRecord& get_record() const { return record_; }
  [[nodiscard]] const report::OutputWriter& get_writer() const { return *writer_; }
  [[nodiscard]] bool is_finished() const {
    return writer_->get_finished_step_count() == scenario_.job.step_count;
  }
  [[nodiscard]] double get_wall_seconds() const;

  // `reports` holds every owner's results of the next step, from one epoch.
  void commit_step(std::vector<StepFinished> reports);
  void count_restart() { ++record_.restart_count; }

  // These return when the record is on disk.
  void commit_checkpoint(Checkpoint checkpoint);
  void commit_faults(const std::vector<Fault>& faults);
  void write_summary(report::RunStatus status, std::uint32_t worker_count);

 private:
  void load_record();
  void save_record();

  Clock::time_point start_time_ = Clock::now();
  double earlier_wall_seconds_ = 0.0;
  Scenario scenario_;
  std::filesystem::path output_directory_;
  std::optional<FileLock> lock_;
  RunRecord record_;
  std::optional<report::OutputWriter> writer_;
};

}  // namespace spray::cluster
