#include "scenario/transport_parser.hpp"

#include <algorithm>
#include <iterator>
#include <vector>

#include "scenario/limits.hpp"

namespace spray {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kMaxQueuePairCount = 1024;

double read_gain(const ValueReader& value, const transport::Gain& gain) {
  const auto min = static_cast<std::int64_t>(gain.min_value);
  const auto max = static_cast<std::int64_t>(gain.max_value);
  switch (gain.unit) {
    case transport::Gain::Unit::kPicoseconds:
      return static_cast<double>(value.read_duration(Picoseconds{min}, Picoseconds{max}).count());
    case transport::Gain::Unit::kBytes:
      return static_cast<double>(value.read_size(min, max));
    default:
      return value.read_number(gain.min_value, gain.max_value);
  }
}

std::vector<std::string_view> list_gain_keys(std::string_view controller) {
  std::vector<std::string_view> keys;
  for (const transport::ControllerGain& gain : transport::list_gains()) {
    if (gain.controller == controller) {
      keys.push_back(gain.key);
    }
  }
  return keys;
}

void parse_gains(const TableReader& table, transport::TransportConfig& config) {
  for (std::size_t index = 0; index < transport::list_gains().size(); ++index) {
    const transport::ControllerGain& gain = transport::list_gains()[index];
    if (const auto gains = table.find_value(gain.controller)) {
      if (const auto value =
              TableReader(*gains, list_gain_keys(gain.controller)).find_value(gain.key)) {
        config.gains.at(index) = read_gain(*value, gain);
      }
    }
  }
}

}  // namespace

transport::TransportConfig parse_transport(const ValueReader& value) {
  std::vector<std::string_view> keys{
      "path_label", "path_selection", "queue_pairs",      "congestion_control", "tail_parity",
      "mtu",        "timeout",        "initial_sequence", "train_length"};
  std::ranges::copy_if(transport::list_congestion_controls(), std::back_inserter(keys),
                       [](std::string_view name) { return !list_gain_keys(name).empty(); });
  const TableReader table(value, keys);
  transport::TransportConfig config;
  table.read_enum("path_label", config.path_label);
  table.read_enum("path_selection", config.path_selection);
  table.read_enum("congestion_control", config.congestion_control);
  table.read_boolean("tail_parity", config.tail_parity);
  table.read_size("mtu", config.mtu, transport::kMinMtu, transport::kMaxMtu);
  table.read_duration("timeout", config.timeout, 1us, kMaxDelay);
  table.read_integer("initial_sequence", config.initial_sequence, 0, UINT32_MAX);
  table.read_integer("train_length", config.train_length, 1, transport::kMaxTrainLength);
  table.read_integer("queue_pairs", config.queue_pair_count, 1, kMaxQueuePairCount);
  parse_gains(table, config);
  return config;
}

}  // namespace spray
