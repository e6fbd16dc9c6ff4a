#include "cli/local_run.hpp"

#include <fmt/core.h>

#include <array>
#include <cerrno>
#include <fstream>
#include <system_error>

#include "base/error.hpp"
#include "base/machine.hpp"
#include "scenario/writer.hpp"

namespace spray::cli {
namespace {

// --overwrite replaces an earlier run's files, but never a file that the user wrote, such as a list
// file named writes.csv. The resolved scenario marks a directory as a run's.
void check_file_ownership(const std::filesystem::path& output_directory,
                          const std::vector<ScenarioFile>& files) {
  std::ifstream scenario_file(output_directory / files.front().name);
  std::string first_line;
  if (std::getline(scenario_file, first_line) && first_line + '\n' == kResolvedScenarioHeading) {
    return;
  }
  std::vector<std::string> names(report::kOutputFileNames.begin(), report::kOutputFileNames.end());
  for (const ScenarioFile& file : files) {
    names.push_back(file.name);
  }
  for (const std::string& name : names) {
    if (std::error_code error; std::filesystem::exists(output_directory / name, error)) {
      throw InputError(fmt::format("{} exists and is not a run's output; choose another --output",
                                   (output_directory / name).string()));
    }
  }
}

}  // namespace

std::string format_byte_count(double byte_count) {
  constexpr std::array kUnits{"KiB", "MiB", "GiB", "TiB", "PiB"};
  std::size_t unit_index = 0;
  for (byte_count /= 1024; byte_count >= 1024 && unit_index + 1 < kUnits.size(); ++unit_index) {
    byte_count /= 1024;
  }
  return fmt::format("{:.1f} {}", byte_count, kUnits.at(unit_index));
}

void check_memory_size(const std::filesystem::path& scenario_path, std::uint64_t required_size) {
  const std::uint64_t available_size = get_available_memory_size();
  if (required_size > available_size) {
    throw InputError(fmt::format(
        "{}: the run needs about {} of memory, but {} is available; reduce fabric.hosts or the "
        "traffic, or use several machines (spray run --listen)",
        scenario_path.string(), format_byte_count(static_cast<double>(required_size)),
        format_byte_count(static_cast<double>(available_size))));
  }
}

report::OutputWriter open_output(const Scenario& scenario,
                                 const std::filesystem::path& output_directory,
                                 report::OpenMode mode) {
  const std::vector<ScenarioFile> files = format_scenario_files(scenario);
  check_file_ownership(output_directory, files);
  report::OutputWriter writer(scenario, output_directory, mode);
  save_scenario_files(files, output_directory);
  return writer;
}

void run_locally(const engine::Model& model, report::OutputWriter& writer,
                 const LocalRunOptions& options) {
  const auto write_summary = [&](report::RunStatus status) {
    const std::chrono::duration<double> elapsed =
        std::chrono::steady_clock::now() - options.start_time;
    writer.write_summary(status, {.wall_seconds = elapsed.count()});
  };
  engine::RunOutcome outcome{};
  try {
    outcome = engine::run_simulation(
        model,
        {.thread_count = options.thread_count,
         .handle_result = [&](metrics::ResultChunk chunk) { writer.add_chunk(std::move(chunk)); },
         .handle_progress = options.handle_progress,
         .interrupt_flag = options.interrupt_flag});
  } catch (const std::exception&) {
    write_summary(report::RunStatus::kFailed);
    throw;
  }
  if (outcome == engine::RunOutcome::kInterrupted) {
    write_summary(report::RunStatus::kInterrupted);
    throw RunError(fmt::format("interrupted; the results of {} of {} steps are saved",
                               writer.get_finished_step_count(), model.scenario.job.step_count));
  }
  write_summary(report::RunStatus::kFinished);
}

}  // namespace spray::cli
