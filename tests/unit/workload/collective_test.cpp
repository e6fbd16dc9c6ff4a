#include <gmock/gmock.h>

#include <map>

#include "base/error.hpp"
#include "scenario/parser.hpp"
#include "scenario/writer.hpp"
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

TEST(TransposeTest, EachWriteHasTheSizeOfTheOppositeOne) {
  const std::string text = R"(
    fabric = { hosts = 12, nics_per_host = 2 }
    [[traffic]]
    pattern = "all-to-all"
    transpose = "Dispatch"
    group_size = 7
    [[traffic]]
    name = "dispatch"
    pattern = "all-to-all"
    size = ["1KiB", "1MiB"]
    skew = 1.2
    writes = 2
    group_size = 7
    placement = "random")";
  const Scenario scenario = parse_scenario(text);
  const Topology topology(scenario.fabric);
  const TrafficPlan plan(scenario, topology);
  std::array<std::map<std::array<std::uint32_t, 4>, std::uint64_t>, 2> sizes;  // By block.
  for (const std::uint32_t step : {0, 1}) {
    for (NicId nic = 0; nic < 24; ++nic) {
      for (std::uint32_t index = 0; index < plan.get_incoming_count(nic); ++index) {
        const PlannedWrite write = plan.get_incoming_write(step, nic, index);
        const auto [first, second] =
            write.traffic_block == 0 ? std::pair(write.source, nic) : std::pair(nic, write.source);
        sizes.at(write.traffic_block)[{step, first, second, write.repetition}] = write.size;
        EXPECT_EQ(plan.get_outgoing_write(step, write.source, write.outgoing_index).size,
                  write.size);
      }
    }
  }

  EXPECT_EQ(sizes[0].size(), 2 * 2 * 2 * (7 * 6 + 5 * 4U));
  EXPECT_EQ(sizes[0], sizes[1]);
  EXPECT_EQ(parse_scenario(format_scenario(scenario)), scenario);
  for (const char* assignment : {"traffic.0.group_size=6", "traffic.0.every=2", "traffic.0.size=1",
                                 "traffic.0.transpose=combine", "traffic.1.transpose=dispatch"}) {
    EXPECT_THROW(parse_scenario(text, {assignment}), InputError) << assignment;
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
