#pragma once

#include <cstddef>
#include <span>

#include "scenario/aicb/workload_file.hpp"

namespace spray::aicb {

// The rows of the microbatches, which the file does not mark. Those before them synchronize the
// gradients, and those after them belong to the optimizer. The result has at least `min_count`
// rows, or all of `layers`.
std::span<const Layer> find_pipeline_rows(std::span<const Layer> layers, std::size_t min_count);

}  // namespace spray::aicb
