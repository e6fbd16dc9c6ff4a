#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <set>

#include "base/error.hpp"
#include "base/fabric_config.hpp"
#include "base/terminal.hpp"
#include "cli/command.hpp"
#include "scenario/aicb/converter.hpp"
#include "scenario/chakra/reader.hpp"
#include "scenario/graph/graph_file.hpp"
#include "scenario/imported_scenario.hpp"
#include "scenario/limits.hpp"
#include "scenario/text.hpp"
#include "scenario/trace/goal_reader.hpp"
#include "store/file_group.hpp"

namespace spray::cli {
namespace {

bool is_control_character(unsigned char character) { return std::iscntrl(character) != 0; }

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
    // Before the conversion, which can take long.
    store::FileGroup outputs(store::InputFiles(list_input_paths()), overwrites_);
    const std::filesystem::path scenario_target = outputs.add_file("--output", output_path_);
    const std::filesystem::path graph_path = make_graph_path(scenario_target);
    const std::filesystem::path graph_target = outputs.add_file("--output", graph_path);
    const std::filesystem::path node_map_target =
        node_map_path_.empty() ? "" : outputs.add_file("--node-map", node_map_path_);
    const std::string graph_reference = format_graph_reference(graph_path);
    const trace::ConvertedTrace result = convert_input();
    const graph::Graph& graph = result.graph;
    layout_.gpus_per_host =
        std::min(gpus_per_host_.value_or(result.has_host_ranks ? 1 : layout_.gpus_per_host),
                 graph.get_rank_count());
    const std::string graph_text = graph::format_graph(graph);
    const std::string scenario_text =
        format_imported_scenario(graph, layout_, graph_reference, description_);
    std::vector<store::FileGroup::Contents> files{{graph_target, graph_text}};
    if (!node_map_path_.empty()) {
      files.emplace_back(node_map_target, result.node_map);
    }
    files.emplace_back(scenario_target, scenario_text);
    outputs.write_files(files);

    std::uint64_t node_count = 0;
    for (graph::Rank rank = 0; rank < graph.get_rank_count(); ++rank) {
      node_count += graph.get_program(rank).get_node_count();
    }
    print_output("Wrote {} and {}\n", output_path_.string(), graph_path.string());
    print_output(
        "GPUs               {}\nhosts              {}\nnodes              {}\ndistinct programs  "
        "{}\n",
        graph.get_rank_count(), layout_.count_hosts(graph.get_rank_count()), node_count,
        graph.get_programs().size());
    for (const std::string& warning : result.warnings) {
      print_error("warning: {}\n", warning);
    }
    if (graph.get_communicator_count() == 0) {
      print_error("warning: the ranks do not communicate, so the fabric has no traffic\n");
    } else if (!has_fabric_traffic(graph, layout_)) {
      print_error(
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

  [[nodiscard]] std::set<std::filesystem::path> list_input_paths() const {
    return format_ == "chakra" ? chakra::list_trace_paths(input_path_, chakra_options_)
                               : std::set{input_path_};
  }

  // Beside the scenario, with a name that TOML can hold.
  static std::filesystem::path make_graph_path(const std::filesystem::path& scenario_path) {
    std::string name = scenario_path.extension() == ".toml" ? scenario_path.stem().string()
                                                            : scenario_path.filename().string();
    std::ranges::replace_if(name, is_control_character, '_');
    return scenario_path.parent_path() / (name + ".graph");
  }

  // A link in another directory and its target must both find the graph.
  [[nodiscard]] std::string format_graph_reference(const std::filesystem::path& graph_path) const {
    if (std::filesystem::equivalent(std::filesystem::absolute(output_path_).parent_path(),
                                    std::filesystem::absolute(graph_path).parent_path())) {
      return graph_path.filename().string();
    }
    std::string reference = std::filesystem::absolute(graph_path).string();
    if (std::ranges::any_of(reference, is_control_character)) {
      throw_option_error("--output", output_path_.string(),
                         "the path of the link's target has a control character");
    }
    return reference;
  }

  trace::ConvertedTrace convert_input() {
    if (format_ == "aicb") {
      aicb::ImportResult result = aicb::convert_workload(
          aicb::parse_workload(read_text_file(input_path_, aicb::kMaxWorkloadFileSize),
                               input_path_.string()),
          aicb_options_);
      description_ = result.description;
      return {std::move(result.graph), std::move(result.warnings), {}};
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
