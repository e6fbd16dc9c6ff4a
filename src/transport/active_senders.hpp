#pragma once

#include "transport/compact_number.hpp"

namespace spray::transport {

// Divides a receiver's rate among its senders in proportion to their weights, so that backlogs that
// start together finish together.
class ActiveSenders {
 public:
  // What the receiver keeps for each connection.
  struct Entry {
    CompactNumber weight;
    bool is_active;
    bool is_recent;  // Added since the receiver last cleared this flag.
  };

  // Requires that `entry` is not active.
  void add(Entry& entry, CompactNumber weight) {
    entry = {.weight = weight, .is_active = true, .is_recent = true};
    ++count_;
    weight_sum_ += weight.decode_integer();
  }

  void remove(Entry& entry) {
    if (entry.is_active) {
      entry.is_active = false;
      --count_;
      weight_sum_ -= entry.weight.decode_integer();
    }
  }

  [[nodiscard]] std::uint32_t get_count() const { return count_; }

  // The receiver's rate over the fair share of `entry`.
  [[nodiscard]] float compute_share_divisor(const Entry& entry) const {
    // Bounds the wait of a short write among long ones.
    constexpr float kMaxDivisorPerSender = 16;
    return std::min(static_cast<float>(weight_sum_) / entry.weight.decode(),
                    kMaxDivisorPerSender * static_cast<float>(count_));
  }

 private:
  std::uint64_t weight_sum_ = 0;
  std::uint32_t count_ = 0;
};

}  // namespace spray::transport
