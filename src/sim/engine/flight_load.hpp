#pragma once

#include <cstdint>

#include "sim/engine/model.hpp"

namespace spray::engine {

// What the NICs of one leaf have in flight at the peak of a step, for the memory estimate.
struct FlightLoad {
  double active_share = 1.0;      // Of the NICs: those that send at once, in spite of their jitter.
  double queued_share = 0.0;      // Of the packets: those of NICs that send for a whole round trip.
  double packet_count = 0.0;      // That the active NICs send in a round trip.
  double parity_row_count = 0.0;  // Of the blocks that the active NICs have open.
};

FlightLoad estimate_flight_load(const Model& model, std::uint32_t leaf);

}  // namespace spray::engine
