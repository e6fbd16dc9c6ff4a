#include "scenario/aicb/group_layout.hpp"

#include <fmt/core.h>

#include <array>

namespace spray::aicb {

GroupLayout compute_group_layout(const Workload& workload, Parallelism parallelism) {
  const std::uint32_t tensor = workload.tensor_degree;
  const std::uint32_t expert = workload.expert_degree;
  const std::uint32_t data = workload.gpu_count / tensor / workload.pipeline_degree;
  const std::array<GroupLayout, 5> layouts{{{tensor, 1},
                                            {data, tensor},
                                            {expert, tensor},
                                            {data / expert, tensor * expert},
                                            {workload.pipeline_degree, tensor * data}}};
  return layouts.at(static_cast<std::size_t>(parallelism));
}

void check_degrees(const Workload& workload) {
  const std::uint64_t model_gpu_count =
      std::uint64_t{workload.tensor_degree} * workload.pipeline_degree;
  if (workload.gpu_count % model_gpu_count != 0 ||
      workload.gpu_count / model_gpu_count % workload.expert_degree != 0) {
    workload.throw_error(
        workload.header_line_number,
        fmt::format(
            "{} GPUs are not a multiple of model_parallel_NPU_group x ep x pp = {} x {} x {}",
            workload.gpu_count, workload.tensor_degree, workload.expert_degree,
            workload.pipeline_degree));
  }
}

}  // namespace spray::aicb
