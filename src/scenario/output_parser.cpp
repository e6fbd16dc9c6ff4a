#include "scenario/output_parser.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/fault_keys.hpp"
#include "scenario/limits.hpp"
#include "scenario/target_set.hpp"

namespace spray {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kMaxWatchedCount = 100'000;

// An omitted coordinate stands for all its values.
void add_watched_targets(const ValueReader& value, const Topology& topology,
                         std::vector<Fault>& targets) {
  std::vector<std::string_view> keys{"target", "lanes", "index"};
  for (const FaultCoordinate& coordinate : kFaultCoordinates) {
    keys.push_back(coordinate.key);
  }
  const TargetSet set(TableReader(value, keys), topology);
  const std::uint32_t host_size = topology.get_config().nics_per_host;
  for (std::uint64_t index = 0; index < set.get_size(); ++index) {
    Fault target{.target = set.get_target(),
                 .has_pod = has_pod_coordinate(set.get_target(), topology.get_config())};
    const std::uint32_t lane_count = set.assign_target(index, target);
    if (target.target == FaultTarget::kHost) {
      for (NicId nic = target.host * host_size; nic < (target.host + 1) * host_size; ++nic) {
        targets.push_back({.target = FaultTarget::kNic, .nic = nic});
      }
    } else {
      for (std::uint32_t lane = 0; lane < lane_count; ++lane, ++target.spine) {
        targets.push_back(target);
      }
    }
    if (targets.size() > kMaxWatchedCount) {
      value.throw_error(fmt::format(
          "names more than the limit of {} components; give more coordinates, or a wider target",
          kMaxWatchedCount));
    }
  }
}

void parse_watched_links(const ValueReader& value, const Topology& topology, OutputConfig& config) {
  if (value.get_node().kind == DocumentNode::Kind::kScalar) {
    config.deepest_port_count = value.read_integer(0, kMaxWatchedCount);
    return;
  }
  for (const ValueReader& element : value.read_elements()) {
    add_watched_targets(element, topology, config.watched_targets);
  }
}

}  // namespace

OutputConfig parse_output(const ValueReader& value, const Topology& topology) {
  const TableReader table(value, make_names("writes", "bin", "watch_nics", "watch_links"));
  OutputConfig config;
  if (const auto writes = table.find_value("writes"); writes && !writes->is_word("true")) {
    config.write_share = writes->is_word("false") ? 0.0 : writes->read_number(0.0, 1.0);
  }
  table.read_duration("bin", config.bin, 1ns, kMaxDelay);
  const auto watched = table.find_value("watch_nics");
  config.watches_all_nics = watched && watched->is_word("all");
  if (watched && !config.watches_all_nics) {
    std::vector<NicId>& nics = config.watched_nics;
    for (const ValueReader& element : watched->read_elements()) {
      nics.push_back(element.read_integer(0, topology.get_config().get_nic_count() - 1));
    }
    std::sort(nics.begin(), nics.end());
    nics.erase(std::unique(nics.begin(), nics.end()), nics.end());
  }
  if (const auto links = table.find_value("watch_links")) {
    parse_watched_links(*links, topology, config);
  }
  return config;
}

}  // namespace spray
