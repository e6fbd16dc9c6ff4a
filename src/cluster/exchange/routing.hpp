#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace spray::cluster {

enum class RoutingMode : std::uint8_t { kAuto, kDirect, kGrid, kCube };

// The paths of one window's all-to-all exchange among the owners, which are ranks from 0.
//
// A rank is a mixed-radix number with one digit for each hop, the lowest first. In hop h a parcel
// moves to the rank that has its destination's digit h, so an owner talks only to the ranks that
// differ from it in one digit: its lines. Direct routing has one digit, a grid two, a cube three.
//
// The ranks with the highest top digit may be incomplete. A parcel that needs one of the missing
// ranks goes to a rank with the same lower digits instead.
struct Routing {
  std::uint32_t owner_count = 0;
  std::vector<std::uint32_t> radices;  // By hop.

  [[nodiscard]] std::uint32_t get_hop_count() const {
    return static_cast<std::uint32_t>(radices.size());
  }
  [[nodiscard]] std::uint32_t get_digit(std::uint32_t rank, std::uint32_t hop) const {
    return rank / get_stride(hop) % radices[hop];
  }

  // Where `rank` sends, in `hop`, the parcels whose destinations have `digit`. May be `rank`
  // itself. Returns nothing if no such parcel can exist.
  [[nodiscard]] std::optional<std::uint32_t> find_target(std::uint32_t rank, std::uint32_t hop,
                                                         std::uint32_t digit) const;

  // The ranks that send to `rank` in `hop`, itself included, in ascending order.
  [[nodiscard]] std::vector<std::uint32_t> list_sources(std::uint32_t rank,
                                                        std::uint32_t hop) const;

  // The other ranks that `rank` sends to or receives from, in ascending order.
  [[nodiscard]] std::vector<std::uint32_t> list_neighbors(std::uint32_t rank) const;

  // Whether the ranks differ in exactly one digit. Such ranks are neighbors.
  [[nodiscard]] bool share_line(std::uint32_t rank, std::uint32_t other_rank) const;

  // Throws RunError unless every accessor is safe and `owner_count` is at most `member_count`.
  void validate_shape(std::size_t member_count) const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(owner_count, radices);
  }

 private:
  [[nodiscard]] std::uint32_t get_stride(std::uint32_t hop) const;
};

Routing plan_routing(std::uint32_t owner_count, RoutingMode mode);

}  // namespace spray::cluster
