#include "cluster/protocol/plan.hpp"

#include <algorithm>

namespace spray::cluster {

std::vector<std::uint32_t> Plan::list_replica_targets(std::uint32_t rank) const {
  constexpr std::size_t kMaxTargetCount = 3;
  const auto member_count = static_cast<std::uint32_t>(members.size());
  const std::uint32_t idle_count = member_count - routing.owner_count;
  // A holder without leaves can take a leaf over with no transfer. Otherwise the holder is half the
  // ranks away, because machines that join together tend to fail together.
  const std::uint32_t first_target = 2 * idle_count >= routing.owner_count
                                         ? routing.owner_count + rank % idle_count
                                         : rank + member_count / 2;
  std::vector<std::uint32_t> targets;
  for (const bool allows_same_machine : {false, true}) {
    for (std::uint32_t offset = 0; offset < member_count; ++offset) {
      const std::uint32_t target = (first_target + offset) % member_count;
      const auto shares_storage = [&](std::uint32_t other) {
        return members[other].storage_id == members[target].storage_id;
      };
      if (targets.size() < kMaxTargetCount && !shares_storage(rank) &&
          std::ranges::none_of(targets, shares_storage) &&
          (allows_same_machine || members[target].machine_id != members[rank].machine_id)) {
        targets.push_back(target);
      }
    }
  }
  return targets;
}

Liveness Plan::get_link_liveness(std::uint32_t rank, std::uint32_t peer) const {
  const Liveness& liveness = members[rank].liveness;
  return {liveness.keepalive_interval,
          std::max(liveness.timeout, members[peer].liveness.timeout) * 3 / 2};
}

void Plan::validate_shape(std::uint32_t leaf_count) const {
  routing.validate_shape(members.size());
  SPRAY_CHECK(leaf_owners.size() == leaf_count);
  SPRAY_CHECK(std::ranges::max(leaf_owners) < routing.owner_count);
  const std::size_t image_count = checkpoint.sequence == 0 ? 0 : leaf_count;
  SPRAY_CHECK(checkpoint.image_checksums.size() == image_count);
  SPRAY_CHECK(image_holders.size() == image_count);
  for (const auto& holders : image_holders) {
    SPRAY_CHECK(holders.empty() || std::ranges::max(holders) < members.size());
  }
}

}  // namespace spray::cluster
