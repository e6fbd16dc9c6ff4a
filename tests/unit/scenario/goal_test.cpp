#include <fmt/core.h>

#include <bitset>
#include <random>

#include "scenario/graph/graph_file.hpp"
#include "scenario/trace/goal_reader.hpp"
#include "unit/scenario/scenario_testing.hpp"

namespace spray::trace {
namespace {

using testing::HasSubstr;

ConvertedTrace import_text(const std::string& text) {
  const test::TemporaryDirectory directory;
  return convert_trace(read_goal_file(directory.write_file("job.goal", text), kGoalTimeUnits[0]),
                       /*maps_nodes=*/true);
}

std::string make_file(const std::vector<std::string>& ranks) {
  std::string text = fmt::format("num_ranks {}\n", ranks.size());
  for (std::size_t rank = 0; rank < ranks.size(); ++rank) {
    text += fmt::format("rank {} {{\n{}\n}}\n", rank, ranks[rank]);
  }
  return text;
}

std::string convert_ranks(const std::vector<std::string>& ranks) {
  return graph::format_graph(import_text(make_file(ranks)).graph);
}

TEST(GoalTest, SortsNodesAndTurnsIrequiresIntoAStartNode) {
  const ConvertedTrace result =
      import_text(make_file({"out: send 4096b to 1 tag 7\nwork: calc 500\nmore: calc 9 cpu 4\nout "
                             "requires work\nmore irequires out",
                             "recv 8192b from 0 tag 007"}));

  EXPECT_THAT(graph::format_graph(result.graph), HasSubstr(R"(
  compute 500ns stream 1
  compute 0us after 1
  send 4KiB slot 0 after 1
  compute 9ns stream 2 after 2
}
program 1 {
  receive 4KiB slot 0
})"));
  EXPECT_EQ(result.node_map,
            "rank,node,source\n0,0,work\n0,1,start of out\n0,2,out\n0,3,more\n1,0,\n");
}

TEST(GoalTest, IrequiresKeepsTheOrderOfACpuAndOfEqualTags) {
  EXPECT_THAT(convert_ranks({"a: calc 1\nb: calc 2\nc: calc 3\na irequires b"}), HasSubstr(R"(
  compute 0us stream 1
  compute 2ns stream 1 after 1
  compute 1ns stream 1 after 2
  compute 3ns stream 1
})"));
  EXPECT_THAT(convert_ranks({"a: send 1b to 1\nb: send 2b to 1\nc: calc 3\nc irequires a",
                             "x: recv 9b from 0\ny: recv 9b from 0\ny requires x"}),
              HasSubstr("  receive 1B slot 0\n  receive 2B slot 0 after 1\n"));
}

TEST(GoalTest, AcceptsFilesAsUsersSaveThem) {
  EXPECT_EQ(import_text("\xEF\xBB\xBF/* A title\r\n*/ NUM_RANKS\t2\r\n\r\nrank 1{ Recv 10 B from 0 "
                        "nic 0 tag 3 }\r\n"
                        "rank 0\r\n{\r\n  a requires b // later\r\n a :send 10B to 1 cpu 0 tag "
                        "3;\r\nb: calc 1.0e3\r\n}")
                .graph,
            import_text(make_file({"a: send 10b to 1 tag 3\nb: calc 1000\na requires b",
                                   "recv 10b from 0 tag 3"}))
                .graph);
}

TEST(GoalTest, MessagesThatOvertakeEachOtherGetTwoCommunicators) {
  EXPECT_THAT(convert_ranks({"send 1b to 1 tag 1\nsend 2b to 1 tag 2\nsend 3b to 1 tag 3",
                             "recv 9b from 0 tag 2\nrecv 9b from 0 tag 1\nrecv 9b from 0 tag 3"}),
              HasSubstr("  receive 2B slot 0\n  receive 1B slot 1\n  receive 3B slot 1\n"));
}

TEST(GoalTest, EqualTagsMatchInTheOrderOfPosting) {
  EXPECT_THAT(convert_ranks({"c: calc 99\na: send 1b to 1\nb: send 2b to 1\na requires c",
                             "x: recv 9b from 0\ny: recv 9b from 0\ny requires x"}),
              HasSubstr("  receive 2B slot 0\n  receive 1B slot 1 after 1\n"));
}

TEST(GoalTest, AWildcardTakesTheEarliestSend) {
  EXPECT_THAT(
      convert_ranks({"x: recv 9b from -1 tag -1\ny: recv 9b from -1 tag 5\ny requires x",
                     "a: send 1b to 0 tag 5\nb: calc 99\na requires b", "send 2b to 0 tag 5"}),
      HasSubstr("  receive 2B slot 0\n  receive 1B slot 1 after 1\n"));
}

TEST(GoalTest, AnOperationNeedsNoSpaceAroundItsNumbers) {
  EXPECT_EQ(
      convert_ranks({"a: send 8bto1tag3cpu 2nic 0\nb: calc 1e3cpu2", "recv 8b from -1tag-1nic0"}),
      convert_ranks({"a: send 8b to 1 tag 3\nb: calc 1000 cpu 2", "recv 8b from 0 tag 3"}));
}

TEST(GoalTest, AWildcardMayBeUnsigned) {
  EXPECT_EQ(convert_ranks({"send 8b to 1 tag 7", "recv 8b from 4294967295 tag 4294967295"}),
            convert_ranks({"send 8b to 1 tag 7", "recv 8b from 0 tag 7"}));
}

TEST(GoalTest, AMessageToTheSameRankIsAnEdge) {
  EXPECT_THAT(convert_ranks({"recv 5b from 0\nsend 5b to 0"}),
              HasSubstr("  compute 0us\n  compute 0us after 1\n"));
}

TEST(GoalTest, RanksThatDifferOnlyInPeersAndTagsShareAProgram) {
  std::vector<std::string> ranks;
  for (int rank = 0; rank < 5; ++rank) {
    ranks.push_back(fmt::format("send 8b to {} tag {}\nrecv 8b from {} tag {}", (rank + 1) % 5,
                                rank, (rank + 4) % 5, (rank + 4) % 5));
  }
  EXPECT_EQ(import_text(make_file(ranks)).graph.get_programs().size(), 1U);
}

TEST(GoalTest, RefusesAnInvalidScheduleWithTheRankAndTheNode) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", R"(1: expected "num_ranks", found the end of the file)"},
      {make_file({"a: send 8b to 1 tag 1", "recv 8b from 0 tag 2"}),
       "rank 0, a in line 3: unmatched send of 8B to rank 1 with tag 1"},
      {make_file({"", "recv 8b from -1"}),
       "rank 1, the operation in line 6: unmatched receive of 8B from any rank"},
      {make_file({"a: calc 1\nb: calc 1\nc: calc 1\na requires b\nb requires c\nc irequires b"}),
       "dependency cycle"},
      {make_file({"a: calc 1\nb: calc 1\na requires b\nb requires a"}),
       "rank 0, a in line 3: dependency cycle: it waits for b in line 4, which waits for a"},
      {make_file({"a: recv 1b from 1\nb: send 1b to 1\nb requires a",
                  "c: recv 1b from 0\nd: send 1b to 0\nd requires c"}),
       "deadlock: rank 0, a in line 3 (receive of 1B) waits for rank 1, d in line 9 (send of 1B), "
       "which waits for rank 1, c"},
      {"num_ranks 3\nrank 0 {\n}\nrank 2 {\n}\n", "rank 1 is missing"},
      {"num_ranks 2\nrank 0 {\n}\nrank 0 {\n}\n", "4: rank 0 is defined twice"},
      {"num_ranks 1\nrank 0 {\ncalc 1\n", "truncated: rank 0 has no closing brace"},
      {"num_ranks 2\nrank 1 {\nsend 1b t", R"(3: expected "to", found "t" (rank 1))"},
      {make_file({"send 1b to 1"}), "3: expected a rank from 0 to 0"},
      {make_file({"a: calc 1\na: calc 2"}), R"(4: label "a" is defined twice)"},
      {make_file({"a: calc 1\na requires z"}), R"(rank 0 has no label "z", which line 4 names)"},
      {make_file({"calc 1,000"}), R"(3: expected the end of the line, found "000")"}};
  for (const auto& entry : cases) {
    EXPECT_THAT(test::capture_input_error([&] { import_text(entry.first); }),
                HasSubstr(entry.second));
  }
}

