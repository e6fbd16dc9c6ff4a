#include "transport/path/component_health.hpp"

#include <gtest/gtest.h>

namespace spray::transport {
namespace {

using namespace std::chrono_literals;
using Evidence = ComponentHealth::Evidence;

constexpr Picoseconds kMinRtt = 10us;
constexpr ComponentHealth::Scale kLinkScale = {kMinRtt, 256, 150us};
constexpr ComponentHealth::Scale kPortScale = {kMinRtt, 8, 150us};

// The component fails at `now`, loses its initial probes, and answers 100 us later.
void run_outage(ComponentHealth& health, const ComponentHealth::Scale& scale, Picoseconds now) {
  health.record_failure(scale, Evidence::kLoss, now, now);
  for (int index = 0; index <= ComponentHealth::kInitialProbeCount; ++index) {
    health.record_probe(now);
  }
  EXPECT_TRUE(health.is_retired());
  EXPECT_FALSE(health.is_lossy_if_answered());
  health.record_answer(scale, now + 100us);
}

TEST(ComponentHealthTest, FirstOutageEndsWithTheFirstAnswer) {
  ComponentHealth health;
  run_outage(health, kLinkScale, 0us);
  EXPECT_TRUE(health.is_healthy());
  EXPECT_FALSE(health.expire(kLinkScale, health.get_due_time()));
}

TEST(ComponentHealthTest, EachRelapseOfALinkQuadruplesItsHoldDown) {
  ComponentHealth health;
  run_outage(health, kLinkScale, 0us);
  Picoseconds now = 1ms;
  for (const int expected_rtt_count : {256, 1024, 4096, 4096}) {
    run_outage(health, kLinkScale, now);
    EXPECT_EQ(health.get_state(), ComponentHealth::State::kHeld);
    EXPECT_EQ(health.get_due_time() - now - 100us, expected_rtt_count * kMinRtt);
    now = health.get_due_time();
    EXPECT_TRUE(health.expire(kLinkScale, now));
    EXPECT_FALSE(health.is_retired());
  }
}

TEST(ComponentHealthTest, LosslessTestEndsOnlyTheFirstHoldDown) {
  ComponentHealth health;
  for (const Picoseconds now : {0ms, 1ms}) {
    health.record_failure(kLinkScale, Evidence::kLoss, now, now);
    health.record_answer(kLinkScale, now + kMinRtt);
    EXPECT_EQ(health.get_state(), ComponentHealth::State::kHeld);
    health.record_lossless_test(kLinkScale, now + 60us);
    EXPECT_EQ(health.is_retired(), now != 0ms);
  }
}

TEST(ComponentHealthTest, RelapsedPortStaysInUseAndGetsAPenalty) {
  ComponentHealth health;
  run_outage(health, kPortScale, 0us);
  run_outage(health, kPortScale, 200us);
  EXPECT_FALSE(health.is_retired());
  EXPECT_EQ(health.get_penalty(kMinRtt), 2 * kMinRtt);
  EXPECT_TRUE(health.expire(kPortScale, health.get_due_time()));
  EXPECT_TRUE(health.is_healthy());
}

TEST(ComponentHealthTest, AnswerToAnInitialProbeShowsALossyLinkOnlyAfterACertainLoss) {
  for (const Evidence evidence : {Evidence::kDoubtfulLoss, Evidence::kLoss, Evidence::kOutage}) {
    ComponentHealth health;
    health.record_failure(kLinkScale, evidence, 0us, 0us);
    EXPECT_EQ(health.is_retired(), evidence != Evidence::kDoubtfulLoss);
    health.record_probe(kMinRtt);
    EXPECT_EQ(health.is_lossy_if_answered(), evidence == Evidence::kLoss);
    health.record_answer(kLinkScale, kMinRtt);
    EXPECT_EQ(health.is_retired(), evidence == Evidence::kLoss);
  }
}

TEST(ComponentHealthTest, SecondDoubtfulLossRetiresALink) {
  ComponentHealth health;
  for (const Picoseconds now : {0us, 500us}) {
    EXPECT_FALSE(health.is_retired());
    health.record_failure(kLinkScale, Evidence::kDoubtfulLoss, now, now);
    health.record_answer(kLinkScale, now + kMinRtt);
  }
  EXPECT_TRUE(health.is_retired());
}

TEST(ComponentHealthTest, DelayIsAPenaltyUpToTheMaximum) {
  ComponentHealth health;
  health.record_failure(kLinkScale, Evidence::kLoss, 0us, 0us);
  health.record_delay(kPortScale, 40us, 50us);
  EXPECT_FALSE(health.is_retired());
  EXPECT_EQ(health.get_penalty(kMinRtt), 40us);
  health.record_delay(kPortScale, 5us, 60us);
  EXPECT_GT(health.get_penalty(kMinRtt), 39us);
  health.record_delay(kPortScale, 151us, 200us);
  EXPECT_TRUE(health.is_retired());
}

TEST(ComponentHealthTest, TimelyPacketsLowerTheExcessDelay) {
  ComponentHealth health;
  health.record_delay(kPortScale, 40us, 50us);
  for (int index = 0; index < 256; ++index) {
    health.record_timely_packet();
  }
  EXPECT_LT(health.get_penalty(kMinRtt), 1us);
}

TEST(ComponentHealthTest, PenaltyOfAPortGrowsWithItsRelapses) {
  ComponentHealth health;
  for (int index = 0; index < 5; ++index) {
    run_outage(health, kPortScale, index * 200us);
  }
  EXPECT_EQ(health.get_penalty(kMinRtt), 5 * kMinRtt);
}

TEST(ComponentHealthTest, PortIsLossyUntilBothOfItsProbesAreAnswered) {
  ComponentHealth::Scale scale = kPortScale;
  scale.has_paired_probes = true;
  ComponentHealth health;
  run_outage(health, scale, 0us);
  EXPECT_TRUE(health.has_penalty());
  health.record_answer(scale, 100us);
  EXPECT_TRUE(health.is_healthy());
}

TEST(ComponentHealthTest, SecondSporadicLossGivesAPenalty) {
  ComponentHealth health;
  health.record_sporadic_loss(kPortScale, 0us);
  EXPECT_TRUE(health.is_healthy());
  health.record_sporadic_loss(kPortScale, 100us);
  EXPECT_EQ(health.get_penalty(kMinRtt), 2 * kMinRtt);
}

TEST(ComponentHealthTest, WithdrawnFailureEndsOnlyWithAnAnswer) {
  ComponentHealth health;
  health.record_failure(kLinkScale, Evidence::kLoss, 0us, 0us);
  health.withdraw_failure(kLinkScale, kMinRtt);
  EXPECT_TRUE(health.is_retired());
  health.record_answer(kLinkScale, kMinRtt);
  EXPECT_TRUE(health.is_healthy());
}

TEST(ComponentHealthTest, RetestsOfALossyLinkBackOffUntilItPasses) {
  ComponentHealth health;
  for (const int expected_rtt_count : {256, 1024, 4096}) {
    health.record_failed_test(kLinkScale, 0us);
    EXPECT_TRUE(health.is_retired());
    EXPECT_FALSE(health.is_test_due((expected_rtt_count - 1) * kMinRtt));
    EXPECT_TRUE(health.is_test_due(expected_rtt_count * kMinRtt));
    health.begin_test();
    EXPECT_EQ(health.get_due_time(), kNever);
  }
  health.record_passed_test(kLinkScale, 1s);
  EXPECT_TRUE(health.is_healthy());
}

TEST(ComponentHealthTest, NotifiedNicsTestALinkAtDifferentTimes) {
  ComponentHealth early;
  ComponentHealth late;
  early.record_remote_failure(kLinkScale, 0, 0us);
  late.record_remote_failure(kLinkScale, 128, 0us);
  EXPECT_TRUE(early.is_retired());
  EXPECT_EQ(early.get_due_time(), 4096 * 256 * kMinRtt);
  EXPECT_EQ(late.get_due_time(), early.get_due_time() * 3 / 2);
}

TEST(ComponentHealthTest, PortFlapsOnlyIfItFailsSoonAfterItsRestoration) {
  for (const Picoseconds up_time : {30us, 50us}) {
    ComponentHealth health;
    run_outage(health, kPortScale, 0us);
    health.record_failure(kPortScale, Evidence::kLoss, 100us + up_time, 100us + up_time);
    EXPECT_EQ(health.is_flapping(), up_time < 4 * kMinRtt);
  }
}

TEST(ComponentHealthTest, PortOnProbationReturnsOnlyWithAPassedTest) {
  ComponentHealth::Scale scale = kPortScale;
  scale.has_paired_probes = true;
  ComponentHealth health;
  run_outage(health, scale, 0us);
  health.record_failure(scale, Evidence::kLoss, 120us, 150us);
  health.begin_probation(scale, 200us);
  EXPECT_EQ(health.get_test_duration(scale), 12 * kMinRtt);
  health.record_failed_test(scale, 400us);
  EXPECT_TRUE(health.is_retired());
  EXPECT_TRUE(health.is_test_due(400us));
  health.record_passed_test(scale, 600us);
  EXPECT_FALSE(health.is_retired());
  EXPECT_TRUE(health.has_penalty());
}

}  // namespace
}  // namespace spray::transport
