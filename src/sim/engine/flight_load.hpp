#pragma once

#include <cstdint>

#include "sim/engine/model.hpp"

namespace spray::engine {

// Packets of the NICs of one leaf. A NIC's pools keep their peak size, whereas the leaf's tables
// and outboxes hold only the packets of the NICs that send at once.
struct PacketCounts {
  double peak_sum = 0.0;    // The sum of each NIC's own peak.
  double concurrent = 0.0;  // The peak of the sum.
};

// What the NICs of one leaf have in flight at the peak of a step, for the memory estimate.
struct FlightLoad {
  PacketCounts window;            // Sent and received in one window of the engine.
  PacketCounts round_trip;        // Sent in an unloaded round trip.
  PacketCounts hardware;          // Sent and received in HardwareConfig::get_max_round_trip_delay.
  double queued_share = 0.0;      // Of the packets: those of NICs that send for a whole round trip.
  double long_share = 0.0;        // The same for long enough to reach the queues' full depth.
  double exposed_share = 0.0;     // Of the packets: those of NICs that a fault can meet.
  double parity_row_count = 0.0;  // Of the blocks that the active NICs have open.
};

FlightLoad estimate_flight_load(const Model& model, std::uint32_t leaf);

}  // namespace spray::engine
