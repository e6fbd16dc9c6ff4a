#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "cluster/exchange/exchange.hpp"

namespace spray::cluster {

// The messages that one replica has sent in its latest rounds. A neighbor's new replica replays
// them from a checkpoint.
class MessageLog {
 public:
  explicit MessageLog(std::uint64_t first_round) : first_round_(first_round) {}

  // No message of this round or a later one has been dropped.
  [[nodiscard]] std::uint64_t get_first_round() const { return first_round_; }

  // In the order of the rounds.
  void add_message(const HopMessage& message);

  [[nodiscard]] std::vector<std::shared_ptr<const Bytes>> list_messages(
      std::uint32_t target, std::uint64_t first_round) const;

  void drop_rounds_before(std::uint64_t round);
  // Drops the oldest rounds until at most `max_size` bytes remain.
  void limit_size(std::uint64_t max_size);

 private:
  struct Entry {
    std::uint64_t round;
    HopMessage message;
  };

  std::deque<Entry> entries_;
  std::uint64_t first_round_;
  std::uint64_t size_ = 0;
};

}  // namespace spray::cluster
