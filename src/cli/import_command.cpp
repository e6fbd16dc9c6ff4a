#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <system_error>

#include "base/error.hpp"
#include "base/fabric_config.hpp"
#include "base/files.hpp"
#include "cli/command.hpp"
#include "scenario/aicb/converter.hpp"
#include "scenario/chakra/reader.hpp"
#include "scenario/graph/graph_file.hpp"
#include "scenario/imported_scenario.hpp"
#include "scenario/limits.hpp"
#include "scenario/text.hpp"
#include "scenario/trace/goal_reader.hpp"

namespace spray::cli {
namespace {

class ImportCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return {
        {.name = "FORMAT",
         .target = &format_,
         .help = "aicb (SimAI), chakra (ASTRA-sim) or goal (LogGOPSim, ATLAHS)",
         .is_required = true},
        {.name = "FILE",
         .target = &input_path_,
         .help = "Workload file; for chakra, the PREFIX of the files PREFIX.RANK.et",
         .is_required = true},
        {.name = "--output",
         .target = &output_path_,
         .value_name = "SCENARIO",
         .help = "Scenario file to create; its graph gets the extension .graph",
         .is_required = true},
        {.name = "--overwrite", .target = &overwrites_, .help = "Replace existing output files"},
        {.name = "--gpus-per-host",
         .target = &gpus_per_host_,
         .value_name = "N",
         .help = "GPUs of a host, each with one NIC (default: 8)",
         .min = 1,
         .max = kMaxNicsPerHost},
        {.name = "--intra-host-rate",
         .target = &intra_host_rate_,
         .value_name = "RATE",
         .help = "Each GPU's rate inside its host, such as 2400Gbps (default: unlimited)"},
        {.name = "--node-map",
         .target = &node_map_path_,
         .value_name = "FILE",
         .help = "chakra, goal: write each node's name in the trace to this CSV file"},
        {.name = "--gpus",
         .target = &aicb_options_.gpu_count,
         .value_name = "N",
         .help = "aicb: GPU count, if the file has none",
         .min = 1,
         .max = kMaxNicCount},
        {.name = "--rows",
         .target = &rows_,
         .value_name = "FIRST-LAST",
         .help = "aicb: import only these layer rows, counted from 1"},
        {.name = "--groups",
         .target = &chakra_options_.group_path,
         .value_name = "FILE",
         .help = "chakra: JSON file of process groups (default: PREFIX.json, if it exists)"},
        {.name = "--dimensions",
         .target = &dimensions_,
         .value_name = "LIST",
         .help = "chakra: the ranks in each dimension of involved_dim, such as 8,16"},
        {.name = "--bytes-per-element",
         .target = &chakra_options_.bytes_per_element,
         .value_name = "N",
         .help = "chakra: multiply each comm_size by this (default: 1)",
         .min = 1,
         .max = 1024},
        {.name = "--flops",
         .target = &flops_,
         .value_name = "N",
         .help = "chakra: operations a second, for nodes without a duration (default: 4e14)"},
        {.name = "--replicate",
         .target = &chakra_options_.replica_count,
         .value_name = "N",
         .help = "chakra: run one rank's trace on N ranks, with every group as all of them",
         .min = 1,
         .max = kMaxNicCount},
        {.name = "--time-unit",
         .target = &time_unit_,
         .value_name = "UNIT",
         .help = "goal: the unit of calc: ns (default), us or ps"}};
  }

