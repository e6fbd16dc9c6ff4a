#include "cli/local_run.hpp"

#include <fmt/core.h>

#include <exception>
#include <vector>

#include "base/error.hpp"
#include "base/machine.hpp"
#include "report/derived_metrics.hpp"
#include "store/run_store.hpp"

namespace spray::cli {

void check_memory_size(const std::filesystem::path& scenario_path, std::uint64_t required_size,
                       std::uint32_t process_count) {
  const std::uint64_t available_size =
      process_count * std::min(get_address_space_limit(), get_shared_memory_size() / process_count);
  if (required_size > available_size) {
    throw InputError(fmt::format(
        "{}: the run needs about {} of memory, but {} is available; reduce fabric.hosts or the "
        "traffic, or use several machines (spray run --listen)",
        scenario_path.string(), report::format_byte_count(static_cast<double>(required_size)),
        report::format_byte_count(static_cast<double>(available_size))));
  }
}

report::OutputWriter run_locally(const engine::Model& model, const LocalRunOptions& options) {
  store::RunStore run(model.scenario, options.output_directory,
                      {.mode = options.open_mode, .is_sweep_run = options.is_sweep_run});
  if (run.get_earlier_failure_count()) {
    throw RunError("another command has finished the run meanwhile; continue with --resume");
  }
  run.prepare_files();
  report::OutputWriter writer(model.scenario, run.get_directory(), options.thread_count,
                              &model.environment.plan);
  const auto write_summary = [&](report::RunStatus status) {
    const std::chrono::duration<double> elapsed =
        std::chrono::steady_clock::now() - options.start_time;
    writer.write_summary(status, {.wall_seconds = elapsed.count()}, options.control);
  };
  // The output of the last step waits until the simulation has released its memory.
  std::vector<metrics::ResultChunk> final_chunks;
  const auto add_chunk = [&](metrics::ResultChunk chunk) {
    if (chunk.step + 1 == model.scenario.job.step_count) {
      final_chunks.push_back(std::move(chunk));
    } else {
      writer.add_chunk(std::move(chunk));
    }
  };
  engine::RunOutcome outcome{};
  try {
    outcome = engine::run_simulation(model, {.thread_count = options.thread_count,
                                             .handle_result = add_chunk,
                                             .handle_progress = options.handle_progress,
                                             .interrupt_flag = options.interrupt_flag});
    for (metrics::ResultChunk& chunk : final_chunks) {
      writer.add_chunk(std::move(chunk));
    }
  } catch (const std::exception&) {
    write_summary(report::RunStatus::kFailed);
    throw;
  }
  if (outcome == engine::RunOutcome::kInterrupted) {
    write_summary(report::RunStatus::kInterrupted);
    throw RunError(fmt::format("interrupted; the results of {} of {} steps are saved",
                               writer.get_finished_step_count(), model.scenario.job.step_count));
  }
  run.finalize_faults();
  write_summary(report::RunStatus::kFinished);
  return writer;
}

}  // namespace spray::cli
