#include <fmt/core.h>

#include "cli/cluster_options.hpp"
#include "cli/interrupt.hpp"
#include "cli/local_run.hpp"
#include "cli/progress_bar.hpp"
#include "cli/scenario_options.hpp"
#include "engine/estimate.hpp"

namespace spray::cli {
namespace {

// Returns the progress callback that draws on `bar`.
auto make_progress_handler(const engine::Model& model, ProgressBar& bar) {
  const std::uint32_t step_count = model.scenario.job.step_count;
  const double packet_count = step_count * model.environment.plan.compute_total_load().packet_count;
  return [&bar, step_count, packet_count](const engine::Progress& progress) {
    if (bar.is_due()) {
      const std::chrono::duration<double, std::milli> time = progress.time;
      bar.draw_line(static_cast<double>(progress.packets.delivered_data) / (packet_count + 1),
                    fmt::format("step {}/{}, {:.3f} ms simulated", progress.step + 1, step_count,
                                time.count()));
    }
  };
}

ExitStatus print_results(const std::string& result_table, std::uint64_t failed_write_count) {
  fmt::print("{}", result_table);
  return failed_write_count == 0 ? ExitStatus::kSuccess : ExitStatus::kWriteFailed;
}

class RunCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return cluster_options_.declare_options(scenario_options_.declare_options(
        {{"--output", &output_directory_, "DIR", "Directory for the results", true},
         {"--overwrite", &overwrites_, "", "Replace an earlier run's results in that directory"}}));
  }

  ExitStatus execute() override {
    const auto start_time = std::chrono::steady_clock::now();
    const engine::Model model(scenario_options_.load_scenario());
    if (cluster_options_.uses_workers()) {
      const cluster::CoordinatorResult result = run_on_workers(model);
      return print_results(result.result_table, result.failed_write_count);
    }
    const std::uint32_t thread_count = scenario_options_.get_thread_count();
    check_memory_size(scenario_options_.path, engine::estimate_memory_size(model, thread_count));
    const report::OutputWriter writer = [&] {
      ProgressBar bar;
      return run_locally(model, {output_directory_, overwrites_, thread_count, start_time,
                                 &install_interrupt_handler(), make_progress_handler(model, bar)});
    }();
    return print_results(writer.format_result_table(), writer.get_failed_write_count());
  }

 private:
  [[nodiscard]] cluster::CoordinatorResult run_on_workers(const engine::Model& model) const {
    cluster::CoordinatorOptions options =
        cluster_options_.make_coordinator_options(scenario_options_.thread_count, overwrites_);
    if (options.local_worker_count == options.expected_worker_count) {
      check_memory_size(scenario_options_.path, engine::estimate_memory_size(model, 1));
    }
    ProgressBar bar;
    options.output_directory = output_directory_;
    options.handle_progress = make_progress_handler(model, bar);
    options.interrupt_flag = &install_interrupt_handler();
    return cluster::run_coordinator(model, options);
  }

  ScenarioOptions scenario_options_;
  ClusterOptions cluster_options_;
  std::filesystem::path output_directory_;
  bool overwrites_ = false;
};

const CommandRegistration<RunCommand> kRunRegistration{
    {.name = "run",
     .summary = "Simulate a scenario and write its results",
     .examples =
         "spray run step.toml --output results\n"
         "spray run step.toml --output small --seed 2 --set fabric.hosts=64\n"
         "spray run meridian.toml --output results --listen 0.0.0.0:7000 --expect-workers 512"}};

}  // namespace
}  // namespace spray::cli
