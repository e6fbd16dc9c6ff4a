#pragma once

#include <array>
#include <optional>

#include "base/units.hpp"

namespace spray::transport {

// The labels of one connection's latest uncongested stripes, each to be used once more (REPS,
// arXiv:2407.21625). While frozen, used labels are reused in turn instead of exploring.
class LabelCache {
 public:
  struct Entry {
    PlaneMask planes = 0;
    std::uint16_t label = 0;
    bool is_unused = false;
  };

  void insert(PlaneMask planes, std::uint32_t label) {
    entries_[head_++ % kSize] = {planes, static_cast<std::uint16_t>(label), true};
  }

  void remember_loss_until(Picoseconds time) { loss_end_time_ = time; }
  [[nodiscard]] bool has_recent_loss(Picoseconds now) const { return now < loss_end_time_; }

  // The oldest unused entry that has one of `planes`.
  std::optional<Entry> take_entry(PlaneMask planes, bool is_frozen) {
    for (std::uint32_t age = 0; age < kSize; ++age) {
      Entry& entry = entries_[(head_ + age) % kSize];
      if (entry.is_unused && (entry.planes & planes) != 0) {
        entry.is_unused = false;
        return entry;
      }
    }
    for (std::uint32_t count = 0; count < kSize && is_frozen; ++count) {
      const Entry& entry = entries_[next_frozen_++ % kSize];
      if ((entry.planes & planes) != 0) {
        return entry;
      }
    }
    return std::nullopt;
  }

 private:
  static constexpr std::uint32_t kSize = 8;

  std::array<Entry, kSize> entries_{};
  Picoseconds loss_end_time_{0};
  std::uint32_t head_ = 0;
  std::uint32_t next_frozen_ = 0;
};

}  // namespace spray::transport
