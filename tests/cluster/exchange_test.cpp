#include "cluster/exchange/exchange.hpp"

#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "base/hash.hpp"
#include "cluster/exchange/detour_router.hpp"

namespace spray::cluster {
namespace {

Bytes sum_summaries(const std::vector<Bytes>& summaries) {
  std::uint64_t sum = 0;
  for (const Bytes& summary : summaries) {
    std::uint64_t value = 0;
    deserialize_values(summary, value);
    sum += value;
  }
  return serialize_values(sum);
}

using RankPair = std::pair<std::uint32_t, std::uint32_t>;

// Every owner's Exchange and DetourRouter. Messages and checks take effect in a random order.
class ExchangeNetwork {
 public:
  static constexpr std::uint32_t kRoundCount = 3;

  // `stalled_links` deliver nothing. `slow_links` look stalled, but deliver.
  explicit ExchangeNetwork(const Routing& routing, std::set<RankPair> stalled_links = {},
                           std::set<RankPair> slow_links = {})
      : routing_(routing),
        stalled_links_(std::move(stalled_links)),
        slow_links_(std::move(slow_links)),
        finished_round_counts_(routing.owner_count) {
    for (std::uint32_t rank = 0; rank < routing.owner_count; ++rank) {
      const auto is_link_stalled = [this, rank](std::uint32_t peer) {
        return stalled_links_.contains({rank, peer}) || slow_links_.contains({rank, peer});
      };
      routers_.emplace_back(
          routing, rank,
          DetourHandlers{
              std::bind_front(&ExchangeNetwork::send_on_link, this, rank), is_link_stalled,
              [this](std::function<void()> check) { events_.push_back(std::move(check)); }});
      exchanges_.emplace_back(
          routing, rank,
          ExchangeHandlers{std::bind_front(&DetourRouter::send_messages, &routers_.back()),
                           sum_summaries, [this, rank](const RoundData& result) {
                             check_result(rank, result);
                             events_.emplace_back([this, rank] { submit_round(rank); });
                           }});
      neighbors_.push_back(routing.list_neighbors(rank));
      events_.emplace_back([this, rank] { submit_round(rank); });
    }
  }

  // Returns the number of messages that were sent on links.
  std::size_t run_rounds() {
    for (std::uint64_t draw = 0; !events_.empty(); ++draw) {
      std::swap(events_[mix_bits(draw) % events_.size()], events_.back());
      const std::function<void()> event = std::move(events_.back());
      events_.pop_back();
      event();
    }
    EXPECT_THAT(finished_round_counts_, ::testing::Each(kRoundCount));
    return message_count_;
  }

 private:
  void send_on_link(std::uint32_t rank, std::uint32_t peer,
                    const std::shared_ptr<const Bytes>& message) {
    EXPECT_TRUE(std::ranges::binary_search(neighbors_[rank], peer));
    EXPECT_TRUE(std::ranges::binary_search(neighbors_[peer], rank));
    ++message_count_;
    if (!stalled_links_.contains({rank, peer})) {
      events_.emplace_back([this, rank, peer, message] {
        if (const auto own_message = routers_[peer].route_inbound_message(rank, *message)) {
          exchanges_[peer].handle_message(*own_message);
        }
      });
    }
  }

  void submit_round(std::uint32_t rank) {
    const std::uint32_t round = finished_round_counts_[rank];
    RoundData data{serialize_values(hash_values(round, rank)), {}};
    for (std::uint32_t destination = 0; destination < routing_.owner_count; ++destination) {
      data.parcels.push_back({destination, serialize_values(round, rank, destination)});
    }
    if (round < kRoundCount) {
      exchanges_[rank].submit_round(std::move(data));
    }
  }

