#pragma once

#include <cstdint>

#include "base/instruction_set.hpp"
#include "sim/fabric/lane.hpp"
#include "sim/fabric/lane_matrix.hpp"

namespace spray::fabric {

// A sort of the arrivals of a block of NICs, with one lane in each word of a vector.
struct MatrixSort {
  Buffer<Packet>* packets;  // At most LaneMatrix::kMaxRowCount for each lane on average.
  // By lane: packets that are in order, and probably precede the others. Padded like a Lane.
  const std::span<const Packet>* prefixes;
  NicLanes layout;
  TimeRange range;
  LaneMatrix* matrix;
  Packet* output;       // Has room for the lanes, their sentinels and the padding.
  Buffer<Lane>* lanes;  // Gets those that are not empty.
  Buffer<std::uint32_t>* unordered_lanes;  // Gets those whose order is not final.
};

// Returns false, without a result, if a lane is too long or a packet too far from `sort.range`.
// Requires InstructionSet::kAvx2 or more.
bool try_sort_in_matrix(InstructionSet instruction_set, const MatrixSort& sort);

}  // namespace spray::fabric
