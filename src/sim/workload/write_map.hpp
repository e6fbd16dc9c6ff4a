#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <vector>

namespace spray::workload {

// Numbers the writes among one member's transfers of one collective, in one direction. The other
// transfers stay inside the host.
class WriteMap {
 public:
  // Appends `count` transfers.
  void add_transfers(std::uint32_t count, bool is_write) {
    if (is_write) {
      const std::uint32_t skipped_count = transfer_count_ - write_count_;
      if (runs_.empty() ||
          runs_.back().first_transfer - runs_.back().first_write != skipped_count) {
        runs_.push_back({transfer_count_, write_count_});
      }
      write_count_ += count;
    }
    transfer_count_ += count;
  }

  [[nodiscard]] std::uint32_t get_transfer_count() const { return transfer_count_; }
  [[nodiscard]] std::uint32_t get_write_count() const { return write_count_; }

  [[nodiscard]] std::uint32_t find_transfer(std::uint32_t write) const {
    if (write_count_ == transfer_count_) {
      return write;
    }
    const Run& run = *std::prev(std::ranges::upper_bound(runs_, write, {}, &Run::first_write));
    return write - run.first_write + run.first_transfer;
  }
  // Requires that `transfer` is a write.
  [[nodiscard]] std::uint32_t find_write(std::uint32_t transfer) const {
    if (write_count_ == transfer_count_) {
      return transfer;
    }
    const Run& run =
        *std::prev(std::ranges::upper_bound(runs_, transfer, {}, &Run::first_transfer));
    return transfer - run.first_transfer + run.first_write;
  }

  auto operator<=>(const WriteMap&) const = default;

 private:
  // Consecutive transfers that are writes.
  struct Run {
    std::uint32_t first_transfer;
    std::uint32_t first_write;

    auto operator<=>(const Run&) const = default;
  };

  std::uint32_t transfer_count_ = 0;
  std::uint32_t write_count_ = 0;
  std::vector<Run> runs_;
};

}  // namespace spray::workload
