#include "scenario/graph_block.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.hpp"
#include "scenario/graph/graph_file.hpp"
#include "scenario/host_placement.hpp"
#include "scenario/limits.hpp"
#include "scenario/text.hpp"
#include "scenario/trace/goal_reader.hpp"

namespace spray {
namespace {

trace::ConvertedTrace read_graph_file(const TableReader& table,
                                      const std::filesystem::path& directory) {
  const ValueReader file = table.require_value("file");
  const std::filesystem::path path = directory / file.read_text();
  const auto format = table.find_value("format");
  const bool is_goal = format ? format->read_choice(make_names("spray", "goal")) == 1
                              : convert_to_lowercase(path.extension().string()) == ".goal";
  const auto unit = table.find_value("time_unit");
  if (unit && !is_goal) {
    unit->throw_error("applies only to format goal");
  }
  const Picoseconds time_unit =
      trace::kGoalTimeUnits.at(unit ? unit->read_choice(trace::kGoalTimeUnitNames) : 0);
  try {
    if (is_goal) {
      return trace::convert_trace(trace::read_goal_file(path, time_unit));
    }
    return {graph::parse_graph(read_text_file(path, kMaxGraphFileSize), path.string()), {}, {}};
  } catch (const InputError& error) {
    file.throw_error(error.what());
  }
}

void select_graph_hosts(const TableReader& table, std::uint32_t rank_count, TrafficBlock& block) {
  const std::vector<std::uint32_t> hosts = block.hosts.list_hosts();
  const std::uint32_t host_count = (rank_count + block.ranks_per_host - 1) / block.ranks_per_host;
  if (hosts.size() < host_count) {
    table.throw_error(
        "hosts",
        fmt::format(
            "the graph's {} ranks need {} hosts with ranks_per_host = {}, but the block has {}",
            rank_count, host_count, block.ranks_per_host, hosts.size()));
  }
  block.hosts = HostSet(std::span(hosts).first(host_count));
}

void parse_stragglers(const ValueReader& value, TrafficBlock& block) {
  for (const ValueReader& element : value.read_elements()) {
    const TableReader table(element, make_names("host", "factor"));
    const ValueReader host = table.require_value("host");
    block.stragglers.push_back(
        {host.read_integer(0, kMaxNicCount),
         table.require_value("factor").read_number(1.0, kMaxStragglerFactor)});
    if (!block.hosts.contains(block.stragglers.back().host)) {
      host.throw_error(
          fmt::format("the graph's ranks are on hosts {}", block.hosts.format_ranges()));
    }
  }
  std::ranges::sort(block.stragglers, {}, &Straggler::host);
  if (const auto duplicate = std::ranges::adjacent_find(block.stragglers, {}, &Straggler::host);
      duplicate != block.stragglers.end()) {
    value.throw_error(fmt::format("host {} is listed twice", duplicate->host));
  }
}

// Refuses a communicator whose transfers could join NICs that have no plane in common.
void check_planes(const TableReader& table, const Topology& topology, const graph::Graph& graph,
                  const TrafficBlock& block) {
  const std::uint32_t host_size = block.ranks_per_host;
  for (std::uint32_t communicator = 0; communicator < graph.get_communicator_count();
       ++communicator) {
    const std::span<const graph::Member> members = graph.get_members(communicator);
    const std::uint32_t stride = graph.count_members_per_host(communicator, host_size);
    for (std::size_t index = stride; index < members.size(); ++index) {
      const graph::Rank first = members[index - stride].rank;
      const graph::Rank second = members[index].rank;
      if (topology.get_location(first % host_size).plane_mask !=
          topology.get_location(second % host_size).plane_mask) {
        table.throw_error(
            "file",
            fmt::format("ranks {} and {} communicate, but their NICs have no plane in common; set "
                        R"(fabric.nic_ports = "all-planes", or ranks_per_host = 1)",
                        first, second));
      }
    }
  }
}

CollectiveKind get_collective_kind(TrafficPattern pattern) {
  const auto names = list_enum_names<CollectiveKind>();
  return static_cast<CollectiveKind>(std::ranges::find(names, get_enum_name(pattern)) -
                                     names.begin());
}

}  // namespace

void load_graph_block(const TableReader& table, const Topology& topology,
                      const std::filesystem::path& directory, TrafficBlock& block) {
  block.ranks_per_host = topology.get_config().nics_per_host;
  table.read_integer("ranks_per_host", block.ranks_per_host, 1, block.ranks_per_host);
  table.read_integer("iterations", block.iteration_count, 1, kMaxRepeatCount);
  if (const auto rate = table.find_value("intra_host_rate"); rate && !rate->is_word("unlimited")) {
    block.intra_host_rate = rate->read_rate(kMinLinkRate, kMaxIntraHostRate);
  }
  trace::ConvertedTrace file = read_graph_file(table, directory);
  graph::Graph& graph = file.graph;
  if (file.has_host_ranks && !table.find_value("ranks_per_host")) {
    block.ranks_per_host = 1;
  }
  select_graph_hosts(table, graph.get_rank_count(), block);
  if (const auto stragglers = table.find_value("stragglers")) {
    parse_stragglers(*stragglers, block);
  }
  check_planes(table, topology, graph, block);
  graph.set_algorithm(block.algorithm, block.channel_count);
  block.graph = graph::SharedGraph(std::move(graph), std::move(file.warnings));
}

void build_collective_graph(const TableReader& table, const FabricConfig& fabric,
                            std::uint64_t placement_seed, TrafficBlock& block) {
  const std::uint32_t group_size = block.get_full_group_size();
  const std::vector<std::uint32_t> hosts = order_hosts(block, fabric, group_size, placement_seed);
  const std::uint32_t remainder = block.hosts.get_host_count() % group_size;
  const std::uint32_t min_group_size = remainder > 1 ? remainder : group_size;
  if (block.root >= min_group_size) {
    table.throw_error("root", fmt::format("a group has only {} hosts", min_group_size));
  }
  block.min_size = block.max_size = table.require_value("size").read_size(
      0, std::min(kMaxCollectiveSize, min_group_size * transport::kMaxWriteSize));
  block.ranks_per_host = fabric.nics_per_host;

  graph::GraphBuilder builder;
  graph::NodeList nodes;
  nodes.add_node({.collective = {.size = block.min_size,
                                 .root = block.root,
                                 .kind = get_collective_kind(block.pattern)},
                  .kind = graph::NodeKind::kCollective},
                 {});
  const std::uint32_t program = builder.add_program(nodes);
  const std::vector<std::uint32_t> sorted_hosts = block.hosts.list_hosts();
  std::vector<std::optional<std::uint32_t>> communicators(hosts.size() *
                                                          fabric.nics_per_host);  // By rank.
  for (std::size_t begin = 0; begin + 1 < hosts.size() && group_size > 1; begin += group_size) {
    std::vector<graph::Rank> ranks;
    for (const std::uint32_t host :
         std::span(hosts).subspan(begin, std::min<std::size_t>(group_size, hosts.size() - begin))) {
      ranks.push_back(static_cast<graph::Rank>(std::ranges::lower_bound(sorted_hosts, host) -
                                               sorted_hosts.begin()) *
                      fabric.nics_per_host);
    }
    for (std::uint32_t nic = 0; nic < fabric.nics_per_host; ++nic) {
      const std::uint32_t communicator = builder.add_communicator(ranks);
      for (graph::Rank& rank : ranks) {
        communicators[rank++] = communicator;
      }
    }
  }
  for (const std::optional<std::uint32_t>& communicator : communicators) {
    if (communicator) {
      builder.add_rank(program, std::span(&*communicator, 1));
    } else {
      builder.add_rank(builder.add_program({}), {});  // Its host is alone in a group.
    }
  }
  graph::Graph graph = std::move(builder).build_graph();
  graph.set_algorithm(block.algorithm, block.channel_count);
  block.graph = graph::SharedGraph(std::move(graph));
}

Picoseconds bound_graph_time(const TrafficBlock& block) {
  using Time = std::chrono::duration<double, std::pico>;
  Time longest_time{0};
  for (const graph::Program& program : block.graph->get_programs()) {
    Time time{0};
    for (const graph::Program::Section& section : program.get_sections()) {
      for (std::uint32_t offset = 0; offset < section.length; ++offset) {
        time += Time(program.get_node(section.first_node + offset).operation->duration) *
                section.repeat_count;
      }
    }
    longest_time = std::max(longest_time, time);
  }
  const double factor = block.stragglers.empty()
                            ? 1.0
                            : std::ranges::max(block.stragglers, {}, &Straggler::factor).factor;
  return std::chrono::duration_cast<Picoseconds>(
      std::min<Time>(longest_time * factor * block.iteration_count, 2 * kMaxRunTime));
}

}  // namespace spray
