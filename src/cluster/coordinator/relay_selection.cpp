#include "cluster/coordinator/relay_selection.hpp"

#include <algorithm>

namespace spray::cluster {
namespace {

// Relative to the median worker. A slower one has steal time, and delays every message.
constexpr double kMinRelaySpeed = 0.6;

// The fastest first.
std::vector<std::uint32_t> list_relay_candidates(std::span<const WorkerCapacity> capacities,
                                                 std::uint32_t owner_count) {
  std::vector<std::uint32_t> members;
  for (std::uint32_t member = owner_count; member < capacities.size(); ++member) {
    if (capacities[member].thread_speed >= kMinRelaySpeed) {
      members.push_back(member);
    }
  }
  std::ranges::stable_sort(members, std::greater{},
                           [&](std::uint32_t member) { return capacities[member].thread_speed; });
  return members;
}

}  // namespace

void select_relays(std::span<const WorkerCapacity> capacities,
                   std::span<const double> compute_times, std::size_t spare_count, Plan& plan) {
  Routing& routing = plan.routing;
  if (!routing.is_dragonfly() || routing.owner_count == 1) {
    return;
  }
  const std::size_t group_count = routing.group_relays.size();
  const std::size_t relay_count = routing.radices.front();  // Of a group.
  std::vector<std::vector<std::uint32_t>> groups(group_count);
  for (std::uint32_t rank = 0; rank < routing.owner_count; ++rank) {
    groups[routing.get_group(rank)].push_back(rank);
  }
  for (std::vector<std::uint32_t>& ranks : groups) {
    std::ranges::stable_sort(ranks, {}, [&](std::uint32_t rank) { return compute_times[rank]; });
  }
  const std::vector<std::uint32_t> candidates =
      list_relay_candidates(capacities, routing.owner_count);
  const std::size_t end_index =
      std::min(candidates.size(), spare_count + group_count * relay_count);
  for (std::size_t index = spare_count; index < end_index; ++index) {
    const std::uint32_t rank = routing.get_rank_count();
    ++routing.dedicated_relay_count;
    plan.replicas.push_back({.id = rank, .rank = rank, .member = candidates[index]});
    std::vector<std::uint32_t>& ranks = groups[routing.get_group(rank)];
    ranks.insert(ranks.begin(), rank);
  }
  for (std::vector<std::uint32_t>& ranks : groups) {
    ranks.resize(relay_count);
  }
  routing.group_relays = std::move(groups);
}

}  // namespace spray::cluster
