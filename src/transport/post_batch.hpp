#pragma once

#include <span>

#include "transport/nic_context.hpp"
#include "transport/write_queue.hpp"

namespace spray::transport {

struct PostedWrite {
  std::uint32_t peer_offset;  // The peer's id minus this NIC's, modulo 2^32.
  std::uint32_t write_index;
  std::uint32_t started_connection;  // The connection that this write made busy, or kNoIndex.
};

// Orders writes that were posted together by peer id, cyclically from this NIC's. If every member
// of a group serves its peers in that order, they never write to one receiver at once.
void sort_by_peer(std::span<PostedWrite> batch);

// If the sorted `batch` is this NIC's part of a uniform all-to-all, gives its writes the spines of
// a Latin square: stripe r between the members of ranks i and j takes spine a * i + j + r * stride.
// Every sender and every receiver then steps through the spines in turn, which bounds the queues of
// both tiers. No message is needed, since each member derives the same ranks from its own batch.
// Returns whether there is a square.
[[nodiscard]] bool assign_latin_square(const NicContext& nic, std::span<const PostedWrite> batch,
                                       WritePool& writes);

}  // namespace spray::transport
