#include "transport/path/route_weight.hpp"

#include <gtest/gtest.h>

namespace spray::transport {
namespace {

using namespace std::chrono_literals;
using Evidence = RouteWeight::Evidence;

constexpr Picoseconds kMinRtt = 10us;
constexpr RouteWeight::Scale kLinkScale = {kMinRtt, 256, 150us};
constexpr RouteWeight::Scale kPortScale = {kMinRtt, 8, 150us};

// The component fails at `now`, loses its initial probes, and answers 100 us later.
void run_outage(RouteWeight& weight, const RouteWeight::Scale& scale, Picoseconds now) {
  weight.record_failure(Evidence::kLoss, now);
  for (int index = 0; index <= RouteWeight::kInitialProbeCount; ++index) {
    weight.record_probe(now);
  }
  EXPECT_EQ(weight.get_weight(), 0);
  EXPECT_FALSE(weight.record_answer(scale, now + 100us));
}

TEST(RouteWeightTest, FirstOutageEndsWithTheFirstAnswer) {
  RouteWeight weight;
  run_outage(weight, kLinkScale, 0us);
  EXPECT_TRUE(weight.is_healthy());
  EXPECT_FALSE(weight.expire(kLinkScale, weight.get_due_time()));
}

TEST(RouteWeightTest, EachRelapseOfALinkQuadruplesItsHoldDown) {
  RouteWeight weight;
  run_outage(weight, kLinkScale, 0us);
  Picoseconds now = 1ms;
  for (const int expected_rtt_count : {256, 1024, 4096, 4096}) {
    run_outage(weight, kLinkScale, now);
    EXPECT_EQ(weight.get_state(), RouteWeight::State::kHeld);
    EXPECT_EQ(weight.get_due_time() - now - 100us, expected_rtt_count * kMinRtt);
    now = weight.get_due_time();
    EXPECT_TRUE(weight.expire(kLinkScale, now));
    EXPECT_EQ(weight.get_weight(), RouteWeight::kFullWeight);
  }
}

TEST(RouteWeightTest, RelapsedPortKeepsItsWeightAndGetsAPenalty) {
  RouteWeight weight;
  run_outage(weight, kPortScale, 0us);
  run_outage(weight, kPortScale, 200us);
  EXPECT_EQ(weight.get_weight(), RouteWeight::kFullWeight);
  EXPECT_EQ(weight.get_penalty(kMinRtt), 2 * kMinRtt);
  EXPECT_TRUE(weight.expire(kPortScale, weight.get_due_time()));
  EXPECT_TRUE(weight.is_healthy());
}

TEST(RouteWeightTest, AnswerToAnInitialProbeShowsALossyLinkOnlyAfterACertainLoss) {
  for (const Evidence evidence : {Evidence::kDoubtfulLoss, Evidence::kLoss, Evidence::kOutage}) {
    RouteWeight weight;
    weight.record_failure(evidence, 0us);
    EXPECT_EQ(weight.is_retired(), evidence != Evidence::kDoubtfulLoss);
    weight.record_probe(kMinRtt);
    EXPECT_EQ(weight.record_answer(kLinkScale, kMinRtt), evidence == Evidence::kLoss);
    EXPECT_EQ(weight.is_retired(), evidence == Evidence::kLoss);
  }
}

TEST(RouteWeightTest, SecondDoubtfulLossRetiresALink) {
  RouteWeight weight;
  for (const Picoseconds now : {0us, 500us}) {
    EXPECT_FALSE(weight.is_retired());
    weight.record_failure(Evidence::kDoubtfulLoss, now);
    weight.record_answer(kLinkScale, now + kMinRtt);
  }
  EXPECT_TRUE(weight.is_retired());
}

TEST(RouteWeightTest, DelayIsAPenaltyUpToTheMaximum) {
  RouteWeight weight;
  weight.record_failure(Evidence::kLoss, 0us);
  weight.record_delay(kPortScale, 40us, 50us);
  EXPECT_EQ(weight.get_weight(), RouteWeight::kFullWeight);
  EXPECT_EQ(weight.get_penalty(kMinRtt), 40us);
  weight.record_delay(kPortScale, 5us, 60us);
  EXPECT_GT(weight.get_penalty(kMinRtt), 39us);
  weight.record_delay(kPortScale, 151us, 200us);
  EXPECT_TRUE(weight.is_retired());
}

TEST(RouteWeightTest, OverloadLowersTheWeightOnceInARoundTrip) {
  RouteWeight weight;
  weight.record_overload(kPortScale, 0us, 20us);
  weight.record_overload(kPortScale, 19us, 39us);
  EXPECT_EQ(weight.get_weight(), RouteWeight::kFullWeight / 2);
  weight.record_overload(kLinkScale, 20us, 40us);
  EXPECT_TRUE(weight.is_retired());
}

}  // namespace
}  // namespace spray::transport
