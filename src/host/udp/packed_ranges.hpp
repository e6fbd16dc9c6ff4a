#pragma once

#include <spray/spray.h>

#include <cstdint>
#include <map>

namespace spray::udp {

// The bytes that one connection's outstanding packs write. Writes are removed in the order of their
// addition. Overlapping ones form one range, which lasts until the newest of them is removed.
class PackedRanges {
 public:
  void add_write(const spray_write& write, std::uint32_t number);
  void remove_write(const spray_write& write, std::uint32_t number);
  [[nodiscard]] bool overlaps_write(const spray_write& write) const {
    return find_overlap(write) != ranges_.end();
  }

 private:
  struct Range {
    std::uint64_t begin;
    std::uint32_t newest_number;
  };
  using RangeMap = std::map<std::pair<spray_key, std::uint64_t>, Range>;  // By key and end.

  // Returns the lowest range that overlaps `write`, or the end of `ranges_`.
  [[nodiscard]] RangeMap::const_iterator find_overlap(const spray_write& write) const;

  RangeMap ranges_;  // Disjoint, and not empty.
};

}  // namespace spray::udp
