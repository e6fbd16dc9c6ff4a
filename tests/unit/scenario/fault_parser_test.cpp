#include <algorithm>
#include <set>

#include "unit/scenario/scenario_testing.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// 10 failures a second on each of 1,024 links, for 3 s.
Scenario parse_process(std::vector<std::string> overrides) {
  overrides.insert(overrides.begin(), "job.steps=10");
  return parse_scenario(std::string(kBaseScenario) + R"([[fault_process]]
target = "fabric-link"
kind = "down"
per_hour = 36000
repair_time = ["10ms", "30ms"]
)",
                        overrides);
}

TEST(FaultParserTest, DrawsDistinctTargetsWithinTheGivenCoordinates) {
  const std::vector<Fault> faults = parse_fault(
      {"target=fabric-link", "kind=down", "plane=3", "count=128", "at=2us", "duration=1us"},
      parse_with_overrides({}));

  std::set<std::pair<std::uint32_t, std::uint32_t>> links;
  for (const Fault& fault : faults) {
    EXPECT_EQ(fault.plane, 3);
    EXPECT_LT(fault.leaf, 4);
    EXPECT_LT(fault.spine, 32);
    EXPECT_EQ(fault.end, 3us);
    links.emplace(fault.leaf, fault.spine);
  }
  EXPECT_EQ(links.size(), 128);
}

std::vector<Fault> parse_down_fault(std::vector<std::string> assignments,
                                    const std::vector<std::string>& overrides = {}) {
  assignments.emplace_back("kind=down");
  return parse_fault(assignments, parse_with_overrides(overrides));
}

TEST(FaultParserTest, TransceiverFailsConsecutiveUplinksTogether) {
  const auto list_spines = [](const std::string& index) {
    std::vector<std::uint32_t> spines;
    for (const Fault& fault : parse_down_fault(
             {"target=transceiver", "plane=1", "leaf=2", index, "at=1d"}, {"fabric.spines=20"})) {
      EXPECT_EQ(std::tuple(fault.target, fault.plane, fault.leaf, fault.start),
                std::tuple(FaultTarget::kFabricLink, 1, 2, 24h));
      spines.push_back(fault.spine);
    }
    return spines;
  };

  EXPECT_THAT(list_spines("index=1"), testing::ElementsAre(8, 9, 10, 11, 12, 13, 14, 15));
  EXPECT_THAT(list_spines("index=2"), testing::ElementsAre(16, 17, 18, 19));
  EXPECT_THROW(list_spines("index=3"), InputError);
  EXPECT_THROW(list_spines("spine=0"), InputError);
  EXPECT_THROW(parse_down_fault({"target=spine", "lanes=4"}), InputError);
}

TEST(FaultParserTest, RangeSelectsEveryTargetUnlessCountIsGiven) {
  EXPECT_EQ(parse_down_fault({"target=spine", "plane=2-3", "spine=4-6"}).size(), 6);
  for (const Fault& fault : parse_down_fault({"target=nic", "nic=10-12", "count=2"})) {
    EXPECT_THAT(fault.nic, testing::AnyOf(10, 11, 12));
  }
  EXPECT_THROW(parse_down_fault({"target=spine", "spine=4-32"}), InputError);
  EXPECT_THROW(parse_down_fault({"target=spine", "spine=6-4"}), InputError);
}

TEST(FaultParserTest, StaggerStartsOneBatchAtATime) {
  const std::vector<Fault> faults =
      parse_down_fault({"target=spine", "plane=0", "count=all", "at=1h", "duration=4min",
                        "stagger=10min", "batch_size=3"});

  ASSERT_EQ(faults.size(), 32);
  for (std::uint32_t index = 0; index < faults.size(); ++index) {
    EXPECT_EQ(faults[index].spine, index);
    EXPECT_EQ(faults[index].start, 1h + index / 3 * 10min);
    EXPECT_EQ(faults[index].end, faults[index].start + 4min);
  }
  EXPECT_THROW(parse_down_fault({"target=spine", "count=all", "stagger=1d"}), InputError);
  EXPECT_THROW(parse_down_fault({"target=spine", "batch_size=2"}), InputError);
}

TEST(FaultParserTest, StreamedProcessHasTheFaultsOfARunAndNoLimit) {
  const Scenario scenario = parse_process({"fault_process.target=transceiver"});
  const std::string text = std::string(kBaseScenario) + R"([[fault_process]]
target = "transceiver"
kind = "down"
per_hour = 36000
repair_time = ["10ms", "30ms"]
)";

  StreamedScenario streamed = parse_streamed_scenario(text, {}, "job.toml", 3s);
  std::vector<Fault> faults;
  while (const auto incident = streamed.fault_classes.at(0).process->draw_incident()) {
    incident->append_faults(faults);
  }

  EXPECT_GT(faults.size(), 1000);
  EXPECT_EQ(faults, scenario.faults);
  EXPECT_GT(parse_streamed_scenario(text, {}, "job.toml", 1h)
                .fault_classes.at(0)
                .process->get_expected_count(),
            4e6);
}

