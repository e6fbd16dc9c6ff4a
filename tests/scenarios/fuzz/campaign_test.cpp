#include "fuzz/campaign.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "fuzz/minimizer.hpp"
#include "fuzz/scenario_generator.hpp"
#include "scenario/writer.hpp"

namespace spray::fuzz {
namespace {

TEST(CampaignTest, SlowFindsNoViolation) {
  constexpr std::uint64_t kSeedCount = 1000;
  const CampaignResult result = run_campaign({.seed_count = kSeedCount, .thread_count = 2});
  EXPECT_EQ(result.checked_count, kSeedCount);
  EXPECT_GT(result.coverage.error_count, 0);
  EXPECT_GT(result.coverage.retransmission_count, 0);
  for (const Failure& failure : result.history_failures) {
    ADD_FAILURE() << "seed " << failure.seed << ": " << failure.violation;
  }
  for (const Failure& failure : result.failures) {
    ADD_FAILURE() << "seed " << failure.seed << ": " << failure.violation << "\n"
                  << format_scenario(generate_scenario(failure.seed));
  }
}

TEST(CampaignTest, SlowFindsNoViolationAcrossPods) {
  for (std::uint64_t seed = kFirstTieredSeed; seed < kFirstTieredSeed + 150; ++seed) {
    EXPECT_EQ(check_scenario(generate_scenario(seed)).violation, std::nullopt) << seed;
  }
}

TEST(CampaignTest, FindsNoViolationInGraphs) {
  for (std::uint64_t seed = kFirstGraphSeed; seed < kFirstGraphSeed + 100; ++seed) {
    EXPECT_EQ(check_scenario(generate_scenario(seed)).violation, std::nullopt) << seed;
  }
}

TEST(CampaignTest, ViolationKindIgnoresNumbersAndDetails) {
  EXPECT_EQ(get_violation_kind("step 12, NIC 3:\n  the write"), "step #, NIC #:");
}

TEST(MinimizerTest, KeepsOnlyWhatTheFailureNeeds) {
  const auto has_crash = [](const Scenario& scenario) {
    return std::ranges::count(scenario.faults, FaultKind::kCrash, &Fault::kind) != 0;
  };
  int minimized_count = 0;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    if (const Scenario original = generate_scenario(seed); has_crash(original)) {
      const Scenario scenario = minimize_scenario(original, has_crash);
      EXPECT_TRUE(has_crash(scenario));
      EXPECT_EQ(scenario.faults.size(), 1);
      EXPECT_EQ(scenario.traffic.size(), 1);
      EXPECT_EQ(scenario.job.step_count, 1);
      EXPECT_LE(scenario.traffic[0].max_size, 1);
      EXPECT_LE(scenario.traffic[0].listed_writes.size(), 1);
      ++minimized_count;
    }
  }
  EXPECT_GT(minimized_count, 5);
}

}  // namespace
}  // namespace spray::fuzz
