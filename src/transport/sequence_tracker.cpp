#include "transport/sequence_tracker.hpp"

#include <utility>

namespace spray::transport {

bool SequenceTracker::contains_range(const SequenceSet& set, std::uint32_t first,
                                     std::uint32_t end) const {
  if (std::cmp_greater(compute_distance(set.cumulative, end), ranges_[1])) {
    return false;
  }
  std::uint32_t sequence = compute_distance(first, set.cumulative) > 0 ? set.cumulative : first;
  while (compute_distance(sequence, end) > 0 && contains(set, sequence)) {
    ++sequence;
  }
  return compute_distance(sequence, end) <= 0;
}

MemberMask SequenceTracker::find_members(const SequenceSet& set, std::uint32_t first_sequence,
                                         std::uint32_t count) const {
  if (set.bitmap_index == kNoIndex) {
    // `set.bits` is shifted so that bit 0 stands for `first_sequence`; ones enter from below.
    const std::int32_t distance = compute_distance(set.cumulative, first_sequence);
    const std::uint64_t later_members =
        distance < kWordBits ? set.bits >> std::max(distance, 0) : 0;
    const int earlier_count = -std::clamp<std::int32_t>(distance, -std::int32_t{kMaxStripeSize}, 0);
    return static_cast<MemberMask>(~(~later_members << earlier_count) & make_member_mask(count));
  }
  std::uint32_t members = 0;
  for (std::uint32_t index = 0; index < count; ++index) {
    members |= static_cast<std::uint32_t>(contains(set, first_sequence + index)) << index;
  }
  return static_cast<MemberMask>(members);
}

void SequenceTracker::insert_prefix(SequenceSet& set, std::uint32_t end_sequence) {
  while (compute_distance(set.cumulative, end_sequence) > 0) {
    if (set.bits == 0) {
      set.cumulative = end_sequence;
    } else {
      insert(set, set.cumulative);
    }
  }
}

void SequenceTracker::reset(SequenceSet& set, std::uint32_t cumulative) {
  if (set.bitmap_index != kNoIndex) {
    std::fill_n(words_.begin() + set.bitmap_index / 2, get_range(set) / kWordBits, 0);
    free_bitmaps_[set.bitmap_index % 2].push_back(set.bitmap_index);
  }
  set = {.cumulative = cumulative};
}

std::uint32_t SequenceTracker::allocate_bitmap(std::uint32_t size_class) {
  FlatArray<std::uint32_t>& free_bitmaps = free_bitmaps_[size_class];
  if (free_bitmaps.empty()) {
    free_bitmaps.push_back(2 * static_cast<std::uint32_t>(words_.size()) + size_class);
    words_.resize(words_.size() + ranges_[size_class] / kWordBits);
  }
  const std::uint32_t bitmap_index = free_bitmaps.back();
  free_bitmaps.pop_back();
  return bitmap_index;
}

void SequenceTracker::enlarge_bitmap(SequenceSet& set) {
  SequenceSet earlier = set;
  set.bitmap_index = allocate_bitmap(1);
  for (std::uint32_t offset = 0; offset < ranges_[0]; ++offset) {
    const std::uint32_t sequence = set.cumulative + offset;
    words_[get_word_index(set, sequence)] |= std::uint64_t{contains(earlier, sequence)}
                                             << (sequence % kWordBits);
  }
  reset(earlier, 0);
}

void SequenceTracker::borrow_bitmap(SequenceSet& set) {
  set.bitmap_index = allocate_bitmap(0);
  const std::uint32_t shift = set.cumulative % kWordBits;
  words_[get_word_index(set, set.cumulative)] = set.bits << shift;
  if (shift != 0) {
    words_[get_word_index(set, set.cumulative + kWordBits)] = set.bits >> (kWordBits - shift);
  }
  set.bits = std::popcount(set.bits);
}

void SequenceTracker::insert_in_bitmap(SequenceSet& set, std::uint32_t sequence) {
  if (set.bitmap_index == kNoIndex) {
    borrow_bitmap(set);
  }
  if (sequence - set.cumulative >= get_range(set)) {
    enlarge_bitmap(set);
  }
  words_[get_word_index(set, sequence)] |= std::uint64_t{1} << (sequence % kWordBits);
  ++set.bits;
  while (contains(set, set.cumulative)) {
    words_[get_word_index(set, set.cumulative)] ^= std::uint64_t{1} << (set.cumulative % kWordBits);
    ++set.cumulative;
    --set.bits;
  }
  if (set.bits == 0) {
    free_bitmaps_[set.bitmap_index % 2].push_back(set.bitmap_index);
    set.bitmap_index = kNoIndex;
  }
}

}  // namespace spray::transport
