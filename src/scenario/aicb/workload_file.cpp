#include "scenario/aicb/workload_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>

#include "base/error.hpp"
#include "scenario/limits.hpp"
#include "scenario/names.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray::aicb {
namespace {

constexpr std::size_t kMaxLineSize = 4096;
constexpr std::size_t kLayerFieldCount = 12;
constexpr auto kPolicyNames = make_names("hybrid_transformer_fwd_in_bckwd", "hybrid_transformer");
constexpr auto kOperationNames =
    make_names("none", "allreduce", "allgather", "reducescatter", "alltoall", "broadcast");

class WorkloadParser {
 public:
  WorkloadParser(std::string_view text, const std::string& path) : text_(text) {
    workload_.path = path;
  }

  Workload parse_file() && {
    find_header();
    parse_header();
    if (!read_line() || fields_.size() != 1) {
      throw_error("expected the number of layer rows on the line after the header");
    }
    const std::size_t count_line_number = line_number_;
    const std::uint64_t layer_count = parse_integer(0, "the number of layer rows", 1, UINT32_MAX);
    while (read_line()) {
      workload_.layers.push_back(parse_layer());
    }
    if (workload_.layers.size() != layer_count) {
      workload_.throw_error(count_line_number,
                            fmt::format("announces {} layer rows, but the file has {}", layer_count,
                                        workload_.layers.size()));
    }
    return std::move(workload_);
  }

 private:
  [[noreturn]] void throw_error(std::string_view problem) const {
    workload_.throw_error(line_number_, problem);
  }

  // Reads the fields of the next line that has any and is not a comment.
  bool read_line() {
    while (!text_.empty()) {
      const std::string_view line = pop_line(text_);
      ++line_number_;
      if (line.size() > kMaxLineSize) {
        throw_error(fmt::format("the line is above the limit of {} bytes", kMaxLineSize));
      }
      fields_ = split_tokens(line, " \t,;\"");
      if (!fields_.empty() && !fields_.front().starts_with('#')) {
        return true;
      }
    }
    return false;
  }

  [[nodiscard]] std::uint64_t parse_integer(std::size_t index, std::string_view meaning,
                                            std::uint64_t min, std::uint64_t max) const {
    const std::string_view field = index < fields_.size() ? fields_[index] : "";
    if (is_ambiguous_integer(field)) {
      throw_error(
          fmt::format("{} is {}, whose period may be a decimal mark or a thousands separator; "
                      "write it without one",
                      meaning, quote_text(field)));
    }
    const std::optional<std::uint64_t> value = parse_decimal(field);
    if (!value || *value < min || *value > max) {
      throw_error(fmt::format("{} is {}; expected an integer from {} to {}", meaning,
                              quote_text(field), min, max));
    }
    return *value;
  }

  [[nodiscard]] Picoseconds parse_time(std::size_t index, std::string_view meaning) const {
    using std::chrono::nanoseconds;
    return nanoseconds{
        parse_integer(index, fmt::format("{} in ns", meaning), 0, kMaxDelay / nanoseconds{1})};
  }

  // Skips any title lines.
  void find_header() {
    std::size_t first_line_number = 0;
    std::string_view first_field;
    while (read_line()) {
      if (std::ranges::count(kPolicyNames, convert_to_lowercase(fields_.front())) != 0) {
        workload_.header_line_number = line_number_;
        return;
      }
      if (first_line_number == 0) {
        first_line_number = line_number_;
        first_field = fields_.front();
      }
    }
    workload_.throw_error(
        std::max<std::size_t>(first_line_number, 1),
        fmt::format("the parallelism policy is {}; expected a header that starts with "
                    "HYBRID_TRANSFORMER_FWD_IN_BCKWD or HYBRID_TRANSFORMER",
                    quote_text(first_field)));
  }

