#include "udp/fragments.hpp"

#include <gtest/gtest.h>

#include <cstring>

#include "support/api_host.hpp"

namespace spray::udp {
namespace {

std::vector<std::byte> make_packet(std::uint64_t seed) {
  std::vector datagram = test::generate_bytes(kDatagramHeaderSize + 1000, seed);
  std::memset(&datagram[sizeof(Envelope)], 0, sizeof(FragmentFields));
  return datagram;
}

std::vector<std::byte> make_fragment(const std::vector<std::byte>& packet, std::uint8_t index) {
  const FragmentFields fields{DatagramKind::kFragment, index, 3, 1000};
  std::vector fragment = packet;
  std::memcpy(&fragment[sizeof(Envelope)], &fields, sizeof(fields));
  std::memcpy(&fragment[kDatagramHeaderSize], &packet[kDatagramHeaderSize + fields.get_offset()],
              fields.get_size());
  fragment.resize(kDatagramHeaderSize + fields.get_size());
  return fragment;
}

TEST(ReassemblerTest, JoinsInterleavedReorderedAndDuplicatedFragments) {
  const std::array packets{make_packet(1), make_packet(2)};
  Reassembler reassembler;
  for (const std::uint8_t index : std::array<std::uint8_t, 3>{2, 0, 2}) {
    for (const std::vector<std::byte>& packet : packets) {
      EXPECT_TRUE(reassembler.add_fragment(make_fragment(packet, index)).empty());
    }
  }
  for (const std::vector<std::byte>& packet : packets) {
    EXPECT_TRUE(std::ranges::equal(reassembler.add_fragment(make_fragment(packet, 1)), packet));
  }
}

TEST(ReassemblerTest, RefusesInconsistentFields) {
  std::vector fragment = make_fragment(make_packet(1), 0);
  EXPECT_TRUE(Reassembler::is_valid_fragment(fragment));
  constexpr DatagramKind kKind = DatagramKind::kFragment;
  for (const FragmentFields& fields : std::vector<FragmentFields>{{kKind, 3, 3, 1000},
                                                                  {kKind, 0, 0, 1000},
                                                                  {kKind, 0, 3, 0},
                                                                  {kKind, 0, 3, 999},
                                                                  {kKind, 0, 200, 200 * 334}}) {
    std::memcpy(&fragment[sizeof(Envelope)], &fields, sizeof(fields));
    EXPECT_FALSE(Reassembler::is_valid_fragment(fragment));
  }
}

}  // namespace
}  // namespace spray::udp
