#include "scenario/aicb/pipeline_schedule.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "scenario/limits.hpp"

namespace spray::aicb {
namespace {

// AICB writes 0 or 1 ns for a phase that does not exist.
bool is_empty(const Phase& phase) {
  return phase.operation == Operation::kNone && phase.compute_time <= std::chrono::nanoseconds{1};
}

// Gives each of `tasks` the first free slot in which its microbatch has left the last stage.
PipelinePass assign_slots(const std::vector<PipelineTask>& tasks, std::uint32_t virtual_stage_count,
                          std::uint32_t stage_count) {
  PipelinePass pass;
  std::map<std::size_t, std::uint64_t> latest_slots;  // By microbatch.
  for (const PipelineTask& task : tasks) {
    std::uint64_t slot = pass.empty() ? 0 : pass.rbegin()->first + 1;
    const auto [latest, is_first] = latest_slots.try_emplace(task.index / virtual_stage_count);
    if (!is_first) {
      pass.at(latest->second).wraps = true;
      slot = std::max(slot, latest->second + stage_count);
    }
    latest->second = slot;
    pass.emplace(slot, task);
  }
  return pass;
}

}  // namespace

PipelineSchedule schedule_pipeline(const Workload& workload, std::size_t begin, std::size_t end,
                                   std::uint32_t stage_count) {
  const std::span<const Layer> layers = workload.layers;
  const auto select_layers = [&](std::size_t first, std::size_t last) {
    first = std::clamp(first, begin, end);
    return layers.subspan(first, std::clamp(last, first, end) - first);
  };
  PipelineSchedule schedule;
  if (stage_count == 1) {
    schedule.leading_layers = select_layers(begin, end);
    return schedule;
  }
  const std::uint32_t virtual_stage_count = workload.virtual_stage_count;
  const std::uint64_t task_count = std::uint64_t{virtual_stage_count} * workload.microbatch_count;
  if (task_count > kMaxRepeatCount) {
    workload.throw_error(
        workload.header_line_number,
        fmt::format("vpp x ga is {}, above the limit of {}", task_count, kMaxRepeatCount));
  }

  // The file marks neither microbatches nor virtual stages. The rows that synchronize gradients
  // come first and have no forward phase; the optimizer's come last and have no backward phase.
  std::size_t body_begin = 0;
  std::size_t body_end = layers.size();
  while (body_end - body_begin > task_count && is_empty(layers[body_begin].forward)) {
    ++body_begin;
  }
  while (body_end - body_begin > task_count && is_empty(layers[body_end - 1].input_gradient) &&
         is_empty(layers[body_end - 1].weight_gradient)) {
    --body_end;
  }
  schedule.leading_layers = select_layers(0, body_begin);
  schedule.trailing_layers = select_layers(body_end, layers.size());

  std::vector<PipelineTask> tasks;
  for (std::size_t virtual_stage = 0; virtual_stage < virtual_stage_count; ++virtual_stage) {
    for (std::size_t index = virtual_stage; index < task_count; index += virtual_stage_count) {
      const std::size_t first = body_begin + index * (body_end - body_begin) / task_count;
      const std::size_t last = body_begin + (index + 1) * (body_end - body_begin) / task_count;
      if (first < end && std::max(last, first + 1) > begin) {
        tasks.push_back({select_layers(first, last), index, /*wraps=*/false});
      }
    }
  }
  schedule.forward = assign_slots(tasks, virtual_stage_count, stage_count);
  std::ranges::reverse(tasks);
  schedule.backward = assign_slots(tasks, virtual_stage_count, stage_count);
  return schedule;
}

}  // namespace spray::aicb
