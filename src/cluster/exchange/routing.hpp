#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace spray::cluster {

enum class RoutingMode : std::uint8_t { kAuto, kDirect, kGrid, kCube, kDragonfly };

// The paths of one window's all-to-all exchange among the owners, which are ranks from 0.
//
// A rank is a mixed-radix number with one digit for each hop, the lowest first. In hop h a parcel
// moves to the rank that has its destination's digit h, so an owner talks only to the ranks that
// differ from it in one digit: its lines. Direct routing has one digit, a grid two, a cube three.
//
// The ranks with the highest top digit may be incomplete. A parcel that needs one of the missing
// ranks goes to a rank with the same lower digits instead.
//
// A dragonfly divides the ranks into groups, each with the same number of relays. A parcel moves to
// the relay of its own group that serves the destination's group, then to the relay of that group
// that serves its own, and then to the destination. An owner that is no relay thus has fewer
// messages than in a cube, and a third of the bytes. Dedicated relays own no leaves, and have the
// ranks after the owners'.
struct Routing {
  std::uint32_t owner_count = 0;
  std::vector<std::uint32_t> radices;                    // By hop.
  std::vector<std::vector<std::uint32_t>> group_relays;  // Ranks, by group of a dragonfly.
  std::uint32_t dedicated_relay_count = 0;

  [[nodiscard]] std::uint32_t get_rank_count() const { return owner_count + dedicated_relay_count; }
  [[nodiscard]] bool is_owner(std::uint32_t rank) const { return rank < owner_count; }
  [[nodiscard]] bool is_dragonfly() const { return !group_relays.empty(); }
  // Requires a dragonfly.
  [[nodiscard]] std::uint32_t get_group(std::uint32_t rank) const {
    return rank % get_group_count();
  }

  [[nodiscard]] std::uint32_t get_hop_count() const {
    return static_cast<std::uint32_t>(radices.size());
  }
  // What decides the target of a parcel for `destination` in `hop`.
  [[nodiscard]] std::uint32_t get_digit(std::uint32_t destination, std::uint32_t hop) const;

  // A number with the digits, up to that of `hop`, of all parcels that `rank` receives in `hop`.
  [[nodiscard]] std::uint32_t get_prefix(std::uint32_t rank, std::uint32_t hop) const;

  // Where `rank` sends, in `hop`, the parcels whose destinations have `digit`. May be `rank`
  // itself. Returns nothing if no such parcel can exist.
  [[nodiscard]] std::optional<std::uint32_t> find_target(std::uint32_t rank, std::uint32_t hop,
                                                         std::uint32_t digit) const;

  // Every result of find_target.
  [[nodiscard]] std::vector<std::uint32_t> list_targets(std::uint32_t rank,
                                                        std::uint32_t hop) const;

  // The ranks that have `rank` as a target in `hop`, in ascending order.
  [[nodiscard]] std::vector<std::uint32_t> list_sources(std::uint32_t rank,
                                                        std::uint32_t hop) const;

  // The other ranks that `rank` sends to or receives from, in ascending order. In a dragonfly, also
  // one that has the same sources, for each hop: see DetourRouter.
  [[nodiscard]] std::vector<std::uint32_t> list_neighbors(std::uint32_t rank) const;

  // Throws RunError unless every accessor is safe and the rank count is at most `member_count`.
  void validate_shape(std::size_t member_count) const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(owner_count, radices, group_relays, dedicated_relay_count);
  }

 private:
  [[nodiscard]] std::uint32_t get_stride(std::uint32_t hop) const;

  [[nodiscard]] std::uint32_t get_group_count() const {
    return static_cast<std::uint32_t>(group_relays.size());
  }
  // Among the relays of its group; their count if `rank` is no relay.
  [[nodiscard]] std::uint32_t get_relay_index(std::uint32_t rank) const;
  [[nodiscard]] std::optional<std::uint32_t> find_dragonfly_target(std::uint32_t rank,
                                                                   std::uint32_t hop,
                                                                   std::uint32_t digit) const;
  void validate_dragonfly() const;
};

// A typical owner, for RoutingMode::kAuto.
struct OwnerProfile {
  double round_size = 0.0;  // Bytes that it sends in a round.
  std::uint32_t thread_count = 1;
};

// The relays of a dragonfly are the first owners of each group.
Routing plan_routing(std::uint32_t owner_count, RoutingMode mode, const OwnerProfile& owner = {});

}  // namespace spray::cluster
