#include "scenario/traffic_parser.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/error.hpp"
#include "scenario/block_dependencies.hpp"
#include "scenario/connection_matrix.hpp"
#include "scenario/graph_block.hpp"
#include "scenario/host_placement.hpp"
#include "scenario/limits.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"
#include "scenario/write_list.hpp"

namespace spray {
namespace {

using namespace std::chrono_literals;
using enum TrafficPattern;

constexpr auto kTrafficKeys =
    make_names("pattern", "size", "hosts", "group_size", "placement", "skew", "writes", "overlap",
               "rounds", "start", "jitter", "senders", "receiver", "file", "format", "start_unit",
               "name", "after", "compute", "window", "priority", "stride", "reverse", "wrap",
               "scope", "every", "transpose", "algorithm", "channels", "root", "time_unit",
               "ranks_per_host", "iterations", "intra_host_rate", "stragglers");

HostSet parse_hosts(const TableReader& table, const FabricConfig& fabric) {
  const std::uint32_t last_host = fabric.host_count - 1;
  const std::optional<ValueReader> value = table.find_value("hosts");
  if (!value || value->is_word("all")) {
    return {0, last_host};
  }
  const std::string expectation = fmt::format(
      R"(expected "all" or an inclusive range within "0-{}", or a list such as "0-3,8-11")",
      last_host);
  const std::vector<ValueReader> elements = value->read_elements();
  std::vector<IntegerRange> ranges;
  for (const ValueReader& element : elements) {
    // A bare number could be a count of hosts, and [0, 7] a range, as well as host ids.
    if (parse_decimal(element.read_text()) && elements.size() <= 2) {
      value->throw_error(expectation);
    }
    for (const std::string_view token : split_tokens(element.read_text(), ",;")) {
      const std::optional<IntegerRange> range = parse_integer_range(token);
      if (!range || range->last > last_host) {
        value->throw_error(expectation);
      }
      ranges.push_back(*range);
    }
  }
  if (ranges.empty()) {
    value->throw_error(expectation);
  }
  std::ranges::sort(ranges, {}, &IntegerRange::first);
  HostSet hosts;
  for (const IntegerRange& range : ranges) {
    const auto first = static_cast<std::uint32_t>(range.first);
    if (hosts.contains(first)) {
      value->throw_error(fmt::format("the ranges overlap at host {}", first));
    }
    hosts.append_range(first, static_cast<std::uint32_t>(range.last));
  }
  return hosts;
}

// A key that the pattern ignores may only hold its default, so that no setting is silently lost.
void check_applicable_keys(const TableReader& table, const FabricConfig& fabric,
                           const TrafficBlock& block) {
  const TrafficBlock defaults;
  const TrafficPattern pattern = block.pattern;
  const auto require = [&](std::string_view key, bool is_acceptable) {
    if (!is_acceptable && table.find_value(key)) {
      table.throw_error(key, fmt::format("does not apply to pattern {}", get_enum_name(pattern)));
    }
  };
  const bool has_groups = block.has_groups();
  const bool has_file = pattern == kList || pattern == kGraph;
  const bool has_repetitions = !has_file && !block.is_collective();
  require("group_size", has_groups || block.group_size == defaults.group_size);
  require("placement", has_groups || block.placement == defaults.placement);
  require("scope", has_groups || block.scope == defaults.scope);
  require("reverse", block.is_ring() || !block.is_reversed);
  require("wrap", pattern == kRing || block.wraps);
  if (!block.wraps && block.round_count > 1 && pattern == kRing) {
    table.throw_error("wrap", "a ring with more than 1 round must wrap");
  }
  require("skew", pattern == kAllToAll || block.skew == defaults.skew);
  require("window", pattern == kAllToAll || block.window == defaults.window);
  require("rounds", pattern == kRing || block.round_count == defaults.round_count);
  require("senders", pattern == kIncast || block.sender_count == defaults.sender_count);
  require("receiver", pattern == kIncast || block.receiver == defaults.receiver);
  require("writes", has_repetitions || block.write_count == defaults.write_count);
  require("overlap", has_repetitions || !block.overlaps);
  require("hosts", pattern != kList || block.hosts.get_host_count() == fabric.host_count);
  require("size", !has_file);
  require("file", has_file);
  require("format", has_file);
  require("transpose", pattern == kAllToAll);
  require("algorithm",
          pattern == kAllReduce || pattern == kGraph || block.algorithm == defaults.algorithm);
  require("channels", block.is_collective() || pattern == kGraph ||
                          block.channel_count == defaults.channel_count);
  require("root", pattern == kBroadcast || pattern == kReduce || block.root == defaults.root);
  for (const char* key :
       {"time_unit", "ranks_per_host", "iterations", "intra_host_rate", "stragglers"}) {
    require(key, pattern == kGraph);
  }
  require("start_unit", pattern == kList);
  if (block.stride != 0 && block.placement != HostPlacement::kStrided) {
    table.throw_error("stride", "applies only to placement strided");
  }
}

// Makes the block's groups fit its hosts in each pod.
void limit_groups_to_pods(const TableReader& table, const FabricConfig& fabric,
                          TrafficBlock& block) {
  std::map<std::uint32_t, std::uint32_t> host_counts;  // By pod.
  for (const std::uint32_t host : block.hosts.list_hosts()) {
    ++host_counts[host / (fabric.host_count / fabric.pod_count)];
  }
  const std::uint32_t last_pod = host_counts.rbegin()->first;
  const std::uint32_t first_count = host_counts.begin()->second;
  if (host_counts.size() > 1 && (block.group_size == 0 || block.group_size > first_count)) {
    block.group_size = first_count;
  }
  for (const auto& [pod, count] : host_counts) {
    if (pod != last_pod && count % block.group_size != 0) {
      table.throw_error("scope", fmt::format("the {} hosts in pod {} are no multiple of "
                                             "group_size = {}",
                                             count, pod, block.group_size));
    }
  }
}

void parse_size_range(const TableReader& table, TrafficBlock& block) {
  const ValueReader value = table.require_value("size");
  const auto [low, high] = value.read_bounds();
  block.min_size = low.read_size(0, transport::kMaxWriteSize);
  block.max_size = high.read_size(block.min_size, transport::kMaxWriteSize);
  if (block.min_size == 0 && block.max_size != 0) {
    value.throw_error("a log-uniform range must start at 1 byte or more");
  }
}

void parse_collective(const TableReader& table, TrafficBlock& block) {
  const std::uint32_t group_size = block.get_full_group_size();
  const std::uint32_t last_group_size = block.hosts.get_host_count() % group_size;
  block.round_count = std::max(1U, block.count_collective_rounds(group_size));
  if (block.round_count > kMaxRepeatCount) {
    table.throw_error("group_size",
                      fmt::format("a group of {} hosts needs more than the limit of {} rounds",
                                  group_size, kMaxRepeatCount));
  }
  const std::uint32_t min_chunk_count = last_group_size > 1 ? last_group_size : group_size;
  block.min_size = block.max_size =
      table.require_value("size").read_size(0, min_chunk_count * transport::kMaxWriteSize);
}

void check_sender_count(const TableReader& table, const Topology& topology,
                        const TrafficBlock& block) {
  const std::uint32_t nics_per_host = topology.get_config().nics_per_host;
  const PlaneMask receiver_planes = topology.get_location(block.receiver).plane_mask;
  std::uint32_t candidates_per_host = 0;
  for (NicId nic = 0; nic < nics_per_host; ++nic) {
    candidates_per_host += topology.get_location(nic).plane_mask == receiver_planes ? 1 : 0;
  }
  const bool has_receiver = block.hosts.contains(block.receiver / nics_per_host);
  const std::uint32_t candidate_count =
      (block.hosts.get_host_count() - (has_receiver ? 1 : 0)) * candidates_per_host;
  if (block.sender_count > candidate_count) {
    table.throw_error("senders",
                      fmt::format("{} senders, but only {} NICs of other hosts can reach NIC {}",
                                  block.sender_count, candidate_count, block.receiver));
  }
}

void load_list_file(const TableReader& table, const Topology& topology,
                    const std::filesystem::path& directory, TrafficBlock& block) {
  const ValueReader file = table.require_value("file");
  const std::filesystem::path path = directory / file.read_text();
  const auto format = table.find_value("format");
  const bool is_matrix = format && format->read_choice(make_names("csv", "htsim")) == 1;
  if (!is_matrix && table.find_value("start_unit")) {
    table.throw_error("start_unit", "applies only to format htsim");
  }
  std::string text;
  try {
    text = read_text_file(path, kMaxListFileSize);
  } catch (const InputError& error) {
    file.throw_error(error.what());
  }
  if (is_matrix) {
    constexpr std::array<Picoseconds, 3> kStartUnits{1us, 1ns, Picoseconds{1}};
    const std::size_t unit_index =
        table.require_value("start_unit").read_choice(make_names("us", "ns", "ps"));
    ConnectionMatrix matrix =
        parse_connection_matrix(text, path.string(), kStartUnits.at(unit_index), topology);
    block.listed_writes = std::move(matrix.writes);
    block.trigger_count = matrix.trigger_count;
  } else {
    block.listed_writes = parse_write_list(text, path.string(), topology);
  }
  const std::span<const ListedWrite> rows = block.listed_writes;
  std::ranges::copy(rows.first(std::min(rows.size(), ListPreview::kMaxRowCount)),
                    std::back_inserter(block.list_preview.rows));
  std::sort(block.listed_writes.begin(), block.listed_writes.end());
}

TrafficBlock parse_traffic_block(const TableReader& table, const Topology& topology,
                                 std::uint64_t placement_seed,
                                 const std::filesystem::path& directory) {
  const FabricConfig& fabric = topology.get_config();
  TrafficBlock block;
  block.pattern = table.require_value("pattern").read_enum<TrafficPattern>();
  if (const auto name = table.find_value("name")) {
    block.name = name->read_name();
  }
  block.hosts = parse_hosts(table, fabric);
  table.read_integer("group_size", block.group_size, 0, kMaxNicCount);
  table.read_enum("placement", block.placement);
  table.read_integer("stride", block.stride, 0, kMaxNicCount);
  table.read_boolean("reverse", block.is_reversed);
  table.read_boolean("wrap", block.wraps);
  if (const auto skew = table.find_value("skew")) {
    block.skew = skew->read_number(0.0, kMaxSkew);
  }
  table.read_boolean("overlap", block.overlaps);
  table.read_integer("writes", block.write_count, 1,
                     block.overlaps ? kMaxOverlappingWriteCount : kMaxRepeatCount);
  table.read_integer("rounds", block.round_count, 1, kMaxRepeatCount);
  table.read_duration("start", block.start, 0ns, kMaxDelay);
  table.read_duration("jitter", block.jitter, 0ns, kMaxDelay);
  table.read_duration_range("compute", block.compute, kMaxDelay);
  table.read_integer("window", block.window, 0, kMaxRepeatCount);
  table.read_enum("priority", block.priority);
  table.read_integer("every", block.step_interval, 1, kMaxRepeatCount);
  table.read_integer("senders", block.sender_count, 1, kMaxNicCount);
  table.read_integer("receiver", block.receiver, 0, fabric.get_nic_count() - 1);
  table.read_enum("scope", block.scope);
  table.read_enum("algorithm", block.algorithm);
  table.read_integer("channels", block.channel_count, 1, kMaxChannelCount);
  table.read_integer("root", block.root, 0, kMaxNicCount);
  check_applicable_keys(table, fabric, block);
  if (block.scope == TrafficScope::kPod) {
    limit_groups_to_pods(table, fabric, block);
  }

  if (block.pattern == kList) {
    load_list_file(table, topology, directory, block);
    return block;
  }
  if (block.pattern == kGraph) {
    load_graph_block(table, topology, directory, block);
    return block;
  }
  if (block.pattern == kBroadcast || block.pattern == kReduce ||
      block.algorithm != CollectiveAlgorithm::kRing || block.channel_count != 1) {
    build_collective_graph(table, fabric, placement_seed, block);
  } else if (block.is_collective()) {
    parse_collective(table, block);
  } else if (table.find_value("size") || !table.find_value("transpose")) {
    parse_size_range(table, block);
  }
  if (block.pattern == kIncast) {
    check_sender_count(table, topology, block);
  } else if (block.hosts.get_host_count() < 2) {
    table.throw_error(
        "hosts", fmt::format("pattern {} needs 2 hosts or more", get_enum_name(block.pattern)));
  }
  return block;
}

// Gives `block` the groups and the sizes of the block that it transposes.
void copy_transposed_keys(const TableReader& table, const TrafficBlock& original,
                          TrafficBlock& block) {
  const auto copy_key = [&](std::string_view key, auto TrafficBlock::*member) {
    if (table.find_value(key) && block.*member != original.*member) {
      table.throw_error(key, "differs from the transposed block, whose value applies");
    }
    block.*member = original.*member;
  };
  copy_key("hosts", &TrafficBlock::hosts);
  copy_key("group_size", &TrafficBlock::group_size);
  copy_key("placement", &TrafficBlock::placement);
  copy_key("stride", &TrafficBlock::stride);
  copy_key("scope", &TrafficBlock::scope);
  copy_key("size", &TrafficBlock::min_size);
  copy_key("size", &TrafficBlock::max_size);
  copy_key("skew", &TrafficBlock::skew);
  copy_key("writes", &TrafficBlock::write_count);
  if (block.step_interval != original.step_interval) {
    table.throw_error("transpose",
                      fmt::format("requires the same every: {} here, and {} in that block",
                                  block.step_interval, original.step_interval));
  }
  if (block.overlaps && block.write_count > kMaxOverlappingWriteCount) {
    table.throw_error("overlap", fmt::format("more than the limit of {} overlapping writes",
                                             kMaxOverlappingWriteCount));
  }
}

// Sets the predecessors and the transposed blocks of `blocks`, which were read from `tables`.
void resolve_dependencies(std::span<const TableReader> tables, std::span<TrafficBlock> blocks) {
  std::map<std::string, std::uint32_t> indexes_by_name;
  std::vector<std::string_view> names;
  for (std::uint32_t index = 0; index < blocks.size(); ++index) {
    const std::string& name = blocks[index].name;
    if (name.empty()) {
      continue;
    }
    const auto [entry, is_new] = indexes_by_name.emplace(convert_to_lowercase(name), index);
    if (!is_new) {
      tables[index].throw_error(
          "name", fmt::format("duplicate name: traffic block {} has it too", entry->second));
    }
    names.emplace_back(name);
  }
  const auto find_block = [&](const TableReader& table, std::string_view key,
                              std::string_view name) {
    const auto entry = indexes_by_name.find(convert_to_lowercase(name));
    if (entry == indexes_by_name.end()) {
      table.throw_error(
          key, fmt::format("no traffic block has the name {}{}", quote_text(name),
                           names.empty()
                               ? ""
                               : "; the nearest is " + quote_text(find_nearest_name(name, names))));
    }
    return entry->second;
  };
  for (std::uint32_t index = 0; index < blocks.size(); ++index) {
    if (const auto name = tables[index].find_value("transpose")) {
      const std::uint32_t original = find_block(tables[index], "transpose", name->read_text());
      if (blocks[original].pattern != kAllToAll || tables[original].find_value("transpose")) {
        name->throw_error("expected an all-to-all block that has no transpose itself");
      }
      blocks[index].transposed_block = original;
      copy_transposed_keys(tables[index], blocks[original], blocks[index]);
    }
    const std::optional<ValueReader> after = tables[index].find_value("after");
    std::vector<std::uint32_t>& predecessors = blocks[index].predecessors;
    for (const ValueReader& element : after ? after->read_elements() : std::vector<ValueReader>{}) {
      predecessors.push_back(find_block(tables[index], "after", element.read_text()));
    }
    std::ranges::sort(predecessors);
    predecessors.erase(std::unique(predecessors.begin(), predecessors.end()), predecessors.end());
  }
}

void check_dependencies(std::span<const TableReader> tables, std::span<const TrafficBlock> blocks,
                        std::uint32_t step_count) {
  if (const std::vector<std::uint32_t> cycle = find_dependency_cycle(blocks); !cycle.empty()) {
    std::string text;
    for (const std::uint32_t index : cycle) {
      text += blocks[index].name + " after ";
    }
    tables[cycle.front()].throw_error(
        "after", fmt::format("dependency cycle: {}{}", text, blocks[cycle.front()].name));
  }
  std::vector<Picoseconds> chain_delays(blocks.size());
  for (const std::uint32_t index : sort_blocks_topologically(blocks)) {
    Picoseconds& delay = chain_delays[index];
    for (const std::uint32_t predecessor : blocks[index].predecessors) {
      delay = std::max(delay, chain_delays[predecessor]);
    }
    const std::vector<ListedWrite>& rows = blocks[index].listed_writes;
    delay += blocks[index].jitter + blocks[index].compute.max +
             (rows.empty() ? 0ns : std::ranges::max(rows, {}, &ListedWrite::start).start);
    if (blocks[index].pattern == kGraph) {
      delay += bound_graph_time(blocks[index]);
    }
    if (delay > kMaxRunTime) {
      tables[index].throw_error(
          blocks[index].pattern == kGraph ? "iterations" : "after",
          fmt::format("the delays of this dependency chain exceed the limit of {}",
                      format_duration(kMaxRunTime)));
    }
    if (const Picoseconds offset = blocks[index].start + delay;
        offset > kMaxTotalPostDelay / step_count) {
      tables[index].throw_error(
          "pattern",
          fmt::format("job.steps = {} times this block's delay of up to {} exceeds the "
                      "limit of {} of simulated time",
                      step_count, format_duration(offset), format_duration(kMaxTotalPostDelay)));
    }
  }
}

}  // namespace

std::vector<TrafficBlock> parse_traffic(std::span<const ValueReader> values,
                                        const Topology& topology, std::uint32_t step_count,
                                        std::uint64_t seed,
                                        const std::filesystem::path& directory) {
  std::vector<TableReader> tables;
  std::vector<TrafficBlock> blocks;
  std::size_t nic_count = 0;
  for (const ValueReader& value : values) {
    blocks.push_back(parse_traffic_block(tables.emplace_back(value, kTrafficKeys), topology,
                                         compute_placement_seed(seed, blocks.size()), directory));
    nic_count +=
        std::size_t{blocks.back().hosts.get_host_count()} * topology.get_config().nics_per_host;
    if (nic_count > kMaxBlockNicCount) {
      throw InputError(
          fmt::format("{}: more than the limit of {} [[traffic]] tables of this size; all together "
                      "may have {} NICs",
                      value.get_node().location, blocks.size() - 1, kMaxBlockNicCount));
    }
  }
  resolve_dependencies(tables, blocks);
  check_dependencies(tables, blocks, step_count);
  return blocks;
}

}  // namespace spray
