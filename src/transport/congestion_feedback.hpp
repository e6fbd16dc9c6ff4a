#pragma once

#include <cstdint>

#include "base/units.hpp"

namespace spray::transport {

inline float convert_to_float(Picoseconds duration) { return static_cast<float>(duration.count()); }

// What one ACK, or one loss to congestion, says about the path. Times are in picoseconds.
struct CongestionFeedback {
  Picoseconds send_time;
  float base_round_trip = 0;
  float queueing_delay = 0;  // Mean over the arrived packets.
  std::uint32_t arrived_count = 0;
  std::uint32_t dropped_count = 0;  // Trimmed, or lost to a full queue.
  bool is_marked = false;
  bool is_dropped_at_last_hop = false;
  // The receiver's report; `sender_count` is 0 if there is none.
  std::uint32_t sender_count = 0;
  float trim_share = 0;
  float mark_share = 0;
};

}  // namespace spray::transport
