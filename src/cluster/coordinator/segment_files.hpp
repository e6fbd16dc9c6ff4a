#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/anchored_path.hpp"
#include "cluster/checkpoint/checkpoint_store.hpp"

namespace spray::cluster {

// Above the sequence of every checkpoint, so that only the end of the run removes a segment.
inline constexpr std::uint64_t kFirstSegmentSequence = std::uint64_t{1} << 63;

// A file on two workers with the compressed results of consecutive steps, or with part of a step's.
struct ResultSegment {
  ImageId id;
  std::uint64_t finished_step_count = 0;  // The steps that it and the earlier segments complete.
};

// The coordinator's own copies of its segments, from which a resume supplies other workers. They
// can be recomputed, so they are not synced, and an I/O error only loses a copy.
class SegmentFiles {
 public:
  explicit SegmentFiles(AnchoredPath directory) : directory_(std::move(directory)) {}

  // Once the copies would take more than a quarter of the free space, it removes them all for good.
  void write_segment(const ResultSegment& segment, ByteSpan contents);
  // Returns no bytes if the file is missing or damaged.
  [[nodiscard]] Bytes read_segment(const ResultSegment& segment) const;

  // The consecutive segments from the first, as far as they complete at most `max_step_count`
  // steps.
  [[nodiscard]] std::vector<ResultSegment> list_segments(std::uint64_t run_id,
                                                         std::uint64_t max_step_count) const;
  // Removes every other segment. Throws std::system_error.
  void retain_segments(std::span<const ResultSegment> segments);

 private:
  // Returns whether `size` more bytes may be stored.
  bool reserve_space(std::uint64_t size);

  AnchoredPath directory_;
  std::uint64_t stored_size_ = 0;
  bool is_disabled_ = false;
};

}  // namespace spray::cluster
