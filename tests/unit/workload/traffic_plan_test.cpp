#include "sim/workload/traffic_plan.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <set>

#include "base/error.hpp"
#include "base/portable_math.hpp"
#include "scenario/parser.hpp"

namespace spray::workload {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

struct PlanFixture {
  PlanFixture(const std::string& fabric_keys, const std::string& blocks, std::uint64_t seed = 1)
      : scenario(parse_scenario("fabric = {" + fabric_keys + "}\ntraffic = [" + blocks + "]",
                                {"seed=" + std::to_string(seed)})),
        topology(scenario.fabric),
        plan(scenario, topology) {}

  [[nodiscard]] std::vector<PlannedWrite> get_writes(std::uint32_t step = 0) const {
    std::vector<PlannedWrite> writes;
    for (NicId nic = 0; nic < scenario.fabric.get_nic_count(); ++nic) {
      for (std::uint32_t index = 0; index < plan.get_outgoing_count(nic); ++index) {
        writes.push_back(plan.get_outgoing_write(step, nic, index));
      }
    }
    return writes;
  }

  [[nodiscard]] std::vector<NicId> get_destinations(NicId nic) const {
    std::vector<NicId> destinations(plan.get_outgoing_count(nic));
    for (std::uint32_t index = 0; index < destinations.size(); ++index) {
      destinations[index] = plan.get_outgoing_write(0, nic, index).destination;
    }
    return destinations;
  }

  Scenario scenario;
  Topology topology;
  TrafficPlan plan;
};

auto get_fields(const PlannedWrite& write) {
  return std::tuple(write.source, write.destination, write.size, write.start.count(),
                    write.traffic_block, write.round, write.repetition, write.outgoing_index,
                    write.incoming_index);
}

TEST(TrafficPlanTest, BothEndsDescribeTheSameWrites) {
  const PlanFixture fixture("hosts = 11, nics_per_host = 3", R"(
    { pattern = "all-to-all", size = [1, 9999], group_size = 4, placement = "random", skew = 1.0, writes = 2 },
    { pattern = "ring", size = [1, 9999], hosts = "2-8", group_size = 3, rounds = 3, writes = 2, jitter = "9us" },
    { pattern = "permutation", size = 5, hosts = "5-6" },
    { pattern = "incast", size = 7, senders = 9, receiver = 4, hosts = "6-10" })");
  std::uint64_t incoming_count = 0;
  for (NicId nic = 0; nic < 33; ++nic) {
    incoming_count += fixture.plan.get_incoming_count(nic);
  }
  const std::vector<PlannedWrite> writes = fixture.get_writes(5);
  EXPECT_EQ(writes.size(), (12 + 12 + 6) * 3 * 2 + 6 * 3 * 6 + 6 + 9);
  EXPECT_EQ(incoming_count, writes.size());
  EXPECT_EQ(fixture.plan.compute_total_load().write_count, writes.size());
  for (const PlannedWrite& write : writes) {
    EXPECT_EQ(
        get_fields(fixture.plan.get_incoming_write(5, write.destination, write.incoming_index)),
        get_fields(write));
  }
}

TEST(TrafficPlanTest, AllToAllPostsToFollowingRanksInOrder) {
  const PlanFixture fixture("hosts = 7, nics_per_host = 2",
                            R"({ pattern = "all-to-all", size = 1, group_size = 4 })");
  EXPECT_THAT(fixture.get_destinations(5), ElementsAre(7, 1, 3));
  EXPECT_THAT(fixture.get_destinations(12), ElementsAre(8, 10));
}

TEST(TrafficPlanTest, DetectsTrafficBetweenLeaves) {
  for (const std::string placement : {"contiguous", "strided"}) {
    const PlanFixture fixture(
        "hosts = 8, nics_per_host = 1, nics_per_leaf = 4",
        "{ pattern = 'ring', size = 1, group_size = 4, placement = '" + placement + "' }");
    EXPECT_EQ(fixture.plan.has_traffic_between_leaves(fixture.topology), placement == "strided");
  }
}

TEST(TrafficPlanTest, StridedGroupsInterleaveHosts) {
  const PlanFixture fixture(
      "hosts = 8, nics_per_host = 1",
      R"({ pattern = "all-to-all", size = 1, group_size = 3, placement = "strided" })");
  EXPECT_THAT(fixture.get_destinations(0), ElementsAre(3, 6));
  EXPECT_THAT(fixture.get_destinations(1), ElementsAre(4, 7));
  EXPECT_THAT(fixture.get_destinations(2), ElementsAre(5));
}

TEST(TrafficPlanTest, RandomRingVisitsEveryHostOnce) {
  const PlanFixture fixture("hosts = 20, nics_per_host = 1",
                            R"({ pattern = "ring", size = 1, placement = "random" })");
  std::vector<NicId> order{0};
  while (order.size() <= 20) {
    order.push_back(fixture.get_destinations(order.back()).at(0));
  }
  EXPECT_EQ(order.back(), 0);
  EXPECT_EQ(std::set(order.begin(), order.end()).size(), 20);
  EXPECT_FALSE(std::is_sorted(order.begin(), order.end() - 1));
}

TEST(TrafficPlanTest, PermutationCrossesHostsAndStaysInItsPlane) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    const PlanFixture fixture("hosts = " + std::to_string(2 + seed % 3) +
                                  R"(, nics_per_host = 7, planes = 3, nic_ports = "one-plane")",
                              R"({ pattern = "permutation", size = 1 })", seed);
    std::set<NicId> destinations;
    for (const PlannedWrite& write : fixture.get_writes()) {
      EXPECT_NE(write.source / 7, write.destination / 7);
      EXPECT_EQ(write.source % 7 % 3, write.destination % 7 % 3);
      EXPECT_TRUE(destinations.insert(write.destination).second);
    }
    EXPECT_EQ(destinations.size(), fixture.scenario.fabric.get_nic_count());
  }
}

