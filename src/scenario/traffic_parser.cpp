#include "scenario/traffic_parser.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "scenario/connection_matrix.hpp"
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
               "rounds", "start", "jitter", "senders", "receiver", "file", "format", "start_unit");

void parse_host_range(const TableReader& table, const FabricConfig& fabric, TrafficBlock& block) {
  block.last_host = fabric.host_count - 1;
  const std::optional<ValueReader> value = table.find_value("hosts");
  if (!value || value->is_word("all")) {
    return;
  }
  // A bare number could be a count of hosts as well as one host's id.
  const std::string_view text = value->read_text();
  const std::optional<IntegerRange> range = parse_integer_range(text);
  if (!range || range->last > block.last_host || parse_decimal(text)) {
    value->throw_error(
        fmt::format(R"(expected "all" or an inclusive range within "0-{}")", block.last_host));
  }
  block.first_host = static_cast<std::uint32_t>(range->first);
  block.last_host = static_cast<std::uint32_t>(range->last);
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
  const bool has_groups = pattern == kAllToAll || pattern == kRing;
  require("group_size", has_groups || block.group_size == defaults.group_size);
  require("placement", has_groups || block.placement == defaults.placement);
  require("skew", pattern == kAllToAll || block.skew == defaults.skew);
  require("rounds", pattern == kRing || block.round_count == defaults.round_count);
  require("senders", pattern == kIncast || block.sender_count == defaults.sender_count);
  require("receiver", pattern == kIncast || block.receiver == defaults.receiver);
  require("writes", pattern != kList || block.write_count == defaults.write_count);
  require("overlap", pattern != kList || !block.overlaps);
  require("hosts", pattern != kList || block.last_host - block.first_host + 1 == fabric.host_count);
  require("size", pattern != kList);
  require("file", pattern == kList);
  require("format", pattern == kList);
  require("start_unit", pattern == kList);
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

void check_sender_count(const TableReader& table, const Topology& topology,
                        const TrafficBlock& block) {
  const std::uint32_t nics_per_host = topology.get_config().nics_per_host;
  const PlaneMask receiver_planes = topology.get_location(block.receiver).plane_mask;
  std::uint32_t candidates_per_host = 0;
  for (NicId nic = 0; nic < nics_per_host; ++nic) {
    candidates_per_host += topology.get_location(nic).plane_mask == receiver_planes ? 1 : 0;
  }
  const std::uint32_t receiver_host = block.receiver / nics_per_host;
  const bool has_receiver = receiver_host >= block.first_host && receiver_host <= block.last_host;
  const std::uint32_t candidate_count =
      (block.last_host - block.first_host + (has_receiver ? 0 : 1)) * candidates_per_host;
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
  std::sort(block.listed_writes.begin(), block.listed_writes.end());
}

}  // namespace

TrafficBlock parse_traffic_block(const ValueReader& value, const Topology& topology,
                                 const std::filesystem::path& directory) {
  const FabricConfig& fabric = topology.get_config();
  const TableReader table(value, kTrafficKeys);
  TrafficBlock block;
  block.pattern = table.require_value("pattern").read_enum<TrafficPattern>();
  parse_host_range(table, fabric, block);
  table.read_integer("group_size", block.group_size, 0, kMaxNicCount);
  table.read_enum("placement", block.placement);
  if (const auto skew = table.find_value("skew")) {
    block.skew = skew->read_number(0.0, kMaxSkew);
  }
  table.read_boolean("overlap", block.overlaps);
  table.read_integer("writes", block.write_count, 1,
                     block.overlaps ? kMaxOverlappingWriteCount : kMaxRepeatCount);
  table.read_integer("rounds", block.round_count, 1, kMaxRepeatCount);
  table.read_duration("start", block.start, 0ns, kMaxDelay);
  table.read_duration("jitter", block.jitter, 0ns, kMaxDelay);
  table.read_integer("senders", block.sender_count, 1, kMaxNicCount);
  table.read_integer("receiver", block.receiver, 0, fabric.get_nic_count() - 1);
  check_applicable_keys(table, fabric, block);

  if (block.pattern == kList) {
    load_list_file(table, topology, directory, block);
    return block;
  }
  parse_size_range(table, block);
  if (block.pattern == kIncast) {
    check_sender_count(table, topology, block);
  } else if (block.first_host == block.last_host) {
    table.throw_error(
        "hosts", fmt::format("pattern {} needs 2 hosts or more", get_enum_name(block.pattern)));
  }
  return block;
}

}  // namespace spray
