#include "unit/scenario/scenario_testing.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

Scenario parse_three_blocks(const std::vector<std::string>& overrides) {
  return parse_scenario(R"(fabric = { hosts = 16 }
    traffic = [
      { name = "combine", pattern = "all-to-all", size = 1, after = ["Dispatch", 'a"\b'], compute = ["2us", "4us"], window = 2, priority = "high" },
      { name = "dispatch", pattern = "all-to-all", size = 1, hosts = "8-9, 3,0-1" },
      { name = 'a"\b', pattern = "ring", size = 1, after = "dispatch" }])",
                        overrides);
}

std::string capture_traffic_error(const std::string& assignment) {
  return capture_input_error([&] { parse_three_blocks({assignment}); });
}

TEST(TrafficParserTest, ReadsAndWritesThePostingKeys) {
  const Scenario scenario = parse_three_blocks({});

  EXPECT_THAT(scenario.traffic[0].predecessors, ElementsAre(1, 2));
  EXPECT_EQ(scenario.traffic[0].compute, (DurationRange{2us, 4us}));
  EXPECT_EQ(scenario.traffic[0].window, 2);
  EXPECT_EQ(scenario.traffic[0].priority, transport::Priority::kHigh);
  EXPECT_THAT(scenario.traffic[1].hosts.list_hosts(), ElementsAre(0, 1, 3, 8, 9));
  EXPECT_EQ(write_and_reload(scenario), scenario);
}

TEST(TrafficParserTest, RefusesBadDependencies) {
  EXPECT_THAT(capture_traffic_error("traffic.1.after=combine"),
              HasSubstr("dependency cycle: combine after dispatch after combine"));
  EXPECT_THAT(capture_traffic_error("traffic.1.after=dispatch"),
              HasSubstr("dependency cycle: dispatch after dispatch"));
  EXPECT_THAT(capture_traffic_error("traffic.0.after=dispach"),
              HasSubstr(R"(no traffic block has the name "dispach"; the nearest is "dispatch")"));
  EXPECT_THAT(capture_traffic_error("traffic.2.name=COMBINE"), HasSubstr("duplicate name"));
  EXPECT_THAT(capture_traffic_error(R"(traffic.0.name="a\nb")"), HasSubstr("control character"));
  EXPECT_THAT(capture_traffic_error("traffic.0.name=a\xff"), HasSubstr("expected UTF-8"));
  EXPECT_THAT(capture_traffic_error("traffic.2.window=1"),
              HasSubstr("does not apply to pattern ring"));
}

TEST(TrafficParserTest, RefusesDelaysThatOverflowTheClockOverAllSteps) {
  EXPECT_EQ(parse_three_blocks({"traffic.1.compute=1h", "job.steps=2000"}).job.step_count, 2000);
  for (const char* assignment : {"traffic.1.compute=1h", "traffic.1.start=1h"}) {
    EXPECT_THAT(capture_input_error([&] {
                  parse_three_blocks({assignment, "job.steps=3000"});
                }),
                HasSubstr("job.steps = 3000 times this block's delay of up to 1h exceeds"));
  }
}

TEST(TrafficParserTest, RefusesBadHostLists) {
  EXPECT_THAT(capture_traffic_error("traffic.1.hosts=0-3,2-5"), HasSubstr("overlap at host 2"));
  for (const std::string hosts : {"0-3,16", "0-3,x", "4", "[0,7]", "[]", "','", "5-2,7"}) {
    EXPECT_THAT(capture_traffic_error("traffic.1.hosts=" + hosts), HasSubstr(R"(within "0-15")"));
  }
}

}  // namespace
}  // namespace spray::test
