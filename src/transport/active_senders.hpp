#pragma once

#include "transport/congestion_feedback.hpp"
#include "transport/packet.hpp"

namespace spray::transport {

// Divides a receiver's rate among its senders in proportion to their backlogs, the wire bytes that
// it has yet to place, so that they finish together.
class ActiveSenders {
 public:
  // What the receiver keeps for each connection.
  struct Entry {
    CompactNumber backlog;
    bool is_active;
    bool is_recent : 1;  // Added since the receiver last cleared this flag.
    bool is_remote : 1;  // Behind oversubscribed links. Constant.
  };

  // Requires that `entry` is not active.
  void add(Entry& entry, float backlog) {
    entry.backlog = CompactNumber::encode(backlog);
    entry.is_active = true;
    entry.is_recent = true;
    ++count_;
    backlog_sum_ += entry.backlog.decode_integer();
    if (entry.is_remote) {
      remote_backlog_sum_ += entry.backlog.decode_integer();
    }
  }

  void remove(Entry& entry) {
    if (entry.is_active) {
      entry.is_active = false;
      --count_;
      backlog_sum_ -= entry.backlog.decode_integer();
      if (entry.is_remote) {
        remote_backlog_sum_ -= entry.backlog.decode_integer();
      }
    }
  }

  [[nodiscard]] std::uint32_t get_count() const { return count_; }
  [[nodiscard]] NicBacklog get_backlog() const {
    return {static_cast<float>(backlog_sum_), static_cast<float>(remote_backlog_sum_)};
  }

  // The receiver's rate over the fair share of a sender with `backlog`. At least `min_equal_size`
  // bytes are spread over all backlogs, which evens out the shares near the end: a sender that is
  // late because its own NIC is slow could not use a large one.
  [[nodiscard]] float compute_share_divisor(float backlog, float min_equal_size) const {
    // Bounds what the equal part takes from the longest backlogs.
    constexpr float kMaxDelayFactor = 1.25F;
    const auto sum = static_cast<float>(backlog_sum_);
    const auto count = static_cast<float>(count_);
    const float equal_size = std::max(min_equal_size, kEqualPart / (1 - kEqualPart) * sum);
    return std::min((sum + equal_size) * count / (backlog * count + equal_size),
                    kMaxDelayFactor * sum / backlog);
  }

 private:
  std::uint64_t backlog_sum_ = 0;
  std::uint64_t remote_backlog_sum_ = 0;
  std::uint32_t count_ = 0;
};

}  // namespace spray::transport
