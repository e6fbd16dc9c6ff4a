#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "analysis/metrics/result_chunk.hpp"
#include "base/anchored_path.hpp"
#include "base/archive.hpp"
#include "report/control_results.hpp"
#include "report/run_results.hpp"
#include "scenario/scenario.hpp"
#include "sim/workload/traffic_plan.hpp"
#include "store/directory.hpp"

namespace spray::report {

enum class RunStatus : std::uint8_t { kFinished, kInterrupted, kFailed };

// The `run` object of summary.json.
struct RunCost {
  double wall_seconds = 0.0;
  std::uint32_t worker_count = 0;  // 0: the run had no worker process.
  std::uint32_t restart_count = 0;
  std::uint64_t peak_rss_size = 0;  // The largest of the other processes; this one's is measured.
  std::uint64_t injected_fault_count = 0;  // The scenario's last faults.
  bool is_served = false;
};

// Turns result chunks into the files that docs/outputs.md describes, apart from scenario.toml. A
// step counts once the chunks of all its leaves are added; memory does not grow with the rows of
// finished steps. A file that cannot be written throws std::system_error. Not thread-safe.
class OutputWriter {
 public:
  // Appends to the CSV files in `directory`; if they exist, visit_state(ArchiveReader&) must
  // follow. `scenario` must outlive the writer; faults may be appended to it between calls. The
  // search for suspects starts with the last step's output, and uses up to `thread_count` threads.
  // `plan` is that of `scenario` and must outlive the writer; without it, the writer builds one.
  OutputWriter(const Scenario& scenario, std::shared_ptr<store::Directory> directory,
               std::uint32_t thread_count = 1, const workload::TrafficPlan* plan = nullptr);
  // The same, with a record that has only the writer's files.
  OutputWriter(const Scenario& scenario, const AnchoredPath& output_directory);
  OutputWriter(OutputWriter&&) noexcept;
  OutputWriter& operator=(OutputWriter&&) noexcept;
  ~OutputWriter();

  // Takes each leaf's chunk of each step exactly once, merged or not, in any order. Throws RunError
  // if a step beats its fault-free ideal time.
  void add_chunk(metrics::ResultChunk chunk);

  // As add_chunk for every leaf of the next step, but holds only one leaf's rows of writes.csv at a
  // time. `load_chunk` takes the leaf.
  // With `load_write_rows`, the chunks lack those rows. It is called once they are merged.
  void add_step(const std::function<metrics::ResultChunk(std::uint32_t)>& load_chunk,
                const std::function<std::string(std::uint32_t)>& load_write_rows = {});

  // Writes summary.json and report.html for the finished steps, adding its own duration to `cost`.
  // Returns once every file is on disk; summary.json gets there last.
  void write_summary(RunStatus status, const RunCost& cost,
                     const ControlResults* control = nullptr);

  [[nodiscard]] const RunResults& get_results() const;
  [[nodiscard]] std::uint32_t get_finished_step_count() const;
  [[nodiscard]] std::uint64_t get_failed_write_count() const;
  // The short table for a terminal. Requires write_summary.
  [[nodiscard]] std::string format_result_table() const;

  // Saves the record with the rows of the finished steps.
  void record_rows();

  // Makes the CSV files durable, then saves their lengths, their checksums and the totals.
  void visit_state(ArchiveWriter& archive);
  // Restores the totals and truncates the CSV files. Throws RunError if a file is damaged.
  void visit_state(ArchiveReader& archive);

 private:
  struct Implementation;

  // `open_rows`: of the bin that the last finished step shares with the next one.
  void write_summary_files(RunStatus status, const RunCost& cost, const ControlResults* control,
                           std::string_view open_rows);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace spray::report
