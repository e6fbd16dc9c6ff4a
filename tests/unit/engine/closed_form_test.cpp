#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "fuzz/scenario_generator.hpp"
#include "scenario/parser.hpp"
#include "support/deadline.hpp"
#include "unit/engine/single_write.hpp"

namespace spray::engine {
namespace {

using namespace std::chrono_literals;
using fabric::Hop;
using fabric::HopEvent;
using fabric::HopOutcome;

TEST(ClosedFormTest, OnePacketCrossesFourLinksAndThreeSwitches) {
  const WriteRecord write = run_single_write(
      make_single_write(5, 1000, {"fabric.link_delay=777ns", "fabric.switch_latency=123ns"}));
  const Picoseconds propagation = 4 * 777ns + 3 * 123ns;
  EXPECT_EQ(write.placement_time, propagation + 4 * (1000 + 64) * kByteTime);
  EXPECT_EQ(write.completion_time, write.placement_time + propagation + 4 * 64 * kByteTime);
}

TEST(ClosedFormTest, OnePacketInsideLeafCrossesTwoLinksAndOneSwitch) {
  const WriteRecord write =
      run_single_write(make_single_write(1, 4096, {"fabric.switch_latency=50ns"}));
  EXPECT_EQ(write.placement_time, 2us + 50ns + 2 * (4096 + 64) * kByteTime);
  EXPECT_EQ(write.completion_time, write.placement_time + 2us + 50ns + 2 * 64 * kByteTime);
}

TEST(ClosedFormTest, UplinksHaveTheirOwnRate) {
  const WriteRecord write =
      run_single_write(make_single_write(5, 1000, {"fabric.uplink_rate=25Gbps"}));
  EXPECT_EQ(write.placement_time, 4us + (2 + 2 * 4) * (1000 + 64) * kByteTime);
  EXPECT_EQ(write.completion_time, write.placement_time + 4us + (2 + 2 * 4) * 64 * kByteTime);
}

TEST(ClosedFormTest, OnePacketBetweenPodsCrossesSixLinksAndFiveSwitches) {
  for (const Picoseconds delay : {Picoseconds{10ns}, Picoseconds{1us}, Picoseconds{250us}}) {
    const WriteRecord write = run_single_write(
        make_single_write(5, 1000,
                          {"fabric.pods=2", "fabric.cores=3", "fabric.switch_latency=50ns",
                           "fabric.uplink_rate=50Gbps", "fabric.core_link_rate=25Gbps",
                           "fabric.core_link_delay=" + std::to_string(delay / 1ns) + "ns"}));
    const Picoseconds propagation = 4us + 2 * delay + 5 * 50ns;
    const Picoseconds byte_time = 2 * (1 + 2 + 4) * kByteTime;
    EXPECT_EQ(write.placement_time, propagation + (1000 + 64) * byte_time);
    EXPECT_EQ(write.completion_time, write.placement_time + propagation + 64 * byte_time);
  }
}

TEST(ClosedFormTest, DelayAndDegradeFaultsAddTheirTimes) {
  const WriteRecord write = run_single_write(make_single_write(5, 1000, {}, R"(fault = [
    { target = "nic", nic = 0, kind = "degrade", rate = "25Gbps", direction = "up" },
    { target = "nic", nic = 5, kind = "delay", extra_delay = "3us", direction = "down" },
    { target = "nic", nic = 5, kind = "delay", extra_delay = "2us" }])"));
  EXPECT_EQ(write.placement_time, 4us + 5us + (4 + 3) * (1000 + 64) * kByteTime);
  EXPECT_EQ(write.completion_time, write.placement_time + 4us + 2us + 4 * 64 * kByteTime);
}

TEST(ClosedFormTest, LongWriteRunsAtLineRate) {
  const WriteRecord write = run_single_write(make_single_write(5, 64 << 20));
  const int packets_per_plane = (64 << 20) / 4096 / 8;
  const Picoseconds line_rate_time = 4us + (packets_per_plane + 3) * (4096 + 64) * kByteTime;
  EXPECT_GE(write.placement_time, line_rate_time);
  EXPECT_LE(write.placement_time, line_rate_time * 1002 / 1000);
}

TEST(ClosedFormTest, PacketsAreConservedAndQueuesStayWithinTheirLimits) {
  for (std::uint64_t seed = 5'000'000; seed < 5'000'100; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario = fuzz::generate_scenario(seed);
    scenario.job.step_period = 10s;
    // One more period drains the scan that the NICs send for a further step.
    const RunSummary summary = run_model(Model(scenario), 1, (scenario.job.step_count + 1) * 10s);
    const metrics::PortTotals ports = summary.sum_ports();
    EXPECT_TRUE(summary.is_fabric_empty());
    EXPECT_EQ(summary.packets.dropped,
              ports.dropped_data_packets + ports.dropped_headers + ports.dropped_control_packets);
    EXPECT_LE(ports.peak_queue_size, scenario.fabric.port_buffer_size);
  }
}

constexpr const char* kIncast = R"(
    fabric = { hosts = 200, nics_per_host = 1, planes = 1, nics_per_leaf = 200, spines = 1 }
    traffic = [{ pattern = "incast", size = "128KiB", senders = 199 }])";

TEST(ClosedFormTest, IncastFillsQueueToItsLimitAndTrimsAtLastHop) {
  const Scenario scenario = parse_scenario(kIncast);
  const RunSummary summary = run_staged(scenario);
  EXPECT_EQ(summary.sum_ports().peak_queue_size, 128 * 1024 / 4160 * 4160);
  EXPECT_GT(summary.sum_ports().trimmed_packets, 0);
  // With half of the link at least, a full data queue drains in twice its serialization time.
  const Picoseconds max_wait = 2 * (128 * 1024 + 4160) * kByteTime;
  std::size_t marked_count = 0;
  for (const HopEvent& event : trace_packets(scenario, 7, 0)) {
    if (event.outcome == HopOutcome::kTrimmed) {
      EXPECT_NE(event.member.marks & transport::PacketMarks::kTrimmedAtLastHop, 0);
    } else if (event.end_time - event.start_time == 4160 * kByteTime) {
      EXPECT_LE(event.start_time - event.enqueue_time, max_wait);
      marked_count += event.member.marks & transport::PacketMarks::kEcn;
    } else if (!transport::is_data_class(event.header) && event.link.hop == Hop::kLeafToNic) {
      EXPECT_LE(event.start_time - event.enqueue_time, (4160 + 199 * 64) * kByteTime);
    }
  }
  EXPECT_GT(marked_count, 0);
}

TEST(ClosedFormTest, SimultaneousArrivalsFavourNoNic) {
  // 199 packets arrive at one instant, and 31 fit. Count how often each sender's is among them.
  const auto count_admissions = [](NicId sender) {
    int count = 0;
    for (int seed = 1; seed <= 100; ++seed) {
      const std::vector<HopEvent> events = trace_packets(
          parse_scenario(kIncast, {"traffic.0.size=4096", "seed=" + std::to_string(seed)}), sender,
          0);
      count += events.at(1).outcome == HopOutcome::kSent ? 1 : 0;
    }
    return count;
  };
  // The count is binomial, with mean 15.6 and standard deviation 3.6.
  EXPECT_NEAR(count_admissions(1), 15.6, 12);
  EXPECT_NEAR(count_admissions(199), 15.6, 12);
}

TEST(ClosedFormTest, SwitchComesBackWithEmptyQueues) {
  const Scenario scenario = parse_scenario(std::string(kIncast) + R"(
    fault = [{ target = "leaf", kind = "down", at = "2us", duration = "1ns", silent = true }])",
                                           {"traffic.0.size=4096", "traffic.0.senders=20"});
  // The 20 packets arrive at 1.333 us; the third starts at 1.998 us and the rest are still queued.
  EXPECT_EQ(run_staged(scenario).totals.faults.get_value(0).lost_packets, 17);
}

