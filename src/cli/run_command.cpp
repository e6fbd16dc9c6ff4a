#include <fmt/core.h>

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

class RunCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return scenario_options_.declare_options(
        {{"--output", &output_directory_, "DIR", "Directory for the results", true},
         {"--overwrite", &overwrites_, "", "Replace an earlier run's results in that directory"}});
  }

  ExitStatus execute() override {
    const auto start_time = std::chrono::steady_clock::now();
    const engine::Model model(scenario_options_.load_scenario());
    const std::uint32_t thread_count = scenario_options_.get_thread_count();
    check_memory_size(scenario_options_.path, engine::estimate_memory_size(model, thread_count));
    const std::atomic<bool>& interrupt_flag = install_interrupt_handler();
    report::OutputWriter writer =
        open_output(model.scenario, output_directory_,
                    overwrites_ ? report::OpenMode::kOverwrite : report::OpenMode::kCreate);
    {
      ProgressBar bar;
      run_locally(model, writer,
                  {thread_count, start_time, &interrupt_flag, make_progress_handler(model, bar)});
    }
    fmt::print("{}", writer.format_result_table());
    return writer.get_failed_write_count() == 0 ? ExitStatus::kSuccess : ExitStatus::kWriteFailed;
  }

 private:
  ScenarioOptions scenario_options_;
  std::filesystem::path output_directory_;
  bool overwrites_ = false;
};

const CommandRegistration<RunCommand> kRegistration{
    {.name = "run",
     .summary = "Simulate a scenario and write its results",
     .examples = "spray run step.toml --output results\n"
                 "spray run step.toml --output small --seed 2 --set fabric.hosts=64"}};

}  // namespace
}  // namespace spray::cli
