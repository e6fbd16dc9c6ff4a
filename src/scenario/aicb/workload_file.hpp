#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.hpp"

// The workload files that AICB generates for SimAI. docs/workloads.md describes the format.
namespace spray::aicb {

inline constexpr std::size_t kMaxWorkloadFileSize = std::size_t{64} << 20;

enum class Operation : std::uint8_t {
  kNone,
  kAllReduce,
  kAllGather,
  kReduceScatter,
  kAllToAll,
  kBroadcast
};
enum class Parallelism : std::uint8_t { kTensor, kData, kExpert, kExpertData, kPipeline };

// A computation and the collective after it.
struct Phase {
  Picoseconds compute_time{0};
  Operation operation = Operation::kNone;
  Parallelism parallelism = Parallelism::kTensor;
  std::uint64_t size = 0;  // Of each GPU's whole buffer.

  bool operator==(const Phase&) const = default;
};

struct Layer {
  std::string name;
  std::size_t row_number = 0;  // Among the layer rows, from 1.
  std::size_t line_number = 0;
  Phase forward;
  Phase input_gradient;
  Phase weight_gradient;
  Picoseconds update_time{0};  // After each of its collectives.
};

struct Workload {
  std::string path;
  std::size_t header_line_number = 0;
  std::uint32_t tensor_degree = 0;
  std::uint32_t expert_degree = 1;
  std::uint32_t pipeline_degree = 1;
  std::uint32_t virtual_stage_count = 1;
  std::uint32_t microbatch_count = 1;
  std::uint32_t gpu_count = 0;  // 0 if the file has none.
  std::uint64_t pipeline_transfer_size = 0;
  std::vector<Layer> layers;

  // Throws an InputError that names the line.
  [[noreturn]] void throw_error(std::size_t line_number, std::string_view problem) const;
};

// `text` is from read_text_file, and `path` names it in errors. Throws InputError.
Workload parse_workload(std::string_view text, const std::string& path);

}  // namespace spray::aicb
