#pragma once

#include <cstdint>

#include "scenario/aicb/workload_file.hpp"

namespace spray::aicb {

// The groups of one parallelism: `size` ranks each, `stride` apart.
struct GroupLayout {
  std::uint32_t size;
  std::uint32_t stride;

  // The lowest rank of the group of `rank`.
  [[nodiscard]] std::uint32_t get_first_rank(std::uint32_t rank) const {
    return rank - rank / stride % size * stride;
  }
};

// Throws InputError unless the degrees of `workload` divide its GPUs.
void check_degrees(const Workload& workload);

// Ranks are ordered by tensor, expert, data and pipeline parallelism, the first being adjacent.
GroupLayout compute_group_layout(const Workload& workload, Parallelism parallelism);

}  // namespace spray::aicb
