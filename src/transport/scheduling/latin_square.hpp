#pragma once

#include "base/hash.hpp"
#include "transport/profile.hpp"
#include "transport/scheduling/rank_order.hpp"
#include "transport/write_queue.hpp"

namespace spray::transport {

// The spines of a write with an AllToAllHint: stripe r from rank i to rank j takes spine
// a * i + j + r * stride. Every sender and every receiver then steps through the spines in turn,
// which bounds the queues of both tiers at full load. The result is empty if that would not pay.
[[nodiscard]] inline SpineSequence compute_latin_square(const Profile& profile,
                                                        const WriteRequest& request) {
  // Until each spine has had several stripes, the random walk that the square prevents is shorter
  // than the uplink queue that it causes.
  constexpr std::uint64_t kMinStripesPerSpine = 5;
  const AllToAllHint hint = permute_ranks(profile, request.all_to_all);
  const std::uint32_t spine_count = profile.label_count;
  if (hint.group_size < 3 ||
      std::uint64_t{hint.group_size - 1} * profile.count_packets(request.size) <
          kMinStripesPerSpine * spine_count * profile.stripe_size) {
    return {};
  }
  // The NICs of a host send in step, each in its own group. Evenly spaced offsets make them one
  // stream with a shorter period, at both ends.
  const std::uint32_t host_size = profile.topology->get_config().nics_per_host;
  const std::uint64_t group_offset =
      reduce_to_range(hash_values(profile.seed, hint.root / host_size), spine_count) +
      hint.root % host_size * spine_count / host_size;
  // The factor spreads the members on one leaf, whose ranks are equidistant, over the spines. With
  // the stride a round continues where the last one ended, and each write visits every spine.
  return {.next = static_cast<std::uint16_t>(
              (std::uint64_t{hint.rank} * profile.port_stride + hint.peer_rank + group_offset) %
              spine_count),
          .stride = static_cast<std::uint16_t>(
              find_coprime((hint.group_size - 1) % spine_count, spine_count))};
}

}  // namespace spray::transport
