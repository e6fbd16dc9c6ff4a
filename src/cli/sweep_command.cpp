#include <fmt/core.h>

#include <algorithm>
#include <mutex>
#include <set>
#include <system_error>
#include <thread>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "cli/cluster_options.hpp"
#include "cli/interrupt.hpp"
#include "cli/local_run.hpp"
#include "cli/progress_bar.hpp"
#include "cli/scenario_options.hpp"
#include "cli/sweep_plan.hpp"
#include "cluster/sweep/sweep_coordinator.hpp"
#include "cluster/sweep/table.hpp"
#include "scenario/parser.hpp"
#include "scenario/warnings.hpp"
#include "sim/engine/estimate.hpp"
#include "store/names.hpp"
#include "store/run_store.hpp"

namespace spray::cli {
namespace {

std::uint64_t compute_list_checksum(const Scenario& scenario) {
  std::uint64_t checksum = 0;
  for (const TrafficBlock& block : scenario.traffic) {
    checksum = hash_values(checksum, block.listed_writes.size(), block.trigger_count);
    for (const ListedWrite& write : block.listed_writes) {
      checksum = hash_values(checksum, write.source, write.destination, write.size,
                             write.start.count(), write.start_trigger, write.required_activations,
                             write.send_done_trigger, write.receive_done_trigger);
    }
  }
  return checksum;
}

class SweepCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return cluster_options_.declare_options(scenario_options_.declare_options(
        {{"--seeds", &seed_list_, "LIST", "Seeds and ranges to run, such as 1-5,9"},
         {"--output", &output_directory_, "DIR",
          "Directory for sweep.csv, sweep.html and each run's results", true},
         {"--overwrite", &overwrites_, "", "Replace an earlier sweep's results in that directory"},
         {"--group-size", &policy_.group_size, "N",
          "Workers with which a run starts (default: as few as its memory allows)", false, 1}}));
  }

  ExitStatus execute() override {
    if (scenario_options_.seed && !seed_list_.empty()) {
      throw InputError("--seed and --seeds exclude each other");
    }
    cluster::CoordinatorOptions options =
        cluster_options_.make_coordinator_options(scenario_options_.thread_count, overwrites_);
    sweep_.plan =
        plan_sweep(scenario_options_.overrides,
                   scenario_options_.seed ? std::to_string(*scenario_options_.seed) : seed_list_);
    scenario_text_ = scenario_options_.read_scenario_text();
    sweep_.load_scenario = std::bind_front(&SweepCommand::load_run_scenario, this);
    validate_points(options.is_self_contained());
    interrupt_flag_ = &install_interrupt_handler();
    std::optional<std::string> stop_reason;
    if (uses_workers()) {
      stop_reason = execute_on_workers(std::move(options));
    } else {
      sweep::SweepDirectory directory(sweep_, output_directory_, options.open_mode,
                                      /*uses_workers=*/false);
      directory.start_sweep();
      execute_runs(directory.get_path());
      directory.write_tables();
      if (*interrupt_flag_) {
        stop_reason = "interrupted; continue the sweep with --resume";
      }
    }
    return print_results(stop_reason);
  }

 private:
  // Unlike a run, a sweep resumes without workers too.
  [[nodiscard]] bool uses_workers() const {
    ClusterOptions options = cluster_options_;
    options.resumes = false;
    return options.uses_workers() || policy_.group_size;
  }

  [[nodiscard]] ExitStatus print_results(const std::optional<std::string>& stop_reason) const {
    fmt::print("{}", format_sweep_table(sweep_));
    ExitStatus status = ExitStatus::kSuccess;
    for (const sweep::SweepRun& run : sweep_.runs) {
      if (!run.error.empty()) {
        fmt::print(stderr, "spray: {}: {}\n", run.name, run.error);
      }
      if (!run.result || run.result->failed_write_count != 0) {
        status = std::max(status, run.result ? ExitStatus::kWriteFailed : ExitStatus::kRunFailed);
      }
    }
    if (stop_reason && status == ExitStatus::kRunFailed) {
      throw RunError(*stop_reason);
    }
    return status;
  }

  [[nodiscard]] ScenarioOptions get_point_options(std::size_t point_index) const {
    ScenarioOptions options = scenario_options_;
    options.overrides = sweep_.plan.points[point_index].overrides;
    return options;
  }

  [[nodiscard]] Scenario load_point(std::size_t point_index,
                                    std::optional<std::uint64_t> seed) const {
    ScenarioOptions options = get_point_options(point_index);
    options.seed = seed;
    return options.parse_scenario(scenario_text_);
  }

  // The lists of all points need not fit in memory together, so each run reads its own again.
  [[nodiscard]] Scenario load_run_scenario(const sweep::SweepRun& run) const {
    Scenario scenario = load_point(run.point_index, run.seed);
    if (compute_list_checksum(scenario) != list_checksums_[run.point_index]) {
      throw InputError(fmt::format(
          "a list file of {} has changed since the sweep started; restore it, and pass --resume",
          scenario_options_.path.string()));
    }
    return scenario;
  }

  void record_input_paths(std::size_t point_index) {
    for (const auto& path : get_point_options(point_index).list_input_paths(scenario_text_)) {
      if (path != scenario_options_.path && !std::filesystem::is_regular_file(path)) {
        throw InputError(fmt::format(
            "{} is not a regular file, but each run of a sweep reads it; save the list to a file",
            path.string()));
      }
      sweep_.input_paths.insert(path);
    }
  }

