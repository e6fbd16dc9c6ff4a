#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace spray::transport {

// A parameter of a congestion controller: a key of the scenario's table [transport.NAME].
struct Gain {
  enum class Unit : std::uint8_t { kNumber, kPicoseconds, kBytes };

  std::string_view key;
  double default_value;
  double min_value;
  double max_value;
  Unit unit = Unit::kNumber;
};

// Of one controller, in the order of its `kGains`.
inline constexpr std::size_t kMaxGainCount = 8;
using GainValues = std::array<float, kMaxGainCount>;

}  // namespace spray::transport
