#include "unit/scenario/scenario_testing.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

Scenario load_matrix(std::string_view contents, const std::string& start_unit = "us") {
  return load_list(contents, {"traffic.format=htsim", "traffic.start_unit=" + start_unit});
}

TEST(ConnectionMatrixTest, StartUnitIsExplicit) {
  const std::string matrix = "Nodes 4\r\nConnections 1\r\n# note\r\n3->1 id 1 msg start 2.0 size 9";

  EXPECT_THAT(load_matrix(matrix).traffic.at(0).listed_writes,
              ElementsAre(ListedWrite{3, 1, 9, 2us}));
  EXPECT_THAT(load_matrix(matrix, "ps").traffic.at(0).listed_writes,
              ElementsAre(ListedWrite{3, 1, 9, Picoseconds{2}}));
  EXPECT_THAT(capture_input_error([&] { load_matrix(matrix, ""); }), HasSubstr("start_unit"));
}

TEST(ConnectionMatrixTest, TriggersBecomeActivationThresholds) {
  const Scenario scenario = load_matrix(R"(Nodes 8
Connections 6
Triggers 3
0->1 id 1 start 0 size 1 send_done_trigger 30 recv_done_trigger 10
1->0 id 2 start 0.5 size 1 send_done_trigger 30
2->3 id 3 trigger 10 size 1 prio 7
3->2 id 4 trigger 30 size 1 send_done_trigger 20
5->4 id 5 trigger 20 size 1 send_done_trigger 20
4->5 id 6 trigger 20 size 1
trigger id 30 barrier count 2
trigger id 10 oneshot
trigger id 20 multishot
)");

  EXPECT_EQ(scenario.traffic.at(0).trigger_count, 3);
  EXPECT_THAT(scenario.traffic.at(0).listed_writes,
              ElementsAre(ListedWrite{0, 1, 1, 0us, kNoTrigger, 0, 2, 0},
                          ListedWrite{1, 0, 1, 500ns, kNoTrigger, 0, 2},
                          ListedWrite{2, 3, 1, 0us, 0, 1}, ListedWrite{3, 2, 1, 0us, 2, 2, 1},
                          ListedWrite{4, 5, 1, 0us, 1, 2}, ListedWrite{5, 4, 1, 0us, 1, 1, 1}));
  EXPECT_EQ(write_and_reload(scenario), scenario);
}

TEST(ConnectionMatrixTest, RefusesInconsistentMatrices) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"Connections 2\n0->1 start 0 size 1",
       "list.txt:1: declares 2 connections, but the file has 1"},
      {"", "has no connection"},
      {"0->1 size 1", "either start or trigger"},
      {"0->1 start 0 trigger 1 size 1", "either start or trigger"},
      {"0->1 start 0 size", R"("size" has no value)"},
      {"0->1 start 0 size 1 weight 2", R"(unknown connection attribute "weight")"},
      {"0->5000 start 0 size 1", R"(destination = "5000")"},
      {"\n0->1 trigger 4 size 1", "list.txt:2: trigger 4 is not defined"},
      {"trigger id 1 barrier", "barrier count N"},
      {"trigger id 1 oneshot\ntrigger id 1 oneshot", "defined twice"},
      {"0->1 trigger 1 size 1 send_done_trigger 1\ntrigger id 1 oneshot", "never starts"},
      {"failure switch_type AGG switch_id 0 link_id 0", "[[fault]]"},
  };
  for (const auto& [contents, expected_message] : cases) {
    EXPECT_THAT(capture_input_error([&] { load_matrix(contents); }), HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace spray::test
