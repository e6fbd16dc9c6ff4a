#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "scenario/aicb/workload_file.hpp"
#include "scenario/quantity.hpp"

namespace spray::aicb {

struct ImportOptions {
  std::optional<std::uint32_t> gpu_count;
  std::uint32_t gpus_per_host = 8;
  // Of each GPU, in bits per second. Unset: traffic inside a host takes no time.
  std::optional<std::uint64_t> intra_host_rate;
  IntegerRange rows{0, UINT64_MAX};  // The Layer::row_number values to convert.
};

struct ImportResult {
  std::string scenario_text;
  std::uint32_t gpu_count = 0;
  std::uint32_t host_count = 0;
  std::size_t block_count = 0;
  std::size_t intra_host_count = 0;  // Collectives that stay inside a host.
};

// Converts one training iteration of `workload` to a scenario. Throws InputError.
ImportResult convert_workload(Workload workload, const ImportOptions& options);

}  // namespace spray::aicb
