#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "report/output_writer.hpp"
#include "sim/engine/simulation.hpp"

// The steps that `run`, `check` and `sweep` share.
namespace spray::cli {

// Throws InputError if `required_size` bytes are more than this machine has available for
// `process_count` processes.
void check_memory_size(const std::filesystem::path& scenario_path, std::uint64_t required_size,
                       std::uint32_t process_count = 1);

struct LocalRunOptions {
  AnchoredPath output_directory;
  store::OpenMode open_mode;  // A resume recomputes the run, which must be unfinished.
  std::uint32_t thread_count;
  std::chrono::steady_clock::time_point start_time;  // run.wall_seconds counts from here.
  const std::atomic<bool>* interrupt_flag;
  std::function<void(const engine::Progress&)> handle_progress{};
  const report::ControlResults* control = nullptr;
  bool is_sweep_run = false;
};

// Simulates `model` in this process. Throws InputError if the output directory is refused. Writes
// the finished steps' summary however the run ends, then throws if it was interrupted or failed.
report::OutputWriter run_locally(const engine::Model& model, const LocalRunOptions& options);

}  // namespace spray::cli
