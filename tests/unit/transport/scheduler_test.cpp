#include "transport/scheduling/scheduler.hpp"

#include <gmock/gmock.h>

#include <climits>
#include <set>

#include "transport/scheduling/latin_square.hpp"
#include "transport/scheduling/rank_order.hpp"

namespace spray::transport {
namespace {

using testing::ElementsAre;

// The shares of connections with `sizes`, of which the first `high_count` have high priority.
std::vector<float> compute_shares(const std::vector<float>& sizes, std::size_t high_count = 0) {
  ShareTable table;
  std::vector<ShareTable::Entry> entries(sizes.size());
  for (std::size_t count = 0; count < 20 * sizes.size(); ++count) {
    const std::size_t index = count % sizes.size();
    table.set_size(entries[index], sizes[index],
                   index < high_count ? Priority::kHigh : Priority::kNormal);
  }
  std::vector<float> shares(sizes.size());
  std::ranges::transform(entries, shares.begin(),
                         [&](const ShareTable::Entry& entry) { return table.get_share(entry); });
  return shares;
}

auto is_near_share(float share) { return testing::FloatNear(share, 0.002F); }

TEST(ShareTableTest, SharesAreProportionalToSimilarSizes) {
  EXPECT_THAT(compute_shares({4e6F, 6e6F}), ElementsAre(is_near_share(0.4F), is_near_share(0.6F)));
}

TEST(ShareTableTest, ShortWritesKeepFiveEighthsOfAnEqualShare) {
  EXPECT_THAT(compute_shares({1e3F, 1e6F, 1e9F, 1e9F}),
              ElementsAre(is_near_share(5.0F / 32), is_near_share(5.0F / 32),
                          is_near_share(11.0F / 32), is_near_share(11.0F / 32)));
}

TEST(ShareTableTest, HighPriorityLeavesASixteenthAtAnySize) {
  for (const float size : {1e3F, 1e12F}) {
    EXPECT_THAT(compute_shares({size, 1e6F}, 1),
                ElementsAre(is_near_share(15.0F / 16), is_near_share(1.0F / 16)));
  }
}

// The scheduler of NIC 3 of 8. A connection's index is its peer.
std::vector<SendConnection> make_connections(std::uint32_t count) {
  std::vector<SendConnection> connections(count);
  for (std::uint32_t index = 0; index < count; ++index) {
    connections[index].rank = index;
  }
  return connections;
}

class SchedulerTest : public testing::Test {
 protected:
  static constexpr NicId kSource = 3;
  static constexpr std::uint32_t kNicCount = 8;

  SchedulerTest() { scheduler_.set_connections(connections_); }

  static WriteRequest make_hinted_write(NicId source, NicId peer) {
    return {.destination = peer,
            .size = 1 << 22,
            .all_to_all = {.group_size = kNicCount, .rank = source, .peer_rank = peer}};
  }
  void post_write(const WriteRequest& request) {
    scheduler_.add_write(profile_, kSource, request.destination, request, request.priority, 0);
  }
  std::vector<std::uint32_t> take_turns(std::size_t count, bool are_peers_full = false) {
    std::vector<std::uint32_t> peers(count);
    for (std::uint32_t& peer : peers) {
      scheduler_.advance_time(Picoseconds{0});
      peer = scheduler_.get_first();
      scheduler_.finish_turn(1, are_peers_full);
    }
    return peers;
  }