  ExitStatus execute() override {
    parse_options();
    const std::filesystem::path graph_path = make_graph_path();
    check_output_paths(graph_path);
    const trace::ConvertedTrace result = convert_input();
    const graph::Graph& graph = result.graph;
    layout_.gpus_per_host =
        std::min(gpus_per_host_.value_or(result.has_host_ranks ? 1 : layout_.gpus_per_host),
                 graph.get_rank_count());
    // The scenario comes last, so that it never names a graph that does not exist.
    write_output(graph_path, graph::format_graph(graph));
    if (!node_map_path_.empty()) {
      write_output(node_map_path_, result.node_map);
    }
    write_output(output_path_, format_imported_scenario(
                                   graph, layout_, graph_path.filename().string(), description_));

    std::uint64_t node_count = 0;
    for (graph::Rank rank = 0; rank < graph.get_rank_count(); ++rank) {
      node_count += graph.get_program(rank).get_node_count();
    }
    fmt::print("Wrote {} and {}\n", output_path_.string(), graph_path.string());
    fmt::print(
        "GPUs               {}\nhosts              {}\nnodes              {}\ndistinct programs  "
        "{}\n",
        graph.get_rank_count(), layout_.count_hosts(graph.get_rank_count()), node_count,
        graph.get_programs().size());
    for (const std::string& warning : result.warnings) {
      fmt::print(stderr, "warning: {}\n", warning);
    }
    if (graph.get_communicator_count() == 0) {
      fmt::print(stderr, "warning: the ranks do not communicate, so the fabric has no traffic\n");
    } else if (!has_fabric_traffic(graph, layout_)) {
      fmt::print(stderr,
                 "warning: no collective leaves its host, nor any message, so the fabric has no "
                 "traffic; a lower --gpus-per-host puts them on it\n");
    }
    return ExitStatus::kSuccess;
  }

 private:
  void parse_options() {
    const std::string format = convert_to_lowercase(format_);
    if (format != "aicb" && format != "chakra" && format != "goal") {
      throw_option_error("FORMAT", format_, "expected aicb, chakra or goal");
    }
    format_ = format;
    const auto require_format = [&](std::string_view option, bool is_set, bool is_applicable) {
      if (is_set && !is_applicable) {
        throw InputError(fmt::format("{} does not apply to format {}", option, format));
      }
    };
    require_format("--node-map", !node_map_path_.empty(), format != "aicb");
    require_format("--gpus", aicb_options_.gpu_count.has_value(), format == "aicb");
    require_format("--rows", !rows_.empty(), format == "aicb");
    require_format("--groups", !chakra_options_.group_path.empty(), format == "chakra");
    require_format("--bytes-per-element", chakra_options_.bytes_per_element.has_value(),
                   format == "chakra");
    require_format("--dimensions", !dimensions_.empty(), format == "chakra");
    require_format("--flops", !flops_.empty(), format == "chakra");
    require_format("--replicate", chakra_options_.replica_count.has_value(), format == "chakra");
    require_format("--time-unit", !time_unit_.empty(), format == "goal");
    if (!intra_host_rate_.empty()) {
      layout_.intra_host_rate =
          parse_option_value("--intra-host-rate", intra_host_rate_, parse_rate);
      if (layout_.intra_host_rate < kMinLinkRate || layout_.intra_host_rate > kMaxIntraHostRate) {
        throw_option_error("--intra-host-rate", intra_host_rate_,
                           fmt::format("expected a rate from {} to {}", format_rate(kMinLinkRate),
                                       format_rate(kMaxIntraHostRate)));
      }
    }
    if (!rows_.empty()) {
      const std::optional<IntegerRange> rows = parse_integer_range(rows_);
      if (!rows) {
        throw_option_error("--rows", rows_, "expected an inclusive range such as 3-40");
      }
      aicb_options_.rows = *rows;
    }
    for (const std::string_view token : split_tokens(dimensions_, ",x ")) {
      const std::uint64_t size = parse_decimal(token).value_or(0);
      if (size == 0 || size > kMaxNicCount) {
        throw_option_error("--dimensions", dimensions_, "expected rank counts such as 8,16");
      }
      chakra_options_.dimensions.push_back(static_cast<std::uint32_t>(size));
    }
    if (!flops_.empty()) {
      chakra_options_.flops =
          static_cast<double>(parse_decimal(flops_, 1, Rounding::kNearest).value_or(0));
      if (chakra_options_.flops == 0.0) {
        throw_option_error("--flops", flops_, "expected a number from 1 to 1e19, such as 4e14");
      }
    }
  }

  // Beside the scenario, with a name that TOML can hold.
  [[nodiscard]] std::filesystem::path make_graph_path() const {
    std::string name = output_path_.extension() == ".toml" ? output_path_.stem().string()
                                                           : output_path_.filename().string();
    std::ranges::replace_if(
        name, [](unsigned char character) { return std::iscntrl(character) != 0; }, '_');
    return output_path_.parent_path() / (name + ".graph");
  }

