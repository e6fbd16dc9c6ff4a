#pragma once

#include <vector>

#include "host/collectives/schedule.hpp"

// The schedules of the collectives. A vector of parts has one for each rank. The buffers must stay
// valid until the schedule has run. An output must overlap no other buffer, except that a rank's
// own part may be the same range as its other buffer.
//
// No rank finishes a collective before it has learnt that every rank has its signature. The first
// message of lane 0 always goes to the previous rank, so a mismatch shows without a timeout.
namespace spray::collectives {

struct Membership {
  int rank = 0;
  int rank_count = 1;
};

struct Reduction {
  std::size_t element_size = 1;
  // Combines two ranges of equal size. `output` may be either. With `is_last`, the result includes
  // every rank.
  std::function<void(Bytes output, Bytes partial, Bytes local, bool is_last)> combine;
};

// Adds in the order of Gloo's ring, so that floating-point results equal Gloo's bit for bit.
Schedule make_all_reduce(Membership member, Bytes buffer, const Reduction& reduction);
// The same, but if the ranks differ in `layout` it sets `has_mismatch` on every rank, and changes
// no buffer.
Schedule make_tentative_all_reduce(Membership member, Bytes buffer, const Reduction& reduction,
                                   std::uint64_t layout,
                                   const std::shared_ptr<std::atomic<bool>>& has_mismatch);
Schedule make_reduce_scatter(Membership member, Bytes output, std::vector<Bytes> input_parts,
                             const Reduction& reduction);
Schedule make_all_gather(Membership member, std::vector<Bytes> output_parts, Bytes input);

// The buffer changes only at the root.
Schedule make_reduce(Membership member, Bytes buffer, int root, const Reduction& reduction);
Schedule make_broadcast(Membership member, Bytes buffer, int root);

// Only the root has parts.
Schedule make_gather(Membership member, std::vector<Bytes> output_parts, Bytes input, int root);
Schedule make_scatter(Membership member, Bytes output, std::vector<Bytes> input_parts, int root);

Schedule make_all_to_all(Membership member, std::vector<Bytes> output_parts,
                         std::vector<Bytes> input_parts);
Schedule make_barrier(Membership member);

// A send or a receive outside the collectives.
Schedule make_single_step(Step step);

}  // namespace spray::collectives
