#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace spray::graph {

// The `length` elements from `begin` occur `count` times in a row.
struct Repeat {
  std::uint32_t begin;
  std::uint32_t length;
  std::uint32_t count;
};

// Divides a sequence into repeats, greedily and in linear time; what does not repeat has a count of
// 1. `hashes` has one value for each element, and `is_equal` compares two by index.
std::vector<Repeat> find_repeats(std::span<const std::uint64_t> hashes,
                                 const std::function<bool(std::uint32_t, std::uint32_t)>& is_equal);

}  // namespace spray::graph