  void parse_header() {
    const std::map<std::string_view, std::uint32_t*> counts{
        {"model_parallel_npu_group", &workload_.tensor_degree},
        {"ep", &workload_.expert_degree},
        {"pp", &workload_.pipeline_degree},
        {"vpp", &workload_.virtual_stage_count},
        {"ga", &workload_.microbatch_count},
        {"all_gpus", &workload_.gpu_count}};
    for (std::size_t index = 1; index < fields_.size(); index += 2) {
      const std::string key =
          convert_to_lowercase(fields_[index].substr(0, fields_[index].find(':')));
      if (const auto count = counts.find(key); count != counts.end()) {
        *count->second = static_cast<std::uint32_t>(parse_integer(index + 1, key, 1, kMaxNicCount));
      } else if (key == "pp_comm") {
        workload_.pipeline_transfer_size =
            parse_integer(index + 1, key, 0, transport::kMaxWriteSize);
      } else if (key != "checkpoints" && key != "checkpoint_initiates") {
        throw_error(fmt::format("unknown header key {}", quote_text(fields_[index])));
      } else if (parse_integer(index + 1, key, 0, UINT32_MAX) != 0) {
        throw_error(fmt::format("{} must be 0: activation checkpointing is not supported", key));
      }
    }
    if (workload_.tensor_degree == 0) {
      throw_error("the header lacks model_parallel_NPU_group");
    }
    if (workload_.pipeline_degree > 1 && workload_.pipeline_transfer_size == 0) {
      throw_error(fmt::format(
          "pp is {}, but the header lacks pp_comm, the bytes of a transfer between stages",
          workload_.pipeline_degree));
    }
  }

  // Reads the three fields from `index` on. An operation without a suffix has `parallelism`.
  [[nodiscard]] Phase parse_phase(std::size_t index, std::string_view name,
                                  Parallelism parallelism) const {
    std::string operation = convert_to_lowercase(fields_[index + 1]);
    for (const auto& [suffix, suffix_parallelism] :
         {std::pair<std::string_view, Parallelism>{"_dp_ep", Parallelism::kExpertData},
          {"_ep", Parallelism::kExpert}}) {
      if (operation.ends_with(suffix)) {
        operation.resize(operation.size() - suffix.size());
        parallelism = suffix_parallelism;
        break;
      }
    }
    const auto* const match = std::ranges::find(kOperationNames, operation);
    if (match == kOperationNames.end()) {
      throw_error(
          fmt::format("the {} collective is {}; expected one of {}, optionally with _EP or _DP_EP",
                      name, quote_text(fields_[index + 1]), fmt::join(kOperationNames, ", ")));
    }
    return {
        .compute_time = parse_time(index, fmt::format("the {} compute time", name)),
        .operation = static_cast<Operation>(match - kOperationNames.begin()),
        .parallelism = parallelism,
        .size = parse_integer(index + 2, fmt::format("the {} size", name), 0, kMaxCollectiveSize)};
  }

  // SimAI ignores the second field, a dependency.
  [[nodiscard]] Layer parse_layer() const {
    if (fields_.size() != kLayerFieldCount) {
      throw_error(
          fmt::format("a layer row has {} fields; expected {}", fields_.size(), kLayerFieldCount));
    }
    return {.name = std::string(fields_[0]),
            .row_number = workload_.layers.size() + 1,
            .line_number = line_number_,
            .forward = parse_phase(2, "forward", Parallelism::kTensor),
            .input_gradient = parse_phase(5, "input gradient", Parallelism::kTensor),
            .weight_gradient = parse_phase(8, "weight gradient", Parallelism::kData),
            .update_time = parse_time(11, "the update time")};
  }

  std::string_view text_;  // What is left to read.
  std::size_t line_number_ = 0;
  std::vector<std::string_view> fields_;
  Workload workload_;
};

}  // namespace

void Workload::throw_error(std::size_t line_number, std::string_view problem) const {
  throw InputError(fmt::format("{}:{}: {}", path, line_number, problem));
}

Workload parse_workload(std::string_view text, const std::string& path) {
  return WorkloadParser(text, path).parse_file();
}

}  // namespace spray::aicb
