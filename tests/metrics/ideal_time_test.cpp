#include "metrics/ideal_time.hpp"

#include <gtest/gtest.h>

#include "metrics/metrics_testing.hpp"

namespace spray::metrics {
namespace {

using namespace std::chrono_literals;
using test::MeasuredScenario;
using test::to_microseconds;

// One NIC's time for 1 MiB, which is 256 packets of 4,160 wire bytes, at 800 Gbit/s.
constexpr double kMebibyteTime = 256 * 4160 / 1e5;
constexpr double kTolerance = 1e-3;

IdealBounds compute_ideal(const MeasuredScenario& model, Picoseconds start_time = 0us) {
  IdealBounds bounds;
  for (std::uint32_t leaf = 0; leaf < model.topology.get_leaf_count(); ++leaf) {
    bounds.merge(compute_leaf_ideal({&model.scenario, &model.topology, &model.plan, leaf},
                                    {0, start_time, start_time + 300ms}));
  }
  return bounds;
}

double compute_file_ideal(const std::string& name, const std::vector<std::string>& overrides = {}) {
  const MeasuredScenario model(
      load_scenario(SPRAY_SOURCE_DIRECTORY "/scenarios/" + name + ".toml", overrides));
  return to_microseconds(compute_ideal(model).with_faults.duration);
}

double compute_ring_ideal(const std::string& faults,
                          const std::vector<std::string>& overrides = {}) {
  const MeasuredScenario model(std::string(test::kSmallRing) + faults, overrides);
  return to_microseconds(compute_ideal(model).with_faults.duration);
}

// Replaces the traffic of kSmallRing with `writes`.
IdealBounds compute_list_ideal(const std::vector<ListedWrite>& writes,
                               const std::string& faults = "") {
  Scenario scenario = parse_scenario(std::string(test::kSmallRing) + faults);
  scenario.traffic[0].pattern = TrafficPattern::kList;
  scenario.traffic[0].listed_writes = writes;
  return compute_ideal(MeasuredScenario(scenario));
}

std::string make_fault(const std::string& target, const std::string& keys) {
  return "[[fault]]\ntarget = '" + target + "'\n" + keys + "\n";
}

TEST(IdealTimeTest, MatchesTheClosedFormsOfTheSampleScenarios) {
  EXPECT_NEAR(compute_file_ideal("permutation"), 16 * kMebibyteTime + 8, kTolerance);
  EXPECT_NEAR(compute_file_ideal("permutation", {"traffic.0.size=1MiB"}), kMebibyteTime + 8,
              kTolerance);
  // These NICs also have peers on their own leaf, so the shortest round trip is 4 us.
  EXPECT_NEAR(compute_file_ideal("all-to-all"), 127 * kMebibyteTime + 4, kTolerance);
  EXPECT_NEAR(compute_file_ideal("incast"), 512 * kMebibyteTime + 4, kTolerance);
  EXPECT_NEAR(compute_file_ideal("incast", {"traffic.0.size=64KiB"}), 32 * kMebibyteTime + 4,
              kTolerance);
  // The last host starts just under 20 us late.
  EXPECT_NEAR(compute_file_ideal("random-placement"), 127 * kMebibyteTime + 20 + 6, 2.5);
}

TEST(IdealTimeTest, CountsTheCapacityThatSurvivesAtEachInstant) {
  const double healthy_time = 64 * kMebibyteTime + 8;
  EXPECT_NEAR(compute_ring_ideal(""), healthy_time, kTolerance);
  EXPECT_NEAR(compute_ring_ideal(make_fault("plane", "kind = 'down'\nat = '50us'")),
              50 + (64 * kMebibyteTime - 50) * 8 / 7 + 8, kTolerance);
  EXPECT_NEAR(compute_ring_ideal(make_fault("host", "kind = 'pause'\nhost = 1\nduration = '30us'")),
              healthy_time + 30, kTolerance);
  // Each fault removes a quarter of one of eight ports, on average.
  for (const std::string keys :
       {"kind = 'drop'\nprobability = 0.25", "kind = 'corrupt'\nprobability = 0.25",
        "kind = 'degrade'\nrate = '75Gbps'", "kind = 'flap'\nperiod = '4ns'\ndown_time = '1ns'"}) {
    EXPECT_NEAR(compute_ring_ideal(make_fault("nic-link", "nic = 1\n" + keys)),
                64 * kMebibyteTime * 32 / 31 + 8, kTolerance)
        << keys;
  }
  EXPECT_NEAR(compute_ring_ideal(make_fault("plane", "kind = 'delay'\nextra_delay = '5us'")),
              healthy_time, kTolerance);
}

TEST(IdealTimeTest, IgnoresAFaultOfAnEarlierStep) {
  const MeasuredScenario model(std::string(test::kSmallRing) +
                               make_fault("plane", "kind = 'down'\nduration = '1ms'"));
  const IdealBounds first = compute_ideal(model);
  EXPECT_GT(first.with_faults.duration, first.fault_free.duration);
  EXPECT_EQ(compute_ideal(model, 300ms).with_faults.duration, first.fault_free.duration);
}

TEST(IdealTimeTest, SumsALeafsFabricLinksOverThePlanes) {
  const std::vector<ListedWrite> writes{{0, 2, 1 << 20}, {1, 3, 1 << 20}};
  const IdealBounds bounds = compute_list_ideal(
      writes, make_fault("fabric-link", "kind = 'down'\nleaf = 1\ndirection = 'down'"));
  EXPECT_NEAR(to_microseconds(bounds.with_faults.duration), kMebibyteTime * 16 / 15 + 8,
              kTolerance);
  EXPECT_EQ(bounds.with_faults.kind, ResourceKind::kLeafDownlinks);
  EXPECT_EQ(bounds.with_faults.index, 1);
}

TEST(IdealTimeTest, LimitsAConnectionToThePlanesThatBothEndsHave) {
  const IdealBounds bounds = compute_list_ideal(
      {{0, 2, 1 << 20}}, make_fault("nic-link", "kind = 'down'\nnic = 0\nplane = 0") +
                             make_fault("nic-link", "kind = 'down'\nnic = 2\nplane = 1"));
  EXPECT_NEAR(to_microseconds(bounds.with_faults.duration), kMebibyteTime * 8 / 6 + 8, kTolerance);
  EXPECT_EQ(bounds.with_faults.kind, ResourceKind::kConnection);
}

TEST(IdealTimeTest, RespectsStartTimesAndCountsAnEmptyWriteAsOnePacket) {
  const IdealBounds bounds = compute_list_ideal({{0, 1, 0, 100us}, {0, 2, 1 << 20}});
  EXPECT_EQ(bounds.fault_free.duration, 100us + Picoseconds{640} + 4us);
}

TEST(IdealTimeTest, GivesAConnectionItsOwnRoundTrip) {
  const IdealBounds bounds = compute_list_ideal({{0, 1, 4096}, {0, 2, 1 << 20}, {3, 2, 4096}});
  EXPECT_NEAR(to_microseconds(bounds.fault_free.duration), kMebibyteTime + 8, kTolerance);
}

TEST(IdealTimeTest, AddsTheOneWayDelayOfEachHopOfARing) {
  // The hops alternate between 2 us inside a leaf and 4 us between leaves.
  EXPECT_NEAR(compute_ring_ideal("", {"traffic.0.size=1MiB", "traffic.0.rounds=5"}),
              5 * kMebibyteTime + (4 + 2 + 4 + 2) + 8, kTolerance);
}

TEST(IdealTimeTest, LetsALateHostPostItsWaitingRingRoundsAtOnce) {
  for (int seed = 1; seed <= 8; ++seed) {
    const MeasuredScenario model(
        test::kSmallRing, {"seed=" + std::to_string(seed), "traffic.0.size=0", "traffic.0.rounds=2",
                           "traffic.0.jitter=1ms"});
    Picoseconds expected{0};
    for (NicId nic = 0; nic < 4; ++nic) {
      // Its round 0 crosses one hop, and the next NIC's round 1 takes a round trip.
      const Picoseconds delay = nic % 2 == 0 ? 2us + 8us : 4us + 4us;
      expected = std::max(expected, model.plan.get_outgoing_write(0, nic, 0).start + delay);
    }
    EXPECT_NEAR(to_microseconds(compute_ideal(model).fault_free.duration),
                to_microseconds(expected), 0.01);
  }
}

TEST(IdealTimeTest, IsUnboundedIfANicStaysDown) {
  const std::string faults =
      make_fault("nic", "kind = 'down'\nnic = 0") +
      make_fault("plane", "kind = 'flap'\nperiod = '1ms'\ndown_time = '1us'");
  EXPECT_EQ(compute_list_ideal({{0, 2, 4096}}, faults).with_faults.duration, kNever);
}

}  // namespace
}  // namespace spray::metrics
