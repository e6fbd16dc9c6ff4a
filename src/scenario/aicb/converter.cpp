#include "scenario/aicb/converter.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <utility>

#include "base/error.hpp"
#include "scenario/aicb/group_layout.hpp"
#include "scenario/limits.hpp"
#include "scenario/names.hpp"

namespace spray::aicb {
namespace {

// What a group exchanges.
struct Transfer {
  std::optional<TrafficPattern> pattern;  // Unset if no pattern expresses it.
  Parallelism parallelism;
  std::uint64_t size;
  bool is_blocking = true;  // The next computation waits for it.
  bool is_reversed = false;
};

std::optional<TrafficPattern> find_pattern(Operation operation) {
  using enum TrafficPattern;
  constexpr std::array<std::optional<TrafficPattern>, 6> kPatterns{
      std::nullopt, kAllReduce, kAllGather, kReduceScatter, kAllToAll, std::nullopt};
  return kPatterns.at(static_cast<std::size_t>(operation));
}

// Unique, and needs no escape in TOML.
std::string make_block_name(const Layer& layer, std::string_view suffix) {
  std::string name = layer.name.substr(0, kMaxBlockNameSize / 2);
  std::ranges::replace_if(
      name, [](unsigned char character) { return std::isalnum(character) == 0; }, '_');
  return fmt::format("{}-{}-{}", name, layer.row_number, suffix);
}

// Runs the layers in SimAI's order, and writes a traffic block for each transfer between hosts.
class Converter {
 public:
  Converter(const Workload& workload, const ImportOptions& options)
      : workload_(&workload), options_(options) {
    options_.gpus_per_host = std::min(options.gpus_per_host, workload.gpu_count);
    if (workload.gpu_count % options_.gpus_per_host != 0) {
      workload.throw_error(workload.header_line_number,
                           fmt::format("{} GPUs are not a multiple of --gpus-per-host {}",
                                       workload.gpu_count, options_.gpus_per_host));
    }
    result_.gpu_count = workload.gpu_count;
    result_.host_count = workload.gpu_count / options_.gpus_per_host;
  }

  ImportResult convert_layers() && {
    const std::vector<Layer>& layers = workload_->layers;
    const std::size_t begin =
        std::ranges::lower_bound(layers, options_.rows.first, {}, &Layer::row_number) -
        layers.begin();
    const std::size_t end =
        std::ranges::upper_bound(layers, options_.rows.last, {}, &Layer::row_number) -
        layers.begin();
    if (begin == end) {
      throw InputError(fmt::format("--rows selects nothing: {} has layer rows 1-{}",
                                   workload_->path, layers.size()));
    }
    write_header(begin + 1, end);
    for (std::size_t index = begin; index < end; ++index) {
      add_phase(layers[index], layers[index].forward, "forward", /*is_blocking=*/true);
      add_pipeline_transfers(index, /*is_backward=*/false);
    }
    for (std::size_t index = end; index-- > begin;) {
      add_pipeline_transfers(index, /*is_backward=*/true);
      add_phase(layers[index], layers[index].input_gradient, "input-gradient",
                /*is_blocking=*/true);
      add_phase(layers[index], layers[index].weight_gradient, "weight-gradient",
                /*is_blocking=*/false);
    }
    if (elapsed_time_ > posted_time_) {
      result_.scenario_text +=
          fmt::format("\n# A step ends with its last write, so it omits the last {} of compute.\n",
                      format_duration(elapsed_time_ - posted_time_));
    }
    return std::move(result_);
  }

 private:
  void write_header(std::size_t first_row_number, std::size_t last_row_number) {
    const Workload& workload = *workload_;
    result_.scenario_text = fmt::format(
        "# One training iteration, imported from rows {}-{} of an AICB workload.\n"
        "# {} GPUs, each with one NIC. Parallelism: tensor {}, data {}, expert {}, pipeline {}.\n"
        "# A block's name is its layer, that row's number and the phase.\n"
        "# Traffic inside a host {}.\n\n"
        "[fabric]\nhosts = {}\nnics_per_host = {}\n",
        first_row_number, last_row_number, workload.gpu_count, workload.tensor_degree,
        workload.gpu_count / workload.tensor_degree / workload.pipeline_degree,
        workload.expert_degree, workload.pipeline_degree,
        options_.intra_host_rate ? "counts as compute, at " + format_rate(*options_.intra_host_rate)
                                 : "takes no time",
        result_.host_count, options_.gpus_per_host);
  }

