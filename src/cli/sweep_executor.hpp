#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cli/cluster_options.hpp"
#include "cli/scenario_options.hpp"
#include "cluster/sweep/sweep_coordinator.hpp"

namespace spray::cli {

// Computes the runs of `spray sweep` and `spray forecast`, in this process or on workers.
class SweepExecutor {
 public:
  using ProgressHandler = std::function<void(std::size_t ended_run_count)>;

  // `scenario_options` must outlive the executor.
  explicit SweepExecutor(const ScenarioOptions& scenario_options)
      : scenario_options_(&scenario_options) {}

  // Returns `options`, followed by those for the output directory and the workers.
  std::vector<Option> declare_options(std::vector<Option> options, std::string_view output_help);
  // Call first. Throws InputError.
  void check_options();

  // Call for each point in turn, once `sweep` has its first runs, with a `model` like theirs.
  // `run_count` is that of all points. Throws InputError if this machine must hold a run and
  // cannot.
  void add_point(const sweep::Sweep& sweep, const engine::Model& model, std::size_t run_count);

  // Sets the result or the error of each run, and writes the tables. Returns why
  // the sweep stopped before its end, or nothing. Throws InputError before any work.
  std::optional<std::string> execute_sweep(sweep::Sweep& sweep,
                                           const std::atomic<bool>& interrupt_flag,
                                           const ProgressHandler& handle_progress);

 private:
  [[nodiscard]] bool uses_workers() const;
  [[nodiscard]] std::uint32_t get_share_of_threads(std::size_t run_count) const;
  std::optional<std::string> execute_locally(sweep::Sweep& sweep,
                                             const ProgressHandler& handle_progress) const;
  void execute_runs(sweep::Sweep& sweep, const AnchoredPath& output_directory,
                    const ProgressHandler& handle_progress) const;
  void execute_run(const sweep::Sweep& sweep, sweep::SweepRun& run,
                   const AnchoredPath& output_directory, std::uint32_t thread_count) const;

  const ScenarioOptions* scenario_options_;
  std::filesystem::path output_directory_;
  bool overwrites_ = false;
  ClusterOptions cluster_options_;
  sweep::SchedulerPolicy policy_;
  cluster::CoordinatorOptions options_;
  std::vector<sweep::RunShape> shapes_;  // By point, for a sweep on workers.
  std::size_t point_count_ = 0;
  std::uint64_t max_memory_size_ = 1;  // Of one unfinished run on this machine. A divisor.
};

// On standard error.
void print_run_errors(const sweep::Sweep& sweep);

}  // namespace spray::cli