  Topology topology_{
      {.host_count = kNicCount, .nics_per_host = 1, .nics_per_leaf = 1, .spine_count = 8}};
  Profile profile_{TransportConfig{}, topology_, 1};
  std::vector<SendConnection> connections_ = make_connections(kNicCount);
  Scheduler scheduler_;
};

TEST_F(SchedulerTest, HintedWriteKeepsTheWeightOfAPartlySentOne) {
  post_write({.destination = 4, .size = 1 << 24});

  scheduler_.reduce_backlog(4, 1 << 22);
  post_write(make_hinted_write(kSource, 4));
  EXPECT_NEAR(scheduler_.get_advertised_size(profile_, 4).decode() / (4096 * 4160), 1.25, 0.002);
}

TEST_F(SchedulerTest, NewWriteDoesNotWaitUntilAnAllToAllHasCaughtUp) {
  post_write(make_hinted_write(kSource, 4));
  take_turns(8);
  post_write(make_hinted_write(kSource, 5));
  post_write({.destination = 7, .size = 1 << 22});
  EXPECT_THAT(take_turns(4), ElementsAre(5, 7, 5, 7));
}

TEST_F(SchedulerTest, AdvertisedSizeRisesFor64RoundTripsAfterAPost) {
  post_write({.destination = 4, .size = 1 << 24});
  for (const auto& [round_trip_count, expected_share] :
       {std::pair{0, 1.0 / 64}, {31, 0.5}, {500, 1.0}}) {
    scheduler_.advance_time((1000 + round_trip_count) * profile_.round_trip);
    EXPECT_NEAR(scheduler_.get_advertised_size(profile_, 4).decode() / (4096 * 4160),
                expected_share, 0.002);
  }
}

TEST_F(SchedulerTest, ServesPeersCyclicallyInAnyPostingOrder) {
  for (const NicId peer : {1, 7, 4, 2}) {
    post_write({.destination = peer, .size = 1 << 20});
  }
  EXPECT_THAT(take_turns(8), ElementsAre(4, 7, 1, 2, 4, 7, 1, 2));
}

TEST_F(SchedulerTest, LatePostsOfAnAllToAllCatchUp) {
  for (NicId distance = 1; distance < kNicCount; ++distance) {
    post_write(make_hinted_write(kSource, (kSource + distance) % kNicCount));
    take_turns(2);
  }
  EXPECT_THAT(take_turns(7), ElementsAre(4, 5, 6, 7, 0, 1, 2));
}

TEST_F(SchedulerTest, LaggingWriteCatchesUpUnlessItsPeerIsFull) {
  for (const NicId peer : {4, 5, 6, 7, 0, 1, 2}) {
    post_write(make_hinted_write(kSource, peer));
  }
  for (const NicId peer : {5, 6, 7, 0, 1, 2}) {
    scheduler_.reduce_backlog(peer, 1 << 21);
  }

  EXPECT_EQ(std::ranges::count(take_turns(70, /*are_peers_full=*/true), 4), 10);
  EXPECT_GE(std::ranges::count(take_turns(70), 4), 14);
}

TEST_F(SchedulerTest, LongWriteDoesNotPostponeTheTurnOfAShortOne) {
  post_write({.destination = 4, .size = 1 << 18});
  take_turns(1);
  post_write({.destination = 5, .size = 1 << 30});
  EXPECT_GE(std::ranges::count(take_turns(8), 4), 2);
}

TEST_F(SchedulerTest, HighPriorityGoesFirstButDoesNotStopNormal) {
  post_write({.destination = 4, .size = 1 << 26});
  take_turns(10);
  post_write({.destination = 5, .size = 1 << 23, .priority = Priority::kHigh});
  EXPECT_THAT(std::ranges::count(take_turns(160), 4), testing::AnyOf(9, 10, 11));
}

TEST_F(SchedulerTest, BlockedConnectionMakesUpAtMostFourTurns) {
  post_write({.destination = 4, .size = 1 << 26});
  post_write({.destination = 5, .size = 1 << 26});
  scheduler_.suspend_first();
  take_turns(100);
  scheduler_.queue_connection(4);
  EXPECT_THAT(std::ranges::count(take_turns(20), 4), testing::AnyOf(12, 13));
}

TEST_F(SchedulerTest, ShortenedWaitEndsOnce) {
  post_write({.destination = 4, .size = 1 << 20});
  scheduler_.delay_first(Picoseconds{20});
  scheduler_.shorten_wait(4, Picoseconds{10});
  scheduler_.advance_time(Picoseconds{10});
  ASSERT_TRUE(scheduler_.has_queued_connection());
  scheduler_.advance_time(Picoseconds{20});
  scheduler_.suspend_first();
  EXPECT_FALSE(scheduler_.has_queued_connection());
}

TEST_F(SchedulerTest, LatinSquareGivesEachSenderAndReceiverDistinctSpines) {
  for (NicId nic = 0; nic < kNicCount; ++nic) {
    std::set<std::uint32_t> outgoing_spines;
    std::set<std::uint32_t> incoming_spines;
    for (NicId peer = 0; peer < kNicCount; ++peer) {
      outgoing_spines.insert(
          compute_latin_square(profile_, make_hinted_write(nic, peer)).get_spine());
      incoming_spines.insert(
          compute_latin_square(profile_, make_hinted_write(peer, nic)).get_spine());
    }
    EXPECT_EQ(outgoing_spines.size(), kNicCount);
    EXPECT_EQ(incoming_spines.size(), kNicCount);
  }
}

// NIC 0 has a hinted write to each other member of its group, and a bulk write to a further NIC.
class AllToAllBesideBulkTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kGroupSize = 64;
  static constexpr NicId kBulkPeer = kGroupSize;
  static constexpr std::uint32_t kStripeSize = kMaxStripeSize * 4096;
  static constexpr std::uint32_t kRoundCount = 16;
  static constexpr std::uint32_t kBulkRatio = 16;

