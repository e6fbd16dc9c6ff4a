#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "cluster/exchange/parcel_codec.hpp"

namespace spray::cluster {

// Batches that were sent to `leaf` in `round`, in the format of a Parcel.
struct LoggedParcel {
  std::uint64_t round = 0;
  std::uint32_t leaf = 0;
  Bytes contents;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(round, leaf, contents);
  }
};

// What each of an owner's leaves has sent and reported in every round since a checkpoint. With it,
// the owner repeats its part in those rounds without running the leaves.
class LeafLog {
 public:
  static constexpr std::uint64_t kNoRound = UINT64_MAX;

  // The log is complete from this round, which start_interval has named, or is kNoRound.
  [[nodiscard]] std::uint64_t get_first_round() const { return first_round_; }
  [[nodiscard]] bool is_recording() const { return first_round_ != kNoRound; }
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  [[nodiscard]] std::size_t get_leaf_count() const { return leaves_.size(); }

  // Provides `size` bytes for later rounds, and touches them on `thread_count` threads. The log
  // reuses its memory, so no round then waits for a first touch: see cluster/system/heap.hpp.
  void reserve_memory(std::uint64_t size, std::uint32_t thread_count);

  // Before `round`, if a checkpoint has the state at its start. add_status must follow for every
  // leaf.
  void start_interval(std::uint64_t round);
  void add_status(std::uint32_t leaf, std::uint64_t round, const engine::RoundStatus& status);

  // For a leaf that has run in `round`. Thread-safe for different leaves.
  void add_output(std::uint32_t leaf, std::uint64_t round, const engine::RoundStatus& status,
                  EncodedBatches batches);
  // Of all leaves of the run. Returns false if the log has another one for `round`.
  [[nodiscard]] bool add_merged_status(std::uint64_t round, const engine::RoundStatus& status);
  [[nodiscard]] const engine::RoundStatus& get_merged_status(std::uint64_t round) const {
    return merged_statuses_.at(round - first_round_);
  }

  // Returns the part of `leaf` in the status of `round`, and passes its batches to `send_batches`.
  engine::RoundStatus replay_leaf(std::uint32_t leaf, std::uint64_t round,
                                  const std::function<void(EncodedBatches)>& send_batches) const;

  // Returns, by round, the batches of [first_round, end_round) for each leaf whose element of
  // `is_destination` is not 0. Leaves out those that a leaf has sent to itself.
  [[nodiscard]] std::vector<LoggedParcel> collect_parcels(
      std::uint64_t first_round, std::uint64_t end_round,
      std::span<const std::uint8_t> is_destination) const;

  // `round` must start an interval.
  void drop_rounds_before(std::uint64_t round);
  void drop_leaf(std::uint32_t leaf);
  // Also stops the recording, until the next start_interval.
  void drop_all_rounds();

 private:
  struct Entry {
    std::uint64_t round = 0;
    engine::RoundStatus status;
    EncodedBatches batches{};  // In a Segment.
  };

  // Is filled from its start, by all leaves.
  struct Segment {
    std::unique_ptr<std::byte[]> bytes;  // NOLINT(*-avoid-c-arrays)
    std::size_t capacity = 0;
    std::size_t used_size = 0;
    std::uint64_t last_round = 0;
  };

  static Segment make_segment(std::size_t min_capacity);
  // Returns a copy that is valid until `round` is dropped.
  template <typename Element>
  std::span<const Element> store_elements(std::span<const Element> elements, std::uint64_t round);
  void release_segments_before(std::uint64_t round);
  void add_entry(std::deque<Entry>& entries, const Entry& entry);

  std::map<std::uint32_t, std::deque<Entry>> leaves_;  // By leaf, then round.
  std::uint64_t first_round_ = kNoRound;
  std::deque<engine::RoundStatus> merged_statuses_;  // By round, from `first_round_`.
  std::mutex segment_mutex_;
  std::deque<Segment> segments_;
  std::vector<Segment> free_segments_;
  std::atomic<std::uint64_t> size_ = 0;
};

}  // namespace spray::cluster