  void add_phase(const Layer& layer, const Phase& phase, std::string_view name, bool is_blocking) {
    add_time(layer, phase.compute_time);
    if (phase.operation != Operation::kNone && phase.size != 0) {
      add_transfer(layer, name,
                   {find_pattern(phase.operation), phase.parallelism, phase.size, is_blocking});
      add_time(layer, is_blocking ? layer.update_time : Picoseconds{0});
    }
  }

  // The file does not mark the ends of the virtual stages, so they are spread evenly over its rows.
  void add_pipeline_transfers(std::size_t layer_index, bool is_backward) {
    if (workload_->pipeline_degree == 1) {
      return;
    }
    const std::uint64_t transfer_count =
        std::uint64_t{workload_->virtual_stage_count} * workload_->microbatch_count;
    const std::size_t layer_count = workload_->layers.size();
    if (transfer_count > kMaxRepeatCount) {
      workload_->throw_error(
          workload_->header_line_number,
          fmt::format("vpp x ga is {}, above the limit of {}", transfer_count, kMaxRepeatCount));
    }
    for (std::uint64_t transfer = layer_index * transfer_count / layer_count;
         transfer < (layer_index + 1) * transfer_count / layer_count; ++transfer) {
      add_transfer(
          workload_->layers[layer_index],
          fmt::format("pipeline-{}-{}", is_backward ? "backward" : "forward", transfer),
          {TrafficPattern::kRing, Parallelism::kPipeline, workload_->pipeline_transfer_size,
           /*is_blocking=*/true, is_backward});
    }
  }

  void add_time(const Layer& layer, std::chrono::duration<double, std::pico> time) {
    if (elapsed_time_ + time > kMaxDelay) {
      workload_->throw_error(
          layer.line_number,
          fmt::format("the compute time between two collectives is above the limit of {}",
                      format_duration(kMaxDelay)));
    }
    elapsed_time_ += std::chrono::round<std::chrono::nanoseconds>(time);
  }

  void add_transfer(const Layer& layer, std::string_view name, const Transfer& transfer) {
    const GroupLayout layout = compute_group_layout(*workload_, transfer.parallelism,
                                                    options_.gpus_per_host, layer.line_number);
    if (transfer.is_blocking && options_.intra_host_rate) {
      const double bit_count =
          8 * static_cast<double>(transfer.size) * compute_intra_host_share(transfer, layout);
      add_time(layer, std::chrono::duration<double>(
                          bit_count / static_cast<double>(*options_.intra_host_rate)));
    }
    if (layout.host_count == 1) {
      ++result_.intra_host_count;
      return;
    }
    const std::string block_name = make_block_name(layer, name);
    write_block(layer, block_name, transfer, layout);
    if (transfer.is_blocking) {
      predecessor_ = block_name;
      elapsed_time_ = Picoseconds{0};
    }
    posted_time_ = elapsed_time_;
  }

  // The bytes that a GPU sends inside its host, over the size of `transfer`.
  static double compute_intra_host_share(const Transfer& transfer, const GroupLayout& layout) {
    if (!transfer.pattern || transfer.pattern == TrafficPattern::kRing) {
      return layout.gpus_per_host > 1 ? 1.0 : 0.0;
    }
    const double local_share = 1.0 - 1.0 / layout.gpus_per_host;
    if (transfer.pattern == TrafficPattern::kAllToAll) {
      return local_share;
    }
    const double ring_share = 1.0 - 1.0 / (layout.gpus_per_host * layout.host_count);
    return (transfer.pattern == TrafficPattern::kAllReduce ? 2 : 1) * ring_share *
           (layout.host_count == 1 ? 1.0 : local_share);
  }

