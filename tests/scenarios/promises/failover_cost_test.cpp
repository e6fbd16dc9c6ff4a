#include <gtest/gtest.h>

#include "fuzz/record_checker.hpp"
#include "scenario/parser.hpp"

// What a failure costs beyond the capacity that it takes.
namespace spray::promises {
namespace {

using namespace std::chrono_literals;

// Of 1 MiB on one port of 100 Gbit/s.
constexpr Picoseconds kMebibyteTime = 85'197ns;

struct Cost {
  Picoseconds completion_time;
  std::uint64_t lost_count;          // To the fault.
  std::uint64_t other_repeat_count;  // Retransmissions that the fault's losses do not explain.
};

Cost measure_cost(std::string_view text, const std::vector<std::string>& overrides = {}) {
  const fuzz::RunRecord record = fuzz::record_run(parse_scenario(text, overrides));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &fuzz::WriteRow::is_ok));
  const std::uint64_t lost_count = record.totals.faults.get_value(0).lost_packets;
  return {std::ranges::max(record.writes, {}, &fuzz::WriteRow::completion_time).completion_time,
          lost_count, record.totals.counters.retransmitted_packets - lost_count};
}

constexpr std::string_view kRingWithDeadSpine = R"(
  fabric = { hosts = 3, nics_per_host = 4, nics_per_leaf = 4 }
  traffic = [{ pattern = "ring", size = "32MiB" }]
  fault = [{ target = "spine", kind = "down", plane = 1, spine = 1 }]
)";

TEST(FailoverCostTest, DetoursOverflowNoQueueAtFullLoad) {
  const Cost cost = measure_cost(kRingWithDeadSpine);
  EXPECT_EQ(cost.other_repeat_count, 0);
  EXPECT_LE(cost.completion_time, 32 * kMebibyteTime / 7.75 * 1.06);
}

// Idle slots would cost an eighth of the rate.
TEST(FailoverCostTest, DetoursUseSpareSpines) {
  EXPECT_LE(measure_cost(kRingWithDeadSpine,
                         {"fabric.planes=2", "fabric.nics_per_leaf=2", "fabric.spines=4"})
                .completion_time,
            16 * kMebibyteTime * 1.03);
}

// The eight surviving spines have exactly the leaf's capacity.
TEST(FailoverCostTest, DetoursOfLatinSquareSpreadOverSpines) {
  const Cost cost = measure_cost(R"(
    fabric = { hosts = 8, planes = 4, nics_per_leaf = 8, spines = 9, port_buffer = "64KiB" }
    traffic = [{ pattern = "all-to-all", size = "2MiB" }]
    fault = [{ target = "spine", kind = "down", plane = 1, spine = 5 }])");
  EXPECT_LE(cost.other_repeat_count, cost.lost_count / 10);
  EXPECT_LE(cost.completion_time, 14 * kMebibyteTime / 4 * 1.08);
}

// A NIC repeats each of these packets before its loss deadline. An eighth of 6,400 would be lost.
TEST(FailoverCostTest, OnePacketWritesLeaveDeadPlane) {
  const Cost cost = measure_cost(R"(
    fabric = { hosts = 4, nics_per_leaf = 8 }
    traffic = [{ pattern = "ring", size = "4KiB", rounds = 200 }]
    fault = [{ target = "plane", kind = "down", plane = 1, silent = true }])");
  EXPECT_LE(cost.lost_count, 32 * 5);
}

// The receivers report the losses as an overload, so no route is blamed at first.
TEST(FailoverCostTest, RetransmissionAvoidsTheSpineThatLostThePacket) {
  const Cost cost = measure_cost(R"(
    fabric = { hosts = 6, nics_per_host = 4, planes = 1, nics_per_leaf = 2, link_rate = "50Gbps", trimming = false }
    traffic = [{ pattern = "ring", size = 187500 }]
    fault = [{ target = "spine", kind = "down", plane = 0, spine = 0, at = "3us" }])");
  constexpr Picoseconds kIdealTime = 66us;
  EXPECT_LE(cost.completion_time, 2 * kIdealTime);
}

// The fault adds 80 us to the round trip of one plane in two.
constexpr std::string_view kRingWithDelayedPlane = R"(
  fabric = { hosts = 4, planes = 2, nics_per_leaf = 8, port_buffer = "64KiB" }
  traffic = [{ pattern = "ring", size = "32MiB" }]
  fault = [{ target = "plane", kind = "delay", plane = 1, extra_delay = "10us" }]
)";

// The plane is unused for one such round trip at the start, and for one at the end.
TEST(FailoverCostTest, LongWritesUseDelayedPlane) {
  EXPECT_LE(measure_cost(kRingWithDelayedPlane).completion_time,
            (16 * kMebibyteTime + 100us) * 1.08);
}

// Each write waits for the previous one, so the delayed plane would cost 80 us a write.
TEST(FailoverCostTest, OverlappingWritesLeaveDelayedPlane) {
  const std::vector<std::string> overrides = {"traffic.0.size=[200000, 262144]",
                                              "traffic.0.writes=64", "traffic.0.overlap=true"};
  EXPECT_LE(measure_cost(kRingWithDelayedPlane, overrides).completion_time,
            64 * (kMebibyteTime / 4 + 10us) * 1.05);
}

// The first packets on the delayed plane are acknowledged after 170 us, when it is already retired.
TEST(FailoverCostTest, RetiredPlaneDoesNotStretchLossDeadline) {
  const Cost cost = measure_cost(R"(
    fabric = { hosts = 16, nics_per_leaf = 16, link_rate = "200Gbps", port_buffer = "64KiB", trimming = false }
    traffic = [{ pattern = "incast", senders = 50, receiver = 94, size = "1536KiB" }]
    fault = [{ target = "leaf", kind = "delay", plane = 4, leaf = 0, extra_delay = "40us", at = "2us" }])");
  EXPECT_LE(cost.completion_time, 75 * kMebibyteTime / 16 * 1.15);
}

}  // namespace
}  // namespace spray::promises
