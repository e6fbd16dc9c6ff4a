#pragma once

#include <cstdint>

#include "sim/engine/model.hpp"

namespace spray::sweep {

// What each run of one combination is expected to need.
struct RunShape {
  std::uint64_t leaf_memory_size = 0;     // Of all leaves.
  std::uint64_t process_memory_size = 0;  // On each worker, as is the next for each thread.
  std::uint64_t thread_memory_size = 0;
  std::uint32_t leaf_count = 1;
  std::uint32_t nic_count = 1;
  std::uint32_t step_count = 1;
  double packet_count = 1.0;      // Data packets of all steps; positive.
  std::uint64_t output_size = 0;  // Of its directory.
};

RunShape estimate_run_shape(const engine::Model& model);

}  // namespace spray::sweep
