#pragma once

#include "transport/bits.hpp"
#include "transport/profile.hpp"
#include "transport/work.hpp"

namespace spray::transport {

// `hint` with each rank replaced by its index in the cyclic order of the turns. Adjacent ranks
// share a leaf and its faults, so they are spread evenly over a round that exceeds half a round
// trip. Once only they are left, a receiver would otherwise get their stripes in one burst a round.
[[nodiscard]] inline AllToAllHint permute_ranks(const Profile& profile, AllToAllHint hint) {
  if (!profile.paces_uplinks && 2 * hint.group_size * profile.slot_time > profile.round_trip) {
    const std::uint64_t stride = find_golden_stride(hint.group_size);
    hint.rank = static_cast<std::uint32_t>(hint.rank * stride % hint.group_size);
    hint.peer_rank = static_cast<std::uint32_t>(hint.peer_rank * stride % hint.group_size);
  }
  return hint;
}

}  // namespace spray::transport
