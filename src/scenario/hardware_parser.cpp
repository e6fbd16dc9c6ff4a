#include "scenario/hardware_parser.hpp"

#include <algorithm>

#include "scenario/limits.hpp"

namespace spray {

HardwareConfig parse_hardware(const ValueReader& value) {
  constexpr auto kKeys = make_names("preset", "nic_link_delay_spread", "fabric_link_delay_spread",
                                    "clock_offset", "nic_latency", "post_interval");
  const TableReader table(value, kKeys);
  constexpr std::array kPresets{HardwareConfig{}, kTypicalHardware};
  HardwareConfig config;
  const auto preset = table.find_value("preset");
  if (preset) {
    config = kPresets.at(preset->read_choice(make_names("ideal", "typical")));
  }
  const HardwareConfig preset_config = config;
  constexpr Picoseconds kZero{0};
  table.read_duration("nic_link_delay_spread", config.nic_link_delay_spread, kZero,
                      kMaxHardwareDelay);
  table.read_duration("fabric_link_delay_spread", config.fabric_link_delay_spread, kZero,
                      kMaxHardwareDelay);
  table.read_duration("clock_offset", config.clock_offset, kZero, kMaxDelay);
  table.read_duration_range("nic_latency", config.nic_latency, kMaxHardwareDelay);
  table.read_duration_range("post_interval", config.post_interval, kMaxHardwareDelay);
  // A resolved scenario has every key.
  if (!preset || !preset->get_node().is_override() ||
      !std::ranges::all_of(std::span(kKeys).subspan(1), [&table](std::string_view key) {
        return table.find_value(key).has_value();
      })) {
    return config;
  }
  const auto differs_in_file = [&](std::string_view key, auto member) {
    const auto key_value = table.find_value(key);
    return key_value && !key_value->get_node().is_override() &&
           config.*member != preset_config.*member;
  };
  if (differs_in_file("nic_link_delay_spread", &HardwareConfig::nic_link_delay_spread) ||
      differs_in_file("fabric_link_delay_spread", &HardwareConfig::fabric_link_delay_spread) ||
      differs_in_file("clock_offset", &HardwareConfig::clock_offset) ||
      differs_in_file("nic_latency", &HardwareConfig::nic_latency) ||
      differs_in_file("post_interval", &HardwareConfig::post_interval)) {
    preset->throw_error(
        "it has no effect, since every other key of [hardware] is set; put --set hardware= before "
        "it");
  }
  return config;
}

}  // namespace spray
