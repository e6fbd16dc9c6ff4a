#include "scenario/aicb/pipeline_schedule.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "scenario/aicb/pipeline_rows.hpp"
#include "scenario/limits.hpp"

namespace spray::aicb {

PipelineSchedule::PipelineSchedule(const Workload& workload, std::size_t begin, std::size_t end)
    : workload_(&workload),
      begin_(begin),
      end_(end),
      body_begin_(workload.layers.size()),
      body_end_(workload.layers.size()) {
  if (workload.pipeline_degree == 1) {
    return;
  }
  const std::uint64_t chunk_count =
      std::uint64_t{workload.virtual_stage_count} * workload.microbatch_count;
  if (chunk_count > kMaxRepeatCount) {
    workload.throw_error(
        workload.header_line_number,
        fmt::format("vpp x ga is {}, above the limit of {}", chunk_count, kMaxRepeatCount));
  }
  const std::span<const Layer> body = find_pipeline_rows(workload.layers, chunk_count);
  body_begin_ = body.data() - workload.layers.data();
  body_end_ = body_begin_ + body.size();
  order_chunks();
}

std::vector<std::string> PipelineSchedule::list_warnings() const {
  if ((body_end_ - body_begin_) % workload_->microbatch_count == 0) {
    return {};
  }
  return {fmt::format(
      "the pipeline has rows {}-{}, which do not divide into ga = {} equal microbatches",
      body_begin_ + 1, body_end_, workload_->microbatch_count)};
}

// A batch of as many microbatches as there are stages passes each virtual stage before the next
// batch starts. The last batch takes the remainder too, since a smaller one would deadlock.
void PipelineSchedule::order_chunks() {
  const std::uint32_t stage_count = workload_->pipeline_degree;
  const std::uint32_t microbatch_count = workload_->microbatch_count;
  for (std::uint32_t first = 0; first < microbatch_count; first += max_batch_size_) {
    max_batch_size_ =
        microbatch_count - first < 2 * stage_count ? microbatch_count - first : stage_count;
    for (std::uint32_t virtual_stage = 0; virtual_stage < workload_->virtual_stage_count;
         ++virtual_stage) {
      for (std::uint32_t microbatch = first; microbatch < first + max_batch_size_; ++microbatch) {
        forward_order_.push_back(microbatch * workload_->virtual_stage_count + virtual_stage);
      }
    }
  }
}

std::span<const Layer> PipelineSchedule::select_layers(std::size_t first, std::size_t last) const {
  first = std::clamp(first, begin_, end_);
  return std::span(workload_->layers).subspan(first, std::clamp(last, first, end_) - first);
}

std::size_t PipelineSchedule::get_first_row(std::size_t chunk) const {
  return body_begin_ + chunk * (body_end_ - body_begin_) / forward_order_.size();
}

bool PipelineSchedule::is_selected(std::size_t chunk) const {
  const std::size_t first = get_first_row(chunk);
  return first < end_ && std::max(get_first_row(chunk + 1), first + 1) > begin_;
}

PipelineTask PipelineSchedule::make_task(std::size_t chunk, std::uint32_t stage,
                                         bool is_backward) const {
  const std::uint32_t virtual_stage_count = workload_->virtual_stage_count;
  // In the direction of the forward pass.
  const bool has_previous =
      stage != 0 || (chunk % virtual_stage_count != 0 && is_selected(chunk - 1));
  const bool has_next = stage + 1 != workload_->pipeline_degree ||
                        ((chunk + 1) % virtual_stage_count != 0 && is_selected(chunk + 1));
  return {.layers = select_layers(get_first_row(chunk), get_first_row(chunk + 1)),
          .is_backward = is_backward,
          .has_input = is_backward ? has_next : has_previous,
          .has_output = is_backward ? has_previous : has_next};
}

std::vector<PipelineTask> PipelineSchedule::list_tasks(std::uint32_t stage) const {
  const std::size_t virtual_stage_count = workload_->virtual_stage_count;
  const std::size_t later_stage_count = workload_->pipeline_degree - 1 - stage;
  // The forward tasks that a stage runs before it alternates.
  const std::size_t warmup_count =
      std::min(forward_order_.size(),
               virtual_stage_count == 1
                   ? later_stage_count
                   : 2 * later_stage_count + (virtual_stage_count - 1) * max_batch_size_);
  const std::span<const Layer> leading_layers = select_layers(0, body_begin_);
  const std::span<const Layer> trailing_layers = select_layers(body_end_, workload_->layers.size());

  std::vector<PipelineTask> tasks{{leading_layers, false, false, false}};
  const auto add_task = [&](std::size_t chunk, bool is_backward) {
    if (is_selected(chunk)) {
      tasks.push_back(make_task(chunk, stage, is_backward));
    }
  };
  for (std::size_t index = 0; index < forward_order_.size() + warmup_count; ++index) {
    if (index < forward_order_.size()) {
      add_task(forward_order_[index], /*is_backward=*/false);
    }
    if (index >= warmup_count) {
      // The same microbatch, with the virtual stages in reverse.
      const std::size_t chunk = forward_order_[index - warmup_count];
      add_task(chunk + virtual_stage_count - 1 - 2 * (chunk % virtual_stage_count),
               /*is_backward=*/true);
    }
  }
  tasks.insert(tasks.end(), {{trailing_layers, false, false, false},
                             {trailing_layers, true, false, false},
                             {leading_layers, true, false, false}});
  return tasks;
}

}  // namespace spray::aicb
