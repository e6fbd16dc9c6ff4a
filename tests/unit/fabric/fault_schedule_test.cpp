#include "sim/fabric/fault_schedule.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "sim/fabric/network.hpp"

namespace spray::fabric {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Link kUplink{.hop = Hop::kLeafToSpine, .plane = 1, .leaf = 2, .peer = 3};
constexpr Link kSpinePort{.hop = Hop::kSpineToLeaf, .plane = 1, .leaf = 2, .peer = 3};
constexpr Link kNicLink{.hop = Hop::kNicToLeaf, .plane = 1, .leaf = 2, .peer = 9};

const Topology& get_topology() {
  static const Topology topology({.host_count = 2, .nics_per_leaf = 4, .spine_count = 4});
  return topology;
}

Fault make_link_fault(Fault fault) {
  fault.plane = kUplink.plane;
  fault.leaf = kUplink.leaf;
  fault.spine = kUplink.peer;
  return fault;
}

TEST(FaultScheduleTest, TargetsContainTheirLinks) {
  const std::vector<Fault> faults = {
      make_link_fault({.direction = FaultDirection::kUp}),
      {.target = FaultTarget::kSpine, .plane = 1, .spine = 3},
      {.target = FaultTarget::kLeaf, .plane = 1, .leaf = 2},
      {.target = FaultTarget::kPlane, .plane = 0},
      {.target = FaultTarget::kNic, .nic = 9},
      {.target = FaultTarget::kNicLink, .direction = FaultDirection::kDown, .plane = 1, .nic = 9},
      {.target = FaultTarget::kHost, .kind = FaultKind::kCrash, .host = 1}};
  const FaultSchedule schedule(get_topology(), faults, 1);
  EXPECT_THAT(schedule.find_link_faults(kUplink), ElementsAre(0, 1, 2));
  EXPECT_THAT(schedule.find_link_faults(kSpinePort), ElementsAre(1, 2));
  EXPECT_THAT(schedule.find_link_faults(kNicLink), ElementsAre(2, 4));
  EXPECT_THAT(schedule.find_signalled_faults(kNicLink), ElementsAre(2, 4, 5));
  EXPECT_THAT(schedule.find_link_faults({Hop::kLeafToSpine, 2, 2, 3}), IsEmpty());
}

TEST(FaultScheduleTest, FlapStartsDownAndIsSignalledLate) {
  const std::array faults = {make_link_fault(
      {.kind = FaultKind::kFlap, .start = 100us, .end = 1h, .period = 50us, .down_time = 20us})};
  const FaultSchedule schedule(get_topology(), faults, 1);
  const FaultList list = {0};
  const Picoseconds cycle_start = 100us + 1'000'000 * 50us;
  const auto is_lost = [&](Picoseconds time) {
    return schedule.compute_transmission(list, kUplink, time, 1000).loss_fault != kNoFault;
  };
  EXPECT_FALSE(is_lost(100us - Picoseconds{1}));
  EXPECT_TRUE(is_lost(cycle_start));
  EXPECT_FALSE(is_lost(cycle_start + 20us));
  EXPECT_EQ(schedule.get_next_change(list, cycle_start), cycle_start + 20us);
  EXPECT_EQ(schedule.get_next_change(list, 1h), kNever);
  EXPECT_FALSE(schedule.is_signalled_down(list, cycle_start + 9us));
  EXPECT_TRUE(schedule.is_signalled_down(list, cycle_start + 29us));
  EXPECT_EQ(schedule.get_next_signal_change(list, cycle_start + 10us), cycle_start + 30us);
}

TEST(FaultScheduleTest, FaultsOnOneLinkCombine) {
  const std::array faults = {
      make_link_fault({.kind = FaultKind::kDrop, .probability = 0.5}),
      make_link_fault({.kind = FaultKind::kDrop, .probability = 0.2}),
      make_link_fault({.kind = FaultKind::kDegrade, .bits_per_second = 25'000'000'000}),
      make_link_fault({.kind = FaultKind::kDegrade, .bits_per_second = 50'000'000'000})};
  const FaultSchedule schedule(get_topology(), faults, 1);
  const FaultList list = schedule.find_link_faults(kUplink);
  int delivered_count = 0;
  for (int packet = 0; packet < 100'000; ++packet) {
    const Transmission transmission =
        schedule.compute_transmission(list, kUplink, packet * 320ns, 1000);
    EXPECT_EQ(transmission.duration, 320ns);
    delivered_count += transmission.loss_fault == kNoFault ? 1 : 0;
  }
  EXPECT_NEAR(delivered_count, 40'000, 800);  // Five standard deviations.
}

TEST(NetworkTest, EntropyLeavesOutOnlyUplinksThatAreSignalledDown) {
  Scenario scenario;
  scenario.fabric = get_topology().get_config();
  scenario.faults = {make_link_fault({}),
                     {.target = FaultTarget::kSpine, .is_silent = true, .plane = 1, .spine = 0}};
  const Network network(scenario, get_topology(), {});
  const FaultList faults = {0, 1};
  std::array<int, 4> flow_counts{};
  for (std::uint64_t flow = 0; flow < 30'000; ++flow) {
    const std::uint32_t before = network.select_uplink(mix_bits(flow), 2, 0, 1, faults, 9us);
    const std::uint32_t after = network.select_uplink(mix_bits(flow), 2, 0, 1, faults, 10us);
    EXPECT_EQ(after == before, before != 3);
    ++flow_counts.at(after);
  }
  for (std::uint32_t spine = 0; spine < 3; ++spine) {
    EXPECT_NEAR(flow_counts.at(spine), 10'000, 400);
  }
}

TEST(NetworkTest, MarkingProbabilityRisesLinearly) {
  const FabricConfig config{.port_buffer_size = 100'000};
  const EcnMarker marker(config, 4160, 1);
  const std::uint64_t multiplier = marker.get_multiplier(Hop::kLeafToSpine, 0);
  const auto count_marks = [&](std::uint32_t queue_size) {
    int count = 0;
    for (int packet = 0; packet < 10'000; ++packet) {
      const OrderKey key =
          make_order_key(packet * Picoseconds{332'800}, mix_bits(packet) & kSaltMask);
      count += queue_size > marker.draw_threshold(multiplier, key) ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(count_marks(20'000), 0);
  EXPECT_NEAR(count_marks(35'000), 2'500, 250);
  EXPECT_NEAR(count_marks(65'000), 7'500, 250);
  EXPECT_EQ(count_marks(80'000), 10'000);
}

}  // namespace
}  // namespace spray::fabric
