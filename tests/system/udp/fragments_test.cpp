#include "host/udp/fragments.hpp"

#include <gmock/gmock.h>

#include <cstring>

#include "support/api_host.hpp"

namespace spray::udp {
namespace {

constexpr std::chrono::seconds kTimeout{5};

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
  Reassembler reassembler(kTimeout);
  for (const std::uint8_t index : std::array<std::uint8_t, 3>{2, 0, 2}) {
    for (const std::vector<std::byte>& packet : packets) {
      EXPECT_TRUE(reassembler.add_fragment(make_fragment(packet, index), {}).empty());
    }
  }
  for (const std::vector<std::byte>& packet : packets) {
    EXPECT_TRUE(std::ranges::equal(reassembler.add_fragment(make_fragment(packet, 1), {}), packet));
  }
}

// Serves 300 peers with 8 packets each in round-robin order, and returns each peer's whole packets.
std::vector<int> count_completed_packets(Reassembler& reassembler, WallTime now) {
  std::vector<int> counts(300);
  for (std::uint8_t index = 0; index < 3; ++index) {
    for (std::uint64_t seed = 0; seed < 8 * counts.size(); ++seed) {
      std::vector packet = make_packet(seed);
      const Identity source = seed % counts.size();
      std::memcpy(&packet[offsetof(Envelope, source)], &source, sizeof(source));
      const std::span result = reassembler.add_fragment(make_fragment(packet, index), now);
      counts[source] += std::ranges::equal(result, packet) ? 1 : 0;
    }
  }
  return counts;
}

TEST(ReassemblerTest, JoinsTheInterleavedPacketsOfAnIncast) {
  Reassembler reassembler(kTimeout);
  EXPECT_THAT(count_completed_packets(reassembler, {}), testing::Each(8));
}

TEST(ReassemblerTest, EveryPeerCompletesAPacketBeyondTheMemoryLimit) {
  Reassembler reassembler(kTimeout, 100'000);
  for (const WallTime now : {WallTime{}, WallTime{} + kTimeout}) {
    EXPECT_THAT(count_completed_packets(reassembler, now),
                testing::Each(testing::AllOf(testing::Ge(1), testing::Lt(8))));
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
