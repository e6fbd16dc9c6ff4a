#include "analysis/metrics/ideal_time.hpp"

#include <gtest/gtest.h>

#include "unit/metrics/metrics_testing.hpp"

namespace spray::metrics {
namespace {

using namespace std::chrono_literals;
using test::MeasuredScenario;
using test::to_microseconds;

// One NIC's time for 1 MiB, which is 256 packets of 4,160 wire bytes, at 800 Gbit/s.
constexpr double kMebibyteTime = 256 * 4160 / 1e5;
// One link's time for a full packet.
constexpr double kPacketTime = 4160 / 12'500.0;
constexpr double kTolerance = 1e-3;

IdealBounds compute_ideal(const MeasuredScenario& model, Picoseconds start_time = 0us) {
  IdealBounds bounds;
  for (std::uint32_t leaf = 0; leaf < model.topology.get_leaf_count(); ++leaf) {
    const LeafContext context{&model.scenario, &model.topology, &model.plan, leaf};
    bounds.merge(compute_leaf_ideal(
        context, *model.bounds_cache.get_bounds(context, {0, start_time, start_time + 300ms})));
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
  for (const ListedWrite& write : writes) {
    if (write.start_trigger != kNoTrigger) {
      scenario.traffic[0].trigger_count = static_cast<std::uint32_t>(writes.size());
    }
  }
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
  // The first byte reaches the receiver's link after 3 us, and a packet on that link survives.
  const double intact_time = 50 - 3 + kPacketTime;
  EXPECT_NEAR(compute_ring_ideal(make_fault("plane", "kind = 'down'\nat = '50us'")),
              intact_time + (64 * kMebibyteTime - intact_time) * 8 / 7 + 8, kTolerance);
  EXPECT_NEAR(compute_ring_ideal(make_fault("host", "kind = 'pause'\nhost = 1\nduration = '30us'")),
              healthy_time + 30, kTolerance);
  // Each fault removes a quarter of one of eight ports, on average.
  for (const std::string keys :
       {"kind = 'drop'\nprobability = 0.25", "kind = 'corrupt'\nprobability = 0.25",
        "kind = 'degrade'\nrate = '75Gbps'"}) {
    EXPECT_NEAR(compute_ring_ideal(make_fault("nic-link", "nic = 1\n" + keys)),
                64 * kMebibyteTime * 32 / 31 + 8, kTolerance)
        << keys;
  }
}

TEST(IdealTimeTest, EachOutageOfAFlapSparesOnePacket) {
  const auto compute_increase = [](const std::string& keys) {
    return compute_ring_ideal(
               make_fault("nic-link", "nic = 1\ndirection = 'up'\nkind = 'flap'\n" + keys)) -
           compute_ring_ideal("");
  };
  // NIC 1 sends for 703 us, which holds 18 outages of one of its eight ports.
  EXPECT_NEAR(compute_increase("period = '40us'\ndown_time = '10us'"), 18 * (10 - kPacketTime) / 8,
              kTolerance);
  // Every transmission can start while the link is up.
  EXPECT_NEAR(compute_increase("period = '4ns'\ndown_time = '1ns'"), 0, kTolerance);
}

// What `faults` add to the ideal time of 1 MiB between two leaves.
double compute_write_increase(const std::string& faults) {
  const IdealBounds bounds = compute_list_ideal({{0, 2, 1 << 20}}, faults);
  return to_microseconds(bounds.with_faults.duration - bounds.fault_free.duration);
}

TEST(IdealTimeTest, AnOutageCountsOnlyOnceBytesCanReachIt) {
  const std::string receiver_down = "nic = 2\nkind = 'down'\nduration = ";
  EXPECT_NEAR(compute_write_increase(make_fault("nic", receiver_down + "'3us'")), 0, kTolerance);
  EXPECT_NEAR(compute_write_increase(make_fault("nic", receiver_down + "'50us'")), 47, kTolerance);
  // The first packet arrives after 4 us and one transmission.
  EXPECT_NEAR(
      compute_write_increase(make_fault("host", "host = 2\nkind = 'pause'\nduration = '50us'")),
      46 - kPacketTime, kTolerance);
}

TEST(IdealTimeTest, ADelayAndAnOutageBehindItOverlap) {
  const std::string faults =
      make_fault("nic", "nic = 0\nkind = 'delay'\nextra_delay = '47us'\ndirection = 'up'") +
      make_fault("nic", "nic = 2\nkind = 'down'\nduration = '50us'");
  EXPECT_NEAR(compute_write_increase(faults), 47, kTolerance);
}

TEST(IdealTimeTest, ADelaySparesThePacketOnTheWire) {
  // The last packets start at 10.32 us and end at 10.65 us.
  const std::string keys = "nic = 0\nkind = 'delay'\nextra_delay = '5us'\ndirection = 'up'\nat = ";
  EXPECT_NEAR(compute_write_increase(make_fault("nic", keys + "'10.3us'")), 5, kTolerance);
  EXPECT_NEAR(compute_write_increase(make_fault("nic", keys + "'10.4us'")), 0, kTolerance);
}

TEST(IdealTimeTest, AQueueBridgesTheStartOfADelayBeforeIt) {
  const IdealBounds bounds = compute_list_ideal(
      {{0, 2, 8 << 20}, {1, 2, 8 << 20}},
      make_fault("plane", "count = 8\nkind = 'delay'\nextra_delay = '5us'\nat = '100us'"));
  // The last link of the data, and the four of the ACK.
  EXPECT_NEAR(to_microseconds(bounds.with_faults.duration - bounds.fault_free.duration), 5 * 5,
              kTolerance);
}

TEST(IdealTimeTest, AQueueBridgesFaultsAtTheTwoEndsOfAConnection) {
  const std::string degrade = "kind = 'degrade'\nrate = '10Gbps'\n";
  const std::string receiver_fault = make_fault("nic", degrade + "nic = 2\nduration = '20us'");
  EXPECT_NEAR(
      compute_write_increase(receiver_fault + make_fault("nic", degrade + "nic = 0\nat = '15us'")),
      compute_write_increase(receiver_fault), kTolerance);
}

TEST(IdealTimeTest, AddsTheDelayThatNoPathAvoids) {
  const auto compute_increase = [](const std::string& target, const std::string& keys) {
    const IdealBounds bounds = compute_list_ideal(
        {{0, 2, 8 << 20}}, make_fault(target, "kind = 'delay'\nextra_delay = '5us'\n" + keys));
    return to_microseconds(bounds.with_faults.duration - bounds.fault_free.duration);
  };
  EXPECT_NEAR(compute_increase("plane", "count = 8"), 8 * 5, kTolerance);
  EXPECT_NEAR(compute_increase("spine", "count = 16"), 4 * 5, kTolerance);
  EXPECT_NEAR(compute_increase("leaf", "leaf = 1\ncount = 8"), 4 * 5, kTolerance);
  EXPECT_NEAR(compute_increase("nic", "nic = 2"), 2 * 5, kTolerance);
  EXPECT_NEAR(compute_increase("nic", "nic = 2\ndirection = 'up'\nat = '50us'"), 5, kTolerance);
  // The other planes take over 20 us of one plane's bytes, and carry the ACK.
  EXPECT_NEAR(compute_increase("plane", ""), 20.0 / 8, kTolerance);
  EXPECT_NEAR(compute_increase("spine", ""), 0, kTolerance);
  EXPECT_NEAR(compute_increase("nic", "nic = 2\nduration = '50us'"), 0, kTolerance);
}

TEST(IdealTimeTest, ADelayCostsNoMoreThanAnOutage) {
  for (const auto& target :
       {std::pair("plane", "plane = 0\n"), std::pair("nic", "nic = 0\nduration = '1ms'\n")}) {
    const auto compute_time = [&](const std::string& kind) {
      return compute_list_ideal({{0, 2, 8 << 20}}, make_fault(target.first, target.second + kind))
          .with_faults.duration;
    };
    const Picoseconds delayed_time = compute_time("kind = 'delay'\nextra_delay = '1s'");
    EXPECT_LE(delayed_time, compute_time("kind = 'down'") + 1ns);
    EXPECT_GE(delayed_time, compute_time("kind = 'down'") * 9 / 10);
  }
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
              5 * kMebibyteTime + (4 + 2 + 4 + 2) + 8 + (3 + 1 + 3 + 1 + 3) * kPacketTime,
              kTolerance);
}

// From the post of 1 MiB to its delivery on the other leaf, with store-and-forward.
constexpr double kHopTime = kMebibyteTime + 3 * kPacketTime + 4;

TEST(IdealTimeTest, FollowsAChainOfTriggers) {
  const auto compute_chain_ideal = [](NicId source_stride) {
    std::vector<ListedWrite> writes;
    for (std::uint32_t index = 0; index < 10; ++index) {
      writes.push_back({.source = index * source_stride % 2,
                        .destination = 2,
                        .size = 1 << 20,
                        .start_trigger = index == 0 ? kNoTrigger : index - 1,
                        .required_activations = std::min(index, 1U),
                        .send_done_trigger = index});
    }
    std::sort(writes.begin(), writes.end());
    return compute_list_ideal(writes).fault_free;
  };
  EXPECT_NEAR(to_microseconds(compute_chain_ideal(0).duration), 10 * (kHopTime + 4), kTolerance);
  EXPECT_EQ(compute_chain_ideal(0).kind, ResourceKind::kDependencyChain);
  // Two NICs take turns, so each activation takes a round trip.
  EXPECT_NEAR(to_microseconds(compute_chain_ideal(1).duration), 10 * (kHopTime + 4) + 9 * 8,
              kTolerance);
}

TEST(IdealTimeTest, ABarrierWaitsForThePortsThatItsActivatorsShare) {
  const IdealBounds bounds = compute_list_ideal(
      {{.source = 0, .destination = 2, .size = 1 << 20, .receive_done_trigger = 0},
       {.source = 1, .destination = 2, .size = 1 << 20, .receive_done_trigger = 0},
       {.source = 2,
        .destination = 0,
        .size = 1 << 20,
        .start_trigger = 0,
        .required_activations = 2}});
  EXPECT_NEAR(to_microseconds(bounds.fault_free.duration), kMebibyteTime + 2 * kHopTime + 4,
              kTolerance);
}

// One NIC on each of four leaves.
IdealBounds compute_traffic_ideal(const std::string& text) {
  return compute_ideal(
      MeasuredScenario("fabric = { hosts = 4, nics_per_host = 1, nics_per_leaf = 1 }\n" + text));
}

TEST(IdealTimeTest, AddsThePredecessorsAndTheComputeTime) {
  const std::string traffic = R"(traffic = [
    { name = "a", pattern = "all-to-all", size = "1MiB", compute = "100us" },
    { name = "b", pattern = "ring", size = "1MiB", start = "100us" },
    { after = ["a", "b"], pattern = "ring", size = "1MiB", compute = "30us" }])";
  const IdealBounds bounds =
      compute_traffic_ideal(traffic + "\n" + make_fault("plane", "kind = 'down'"));
  const double fixed_time = 100 + 30 + 2 * (3 * kPacketTime + 8);
  EXPECT_NEAR(to_microseconds(bounds.fault_free.duration), fixed_time + 5 * kMebibyteTime,
              kTolerance);
  EXPECT_NEAR(to_microseconds(bounds.with_faults.duration), fixed_time + 5 * kMebibyteTime * 8 / 7,
              kTolerance);
  EXPECT_EQ(bounds.with_faults.kind, ResourceKind::kDependencyChain);
}