  // The `size` key of the block, for a group with m GPUs on each of h hosts. Each takes the
  // all-to-all data for all m from one remote GPU. A collective is m rings through all n = m h
  // GPUs, one for each NIC, so a NIC sends (n - 1) / n of 1 / m of the buffer in each pass; the
  // block's ring of h hosts sends (h - 1) / h of its size.
  [[nodiscard]] std::uint64_t compute_block_size(const Layer& layer, const Transfer& transfer,
                                                 const GroupLayout& layout) const {
    const bool is_collective = transfer.pattern >= TrafficPattern::kAllReduce;
    const std::uint64_t gpus_per_host = layout.gpus_per_host;
    const __uint128_t multiplier = is_collective ? gpus_per_host * layout.host_count - 1 : 1;
    std::uint64_t divisor = gpus_per_host;
    if (is_collective) {
      divisor *= gpus_per_host * (layout.host_count - 1);
    } else if (transfer.pattern == TrafficPattern::kAllToAll) {
      divisor = layout.host_count;
    }
    const __uint128_t size = (transfer.size * multiplier + divisor - 1) / divisor;
    if (size > transport::kMaxWriteSize * (is_collective ? layout.host_count : 1)) {
      workload_->throw_error(
          layer.line_number,
          fmt::format("a collective of {} bytes needs writes above the limit of {}", transfer.size,
                      format_size(transport::kMaxWriteSize)));
    }
    return static_cast<std::uint64_t>(size);
  }

  void write_block(const Layer& layer, const std::string& name, const Transfer& transfer,
                   const GroupLayout& layout) {
    if (!transfer.pattern) {
      workload_->throw_error(layer.line_number, "a BROADCAST between hosts is not supported");
    }
    if (transfer.pattern == TrafficPattern::kRing && layout.gpus_per_host > 1) {
      workload_->throw_error(workload_->header_line_number,
                             "several pipeline stages on each of several hosts are not supported; "
                             "lower --gpus-per-host");
    }
    if (const std::size_t limit = get_max_block_count(workload_->gpu_count);
        ++result_.block_count > limit) {
      workload_->throw_error(
          layer.line_number,
          fmt::format("more than the limit of {} traffic blocks; import a part with --rows",
                      limit));
    }
    std::string& text = result_.scenario_text;
    text += fmt::format(
        "\n[[traffic]]  # {}\nname = \"{}\"\npattern = \"{}\"\nsize = \"{}\"\ngroup_size = {}\n",
        get_parallelism_name(transfer.parallelism), name, get_enum_name(*transfer.pattern),
        format_size(compute_block_size(layer, transfer, layout)), layout.host_count);
    if (layout.host_stride > 1) {
      text += fmt::format("placement = \"strided\"\nstride = {}\n", layout.host_stride);
    }
    if (transfer.is_reversed) {
      text += "reverse = true\n";
    }
    if (!predecessor_.empty()) {
      text += fmt::format("after = \"{}\"\n", predecessor_);
    }
    text += fmt::format("compute = \"{}\"\n", format_duration(elapsed_time_));
  }

  const Workload* workload_;
  ImportOptions options_;
  ImportResult result_;
  std::string predecessor_;  // The latest blocking block.
  // Since that block ended: until now, and until the latest non-blocking block was posted.
  Picoseconds elapsed_time_{0};
  Picoseconds posted_time_{0};
};

}  // namespace

ImportResult convert_workload(Workload workload, const ImportOptions& options) {
  if (workload.gpu_count == 0 && !options.gpu_count) {
    workload.throw_error(workload.header_line_number, "the header has no all_gpus; pass --gpus N");
  }
  const std::uint32_t gpu_count = options.gpu_count.value_or(workload.gpu_count);
  if (workload.gpu_count != 0 && workload.gpu_count != gpu_count) {
    workload.throw_error(
        workload.header_line_number,
        fmt::format("all_gpus is {}, but --gpus is {}; omit the option or edit the header",
                    workload.gpu_count, gpu_count));
  }
  workload.gpu_count = gpu_count;
  check_degrees(workload);
  return Converter(workload, options).convert_layers();
}

}  // namespace spray::aicb
