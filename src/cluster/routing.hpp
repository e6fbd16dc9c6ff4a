#pragma once

#include <cstdint>
#include <vector>

namespace spray::cluster {

// kRelayGrid is a double grid whose relays own no leaves. It halves the owners' socket work, which
// made 64 owners 15% faster. kAuto never picks it, because its one-way connections stalled more
// often among 1,000 virtual machines. Try it on a quiet network. See journal/cluster-routing.md.
enum class RoutingMode : std::uint8_t { kAuto, kDirect, kGrid, kDoubleGrid, kRelayGrid };

// The paths of one window's all-to-all exchange. The participants of an epoch are numbered from 0:
// first the owners of leaves, then the workers that only relay.
//
// Owners are laid out in rows of `row_size`, and belong to column (rank mod `column_count`). A
// packet goes from its source to the relay of (source's row, destination's column), then to its
// destination. Direct routing is the grid of one row, in which every owner relays for itself.
//
// In a double grid each cell has two relays. Both get every packet and the destination takes the
// first copy, so a stalled connection or relay delays no round.
struct Routing {
  std::uint32_t owner_count = 0;
  std::uint32_t row_size = 0;
  std::uint32_t column_count = 0;
  std::vector<std::uint32_t> relays;  // Ranks, row by row; then again for the second relays.

  [[nodiscard]] std::uint32_t get_row_count() const {
    return (owner_count + row_size - 1) / row_size;
  }
  [[nodiscard]] std::uint32_t get_row(std::uint32_t owner) const { return owner / row_size; }
  [[nodiscard]] std::uint32_t get_column(std::uint32_t owner) const { return owner % column_count; }
  [[nodiscard]] std::uint32_t get_cell_count() const { return get_row_count() * column_count; }
  [[nodiscard]] std::uint32_t get_participant_count() const;
  [[nodiscard]] std::vector<std::uint32_t> list_row_owners(std::uint32_t row) const;
  [[nodiscard]] std::vector<std::uint32_t> list_column_owners(std::uint32_t column) const;

  // The other participants that `rank` sends to or receives from, in ascending order.
  [[nodiscard]] std::vector<std::uint32_t> list_neighbors(std::uint32_t rank) const;

  // Throws RunError unless every accessor is safe for ranks below `participant_count`.
  void validate_shape(std::size_t participant_count) const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(owner_count, row_size, column_count, relays);
  }
};

// RoutingMode::kRelayGrid makes relays of up to `spare_count` workers, if there are enough.
Routing plan_routing(std::uint32_t owner_count, std::uint32_t spare_count, RoutingMode mode);

}  // namespace spray::cluster
