#include "scenario/graph/graph.hpp"

#include <map>
#include <random>

#include "base/archive.hpp"
#include "scenario/graph/deadlock.hpp"
#include "scenario/graph/graph_file.hpp"
#include "unit/scenario/scenario_testing.hpp"

namespace spray::graph {
namespace {

using testing::HasSubstr;

constexpr std::string_view kGraphText = R"(spray-graph 1
ranks 4
program 0 {
  compute 1us stream 2
  repeat 1000 {
    send 4KiB slot 0 after 1
    broadcast 1MiB slot 1 root 3 after 1
  }
  compute 0us after 1
}
program 1 {
  compute 1us
  repeat 1000 {
    receive 4KiB slot 1 after 1
    broadcast 1MiB slot 0 root 3 after 1
  }
  compute 0us after 1
}
communicator 0 ranks 0-3
communicator 1 ranks 0 1
communicator 2 ranks 2 3
rank 0 program 0 slots 1 0
rank 1 program 1 slots 0 1
rank 2 program 0 slots 2 0
rank 3 program 1 slots 0 2
end
)";

std::string replace_text(std::string_view old_text, std::string_view new_text) {
  std::string text(kGraphText);
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

TEST(ProgramTest, AFoldedProgramHasTheNodesOfItsList) {
  std::mt19937 random(1);
  for (int round = 0; round < 100; ++round) {
    NodeList nodes;
    while (nodes.get_node_count() < 200) {
      const std::uint64_t length = 1 + random() % 6;
      const std::uint64_t body_seed = random();
      for (std::uint64_t offset = 0, end = length * (1 + random() % 9); offset < end; ++offset) {
        const std::uint64_t draw = hash_values(body_seed, offset % length);
        const auto distance = static_cast<std::uint32_t>(1 + draw / 16 % 3);
        const std::vector predecessors(distance <= nodes.get_node_count() ? 1 : 0,
                                       nodes.get_node_count() - distance);
        nodes.add_node({.collective = {},
                        .slot = static_cast<std::uint32_t>(draw % 4),
                        .kind = draw / 4 % 4 == 0 ? NodeKind::kCompute : NodeKind::kCollective},
                       predecessors);
      }
    }
    const Program program(nodes);

    std::map<std::uint32_t, std::uint32_t> slot_counts;
    std::vector<std::vector<std::uint32_t>> expected_successors(nodes.get_node_count());
    for (NodeIndex index = 0; index < nodes.get_node_count(); ++index) {
      const Node node = program.get_node(index);
      ASSERT_EQ(*node.operation, nodes.get_operation(index));
      ASSERT_TRUE(
          std::ranges::equal(node.predecessor_distances, nodes.get_predecessor_distances(index)));
      for (const std::uint32_t distance : node.predecessor_distances) {
        expected_successors[index - distance].push_back(distance);
      }
      if (node.operation->is_communication()) {
        ASSERT_EQ(node.sequence, slot_counts[node.operation->slot]++);
        ASSERT_EQ(program.find_node(node.operation->slot, node.sequence), index);
      }
    }
    for (NodeIndex index = 0; index < nodes.get_node_count(); ++index) {
      ASSERT_TRUE(std::ranges::equal(program.get_node(index).successor_distances,
                                     expected_successors[index]));
    }
    for (const auto& [slot, count] : slot_counts) {
      ASSERT_EQ(program.count_slot_nodes(slot), count);
    }
    ASSERT_GT(program.get_sections().size(), 1U);
  }
}

TEST(GraphFileTest, AGraphKeepsItsTextAndItsRepeats) {
  EXPECT_EQ(format_graph(parse_graph(kGraphText, "job.graph")), kGraphText);
}

TEST(GraphFileTest, AcceptsNestedRepeatsCommentsAndAnyLetterCase) {
  const std::string text = replace_text(
      "  repeat 1000 {\n    send 4KiB slot 0 after 1\n    broadcast 1MiB slot 1 root 3 after 1\n",
      "REPEAT 10{ # layers\n\nrepeat 100 {\nSend\t4096 slot 0, after 1,1\nbroadcast 1MiB slot 1 "
      "root 3 after 1\n}\n");

  EXPECT_EQ(parse_graph(text, "job.graph"), parse_graph(kGraphText, "job.graph"));
}

TEST(GraphFileTest, AcceptsASpaceBeforeAUnitButNoDecimalComma) {
  EXPECT_EQ(parse_graph(replace_text("send 4KiB", "send 4 KiB"), "job.graph"),
            parse_graph(kGraphText, "job.graph"));
  EXPECT_THROW(parse_graph(replace_text("send 4KiB", "send 4,096"), "job.graph"), InputError);
  EXPECT_THROW(parse_graph(replace_text("send 4KiB", "send 4,5KiB"), "job.graph"), InputError);
}

TEST(GraphFileTest, RefusesEveryTruncation) {
  for (std::size_t size = 0; size + 1 < kGraphText.size(); ++size) {
    EXPECT_THROW(parse_graph(kGraphText.substr(0, size), "job.graph"), InputError) << size;
  }
}

TEST(GraphFileTest, AnyChangedByteGivesAGraphOrAnInputError) {
  std::size_t refused_count = 0;
  for (std::size_t position = 0; position < kGraphText.size(); ++position) {
    for (const char character : {'0', '2', '9', '\n', '}'}) {
      std::string text(kGraphText);
      text[position] = character;
      refused_count += test::capture_input_error([&] {
                         parse_graph(text, "job.graph");
                       }).starts_with("job.graph:")
                           ? 1
                           : 0;
    }
  }
  EXPECT_GT(refused_count, 4 * kGraphText.size());
}

TEST(GraphFileTest, RefusesAnInvalidGraphWithTheRankAndTheNode) {
  const std::vector<std::array<std::string, 3>> cases{
      {"spray-graph 1", "spray-graph 2", "1: this build reads graph format version 1"},
      {"rank 3 program 1 slots 0 2\n", "", "rank 3 of 4 is missing"},
      {"slots 2 0", "slots 1 0", "rank 2 binds communicator 1 twice, or is not a member"},
      {"ranks 2 3", "ranks 2 2", "communicator 2 has rank 2 twice"},
      {"ranks 0 1", "ranks 1 0", "rank 1, node 1 (receive of 4KiB): a communicator has either"},
      {"slots 2 0", "slots 2", "24: rank 2 binds 1 slots, but its program has 2"},
      {"repeat 1000", "repeat 999",
       "rank 1, node 2000 (broadcast of 1MiB) is unmatched: rank 0 has only 999"},
      {"send 4KiB", "send 5",
       "rank 0, node 1 (send of 5B) does not match rank 1, node 1 (receive of 4KiB)"},
      {"send 4KiB", "send 65GiB", "rank 0, node 1 (send of 65GiB): needs writes above the limit"},
      {"slot 0 after 1", "slot 0 after 2", "6: expected a distance from 1 to 1"},
      {"repeat 1000", "repeat 20000000", "more than the limit of 20000000 nodes"},
      {"send 4KiB slot 0 after 1\n    broadcast 1MiB slot 1 root 3",
       "broadcast 1MiB slot 1 root 3 after 1\nsend 4KiB slot 0",
       "deadlock: rank 0, node 1 (broadcast of 1MiB) waits for rank 1, node 2 (broadcast of 1MiB), "
       "which waits for rank 1, node 1 "
       "(receive of 4KiB), which waits for rank 0, node 2 (send of 4KiB), which waits for rank 0, "
       "node 1"}};
  for (const auto& entry : cases) {
    EXPECT_THAT(test::capture_input_error(
                    [&] { parse_graph(replace_text(entry[0], entry[1]), "job.graph"); }),
                HasSubstr(entry[2]));
  }
}

// A ring in which each rank passes 20 messages on. A rank in `leaders` sends before it receives.
Graph build_ring(const std::vector<bool>& leaders) {
  const auto rank_count = static_cast<Rank>(leaders.size());
  GraphBuilder builder;
  for (Rank rank = 0; rank < rank_count; ++rank) {
    builder.add_communicator(std::array{rank, (rank + 1) % rank_count});
    NodeList nodes;
    for (NodeIndex index = 0; index < 40; ++index) {
      const bool is_send = (index % 2 == 0) == leaders[rank];
      nodes.add_node({.collective = {},
                      .slot = is_send ? 0U : 1U,
                      .kind = is_send ? NodeKind::kSend : NodeKind::kReceive},
                     std::vector(index == 0 ? 0 : 1, index - 1));
    }
    builder.add_rank(builder.add_program(nodes),
                     std::array{rank, (rank + rank_count - 1) % rank_count});
  }
  return std::move(builder).build_graph();
}

TEST(DeadlockTest, RanksWithOneProgramAreToldApartByTheirPeers) {
  // The small rings reach a stable partition, and the large one is run rank by rank.
  for (const Rank rank_count : {2, 3, 6, 500}) {
    std::vector<bool> leaders(rank_count);
    EXPECT_EQ(find_deadlock(build_ring(leaders), 5000).size(), 2 * rank_count + 1);
    leaders[1] = true;
    EXPECT_TRUE(find_deadlock(build_ring(leaders), 5000).empty());
    leaders[rank_count / 2] = leaders[0] = true;
    EXPECT_TRUE(find_deadlock(build_ring(leaders), 5000).empty());
  }
}

Scenario load_graph(const std::vector<std::string>& overrides, std::string_view text = kGraphText) {
  const test::TemporaryDirectory directory;
  directory.write_file("job.graph", text);
  return load_scenario(
      directory.write_file(
          "job.toml", "[fabric]\nhosts = 16\n[[traffic]]\npattern = 'graph'\nfile = 'job.graph'\n"),
      overrides);
}

TEST(GraphBlockTest, TheResolvedScenarioAndTheArchiveKeepTheGraphAndItsKeys) {
  Scenario scenario = load_graph(
      {"traffic.hosts=3,8-12", "traffic.ranks_per_host=2", "traffic.iterations=7",
       "traffic.channels=2", "traffic.algorithm=tree", "traffic.intra_host_rate=2400Gbps",
       "traffic.stragglers=[{host = 8, factor = 1.25}, {host = 3, factor = 2}]"});
  const TrafficBlock& block = scenario.traffic.at(0);
  std::vector<std::byte> bytes;
  ArchiveWriter{bytes}(scenario);
  Scenario restored;
  ArchiveReader{bytes}(restored);

  EXPECT_EQ(block.hosts.format_ranges(), "3-3,8-8");
  EXPECT_EQ(block.stragglers, (std::vector<Straggler>{{3, 2.0}, {8, 1.25}}));
  EXPECT_EQ(block.graph->get_program(0).get_node(2).operation->collective.channel_count, 2);
  EXPECT_EQ(test::write_and_reload(scenario), scenario);
  EXPECT_EQ(restored, scenario);
  EXPECT_THAT(list_saved_scenario_files(format_scenario(scenario)),
              testing::ElementsAre("scenario.toml", "traffic-0.graph"));
}

TEST(GraphBlockTest, RefusesKeysThatTheGraphCannotHonor) {
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases{
      {{"traffic.hosts=0-2", "traffic.ranks_per_host=1"}, "4 ranks need 4 hosts"},
      {{"traffic.stragglers=[{host = 1, factor = 2}]"}, "ranks are on hosts 0"},
      {{"traffic.size=1"}, "does not apply to pattern graph"},
      {{"traffic.time_unit=us"}, "applies only to format goal"},
      {{"traffic.format=goal"}, R"(expected "num_ranks")"},
      {{"fabric.nic_ports=one-plane", "traffic.ranks_per_host=3"}, "no plane in common"}};
  for (const auto& entry : cases) {
    EXPECT_THAT(test::capture_input_error([&] { load_graph(entry.first); }),
                HasSubstr(entry.second));
  }
  EXPECT_THAT(test::capture_input_error(
                  [&] { load_graph({"traffic.iterations=1000"}, replace_text("1us", "1h")); }),
              HasSubstr("exceed the limit of"));
}

TEST(GraphBlockTest, AFaultProcessRequiresItsEndTime) {
  const std::string process =
      R"(fault_process=[{target = "nic", kind = "down", per_hour = 3600, repair_time = "1ms")";

  EXPECT_THAT(test::capture_input_error([&] { load_graph({process + "}]"}); }),
              HasSubstr(R"(requires "until" with a graph)"));
  EXPECT_GT(load_graph({process + R"(, until = "10s"}])"}).faults.size(), 10U);
}

TEST(GraphBlockTest, ABuiltInTreeHasOneCommunicatorForEachRailOfEachGroup) {
  const Scenario scenario = test::parse_with_overrides(
      {"traffic.pattern=all-reduce", "traffic.algorithm=tree", "traffic.hosts=1-7",
       "traffic.group_size=3", "traffic.reverse=true"});
  const Graph& graph = *scenario.traffic.at(0).graph;

  EXPECT_EQ(graph.get_communicator_count(), 2 * 8U);
  EXPECT_THAT(std::vector(graph.get_members(9).begin(), graph.get_members(9).end()),
              testing::ElementsAre(Member{41, 0}, Member{33, 0}, Member{25, 0}));
  EXPECT_EQ(graph.get_program(48).get_node_count(), 0U);
  EXPECT_EQ(test::write_and_reload(scenario), scenario);
}

}  // namespace
}  // namespace spray::graph
