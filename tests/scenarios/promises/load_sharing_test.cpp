#include <gtest/gtest.h>

#include "fuzz/record_checker.hpp"
#include "scenario/parser.hpp"
#include "scenario/quantity.hpp"

// Simulated completion times where capacity is unequal. Each bound is computed from the scenario.
namespace spray::promises {
namespace {

using namespace std::chrono_literals;

// Of 16 MiB on eight ports of 100 Gbit/s.
constexpr Picoseconds kLineTime = 170'394ns;

constexpr std::string_view kRing = R"(
  fabric = { hosts = 8 }
  traffic = [{ pattern = "ring", size = "16MiB" }]
)";

// The earliest and the latest completion.
std::pair<Picoseconds, Picoseconds> measure_completions(std::string_view text,
                                                        const std::vector<std::string>& overrides) {
  const fuzz::RunRecord record = fuzz::record_run(parse_scenario(text, overrides));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &fuzz::WriteRow::is_ok));
  const auto [first, last] =
      std::ranges::minmax(record.writes, {}, &fuzz::WriteRow::completion_time);
  return {first.completion_time, last.completion_time};
}

double measure_repeat_share(std::string_view text) {
  const transport::Counters counters = fuzz::record_run(parse_scenario(text)).totals.counters;
  return static_cast<double>(counters.retransmitted_packets) /
         static_cast<double>(counters.data_packets);
}

TEST(LoadSharingTest, NicsShareOversubscribedUplinksEqually) {
  const auto [first_time, last_time] =
      measure_completions(kRing, {"fabric.nics_per_leaf=8", "fabric.spines=2"});
  EXPECT_GE(first_time, 4 * kLineTime * 0.95);
  EXPECT_LE(last_time, 4 * kLineTime * 1.05);
}

// One host in four sends through the uplinks, which have a quarter of the leaf's capacity.
TEST(LoadSharingTest, FewNicsUseAllOfOversubscribedUplinks) {
  EXPECT_LE(measure_completions(kRing, {"fabric.spines=8"}).second, kLineTime * 1.15);
}

TEST(LoadSharingTest, NicsShareOversubscribedLinksByBacklog) {
  const std::string_view text = R"(
    seed = 2
    fabric = { hosts = 32, planes = 4, spines = 16 }
    traffic = [{ pattern = "all-to-all", size = ["500kB", "4MB"], group_size = 8, placement = "random" }])";
  // The ideal times, which the links into one leaf set.
  EXPECT_LE(measure_completions(text, {}).second, 517us * 1.08);
  EXPECT_LE(measure_completions(text, {"traffic.0.skew=0.3"}).second, 535us * 1.08);
}

// Each of the four flows leaves its leaf, and one of the four uplinks is slow.
TEST(LoadSharingTest, SlowUplinkCarriesItsShare) {
  const std::string_view text = R"(
    fabric = { hosts = 2, nics_per_host = 4, planes = 1, nics_per_leaf = 4, port_buffer = "256KiB" }
    traffic = [{ pattern = "ring", size = "8MiB" }]
    [[fault]]
    target = "fabric-link"
    leaf = 0
    spine = 0
    kind = "degrade"
    rate = "50Gbps")";
  EXPECT_LE(measure_completions(text, {}).second, (4 * kLineTime * 4 / 3.5 + 10us) * 1.07);
  EXPECT_LE(measure_completions(text, {"fault.0.rate=25Gbps"}).second,
            (4 * kLineTime * 4 / 3.25 + 10us) * 1.07);
}

// The round trip of 510 us holds three times the nominal sequence range. The first one has only the
// nominal window.
TEST(LoadSharingTest, LongPathRunsAtTheLineRateOnceItIsMeasured) {
  const std::string_view text = R"(
    fabric = { hosts = 2, nics_per_host = 1, nics_per_leaf = 1, spines = 4 }
    traffic = [{ pattern = "incast", senders = 1, size = "256MiB" }]
    fault = [{ target = "fabric-link", leaf = 1, count = 32, kind = "delay", extra_delay = "250us" }])";
  EXPECT_LE(measure_completions(text, {}).second, 16 * kLineTime * 1.02 + 2 * 510us);
  EXPECT_LE(measure_repeat_share(text), 0.003);
}

