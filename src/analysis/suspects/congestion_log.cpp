#include "analysis/suspects/congestion_log.hpp"

#include <algorithm>
#include <bit>

#include "sim/fabric/port.hpp"

namespace spray::suspects {

void CongestionLog::add_epoch(std::uint32_t link_index, Picoseconds time, Congestion congestion) {
  entries_.push_back({static_cast<std::uint64_t>(time.count()) >> epoch_shift_, link_index,
                      congestion == Congestion::kOverflow ? 1U : 0U});
  if (entries_.size() >= 2 * std::size_t{max_entry_count_}) {
    compact_entries();
  }
}

void CongestionLog::compact_entries() {
  while (true) {
    std::ranges::sort(entries_);
    entries_.erase(std::unique(entries_.begin(), entries_.end()), entries_.end());
    if (entries_.size() <= max_entry_count_) {
      return;
    }
    ++epoch_shift_;
    for (Entry& entry : entries_) {
      entry.epoch /= 2;
    }
  }
}

Congestion CongestionLog::find_congestion(std::uint32_t link_index, Picoseconds begin,
                                          Picoseconds end) const {
  Congestion result = Congestion::kNone;
  for (std::int64_t epoch = std::max<std::int64_t>(begin.count(), 0) >> epoch_shift_;
       !entries_.empty() && epoch <= end.count() >> epoch_shift_; ++epoch) {
    const Entry key{static_cast<std::uint64_t>(epoch), link_index, /*is_overflow=*/1};
    // Of the link's entries in the epoch, the worse is the last.
    const auto next = std::ranges::upper_bound(entries_, key);
    if (next != entries_.begin() && next[-1].epoch == key.epoch &&
        next[-1].link_index == link_index) {
      if (next[-1].is_overflow != 0) {
        return Congestion::kOverflow;
      }
      result = Congestion::kTrimming;
    }
  }
  return result;
}

std::uint32_t get_congestion_epoch_shift(const FabricConfig& fabric) {
  const Picoseconds duration =
      fabric.get_unloaded_round_trip() +
      fabric.link_rate.compute_serialization_delay(fabric.port_buffer_size);
  return static_cast<std::uint32_t>(std::bit_width(static_cast<std::uint64_t>(duration.count())));
}

CongestionDetector::CongestionDetector(const FabricConfig& fabric, std::uint32_t link_count)
    : epoch_shift_(get_congestion_epoch_shift(fabric)),
      link_count_(link_count),
      // Expedited data can hold the rest of the headers' queue.
      min_overflow_count_(fabric.trimming
                              ? std::max<std::uint32_t>(
                                    (fabric.control_buffer_size -
                                     fabric::compute_expedited_limit(fabric.control_buffer_size)) /
                                        kHeaderSize,
                                    1)
                              : 1) {}

void CongestionDetector::count_marks(std::uint32_t link_index, std::uint32_t mark_count,
                                     Picoseconds time, CongestionLog& log) {
  counters_.resize(link_count_);
  const auto epoch = static_cast<std::uint32_t>(time.count() >> epoch_shift_);
  Counter& counter = counters_[link_index][epoch % 2];
  const std::uint32_t old_count = counter.epoch == epoch ? counter.mark_count : 0;
  counter = {epoch, old_count + mark_count};
  if (old_count < min_overflow_count_ && counter.mark_count >= min_overflow_count_) {
    log.add_epoch(link_index, time, Congestion::kOverflow);
  }
  if (old_count == 0 && min_overflow_count_ > 1) {
    log.add_epoch(link_index, time, Congestion::kTrimming);
  }
}

}  // namespace spray::suspects
