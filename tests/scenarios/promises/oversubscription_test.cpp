#include <fmt/format.h>

#include "scenarios/promises/fabric_variants.hpp"

namespace spray::promises {
namespace {

using namespace std::chrono_literals;

// Of kAllToAll's data on a leaf's uplinks.
constexpr Picoseconds kUplinkTime = 895us;

constexpr std::string_view kAllToAll = R"(
  fabric = { hosts = 8, planes = 2, nics_per_leaf = 8, spines = 4, link_rate = "50Gbps", port_buffer = "256KiB" }
  traffic = [{ pattern = "all-to-all", size = "768KiB" }]
)";

fuzz::RunRecord run_all_to_all(std::string_view fault,
                               const std::vector<std::string>& overrides = {}) {
  fuzz::RunRecord record =
      fuzz::record_run(parse_scenario(fmt::format("{}fault = [{}]", kAllToAll, fault), overrides));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &fuzz::WriteRow::is_ok));
  return record;
}

Picoseconds find_last_completion(const fuzz::RunRecord& record) {
  return std::ranges::max(record.writes, {}, &fuzz::WriteRow::completion_time).completion_time;
}

TEST(OversubscriptionTest, AllToAllRecoversFromEachFailureWithin200Microseconds) {
  for (const std::string_view target : {"leaf", "plane", "spine", "fabric-link", "nic-link"}) {
    const fuzz::RunRecord record =
        run_all_to_all(fmt::format(R"({{ target = "{}", kind = "down", at = "100us" }})", target));
    const Picoseconds recovery_time = record.totals.faults.get_value(0).recovery.duration;
    EXPECT_GE(recovery_time, 0us) << target;
    EXPECT_LE(recovery_time, 200us) << target;
  }
}

// With equal turns for all peers, the retransmissions to that leaf would keep its queues full.
TEST(OversubscriptionTest, DeadLeafCausesNoStandingOverflow) {
  const transport::Counters counters =
      run_all_to_all(R"({ target = "leaf", kind = "down", at = "100us" })").totals.counters;
  EXPECT_LE(counters.retransmitted_packets, counters.data_packets / 100);
}

TEST(OversubscriptionTest, DeadLeafCausesNoStandingOverflowWithEntropyLabels) {
  const fuzz::RunRecord record = run_all_to_all(
      R"({ target = "leaf", kind = "down", at = "100us" })",
      {"transport.path_label=entropy", "fabric.link_rate=200Gbps", "traffic.0.size=3MiB"});
  EXPECT_LE(record.totals.counters.retransmitted_packets,
            record.totals.counters.data_packets / 100);
}

TEST(OversubscriptionTest, NeighborsYieldToANicWithADeadPort) {
  EXPECT_LE(find_last_completion(
                run_all_to_all(R"({ target = "nic-link", kind = "down", at = "100us" })")),
            kUplinkTime * 1.13);
}

// Half of each leaf's NICs send through its uplinks, at twice their equal share.
TEST(OversubscriptionTest, NicWithADeadPortKeepsARateAboveItsEqualShare) {
  const fuzz::RunRecord record = run_all_to_all(
      R"({ target = "nic-link", nic = 8, kind = "down", at = "100us" })",
      {"fabric.nics_per_leaf=16", "traffic.0.pattern=ring", "traffic.0.size=5376KiB"});
  EXPECT_LE(find_last_completion(record), kUplinkTime * 1.25);
}

// One host of each leaf takes part, so its NICs can send at their line rate.
TEST(OversubscriptionTest, AllToAllUsesTheSharesOfIdleNeighbors) {
  const fuzz::RunRecord record =
      run_all_to_all("", {"fabric.nics_per_leaf=32", "fabric.spines=8", "traffic.0.hosts=2-5",
                          "traffic.0.size=1344KiB"});
  EXPECT_LE(find_last_completion(record), kUplinkTime / 2 * 1.1);
}

TEST(OversubscriptionTest, ShortRingRoundsKeepTheirSharesOverThePauses) {
  const transport::Counters counters = fuzz::record_run(parse_scenario(R"(
    fabric = { hosts = 16, spines = 8 }
    hardware = { preset = "typical" }
    traffic = [{ pattern = "ring", size = "1MB", rounds = 12, placement = "random" }])"))
                                           .totals.counters;
  EXPECT_LE(counters.retransmitted_packets, counters.data_packets / 100);
}

TEST(OversubscriptionTest, RingRoundsWithoutTrimmingDoNotRepeatTheirLosses) {
  const transport::Counters counters = fuzz::record_run(parse_scenario(R"(
    seed = 5765
    fabric = { hosts = 8, planes = 4, nics_per_leaf = 8, spines = 4, link_rate = "200Gbps", port_buffer = "64KiB", trimming = false }
    traffic = [{ pattern = "ring", size = 937500, rounds = 32, placement = "random" }])"))
                                           .totals.counters;
  EXPECT_LE(counters.retransmitted_packets, counters.data_packets / 20);
}

}  // namespace
}  // namespace spray::promises