  // Returns the peer of each turn. Each post is followed by `turns_per_post` turns.
  [[nodiscard]] std::vector<NicId> run_step(bool is_bulk_first, int turns_per_post) const {
    Scheduler scheduler;
    std::vector<std::uint32_t> stripe_counts(kGroupSize + 1);
    std::vector<SendConnection> connections = make_connections(kGroupSize + 1);
    scheduler.set_connections(connections);
    std::vector<NicId> peers;
    const auto take_turns = [&](int count) {
      for (; count > 0 && scheduler.has_queued_connection(); --count) {
        scheduler.advance_time(Picoseconds{0});
        const NicId peer = peers.emplace_back(scheduler.get_first());
        scheduler.reduce_backlog(peer, kStripeSize + kMaxStripeSize * kHeaderSize);
        if (--stripe_counts[peer] == 0) {
          scheduler.clear_backlog(peer);
        }
        scheduler.finish_turn(1);
      }
    };
    for (NicId index = 0; index < kGroupSize; ++index) {
      WriteRequest request{.destination = is_bulk_first ? index : index + 1};
      if (request.destination % kGroupSize == 0) {
        request.destination = kBulkPeer;
      } else {
        request.all_to_all = {.group_size = kGroupSize, .peer_rank = request.destination};
      }
      stripe_counts[request.destination] =
          kRoundCount * (request.destination == kBulkPeer ? kBulkRatio : 1);
      request.size = std::uint64_t{stripe_counts[request.destination]} * kStripeSize;
      scheduler.add_write(profile_, 0, request.destination, request, Priority::kNormal, 0);
      take_turns(turns_per_post);
    }
    take_turns(INT_MAX);
    return peers;
  }

  Topology topology_{{.host_count = kGroupSize + 1, .nics_per_host = 1}};
  Profile profile_{TransportConfig{}, topology_, 1};
};

TEST_F(AllToAllBesideBulkTest, PositionInTheRoundDoesNotDependOnThePostingOrder) {
  const auto count_bulk_turns = [&](bool is_bulk_first) {
    const std::vector<NicId> peers = run_step(is_bulk_first, 2);
    return static_cast<double>(std::count(peers.begin(), peers.begin() + 400, kBulkPeer));
  };
  EXPECT_NEAR(count_bulk_turns(true), count_bulk_turns(false), kBulkRatio);
}

TEST_F(AllToAllBesideBulkTest, LateBulkWriteCatchesUpBeforeTheLastRound) {
  const std::vector<NicId> peers = run_step(false, 4);
  EXPECT_LE(std::count(peers.end() - kGroupSize, peers.end(), kBulkPeer), 2 * kBulkRatio);
}

TEST_F(AllToAllBesideBulkTest, AdjacentRanksAreSpreadOverTheRound) {
  constexpr std::uint32_t kLeafSize = 8;
  std::set<std::uint32_t> quarters;
  for (std::uint32_t rank = 0; rank < kLeafSize; ++rank) {
    quarters.insert(permute_ranks(profile_, {.group_size = kGroupSize, .rank = rank}).rank * 4 /
                    kGroupSize);
  }
  EXPECT_THAT(quarters, ElementsAre(0, 1, 2, 3));
}

class LatinSquareTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kSpineCount = 8;
  static constexpr std::uint32_t kNicsPerHost = 4;

  [[nodiscard]] std::uint32_t compute_first_spine(NicId root, std::uint64_t size) const {
    WriteRequest request{};
    request.size = size;
    request.all_to_all.group_size = 4;
    request.all_to_all.peer_rank = 1;
    request.all_to_all.root = root;
    return compute_latin_square(profile_, request).get_spine();
  }

 private:
  Topology topology_{{.host_count = 100,
                      .nics_per_host = kNicsPerHost,
                      .nics_per_leaf = 8,
                      .spine_count = kSpineCount}};
  Profile profile_{TransportConfig{}, topology_, 1};
};

TEST_F(LatinSquareTest, NicsOfAHostTakeEvenlySpacedSpines) {
  for (std::uint32_t index = 0; index < kNicsPerHost; ++index) {
    EXPECT_EQ(
        compute_first_spine(20 + index, 1 << 20),
        (compute_first_spine(20, 1 << 20) + index * kSpineCount / kNicsPerHost) % kSpineCount);
  }
}

TEST_F(LatinSquareTest, ShortWritesGetNoSquare) {
  EXPECT_EQ(compute_first_spine(20, 32 << 10), kNoIndex);
}

}  // namespace
}  // namespace spray::transport
