#include "report/derived_metrics.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "report/link_groups.hpp"
#include "unit/metrics/metrics_testing.hpp"

namespace spray::report {
namespace {

using namespace std::chrono_literals;

Picoseconds compute_one_departure(const std::vector<std::pair<Picoseconds, int>>& verdicts) {
  metrics::FaultTotals fault;
  fault.senders.add_use(0, 100us, /*loss_time=*/100us);
  fault.senders.add_use(1, 900us, /*loss_time=*/kNever);
  fault.senders.add_use(0, 500us, /*loss_time=*/kNever);
  for (const auto& [time, is_retired] : verdicts) {
    fault.senders.add_verdict(0, time, is_retired != 0);
  }
  return *compute_departure_times(fault).get_percentile(100);
}

BlockBandwidth compute_one_bandwidth(const std::vector<std::string>& overrides) {
  const Scenario scenario = parse_scenario(test::kSmallRing, overrides);
  RunResults results;
  results.steps.emplace_back();
  results.transfer_durations = {1ms};
  results.sender_payload_sizes = {6e6};
  results.totals.blocks[0].outcome_counts[0] =
      workload::TrafficPlan(scenario, Topology(scenario.fabric)).get_write_count();
  results.totals.blocks[0].ok_size = 4 * 6'000'000;
  return *compute_bandwidth(scenario, results, 0);
}

TEST(DerivedMetricsTest, ReuseEndsWithTheFirstBinAtHalfTheEarlierRate) {
  metrics::FaultTotals fault;
  fault.reuse_packets = {0, 14, 15};
  EXPECT_EQ(compute_reuse_time(fault), std::nullopt);
  fault.baseline_packets = 120;
  EXPECT_EQ(compute_reuse_time(fault), 30us);
  fault.baseline_packets = 121;
  EXPECT_EQ(compute_reuse_time(fault), std::nullopt);
}

TEST(DerivedMetricsTest, ASenderLeavesALinkByRetiringItOrByItsLastPacket) {
  EXPECT_EQ(compute_one_departure({}), 400us);
  EXPECT_EQ(compute_one_departure({{112us, 1}, {300us, 0}, {400us, 1}}), 12us);
  EXPECT_EQ(compute_one_departure({{99us, 1}, {300us, 0}}), 0us);
  EXPECT_EQ(compute_one_departure({{10us, 1}, {50us, 0}, {130us, 1}}), 30us);
}

TEST(DerivedMetricsTest, BandwidthsUseTheFactorsOfNcclTests) {
  using testing::DoubleEq;
  using testing::FieldsAre;
  EXPECT_THAT(compute_one_bandwidth({}), FieldsAre("sendrecv", DoubleEq(6e9), DoubleEq(6e9)));
  EXPECT_THAT(compute_one_bandwidth({"traffic.0.rounds=6"}),
              FieldsAre("all_reduce", DoubleEq(4e9), DoubleEq(6e9)));
  EXPECT_THAT(compute_one_bandwidth({"traffic.0.rounds=3"}),
              FieldsAre("all_gather", DoubleEq(8e9), DoubleEq(6e9)));
  EXPECT_THAT(compute_one_bandwidth({"traffic.0.pattern=all-to-all"}),
              FieldsAre("alltoall", DoubleEq(8e9), DoubleEq(6e9)));
}

TEST(LinkGroupsTest, AFailedSwitchOrPlaneDoesNotHideAGrayLink) {
  const Topology topology({.host_count = 8, .nics_per_leaf = 8, .spine_count = 8});
  metrics::HashedTable<metrics::LinkId, metrics::LinkTotals> links;
  for (std::uint32_t index = 0; index < 8; ++index) {
    links[metrics::make_fabric_link(0, index, 4)].lost_packets = 20;
    links[metrics::make_fabric_link(1, 6, index)].lost_packets = 10;
    links[metrics::make_nic_link(1, 48 + index)].lost_packets = 5;
  }
  for (NicId nic = 0; nic < 64; ++nic) {
    links[metrics::make_nic_link(2, nic)].lost_packets = 10;
  }
  for (std::uint32_t plane = 3; plane < 8; ++plane) {
    links[metrics::make_nic_link(plane, 9)].lost_packets = 1;
  }
  links[metrics::make_fabric_link(3, 5, 1)].lost_packets = 3;
  links[metrics::make_fabric_link(0, 2, 4)].lost_packets = 1000;
  links[metrics::make_fabric_link(4, 5, 1)].retirement_count = 1;

  std::vector<std::pair<std::string, std::uint64_t>> losses;
  for (const LinkGroup& group : group_links(topology, links)) {
    losses.emplace_back(group.name, group.totals.lost_packets);
  }

  using testing::Pair;
  EXPECT_THAT(losses, testing::ElementsAre(Pair("link (plane 0, leaf 2, spine 4)", 1000),
                                           Pair("64 links of plane 2", 640),
                                           Pair("7 links of spine switch (plane 0, spine 4)", 140),
                                           Pair("16 links of leaf switch (plane 1, leaf 6)", 120),
                                           Pair("5 links of NIC 9", 5),
                                           Pair("link (plane 3, leaf 5, spine 1)", 3)));
}

TEST(LinkGroupsTest, LinksThatFailedAtDifferentTimesStayApart) {
  const Topology topology({.host_count = 8, .nics_per_leaf = 8, .spine_count = 8});
  metrics::HashedTable<metrics::LinkId, metrics::LinkTotals> links;
  for (std::uint32_t leaf = 0; leaf < 8; ++leaf) {
    links[metrics::make_fabric_link(0, leaf, 4)] = {.lost_packets = 20,
                                                    .first_loss_time = leaf * 300ms};
  }
  EXPECT_EQ(group_links(topology, links).size(), 8);
}

}  // namespace
}  // namespace spray::report
