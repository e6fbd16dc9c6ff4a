#include "transport/post_batch.hpp"

#include <gtest/gtest.h>

#include <set>

namespace spray::transport {
namespace {

constexpr std::uint32_t kSpineCount = 8;
constexpr std::uint32_t kPacketCount = 256;

// The first spine of the write to each of `peers`, whose packet counts are `packet_counts`.
std::vector<std::uint32_t> plan_spines(NicId nic, const std::vector<NicId>& peers,
                                       const std::vector<std::uint32_t>& packet_counts,
                                       std::uint32_t nics_per_host = 1) {
  WritePool writes;
  std::vector<PostedWrite> batch;
  for (std::size_t index = 0; index < peers.size(); ++index) {
    batch.push_back(
        {peers[index] - nic, WriteQueue().push(writes, {}, packet_counts[index]), kNoIndex});
  }
  sort_by_peer(batch);
  const Topology topology({.host_count = 100,
                           .nics_per_host = nics_per_host,
                           .nics_per_leaf = 8,
                           .spine_count = kSpineCount});
  const Profile profile(TransportConfig{}, topology, 1);
  const bool has_square = assign_latin_square(NicContext(profile, nic), batch, writes);
  EXPECT_EQ(has_square, writes[0].spines.get_spine() != kNoIndex);
  std::vector<std::uint32_t> spines;
  for (std::uint32_t index = 0; index < peers.size(); ++index) {
    spines.push_back(writes[index].spines.get_spine());
  }
  return spines;
}

TEST(PostBatchTest, NoSenderOrReceiverOfAGroupRepeatsASpineInARound) {
  const std::vector<NicId> group = {71, 3, 40, 99, 12, 13, 58, 27};
  std::vector<std::set<std::uint32_t>> received_spines(100);
  for (const NicId sender : group) {
    std::vector<NicId> peers = group;
    std::erase(peers, sender);
    const std::vector<std::uint32_t> spines =
        plan_spines(sender, peers, std::vector(peers.size(), kPacketCount));
    EXPECT_EQ(std::set(spines.begin(), spines.end()).size(), peers.size());
    for (std::size_t index = 0; index < peers.size(); ++index) {
      ASSERT_LT(spines[index], kSpineCount);
      EXPECT_TRUE(received_spines[peers[index]].insert(spines[index]).second);
    }
  }
}

TEST(PostBatchTest, AWriteOfAnotherSizeIsLeftOutOfTheSquare) {
  std::vector<std::uint32_t> expected = plan_spines(5, {1, 9, 30}, std::vector(3, kPacketCount));
  expected.push_back(kNoIndex);
  EXPECT_EQ(plan_spines(5, {1, 9, 30, 7}, {kPacketCount, kPacketCount, kPacketCount, 9999}),
            expected);
}

TEST(PostBatchTest, NicsOfAHostTakeEvenlySpacedSpines) {
  constexpr std::uint32_t kNicsPerHost = 4;
  const auto plan_first_spine = [](std::uint32_t index) {
    return plan_spines(20 + index, {4 + index, 36 + index, 120 + index},
                       std::vector(3, kPacketCount), kNicsPerHost)[0];
  };
  for (std::uint32_t index = 1; index < kNicsPerHost; ++index) {
    EXPECT_EQ(plan_first_spine(index),
              (plan_first_spine(0) + index * kSpineCount / kNicsPerHost) % kSpineCount);
  }
}

TEST(PostBatchTest, ShortWritesGetNoSquare) {
  EXPECT_EQ(plan_spines(5, {1, 9, 30}, {8, 8, 8}), std::vector(3, kNoIndex));
}

}  // namespace
}  // namespace spray::transport
