#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "scenario/aicb/workload_file.hpp"
#include "scenario/graph/graph.hpp"
#include "scenario/quantity.hpp"

namespace spray::aicb {

struct ImportOptions {
  std::optional<std::uint32_t> gpu_count;
  IntegerRange rows{0, UINT64_MAX};  // The Layer::row_number values to convert.
};

struct ImportResult {
  graph::Graph graph;       // GPU r is rank r.
  std::string description;  // The rows and the degrees, for people.
  std::vector<std::string> warnings;
};

// Converts one training iteration of `workload` to a validated graph. Throws InputError.
ImportResult convert_workload(Workload workload, const ImportOptions& options);

}  // namespace spray::aicb
