#include "cluster/exchange/routing.hpp"

#include <algorithm>
#include <set>

#include "base/error.hpp"

namespace spray::cluster {
namespace {

constexpr std::uint32_t kMaxHopCount = 3;

// Up to these counts, one more hop costs more than the messages that it saves. See
// journal/cluster-routing.md.
constexpr std::uint32_t kMaxDirectOwnerCount = 24;
constexpr std::uint32_t kMaxGridOwnerCount = 196;

std::uint32_t choose_hop_count(std::uint32_t owner_count, RoutingMode mode) {
  if (mode == RoutingMode::kAuto) {
    return owner_count <= kMaxDirectOwnerCount ? 1 : (owner_count <= kMaxGridOwnerCount ? 2 : 3);
  }
  return mode == RoutingMode::kDirect ? 1 : (mode == RoutingMode::kGrid ? 2 : 3);
}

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

}  // namespace

std::uint32_t Routing::get_stride(std::uint32_t hop) const {
  std::uint32_t stride = 1;
  for (std::uint32_t index = 0; index < hop; ++index) {
    stride *= radices[index];
  }
  return stride;
}

std::optional<std::uint32_t> Routing::find_target(std::uint32_t rank, std::uint32_t hop,
                                                  std::uint32_t digit) const {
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

std::vector<std::uint32_t> Routing::list_sources(std::uint32_t rank, std::uint32_t hop) const {
  const std::uint32_t digit = get_digit(rank, hop);
  std::vector<std::uint32_t> sources;
  for (std::uint32_t source = 0; source < owner_count; ++source) {
    if (find_target(source, hop, digit) == rank) {
      sources.push_back(source);
    }
  }
  return sources;
}

std::vector<std::uint32_t> Routing::list_neighbors(std::uint32_t rank) const {
  if (rank >= owner_count) {
    return {};
  }
  std::set<std::uint32_t> neighbors;
  for (std::uint32_t hop = 0; hop < get_hop_count(); ++hop) {
    const std::vector<std::uint32_t> sources = list_sources(rank, hop);
    neighbors.insert(sources.begin(), sources.end());
    for (std::uint32_t digit = 0; digit < radices[hop]; ++digit) {
      neighbors.insert(find_target(rank, hop, digit).value_or(rank));
    }
  }
  neighbors.erase(rank);
  return {neighbors.begin(), neighbors.end()};
}

bool Routing::share_line(std::uint32_t rank, std::uint32_t other_rank) const {
  std::uint32_t difference_count = 0;
  for (std::uint32_t hop = 0; hop < get_hop_count(); ++hop) {
    difference_count += get_digit(rank, hop) != get_digit(other_rank, hop) ? 1 : 0;
  }
  return difference_count == 1;
}

void Routing::validate_shape(std::size_t member_count) const {
  SPRAY_CHECK(owner_count >= 1 && owner_count <= member_count);
  SPRAY_CHECK(!radices.empty() && radices.size() <= kMaxHopCount);
  std::uint32_t remaining_count = owner_count;
  for (std::uint32_t hop = 0; hop + 1 < get_hop_count(); ++hop) {
    SPRAY_CHECK(radices[hop] >= 1 && radices[hop] < remaining_count);
    remaining_count = (remaining_count + radices[hop] - 1) / radices[hop];
  }
  SPRAY_CHECK(radices.back() == remaining_count);
}

Routing plan_routing(std::uint32_t owner_count, RoutingMode mode) {
  Routing routing;
  routing.owner_count = owner_count;
  std::uint32_t remaining_count = owner_count;
  std::uint32_t degree = choose_hop_count(owner_count, mode);
  do {
    const std::uint32_t radix = compute_ceiling_root(remaining_count, degree--);
    routing.radices.push_back(radix);
    remaining_count = (remaining_count + radix - 1) / radix;
  } while (remaining_count > 1);
  return routing;
}

}  // namespace spray::cluster
