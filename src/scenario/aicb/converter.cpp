#include "scenario/aicb/converter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/error.hpp"
#include "scenario/aicb/group_layout.hpp"
#include "scenario/aicb/pipeline_schedule.hpp"
#include "scenario/graph/validation.hpp"
#include "scenario/limits.hpp"

namespace spray::aicb {
namespace {

using graph::NodeIndex;
using graph::NodeKind;
using graph::Rank;

// Which of a rank's communicators a node uses.
struct Role {
  NodeKind kind;
  Parallelism parallelism;
  bool is_backward;  // Of a message between stages.

  bool operator==(const Role&) const = default;
};

CollectiveKind get_collective_kind(Operation operation) {
  using enum CollectiveKind;
  constexpr std::array kKinds{kMessage,       kAllReduce, kAllGather,
                              kReduceScatter, kAllToAll,  kBroadcast};
  return kKinds.at(static_cast<std::size_t>(operation));
}

// The program of one pipeline stage, in SimAI's order.
class StageProgram {
 public:
  StageProgram(const Workload& workload, std::span<const PipelineTask> tasks)
      : workload_(&workload) {
    for (const PipelineTask& task : tasks) {
      add_task(task);
    }
    end_computation();
  }

  [[nodiscard]] const graph::NodeList& get_nodes() const { return nodes_; }
  // By slot.
  [[nodiscard]] const std::vector<Role>& get_roles() const { return roles_; }
  // By node.
  [[nodiscard]] const std::vector<std::uint32_t>& get_line_numbers() const { return line_numbers_; }

 private:
  void add_task(const PipelineTask& task) {
    const Collective message{.size = workload_->pipeline_transfer_size};
    if (task.has_input) {
      add_communication({NodeKind::kReceive, Parallelism::kPipeline, task.is_backward}, message,
                        /*is_blocking=*/true);
    }
    for (std::size_t index = 0; index < task.layers.size(); ++index) {
      const Layer& layer = task.layers[task.is_backward ? task.layers.size() - 1 - index : index];
      line_number_ = layer.line_number;
      add_phase(layer, task.is_backward ? layer.input_gradient : layer.forward,
                /*is_blocking=*/true);
      if (task.is_backward) {
        add_phase(layer, layer.weight_gradient, /*is_blocking=*/false);
      }
    }
    if (task.has_output) {
      add_communication({NodeKind::kSend, Parallelism::kPipeline, task.is_backward}, message,
                        /*is_blocking=*/false);
    }
  }

  void add_phase(const Layer& layer, const Phase& phase, bool is_blocking) {
    add_time(phase.compute_time);
    if (phase.operation == Operation::kNone || phase.size == 0) {
      return;
    }
    const bool has_peers = compute_group_layout(*workload_, phase.parallelism).size > 1;
    if (has_peers) {
      add_communication({NodeKind::kCollective, phase.parallelism, false},
                        {.size = phase.size, .kind = get_collective_kind(phase.operation)},
                        is_blocking);
    }
    if (is_blocking) {
      add_time(layer.update_time);
    } else if (layer.update_time.count() != 0) {
      end_computation();
      add_node({.duration = layer.update_time, .collective = {}},
               has_peers ? std::optional(nodes_.get_node_count() - 1) : std::nullopt);
    }
  }

  void add_time(Picoseconds time) {
    compute_time_ += time;
    if (compute_time_ > kMaxDelay) {
      workload_->throw_error(
          line_number_,
          fmt::format("the compute time between two collectives is above the limit of {}",
                      format_duration(kMaxDelay)));
    }
  }

  NodeIndex add_node(const graph::Operation& operation,
                     std::optional<NodeIndex> other_predecessor) {
    std::vector<NodeIndex> predecessors;
    for (const std::optional<NodeIndex>& predecessor : {last_blocking_node_, other_predecessor}) {
      if (predecessor) {
        predecessors.push_back(*predecessor);
      }
    }
    line_numbers_.push_back(static_cast<std::uint32_t>(line_number_));
    return nodes_.add_node(operation, predecessors);
  }

  void end_computation() {
    if (compute_time_.count() != 0) {
      last_blocking_node_ = add_node({.duration = compute_time_, .collective = {}}, std::nullopt);
      compute_time_ = Picoseconds{0};
    }
  }

  // As in NCCL, a group runs one collective at a time.
  void add_communication(const Role& role, const Collective& collective, bool is_blocking) {
    end_computation();
    const auto slot = static_cast<std::uint32_t>(std::ranges::find(roles_, role) - roles_.begin());
    if (slot == roles_.size()) {
      roles_.push_back(role);
      open_collectives_.emplace_back();
    }
    const NodeIndex node = add_node({.collective = collective, .slot = slot, .kind = role.kind},
                                    open_collectives_[slot]);
    if (is_blocking) {
      last_blocking_node_ = node;
      open_collectives_[slot].reset();
    } else if (role.kind == NodeKind::kCollective) {
      open_collectives_[slot] = node;
    }
  }

