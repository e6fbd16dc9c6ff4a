#pragma once

#include <algorithm>

#include "base/units.hpp"
#include "scenario/duration_range.hpp"

namespace spray {

// How the hardware departs from the fabric's nominal shape: the [hardware] table of a scenario.
// The transport never receives it.
struct HardwareConfig {
  // Each link adds a fixed uniform draw up to its spread to FabricConfig::link_delay.
  Picoseconds nic_link_delay_spread{0};
  Picoseconds fabric_link_delay_spread{0};
  Picoseconds clock_offset{0};  // Each NIC's clock is ahead by a fixed uniform draw up to this.
  DurationRange nic_latency;    // Of a stripe's fetch, and of a stripe or control packet received.
  DurationRange post_interval;  // Between two posts of one NIC.

  // The most that these add to a packet's way from a transport or a switch port to the next port.
  [[nodiscard]] constexpr Picoseconds get_max_hop_delay() const {
    return std::max(fabric_link_delay_spread, nic_latency.max + nic_link_delay_spread);
  }

  // The most that these add to the round trip of a data packet and its ACK.
  [[nodiscard]] constexpr Picoseconds get_max_round_trip_delay() const {
    return 4 * (nic_link_delay_spread + fabric_link_delay_spread) + 3 * nic_latency.max;
  }

  bool operator==(const HardwareConfig&) const = default;
};

// preset = "typical".
inline constexpr HardwareConfig kTypicalHardware{
    .nic_link_delay_spread = std::chrono::nanoseconds{200},
    .fabric_link_delay_spread = std::chrono::microseconds{2},
    .clock_offset = std::chrono::microseconds{1},
    .nic_latency = {std::chrono::nanoseconds{600}, std::chrono::nanoseconds{1400}},
    .post_interval = {std::chrono::nanoseconds{200}, std::chrono::microseconds{1}}};

}  // namespace spray
