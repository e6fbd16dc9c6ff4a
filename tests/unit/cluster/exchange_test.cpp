#include "cluster/exchange/exchange.hpp"

#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <set>

#include "base/hash.hpp"
#include "cluster/coordinator/relay_selection.hpp"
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

// Every rank's Exchange and DetourRouter. Messages arrive in a random order, and take no time.
class ExchangeNetwork {
 public:
  static constexpr std::uint32_t kRoundCount = 3;
  static constexpr Milliseconds kStallDuration = std::chrono::hours{1};

  explicit ExchangeNetwork(const Routing& routing,
                           std::map<RankPair, Milliseconds> link_delays = {},
                           bool sends_early_parcels = false)
      : routing_(routing),
        sends_early_parcels_(sends_early_parcels),
        link_delays_(std::move(link_delays)),
        finished_round_counts_(routing.owner_count) {
    for (std::uint32_t rank = 0; rank < routing.get_rank_count(); ++rank) {
      exchanges_.emplace_back(routing, rank,
                              ExchangeHandlers{[this, rank](std::vector<HopMessage> messages) {
                                                 routers_[rank].send_messages(std::move(messages));
                                               },
                                               sum_summaries,
                                               [this, rank](const RoundData& result) {
                                                 check_result(rank, result);
                                                 schedule_task(
                                                     {}, [this, rank] { submit_round(rank); });
                                               }});
      routers_.emplace_back(
          exchanges_.back(),
          DetourHandlers{std::bind_front(&ExchangeNetwork::send_on_link, this, rank),
                         std::bind_front(&ExchangeNetwork::schedule_task, this),
                         [this] { return Clock::time_point(time_); }});
      neighbors_.push_back(routing.list_neighbors(rank));
      if (routing.is_owner(rank)) {
        schedule_task({}, [this, rank] { submit_round(rank); });
      }
    }
  }

  // Returns the number of messages that were sent on links, without the requests for copies.
  std::size_t run_rounds() {
    while (!tasks_.empty() && time_ < 2 * kStallDuration) {
      const auto entry = tasks_.extract(tasks_.begin());
      time_ = entry.key().first;
      entry.mapped()();
    }
    EXPECT_THAT(finished_round_counts_, ::testing::Each(kRoundCount));
    return message_count_;
  }

  [[nodiscard]] Milliseconds get_last_result_time() const { return last_result_time_; }
  [[nodiscard]] std::size_t count_requests_to(std::uint32_t rank) const {
    return request_recipients_.count(rank);
  }

 private:
  void schedule_task(Milliseconds delay, std::function<void()> task) {
    tasks_.emplace(std::pair(time_ + delay, mix_bits(++task_count_)), std::move(task));
  }

  void send_on_link(std::uint32_t rank, std::uint32_t peer,
                    const std::shared_ptr<const Bytes>& message) {
    EXPECT_TRUE(std::ranges::binary_search(neighbors_[rank], peer));
    EXPECT_TRUE(std::ranges::binary_search(neighbors_[peer], rank));
    if (message->size() != sizeof(HopHeader)) {
      ++message_count_;
    } else if (read_hop_header(*message).source == peer) {
      request_recipients_.insert(peer);
    }
    schedule_task(link_delays_[{rank, peer}],
                  [this, rank, peer, message] { routers_[peer].handle_message(rank, *message); });
  }

  void submit_round(std::uint32_t rank) {
    const std::uint32_t round = finished_round_counts_[rank];
    RoundData data{serialize_values(hash_values(round, rank)), {}};
    for (std::uint32_t destination = 0; destination < routing_.owner_count; ++destination) {
      data.parcels.emplace_back(destination, serialize_values(round, rank, destination));
    }
    if (round < kRoundCount) {
      while (sends_early_parcels_ && data.parcels.size() > round) {
        exchanges_[rank].submit_parcels({data.parcels.back()});
        data.parcels.pop_back();
      }
      routers_[rank].submit_round(std::move(data));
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
      contents.emplace_back(parcel.contents.begin(), parcel.contents.end());
    }
    last_result_time_ = time_;
    EXPECT_LT(time_, kStallDuration);
    EXPECT_EQ(result.summary, serialize_values(expected_sum));
    EXPECT_TRUE(std::ranges::is_permutation(contents, expected_contents));
  }

