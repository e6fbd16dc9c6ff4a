#include <fmt/core.h>

#include "base/terminal.hpp"
#include "cli/cluster_options.hpp"
#include "cli/interrupt.hpp"
#include "cli/local_run.hpp"
#include "cli/progress_bar.hpp"
#include "cli/scenario_options.hpp"
#include "net/channel/authentication.hpp"
#include "sim/engine/estimate.hpp"
#include "store/names.hpp"
#include "store/run_store.hpp"
#include "store/saved_scenario.hpp"

namespace spray::cli {
namespace {

using cluster::OpenMode;

// Returns the progress callback that draws on `bar`.
auto make_progress_handler(const engine::Model& model, ProgressBar& bar) {
  const std::uint32_t step_count = model.scenario.job.step_count;
  const double packet_count = model.environment.plan.compute_run_load().packet_count;
  return [&bar, step_count, packet_count](const engine::Progress& progress) {
    if (bar.is_due()) {
      const std::chrono::duration<double, std::milli> time = progress.time;
      bar.draw_line(static_cast<double>(progress.packets.delivered_data) / (packet_count + 1),
                    fmt::format("step {}/{}, {:.3f} ms simulated", progress.step + 1, step_count,
                                time.count()));
    }
  };
}

// A backup of a run in progress has only some files.
bool is_resumable(const Scenario& scenario, const AnchoredPath& directory) {
  try {
    return has_entry(directory) &&
           store::RunStore(scenario, directory, {OpenMode::kResume}).is_resumed();
  } catch (const InputError&) {
    return false;
  }
}

class RunCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return cluster_options_.declare_options(scenario_options_.declare_options(
        {{"--output", &output_directory_, "DIR", "Directory for the results", true},
         {"--overwrite", &overwrites_, "", "Replace an earlier run's results in that directory"},
         {"--control", &runs_control_, "",
          "Also run without the faults, to show their cost and settle P3"}}));
  }

  ExitStatus execute() override {
    start_time_ = std::chrono::steady_clock::now();
    const std::string scenario_text = scenario_options_.read_scenario_text();
    const engine::Model model(scenario_options_.load_scenario(scenario_text));
    if (cluster_options_.uses_workers()) {
      coordinator_options_ =
          cluster_options_.make_coordinator_options(scenario_options_.thread_count, overwrites_);
    }
    const bool is_finished =
        cluster_options_.resumes && store::has_finished_summary(output_directory_);
    if (!is_finished && (!coordinator_options_ || coordinator_options_->is_self_contained())) {
      check_memory_size(scenario_options_.path,
                        (coordinator_options_ ? engine::estimate_workers_memory_size(
                                                    model, coordinator_options_->local_worker_count)
                                              : engine::estimate_memory_size(
                                                    model, scenario_options_.get_thread_count())) +
                            (runs_control_ ? engine::estimate_control_memory_size(model) : 0),
                        coordinator_options_ ? coordinator_options_->local_worker_count : 1);
    }
    OpenMode mode = coordinator_options_ ? coordinator_options_->open_mode
                    : overwrites_        ? OpenMode::kOverwrite
                                         : OpenMode::kCreate;
    scenario_options_.check_run_inputs(output_directory_, model.scenario, scenario_text);
    if (runs_control_) {
      control_ = run_control(model.scenario, mode);
      mode = mode == OpenMode::kResume ? mode : OpenMode::kOverwrite;
      start_time_ = std::chrono::steady_clock::now();
    }
    cluster::CoordinatorResult result;
    try {
      result = run_model(model, mode, /*is_control=*/false, [this] { return lock_directory(); });
    } catch (const InputError& error) {
      if (!runs_control_ || mode == OpenMode::kResume) {
        throw;
      }
      throw RunError(error.what());  // The control run has changed the directory already.
    }
    remove_control_run();
    print_output("{}", result.result_table);
    return result.failed_write_count == 0 ? ExitStatus::kSuccess : ExitStatus::kWriteFailed;
  }

 private:
  // One lock covers the control run and the run itself.
  const AnchoredPath& lock_directory() {
    return directory_ ? *directory_
                      : directory_.emplace(store::lock_output_directory(output_directory_));
  }