  // Before the conversion, which can take long, and before any output is written.
  void check_output_paths(const std::filesystem::path& graph_path) const {
    const auto is_node_map = [&](const std::filesystem::path& path) {
      return std::filesystem::absolute(path).lexically_normal() ==
             std::filesystem::absolute(node_map_path_).lexically_normal();
    };
    if (!node_map_path_.empty() && (is_node_map(output_path_) || is_node_map(graph_path))) {
      throw_option_error("--node-map", node_map_path_.string(), "it is another output file");
    }
    for (const auto& [option, path] : {std::pair{"--output", output_path_},
                                       {"--output", graph_path},
                                       {"--node-map", node_map_path_}}) {
      if (path.empty()) {
        continue;
      }
      std::error_code error;
      if (std::filesystem::equivalent(input_path_, path, error)) {
        throw_option_error(option, path.string(), "it is the workload file");
      }
      if (std::filesystem::equivalent(chakra_options_.group_path, path, error)) {
        throw_option_error(option, path.string(), "it is the file of --groups");
      }
      if (!overwrites_ && std::filesystem::exists(std::filesystem::symlink_status(path, error))) {
        throw InputError(fmt::format("{} exists; pass --overwrite to replace it", path.string()));
      }
      try {
        resolve_replaceable_file(path);
      } catch (const std::system_error& failure) {
        throw InputError(failure.what());
      }
    }
  }

  trace::ConvertedTrace convert_input() {
    if (format_ == "aicb") {
      aicb::ImportResult result = aicb::convert_workload(
          aicb::parse_workload(read_text_file(input_path_, aicb::kMaxWorkloadFileSize),
                               input_path_.string()),
          aicb_options_);
      description_ = result.description;
      return {std::move(result.graph), {}, {}};
    }
    const bool maps_nodes = !node_map_path_.empty();
    if (format_ == "chakra") {
      description_ = "Imported from a Chakra execution trace.";
      return trace::convert_trace(chakra::read_trace(input_path_, chakra_options_), maps_nodes);
    }
    const std::size_t unit_index =
        time_unit_.empty()
            ? 0
            : std::ranges::find(trace::kGoalTimeUnitNames, convert_to_lowercase(time_unit_)) -
                  trace::kGoalTimeUnitNames.begin();
    if (unit_index == trace::kGoalTimeUnits.size()) {
      throw_option_error("--time-unit", time_unit_, "expected ns, us or ps");
    }
    description_ = "Imported from a GOAL schedule.";
    return trace::convert_trace(
        trace::read_goal_file(input_path_, trace::kGoalTimeUnits.at(unit_index)), maps_nodes);
  }

  void write_output(const std::filesystem::path& path, std::string_view contents) const {
    try {
      if (overwrites_) {
        replace_file(resolve_replaceable_file(path), contents);
      } else {
        create_file(path, contents);
      }
    } catch (const std::system_error& error) {
      throw InputError(error.what());
    }
  }

  std::string format_;
  std::filesystem::path input_path_;
  std::filesystem::path output_path_;
  std::filesystem::path node_map_path_;
  bool overwrites_ = false;
  std::string intra_host_rate_;
  std::string rows_;
  std::string dimensions_;
  std::string flops_;
  std::string time_unit_;
  std::optional<std::uint32_t> gpus_per_host_;
  GpuLayout layout_;
  aicb::ImportOptions aicb_options_;
  chakra::ReadOptions chakra_options_;
  std::string description_;  // For the scenario's comment.
};

const CommandRegistration<ImportCommand> kImportRegistration{
    {.name = "import",
     .summary = "Convert a Chakra, GOAL or SimAI/AICB workload to a scenario",
     .examples = "spray import chakra traces/moe --bytes-per-element 2 --output moe.toml\n"
                 "spray import goal lammps.goal --gpus-per-host 1 --output lammps.toml\n"
                 "spray import aicb gpt-13b.txt --gpus 128 --output gpt-13b.toml"}};

}  // namespace
}  // namespace spray::cli
