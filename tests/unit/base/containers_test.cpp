#include <gtest/gtest.h>

#include <map>

#include "base/archive.hpp"
#include "base/flat_array.hpp"
#include "base/flat_map.hpp"
#include "base/hash.hpp"
#include "base/key_index.hpp"

namespace spray {
namespace {

TEST(KeyIndexTest, FindsEveryElementWhileTheArrayGrows) {
  struct Element {
    std::uint32_t key;

    [[nodiscard]] std::uint32_t get_key() const { return key; }
  };
  std::vector<Element> elements;
  KeyIndex<Element> index;
  for (std::uint32_t count = 0; count < 1000; ++count) {
    ASSERT_EQ(index.find(elements, count * count), nullptr);
    elements.push_back({count * count});
    index.insert_index(elements, count);
  }
  index.reserve(elements, 5000);
  for (std::uint32_t expected = 0; expected < elements.size(); ++expected) {
    const std::uint32_t* actual = index.find(elements, elements[expected].key);
    ASSERT_NE(actual, nullptr);
    EXPECT_EQ(*actual, expected);
  }
}

TEST(IndexHeapTest, PopsByKeyAndThenIndexAtEverySize) {
  for (std::uint32_t size = 1; size <= 40; ++size) {
    IndexHeap<std::uint32_t> heap;
    std::vector<std::pair<std::uint32_t, std::uint32_t>> expected;
    for (std::uint32_t position = 0; position < size; ++position) {
      expected.emplace_back(position * size % 7, position * 5 % 11);
      heap.push(expected.back().first, expected.back().second);
    }
    std::ranges::sort(expected);
    for (const auto& entry : expected) {
      const auto [key, index, rank] = heap.pop();
      EXPECT_EQ(std::pair(key, index), entry);
    }
    EXPECT_TRUE(heap.is_empty());
  }
}

TEST(FlatMapTest, AgreesWithAnOrderedMap) {
  FlatMap<std::uint32_t> map;
  std::map<std::uint32_t, std::uint32_t> expected;
  for (std::uint32_t step = 0; step < 20'000; ++step) {
    const std::uint32_t key = reduce_to_range(hash_values(1, step), 300) * 8;
    const std::uint32_t* value = map.find(key);
    ASSERT_EQ(value != nullptr, expected.contains(key));
    if (value == nullptr) {
      map.insert(key, step);
      expected[key] = step;
    } else {
      ASSERT_EQ(*value, expected[key]);
      ASSERT_TRUE(map.erase(key));
      expected.erase(key);
    }
  }
}

TEST(RingQueueTest, KeepsItsOrderWhileItGrows) {
  RingQueue<int> queue;
  int next_value = 0;
  for (int expected = 0; expected < 100; ++expected) {
    queue.append() = next_value++;
    queue.append() = next_value++;
    ASSERT_EQ(queue[0], expected);
    queue.pop_front();
  }
}

TEST(ArchiveTest, RestoresCapacityAndRefusesTruncatedInput) {
  FlatArray<int> original;
  original.reserve(10);
  original.push_back(7);
  std::vector<std::byte> bytes;
  ArchiveWriter writer(bytes);
  writer(original);

  FlatArray<int> restored;
  ArchiveReader reader(bytes);
  reader(restored);
  EXPECT_EQ(restored, original);
  EXPECT_EQ(restored.get_memory_size(), original.get_memory_size());

  bytes.pop_back();
  ArchiveReader truncated_reader(bytes);
  EXPECT_THROW(truncated_reader(restored), RunError);
}

}  // namespace
}  // namespace spray