  Routing routing_;
  bool sends_early_parcels_;
  std::map<RankPair, Milliseconds> link_delays_;
  std::deque<Exchange> exchanges_;
  std::deque<DetourRouter> routers_;
  std::vector<std::vector<std::uint32_t>> neighbors_;
  std::map<std::pair<Milliseconds, std::uint64_t>, std::function<void()>> tasks_;
  std::uint64_t task_count_ = 0;
  Milliseconds time_{0};
  Milliseconds last_result_time_{0};
  std::multiset<std::uint32_t> request_recipients_;  // As sources, not as witnesses.
  std::vector<std::uint32_t> finished_round_counts_;
  std::size_t message_count_ = 0;
};

Routing plan_dragonfly_with_relays(std::uint32_t owner_count, std::uint32_t idle_count) {
  Plan plan;
  plan.routing = plan_routing(owner_count, RoutingMode::kDragonfly);
  std::vector<double> compute_times(owner_count + idle_count);
  for (std::uint32_t rank = 0; rank < owner_count; ++rank) {
    compute_times[rank] = static_cast<double>(mix_bits(rank));
  }
  select_relays(std::vector<WorkerCapacity>(compute_times.size()), compute_times, 0, plan);
  plan.routing.validate_shape(compute_times.size());
  return plan.routing;
}

// Of a cube of 27 owners.
constexpr std::size_t kCubeMessageCount = std::size_t{27} * 6 * ExchangeNetwork::kRoundCount;

TEST(ExchangeTest, TheSlowestOwnerGetsTheOthersDataOnceAndBeforeItSubmits) {
  std::deque<Exchange> exchanges;
  std::deque<HopMessage> messages;
  std::vector<std::vector<RoundData>> results(3);
  for (std::uint32_t rank = 0; rank < 3; ++rank) {
    exchanges
        .emplace_back(plan_routing(3, RoutingMode::kDirect), rank,
                      ExchangeHandlers{[&](std::vector<HopMessage> sent) {
                                         std::ranges::move(sent, std::back_inserter(messages));
                                       },
                                       sum_summaries,
                                       [&, rank](RoundData result) {
                                         results[rank].push_back(std::move(result));
                                       }})
        .enable_early_results();
  }
  const auto submit_round = [&](std::uint32_t rank) {
    exchanges[rank].submit_round(
        {serialize_values(std::uint64_t{1} << rank), {{2, serialize_values(rank)}}});
    for (; !messages.empty(); messages.pop_front()) {
      exchanges[messages.front().target].handle_message(*messages.front().contents);
    }
  };
  for (std::size_t round = 0; round < 2; ++round) {
    submit_round(0);
    EXPECT_EQ(results[2].size(), round);
    submit_round(1);
    ASSERT_EQ(results[2].size(), round + 1);
    EXPECT_TRUE(results[2].back().lacks_own_data);
    EXPECT_EQ(results[2].back().summary, serialize_values(std::uint64_t{3}));
    EXPECT_EQ(results[2].back().parcels.size(), 2);
    submit_round(2);
    EXPECT_THAT(results, ::testing::Each(::testing::SizeIs(round + 1)));
    EXPECT_FALSE(results[0].back().lacks_own_data);
    EXPECT_EQ(results[0].back().summary, serialize_values(std::uint64_t{7}));
  }
}

TEST(ExchangeTest, DeliversEveryParcelOnceInEveryLayout) {
  for (std::uint32_t owner_count = 1; owner_count <= 38; ++owner_count) {
    SCOPED_TRACE(owner_count);
    for (const RoutingMode mode : {RoutingMode::kDirect, RoutingMode::kGrid, RoutingMode::kCube}) {
      ExchangeNetwork(plan_routing(owner_count, mode)).run_rounds();
    }
    for (const std::uint32_t idle_count : {0U, 3U, owner_count}) {
      ExchangeNetwork(plan_dragonfly_with_relays(owner_count, idle_count)).run_rounds();
    }
  }
}