  const Workload* workload_;
  graph::NodeList nodes_;
  std::vector<Role> roles_;
  std::vector<std::uint32_t> line_numbers_;
  std::size_t line_number_ = workload_->header_line_number;
  Picoseconds compute_time_{0};  // Since the last node.
  std::optional<NodeIndex> last_blocking_node_;
  std::vector<std::optional<NodeIndex>>
      open_collectives_;  // By slot: the last, if it did not block.
};

// Creates each communicator when its first rank asks for it.
class CommunicatorTable {
 public:
  CommunicatorTable(const Workload& workload, graph::GraphBuilder& builder)
      : workload_(&workload), builder_(&builder) {}

  std::uint32_t find_communicator(Rank rank, const Role& role) {
    const GroupLayout layout = compute_group_layout(*workload_, role.parallelism);
    const std::uint32_t gpu_count = workload_->gpu_count;
    // The last stage sends to the first, for the next virtual stage.
    const std::uint32_t stride = role.is_backward ? gpu_count - layout.stride : layout.stride;
    Rank first = layout.get_first_rank(rank);
    if (role.kind != NodeKind::kCollective) {
      first = role.kind == NodeKind::kSend ? rank : (rank + gpu_count - stride) % gpu_count;
    }
    std::vector<std::uint32_t>& indexes = indexes_[{role.parallelism, role.is_backward}];
    indexes.resize(gpu_count, kUncreated);
    if (indexes[first] == kUncreated) {
      std::vector<Rank> ranks(role.kind == NodeKind::kCollective ? layout.size : 2);
      for (std::uint32_t member = 0; member < ranks.size(); ++member) {
        ranks[member] = (first + member * stride) % gpu_count;
      }
      indexes[first] = builder_->add_communicator(ranks);
    }
    return indexes[first];
  }

 private:
  static constexpr std::uint32_t kUncreated = UINT32_MAX;

  const Workload* workload_;
  graph::GraphBuilder* builder_;
  std::map<std::pair<Parallelism, bool>, std::vector<std::uint32_t>> indexes_;  // By first member.
};

graph::Graph build_graph(const Workload& workload, const PipelineSchedule& schedule) {
  const std::uint32_t stage_size = workload.gpu_count / workload.pipeline_degree;
  graph::GraphBuilder builder;
  CommunicatorTable table(workload, builder);
  std::vector<std::uint32_t> communicators;
  for (std::uint32_t stage = 0; stage < workload.pipeline_degree; ++stage) {
    const StageProgram source(workload, schedule.list_tasks(stage));
    // The stages have nearly equal sizes.
    const std::uint64_t node_count = source.get_nodes().get_node_count();
    if (const auto problem =
            graph::check_graph_size(node_count, node_count * workload.pipeline_degree, 0)) {
      workload.throw_error(workload.header_line_number, *problem + "; import a part with --rows");
    }
    const std::uint32_t program = builder.add_program(source.get_nodes());
    for (Rank rank = stage * stage_size; rank < (stage + 1) * stage_size; ++rank) {
      communicators.clear();
      for (const Role& role : source.get_roles()) {
        communicators.push_back(table.find_communicator(rank, role));
      }
      builder.add_rank(program, communicators);
    }
  }
  graph::Graph graph = std::move(builder).build_graph();
  try {
    graph::validate_graph(graph, [&](Rank rank, NodeIndex index) {
      return fmt::format(
          "line {}",
          StageProgram(workload, schedule.list_tasks(rank / stage_size)).get_line_numbers()[index]);
    });
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", workload.path, error.what()));
  }
  return graph;
}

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

  const std::vector<Layer>& layers = workload.layers;
  const std::size_t begin =
      std::ranges::lower_bound(layers, options.rows.first, {}, &Layer::row_number) - layers.begin();
  const std::size_t end =
      std::ranges::upper_bound(layers, options.rows.last, {}, &Layer::row_number) - layers.begin();
  if (begin == end) {
    throw InputError(fmt::format("--rows selects nothing: {} has layer rows 1-{}", workload.path,
                                 layers.size()));
  }
  const PipelineSchedule schedule(workload, begin, end);
  return {build_graph(workload, schedule),
          fmt::format("One training iteration, imported from rows {}-{} of an AICB workload.\n"
                      "Parallelism: tensor {}, data {}, expert {}, pipeline {}.",
                      begin + 1, end, workload.tensor_degree,
                      compute_group_layout(workload, Parallelism::kData).size,
                      workload.expert_degree, workload.pipeline_degree),
          schedule.list_warnings()};
}

}  // namespace spray::aicb
