#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "scenario/aicb/workload_file.hpp"

namespace spray::aicb {

// Where the GPUs of each group of one parallelism are. GPU r is NIC r.
struct GroupLayout {
  std::uint32_t gpus_per_host;  // Of one group.
  std::uint32_t host_count;
  std::uint32_t host_stride;
};

// Such as "tensor-parallel".
std::string_view get_parallelism_name(Parallelism parallelism);

// Throws InputError unless the degrees of `workload` divide its GPUs.
void check_degrees(const Workload& workload);

// Ranks are ordered by tensor, expert, data and pipeline parallelism, the first being adjacent.
// Throws an InputError for `line_number` if the hosts have unequal shares of a group.
GroupLayout compute_group_layout(const Workload& workload, Parallelism parallelism,
                                 std::uint32_t gpus_per_host, std::size_t line_number);

}  // namespace spray::aicb