TEST(ClosedFormTest, IdleTimeAndIdleFlappingCostNoRounds) {
  const std::string flap =
      R"(fault = [{ target = "plane", kind = "flap", period = "10us", down_time = "1us", at = "1ms" }])";
  const RunSummary summary = run_staged(make_single_write(5, 1000, {"job.steps=10"}, flap));
  EXPECT_EQ(summary.sum_writes().get_ok_count(), 10);
  EXPECT_LT(summary.round_count, 10 * 50);
}

TEST(ClosedFormTest, AnEndlessPauseFailsTheHostsWrites) {
  const RunSummary summary = run_staged(
      make_single_write(5, 1000, {"job.steps=2"},
                        R"(fault = [{ target = "host", host = 0, kind = "pause", at = "1us" }])"));
  EXPECT_EQ(summary.sum_writes().get_write_count(), 2);
  EXPECT_EQ(summary.sum_writes().get_ok_count(), 0);
}

TEST(ClosedFormTest, StuckRunNamesItsOpenWrites) {
  Scenario scenario = make_single_write(
      5, 1000, {}, R"(fault = [{ target = "host", host = 0, kind = "pause", at = "1us" }])");
  scenario.faults.at(0).kind = FaultKind::kPause;  // No file can give an endless one.
  EXPECT_THAT(
      [&] { run_staged(scenario); },
      testing::ThrowsMessage<RunError>(testing::ContainsRegex("step 0 cannot progress.*5")));
}

TEST(ClosedFormTest, ARunEndsBeforeItsClockOverflows) {
  const test::Deadline deadline;
  for (const std::chrono::days period : {std::chrono::days{1}, std::chrono::days{15}}) {
    Scenario scenario = make_single_write(
        5, 1000, {"job.steps=110"}, R"(fault = [{ target = "host", host = 0, kind = "crash" }])");
    scenario.job.step_period = period;  // In a file, only steps that overrun can take this long.
    EXPECT_THAT([&] { run_staged(scenario); },
                testing::ThrowsMessage<RunError>(testing::HasSubstr("range of 105 days")));
  }
}

TEST(ClosedFormTest, InterruptKeepsFinishedSteps) {
  const Model model(make_single_write(5, 1000, {"job.steps=5"}));
  std::atomic<bool> is_interrupted{false};
  std::map<std::uint32_t, std::uint32_t> leaf_counts;
  const auto handle_result = [&](const metrics::ResultChunk& chunk) {
    leaf_counts[chunk.step] += chunk.leaf_count;
    is_interrupted = chunk.step == 1;
  };
  EXPECT_EQ(run_simulation(model, {.handle_result = handle_result,
                                   .handle_progress = {},
                                   .interrupt_flag = &is_interrupted}),
            RunOutcome::kInterrupted);
  EXPECT_THAT(leaf_counts, testing::ElementsAre(testing::Pair(0, 2), testing::Pair(1, 2)));
}

}  // namespace
}  // namespace spray::engine
