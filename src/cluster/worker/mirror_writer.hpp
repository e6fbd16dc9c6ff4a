#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "cluster/protocol/peer_messages.hpp"

namespace spray::cluster {

using MirrorSource = std::function<std::optional<ExtendMirror>()>;

// Copies the batches between one owner's own leaves from its log to another owner, for one epoch.
// With that mirror, the survivors hold all input of a lost owner's leaves.
class MirrorWriter {
 public:
  // Short rounds share a message. Those that the mirror lacks at a loss, also because its holder
  // has no memory for them, are replayed at the barrier.
  static constexpr Milliseconds kMinMessageInterval{20};

  MirrorWriter(const Plan& plan, std::uint32_t rank);

  // Call at most once in a round, when `log` has all leaves' output of `round`. Returns a message
  // if one is due.
  std::optional<ExtendMirror> poll_message(const LeafLog& log, std::uint64_t round,
                                           Clock::time_point now);

 private:
  std::uint64_t epoch_;
  std::vector<std::uint8_t> is_own_leaf_;
  std::uint64_t first_round_ = 0;      // Of the last message.
  std::uint64_t end_round_ = 0;        // The same.
  std::uint64_t new_round_count_ = 0;  // Calls since that message.
  Clock::time_point due_time_;
  std::uint64_t max_size_;                 // Of the holder's mirror.
  std::deque<std::uint64_t> round_sizes_;  // Of the holder's rounds, which end at `end_round_`.
  std::uint64_t size_ = 0;                 // Their sum.
  bool is_full_ = false;                   // Until `first_round_` changes.
};

}  // namespace spray::cluster
