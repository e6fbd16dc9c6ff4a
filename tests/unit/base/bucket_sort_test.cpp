#include "base/bucket_sort.hpp"

#include <gtest/gtest.h>

#include <utility>

#include "base/binary_search.hpp"
#include "base/hash.hpp"

namespace spray {
namespace {

TEST(BucketSortTest, MatchesAStableSort) {
  using Element = std::pair<std::int64_t, std::size_t>;
  for (const std::size_t size : {0, 1, 24, 25, 10'000}) {
    // Equal keys, few keys, even ones, and the whole range with all magnitudes.
    for (const std::uint64_t key_count : {1, 7, 1 << 20, 0}) {
      std::vector<Element> elements;
      for (std::size_t index = 0; index < size; ++index) {
        const std::uint64_t hash = hash_values(size, index);
        elements.emplace_back(key_count == 0 ? static_cast<std::int64_t>(hash) >> index % 64
                                             : static_cast<std::int64_t>(hash % key_count),
                              index);
      }
      std::vector<Element> expected = elements;
      std::ranges::stable_sort(expected, {}, &Element::first);

      sort_by_buckets(std::span(elements), [](const Element& element) { return element.first; });

      EXPECT_EQ(elements, expected) << size << " elements, " << key_count << " keys";
    }
  }
}

TEST(BinarySearchTest, FindsEveryPartitionIndex) {
  std::vector<std::size_t> values;
  for (; values.size() < 40; values.push_back(values.size())) {
    for (std::size_t index = 0; index <= values.size(); ++index) {
      EXPECT_EQ(find_partition_index(std::span<const std::size_t>(values),
                                     [&](std::size_t value) { return value < index; }),
                index);
    }
  }
}

}  // namespace
}  // namespace spray
