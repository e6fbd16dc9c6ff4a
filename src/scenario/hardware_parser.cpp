#include "scenario/hardware_parser.hpp"

#include "scenario/limits.hpp"

namespace spray {

HardwareConfig parse_hardware(const ValueReader& value) {
  const TableReader table(value,
                          make_names("preset", "nic_link_delay_spread", "fabric_link_delay_spread",
                                     "clock_offset", "nic_latency", "post_interval"));
  constexpr std::array kPresets{HardwareConfig{}, kTypicalHardware};
  HardwareConfig config;
  if (const auto preset = table.find_value("preset")) {
    config = kPresets.at(preset->read_choice(make_names("ideal", "typical")));
  }
  constexpr Picoseconds kZero{0};
  table.read_duration("nic_link_delay_spread", config.nic_link_delay_spread, kZero,
                      kMaxHardwareDelay);
  table.read_duration("fabric_link_delay_spread", config.fabric_link_delay_spread, kZero,
                      kMaxHardwareDelay);
  table.read_duration("clock_offset", config.clock_offset, kZero, kMaxDelay);
  table.read_duration_range("nic_latency", config.nic_latency, kMaxHardwareDelay);
  table.read_duration_range("post_interval", config.post_interval, kMaxHardwareDelay);
  return config;
}

}  // namespace spray
