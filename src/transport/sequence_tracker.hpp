#pragma once

#include <array>

#include "base/flat_array.hpp"
#include "transport/bits.hpp"

namespace spray::transport {

// The packets of one connection that are placed.
struct SequenceSet {
  std::uint32_t cumulative = 0;  // Every earlier sequence is in the set; this one is not.
  // Of the borrowed bitmap, if any: twice the index of its first word, plus its size class.
  std::uint32_t bitmap_index = kNoIndex;
  // Bit i stands for `cumulative` + i. With a borrowed bitmap: the number of bits set in that.
  std::uint64_t bits = 0;

  // Those beyond `cumulative`.
  [[nodiscard]] std::uint32_t count_later_members() const {
    return static_cast<std::uint32_t>(bitmap_index == kNoIndex ? std::popcount(bits) : bits);
  }
};

// Operates on a NIC's SequenceSets. A set borrows a bitmap of the whole sequence range only while
// it has a member 64 or more ahead of a gap. A member beyond that range moves it to a bitmap of
// the maximum range. Sequences must be below `cumulative` + the latter.
class SequenceTracker {
 public:
  // The ranges are powers of two, at least 128.
  explicit SequenceTracker(std::uint32_t sequence_range, std::uint32_t max_range = 0)
      : ranges_{sequence_range, std::max(sequence_range, max_range)} {}

  [[nodiscard]] bool contains(const SequenceSet& set, std::uint32_t sequence) const {
    const std::int32_t distance = compute_distance(set.cumulative, sequence);
    if (distance < 0) {
      return true;
    }
    if (set.bitmap_index == kNoIndex) {
      return distance < kWordBits && ((set.bits >> distance) & 1) != 0;
    }
    return static_cast<std::uint32_t>(distance) < get_range(set) &&
           ((words_[get_word_index(set, sequence)] >> (sequence % kWordBits)) & 1) != 0;
  }

  // Whether `set` holds every sequence from `first` to before `end`, which may be beyond the range.
  [[nodiscard]] bool contains_range(const SequenceSet& set, std::uint32_t first,
                                    std::uint32_t end) const;

  // Which of the `count` sequences from `first_sequence` are in `set`.
  [[nodiscard]] MemberMask find_members(const SequenceSet& set, std::uint32_t first_sequence,
                                        std::uint32_t count) const;

  // Requires that `sequence` is not in `set`.
  void insert(SequenceSet& set, std::uint32_t sequence) {
    if (!try_insert(set, sequence)) {
      insert_in_bitmap(set, sequence);
    }
  }

  // Returns false, with nothing changed, if `sequence` is in `set` or needs a borrowed bitmap.
  [[nodiscard]] static bool try_insert(SequenceSet& set, std::uint32_t sequence) {
    const std::uint32_t distance = sequence - set.cumulative;
    if (set.bitmap_index != kNoIndex || distance >= kWordBits - 1 ||
        (set.bits >> distance & 1) != 0) {
      return false;
    }
    const std::uint64_t bits = set.bits | std::uint64_t{1} << distance;
    const int advance = __builtin_ctzll(~bits);  // The top bit is clear.
    set.bits = bits >> advance;
    set.cumulative += advance;
    return true;
  }

  // Inserts every sequence before `end_sequence`, which may be beyond the sequence range.
  [[gnu::noinline]] void insert_prefix(SequenceSet& set, std::uint32_t end_sequence);

  // Makes `set` hold exactly the sequences before `cumulative`.
  void reset(SequenceSet& set, std::uint32_t cumulative);

  [[nodiscard]] std::size_t get_memory_size() const {
    return words_.get_memory_size() + free_bitmaps_[0].get_memory_size() +
           free_bitmaps_[1].get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(words_, free_bitmaps_[0], free_bitmaps_[1]);
  }

 private:
  static constexpr int kWordBits = 64;

  [[nodiscard]] std::uint32_t get_word_index(const SequenceSet& set, std::uint32_t sequence) const {
    return set.bitmap_index / 2 + (sequence & (get_range(set) - 1)) / kWordBits;
  }
  [[nodiscard]] std::uint32_t get_range(const SequenceSet& set) const {
    return ranges_[set.bitmap_index % 2];
  }
  // `size_class` indexes `ranges_`.
  std::uint32_t allocate_bitmap(std::uint32_t size_class);
  void borrow_bitmap(SequenceSet& set);
  void enlarge_bitmap(SequenceSet& set);
  [[gnu::noinline]] void insert_in_bitmap(SequenceSet& set, std::uint32_t sequence);

  std::array<std::uint32_t, 2> ranges_;
  FlatArray<std::uint64_t> words_;  // Circular bitmaps; a free one is all zero.
  std::array<FlatArray<std::uint32_t>, 2> free_bitmaps_;
};

}  // namespace spray::transport
