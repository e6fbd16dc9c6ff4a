#pragma once

#include <span>
#include <string_view>

#include "transport/config.hpp"
#include "transport/gains.hpp"

// What the lists PathPolicy and CongestionController offer to a scenario.
namespace spray::transport {

// A value of PathSelection or CongestionControl is an index into these.
std::span<const std::string_view> list_path_selections();
std::span<const std::string_view> list_congestion_controls();

struct ControllerGain : Gain {
  std::string_view controller;
};
// Of all controllers.
std::span<const ControllerGain> list_gains();
// Those of the selected controller, with the defaults where `config` has none.
GainValues resolve_gains(const TransportConfig& config);

}  // namespace spray::transport