  // Lists the runs, and estimates what they need. `is_local`: this machine must hold each
  // unfinished one.
  void validate_points(bool is_local) {
    const sweep::SweepPlan& plan = sweep_.plan;
    const std::size_t run_count = plan.points.size() * std::max<std::size_t>(plan.seeds.size(), 1);
    const std::filesystem::path& path = scenario_options_.path;
    const DocumentNode document = parse_scenario_document(scenario_text_, {}, path);
    std::set<std::string> warnings;
    for (std::size_t index = 0; index < plan.points.size(); ++index) {
      const engine::Model model(load_point(index, scenario_options_.seed));
      list_checksums_.push_back(compute_list_checksum(model.scenario));
      check_swept_values(plan, plan.points[index], document);
      record_input_paths(index);
      for (const std::string& warning : find_warnings(model.scenario)) {
        if (warnings.insert(warning).second) {
          print_warning(warning);
        }
      }
      if (uses_workers()) {
        shapes_.push_back(sweep::estimate_run_shape(model));
      }
      bool is_finished = is_local && cluster_options_.resumes;
      for (const std::uint64_t seed :
           plan.seeds.empty() ? std::vector{model.scenario.seed} : plan.seeds) {
        sweep_.runs.push_back({store::format_run_name(sweep_.runs.size()), index, seed});
        is_finished =
            is_finished && store::has_finished_summary(output_directory_ / sweep_.runs.back().name);
      }
      if (is_local && !is_finished) {
        max_memory_size_ = std::max(
            max_memory_size_, engine::estimate_memory_size(model, get_share_of_threads(run_count)));
        check_memory_size(scenario_options_.path, max_memory_size_);
      }
    }
  }

  [[nodiscard]] std::uint32_t get_share_of_threads(std::size_t run_count) const {
    return static_cast<std::uint32_t>(
        std::max<std::size_t>(scenario_options_.get_thread_count() / run_count, 1));
  }

  void draw_progress(ProgressBar& bar, std::size_t ended_count) const {
    bar.draw_line(static_cast<double>(ended_count) / static_cast<double>(sweep_.runs.size()),
                  fmt::format("{} of {} runs", ended_count, sweep_.runs.size()));
  }

  std::optional<std::string> execute_on_workers(cluster::CoordinatorOptions options) {
    options.output_directory = output_directory_;
    options.interrupt_flag = interrupt_flag_;
    policy_.uses_all_workers = cluster_options_.uses_all_workers;
    ProgressBar bar;
    return coordinate_sweep(sweep_, shapes_,
                            {std::move(options), policy_,
                             [&](std::size_t ended_count) { draw_progress(bar, ended_count); }});
  }

  void execute_run(sweep::SweepRun& run, const AnchoredPath& output_directory,
                   std::uint32_t thread_count) const {
    const auto start_time = std::chrono::steady_clock::now();
    const AnchoredPath directory = output_directory / run.name;
    try {
      const engine::Model model(sweep_.load_scenario(run));
      run_locally(model, {.output_directory = directory,
                          .open_mode = store::OpenMode::kResume,
                          .thread_count = thread_count,
                          .start_time = start_time,
                          .interrupt_flag = interrupt_flag_,
                          .is_sweep_run = true});
      run.result = sweep::read_run_result(directory);
    } catch (const std::exception& error) {
      run.error = error.what();
    }
  }

  // Whole runs scale better than the threads of one run, so runs get the cores first.
  void execute_runs(const AnchoredPath& output_directory) {
    std::vector<sweep::SweepRun*> runs;
    for (sweep::SweepRun& run : sweep_.runs) {
      if (!run.result) {
        runs.push_back(&run);
      }
    }
    const std::size_t concurrency = std::clamp<std::size_t>(
        std::min<std::size_t>(get_available_memory_size() / max_memory_size_, runs.size()), 1,
        scenario_options_.get_thread_count());
    std::atomic<std::size_t> next_index = 0;
    std::size_t ended_count = sweep_.runs.size() - runs.size();
    std::mutex mutex;
    ProgressBar bar;
    const auto execute_remaining_runs = [&] {
      for (std::size_t index = next_index++; index < runs.size() && !*interrupt_flag_;
           index = next_index++) {
        execute_run(*runs[index], output_directory, get_share_of_threads(concurrency));
        const std::lock_guard lock(mutex);
        draw_progress(bar, ++ended_count);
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

  ScenarioOptions scenario_options_;
  std::string scenario_text_;  // Read once: the file may be a pipe, or be edited meanwhile.
  std::string seed_list_;
  std::filesystem::path output_directory_;
  bool overwrites_ = false;
  const std::atomic<bool>* interrupt_flag_ = nullptr;
  ClusterOptions cluster_options_;
  sweep::SchedulerPolicy policy_;
  sweep::Sweep sweep_;
  std::vector<std::uint64_t> list_checksums_;  // By point.
  std::vector<sweep::RunShape> shapes_;        // By point, for a sweep on workers.
  std::uint64_t max_memory_size_ = 1;          // Of one unfinished run on this machine. A divisor.
};

const CommandRegistration<SweepCommand> kSweepRegistration{
    {.name = "sweep",
     .summary = "Run a scenario over seeds and comma-separated --set values; print one table",
     .examples =
         "spray sweep gray-ring.toml --output policies --seeds 1-5 \\\n"
         "    --set transport.path_selection=adaptive,reps,oblivious\n"
         "spray sweep meridian.toml --output seeds --seeds 1-400 --set output.writes=0.001 \\\n"
         "    --listen 0.0.0.0:7000 --expect-workers 1000"}};

}  // namespace
}  // namespace spray::cli