TEST(TrafficPlanTest, IncastSendersAreDistinctNicsOfOtherHosts) {
  const PlanFixture fixture("hosts = 4",
                            R"({ pattern = "incast", size = 1, senders = 24, receiver = 9 })");
  std::set<NicId> sources;
  for (const PlannedWrite& write : fixture.get_writes()) {
    EXPECT_EQ(write.destination, 9);
    EXPECT_NE(write.source / 8, 1);
    sources.insert(write.source);
  }
  EXPECT_EQ(sources.size(), 24);
}

TEST(TrafficPlanTest, SizesAreLogUniform) {
  const PlanFixture fixture("hosts = 40",
                            R"({ pattern = "all-to-all", size = ["1MiB", "64MiB"] })");
  const std::vector<PlannedWrite> writes = fixture.get_writes();
  std::array<double, 6> octave_shares{};
  double total_size = 0;
  for (const PlannedWrite& write : writes) {
    octave_shares.at(std::bit_width(write.size >> 20) - 1) +=
        1.0 / static_cast<double>(writes.size());
    total_size += static_cast<double>(write.size);
  }
  EXPECT_THAT(octave_shares, testing::Each(testing::DoubleNear(1.0 / 6, 0.015)));
  EXPECT_NEAR(total_size / fixture.plan.compute_total_load().payload_bytes, 1.0, 0.04);
}

TEST(TrafficPlanTest, SkewFollowsZipfKeepsMeanAndChangesEachStep) {
  const PlanFixture fixture("hosts = 13, nics_per_host = 2",
                            R"({ pattern = "all-to-all", size = "1MB", skew = 0.7 })");
  std::set<std::uint32_t> busiest_hosts;
  for (std::uint32_t step = 0; step < 8; ++step) {
    std::map<std::uint64_t, std::uint32_t, std::greater<>> hosts_by_size;
    for (const PlannedWrite& write : fixture.get_writes(step)) {
      hosts_by_size[write.size] = write.destination / 2;
    }
    ASSERT_EQ(hosts_by_size.size(), 13);
    double rank = 0;
    double total_size = 0;
    for (const auto& [size, host] : hosts_by_size) {
      EXPECT_NEAR(static_cast<double>(size),
                  static_cast<double>(hosts_by_size.begin()->first) * std::pow(++rank, -0.7), 1.0);
      total_size += static_cast<double>(size);
    }
    EXPECT_NEAR(total_size / 13, 1e6, 1.0);
    busiest_hosts.insert(hosts_by_size.begin()->second);
  }
  EXPECT_GE(busiest_hosts.size(), 3);
}

TEST(TrafficPlanTest, JitterIsDrawnForEachHostAndStep) {
  const PlanFixture fixture("hosts = 30",
                            R"({ pattern = "ring", size = 1, start = "5us", jitter = "20us" })");
  std::set<Picoseconds> starts;
  for (const std::uint32_t step : {0, 1}) {
    for (const PlannedWrite& write : fixture.get_writes(step)) {
      starts.insert(write.start);
    }
  }
  EXPECT_EQ(starts.size(), 60);
  EXPECT_GE(*starts.begin(), 5us);
  EXPECT_LE(*starts.rbegin(), 25us);
  EXPECT_GE(*starts.rbegin() - *starts.begin(), 15us);
}

TEST(TrafficPlanTest, MainJobTotalsNeedNoEnumeration) {
  const Scenario scenario = load_scenario(SPRAY_SOURCE_DIRECTORY "/scenarios/meridian.toml");
  const Topology topology(scenario.fabric);
  const TrafficLoad load = TrafficPlan(scenario, topology).compute_total_load();
  EXPECT_EQ(load.write_count, 131'072 * 512);
  EXPECT_EQ(load.packet_count, 131'072.0 * (511 * 256 + 16'384));
}

TEST(TrafficPlanTest, RefusesTooManyWritesForOneNic) {
  EXPECT_THROW(PlanFixture("hosts = 2",
                           R"({ pattern = "ring", size = 1, writes = 1000000, rounds = 1000000 })"),
               InputError);
}

TEST(PortableMathTest, AgreesWithTheCLibrary) {
  for (int tenths = -400; tenths <= 400; tenths += 3) {
    const double exponent = tenths / 10.0;
    EXPECT_NEAR(compute_exp(exponent) / std::exp(exponent), 1.0, 1e-13);
    EXPECT_NEAR(compute_log(std::exp(exponent)), exponent, 1e-13);
  }
}

}  // namespace
}  // namespace spray::workload
