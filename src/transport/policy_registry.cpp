#include "transport/policy_registry.hpp"

#include <vector>

#include "transport/congestion/congestion_controller.hpp"
#include "transport/path/path_policy.hpp"

namespace spray::transport {

std::span<const std::string_view> list_path_selections() {
  static const std::vector<std::string_view> kNames = PathPolicy::list_names();
  return kNames;
}

std::span<const std::string_view> list_congestion_controls() {
  static const std::vector<std::string_view> kNames = CongestionController::list_names();
  return kNames;
}

std::span<const ControllerGain> list_gains() {
  static const std::vector<ControllerGain> kAllGains = [] {
    std::vector<ControllerGain> gains;
    CongestionController::visit_types([&]<typename Controller>() {
      static_assert(Controller::kGains.size() <= kMaxGainCount);
      for (const Gain& gain : Controller::kGains) {
        gains.push_back({gain, Controller::kName});
      }
    });
    SPRAY_CHECK(gains.size() <= TransportConfig{}.gains.size());
    return gains;
  }();
  return kAllGains;
}

GainValues resolve_gains(const TransportConfig& config) {
  const std::string_view name =
      list_congestion_controls()[static_cast<std::size_t>(config.congestion_control)];
  GainValues values{};
  std::size_t count = 0;
  for (std::size_t index = 0; index < list_gains().size(); ++index) {
    if (const ControllerGain& gain = list_gains()[index]; gain.controller == name) {
      values.at(count++) = static_cast<float>(config.gains.at(index).value_or(gain.default_value));
    }
  }
  return values;
}

}  // namespace spray::transport
