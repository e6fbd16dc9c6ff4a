#pragma once

#include "transport/congestion/rate_granter.hpp"
#include "transport/sequence_heap.hpp"
#include "transport/sequence_tracker.hpp"

namespace spray::transport {

// The receiver's state for one source. Kept for as long as the endpoint lives: it is what rejects a
// late duplicate.
struct alignas(32) ReceiveConnection {
  SequenceSet placed;
  std::uint32_t incarnation = 0;
  std::uint32_t end_sequence = 0;  // Follows the last packet that is known to be posted.
  SequenceHeap deliveries{};
  RateGranter::Entry sender{};

  [[nodiscard]] bool has_incomplete_write() const {
    return compute_distance(placed.cumulative, end_sequence) > 0;
  }
};

}  // namespace spray::transport