TEST(LoadSharingTest, IncastIntoABusyLeafDoesNotStarveItsLocalSenders) {
  const std::string_view text = R"(
    seed = 5
    fabric = { hosts = 72, planes = 2, nics_per_leaf = 16, spines = 4 }
    traffic = [{ pattern = "incast", senders = 512, size = "64KiB", start = "100us" },
               { pattern = "permutation", size = ["1MB", "16MB"] }])";
  // The ideal time, which the receiver's ports set.
  EXPECT_LE(measure_completions(text, {}).second, 1467us * 1.25);
}

// The writes between the two leaves have one plane and large backlogs, so they cannot use their
// fair shares.
TEST(LoadSharingTest, ReceiverWithoutQueuesDoesNotThrottleShortBacklogs) {
  const fuzz::RunRecord record = fuzz::record_run(parse_scenario(R"(
    fabric = { hosts = 8, planes = 2, link_rate = "400Gbps", link_delay = "1500ns" }
    traffic = [{ pattern = "all-to-all", size = 7142857 }]
    output = { bin = "10us", watch_nics = [35] }
    fault = [{ target = "leaf", leaf = 0, kind = "down", at = "110us", silent = true }])"));
  Picoseconds end_time = kNever;
  for (const fuzz::WriteRow& write : record.writes) {
    end_time = write.destination == 35 ? std::min(end_time, write.placement_time) : end_time;
  }
  ASSERT_GE(end_time, 500us);
  // Three senders have two planes and four have one. A plane carries 492 kB in a bin.
  constexpr double kCapacity = 492e3 * 10 / 7;
  for (std::string_view rows = record.throughput_rows; !rows.empty();) {
    const std::vector<std::string_view> fields = fuzz::pop_csv_row(rows);
    const std::chrono::nanoseconds time{parse_decimal(fields[0]).value()};
    if (time >= 310us && time + 10us <= end_time) {
      EXPECT_GE(parse_decimal(fields[2]).value(), 0.85 * kCapacity) << fields[0];
    }
  }
}

TEST(LoadSharingTest, DeadSpineCausesNoDataPause) {
  const std::string_view text = R"(
    fabric = { hosts = 8, planes = 2, nics_per_leaf = 16, control_buffer = 4096 }
    transport = { timeout = "1ms" }
    traffic = [{ pattern = "permutation", size = "16MiB" }]
    fault = [{ target = "spine", kind = "down", at = "60us", silent = true }])";
  for (const std::string label : {"source-route", "entropy"}) {
    EXPECT_LE(measure_completions(text, {"transport.path_label=" + label}).second,
              4 * kLineTime * 32 / 31 * 1.07);
  }
}

TEST(LoadSharingTest, FullQueuesCauseNoDataPause) {
  const std::string_view text = R"(
    seed = 50010
    fabric = { hosts = 8, planes = 4, nics_per_leaf = 8, link_rate = "200Gbps", link_delay = "1500ns", port_buffer = "64KiB", trimming = false, control_buffer = 4096 }
    transport = { timeout = "1ms", path_label = "entropy" }
    traffic = [{ pattern = "ring", size = "50MB" }]
    fault = [{ target = "fabric-link", kind = "down", at = "99us" }])";
  // 508 us of data, on 31 of 32 links. A pause would add over 90 us.
  EXPECT_LE(measure_completions(text, {}).second, 508us * 32 / 31 * 1.1);
}

TEST(LoadSharingTest, PeersOfAPausedHostDoNotWaitForIt) {
  const std::string_view text = R"(
    fabric = { hosts = 8, planes = 4, spines = 8, link_rate = "50Gbps", port_buffer = "64KiB", trimming = false }
    traffic = [{ pattern = "all-to-all", size = 446428 }]
    fault = [{ target = "host", kind = "pause", at = "60us", duration = "150us" }])";
  // The ideal time, and the whole pause.
  EXPECT_LE(measure_completions(text, {}).second, 298us + 150us);
}

TEST(LoadSharingTest, SlowPortCostsOnlyItsOwnCapacity) {
  const std::string text = std::string(kRing) + R"(
    fault = [{ target = "nic-link", kind = "degrade", rate = "25Gbps", silent = true }])";
  EXPECT_LE(measure_completions(text, {"traffic.0.size=64MiB"}).second,
            4 * kLineTime * 8 / 7.25 * 1.05);
}

TEST(LoadSharingTest, SlowLeafIsThrottledWithoutTrimming) {
  const std::string_view text = R"(
    fabric = { hosts = 8, planes = 4, trimming = false }
    traffic = [{ pattern = "all-to-all", size = "4MB" }]
    fault = [{ target = "leaf", kind = "degrade", rate = "25Gbps", silent = true }])";
  EXPECT_LT(measure_repeat_share(text), 0.03);
}

