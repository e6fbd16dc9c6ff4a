#include "scenario/aicb/converter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <set>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "scenario/aicb/group_layout.hpp"
#include "scenario/aicb/pipeline_schedule.hpp"
#include "scenario/host_set.hpp"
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
};

// How far one pipeline stage has come, or several that have computed equally long.
struct Progress {
  std::set<std::size_t> predecessors;  // The indices of the blocks that it waits for.
  // Since those ended: until now, and until the latest non-blocking block was posted.
  Picoseconds elapsed_time{0};
  Picoseconds posted_time{0};
};

// Stages that run the same rows from the same elapsed time, and therefore share blocks.
struct StageGroup {
  std::span<const Layer> layers;
  std::vector<std::uint32_t> stages;  // Ascending.
  Progress progress;
};

bool has_same_work(const Layer& left, const Layer& right) {
  return std::tie(left.forward, left.input_gradient, left.weight_gradient, left.update_time) ==
         std::tie(right.forward, right.input_gradient, right.weight_gradient, right.update_time);
}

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

// Runs the layers in SimAI's order on each pipeline stage, and writes a traffic block for each
// transfer between hosts.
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
    const GroupLayout pipeline = compute_group_layout(
        workload, Parallelism::kPipeline, options_.gpus_per_host, workload.header_line_number);
    if (pipeline.host_count > 1 && pipeline.gpus_per_host > 1) {
      workload.throw_error(workload.header_line_number,
                           "several pipeline stages on each of several hosts are not supported; "
                           "lower --gpus-per-host");
    }
    stages_.resize(pipeline.host_count);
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
    const PipelineSchedule schedule = schedule_pipeline(*workload_, begin, end, get_stage_count());
    add_layers(std::vector(stages_.size(), schedule.leading_layers), /*is_backward=*/false);
    add_pass(schedule.forward, /*is_backward=*/false);
    add_layers(std::vector(stages_.size(), schedule.trailing_layers), /*is_backward=*/false);
    add_layers(std::vector(stages_.size(), schedule.trailing_layers), /*is_backward=*/true);
    add_pass(schedule.backward, /*is_backward=*/true);
    add_layers(std::vector(stages_.size(), schedule.leading_layers), /*is_backward=*/true);
    if (const Progress& last = stages_.front(); last.elapsed_time > last.posted_time) {
      result_.scenario_text +=
          fmt::format("\n# A step ends with its last write, so it omits the last {} of compute.\n",
                      format_duration(last.elapsed_time - last.posted_time));
    }
    result_.block_count = block_names_.size();
    return std::move(result_);
  }

 private:
  [[nodiscard]] std::uint32_t get_stage_count() const {
    return static_cast<std::uint32_t>(stages_.size());
  }
  [[nodiscard]] std::uint32_t get_hosts_per_stage() const {
    return result_.host_count / get_stage_count();
  }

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

  // In each slot, the stages that have a task run it and send its result on.
  void add_pass(const PipelinePass& pass, bool is_backward) {
    const std::uint32_t stage_count = get_stage_count();
    const std::string_view pass_name = is_backward ? "backward" : "forward";
    for (std::uint64_t slot = 0; !pass.empty() && slot < pass.rbegin()->first + stage_count;
         ++slot) {
      std::vector<std::span<const Layer>> layers(stage_count);
      std::vector<bool> senders(stage_count);
      for (std::uint32_t position = 0; position < stage_count && position <= slot; ++position) {
        if (const auto task = pass.find(slot - position); task != pass.end()) {
          const std::uint32_t stage = is_backward ? stage_count - 1 - position : position;
          layers[stage] = task->second.layers;
          senders[stage] = position + 1 < stage_count || task->second.wraps;
        }
      }
      add_layers(layers, is_backward);

      // Only a write can end a compute time, so a stage that has none to post answers its sender.
      std::vector<bool> computing_receivers(stage_count);
      for (std::uint32_t stage = 0; stage < stage_count; ++stage) {
        computing_receivers[stage] = senders[get_next_stage(stage, !is_backward)] &&
                                     !senders[stage] && stages_[stage].elapsed_time.count() != 0;
      }
      add_pipeline_blocks(fmt::format("ready-{}-{}", pass_name, slot), computing_receivers,
                          !is_backward, /*size=*/0);
      const std::vector<std::size_t> blocks =
          add_pipeline_blocks(fmt::format("pipeline-{}-{}", pass_name, slot), senders, is_backward,
                              workload_->pipeline_transfer_size);
      for (std::uint32_t stage = 0; stage < stage_count; ++stage) {
        if (senders[stage]) {
          stages_[get_next_stage(stage, is_backward)].predecessors.insert(blocks[stage]);
        }
      }
    }
  }

  [[nodiscard]] std::uint32_t get_next_stage(std::uint32_t stage, bool is_backward) const {
    return (stage + (is_backward ? get_stage_count() - 1 : 1)) % get_stage_count();
  }

  // Each stage in `senders` writes `size` bytes to the next. Returns each sender's block index.
  std::vector<std::size_t> add_pipeline_blocks(const std::string& name,
                                               const std::vector<bool>& senders, bool is_backward,
                                               std::uint64_t size) {
    const std::uint32_t stage_count = get_stage_count();
    const std::uint32_t wrapping_stage = is_backward ? 0 : stage_count - 1;
    const auto is_joined = [&](std::uint32_t stage, std::uint32_t other) {
      return senders[other] && stages_[stage].elapsed_time == stages_[other].elapsed_time;
    };
    bool is_ring = true;
    for (std::uint32_t stage = 0; stage < stage_count; ++stage) {
      is_ring = is_ring && is_joined(0, stage);
    }
    std::vector<std::size_t> blocks(stage_count);
    for (std::uint32_t first = 0, end = 1; first < stage_count; first = end++) {
      if (!senders[first]) {
        continue;
      }
      while (end < stage_count && is_joined(first, end) &&
             (is_ring || (first != wrapping_stage && end != wrapping_stage))) {
        ++end;
      }
      StageGroup group;
      std::set<std::uint32_t> members;
      for (std::uint32_t stage = first; stage < end; ++stage) {
        add_stage(stage, group);
        members.insert({stage, get_next_stage(stage, is_backward)});
      }
      group.stages.assign(members.begin(), members.end());
      const bool is_reversed = is_backward != (!is_ring && first == wrapping_stage);
      write_block(workload_->header_line_number, fmt::format("{}-stage{}", name, first),
                  {TrafficPattern::kRing, Parallelism::kPipeline, size},
                  {1, static_cast<std::uint32_t>(members.size()), get_hosts_per_stage()}, group);
      result_.scenario_text += fmt::format("{}{}", is_reversed ? "reverse = true\n" : "",
                                           is_ring ? "" : "wrap = false\n");
      for (std::uint32_t stage = first; stage < end; ++stage) {
        blocks[stage] = block_names_.size() - 1;
        stages_[stage] = {.predecessors = {blocks[stage]}};
      }
    }
    return blocks;
  }

  void add_stage(std::uint32_t stage, StageGroup& group) const {
    const Progress& progress = stages_[stage];
    group.stages.push_back(stage);
    group.progress.predecessors.insert(progress.predecessors.begin(), progress.predecessors.end());
    group.progress.elapsed_time = progress.elapsed_time;
    group.progress.posted_time = progress.posted_time;
  }

  // Runs one pass of `stage_layers`, which has the rows of each stage.
  void add_layers(const std::vector<std::span<const Layer>>& stage_layers, bool is_backward) {
    std::vector<StageGroup> groups;
    for (std::uint32_t stage = 0; stage < get_stage_count(); ++stage) {
      const std::span<const Layer> layers = stage_layers[stage];
      if (layers.empty()) {
        continue;
      }
      const auto group = std::ranges::find_if(groups, [&](const StageGroup& other) {
        return other.progress.elapsed_time == stages_[stage].elapsed_time &&
               std::ranges::equal(other.layers, layers, has_same_work);
      });
      add_stage(stage,
                group == groups.end() ? groups.emplace_back(StageGroup{layers, {}, {}}) : *group);
    }
    for (StageGroup& group : groups) {
      for (std::size_t index = 0; index < group.layers.size(); ++index) {
        const Layer& layer = group.layers[is_backward ? group.layers.size() - 1 - index : index];
        if (is_backward) {
          add_phase(layer, layer.input_gradient, "input-gradient", /*is_blocking=*/true, group);
          add_phase(layer, layer.weight_gradient, "weight-gradient", /*is_blocking=*/false, group);
        } else {
          add_phase(layer, layer.forward, "forward", /*is_blocking=*/true, group);
        }
      }
      for (const std::uint32_t stage : group.stages) {
        stages_[stage] = group.progress;
      }
    }
  }

  void add_phase(const Layer& layer, const Phase& phase, std::string_view name, bool is_blocking,
                 StageGroup& group) {
    add_time(layer, phase.compute_time, group.progress);
    if (phase.operation != Operation::kNone && phase.size != 0) {
      add_transfer(layer, name,
                   {find_pattern(phase.operation), phase.parallelism, phase.size, is_blocking},
                   group);
      add_time(layer, is_blocking ? layer.update_time : Picoseconds{0}, group.progress);
    }
  }

  void add_time(const Layer& layer, std::chrono::duration<double, std::pico> time,
                Progress& progress) const {
    if (progress.elapsed_time + time > kMaxDelay) {
      workload_->throw_error(
          layer.line_number,
          fmt::format("the compute time between two collectives is above the limit of {}",
                      format_duration(kMaxDelay)));
    }
    progress.elapsed_time += std::chrono::round<std::chrono::nanoseconds>(time);
  }

  void add_transfer(const Layer& layer, std::string_view name, const Transfer& transfer,
                    StageGroup& group) {
    const GroupLayout layout = compute_group_layout(*workload_, transfer.parallelism,
                                                    options_.gpus_per_host, layer.line_number);
    if (transfer.is_blocking && options_.intra_host_rate) {
      const double bit_count =
          8 * static_cast<double>(transfer.size) * compute_intra_host_share(transfer, layout);
      add_time(
          layer,
          std::chrono::duration<double>(bit_count / static_cast<double>(*options_.intra_host_rate)),
          group.progress);
    }
    if (layout.host_count == 1) {
      result_.intra_host_count += group.stages.front() == 0 ? 1 : 0;
      return;
    }
    std::string block_name = make_block_name(layer, name);
    if (group.stages.size() < stages_.size()) {
      block_name += fmt::format("-stage{}", group.stages.front());
    }
    write_block(layer.line_number, block_name, transfer, layout, group);
    if (transfer.is_blocking) {
      group.progress = {.predecessors = {block_names_.size() - 1}};
    }
    group.progress.posted_time = group.progress.elapsed_time;
  }

  // The bytes that a GPU sends inside its host, over the size of `transfer`.
  static double compute_intra_host_share(const Transfer& transfer, const GroupLayout& layout) {
    if (!transfer.pattern) {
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
  [[nodiscard]] std::uint64_t compute_block_size(std::size_t line_number, const Transfer& transfer,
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
          line_number, fmt::format("a collective of {} bytes needs writes above the limit of {}",
                                   transfer.size, format_size(transport::kMaxWriteSize)));
    }
    return static_cast<std::uint64_t>(size);
  }

  void write_block(std::size_t line_number, const std::string& name, const Transfer& transfer,
                   const GroupLayout& layout, const StageGroup& group) {
    if (!transfer.pattern) {
      workload_->throw_error(line_number, "a BROADCAST between hosts is not supported");
    }
    block_nic_count_ += group.stages.size() * get_hosts_per_stage() * options_.gpus_per_host;
    if (block_names_.size() == kMaxTrafficBlockCount || block_nic_count_ > kMaxBlockNicCount) {
      workload_->throw_error(
          line_number,
          fmt::format("more than the limit of {} traffic blocks; import a part with --rows",
                      block_names_.size()));
    }
    block_names_.push_back(name);
    std::string& text = result_.scenario_text;
    text += fmt::format(
        "\n[[traffic]]  # {}\nname = \"{}\"\npattern = \"{}\"\nsize = \"{}\"\ngroup_size = {}\n",
        get_parallelism_name(transfer.parallelism), name, get_enum_name(*transfer.pattern),
        format_size(compute_block_size(line_number, transfer, layout)), layout.host_count);
    if (group.stages.size() < stages_.size()) {
      HostSet hosts;
      for (const std::uint32_t stage : group.stages) {
        hosts.append_range(stage * get_hosts_per_stage(), (stage + 1) * get_hosts_per_stage() - 1);
      }
      text += fmt::format("hosts = \"{}\"\n", hosts.format_ranges());
    }
    if (layout.host_stride > 1) {
      text += fmt::format("placement = \"strided\"\nstride = {}\n", layout.host_stride);
    }
    std::vector<std::string_view> names;
    for (const std::size_t predecessor : group.progress.predecessors) {
      names.emplace_back(block_names_[predecessor]);
    }
    if (names.size() == 1) {
      text += fmt::format("after = \"{}\"\n", names.front());
    } else if (!names.empty()) {
      text += fmt::format("after = [\"{}\"]\n", fmt::join(names, "\", \""));
    }
    text += fmt::format("compute = \"{}\"\n", format_duration(group.progress.elapsed_time));
  }

  const Workload* workload_;
  ImportOptions options_;
  ImportResult result_;
  std::vector<std::string> block_names_;
  std::size_t block_nic_count_ = 0;
  std::vector<Progress> stages_;  // One if the whole pipeline is on a single host.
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
