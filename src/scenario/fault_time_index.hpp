#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "scenario/scenario.hpp"

namespace spray {

// Finds the faults of a list that overlap a time range. A table's faults are in time order, so a
// tree over the list's own order takes logarithmic time for each table and result.
class FaultTimeIndex {
 public:
  FaultTimeIndex() = default;
  explicit FaultTimeIndex(std::span<const Fault> faults) {
    for (const Fault& fault : faults) {
      add_fault(fault);
    }
  }

  // Gives `fault` the next index.
  void add_fault(const Fault& fault) {
    std::size_t index = levels_.front().size();
    for (std::vector<Range>& level : levels_) {
      level.resize(index + 1);
      level[index] = {std::min(level[index].start, fault.start),
                      std::max(level[index].end, fault.end)};
      index /= kFanOut;
    }
  }

  // Calls `visit` with the index of each fault that overlaps [`begin`, `end`), in ascending order.
  void visit_faults(Picoseconds begin, Picoseconds end, const auto& visit) const {
    visit_nodes<kLevelCount - 1>(0, levels_.back().size(), begin, end, visit);
  }

 private:
  static constexpr std::size_t kFanOut = 16;
  static constexpr std::size_t kLevelCount = 4;

  struct Range {
    Picoseconds start = kNever;
    Picoseconds end{0};
  };

  template <std::size_t Level>
  void visit_nodes(std::size_t first, std::size_t count, Picoseconds begin, Picoseconds end,
                   const auto& visit) const {
    const std::vector<Range>& nodes = levels_[Level];
    for (std::size_t index = first; index < std::min(first + count, nodes.size()); ++index) {
      if (nodes[index].start >= end || nodes[index].end <= begin) {
        continue;
      }
      if constexpr (Level == 0) {
        visit(static_cast<std::uint32_t>(index));
      } else {
        visit_nodes<Level - 1>(index * kFanOut, kFanOut, begin, end, visit);
      }
    }
  }

  std::array<std::vector<Range>, kLevelCount> levels_;  // The first has the faults' own ranges.
};

}  // namespace spray
