#include "scenario/graph/collective_schedule.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <set>

#include "scenario/names.hpp"
#include "unit/scenario/scenario_testing.hpp"

namespace spray {
namespace {

using enum CollectiveKind;
using testing::Each;
using testing::ElementsAre;

// What follows from running a schedule with one time step for each transfer.
struct Execution {
  std::vector<std::uint64_t> sent_sizes;         // By member, to other hosts.
  std::vector<std::set<std::uint32_t>> origins;  // By member: those whose data can have reached it.
  std::uint32_t depth = 0;
};

bool contains_index(IndexRange range, std::uint32_t index) {
  return range.begin <= index && index < range.end;
}

// Also checks that both ends describe each transfer and each dependency alike.
Execution execute_schedule(const Collective& collective, std::uint32_t member_count,
                           std::uint32_t members_per_host = 1) {
  struct Send {
    std::uint32_t pending_count;
    std::uint32_t depth;
    std::set<std::uint32_t> origins;
  };
  const CollectiveSchedule schedule(collective, member_count, members_per_host);
  Execution result{std::vector<std::uint64_t>(member_count),
                   std::vector<std::set<std::uint32_t>>(member_count)};
  std::vector<std::vector<Send>> sends(member_count);
  std::deque<std::pair<std::uint32_t, std::uint32_t>> ready_sends;
  std::int64_t undelivered_count = 0;
  for (std::uint32_t member = 0; member < member_count; ++member) {
    result.origins[member].insert(member);
    undelivered_count += schedule.count_receives(member);
    for (std::uint32_t index = 0; index < schedule.count_sends(member); ++index) {
      sends[member].push_back(
          {schedule.get_send(member, index).dependencies.get_size(), 1, {member}});
      if (sends[member].back().pending_count == 0) {
        ready_sends.emplace_back(member, index);
      }
    }
  }
  for (; !ready_sends.empty(); ready_sends.pop_front(), --undelivered_count) {
    const auto [member, index] = ready_sends.front();
    const Send& state = sends[member][index];
    const Transfer send = schedule.get_send(member, index);
    EXPECT_LT(send.peer_index, schedule.count_receives(send.peer));
    const Transfer receive = schedule.get_receive(send.peer, send.peer_index);
    EXPECT_EQ(std::tuple(receive.peer, receive.peer_index, receive.size),
              std::tuple(member, index, send.size));
    const bool is_local = send.peer / members_per_host == member / members_per_host;
    EXPECT_EQ(is_local, index < schedule.count_local_transfers());
    EXPECT_TRUE(is_local || send.peer % members_per_host == member % members_per_host);
    result.sent_sizes[member] += is_local ? 0 : send.size;
    result.depth = std::max(result.depth, state.depth);
    result.origins[send.peer].insert(state.origins.begin(), state.origins.end());
    for (std::uint32_t next = receive.dependencies.begin; next < receive.dependencies.end; ++next) {
      EXPECT_TRUE(contains_index(schedule.get_send(send.peer, next).dependencies, send.peer_index));
      Send& released = sends[send.peer].at(next);
      released.depth = std::max(released.depth, state.depth + 1);
      released.origins.insert(state.origins.begin(), state.origins.end());
      if (--released.pending_count == 0) {
        ready_sends.emplace_back(send.peer, next);
      }
    }
  }
  EXPECT_EQ(undelivered_count, 0);
  return result;
}

std::uint64_t sum_sizes(const Execution& execution) {
  return std::accumulate(execution.sent_sizes.begin(), execution.sent_sizes.end(),
                         std::uint64_t{0});
}

TEST(CollectiveScheduleTest, EachCollectiveMovesItsBytesToTheMembersThatNeedThem) {
  for (std::uint32_t count = 1; count <= 19; ++count) {
    const std::uint64_t size = 30'011 * count;
    const std::uint64_t hop_size = size * (count - 1);
    const std::uint32_t root = count / 3;
    for (const auto& [kind, algorithm, expected_size] :
         {std::tuple{kAllReduce, CollectiveAlgorithm::kTree, 2 * hop_size},
          {kAllReduce, {}, 2 * hop_size},
          {kAllGather, {}, hop_size},
          {kReduceScatter, {}, hop_size},
          {kAllToAll, {}, hop_size},
          {kBroadcast, {}, hop_size},
          {kReduce, {}, hop_size},
          {kGather, {}, hop_size / count},
          {kScatter, {}, hop_size / count}}) {
      SCOPED_TRACE(
          fmt::format("{} {} of {}", get_enum_name(algorithm), get_enum_name(kind), count));
      const Collective collective{size, root, static_cast<std::uint16_t>(1 + count % 3), kind,
                                  algorithm};
      const Execution execution = execute_schedule(collective, count);

      EXPECT_EQ(sum_sizes(execution), expected_size);
      for (std::uint32_t member = 0; member < count; ++member) {
        if (kind == kBroadcast || kind == kScatter) {
          EXPECT_TRUE(execution.origins[member].contains(root));
        } else if (!collective.has_root() || member == root) {
          EXPECT_EQ(execution.origins[member].size(), count);
        }
      }
    }
  }
}

TEST(CollectiveScheduleTest, MembersThatShareAHostUseTheirOwnRails) {
  for (const CollectiveKind kind :
       {kAllReduce, kAllGather, kAllToAll, kBroadcast, kReduce, kGather, kScatter}) {
    for (const std::uint32_t host_count : {1, 2, 5}) {
      const Collective collective{400'000, 4 * host_count - 1, 2, kind, CollectiveAlgorithm::kTree};
      const Execution execution = execute_schedule(collective, 4 * host_count, 4);
      EXPECT_EQ(sum_sizes(execution) == 0, host_count == 1);
      if (!collective.has_root()) {
        EXPECT_EQ(execution.origins.back().size(), 4 * host_count);
      }
    }
  }
  // Four rings through all 8 members: a NIC sends 7/8 of a quarter in each of two passes.
  EXPECT_THAT(execute_schedule({.size = 3200, .kind = kAllReduce}, 8, 4).sent_sizes, Each(1400));
}

TEST(CollectiveScheduleTest, TheRootOfABroadcastSendsTheWholeBufferInAnyLayout) {
  for (const auto& [member_count, members_per_host] : {std::pair{2U, 2U}, {4, 4}, {8, 4}, {8, 1}}) {
    const CollectiveSchedule schedule({.size = 1200, .kind = kBroadcast}, member_count,
                                      members_per_host);
    std::uint64_t sent_size = 0;
    for (std::uint32_t index = 0; index < schedule.count_sends(0); ++index) {
      sent_size += schedule.get_send(0, index).size;
    }
    EXPECT_EQ(sent_size, 1200U) << member_count << " members, " << members_per_host << " a host";
  }
}

TEST(CollectiveScheduleTest, TwoTreesHaveLogarithmicDepthAndLoadNoMemberTwice) {
  for (const std::uint32_t count : {127, 128, 130}) {
    const Execution execution =
        execute_schedule({4096, 0, 1, kAllReduce, CollectiveAlgorithm::kTree}, count);

    EXPECT_LE(execution.depth, 2 * std::bit_width(count));
    EXPECT_EQ(std::ranges::max(execution.sent_sizes), 2 * 4096U);
  }
}

TEST(CollectiveScheduleTest, ATreeHasTheEdgesOfNccl) {
  const CollectiveSchedule schedule({2, 0, 1, kAllReduce, CollectiveAlgorithm::kTree}, 14);
  const auto list_peers = [&](std::uint32_t member) {
    std::vector<std::uint32_t> peers;
    for (std::uint32_t index = 0; index < schedule.count_sends(member); ++index) {
      peers.push_back(schedule.get_send(member, index).peer);
    }
    return peers;
  };
  // The parent as a leaf, then the parent and the children in the other tree.
  EXPECT_THAT(list_peers(8), ElementsAre(7, 0, 4, 12));
  EXPECT_THAT(list_peers(12), ElementsAre(11, 8, 10, 13));
  EXPECT_THAT(list_peers(5), ElementsAre(6, 13, 9, 1));
}

TEST(CollectiveScheduleTest, AMessageIsOneTransferEvenInsideAHost) {
  const CollectiveSchedule schedule({.size = 77}, 2, 2);

  EXPECT_THAT((std::array{schedule.count_sends(0), schedule.count_sends(1),
                          schedule.count_receives(0), schedule.count_receives(1)}),
              ElementsAre(1, 0, 0, 1));
  EXPECT_EQ(schedule.get_receive(1, 0).size, 77U);
}

}  // namespace
}  // namespace spray
