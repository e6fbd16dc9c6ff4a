#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "unit/engine/single_write.hpp"

namespace spray::engine {
namespace {

using namespace std::chrono_literals;
using fabric::HopEvent;

constexpr Picoseconds kFullPacketTime = (4096 + 64) * kByteTime;

// Expects many `values`, which cover [`min`, `max`] to within a tenth at each end.
void expect_spread(const std::set<Picoseconds>& values, Picoseconds min, Picoseconds max) {
  ASSERT_GE(values.size(), 40);
  const Picoseconds margin = (max - min) / 10;
  EXPECT_THAT(*values.begin(), testing::AllOf(testing::Ge(min), testing::Le(min + margin)));
  EXPECT_THAT(*values.rbegin(), testing::AllOf(testing::Ge(max - margin), testing::Le(max)));
}

TEST(HardwareTest, EachCableHasOneDelayInBothDirections) {
  std::set<Picoseconds> nic_link_delays;
  std::set<Picoseconds> fabric_link_delays;
  for (int seed = 1; seed <= 8; ++seed) {
    const Scenario scenario = make_single_write(
        5, 1 << 20,
        {"hardware.nic_link_delay_spread=200ns", "hardware.fabric_link_delay_spread=2us",
         "seed=" + std::to_string(seed)});
    std::map<std::tuple<bool, std::uint32_t, std::uint32_t, std::uint32_t>, Picoseconds> cables;
    for (const HopEvent& event : trace_packets(scenario, 0, 5)) {
      const auto [hop, plane, leaf, peer, pod, core] = event.link;
      const Picoseconds delay = event.arrival_time - event.end_time;
      ASSERT_EQ(cables.try_emplace({is_nic_hop(hop), plane, leaf, peer}, delay).first->second,
                delay);
      (is_nic_hop(hop) ? nic_link_delays : fabric_link_delays).insert(delay);
    }
  }
  expect_spread(nic_link_delays, 1us, 1200ns);
  expect_spread(fabric_link_delays, 1us, 3us);
}

TEST(HardwareTest, DataIsFetchedAndReceivedAndAnAckIsOnlyReceived) {
  const WriteRecord expected = run_single_write(make_single_write(5, 1000));
  const WriteRecord write =
      run_single_write(make_single_write(5, 1000, {"hardware.nic_latency=700ns"}));
  EXPECT_EQ(write.placement_time, expected.placement_time + 2 * 700ns);
  EXPECT_EQ(write.completion_time, expected.completion_time + 3 * 700ns);
}

TEST(HardwareTest, NicLatencyIsDrawnOverItsRange) {
  std::set<Picoseconds> fetch_latencies;
  std::set<Picoseconds> receive_latencies;
  for (int seed = 1; seed <= 100; ++seed) {
    // Without `tail_parity`, no probe precedes the data packet in the trace.
    const Scenario scenario =
        make_single_write(5, 1000,
                          {"hardware.nic_latency=[600ns,1.4us]", "transport.tail_parity=false",
                           "seed=" + std::to_string(seed)});
    const std::vector<HopEvent> hops = trace_packets(scenario, 0, 5);
    fetch_latencies.insert(hops.at(0).start_time);
    receive_latencies.insert(run_single_write(scenario).placement_time - hops.at(3).arrival_time);
  }
  expect_spread(fetch_latencies, 600ns, 1400ns);
  expect_spread(receive_latencies, 600ns, 1400ns);
}

TEST(HardwareTest, NicLatencyLowersNoRate) {
  const WriteRecord write =
      run_single_write(make_single_write(5, 64 << 20, {"hardware.nic_latency=[0ns,1us]"}));
  const Picoseconds line_rate_time = 4us + ((64 << 20) / 4096 / 8 + 3) * kFullPacketTime;
  EXPECT_LE(write.placement_time, line_rate_time * 1002 / 1000 + 2 * 1us);
}

TEST(HardwareTest, NicLatencyLowersNoRateOfADegradedPort) {
  const auto measure_placement_time = [](const std::string& latency) {
    return run_single_write(
               make_single_write(
                   5, 16 << 20, {"hardware.nic_latency=" + latency},
                   R"(fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "50Gbps" }])"))
        .placement_time;
  };
  EXPECT_LE(measure_placement_time("[1us,2us]"), measure_placement_time("0us") * 101 / 100 + 4us);
}

TEST(HardwareTest, ResultsAreInSimulatedTimeWhateverTheClocks) {
  const WriteRecord expected = run_single_write(make_single_write(5, 1000));
  const WriteRecord write =
      run_single_write(make_single_write(5, 1000, {"hardware.clock_offset=3600s"}));
  EXPECT_EQ(write.placement_time, expected.placement_time);
  EXPECT_EQ(write.completion_time, expected.completion_time);
}

TEST(HardwareTest, TimeoutsRunOnTheOffsetClock) {
  const Scenario scenario =
      make_single_write(5, 1000, {"hardware.clock_offset=3600s", "transport.timeout=1ms"},
                        R"(fault = [{ target = "nic", nic = 5, kind = "down", silent = true }])");
  const std::vector<HopEvent> hops = trace_packets(scenario, 0, 5);
  EXPECT_THAT(hops.back().start_time, testing::AllOf(testing::Gt(100us), testing::Lt(1100us)));
}

}  // namespace
}  // namespace spray::engine