TEST(IdealTimeTest, AWindowOfOneWaitsForEachCompletion) {
  const auto compute_window_ideal = [](const std::string& window) {
    return compute_traffic_ideal(
               "traffic = [{ pattern = 'all-to-all', size = '1MiB', window = " + window + " }]")
        .fault_free;
  };
  EXPECT_NEAR(to_microseconds(compute_window_ideal("1").duration), 3 * (kHopTime + 4), kTolerance);
  EXPECT_EQ(compute_window_ideal("1").kind, ResourceKind::kWindow);
  EXPECT_NEAR(to_microseconds(compute_window_ideal("2").duration), 2 * kMebibyteTime + kHopTime + 4,
              kTolerance);
}

TEST(IdealTimeTest, SpacesThePostsOfAllBlocksAndAddsTheLeastNicLatency) {
  const IdealBounds bounds = compute_traffic_ideal(R"(
    hardware = { post_interval = "2us", nic_latency = ["600ns", "5us"] }
    traffic = [{ pattern = "all-to-all", size = 0 }, { pattern = "ring", size = 0, writes = 5 }])");
  EXPECT_NEAR(to_microseconds(bounds.fault_free.duration), 7 * 2 + 8 + 3 * 0.6, kTolerance);
  EXPECT_EQ(bounds.fault_free.kind, ResourceKind::kPostInterval);
  EXPECT_NEAR(to_microseconds(bounds.blocks.at(1).end_time), 4 * 2 + 8 + 3 * 0.6, kTolerance);
}

TEST(IdealTimeTest, BoundsEachBlockAsIfItWereAlone) {
  const IdealBounds bounds = compute_traffic_ideal(R"(traffic = [
    { pattern = "all-to-all", size = "1MiB", start = "50us" }, { pattern = "ring", size = "64MiB" }])");
  EXPECT_EQ(bounds.blocks.at(0).start_time, 50us);
  EXPECT_NEAR(to_microseconds(bounds.blocks.at(0).end_time), 50 + 3 * kMebibyteTime + 8,
              kTolerance);
  EXPECT_NEAR(to_microseconds(bounds.blocks.at(1).end_time), 64 * kMebibyteTime + 8, kTolerance);
  EXPECT_NEAR(to_microseconds(bounds.fault_free.duration), 67 * kMebibyteTime + 8, kTolerance);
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
                to_microseconds(expected) + 6 * 64 / 12'500.0, kTolerance);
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
