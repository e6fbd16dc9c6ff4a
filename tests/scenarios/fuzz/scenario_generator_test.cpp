#include "fuzz/scenario_generator.hpp"

#include <gtest/gtest.h>

#include <set>

#include "scenario/parser.hpp"
#include "scenario/writer.hpp"
#include "support/temporary_directory.hpp"

namespace spray::fuzz {
namespace {

constexpr std::uint64_t kSeedCount = 300;

// A failure is reported as a scenario file, so the file must give the same scenario back.
TEST(ScenarioGeneratorTest, ScenarioFilesParseBack) {
  const test::TemporaryDirectory directory;
  for (std::uint64_t index = 1; index <= kSeedCount + 200; ++index) {
    const std::uint64_t seed =
        index + (index <= kSeedCount
                     ? 0
                     : (index <= kSeedCount + 100 ? kFirstTieredSeed : kFirstGraphSeed));
    const Scenario scenario = generate_scenario(seed);
    save_scenario_files(format_scenario_files(scenario), directory.get_path());
    ASSERT_TRUE(load_scenario(directory.get_path() / "scenario.toml") == scenario)
        << format_scenario(scenario);
  }
}

TEST(ScenarioGeneratorTest, CoversEveryPatternFaultAndPolicy) {
  std::set<TrafficPattern> patterns;
  std::set<FaultKind> kinds;
  std::set<FaultTarget> targets;
  std::set<transport::PathSelection> policies;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const Scenario scenario = generate_scenario(seed);
    policies.insert(scenario.transport.path_selection);
    for (const TrafficBlock& block : scenario.traffic) {
      patterns.insert(block.pattern);
    }
    for (const Fault& fault : scenario.faults) {
      kinds.insert(fault.kind);
      targets.insert(fault.target);
    }
  }
  EXPECT_EQ(patterns.size(), 8);
  EXPECT_EQ(kinds.size(), 9);
  EXPECT_EQ(targets.size(), 7);
  EXPECT_EQ(policies.size(), 4);
}

}  // namespace
}  // namespace spray::fuzz
