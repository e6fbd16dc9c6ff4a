#include "scenario/aicb/group_layout.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace spray::aicb {
namespace {

struct RankLayout {
  std::uint32_t size;
  std::uint32_t stride;
};

RankLayout compute_rank_layout(const Workload& workload, Parallelism parallelism) {
  const std::uint32_t tensor = workload.tensor_degree;
  const std::uint32_t expert = workload.expert_degree;
  const std::uint32_t data = workload.gpu_count / tensor / workload.pipeline_degree;
  const std::array<RankLayout, 5> layouts{{{tensor, 1},
                                           {data, tensor},
                                           {expert, tensor},
                                           {data / expert, tensor * expert},
                                           {workload.pipeline_degree, tensor * data}}};
  return layouts.at(static_cast<std::size_t>(parallelism));
}

}  // namespace

std::string_view get_parallelism_name(Parallelism parallelism) {
  constexpr std::array kNames{"tensor-parallel", "data-parallel", "expert-parallel",
                              "expert-data-parallel", "pipeline-parallel"};
  return kNames.at(static_cast<std::size_t>(parallelism));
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

GroupLayout compute_group_layout(const Workload& workload, Parallelism parallelism,
                                 std::uint32_t gpus_per_host, std::size_t line_number) {
  const auto [size, stride] = compute_rank_layout(workload, parallelism);
  if (size == 1 || gpus_per_host % (size * stride) == 0) {
    return {size, 1, 1};
  }
  if (size * stride % gpus_per_host != 0 ||
      std::max(stride, gpus_per_host) % std::min(stride, gpus_per_host) != 0) {
    workload.throw_error(
        line_number, fmt::format("{} groups of {} GPUs, {} ranks apart, do not divide evenly over "
                                 "hosts of {} GPUs; set --gpus-per-host",
                                 get_parallelism_name(parallelism), size, stride, gpus_per_host));
  }
  const std::uint32_t local_size = std::max(1U, gpus_per_host / stride);
  return {local_size, size / local_size, std::max(1U, stride / gpus_per_host)};
}

}  // namespace spray::aicb