// The first packets overflow the receiver's queues, which drain in 42 us; the loss deadline is 141
// us.
TEST(LoadSharingTest, IncastWithoutTrimmingDoesNotIdleUntilTheLossDeadline) {
  const std::string_view text = R"(
    fabric = { hosts = 8, link_rate = "50Gbps", port_buffer = "256KiB", trimming = false }
    traffic = [{ pattern = "incast", size = "200kB", senders = 50 }])";
  // 203 us of data.
  EXPECT_LE(measure_completions(text, {}).second, 203us * 1.25);
}

// The surviving plane is the more congested one, but the failed leaf's NICs have no other.
TEST(LoadSharingTest, PeerWithOnePlaneLeftIsNotThrottled) {
  const std::string_view text = R"(
    seed = 423
    fabric = { hosts = 8, planes = 2, nics_per_leaf = 16, link_rate = "400Gbps", link_delay = "500ns", port_buffer = "256KiB" }
    transport = { path_label = "entropy" }
    traffic = [{ pattern = "all-to-all", size = 7142857 }]
    fault = [{ target = "leaf", kind = "down", at = "112us", silent = true }])";
  // 508 us of data for two planes, of which 396 us go through one.
  EXPECT_LE(measure_completions(text, {}).second, (112us + 2 * 396us) * 1.1);
}

// With one plane every packet has an ACK, which takes a slot in 65.
TEST(LoadSharingTest, AckTimeDoesNotDisturbTheSpineSchedule) {
  EXPECT_EQ(measure_repeat_share(R"(
    fabric = { hosts = 4, planes = 1, nics_per_leaf = 8, port_buffer = "32KiB" }
    traffic = [{ pattern = "permutation", size = "32MiB", jitter = "5us" }])"),
            0);
}

// Random spines for the ring and for each rail lose 0.2% in these buffers of 11 packets.
TEST(LoadSharingTest, RingBesideAllToAllKeepsQueuesBounded) {
  EXPECT_LT(measure_repeat_share(R"(
    fabric = { hosts = 64, planes = 1, nics_per_leaf = 64, port_buffer = "48KiB" }
    traffic = [
      { pattern = "all-to-all", size = "512KiB", group_size = 16, placement = "random", jitter = "5us" },
      { pattern = "ring", size = "4MiB", placement = "random", jitter = "5us" }])"),
            0.0005);
}

// The other connections finish first, and seven senders could then overrun each receiver.
TEST(LoadSharingTest, ReceiversThatAreBehindGetNoIncast) {
  const std::string_view text = R"(
    fabric = { hosts = 8, planes = 4, nics_per_leaf = 8, link_rate = "50Gbps", port_buffer = "256KiB", trimming = false }
    traffic = [{ pattern = "all-to-all", size = "2MB" }]
    fault = [{ target = "leaf", kind = "down", at = "80us" }])";
  // 569 us of data for four planes, of which 489 us go through three.
  EXPECT_LE(measure_completions(text, {}).second, (80us + 489us * 4 / 3) * 1.05);
}

// Every NIC loses a port, so none can get more of the remaining uplinks by a longer queue.
TEST(LoadSharingTest, DeadPlaneDoesNotFillOversubscribedUplinks) {
  const std::string_view text = R"(
    fabric = { hosts = 4, planes = 2, nics_per_leaf = 8, spines = 4, link_rate = "400Gbps", link_delay = "1500ns", trimming = false }
    traffic = [{ pattern = "permutation", size = "16MiB" }]
    fault = [{ target = "plane", kind = "down", at = "50us" }])";
  // 341 us of data for two planes, of which 291 us go through one.
  EXPECT_LE(measure_completions(text, {}).second, (50us + 2 * 291us) * 1.1);
}

constexpr std::string_view kOversubscribedPlanes = R"(
  fabric = { hosts = 8, planes = 2, nics_per_leaf = 8, spines = 4 }
)";

// The NIC needs twice its share of the other plane, so its neighbors must move to the first.
TEST(LoadSharingTest, NicWithDeadPortKeepsItsShareOfOversubscribedUplinks) {
  const std::string text = std::string(kOversubscribedPlanes) + R"(
    traffic = [{ pattern = "ring", size = "32MiB" }]
    fault = [{ target = "nic-link", kind = "down", at = "100us" }])";
  // Equal shares of each plane would take 1.5 times the uplinks' time.
  EXPECT_LE(measure_completions(text, {}).second, 16 * kLineTime * 1.2);
  EXPECT_LE(
      measure_completions(text, {"traffic.0.pattern=all-to-all", "traffic.0.size=4MiB"}).second,
      14 * kLineTime * 1.2);
}

