#pragma once

#include <cstdint>

#include "base/units.hpp"

namespace spray::transport {

// What a sender observed about some members of one data stripe. It is raw evidence for fault
// localization: it names the whole route, and does not depend on what the sender did about it.
struct RouteObservation {
  enum class Kind : std::uint16_t {  // NOLINT(performance-enum-size): leaves no padding.
    kLost,          // Declared lost, with no trimmed header or corrupt copy at the receiver.
    kSpuriousLoss,  // Cancels a kLost: the first transmission arrived after all.
    kLate,          // Arrived `excess_delay_ns` later than the sender's other routes explain.
  };

  NicId peer;
  PlaneMask planes;
  std::uint16_t label;
  Kind kind;
  std::uint32_t excess_delay_ns = 0;
};

}  // namespace spray::transport
