#pragma once

#include <array>

#include "transport/work.hpp"

namespace spray::transport {

// The scheduling policy, by which a sender divides its ports and a receiver its own. Shares are
// proportional to the sizes, so that the writes of a collective finish together, but none is below
// kMinEqualShare of an equal one, so that a short write does not wait for an unrelated long one.
class ShareTable {
 public:
  static constexpr float kMinEqualShare = 0.625F;
  // Of all connections of normal priority, while one has high priority.
  static constexpr float kNormalShare = 1.0F / 16;

  // What each connection keeps.
  struct Entry {
    CompactNumber weight{};
    bool is_active : 1 = false;
    bool is_high_priority : 1 = false;
  };

  // Adds `entry`, or updates it. The minimum share follows the other entries only with such calls.
  // `announced_count` more connections of the same size and priority are about to be added.
  void set_size(Entry& entry, float size, Priority priority, std::uint32_t announced_count = 0) {
    remove(entry);
    entry.is_active = true;
    entry.is_high_priority = priority == Priority::kHigh;
    Totals& totals = totals_[entry.is_high_priority ? 1 : 0];
    ++totals.count;
    const float min_weight = kMinEqualShare * static_cast<float>(totals.weight) /
                             (static_cast<float>(totals.count + announced_count) - kMinEqualShare);
    entry.weight = CompactNumber::encode(std::max(size, min_weight));
    totals.weight += static_cast<std::int64_t>(entry.weight.decode_integer());
  }

  void remove(Entry& entry) {
    if (entry.is_active) {
      entry.is_active = false;
      Totals& totals = totals_[entry.is_high_priority ? 1 : 0];
      --totals.count;
      totals.weight -= static_cast<std::int64_t>(entry.weight.decode_integer());
    }
  }

  // The weight of the active `entry` on the scale of the normal priority.
  [[nodiscard]] float get_weight(const Entry& entry) const {
    return entry.is_high_priority && totals_[0].count != 0
               ? get_share(entry) * static_cast<float>(totals_[0].weight) / kNormalShare
               : entry.weight.decode();
  }

  // The shares of the active entries sum to 1. An inactive one gets an equal share among them.
  [[nodiscard]] float get_share(const Entry& entry) const {
    if (!entry.is_active) {
      return 1 / static_cast<float>(get_count() + 1);
    }
    const float share =
        entry.weight.decode() / static_cast<float>(totals_[entry.is_high_priority ? 1 : 0].weight);
    if (totals_[0].count == 0 || totals_[1].count == 0) {
      return share;
    }
    return share * (entry.is_high_priority ? 1 - kNormalShare : kNormalShare);
  }

  [[nodiscard]] std::uint32_t get_count() const { return totals_[0].count + totals_[1].count; }
  [[nodiscard]] float get_weight_sum() const {
    return static_cast<float>(totals_[0].weight + totals_[1].weight);
  }

 private:
  struct Totals {
    std::int64_t weight = 0;
    std::uint32_t count = 0;
  };

  std::array<Totals, 2> totals_;  // Of normal and of high priority.
};

}  // namespace spray::transport