TEST(ExchangeTest, DeliversEarlyParcelsOnceBesideAStalledLink) {
  for (const Routing& routing :
       {plan_routing(5, RoutingMode::kDirect), plan_routing(27, RoutingMode::kCube),
        plan_dragonfly_with_relays(24, 18)}) {
    for (const std::uint32_t peer : routing.list_neighbors(1)) {
      ExchangeNetwork(routing, {{{1, peer}, ExchangeNetwork::kStallDuration}},
                      /*sends_early_parcels=*/true)
          .run_rounds();
    }
  }
}

TEST(ExchangeTest, DoesNotMixThePartsOfTwoReplicas) {
  const Routing routing = plan_routing(2, RoutingMode::kDirect);
  std::vector<Bytes> messages;
  std::optional<RoundData> result;
  const ExchangeHandlers handlers{[&](const std::vector<HopMessage>& sent_messages) {
                                    messages.push_back(*sent_messages.at(0).contents);
                                  },
                                  sum_summaries, [&](RoundData data) { result = std::move(data); }};
  const Bytes summary = serialize_values(std::uint64_t{1});
  const std::array<Parcel, 2> parcels{{{1, Bytes(1)}, {1, Bytes(2)}}};
  for (const std::uint32_t replica : {0, 1}) {
    Exchange source(routing, 0, handlers, 0, replica);
    source.submit_parcels({parcels[replica]});
    source.submit_round({summary, {parcels[1 - replica]}});
  }
  Exchange target(routing, 1, handlers);
  target.submit_round({summary, {}});

  target.handle_message(messages[0]);
  target.handle_message(messages[3]);
  target.handle_message(messages[3]);
  EXPECT_FALSE(result);
  target.handle_message(messages[2]);

  std::vector<std::size_t> sizes;
  for (const Parcel& parcel : result.value_or(RoundData{}).parcels) {
    sizes.push_back(parcel.contents.size());
  }
  EXPECT_THAT(sizes, ::testing::UnorderedElementsAre(1, 2));
}

TEST(DetourTest, SendsNoCopyWithoutAStall) {
  EXPECT_EQ(ExchangeNetwork(plan_routing(27, RoutingMode::kCube)).run_rounds(), kCubeMessageCount);
}

TEST(DetourTest, RoundsFinishWhileAnyOneLinkIsStalled) {
  for (const Routing& routing :
       {plan_routing(4, RoutingMode::kDirect), plan_routing(9, RoutingMode::kGrid),
        plan_routing(27, RoutingMode::kCube), plan_dragonfly_with_relays(24, 18),
        plan_dragonfly_with_relays(36, 0)}) {
    for (const std::uint32_t rank : {1U, routing.get_rank_count() - 1}) {
      for (const std::uint32_t peer : routing.list_neighbors(rank)) {
        SCOPED_TRACE(::testing::Message() << routing.owner_count << ": " << rank << ", " << peer);
        ExchangeNetwork(routing, {{{rank, peer}, ExchangeNetwork::kStallDuration},
                                  {{peer, rank}, ExchangeNetwork::kStallDuration}})
            .run_rounds();
      }
    }
  }
}

TEST(DetourTest, TheSecondCopyOfAMessageIsIgnored) {
  // One link of each hop, and the copies that its receiver sends back once it has seen the stall. A
  // copy takes two messages.
  const std::map<RankPair, std::size_t> reverse_copy_counts{
      {{0, 1}, 1}, {{4, 7}, 2}, {{13, 22}, 1}};
  for (const auto& [link, reverse_copy_count] : reverse_copy_counts) {
    const std::map<RankPair, Milliseconds> link_delays{{link, 3 * DetourRouter::kStallTimeout / 2}};
    EXPECT_EQ(ExchangeNetwork(plan_routing(27, RoutingMode::kCube), link_delays).run_rounds(),
              kCubeMessageCount + 2 * (ExchangeNetwork::kRoundCount + reverse_copy_count))
        << link.first;
  }
}