TEST(RankTraceTest, ReducingEdgesKeepsEveryPath) {
  constexpr NodeIndex kNodeCount = 150;
  const auto compute_ancestors = [](const RankTrace& rank) {
    std::vector<std::bitset<kNodeCount>> ancestors(kNodeCount);
    const Adjacency predecessors = rank.list_predecessors();
    for (const NodeIndex index : rank.sort_topologically()) {
      for (const NodeIndex predecessor : predecessors.get_neighbors(index)) {
        (ancestors[index] |= ancestors[predecessor]).set(predecessor);
      }
    }
    return ancestors;
  };
  std::mt19937 random(2);
  RankTrace rank{std::vector<TraceNode>(kNodeCount), {}};
  while (rank.edges.size() < 2000) {
    const auto successor = static_cast<NodeIndex>(random() % (kNodeCount - 1));
    rank.edges.push_back(
        {static_cast<NodeIndex>(successor + 1 + random() % (kNodeCount - 1 - successor)),
         successor});
  }
  const auto expected_ancestors = compute_ancestors(rank);

  rank.reduce_edges(rank.sort_topologically());

  EXPECT_EQ(compute_ancestors(rank), expected_ancestors);
  EXPECT_LT(rank.edges.size(), 600U);
}

}  // namespace
}  // namespace spray::trace
