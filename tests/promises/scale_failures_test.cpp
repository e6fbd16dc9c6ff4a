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
  for (const auto& [nic, sender] : fault.senders) {
    if (sender.first_loss_time != kNever) {
      ++sender_count;
      EXPECT_LE(sender.last_use_time - sender.first_loss_time, 30us) << "NIC " << nic;
    }
  }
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

// The longest time from a sender's first loss on the link of `fault` to its last use of that link.
Picoseconds measure_departure_time(const std::string& fault, const std::string& path_label) {
  const std::string text = R"(
    fabric = { hosts = 8 }
    traffic = [{ pattern = "ring", placement = "strided", group_size = 2, size = "32MB" }]
    fault = [{ kind = "drop", probability = 0.02, plane = 1, )" +
                           fault + " }]";
  const metrics::FaultTotals totals =
      fuzz::record_run(parse_scenario(text, {"transport.path_label=" + path_label}))
          .totals.faults.get_value(0);
  Picoseconds departure_time{0};
  for (const auto& [nic, sender] : totals.senders) {
    if (sender.first_loss_time != kNever) {
      departure_time = std::max(departure_time, sender.last_use_time - sender.first_loss_time);
    }
  }
  return departure_time;
}

TEST(KnownIssueGrayLinkTest, LongWritesLeaveANicLinkWithinTensOfMicroseconds) {
  const Picoseconds time =
      measure_departure_time(R"(target = "nic-link", nic = 0)", "source-route");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(time, 100us), "time");
}

TEST(KnownIssueGrayLinkTest, EntropyLabelsLeaveAFabricLinkWithinTensOfMicroseconds) {
  const Picoseconds time =
      measure_departure_time(R"(target = "fabric-link", leaf = 0, spine = 1)", "entropy");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(time, 100us), "time");
}

}  // namespace
}  // namespace spray::promises
