#include <fmt/core.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "base/error.hpp"
#include "cli/interrupt.hpp"
#include "cli/local_run.hpp"
#include "cli/progress_bar.hpp"
#include "cli/scenario_options.hpp"
#include "cli/sweep_table.hpp"
#include "engine/estimate.hpp"
#include "report/output_directory.hpp"

namespace spray::cli {
namespace {

constexpr std::string_view kTableFileName = "sweep.csv";
constexpr std::string_view kRunPrefix = "run-";

std::vector<std::filesystem::path> list_run_directories(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (entry.is_directory() && !entry.is_symlink() && name.starts_with(kRunPrefix) &&
        name.find_first_not_of("0123456789", kRunPrefix.size()) == std::string::npos) {
      paths.push_back(entry.path());
    }
  }
  return paths;
}

class SweepCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return scenario_options_.declare_options(
        {{"--seeds", &seed_list_, "LIST", "Seeds and ranges to run, such as 1-5,9"},
         {"--output", &output_directory_, "DIR", "Directory for sweep.csv and each run's results",
          true},
         {"--overwrite", &overwrites_, "",
          "Replace an earlier sweep's results in that directory"}});
  }

  ExitStatus execute() override {
    if (scenario_options_.seed && !seed_list_.empty()) {
      throw InputError("--seed and --seeds exclude each other");
    }
    plan_ =
        plan_sweep(scenario_options_.overrides,
                   scenario_options_.seed ? std::to_string(*scenario_options_.seed) : seed_list_);
    scenario_text_ = scenario_options_.read_scenario_text();
    const std::uint64_t run_memory_size = validate_points();
    interrupt_flag_ = &install_interrupt_handler();
    const report::OutputDirectory lock(output_directory_);
    prepare_directory();
    execute_runs(run_memory_size);
    write_table_file();
    fmt::print("{}", format_sweep_table(plan_, runs_));
    for (const std::string& error : errors_) {
      fmt::print(stderr, "spray: {}\n", error);
    }
    ExitStatus status = ExitStatus::kSuccess;
    for (const SweepRun& run : runs_) {
      if (!run.result) {
        return ExitStatus::kRunFailed;
      }
      status = run.result->failed_write_count == 0 ? status : ExitStatus::kWriteFailed;
    }
    return status;
  }

 private:
  [[nodiscard]] Scenario load_point(std::size_t point_index,
                                    std::optional<std::uint64_t> seed) const {
    ScenarioOptions options = scenario_options_;
    options.overrides = plan_.points[point_index].overrides;
    options.seed = seed;
    return options.parse_scenario(scenario_text_);
  }

  // Lists the runs, and returns the most memory that one of them needs.
  std::uint64_t validate_points() {
    const std::size_t run_count =
        plan_.points.size() * std::max<std::size_t>(plan_.seeds.size(), 1);
    std::uint64_t max_size = 0;
    for (std::size_t index = 0; index < plan_.points.size(); ++index) {
      const engine::Model model(load_point(index, scenario_options_.seed));
      max_size =
          std::max(max_size, engine::estimate_memory_size(model, get_share_of_threads(run_count)));
      check_memory_size(scenario_options_.path, max_size);
      for (const std::uint64_t seed :
           plan_.seeds.empty() ? std::vector{model.scenario.seed} : plan_.seeds) {
        runs_.push_back({fmt::format("{}{}", kRunPrefix, runs_.size()), index, seed});
      }
    }
    return max_size;
  }

  [[nodiscard]] std::uint32_t get_share_of_threads(std::size_t run_count) const {
    return static_cast<std::uint32_t>(
        std::max<std::size_t>(scenario_options_.get_thread_count() / run_count, 1));
  }

  void write_table_file() const {
    replace_file(output_directory_ / kTableFileName, format_sweep_csv(plan_, runs_));
  }

  void prepare_directory() const {
    try {
      const bool has_sweep = std::filesystem::exists(output_directory_ / kTableFileName);
      if (has_sweep && !overwrites_) {
        throw InputError(fmt::format(
            "{} holds an earlier sweep's results; choose another --output, or add --overwrite",
            output_directory_.string()));
      }
      const auto earlier_runs = has_sweep ? list_run_directories(output_directory_)
                                          : std::vector<std::filesystem::path>{};
      for (const std::filesystem::path& path : earlier_runs) {
        if (std::filesystem::equivalent(
                std::filesystem::absolute(scenario_options_.path).parent_path(), path)) {
          throw InputError(fmt::format("--overwrite would remove {}; choose another --output",
                                       scenario_options_.path.string()));
        }
      }
      write_table_file();
      for (const std::filesystem::path& path : earlier_runs) {
        report::OutputDirectory(path).remove_run();
        std::error_code has_user_files;
        std::filesystem::remove(path, has_user_files);
      }
    } catch (const std::runtime_error& error) {
      throw InputError(error.what());
    }
  }

  void execute_run(SweepRun& run, std::uint32_t thread_count) const {
    const auto start_time = std::chrono::steady_clock::now();
    const engine::Model model(load_point(run.point_index, run.seed));
    const report::OutputWriter writer = run_locally(
        model,
        {output_directory_ / run.name, overwrites_, thread_count, start_time, interrupt_flag_});
    run.result.emplace(writer.get_results());
  }

  // Whole runs scale better than the threads of one run, so runs get the cores first.
  void execute_runs(std::uint64_t run_memory_size) {
    const std::size_t concurrency = std::clamp<std::size_t>(
        std::min<std::size_t>(get_available_memory_size() / run_memory_size, runs_.size()), 1,
        scenario_options_.get_thread_count());
    std::atomic<std::size_t> next_index = 0;
    std::size_t finished_count = 0;
    std::mutex mutex;
    ProgressBar bar;
    const auto execute_remaining_runs = [&] {
      for (std::size_t index = next_index++; index < runs_.size() && !*interrupt_flag_;
           index = next_index++) {
        try {
          execute_run(runs_[index], get_share_of_threads(concurrency));
        } catch (const std::exception& error) {
          const std::lock_guard lock(mutex);
          errors_.push_back(fmt::format("{}: {}", runs_[index].name, error.what()));
        }
        const std::lock_guard lock(mutex);
        ++finished_count;
        bar.draw_line(static_cast<double>(finished_count) / static_cast<double>(runs_.size()),
                      fmt::format("{} of {} runs", finished_count, runs_.size()));
      }
    };
    std::vector<std::jthread> threads(concurrency);
    for (std::jthread& thread : threads) {
      thread = std::jthread(execute_remaining_runs);
    }
  }

  ScenarioOptions scenario_options_;
  std::string scenario_text_;  // Read once: the file may be a pipe, or be edited meanwhile.
  std::string seed_list_;
  std::filesystem::path output_directory_;
  bool overwrites_ = false;
  const std::atomic<bool>* interrupt_flag_ = nullptr;
  SweepPlan plan_;
  std::vector<SweepRun> runs_;
  std::vector<std::string> errors_;
};

const CommandRegistration<SweepCommand> kSweepRegistration{
    {.name = "sweep",
     .summary = "Run a scenario over seeds and comma-separated --set values; print one table",
     .examples = "spray sweep gray-ring.toml --output policies --seeds 1-5 \\\n"
                 "    --set transport.path_selection=adaptive,reps,oblivious"}};

}  // namespace
}  // namespace spray::cli