TEST(FaultParserTest, DrawsDependOnTheSeed) {
  const std::vector<std::string> fault{"target=nic-link", "kind=down", "count=4"};
  const auto draw = [&](const char* seed) {
    return parse_fault(fault, parse_with_overrides({seed}));
  };

  EXPECT_EQ(draw("seed=1"), draw("seed=1"));
  EXPECT_NE(draw("seed=1"), draw("seed=2"));
}

TEST(FaultParserTest, OnePlaneNicLinksExist) {
  const Scenario scenario = parse_with_overrides({"fabric.nic_ports=one-plane"});

  for (const Fault& fault : parse_fault({"target=nic-link", "kind=down", "count=128"}, scenario)) {
    EXPECT_EQ(fault.plane, fault.nic % 8);
  }
  EXPECT_EQ(parse_fault({"target=nic-link", "kind=down", "plane=5"}, scenario).at(0).nic % 8, 5);
  EXPECT_THROW(parse_fault({"target=nic-link", "kind=down", "plane=5", "nic=4"}, scenario),
               InputError);
}

TEST(FaultParserTest, DrainIsAnOutageWithANotice) {
  const Fault fault =
      parse_fault({"target=spine", "kind=drain", "at=5s"}, parse_with_overrides({})).at(0);

  EXPECT_EQ(fault.kind, FaultKind::kDown);
  EXPECT_EQ(fault.get_named_kind(), FaultKind::kDrain);
  EXPECT_EQ(fault.start, 5s);
  EXPECT_EQ(fault.notice, 1s);
}

TEST(FaultParserTest, RefusesInconsistentFaults) {
  const Scenario scenario = parse_with_overrides({});
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases{
      {{"kind=down"}, R"(lacks the required key "target")"},
      {{"target=leaf", "kind=down", "leaf=4"}, "from 0 to 3"},
      {{"target=leaf", "kind=down", "spine=0"}, "does not apply to target leaf"},
      {{"target=leaf", "kind=down", "probability=0.1"}, "does not apply to kind down"},
      {{"target=leaf", "kind=down", "direction=up"}, "applies only to targets"},
      {{"target=leaf", "kind=down", "notice=1s"}, "does not apply to kind down"},
      {{"target=nic", "kind=drain"}, "does not apply to target nic"},
      {{"target=leaf", "kind=crash"}, "applies only to target host"},
      {{"target=host", "kind=down"}, "expected crash or pause"},
      {{"target=plane", "kind=down", "count=9"}, "only 8 such targets"},
      {{"target=plane", "kind=down", "at=721h"}, "to 720h"},
      {{"target=plane", "kind=drop"}, R"(lacks the required key "probability")"},
      {{"target=plane", "kind=drop", "probability=2"}, "from 0 to 1"},
      {{"target=plane", "kind=degrade", "rate=200Gbps"}, "to 100Gbps"},
      {{"target=plane", "kind=flap", "period=1us", "down_time=2us"}, "to 1us"},
  };
  for (const auto& [assignments, expected_message] : cases) {
    EXPECT_THAT(capture_input_error([&] { parse_fault(assignments, scenario); }),
                HasSubstr(expected_message));
  }
}

// The tolerances are 5 standard deviations.
TEST(FaultProcessTest, IsAStationaryPoissonProcess) {
  const std::vector<Fault> faults = parse_process({}).faults;

  const auto first_arrival = std::find_if(faults.begin(), faults.end(),
                                          [](const Fault& fault) { return fault.start > 0us; });
  const auto arrival_count = static_cast<double>(faults.end() - first_arrival);
  EXPECT_NEAR(arrival_count, 30'720, 880);
  EXPECT_NEAR(static_cast<double>(first_arrival - faults.begin()), 204.8, 72);
  double long_interval_count = 0;
  for (auto fault = first_arrival; fault != faults.end(); ++fault) {
    ASSERT_LT(fault->start, 3s);
    ASSERT_GE(fault->end - fault->start, 10ms);
    ASSERT_LE(fault->end - fault->start, 30ms);
    long_interval_count += fault->start - fault[-1].start > Picoseconds{1s} / 10'240 ? 1 : 0;
  }
  EXPECT_NEAR(long_interval_count / arrival_count, 0.3679, 0.014);
}

TEST(FaultProcessTest, ResolvesIntoPlainFaults) {
  const Scenario scenario =
      parse_process({"fault_process.plane=2", "fault_process.at=1s", "fault_process.until=1.1s"});

  ASSERT_FALSE(scenario.faults.empty());
  for (const Fault& fault : scenario.faults) {
    EXPECT_EQ(fault.plane, 2);
    EXPECT_TRUE(fault.start >= 1s && fault.start < 1100ms);
  }
  EXPECT_EQ(write_and_reload(scenario), scenario);
}

TEST(FaultProcessTest, HandlesExtremeRates) {
  EXPECT_TRUE(parse_process({"fault_process.per_hour=0"}).faults.empty());
  EXPECT_TRUE(parse_process({"fault_process.per_hour=1e-300"}).faults.empty());
  EXPECT_THAT(capture_input_error([] { parse_process({"fault_process.per_hour=1e9"}); }),
              HasSubstr("above the limit of 100000"));
}

}  // namespace
}  // namespace spray::test
