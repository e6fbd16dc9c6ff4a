#pragma once

#include <cstdint>

#include "base/units.hpp"

namespace spray {

// The transport's statuses, then those that only the simulated host can give.
enum class WriteOutcome : std::uint8_t {
  kOk,
  kTimeout,
  kInvalidKey,
  kOutOfBounds,
  kFlushed,
  kHostCrashed,
  kCancelled
};

// One write with both ends' halves joined: a row of writes.csv. A time that never came is kNever.
struct WriteRecord {
  std::uint32_t step;
  std::uint32_t traffic_block;
  NicId source;
  NicId destination;
  std::uint64_t connection;
  std::uint64_t message;
  std::uint64_t size;
  Picoseconds post_time;
  Picoseconds first_placement_time;
  Picoseconds placement_time;
  Picoseconds delivery_time;
  Picoseconds completion_time;
  Picoseconds max_gap;
  WriteOutcome outcome;
  bool ends_block = false;  // It was the last of a block with successors on one of its NICs.
  std::uint32_t incoming_index = 0;
};

}  // namespace spray
