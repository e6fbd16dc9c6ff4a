#include "sim/workload/paged_buffer.hpp"

#include <gtest/gtest.h>

#include "sim/workload/source_memory.hpp"

namespace spray::workload {
namespace {

constexpr std::uint32_t kMtu = 256;
constexpr PagedBuffer::Layout kLayout{.source_address = 4096, .size = 3 * kMtu + 5, .mtu = kMtu};

std::vector<std::byte> read_packet(std::uint64_t offset) {
  const auto bytes = read_source_memory(
      kLayout.source_address + offset,
      static_cast<std::uint32_t>(std::min<std::uint64_t>(kMtu, kLayout.size - offset)));
  return {bytes.begin(), bytes.end()};
}

TEST(PagedBufferTest, ClosesEachPageOnceItIsFull) {
  PagedBuffer buffer;
  for (const std::uint64_t index : {3, 0, 2, 1}) {
    EXPECT_TRUE(buffer.copy_packet(kLayout, index * kMtu, read_packet(index * kMtu)));
    EXPECT_EQ(buffer.has_open_page(), index != 1);
  }
}

TEST(PagedBufferTest, RefusesWrongBytesAndASecondCopy) {
  PagedBuffer buffer;
  std::vector<std::byte> bytes = read_packet(0);
  EXPECT_FALSE(buffer.copy_packet(kLayout, kMtu, bytes));
  EXPECT_TRUE(buffer.copy_packet(kLayout, 0, bytes));
  EXPECT_FALSE(buffer.copy_packet(kLayout, 0, bytes));
  bytes = read_packet(kMtu);
  bytes.back() ^= std::byte{1};
  EXPECT_FALSE(buffer.copy_packet(kLayout, kMtu, bytes));
}

}  // namespace
}  // namespace spray::workload
