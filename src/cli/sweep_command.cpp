#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "base/terminal.hpp"
#include "cli/interrupt.hpp"
#include "cli/progress_bar.hpp"
#include "cli/scenario_options.hpp"
#include "cli/sweep_executor.hpp"
#include "cli/sweep_plan.hpp"
#include "cluster/sweep/page.hpp"
#include "cluster/sweep/table.hpp"
#include "scenario/graph/graph.hpp"
#include "scenario/parser.hpp"
#include "scenario/warnings.hpp"
#include "store/names.hpp"

namespace spray::cli {
namespace {

std::uint64_t compute_list_checksum(const Scenario& scenario) {
  std::uint64_t checksum = 0;
  for (const TrafficBlock& block : scenario.traffic) {
    checksum = hash_values(checksum, block.listed_writes.size(), block.trigger_count);
    if (block.pattern == TrafficPattern::kGraph) {
      checksum = hash_values(checksum, block.graph->compute_hash());
    }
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
    return executor_.declare_options(
        scenario_options_.declare_options(
            {{"--seeds", &seed_list_, "LIST", "Seeds and ranges to run, such as 1-5,9"}}),
        "Directory for sweep.csv, sweep.html and each run's results");
  }

  ExitStatus execute() override {
    if (scenario_options_.seed && !seed_list_.empty()) {
      throw InputError("--seed and --seeds exclude each other");
    }
    executor_.check_options();
    sweep_.plan =
        plan_sweep(scenario_options_.overrides,
                   scenario_options_.seed ? std::to_string(*scenario_options_.seed) : seed_list_);
    scenario_text_ = scenario_options_.read_scenario_text();
    sweep_.load_scenario = std::bind_front(&SweepCommand::load_run_scenario, this);
    sweep_.format_tables = [this] {
      return std::vector<ScenarioFile>{{store::kSweepTableName, format_sweep_csv(sweep_)},
                                       {store::kSweepPageName, format_sweep_page(sweep_)}};
    };
    validate_points();
    return print_results(execute_runs());
  }

 private:
  std::optional<std::string> execute_runs() {
    ProgressBar bar;
    return executor_.execute_sweep(
        sweep_, install_interrupt_handler(), [&](std::size_t ended_count) {
          bar.draw_line(static_cast<double>(ended_count) / static_cast<double>(sweep_.runs.size()),
                        fmt::format("{} of {} runs", ended_count, sweep_.runs.size()));
        });
  }

  [[nodiscard]] ExitStatus print_results(const std::optional<std::string>& stop_reason) const {
    print_output("{}", format_sweep_table(sweep_));
    print_run_errors(sweep_);
    ExitStatus status = ExitStatus::kSuccess;
    for (const sweep::SweepRun& run : sweep_.runs) {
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

  // Lists the runs, and estimates what they need.
  void validate_points() {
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
      for (const std::uint64_t seed :
           plan.seeds.empty() ? std::vector{model.scenario.seed} : plan.seeds) {
        sweep_.runs.push_back({store::format_run_name(sweep_.runs.size()), index, seed});
      }
      executor_.add_point(sweep_, model, run_count);
    }
  }

  ScenarioOptions scenario_options_;
  std::string scenario_text_;  // Read once: the file may be a pipe, or be edited meanwhile.
  std::string seed_list_;
  SweepExecutor executor_{scenario_options_};
  sweep::Sweep sweep_;
  std::vector<std::uint64_t> list_checksums_;  // By point.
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
