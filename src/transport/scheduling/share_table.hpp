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
  // An `announced_count` with which the minimum share is below that of any size.
  static constexpr std::uint32_t kNeverRaised = 1U << 30;

  // What each connection keeps.
  struct Entry {
    CompactNumber size{};
    bool is_active : 1 = false;
    bool is_high_priority : 1 = false;
    bool is_raised : 1 = false;  // To the minimum share, as of its latest update.
  };

  // Adds `entry`, or updates it. `announced_count` more connections of the same size and priority
  // are about to be added.
  void set_size(Entry& entry, float size, Priority priority, std::uint32_t announced_count = 0) {
    const CompactNumber encoded_size = CompactNumber::encode(size);
    const bool is_high_priority = priority == Priority::kHigh;
    Totals& totals = totals_[is_high_priority ? 1 : 0];
    // Most updates change nothing.
    if (entry.is_active && entry.size.bits == encoded_size.bits &&
        entry.is_high_priority == is_high_priority) {
      if (totals.subtract_entry(entry).would_raise(size, announced_count) == entry.is_raised) {
        return;
      }
    }
    if (entry.is_active && entry.is_high_priority == is_high_priority) {
      totals.add(entry, -1);
    } else {
      remove(entry);
    }
    entry.size = encoded_size;
    entry.is_active = true;
    entry.is_high_priority = is_high_priority;
    entry.is_raised = totals.would_raise(size, announced_count);
    totals.add(entry, 1);
    totals.update_weights();
  }

  // The others leave the active `entry` only the share of its size, until its next update.
  void cancel_raise(Entry& entry) {
    Totals& totals = totals_[entry.is_high_priority ? 1 : 0];
    totals.add(entry, -1);
    entry.is_raised = false;
    totals.add(entry, 1);
    totals.update_weights();
  }

  void remove(Entry& entry) {
    if (entry.is_active) {
      entry.is_active = false;
      Totals& totals = totals_[entry.is_high_priority ? 1 : 0];
      totals.add(entry, -1);
      totals.update_weights();
    }
  }

  // The weight of the active `entry` on the scale of the normal priority.
  [[nodiscard]] float get_weight(const Entry& entry) const {
    return entry.is_high_priority && totals_[0].count != 0
               ? get_share(entry) * totals_[0].weight / kNormalShare
               : totals_[entry.is_high_priority ? 1 : 0].get_weight(entry);
  }

  // The shares of the active entries sum to 1, once each has been updated since the others changed.
  // An inactive one gets an equal share among them.
  [[nodiscard]] float get_share(const Entry& entry) const {
    if (!entry.is_active) {
      return 1 / static_cast<float>(get_count() + 1);
    }
    const Totals& totals = totals_[entry.is_high_priority ? 1 : 0];
    return totals.get_weight(entry) / totals.weight * get_priority_share(entry);
  }
  // The share of the active `entry` if it is raised.
  [[nodiscard]] float get_min_share(const Entry& entry) const {
    return kMinEqualShare / static_cast<float>(totals_[entry.is_high_priority ? 1 : 0].count) *
           get_priority_share(entry);
  }

  [[nodiscard]] std::uint32_t get_count() const { return totals_[0].count + totals_[1].count; }
  [[nodiscard]] bool has_high_priority() const { return totals_[1].count != 0; }
  [[nodiscard]] float get_size_sum() const {
    return static_cast<float>(totals_[0].size + totals_[1].size);
  }

 private:
  struct Sums {
    std::int64_t size = 0;
    std::int64_t unraised_size = 0;
    std::uint32_t count = 0;
    std::uint32_t raised_count = 0;

    void add(const Entry& entry, int sign) {
      const std::int64_t change = sign * static_cast<std::int64_t>(entry.size.decode_integer());
      size += change;
      count += sign;
      unraised_size += entry.is_raised ? 0 : change;
      raised_count += entry.is_raised ? sign : 0;
    }
    [[nodiscard]] Sums subtract_entry(const Entry& entry) const {
      Sums others = *this;
      others.add(entry, -1);
      return others;
    }
    // Compares the size of a further entry with the weight that it would have if it were raised.
    [[nodiscard]] bool would_raise(float entry_size, std::uint32_t announced_count) const {
      return entry_size * (static_cast<float>(count + announced_count + 1) -
                           kMinEqualShare * static_cast<float>(raised_count + 1)) <
             kMinEqualShare * static_cast<float>(unraised_size);
    }
  };

  // The raised weight is kept here, since hundreds of entries would keep old values of it.
  struct Totals : Sums {
    float weight = 0;
    float raised_weight = 0;  // Valid if `raised_count` != 0.

    void update_weights() {
      weight = static_cast<float>(size);
      if (raised_count != 0) {
        weight = std::max(weight, static_cast<float>(unraised_size) /
                                      (1 - kMinEqualShare * static_cast<float>(raised_count) /
                                               static_cast<float>(count)));
        raised_weight = kMinEqualShare * weight / static_cast<float>(count);
      }
    }
    [[nodiscard]] float get_weight(const Entry& entry) const {
      return entry.is_raised && entry.is_active ? std::max(entry.size.decode(), raised_weight)
                                                : entry.size.decode();
    }
  };

  // Of all entries with the priority of the active `entry`.
  [[nodiscard]] float get_priority_share(const Entry& entry) const {
    if (totals_[0].count == 0 || totals_[1].count == 0) {
      return 1;
    }
    return entry.is_high_priority ? 1 - kNormalShare : kNormalShare;
  }

  std::array<Totals, 2> totals_;  // Of normal and of high priority.
};

}  // namespace spray::transport