TEST(DetourTest, AStallDelaysOnlyTheFirstMessageInEitherDirection) {
  const Routing routing = plan_dragonfly_with_relays(24, 18);
  const std::uint32_t relay = routing.group_relays[1][0];
  ExchangeNetwork network(routing, {{{1, relay}, ExchangeNetwork::kStallDuration},
                                    {{relay, 1}, ExchangeNetwork::kStallDuration}});
  network.run_rounds();
  EXPECT_EQ(network.get_last_result_time(), DetourRouter::kStallTimeout);
}

TEST(DetourTest, ALateOwnerGetsNoRequestsAndCausesNoCopies) {
  const Routing routing = plan_routing(27, RoutingMode::kCube);
  constexpr Milliseconds kDelay = 15 * DetourRouter::kStallTimeout / 2;
  for (const Milliseconds inbound_delay : {Milliseconds{0}, kDelay}) {
    SCOPED_TRACE(inbound_delay.count());
    std::map<RankPair, Milliseconds> link_delays;
    for (const std::uint32_t peer : routing.list_neighbors(13)) {
      link_delays[{13, peer}] = kDelay;
      link_delays[{peer, 13}] = inbound_delay;
    }
    ExchangeNetwork network(routing, link_delays);
    EXPECT_EQ(network.run_rounds(), kCubeMessageCount);
    EXPECT_EQ(network.count_requests_to(13), 0);
  }
}

TEST(RoutingTest, TheLeastBusyOwnersOfADragonflyRelay) {
  Plan plan;
  plan.routing = plan_routing(12, RoutingMode::kDragonfly);
  // Members 12 to 15 own no leaves. One is too slow to relay, and the fastest stays a spare.
  std::vector<WorkerCapacity> capacities(16);
  capacities[12].thread_speed = 0.3;
  capacities[13].thread_speed = 1.2;
  const std::vector<double> compute_times{3, 1, 9, 1, 2, 2, 2, 9, 1, 3, 1, 2, 0, 0, 0, 0};
  select_relays(capacities, compute_times, 1, plan);
  EXPECT_EQ(plan.routing.group_relays,
            (std::vector<std::vector<std::uint32_t>>{{12, 8}, {13, 1}, {10, 6}, {3, 11}}));
  EXPECT_EQ(plan.get_owner(12).member, 14);
  EXPECT_EQ(plan.get_owner(13).member, 15);
}

TEST(RoutingTest, ManyBytesOrThreadsFavorDirectRouting) {
  const auto count_hops = [](std::uint32_t owner_count, const OwnerProfile& owner) {
    return plan_routing(owner_count, RoutingMode::kAuto, owner).get_hop_count();
  };
  EXPECT_EQ(count_hops(16, {}), 1);
  EXPECT_EQ(count_hops(32, {}), 2);
  EXPECT_EQ(count_hops(32, {.round_size = 2.7e6}), 1);
  EXPECT_EQ(count_hops(64, {.thread_count = 8}), 1);
  EXPECT_EQ(count_hops(128, {.round_size = 0.7e6}), 2);
  EXPECT_EQ(count_hops(512, {.round_size = 0.2e6}), 3);
}

TEST(RoutingTest, EveryOwnerCountHasAValidShapeWithFewNeighbors) {
  for (std::uint32_t owner_count = 1; owner_count <= 1000; ++owner_count) {
    const Routing routing = plan_routing(owner_count, RoutingMode::kAuto);
    routing.validate_shape(1000);
    for (const std::uint32_t rank : {0U, owner_count / 2, owner_count - 1}) {
      EXPECT_LE(routing.list_neighbors(rank).size(), 40) << owner_count;
    }
  }
  EXPECT_THAT(plan_routing(512, RoutingMode::kCube).radices, ::testing::ElementsAre(8, 8, 8));
  EXPECT_THAT(plan_routing(512, RoutingMode::kAuto).radices, ::testing::ElementsAre(7, 8, 10));
}

}  // namespace
}  // namespace spray::cluster
