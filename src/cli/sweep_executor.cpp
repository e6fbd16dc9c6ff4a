#include "cli/sweep_executor.hpp"

#include <algorithm>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/terminal.hpp"
#include "cli/local_run.hpp"
#include "sim/engine/estimate.hpp"
#include "store/run_store.hpp"

namespace spray::cli {

std::vector<Option> SweepExecutor::declare_options(std::vector<Option> options,
                                                   std::string_view output_help) {
  options.insert(
      options.end(),
      {{"--output", &output_directory_, "DIR", output_help, true},
       {"--overwrite", &overwrites_, "", "Replace the earlier results in that directory"},
       {"--group-size", &policy_.group_size, "N",
        "Workers with which a run starts (default: as few as its memory allows)", false, 1}});
  return cluster_options_.declare_options(std::move(options));
}

void SweepExecutor::check_options() {
  options_ =
      cluster_options_.make_coordinator_options(scenario_options_->thread_count, overwrites_);
  policy_.uses_all_workers = cluster_options_.uses_all_workers;
}

// Unlike a run, a sweep resumes without workers too.
bool SweepExecutor::uses_workers() const {
  ClusterOptions options = cluster_options_;
  options.resumes = false;
  return options.uses_workers() || policy_.group_size;
}

std::uint32_t SweepExecutor::get_share_of_threads(std::size_t run_count) const {
  return static_cast<std::uint32_t>(
      std::max<std::size_t>(scenario_options_->get_thread_count() / run_count, 1));
}

void SweepExecutor::add_point(const sweep::Sweep& sweep, const engine::Model& model,
                              std::size_t run_count) {
  if (uses_workers()) {
    shapes_.push_back(sweep::estimate_run_shape(model));
  }
  const auto runs =
      std::ranges::equal_range(sweep.runs, point_count_++, {}, &sweep::SweepRun::point_index);
  const bool is_finished = std::ranges::all_of(runs, [&](const sweep::SweepRun& run) {
    return cluster_options_.resumes && store::has_finished_summary(output_directory_ / run.name);
  });
  if (options_.is_self_contained() && (!is_finished || (sweep.plan_runs && !runs.empty()))) {
    max_memory_size_ = std::max(
        max_memory_size_, engine::estimate_memory_size(model, get_share_of_threads(run_count)));
    if (!is_finished) {
      check_memory_size(scenario_options_->path, max_memory_size_,
                        std::max(options_.local_worker_count, 1U));
    }
  }
}

std::optional<std::string> SweepExecutor::execute_sweep(sweep::Sweep& sweep,
                                                        const std::atomic<bool>& interrupt_flag,
                                                        const ProgressHandler& handle_progress) {
  options_.output_directory = output_directory_;
  options_.interrupt_flag = &interrupt_flag;
  return uses_workers() && !sweep.runs.empty()
             ? coordinate_sweep(sweep, shapes_, {options_, policy_, handle_progress})
             : execute_locally(sweep, handle_progress);
}

std::optional<std::string> SweepExecutor::execute_locally(
    sweep::Sweep& sweep, const ProgressHandler& handle_progress) const {
  sweep::SweepDirectory directory(sweep, output_directory_, options_.open_mode,
                                  /*uses_workers=*/false);
  directory.start_sweep();
  std::optional<std::string> stop_reason;
  execute_runs(sweep, directory.get_path(), handle_progress);
  try {
    while (sweep.can_grow() && !*options_.interrupt_flag) {
      directory.add_runs(sweep.plan_runs());
      directory.write_tables();
      execute_runs(sweep, directory.get_path(), handle_progress);
    }
  } catch (const std::runtime_error& error) {
    stop_reason = error.what();
  }
  directory.write_tables();
  return *options_.interrupt_flag ? "interrupted; continue the sweep with --resume" : stop_reason;
}

// Whole runs scale better than the threads of one run, so runs get the cores first.
void SweepExecutor::execute_runs(sweep::Sweep& sweep, const AnchoredPath& output_directory,
                                 const ProgressHandler& handle_progress) const {
  std::vector<sweep::SweepRun*> runs;
  for (sweep::SweepRun& run : sweep.runs) {
    if (!run.result) {
      runs.push_back(&run);
    }
  }
  const std::size_t concurrency = std::clamp<std::size_t>(
      std::min<std::size_t>(get_available_memory_size() / max_memory_size_, runs.size()), 1,
      scenario_options_->get_thread_count());
  std::atomic<std::size_t> next_index = 0;
  std::size_t ended_count = sweep.runs.size() - runs.size();
  std::mutex mutex;
  const auto execute_remaining_runs = [&] {
    for (std::size_t index = next_index++; index < runs.size() && !*options_.interrupt_flag;
         index = next_index++) {
      execute_run(sweep, *runs[index], output_directory, get_share_of_threads(concurrency));
      const std::lock_guard lock(mutex);
      handle_progress(++ended_count);
    }
  };
  std::vector<std::jthread> threads(concurrency);
  try {
    for (std::jthread& thread : threads) {
      thread = std::jthread(execute_remaining_runs);
    }
  } catch (const std::system_error&) {
    execute_remaining_runs();  // The system refuses a further thread.
  }
}

void SweepExecutor::execute_run(const sweep::Sweep& sweep, sweep::SweepRun& run,
                                const AnchoredPath& output_directory,
                                std::uint32_t thread_count) const {
  const auto start_time = std::chrono::steady_clock::now();
  const AnchoredPath directory = output_directory / run.name;
  try {
    const engine::Model model(sweep.load_scenario(run));
    run_locally(model, {.output_directory = directory,
                        .open_mode = store::OpenMode::kResume,
                        .thread_count = thread_count,
                        .start_time = start_time,
                        .interrupt_flag = options_.interrupt_flag,
                        .is_sweep_run = true});
    run.result = sweep::read_run_result(directory);
  } catch (const std::exception& error) {
    run.error = error.what();
  }
}

void print_run_errors(const sweep::Sweep& sweep) {
  for (const sweep::SweepRun& run : sweep.runs) {
    if (!run.error.empty()) {
      print_error("spray: {}: {}\n", run.name, run.error);
    }
  }
}

}  // namespace spray::cli
