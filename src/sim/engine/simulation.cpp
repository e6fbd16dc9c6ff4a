#include "sim/engine/simulation.hpp"

#include <fmt/format.h>

#include <numeric>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "base/machine.hpp"
#include "base/memory_guard.hpp"
#include "base/timing_trace.hpp"
#include "sim/engine/partition.hpp"
#include "sim/engine/step_controller.hpp"

namespace spray::engine {
namespace {

RoundStatus run_timed_round(Partition& partition, const RoundCommand& command) {
  TimingSpan span("local_round");
  span.set_values({static_cast<std::uint64_t>(command.kind)});
  return partition.run_round(command);
}

}  // namespace

RunOutcome run_simulation(const Model& model, const RunOptions& options) {
  std::vector<std::uint32_t> leaves(model.topology.get_leaf_count());
  std::iota(leaves.begin(), leaves.end(), 0);
  Partition partition(model, leaves, options.thread_count);
  StepController controller(model.scenario);
  controller.set_min_step_start(model.scenario.job.step_count, options.min_end_time);
  // The admission has just checked, and a short run needs no more.
  auto memory_check_time = std::chrono::steady_clock::now() + std::chrono::milliseconds{10};
  for (RoundCommand command = controller.plan_round(); command.kind != RoundKind::kFinished;
       command = controller.plan_round()) {
    if (command.kind == RoundKind::kStuck) {
      throw RunError(
          format_stuck_message(command, partition.describe_open_writes(kMaxStuckWriteCount)));
    }
    if (options.interrupt_flag != nullptr && *options.interrupt_flag) {
      return RunOutcome::kInterrupted;
    }
    if (const auto now = std::chrono::steady_clock::now(); now >= memory_check_time) {
      memory_check_time =
          now + check_memory_reserve(get_available_memory_size(/*counts_swap=*/true));
    }
    if (command.kind == RoundKind::kEndStep && command.step + 1 == model.scenario.job.step_count) {
      // The step's rows are too large for the gaps that the growth of the buffers has left.
      release_free_memory();
    }
    const RoundStatus status = run_timed_round(partition, command);
    controller.handle_status(status);
    for (metrics::ResultChunk& chunk : partition.take_results()) {
      options.handle_result(std::move(chunk));
    }
    if (options.handle_progress) {
      options.handle_progress({.step = command.step,
                               .time = controller.get_time(),
                               .open_write_count = status.open_count,
                               .packets = status.packets});
    }
  }
  return RunOutcome::kFinished;
}

std::string format_stuck_message(const RoundCommand& command,
                                 std::span<const std::string> open_writes) {
  return fmt::format("step {} cannot progress after {} ns; its open writes include:\n  {}",
                     command.step,
                     std::chrono::duration_cast<std::chrono::nanoseconds>(command.time).count(),
                     fmt::join(open_writes, "\n  "));
}

}  // namespace spray::engine