  void remove_control_run() { remove_tree(lock_directory() / store::kControlDirectoryName); }

  // The control runs first, so that a finished summary.json always has its results. Returns nothing
  // if the run has finished already.
  std::optional<report::ControlResults> run_control(const Scenario& scenario, OpenMode mode) {
    // The control of other faults, or of another build, is never resumed.
    const std::string control_name = fmt::format(
        "{:016x}", store::compute_scenario_checksum(scenario) ^ cluster::get_build_id());
    const auto get_control_path = [&] {
      return lock_directory() / store::kControlDirectoryName / control_name;
    };
    const store::RunOptions options{.mode = mode, .uses_workers = coordinator_options_.has_value()};
    if (mode == OpenMode::kResume &&
        store::RunStore(scenario, lock_directory(), options).get_earlier_failure_count()) {
      return std::nullopt;
    }
    Scenario control_scenario = report::make_control_scenario(scenario);
    const bool resumes =
        mode == OpenMode::kResume && is_resumable(control_scenario, get_control_path());
    bool has_overwritten_run = false;
    const auto prepare_output = [&] {
      if (mode != OpenMode::kResume) {
        store::RunStore(scenario, lock_directory(), options).prepare_files();
        has_overwritten_run = mode == OpenMode::kOverwrite;
        remove_control_run();
      } else if (!resumes) {
        remove_tree(get_control_path());
      }
      return get_control_path();
    };
    try {
      run_model(engine::Model(std::move(control_scenario)),
                resumes ? OpenMode::kResume : OpenMode::kOverwrite, /*is_control=*/true,
                prepare_output);
    } catch (const RunError& error) {
      throw RunError(fmt::format("the control run, which comes first: {}", error.what()));
    } catch (const InputError& error) {
      if (!has_overwritten_run) {
        throw;
      }
      // An InputError would claim that the earlier results are unchanged.
      throw RunError(fmt::format("the control run, which comes first: {}", error.what()));
    }
    return report::read_control_results(get_control_path());
  }

  // `prepare_output` returns the run's directory. It is called once nothing else can refuse the
  // run.
  cluster::CoordinatorResult run_model(const engine::Model& model, OpenMode mode, bool is_control,
                                       const std::function<AnchoredPath()>& prepare_output) {
    ProgressBar bar;
    const report::ControlResults* const control = control_ ? &*control_ : nullptr;
    if (!coordinator_options_) {
      const report::OutputWriter writer = run_locally(
          model, {prepare_output(), mode, scenario_options_.get_thread_count(), start_time_,
                  &install_interrupt_handler(), make_progress_handler(model, bar), control});
      return {writer.get_failed_write_count(), writer.format_result_table(), {}};
    }
    cluster::CoordinatorOptions options = *coordinator_options_;
    options.open_mode = mode;
    options.handle_progress = make_progress_handler(model, bar);
    options.interrupt_flag = &install_interrupt_handler();
    options.is_control = is_control;
    options.prepare_output = prepare_output;
    options.control = control;
    cluster::CoordinatorResult result = cluster::run_coordinator(model, options);
    coordinator_options_->control_run_id = result.run_id;
    if (coordinator_options_->listen_address) {
      // The workers join the next run at the same port, even if --listen asked for any.
      coordinator_options_->listen_address->port = result.address.port;
    }
    return result;
  }

  ScenarioOptions scenario_options_;
  ClusterOptions cluster_options_;
  std::filesystem::path output_directory_;
  bool overwrites_ = false;
  bool runs_control_ = false;

  std::chrono::steady_clock::time_point start_time_;
  std::optional<cluster::CoordinatorOptions> coordinator_options_;  // Set if the run has workers.
  std::optional<AnchoredPath> directory_;
  std::optional<report::ControlResults> control_;
};

const CommandRegistration<RunCommand> kRunRegistration{
    {.name = "run",
     .summary = "Simulate a scenario and write its results",
     .examples =
         "spray run step.toml --output results\n"
         "spray run step.toml --output small --seed 2 --set fabric.hosts=64\n"
         "spray run failover.toml --output results --control\n"
         "spray run meridian.toml --output results --listen 0.0.0.0:7000 --expect-workers 512"}};

}  // namespace
}  // namespace spray::cli
