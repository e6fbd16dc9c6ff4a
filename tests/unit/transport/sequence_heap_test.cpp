#include "transport/sequence_heap.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/hash.hpp"

namespace spray::transport {
namespace {

struct Record {
  std::uint32_t sequence;
  HeapLinks links;
};

TEST(SequenceHeapTest, PopsInSequenceOrderAcrossWraparound) {
  constexpr std::uint32_t kFirstSequence = 0xffff'ff00;
  std::vector<Record> records;
  std::multiset<std::uint32_t> offsets;
  SequenceHeap heap;
  for (std::uint32_t index = 0; index < 10'000 || !offsets.empty(); ++index) {
    if (index < 10'000 && (offsets.empty() || hash_values(index, 1) % 3 != 0)) {
      const auto offset = static_cast<std::uint32_t>(hash_values(index, 2) % 1000);
      offsets.insert(offset);
      records.push_back({kFirstSequence + offset, {}});
      heap.push_record(records, static_cast<std::uint32_t>(records.size() - 1));
    } else {
      ASSERT_EQ(records[heap.pop_first(records)].sequence, kFirstSequence + *offsets.begin());
      offsets.erase(offsets.begin());
    }
  }
  EXPECT_TRUE(heap.is_empty());
}

}  // namespace
}  // namespace spray::transport
