#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "scenario/aicb/workload_file.hpp"

namespace spray::aicb {

// One pass over the rows of one microbatch in one virtual stage.
struct PipelineTask {
  std::span<const Layer> layers;
  bool is_backward;
  bool has_input;   // From the previous stage of its pass.
  bool has_output;  // To the next.
};

// The order in which the stages of a pipeline run a workload's rows: Megatron's 1F1B schedule,
// which is interleaved if there are virtual stages. Every stage runs every row.
class PipelineSchedule {
 public:
  // Of the rows of `workload` with indexes [`begin`, `end`). Throws InputError.
  PipelineSchedule(const Workload& workload, std::size_t begin, std::size_t end);

  [[nodiscard]] std::vector<PipelineTask> list_tasks(std::uint32_t stage) const;
  [[nodiscard]] std::vector<std::string> list_warnings() const;

 private:
  // Those of the rows [`first`, `last`) that are selected.
  [[nodiscard]] std::span<const Layer> select_layers(std::size_t first, std::size_t last) const;
  // A chunk is one microbatch in one virtual stage. They are numbered in the file's order.
  [[nodiscard]] std::size_t get_first_row(std::size_t chunk) const;
  [[nodiscard]] bool is_selected(std::size_t chunk) const;
  [[nodiscard]] PipelineTask make_task(std::size_t chunk, std::uint32_t stage,
                                       bool is_backward) const;
  void order_chunks();

  const Workload* workload_;
  std::size_t begin_;
  std::size_t end_;
  // The rows inside the pipeline.
  std::size_t body_begin_;
  std::size_t body_end_;
  std::vector<std::uint32_t> forward_order_;  // Of the chunks, on every stage.
  std::uint32_t max_batch_size_ = 0;  // The microbatches that pass a virtual stage in a row.
};

}  // namespace spray::aicb
