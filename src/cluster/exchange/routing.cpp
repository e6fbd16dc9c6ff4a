#include "cluster/exchange/routing.hpp"

#include <algorithm>
#include <cmath>
#include <set>
#include <span>

#include "base/error.hpp"

namespace spray::cluster {
namespace {

constexpr std::uint32_t kMaxHopCount = 3;

// Measured on virtual machines with a tunnelled network; see journal/pipelined-round.md. Seconds of
// CPU time to send and receive a message and a byte, and the delay of one more hop.
constexpr double kMessageCost = 150e-6;
constexpr double kByteCost = 11e-9;
constexpr double kHopDelay = 2.3e-3;

// Beyond this, the tails of a grid's messages cost more than a dragonfly's third hop.
constexpr std::uint32_t kMaxGridOwnerCount = 196;

// In a dragonfly. The slowest quarter of the owners then relays nothing.
constexpr double kRelaysPerOwner = 0.75;

std::uint32_t compute_ceiling_root(std::uint32_t value, std::uint32_t degree) {
  for (std::uint32_t root = 1;; ++root) {
    std::uint64_t power = 1;
    for (std::uint32_t index = 0; index < degree; ++index) {
      power *= root;
    }
    if (power >= value) {
      return root;
    }
  }
}

// Relays save messages, but add a hop and send most bytes twice.
RoutingMode choose_routing_mode(std::uint32_t owner_count, const OwnerProfile& owner) {
  const double side = compute_ceiling_root(owner_count, 2);
  const double saved_message_count = owner_count - 1 - 2 * (side - 1);
  const double relayed_size = owner.round_size * std::pow(1 - 1 / side, 2);
  const double saved_time = saved_message_count * kMessageCost - relayed_size * kByteCost;
  if (saved_time / std::max(1U, owner.thread_count / 2) <= kHopDelay) {
    return RoutingMode::kDirect;
  }
  return owner_count <= kMaxGridOwnerCount ? RoutingMode::kGrid : RoutingMode::kDragonfly;
}

std::vector<std::uint32_t> list_dragonfly_radices(std::uint32_t owner_count,
                                                  std::uint32_t group_count,
                                                  std::uint32_t relay_count) {
  return {relay_count, (group_count - 1) / relay_count + 1, (owner_count - 1) / group_count + 1};
}

Routing plan_dragonfly(std::uint32_t owner_count) {
  const std::uint32_t relay_count = std::max(1U, compute_ceiling_root(owner_count, 3) - 1);
  const std::uint32_t group_count =
      std::max(1U, static_cast<std::uint32_t>(kRelaysPerOwner * owner_count / relay_count));
  Routing routing;
  routing.owner_count = owner_count;
  routing.radices = list_dragonfly_radices(owner_count, group_count, relay_count);
  routing.group_relays.resize(group_count);
  for (std::uint32_t rank = 0; rank < group_count * relay_count; ++rank) {
    routing.group_relays[routing.get_group(rank)].push_back(rank);
  }
  return routing;
}

// Pairs each element at an even index with the next, and a last one that is left with the previous.
void add_partners(std::span<const std::uint32_t> ranks, std::uint32_t rank,
                  std::set<std::uint32_t>& partners) {
  for (std::size_t index = 0; ranks.size() > 1 && index < ranks.size(); index += 2) {
    const auto pair = ranks.subspan(std::min(index, ranks.size() - 2), 2);
    if (std::ranges::count(pair, rank) != 0) {
      partners.insert(pair.begin(), pair.end());
    }
  }
}

}  // namespace

std::uint32_t Routing::get_digit(std::uint32_t destination, std::uint32_t hop) const {
  if (!is_dragonfly()) {
    return destination / get_stride(hop) % radices[hop];
  }
  return hop + 1 == kMaxHopCount ? destination / get_group_count()
                                 : get_group(destination) / get_stride(hop) % radices[hop];
}

std::uint32_t Routing::get_prefix(std::uint32_t rank, std::uint32_t hop) const {
  if (!is_dragonfly() || hop + 1 == kMaxHopCount) {
    return rank;
  }
  return hop == 0 ? get_relay_index(rank) : get_group(rank);
}

std::uint32_t Routing::get_relay_index(std::uint32_t rank) const {
  const std::vector<std::uint32_t>& relays = group_relays[get_group(rank)];
  return static_cast<std::uint32_t>(std::ranges::find(relays, rank) - relays.begin());
}

std::optional<std::uint32_t> Routing::find_dragonfly_target(std::uint32_t rank, std::uint32_t hop,
                                                            std::uint32_t digit) const {
  const std::uint32_t group = get_group(rank);
  const std::uint32_t relay_count = radices.front();
  if (hop == 0) {
    return is_owner(rank) ? std::optional(group_relays[group][digit]) : std::nullopt;
  }
  const std::uint32_t relay_index = get_relay_index(rank);
  if (relay_index == relay_count) {
    return std::nullopt;
  }
  if (hop == 1) {
    const std::uint32_t target_group = digit * relay_count + relay_index;
    return target_group < get_group_count()
               ? std::optional(group_relays[target_group][group % relay_count])
               : std::nullopt;
  }
  const std::uint32_t target = digit * get_group_count() + group;
  return is_owner(target) ? std::optional(target) : std::nullopt;
}

std::uint32_t Routing::get_stride(std::uint32_t hop) const {
  std::uint32_t stride = 1;
  for (std::uint32_t index = 0; index < hop; ++index) {
    stride *= radices[index];
  }
  return stride;
}

std::optional<std::uint32_t> Routing::find_target(std::uint32_t rank, std::uint32_t hop,
                                                  std::uint32_t digit) const {
  if (is_dragonfly()) {
    return find_dragonfly_target(rank, hop, digit);
  }
  const std::uint32_t stride = get_stride(hop);
  const std::uint32_t own_digit = get_digit(rank, hop);
  const std::uint32_t target = rank - own_digit * stride + digit * stride;
  if (target < owner_count) {
    return target;
  }
  const std::uint32_t last_hop = get_hop_count() - 1;
  if (hop == last_hop) {
    return std::nullopt;
  }
  // Each sender picks another substitute, which spreads the missing rank's load.
  const std::uint32_t top_stride = get_stride(last_hop);
  return target % top_stride + (target + own_digit) % (radices[last_hop] - 1) * top_stride;
}

std::vector<std::uint32_t> Routing::list_targets(std::uint32_t rank, std::uint32_t hop) const {
  std::vector<std::uint32_t> targets;
  for (std::uint32_t digit = 0; digit < radices[hop]; ++digit) {
    if (const std::optional<std::uint32_t> target = find_target(rank, hop, digit)) {
      targets.push_back(*target);
    }
  }
  return targets;
}

std::vector<std::uint32_t> Routing::list_sources(std::uint32_t rank, std::uint32_t hop) const {
  const std::uint32_t digit = get_digit(get_prefix(rank, hop), hop);
  std::vector<std::uint32_t> sources;
  for (std::uint32_t source = 0; source < get_rank_count(); ++source) {
    if (find_target(source, hop, digit) == rank) {
      sources.push_back(source);
    }
  }
  return sources;
}

std::vector<std::uint32_t> Routing::list_neighbors(std::uint32_t rank) const {
  if (rank >= get_rank_count()) {
    return {};
  }
  std::set<std::uint32_t> neighbors;
  for (std::uint32_t hop = 0; hop < get_hop_count(); ++hop) {
    const std::vector<std::uint32_t> sources = list_sources(rank, hop);
    const std::vector<std::uint32_t> targets = list_targets(rank, hop);
    neighbors.insert(sources.begin(), sources.end());
    neighbors.insert(targets.begin(), targets.end());
    if (is_dragonfly() && !sources.empty()) {
      add_partners(list_targets(sources.front(), hop), rank, neighbors);
    }
  }
  neighbors.erase(rank);
  return {neighbors.begin(), neighbors.end()};
}

void Routing::validate_dragonfly() const {
  const auto relay_count = static_cast<std::uint32_t>(group_relays.front().size());
  SPRAY_CHECK(relay_count >= 1 && relay_count <= get_group_count() &&
              get_group_count() <= owner_count);
  SPRAY_CHECK(radices == list_dragonfly_radices(owner_count, get_group_count(), relay_count));
  for (std::uint32_t group = 0; group < get_group_count(); ++group) {
    SPRAY_CHECK(group_relays[group].size() == relay_count);
    for (std::uint32_t index = 0; index < relay_count; ++index) {
      const std::uint32_t rank = group_relays[group][index];
      SPRAY_CHECK(rank < get_rank_count() && get_group(rank) == group &&
                  get_relay_index(rank) == index);
    }
  }
  for (std::uint32_t rank = owner_count; rank < get_rank_count(); ++rank) {
    SPRAY_CHECK(get_relay_index(rank) < relay_count);
  }
}

void Routing::validate_shape(std::size_t member_count) const {
  SPRAY_CHECK(owner_count >= 1 && std::size_t{owner_count} + dedicated_relay_count <= member_count);
  if (is_dragonfly()) {
    validate_dragonfly();
    return;
  }
  SPRAY_CHECK(dedicated_relay_count == 0);
  SPRAY_CHECK(!radices.empty() && radices.size() <= kMaxHopCount);
  std::uint32_t remaining_count = owner_count;
  for (std::uint32_t hop = 0; hop + 1 < get_hop_count(); ++hop) {
    SPRAY_CHECK(radices[hop] >= 1 && radices[hop] < remaining_count);
    remaining_count = (remaining_count + radices[hop] - 1) / radices[hop];
  }
  SPRAY_CHECK(radices.back() == remaining_count);
}

Routing plan_routing(std::uint32_t owner_count, RoutingMode mode, const OwnerProfile& owner) {
  mode = mode == RoutingMode::kAuto ? choose_routing_mode(owner_count, owner) : mode;
  if (mode == RoutingMode::kDragonfly) {
    return plan_dragonfly(owner_count);
  }
  Routing routing;
  routing.owner_count = owner_count;
  std::uint32_t remaining_count = owner_count;
  std::uint32_t degree = mode == RoutingMode::kDirect ? 1 : (mode == RoutingMode::kGrid ? 2 : 3);
  do {
    const std::uint32_t radix = compute_ceiling_root(remaining_count, degree--);
    routing.radices.push_back(radix);
    remaining_count = (remaining_count + radix - 1) / radix;
  } while (remaining_count > 1);
  return routing;
}

}  // namespace spray::cluster
