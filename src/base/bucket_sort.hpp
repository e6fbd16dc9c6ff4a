#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

namespace spray {

// A stable sort by the std::int64_t `get_key(element)`, most significant bits first. It takes one
// or two passes if the keys are spread evenly or repeat, and at most 16 otherwise.
template <typename Element>
void sort_by_buckets(std::span<Element> elements, auto get_key) {
  constexpr std::size_t kMaxInsertionSortSize = 24;
  constexpr int kMaxBucketBitCount = 12;  // The write positions stay in the cache.
  if (elements.size() <= kMaxInsertionSortSize) {
    for (std::size_t end = 1; end < elements.size(); ++end) {
      const Element element = elements[end];
      std::size_t index = end;
      for (; index != 0 && get_key(elements[index - 1]) > get_key(element); --index) {
        elements[index] = elements[index - 1];
      }
      elements[index] = element;
    }
    return;
  }
  std::int64_t min_key = INT64_MAX;
  std::int64_t max_key = INT64_MIN;
  for (const Element& element : elements) {
    min_key = std::min<std::int64_t>(min_key, get_key(element));
    max_key = std::max<std::int64_t>(max_key, get_key(element));
  }
  const auto get_offset = [&](std::int64_t key) {
    return static_cast<std::uint64_t>(key) - static_cast<std::uint64_t>(min_key);
  };
  if (min_key == max_key) {
    return;
  }
  const int bit_count =
      std::min(static_cast<int>(std::bit_width(elements.size())) - 1, kMaxBucketBitCount);
  const int shift = std::max(static_cast<int>(std::bit_width(get_offset(max_key))) - bit_count, 0);
  std::vector<std::size_t> offsets((get_offset(max_key) >> shift) + 2);
  for (const Element& element : elements) {
    ++offsets[(get_offset(get_key(element)) >> shift) + 1];
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  for (const Element& element : std::vector(elements.begin(), elements.end())) {
    elements[offsets[get_offset(get_key(element)) >> shift]++] = element;
  }
  for (std::size_t begin = 0; const std::size_t end : offsets) {
    if (shift != 0 && end - begin > 1) {
      sort_by_buckets(elements.subspan(begin, end - begin), get_key);
    }
    begin = end;
  }
}

}  // namespace spray