// One host of each leaf sends through the uplinks, at its line rate. A repeated slot of the retired
// spine would double the load of that spine in the other plane.
TEST(LoadSharingTest, RetiredSpineDoesNotOverloadItsIndexInOtherPlanes) {
  const std::string_view text = R"(
    fabric = { hosts = 8, planes = 2, nics_per_leaf = 16, spines = 8, port_buffer = "64KiB" }
    traffic = [{ pattern = "ring", size = "16MiB" }]
    fault = [{ target = "spine", kind = "down", at = "50us" }])";
  EXPECT_LE(measure_completions(text, {}).second, 4 * kLineTime * 16 / 15 * 1.07);
}

// The last port of a receiver overflows by the size of its own ACKs, and drops single packets.
TEST(LoadSharingTest, OverflowOfTheLastPlaneRetiresNoSpine) {
  const fuzz::RunRecord record = fuzz::record_run(parse_scenario(R"(
    seed = 20438
    fabric = { hosts = 8, planes = 2, nics_per_leaf = 8, link_rate = "200Gbps", link_delay = "1500ns", port_buffer = "64KiB", trimming = false }
    traffic = [{ pattern = "ring", size = "25MB" }]
    fault = [{ target = "nic-link", kind = "down", at = "80us", silent = true }])"));
  const Picoseconds recovery_time = record.totals.faults.get_value(0).recovery.duration;
  EXPECT_GE(recovery_time, 0us);
  EXPECT_LE(recovery_time, 200us);
}

// The incast's connections are light, and outlast the permutation's.
TEST(LoadSharingTest, LightConnectionSpeedsUpOnceHeavyOnesFinish) {
  const std::string_view text = R"(
    seed = 981
    fabric = { hosts = 16, nics_per_host = 1, planes = 4, nics_per_leaf = 4, port_buffer = "64KiB", trimming = false }
    traffic = [
      { pattern = "permutation", size = "128KiB", writes = 32 },
      { pattern = "incast", size = 1198372, senders = 14, receiver = 1 }]
    fault = [{ target = "plane", kind = "down", at = "86us" }])";
  // NIC 1 receives 426 us of data for four planes, of which 340 us go through three.
  EXPECT_LE(measure_completions(text, {}).second, (86us + 340us * 4 / 3) * 1.15);
}

// The incast is a small part of each sender's backlog, and half of its receiver's.
TEST(LoadSharingTest, IncastBesideARingFillsItsReceiver) {
  const std::string_view text = R"(
    fabric = { hosts = 9 }
    traffic = [
      { pattern = "ring", size = "512KiB", writes = 32 },
      { pattern = "incast", size = "256KiB", senders = 64 }])";
  EXPECT_LE(measure_completions(text, {}).second, 2 * kLineTime * 1.15);
}

TEST(LoadSharingTest, IncastOfShortWritesFillsItsReceiver) {
  const std::string_view text = R"(
    fabric = { hosts = 8 }
    traffic = [{ pattern = "incast", size = "32KiB", writes = 128, senders = 16 }])";
  EXPECT_LE(measure_completions(text, {}).second, 4 * kLineTime * 1.05);
  // Eight of these have the wire size of one full packet.
  EXPECT_LE(measure_completions(text, {"traffic.0.size=456", "traffic.0.writes=8192"}).second,
            4 * kLineTime * 1.05);
}

// The ring joins connections of the all-to-all, whose next turn is up to a round of 85 us away.
TEST(LoadSharingTest, LongWriteDoesNotWaitForTheTurnOfAShortOne) {
  const fuzz::RunRecord record = fuzz::record_run(parse_scenario(R"(
    fabric = { hosts = 128, nics_per_host = 1 }
    traffic = [
      { pattern = "all-to-all", size = "64KiB" },
      { pattern = "ring", size = "8MiB", placement = "random", start = "1us" }])"));
  const auto row = std::ranges::max(record.writes, {}, &fuzz::WriteRow::first_placement_time);
  EXPECT_LT(row.size, 1 << 20);
}

TEST(LoadSharingTest, IncastAvoidsASlowPlane) {
  const std::string_view text = R"(
    fabric = { hosts = 9, planes = 2 }
    traffic = [{ pattern = "incast", size = "1MiB", senders = 64 }]
    fault = [{ target = "plane", kind = "degrade", rate = "20Gbps" }])";
  EXPECT_LE(measure_completions(text, {}).second, 4 * kLineTime * 8 / 1.2 * 1.1);
}

