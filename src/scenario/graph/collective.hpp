#pragma once

#include <compare>
#include <cstdint>

#include "base/hash.hpp"

namespace spray {

enum class CollectiveKind : std::uint8_t {
  kAllReduce,
  kAllGather,
  kReduceScatter,
  kAllToAll,
  kBroadcast,
  kReduce,
  kGather,
  kScatter,
  kMessage  // From member 0 to member 1.
};
// kTree applies to kAllReduce: NCCL's double binary tree.
enum class CollectiveAlgorithm : std::uint8_t { kRing, kTree };

// One operation of a group of members. All of them pass the same values.
struct Collective {
  // The larger of a member's input and output: an all-gather's result, and an all-to-all's input
  // with the member's own part.
  std::uint64_t size = 0;
  std::uint32_t root = 0;  // The member index, for broadcast, reduce, gather and scatter.
  // Independent rings or tree pairs, each with an equal part of the buffer.
  std::uint16_t channel_count = 1;
  CollectiveKind kind = CollectiveKind::kMessage;
  CollectiveAlgorithm algorithm = CollectiveAlgorithm::kRing;

  [[nodiscard]] bool has_root() const {
    return kind >= CollectiveKind::kBroadcast && kind <= CollectiveKind::kScatter;
  }
  [[nodiscard]] std::uint64_t compute_hash(std::uint64_t seed) const {
    return hash_values(seed, size, root, channel_count, kind, algorithm);
  }
  auto operator<=>(const Collective&) const = default;
};

}  // namespace spray
