#pragma once

#include <algorithm>
#include <cstdint>

#include "analysis/verdicts/recovery_tracker.hpp"
#include "base/flat_array.hpp"

namespace spray::metrics {

// The open windows of one receiver, over which its placed bytes are compared with those that it is
// owed. A window ends once it has lasted RecoveryTracker::kWindowSlotCount slots and owes
// `min_owed_size`. Owed sizes are in units of 1 / kUnitsPerByte bytes.
class PaceWindows {
 public:
  static constexpr std::int64_t kUnitsPerByte = 1024;

  [[nodiscard]] bool is_empty() const { return windows_.is_empty(); }

  // `size` is a running total, from any origin.
  void set_placed_size(std::int64_t size) { placed_size_ = size; }

  // Ends the windows that are complete at the start of `slot`. `handle_window` takes the first
  // slot of each, and its placed over its owed bytes.
  void close_windows(std::int64_t slot, std::int64_t min_owed_size, auto handle_window) {
    for (; !windows_.is_empty(); windows_.pop_front()) {
      const Window& window = windows_[0];
      const std::int64_t owed_size = owed_size_ - window.owed_size;
      if (slot - window.slot < RecoveryTracker::kWindowSlotCount || owed_size < min_owed_size) {
        return;
      }
      handle_window(window.slot,
                    static_cast<double>((placed_size_ - window.placed_size) * kUnitsPerByte) /
                        static_cast<double>(owed_size));
    }
  }

  // Starts a window at `slot` if `slot_size` is owed in it, then adds that size for up to
  // `max_slot_count` slots. Returns their number; no window starts or ends between them.
  std::int64_t add_owed_slots(std::int64_t slot, std::int64_t max_slot_count,
                              std::int64_t slot_size, std::int64_t min_owed_size) {
    if (slot_size != 0 && (windows_.is_empty() || owed_size_ >= next_start_size_)) {
      windows_.append() = {slot, placed_size_, owed_size_};
      next_start_size_ = owed_size_ + kMinStartDistance;
    }
    std::int64_t slot_count = max_slot_count;
    if (slot_count > 1 && !windows_.is_empty()) {
      const std::int64_t missing_size = windows_[0].owed_size + min_owed_size - owed_size_;
      if (missing_size <= 0) {
        slot_count = 1;
      } else if (slot_size != 0) {
        slot_count = std::clamp<std::int64_t>(
            std::min(missing_size, next_start_size_ - owed_size_) / slot_size, 1, slot_count);
      }
    }
    owed_size_ += slot_count * slot_size;
    return slot_count;
  }

  void prefetch_windows() const {
    constexpr std::uint32_t kSlotCount = 3;
    if (!windows_.is_empty()) {
      windows_.prefetch_slots(0, kSlotCount);
      windows_.prefetch_slots(windows_.get_size(), kSlotCount);
    }
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(placed_size_, owed_size_, next_start_size_, windows_);
  }

 private:
  // Windows whose starts are closer than this are almost the same. It bounds their number.
  static constexpr std::int64_t kMinStartDistance = 64 * kUnitsPerByte;

  // The running totals at a window's start.
  struct Window {
    std::int64_t slot;
    std::int64_t placed_size;
    std::int64_t owed_size;
  };

  std::int64_t placed_size_ = 0;
  std::int64_t owed_size_ = 0;
  std::int64_t next_start_size_ = 0;
  RingQueue<Window> windows_;
};

}  // namespace spray::metrics