  void check_result(std::uint32_t rank, const RoundData& result) {
    const std::uint32_t round = finished_round_counts_[rank]++;
    std::uint64_t expected_sum = 0;
    std::vector<Bytes> expected_contents;
    for (std::uint32_t source = 0; source < routing_.owner_count; ++source) {
      expected_sum += hash_values(round, source);
      expected_contents.push_back(serialize_values(round, source, rank));
    }
    std::vector<Bytes> contents;
    contents.reserve(result.parcels.size());
    for (const Parcel& parcel : result.parcels) {
      contents.push_back(parcel.contents);
    }
    EXPECT_EQ(result.summary, serialize_values(expected_sum));
    EXPECT_TRUE(std::ranges::is_permutation(contents, expected_contents));
  }

  Routing routing_;
  std::set<RankPair> stalled_links_;
  std::set<RankPair> slow_links_;
  std::deque<DetourRouter> routers_;
  std::deque<Exchange> exchanges_;
  std::vector<std::vector<std::uint32_t>> neighbors_;
  std::vector<std::function<void()>> events_;
  std::vector<std::uint32_t> finished_round_counts_;
  std::size_t message_count_ = 0;
};

// Of a cube of 27 owners.
constexpr std::size_t kCubeMessageCount = std::size_t{27} * 6 * ExchangeNetwork::kRoundCount;

TEST(ExchangeTest, DeliversEveryParcelOnceInEveryLayout) {
  for (std::uint32_t owner_count = 1; owner_count <= 38; ++owner_count) {
    SCOPED_TRACE(owner_count);
    for (const RoutingMode mode : {RoutingMode::kDirect, RoutingMode::kGrid, RoutingMode::kCube}) {
      ExchangeNetwork(plan_routing(owner_count, mode)).run_rounds();
    }
  }
}

TEST(DetourTest, SendsNoCopyWithoutAStall) {
  EXPECT_EQ(ExchangeNetwork(plan_routing(27, RoutingMode::kCube)).run_rounds(), kCubeMessageCount);
}

TEST(DetourTest, RoundsFinishWhileAnyOneLinkIsStalled) {
  for (const auto& [owner_count, mode] :
       {std::pair{4U, RoutingMode::kDirect}, {9U, RoutingMode::kGrid}, {27U, RoutingMode::kCube}}) {
    const Routing routing = plan_routing(owner_count, mode);
    for (const std::uint32_t peer : routing.list_neighbors(1)) {
      ExchangeNetwork(routing, {{1, peer}, {peer, 1}}).run_rounds();
    }
  }
}

TEST(DetourTest, TheSecondCopyOfAMessageIsIgnored) {
  const std::set<RankPair> slow_links{{0, 1}, {4, 7}, {13, 22}};
  EXPECT_EQ(ExchangeNetwork(plan_routing(27, RoutingMode::kCube), {}, slow_links).run_rounds(),
            kCubeMessageCount + 2 * slow_links.size() * ExchangeNetwork::kRoundCount);
}

TEST(DetourTest, ASlowOwnerNeitherSendsNorReceivesCopies) {
  const Routing routing = plan_routing(27, RoutingMode::kCube);
  std::set<RankPair> slow_links;
  for (const std::uint32_t peer : routing.list_neighbors(13)) {
    slow_links.insert({{13, peer}, {peer, 13}});
  }
  // Each of its 6 neighbors hands one copy a round to a third owner, which drops it.
  EXPECT_EQ(ExchangeNetwork(routing, {}, slow_links).run_rounds(),
            kCubeMessageCount + std::size_t{6} * ExchangeNetwork::kRoundCount);
}

TEST(RoutingTest, EveryOwnerCountHasAValidShapeWithFewNeighbors) {
  for (std::uint32_t owner_count = 1; owner_count <= 1000; ++owner_count) {
    const Routing routing = plan_routing(owner_count, RoutingMode::kAuto);
    routing.validate_shape(1000);
    for (const std::uint32_t rank : {0U, owner_count / 2, owner_count - 1}) {
      EXPECT_LE(routing.list_neighbors(rank).size(), 40) << owner_count;
    }
  }
  EXPECT_THAT(plan_routing(512, RoutingMode::kAuto).radices, ::testing::ElementsAre(8, 8, 8));
}

}  // namespace
}  // namespace spray::cluster
