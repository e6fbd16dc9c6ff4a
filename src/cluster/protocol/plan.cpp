#include "cluster/protocol/plan.hpp"

#include <algorithm>
#include <numeric>

namespace spray::cluster {
namespace {

// The members without leaves that store the owners' images, if there are enough of them. Every
// round waits for a relay, so the others are preferred.
std::vector<std::uint32_t> list_dedicated_holders(const Plan& plan) {
  constexpr std::size_t kMaxOwnersPerSpare = 8;
  const std::uint32_t owner_count = plan.routing.owner_count;
  std::vector<std::uint32_t> holders(plan.members.size() - owner_count);
  if (2 * holders.size() < owner_count) {
    return {};
  }
  std::iota(holders.begin(), holders.end(), owner_count);
  std::vector<std::uint32_t> spares = holders;
  std::erase_if(spares, [&](std::uint32_t member) {
    const Replica* const replica = plan.find_member_replica(member);
    return replica != nullptr && !plan.routing.is_owner(replica->rank);
  });
  return kMaxOwnersPerSpare * spares.size() >= owner_count ? spares : holders;
}

// The members outside the zone of `member`, in the order in which it asks them for a copy. The
// members of a zone start at different indices, so that the copies spread evenly.
std::vector<std::uint32_t> list_other_zone_members(const Plan& plan, std::uint32_t member,
                                                   const std::vector<std::uint32_t>& holders) {
  const auto is_in_other_zone = [&](std::uint32_t other) {
    return plan.members[other].zone_id != plan.members[member].zone_id;
  };
  std::vector<std::uint32_t> candidates;
  std::size_t index_in_zone = 0;
  for (std::uint32_t other = 0; other < plan.members.size(); ++other) {
    if (is_in_other_zone(other)) {
      candidates.push_back(other);
    } else if (other < member) {
      ++index_in_zone;
    }
  }
  if (std::ranges::any_of(holders, is_in_other_zone)) {
    std::erase_if(candidates,
                  [&](std::uint32_t other) { return !std::ranges::binary_search(holders, other); });
  }
  if (!candidates.empty()) {
    const std::size_t first_index =
        (plan.members[member].zone_id % candidates.size() + index_in_zone) % candidates.size();
    std::ranges::rotate(candidates, candidates.begin() + static_cast<std::ptrdiff_t>(first_index));
  }
  return candidates;
}

}  // namespace

bool Plan::has_one_machine() const {
  return std::ranges::adjacent_find(members, std::not_equal_to{}, &PlanMember::machine_id) ==
         members.end();
}

bool Plan::keeps_any_leaf(std::uint32_t rank) const {
  SPRAY_CHECK(kept_leaves.empty() || kept_leaves.size() == leaf_owners.size());
  for (std::uint32_t leaf = 0; leaf < kept_leaves.size(); ++leaf) {
    if (keeps_leaf(leaf) && leaf_owners[leaf] == rank) {
      return true;
    }
  }
  return false;
}

std::vector<std::uint32_t> Plan::list_restored_leaves(std::uint32_t rank) const {
  std::vector<std::uint32_t> leaves;
  for (std::uint32_t leaf = 0; leaf < leaf_owners.size(); ++leaf) {
    if (leaf_owners[leaf] == rank && !keeps_leaf(leaf)) {
      leaves.push_back(leaf);
    }
  }
  return leaves;
}

const Replica* Plan::find_replica(std::uint32_t id) const {
  const auto replica = std::ranges::find(replicas, id, &Replica::id);
  return replica == replicas.end() ? nullptr : &*replica;
}

const Replica* Plan::find_member_replica(std::uint32_t member) const {
  const auto replica = std::ranges::find(replicas, member, &Replica::member);
  return replica == replicas.end() ? nullptr : &*replica;
}

const Replica& Plan::get_owner(std::uint32_t rank) const {
  const auto replica = std::ranges::find(replicas, rank, &Replica::rank);
  SPRAY_CHECK(replica != replicas.end());
  return *replica;
}

std::vector<std::uint32_t> Plan::list_members_by_rank() const {
  std::vector<std::uint32_t> order;
  std::vector<bool> is_owner(members.size());
  for (std::uint32_t rank = 0; rank < routing.owner_count; ++rank) {
    is_owner[order.emplace_back(get_owner(rank).member)] = true;
  }
  for (std::uint32_t member = 0; member < members.size(); ++member) {
    if (!is_owner[member]) {
      order.push_back(member);
    }
  }
  return order;
}

std::vector<std::uint32_t> Plan::list_copy_targets(std::uint32_t member) const {
  constexpr std::size_t kMaxTargetCount = 3;
  const auto member_count = static_cast<std::uint32_t>(members.size());
  const std::vector<std::uint32_t> holders = list_dedicated_holders(*this);
  // A holder without leaves can take a leaf over with no transfer. Otherwise the holder is half the
  // ranks away, because machines that join together tend to fail together.
  const std::uint32_t first_target =
      holders.empty() ? member + member_count / 2 : holders[member % holders.size()];
  std::vector<std::uint32_t> targets;
  const auto add_target = [&](std::uint32_t target, std::size_t max_count) {
    const auto shares_storage = [&](std::uint32_t other) {
      return members[other].storage_id == members[target].storage_id;
    };
    if (targets.size() < max_count && !shares_storage(member) &&
        std::ranges::none_of(targets, shares_storage)) {
      targets.push_back(target);
    }
  };
  // The last target may be in any zone, in case the first two fail together.
  for (const std::uint32_t target : list_other_zone_members(*this, member, holders)) {
    add_target(target, kMaxTargetCount - 1);
  }
  for (const bool allows_same_machine : {false, true}) {
    for (std::uint32_t offset = 0; offset < member_count; ++offset) {
      const std::uint32_t target = (first_target + offset) % member_count;
      if (allows_same_machine || members[target].machine_id != members[member].machine_id) {
        add_target(target, kMaxTargetCount);
      }
    }
  }
  return targets;
}

Liveness compute_link_liveness(const Liveness& own_liveness, const Liveness& peer_liveness) {
  return {own_liveness.keepalive_interval,
          std::max(own_liveness.timeout, peer_liveness.timeout) * 3 / 2};
}

void Plan::validate_roles() const {
  routing.validate_shape(members.size());
  for (const Replica& replica : replicas) {
    SPRAY_CHECK(replica.rank < routing.get_rank_count() && replica.member < members.size());
  }
  SPRAY_CHECK(log_sources.empty() || (std::ranges::max(log_sources) < members.size() &&
                                      kept_leaves.size() == leaf_owners.size()));
}

void Plan::validate_shape(std::uint32_t leaf_count) const {
  validate_roles();
  SPRAY_CHECK(leaf_owners.size() == leaf_count);
  SPRAY_CHECK(std::ranges::max(leaf_owners) < routing.owner_count);
  SPRAY_CHECK(kept_leaves.size() == (continued_epoch == 0 ? 0 : leaf_count));
  const std::size_t image_count = checkpoint.sequence == 0 ? 0 : leaf_count;
  SPRAY_CHECK(checkpoint.image_checksums.size() == image_count);
  SPRAY_CHECK(image_holders.size() == image_count);
  for (const auto& holders : image_holders) {
    SPRAY_CHECK(holders.empty() || std::ranges::max(holders) < members.size());
  }
}

}  // namespace spray::cluster
