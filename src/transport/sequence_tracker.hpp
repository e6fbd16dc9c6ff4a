#pragma once

#include "base/flat_array.hpp"
#include "transport/bits.hpp"

namespace spray::transport {

// The packets of one connection that are placed.
struct SequenceSet {
  std::uint32_t cumulative = 0;           // Every earlier sequence is in the set; this one is not.
  std::uint32_t bitmap_index = kNoIndex;  // The borrowed bitmap, if any.
  // Bit i stands for `cumulative` + i. With a borrowed bitmap: the number of bits set in that.
  std::uint64_t bits = 0;

  // Those beyond `cumulative`.
  [[nodiscard]] std::uint32_t count_later_members() const {
    return static_cast<std::uint32_t>(bitmap_index == kNoIndex ? std::popcount(bits) : bits);
  }
};

// Operates on a NIC's SequenceSets. A set borrows a bitmap of the whole sequence range only while
// it has a member 64 or more ahead of a gap. Sequences must be below `cumulative` + that range.
class SequenceTracker {
 public:
  // `sequence_range` is a power of two, at least 128.
  explicit SequenceTracker(std::uint32_t sequence_range) : sequence_range_(sequence_range) {}

  [[nodiscard]] bool contains(const SequenceSet& set, std::uint32_t sequence) const {
    const std::int32_t distance = compute_distance(set.cumulative, sequence);
    if (distance < 0) {
      return true;
    }
    if (set.bitmap_index == kNoIndex) {
      return distance < kWordBits && ((set.bits >> distance) & 1) != 0;
    }
    return ((words_[get_word_index(set, sequence)] >> (sequence % kWordBits)) & 1) != 0;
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
    return words_.get_memory_size() + free_bitmaps_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(words_, free_bitmaps_);
  }

 private:
  static constexpr int kWordBits = 64;

  [[nodiscard]] std::uint32_t get_word_index(const SequenceSet& set, std::uint32_t sequence) const {
    return set.bitmap_index + (sequence & (sequence_range_ - 1)) / kWordBits;
  }
  void borrow_bitmap(SequenceSet& set);
  [[gnu::noinline]] void insert_in_bitmap(SequenceSet& set, std::uint32_t sequence);

  std::uint32_t sequence_range_;
  FlatArray<std::uint64_t> words_;  // Circular bitmaps; a free one is all zero.
  FlatArray<std::uint32_t> free_bitmaps_;
};

}  // namespace spray::transport
