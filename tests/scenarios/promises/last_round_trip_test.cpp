#include "scenarios/promises/fabric_variants.hpp"

namespace spray::promises {
namespace {

using namespace std::chrono_literals;

// Requires that every write succeeds, which includes the check of its bytes.
Picoseconds find_slowest_write(const fuzz::RunRecord& record) {
  Picoseconds slowest_time{0};
  for (const fuzz::WriteRow& write : record.writes) {
    EXPECT_TRUE(write.is_ok());
    slowest_time = std::max(slowest_time, write.completion_time - write.post_time);
  }
  return slowest_time;
}

TEST(LastRoundTripTest, ParityRestoresTheBytesOfCorruptAndLostPackets) {
  constexpr std::string_view kScenario = R"(
    fabric = { hosts = 4, nics_per_leaf = 8 }
    job = { steps = 2, payload = "bytes" }
    traffic = [{ pattern = "permutation", size = 2000003 }]
    fault = [
      { target = "plane", plane = 0, kind = "corrupt", probability = 0.001 },
      { target = "plane", plane = 1, kind = "drop", probability = 0.001, silent = true },
      { target = "plane", plane = 2, kind = "duplicate", probability = 0.05 }])";
  const fuzz::RunRecord record = fuzz::record_run(parse_scenario(kScenario));
  const fuzz::RunRecord baseline =
      fuzz::record_run(parse_scenario(kScenario, {"transport.tail_parity=false"}));

  EXPECT_LE(find_slowest_write(record), find_slowest_write(baseline));
  EXPECT_EQ(baseline.totals.counters.parity_packets, 0);
  EXPECT_LT(record.totals.counters.retransmitted_packets,
            baseline.totals.counters.retransmitted_packets * 3 / 4);
}

// The data takes 650 us, and a round trip 400 us. The first bursts overflow the receiver's ports.
TEST(LastRoundTripTest, IncastOnLongLinksLosesAtMostTwoRoundTripsToTrims) {
  const fuzz::RunRecord record = fuzz::record_run(parse_scenario(R"(
    fabric = { hosts = 8, nics_per_leaf = 16, link_delay = "50us" }
    traffic = [{ pattern = "incast", senders = 16, size = "4MB" }])"));
  EXPECT_LE(find_slowest_write(record), 650us + 3 * 400us);
}

// Each NIC sends 200 packets in all, so almost every loss is its first.
TEST(LastRoundTripTest, FirstLossOfANicDoesNotDelayAShortStep) {
  const std::string text = R"(
    fabric = { hosts = 16 }
    job = { steps = 8 }
    traffic = [{ pattern = "permutation", size = "100kB" }]
    fault = [{ target = "plane", kind = "drop", probability = 1e-4, count = 8, silent = true }])";
  const auto count_retransmissions = [&](const std::string& setting) {
    return fuzz::record_run(parse_scenario(text, {setting})).totals.counters.retransmitted_packets;
  };
  EXPECT_GE(count_retransmissions("transport.tail_parity=false"), 5);
  EXPECT_EQ(count_retransmissions("transport.tail_parity=true"), 0);
}

// Every write would end before its first grant, and one trim would cost a further 400 us.
TEST(LastRoundTripTest, SkewedAllToAllOnLongLinksOverloadsNoReceiver) {
  const fuzz::RunRecord record = fuzz::record_run(parse_scenario(R"(
    fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4, link_delay = "50us" }
    traffic = [{ pattern = "all-to-all", size = "500kB", skew = 0.5 }])"));
  EXPECT_LE(find_slowest_write(record), 200us + 420us);
  EXPECT_EQ(record.totals.counters.retransmitted_packets, 0);
}

// No receiver is overloaded, so a heavy write must not start at an equal share of its NIC.
TEST(LastRoundTripTest, HeavyWriteBesideLightOnesOnLongLinksStartsAtItsShare) {
  const fuzz::RunRecord record = fuzz::record_run(parse_scenario(R"(
    fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4, link_delay = "50us" }
    traffic = [{ pattern = "ring", size = "10MB" }, { pattern = "all-to-all", size = "50kB" }])"));
  EXPECT_LE(find_slowest_write(record), 120us + 420us);
}

// The ring's write follows one with a fan-in on its connection, and must not keep that one's rate.
TEST(LastRoundTripTest, WriteWithoutAFanInRestoresTheLineRate) {
  const fuzz::RunRecord record = fuzz::record_run(parse_scenario(R"(
    fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4, link_delay = "50us" }
    traffic = [{ pattern = "all-to-all", size = "400kB", skew = 0.01 },
               { pattern = "ring", size = "4MB" }])"));
  EXPECT_LE(find_slowest_write(record), 120us + 420us);
}

}  // namespace
}  // namespace spray::promises
