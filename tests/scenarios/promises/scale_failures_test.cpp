#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "fuzz/record_checker.hpp"
#include "scenario/parser.hpp"

// The failures that appear only at scale, beside the incast of P4: a gray link, and the state of
// thousands of connections on a host.
namespace spray::promises {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kGrayRing = R"(
  fabric = { hosts = 32 }
  traffic = [{ pattern = "ring", size = "1MiB", placement = "random", rounds = 16 }]
  fault = [{ target = "fabric-link", kind = "drop", probability = 0.02, plane = 3, leaf = 5, spine = 9, silent = true }]
)";

TEST(GrayLinkTest, SendersLeaveTheLinkWithinTensOfMicroseconds) {
  const metrics::Totals totals = fuzz::record_run(parse_scenario(kGrayRing)).totals;
  const metrics::FaultTotals fault = totals.faults.get_value(0);
  std::uint32_t sender_count = 0;
  fault.senders.visit_senders([&](const metrics::SenderExposure& sender) {
    if (sender.first_loss_time != kNever) {
      ++sender_count;
      EXPECT_LE(sender.last_use_time - sender.first_loss_time, 30us) << "NIC " << sender.sender;
    }
  });
  EXPECT_GT(sender_count, 0);
  EXPECT_EQ(totals.counters.timeouts, 0);

  const Scenario oblivious = parse_scenario(kGrayRing, {"transport.path_selection=oblivious"});
  EXPECT_LE(4 * fault.lost_packets,
            fuzz::record_run(oblivious).totals.faults.get_value(0).lost_packets);
}

// Each NIC has 511 connections in each direction, as on a host with 4,088.
TEST(ConnectionStateTest, StaysBelow384BytesInAnAllToAll) {
  const metrics::Totals totals = fuzz::record_run(parse_scenario(R"(
    fabric = { hosts = 512, nics_per_host = 1 }
    traffic = [{ pattern = "all-to-all", size = "64KiB", jitter = "20us" }]
  )"))
                                     .totals;
  EXPECT_EQ(totals.counters.opened_connections, 512 * 511);
  EXPECT_LE(totals.transport_memory_size, 384 * totals.counters.opened_connections);
}

constexpr std::string_view kLongWrites = R"(
  fabric = { hosts = 8 }
  traffic = [{ pattern = "ring", placement = "strided", group_size = 2, size = "32MB" }]
)";

// The times from each sender's first loss on a gray fabric link to its last use of that link,
// sorted.
std::vector<Picoseconds> measure_entropy_departure_times(const std::string& seed) {
  const std::string text = std::string(kLongWrites) + R"(
    transport = { path_label = "entropy" }
    fault = [{ kind = "drop", probability = 0.02, plane = 1, target = "fabric-link", leaf = 0, spine = 1 }])";
  const metrics::FaultTotals totals =
      fuzz::record_run(parse_scenario(text, {"seed=" + seed})).totals.faults.get_value(0);
  std::vector<Picoseconds> times;
  totals.senders.visit_senders([&](const metrics::SenderExposure& sender) {
    if (sender.first_loss_time != kNever) {
      times.push_back(sender.last_use_time - sender.first_loss_time);
    }
  });
  std::ranges::sort(times);
  return times;
}

// Without the port the writes would take 8/7 of their time, so they keep it, and must not wait for
// its losses.
TEST(GrayLinkTest, GrayNicLinkCostsLongWritesLittleMoreThanItsLosses) {
  const auto measure_time = [](const std::string& fault, const std::string& seed) {
    const fuzz::RunRecord record =
        fuzz::record_run(parse_scenario(std::string(kLongWrites) + fault, {seed}));
    EXPECT_TRUE(std::ranges::all_of(record.writes, &fuzz::WriteRow::is_ok));
    EXPECT_EQ(record.totals.counters.timeouts, 0);
    EXPECT_EQ(record.totals.faults.get_value(0).lost_packets != 0, !fault.empty());
    return std::ranges::max(record.writes, {}, &fuzz::WriteRow::completion_time).completion_time;
  };
  const Picoseconds healthy_time = measure_time("", "seed=1");
  for (const std::string seed : {"seed=1", "seed=2", "seed=3"}) {
    EXPECT_LE(
        measure_time(
            R"(fault = [{ kind = "drop", probability = 0.02, plane = 1, target = "nic-link", nic = 0 }])",
            seed),
        healthy_time * 1.02)
        << seed;
  }
}

TEST(GrayLinkTest, MostSendersWithEntropyLabelsLeaveAFabricLinkWithinTensOfMicroseconds) {
  for (const std::string seed : {"1", "2", "3"}) {
    const std::vector<Picoseconds> times = measure_entropy_departure_times(seed);
    ASSERT_GE(times.size(), 10);
    EXPECT_LT(times[times.size() / 2], 100us) << seed;
  }
}

TEST(KnownIssueGrayLinkTest, EntropyLabelsLeaveAFabricLinkWithinTensOfMicroseconds) {
  const Picoseconds time = measure_entropy_departure_times("1").back();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(time, 100us), "time");
}

}  // namespace
}  // namespace spray::promises
