#include <gmock/gmock.h>

#include "scenario/parser.hpp"
#include "sim/workload/traffic_plan.hpp"

namespace spray::workload {
namespace {

using testing::ElementsAre;

// The outgoing writes of each of 8 NICs, one to a host.
std::vector<std::vector<PlannedWrite>> plan_block(const std::string& keys) {
  const Scenario scenario =
      parse_scenario("fabric = { hosts = 8, nics_per_host = 1 }\ntraffic = [{" + keys + "}]");
  const Topology topology(scenario.fabric);
  const TrafficPlan plan(scenario, topology);
  std::vector<std::vector<PlannedWrite>> writes(8);
  for (const NicId nic : plan.get_members(0)) {
    plan.list_writes(0, plan.get_segment(nic, 0), EdgeDirection::kOutgoing, writes[nic]);
  }
  return writes;
}

TEST(CollectiveTest, EachChunkVisitsEveryOtherHostOfItsGroup) {
  for (const auto& [pattern, pass_count] :
       {std::pair("all-reduce", 2U), std::pair("all-gather", 1U),
        std::pair("reduce-scatter", 1U)}) {
    const auto writes =
        plan_block(std::string("size = 1003, group_size = 5, pattern = '") + pattern + "'");
    std::array<std::uint64_t, 2> group_sizes{};
    for (NicId nic = 0; nic < 8; ++nic) {
      ASSERT_EQ(writes[nic].size(), pass_count * (nic < 5 ? 4 : 2));
      for (const PlannedWrite& write : writes[nic]) {
        group_sizes.at(nic / 5) += write.size;
        if (write.round + 1 < writes[nic].size()) {
          EXPECT_EQ(writes[write.destination][write.round + 1].size, write.size);
        }
      }
    }
    EXPECT_THAT(group_sizes, ElementsAre(pass_count * 4 * 1003, pass_count * 2 * 1003));
  }
}

// -1 for a NIC without writes.
std::vector<int> list_ring_successors(const std::string& keys) {
  std::vector<int> successors;
  for (const std::vector<PlannedWrite>& writes :
       plan_block("pattern = 'ring', size = 1, " + keys)) {
    successors.push_back(writes.empty() ? -1 : static_cast<int>(writes[0].destination));
  }
  return successors;
}

TEST(CollectiveTest, HostListsStridesAndReversalShapeTheRings) {
  EXPECT_THAT(list_ring_successors("hosts = '1-2,5,7'"), ElementsAre(-1, 2, 5, -1, -1, 7, -1, 1));
  EXPECT_THAT(list_ring_successors("group_size = 2, placement = 'strided', stride = 2"),
              ElementsAre(2, 3, 0, 1, 6, 7, 4, 5));
  EXPECT_THAT(list_ring_successors("group_size = 4, placement = 'strided', reverse = true"),
              ElementsAre(6, 7, 0, 1, 2, 3, 4, 5));
  EXPECT_THAT(list_ring_successors("group_size = 4, wrap = false"),
              ElementsAre(1, 2, 3, -1, 5, 6, 7, -1));
}

}  // namespace
}  // namespace spray::workload
