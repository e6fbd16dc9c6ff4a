#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <vector>

#include "scenario/scenario.hpp"

namespace spray::suspects {

// What the marks on a link, in any plane, show about its queues.
enum class Congestion : std::uint8_t {
  kNone,
  kTrimming,  // No packet is lost, but a sender can take one for lost.
  kOverflow,  // A queue can have lost packets.
};

// The congested epochs of one leaf's links in one step. The result does not depend on the order of
// add_epoch.
class CongestionLog {
 public:
  CongestionLog() = default;
  // An epoch lasts 2^`epoch_shift` picoseconds. It doubles to keep `max_entry_count` entries, which
  // must be at least two for each link.
  CongestionLog(std::uint32_t epoch_shift, std::uint32_t max_entry_count)
      : epoch_shift_(epoch_shift), max_entry_count_(max_entry_count) {}

  // Adds the epoch that contains `time`.
  void add_epoch(std::uint32_t link_index, Picoseconds time, Congestion congestion);
  // Sorts the entries, and applies `max_entry_count`.
  void compact_entries();
  // The worst in the link's epochs that overlap [`begin`, `end`]. Requires compact_entries.
  [[nodiscard]] Congestion find_congestion(std::uint32_t link_index, Picoseconds begin,
                                           Picoseconds end) const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(epoch_shift_, max_entry_count_, entries_);
  }

 private:
  struct Entry {
    std::uint64_t epoch;
    std::uint32_t link_index;
    std::uint32_t is_overflow;

    auto operator<=>(const Entry&) const = default;
  };

  std::uint32_t epoch_shift_ = 0;
  std::uint32_t max_entry_count_ = 0;
  std::vector<Entry> entries_;
};

// Of the epochs before any doubling. One exceeds a round trip with a full queue.
std::uint32_t get_congestion_epoch_shift(const FabricConfig& fabric);

// Finds the epochs of a CongestionLog from the marked packets of each link. Without trimming, an
// ECN mark shows a queue that can overflow. With trimming, only the queue of trimmed headers loses
// packets, and the headers that filled it then arrive together.
class CongestionDetector {
 public:
  CongestionDetector(const FabricConfig& fabric, std::uint32_t link_count);

  // Adds to `log` each level of congestion that the link's epoch reaches. `time` must be less than
  // an epoch before that of any earlier call.
  void count_marks(std::uint32_t link_index, std::uint32_t mark_count, Picoseconds time,
                   CongestionLog& log);
  // Call at the end of a step.
  void clear_counts() { counters_.clear(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(counters_);
  }

 private:
  struct Counter {
    std::uint32_t epoch = 0;  // Modulo 2^32.
    std::uint32_t mark_count = 0;
  };

  std::uint32_t epoch_shift_;
  std::uint32_t link_count_;
  std::uint32_t min_overflow_count_;
  std::vector<std::array<Counter, 2>> counters_;  // By link, then the epoch's parity.
};

}  // namespace spray::suspects
