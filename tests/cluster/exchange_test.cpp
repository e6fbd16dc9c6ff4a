#include "cluster/exchange.hpp"

#include <gmock/gmock.h>

#include <deque>

#include "base/hash.hpp"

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

// Every participant's Exchange, joined by links that keep their own order and no other.
class ExchangeNetwork {
 public:
  static constexpr std::uint32_t kRoundCount = 3;

  explicit ExchangeNetwork(const Routing& routing)
      : routing_(routing), finished_round_counts_(routing.owner_count) {
    for (std::uint32_t rank = 0; rank < routing.get_participant_count(); ++rank) {
      const auto send_message = [this, rank, neighbors = routing.list_neighbors(rank)](
                                    std::uint32_t peer, Bytes message) {
        EXPECT_TRUE(std::ranges::binary_search(neighbors, peer));
        links_[{rank, peer}].push_back(std::move(message));
        pending_links_.emplace_back(rank, peer);
      };
      const auto deliver_result = [this, rank](const RoundData& result) {
        check_result(rank, result);
        pending_links_.emplace_back(rank, rank);  // Stands for the owner's next round.
      };
      exchanges_.emplace_back(routing, rank,
                              ExchangeHandlers{send_message, sum_summaries, deliver_result});
    }
  }

  void run_rounds() {
    for (std::uint32_t rank = 0; rank < routing_.owner_count; ++rank) {
      pending_links_.emplace_back(rank, rank);
    }
    for (std::uint64_t draw = 0; !pending_links_.empty(); ++draw) {
      std::swap(pending_links_[mix_bits(draw) % pending_links_.size()], pending_links_.back());
      const auto [source, destination] = pending_links_.back();
      pending_links_.pop_back();
      if (source == destination) {
        submit_round(source);
        continue;
      }
      std::deque<Bytes>& link = links_[{source, destination}];
      const Bytes message = std::move(link.front());
      link.pop_front();
      exchanges_[destination].handle_message(source, message);
    }
    EXPECT_THAT(finished_round_counts_, ::testing::Each(kRoundCount));
  }

 private:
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
  std::deque<Exchange> exchanges_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::deque<Bytes>> links_;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> pending_links_;
  std::vector<std::uint32_t> finished_round_counts_;
};

TEST(ExchangeTest, DeliversEveryParcelOnceInEveryLayout) {
  for (std::uint32_t owner_count = 1; owner_count <= 21; ++owner_count) {
    SCOPED_TRACE(owner_count);
    ExchangeNetwork(plan_routing(owner_count, 0, RoutingMode::kDirect)).run_rounds();
    for (const std::uint32_t spare_count : {0U, (owner_count + 1) / 2, 2 * owner_count}) {
      for (const RoutingMode mode :
           {RoutingMode::kGrid, RoutingMode::kDoubleGrid, RoutingMode::kRelayGrid}) {
        ExchangeNetwork(plan_routing(owner_count, spare_count, mode)).run_rounds();
      }
    }
  }
}

TEST(RoutingTest, EveryWorkerCountHasAValidGridWithFewNeighbors) {
  for (std::uint32_t owner_count = 1; owner_count <= 1000; ++owner_count) {
    const std::uint32_t spare_count = 1000 - owner_count;
    const Routing routing = plan_routing(owner_count, spare_count, RoutingMode::kGrid);
    routing.validate_shape(1000);
    const std::size_t neighbor_count = routing.list_neighbors(0).size();
    EXPECT_LE(neighbor_count * neighbor_count, 9 * owner_count) << owner_count;
  }
}

TEST(RoutingTest, SparesRelayForTheOwners) {
  const Routing routing = plan_routing(512, 488, RoutingMode::kRelayGrid);
  EXPECT_THAT(routing.relays, ::testing::Each(::testing::Ge(512)));
  EXPECT_EQ(routing.get_participant_count(), 512 + 22 * 22);
}

}  // namespace
}  // namespace spray::cluster
