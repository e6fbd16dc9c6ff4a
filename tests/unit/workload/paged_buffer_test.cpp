#include "sim/workload/paged_buffer.hpp"

#include <gtest/gtest.h>

#include <array>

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

TEST(PagedBufferTest, RefusesASecondCopy) {
  PagedBuffer buffer;
  EXPECT_TRUE(buffer.copy_packet(kLayout, 0, read_packet(0)));
  EXPECT_FALSE(buffer.copy_packet(kLayout, 0, read_packet(0)));
}

TEST(PagedBufferTest, RefusesAPageWithAWrongByteInEitherPacket) {
  for (const std::size_t damaged_index : {0, 1}) {
    std::array packets{read_packet(0), read_packet(kMtu)};
    packets.at(damaged_index).back() ^= std::byte{1};
    PagedBuffer buffer;
    EXPECT_TRUE(buffer.copy_packet(kLayout, 0, packets[0]));
    EXPECT_FALSE(buffer.copy_packet(kLayout, kMtu, packets[1]));
  }
}

}  // namespace
}  // namespace spray::workload
