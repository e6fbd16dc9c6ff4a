#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

namespace spray::metrics {

// A lower bound on the pace test's drain time, in picoseconds, as a step function of the slot.
struct DrainTimes {
  struct Change {
    std::int64_t slot;
    double value;
  };

  std::vector<Change> changes;  // By slot. The value is 0 before the first.

  // Takes the larger value at each slot.
  void merge(const DrainTimes& other) {
    std::vector<Change> result;
    double left_value = 0.0;
    double right_value = 0.0;
    auto left = changes.cbegin();
    auto right = other.changes.cbegin();
    while (left != changes.cend() || right != other.changes.cend()) {
      const std::int64_t slot = std::min(left == changes.cend() ? INT64_MAX : left->slot,
                                         right == other.changes.cend() ? INT64_MAX : right->slot);
      for (; left != changes.cend() && left->slot == slot; ++left) {
        left_value = left->value;
      }
      for (; right != other.changes.cend() && right->slot == slot; ++right) {
        right_value = right->value;
      }
      if (const double value = std::max(left_value, right_value);
          value != (result.empty() ? 0.0 : result.back().value)) {
        result.push_back({slot, value});
      }
    }
    changes = std::move(result);
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(changes);
  }
};

}  // namespace spray::metrics