// With equal shares the short writes would take two of kLineTime.
TEST(LoadSharingTest, ShortWritesKeepAThirdOfAnEqualShareBesideLongOnes) {
  const std::string text = R"(
    fabric = { hosts = 3, trimming = false }
    traffic = [
      { pattern = "incast", size = "64MiB", senders = 8, receiver = 8, hosts = "0-1" },
      { pattern = "incast", size = "2MiB", senders = 8, receiver = 8, hosts = "1-2" }]
  )";
  const auto measure_short_writes = [](const std::string& scenario) {
    Picoseconds last_time{0};
    for (const fuzz::WriteRow& row : fuzz::record_run(parse_scenario(scenario)).writes) {
      last_time = row.size == 2 << 20 ? std::max(last_time, row.completion_time) : last_time;
    }
    return last_time;
  };
  EXPECT_LE(measure_short_writes(text), 3 * 2 * kLineTime);
  EXPECT_LE(measure_short_writes(
                text + R"(fault = [{ target = "host", host = 0, kind = "crash", at = "100us" }])"),
            2 * kLineTime * 1.2);
}

// Without an announcement each of the 248 senders would lose a packet to each NIC of the leaf.
TEST(LoadSharingTest, SendersLearnOfADeadPortBeforeTheirTurn) {
  const fuzz::RunRecord record = fuzz::record_run(parse_scenario(R"(
    fabric = { hosts = 256, nics_per_host = 1, nics_per_leaf = 8 }
    traffic = [{ pattern = "all-to-all", size = "128KiB" }]
    fault = [{ target = "leaf", kind = "down", at = "100us", silent = true }])"));
  EXPECT_LT(record.totals.faults.get_value(0).lost_packets, 248 * 8 * 3 / 4);
}

TEST(LoadSharingTest, SmallWritesToAnotherPeerDoNotLowerASendersShares) {
  const std::string_view text = R"(
    fabric = { hosts = 33, nics_per_host = 1, nics_per_leaf = 8 }
    traffic = [{ pattern = "all-to-all", hosts = "0-31", size = ["3MB", "5MB"] }]
  )";
  Scenario scenario = parse_scenario(text);
  TrafficBlock& block = scenario.traffic.emplace_back();
  block.pattern = TrafficPattern::kList;
  for (int index = 1; index < 60; ++index) {
    ListedWrite& write = block.listed_writes.emplace_back();
    write.destination = 32;
    write.size = 64;
    write.start = index * 20us;
  }
  const fuzz::RunRecord record = fuzz::record_run(scenario);
  EXPECT_LE(std::ranges::max(record.writes, {}, &fuzz::WriteRow::completion_time).completion_time,
            measure_completions(text, {}).second * 1.05);
}

TEST(LoadSharingTest, LocalMembersOfAnAllToAllKeepItsOrder) {
  const transport::Counters counters = fuzz::record_run(parse_scenario(R"(
    fabric = { hosts = 64, nics_per_host = 1, spines = 16, link_delay = "3us", port_buffer = "32KiB", trimming = false }
    hardware = { preset = "typical" }
    job = { steps = 3 }
    traffic = [{ pattern = "all-to-all", size = 133928, group_size = 8, placement = "strided" }])"))
                                           .totals.counters;
  EXPECT_EQ(counters.retransmitted_packets, counters.spurious_packets);  // None was dropped.
}

// The all-to-all alone takes 1,050 us, and leaves the ports idle for most of that.
TEST(LoadSharingTest, LocalWriteBesideAnAllToAllTakesTheIdlePorts) {
  const fuzz::RunRecord record = fuzz::record_run(parse_scenario(R"(
    fabric = { hosts = 64, nics_per_host = 1, spines = 4 }
    traffic = [{ pattern = "all-to-all", size = "400kB" },
               { pattern = "incast", hosts = "0-1", senders = 1, size = "64MB" }])"));
  EXPECT_LE(std::ranges::max(record.writes, {}, &fuzz::WriteRow::completion_time).completion_time,
            std::chrono::microseconds{1200});
}

}  // namespace
}  // namespace spray::promises
