#include "cluster/routing.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/error.hpp"

namespace spray::cluster {
namespace {

// Up to this count, sending every byte twice costs more than the messages that a grid saves.
// See journal/cluster-routing.md.
constexpr std::uint32_t kMaxDirectOwnerCount = 24;

// Above this count, most rounds have a message that stalls for longer than sending twice takes.
constexpr std::uint32_t kMaxSingleGridOwnerCount = 128;

std::uint32_t compute_floor_square_root(std::uint32_t value) {
  std::uint32_t root = 0;
  while ((root + 1) * (root + 1) <= value) {
    ++root;
  }
  return root;
}

}  // namespace

std::uint32_t Routing::get_participant_count() const {
  return std::max(owner_count, std::ranges::max(relays) + 1);
}

std::vector<std::uint32_t> Routing::list_row_owners(std::uint32_t row) const {
  std::vector<std::uint32_t> owners(std::min(row_size, owner_count - row * row_size));
  std::iota(owners.begin(), owners.end(), row * row_size);
  return owners;
}

std::vector<std::uint32_t> Routing::list_column_owners(std::uint32_t column) const {
  std::vector<std::uint32_t> owners;
  for (std::uint32_t owner = column; owner < owner_count; owner += column_count) {
    owners.push_back(owner);
  }
  return owners;
}

std::vector<std::uint32_t> Routing::list_neighbors(std::uint32_t rank) const {
  std::set<std::uint32_t> neighbors;
  for (std::uint32_t index = 0; index < relays.size(); ++index) {
    const std::uint32_t row = index % get_cell_count() / column_count;
    const std::uint32_t column = index % column_count;
    if (relays[index] == rank) {
      for (const auto& owners : {list_row_owners(row), list_column_owners(column)}) {
        neighbors.insert(owners.begin(), owners.end());
      }
    } else if (rank < owner_count && (get_row(rank) == row || get_column(rank) == column)) {
      neighbors.insert(relays[index]);
    }
  }
  neighbors.erase(rank);
  return {neighbors.begin(), neighbors.end()};
}

void Routing::validate_shape(std::size_t participant_count) const {
  SPRAY_CHECK(owner_count <= participant_count);
  SPRAY_CHECK(row_size >= 1 && row_size <= owner_count);
  SPRAY_CHECK(column_count >= 1 && column_count <= owner_count);
  SPRAY_CHECK(relays.size() == get_cell_count() || relays.size() == 2 * get_cell_count());
  SPRAY_CHECK(std::ranges::max(relays) < participant_count);
}

Routing plan_routing(std::uint32_t owner_count, std::uint32_t spare_count, RoutingMode mode) {
  const bool is_direct = mode == RoutingMode::kDirect ||
                         (mode == RoutingMode::kAuto && owner_count <= kMaxDirectOwnerCount);
  // A relay moves owner_count / relay_count times an owner's bytes, and computes nothing.
  const bool has_dedicated_relays =
      mode == RoutingMode::kRelayGrid && 2 * spare_count >= owner_count;
  Routing routing;
  routing.owner_count = owner_count;
  if (has_dedicated_relays) {
    const std::uint32_t relay_limit = std::min(spare_count, owner_count);
    routing.column_count = compute_floor_square_root(relay_limit);
    const std::uint32_t row_limit = relay_limit / routing.column_count;
    routing.row_size = (owner_count + row_limit - 1) / row_limit;
  } else {
    routing.column_count = is_direct ? owner_count : compute_floor_square_root(owner_count - 1) + 1;
    routing.row_size = routing.column_count;
  }
  routing.relays.resize(routing.get_cell_count());
  std::iota(routing.relays.begin(), routing.relays.end(), has_dedicated_relays ? owner_count : 0);
  if (!has_dedicated_relays) {
    // The cells that a partial last row lacks go to owners of the same column, in different rows.
    for (std::uint32_t cell = owner_count; cell < routing.relays.size(); ++cell) {
      const std::uint32_t column = cell % routing.column_count;
      routing.relays[cell] = column % (routing.get_row_count() - 1) * routing.row_size + column;
    }
  }
  if (mode == RoutingMode::kDoubleGrid || mode == RoutingMode::kRelayGrid ||
      (mode == RoutingMode::kAuto && owner_count > kMaxSingleGridOwnerCount)) {
    // The diagonal neighbor's relay shares no connection with the cell's first path.
    for (std::uint32_t cell = 0; cell < routing.get_cell_count(); ++cell) {
      const std::uint32_t row = (cell / routing.column_count + 1) % routing.get_row_count();
      const std::uint32_t column = (cell + 1) % routing.column_count;
      routing.relays.push_back(routing.relays[row * routing.column_count + column]);
    }
  }
  return routing;
}

}  // namespace spray::cluster
