// Input below a limit loads, and input above one is refused before it has taken much memory.

#include <fmt/core.h>

#include "scenario/names.hpp"
#include "scenario/target_set.hpp"
#include "unit/scenario/scenario_testing.hpp"

namespace spray::test {
namespace {

using testing::HasSubstr;

TEST(LimitsTest, AResolvedScenarioWithManyStragglersLoads) {
  const TemporaryDirectory directory;
  directory.write_file("job.graph",
                       "spray-graph 1\nranks 300\nprogram 0 {\ncompute 1us\n}\n"
                       "rank 0-299 program 0\nend\n");
  std::string text =
      "fabric = { hosts = 300, nics_per_host = 1 }\n"
      "[[traffic]]\npattern = 'graph'\nfile = 'job.graph'\nstragglers = [\n";
  for (int host = 0; host < 300; ++host) {
    text += fmt::format("{{ host = {}, factor = 1.05 }},\n", host);
  }
  const Scenario scenario = load_scenario(directory.write_file("job.toml", text + "]\n"));

  EXPECT_EQ(write_and_reload(scenario), scenario);
}

TEST(LimitsTest, AResolvedScenarioWithFaultsAfterThirtyDaysLoads) {
  const Scenario scenario = parse_with_overrides(
      {"job={steps=24, step_period='1h', start_time='29.5d'}",
       "fault_process.0={target='plane', kind='down', per_hour=0.1, repair_time='1h'}"});

  ASSERT_GT(scenario.faults.back().start, std::chrono::days{30});
  EXPECT_EQ(write_and_reload(scenario), scenario);
}

TEST(LimitsTest, TheDepthOfKeysAddsUpOverTheLinesOfAnArray) {
  std::string text;
  for (int level = 0; level < 100; ++level) {
    text += "a.b.c.d = [\n1, {";
  }

  EXPECT_THAT(capture_input_error([&] { parse_scenario(text); }), HasSubstr("256 periods"));
}

TEST(LimitsTest, ALongKeyIsRefusedBeforeItsElementsCopyIt) {
  EXPECT_THAT(capture_input_error([&] { parse_scenario(std::string(101, 'k') + " = [1, 2]"); }),
              HasSubstr("above the limit of 100 bytes"));
}

TEST(LimitsTest, TheLinksOfOnePlaneNicsAreThoseOfTheTopology) {
  const Scenario scenario =
      parse_with_overrides({"fabric={hosts=4, nics_per_host=8, planes=4, nic_ports='one-plane'}"});
  const Topology topology(scenario.fabric);
  const auto keys = make_names("target", "nic", "plane");
  for (const auto [first_nic, last_nic, first_plane, last_plane] :
       {std::array{0U, 31U, 0U, 3U}, {3U, 22U, 1U, 2U}, {6U, 7U, 3U, 3U}, {9U, 30U, 0U, 0U}}) {
    const DocumentNode table =
        parse_document(fmt::format("target = 'nic-link'\nnic = '{}-{}'\nplane = '{}-{}'", first_nic,
                                   last_nic, first_plane, last_plane),
                       "table", {});
    const TargetSet targets(TableReader(ValueReader(table), keys), topology);
    std::uint64_t index = 0;
    for (NicId nic = first_nic; nic <= last_nic; ++nic) {
      for (std::uint32_t plane = first_plane; plane <= last_plane; ++plane) {
        if ((topology.get_location(nic).plane_mask >> plane & 1) != 0) {
          Fault fault;
          targets.assign_target(index++, fault);
          EXPECT_EQ(std::pair(fault.nic, fault.plane), std::pair(nic, plane));
        }
      }
    }
    EXPECT_EQ(targets.get_size(), index);
  }
}

}  // namespace
}  // namespace spray::test
