#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>

#include "scenario/aicb/workload_file.hpp"

// The order in which the stages of a pipeline run a workload's rows. Every stage runs every row.
namespace spray::aicb {

// The rows of one microbatch in one virtual stage. Its result goes to the next stage.
struct PipelineTask {
  std::span<const Layer> layers;
  std::size_t index;  // Among the tasks, in the file's order.
  bool wraps;         // The last stage's result goes to the first, for the next virtual stage.
};

// The tasks of the first stage in one pass, by time slot. Each later stage is one slot behind.
using PipelinePass = std::map<std::uint64_t, PipelineTask>;

struct PipelineSchedule {
  // Outside the pipeline: the rows before the first microbatch, and those after the last.
  std::span<const Layer> leading_layers;
  std::span<const Layer> trailing_layers;
  PipelinePass forward;
  PipelinePass backward;  // Its first stage is the forward pass's last.
};

// Schedules the rows of `workload` with indices [`begin`, `end`) on `stage_count` stages. With one
// stage, all are `leading_layers`. Throws InputError.
PipelineSchedule schedule_pipeline(const Workload& workload, std::size_t begin, std::size_t end,
                                   std::uint32_t stage_count);

}  // namespace spray::aicb
