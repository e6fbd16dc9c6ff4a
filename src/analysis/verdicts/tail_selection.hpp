#pragma once

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "analysis/metrics/result_chunk.hpp"

namespace spray::metrics {

// The p99 of `values`, by the key that `projection` gives.
template <typename Value, typename Projection = std::identity>
Value select_tail(std::vector<Value> values, Projection projection = {}) {
  const auto tail = values.begin() + (std::ssize(values) * 99 + 99) / 100 - 1;
  std::ranges::nth_element(values, tail, {}, projection);
  return *tail;
}

inline DurationRatio select_tail_ratio(std::vector<DurationRatio> ratios) {
  return select_tail(std::move(ratios), [](const DurationRatio& ratio) {
    return std::pair(ratio.get_ratio(), ratio.duration);
  });
}

}  // namespace spray::metrics
