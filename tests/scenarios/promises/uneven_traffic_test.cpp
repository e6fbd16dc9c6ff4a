#include <gtest/gtest.h>

#include "fuzz/record_checker.hpp"
#include "scenario/parser.hpp"

// Traffic that is uneven, dependent, or posted one write at a time.
namespace spray::promises {
namespace {

using namespace std::chrono_literals;

// Of 1 MB on eight ports of 100 Gbit/s.
constexpr Picoseconds kMegabyteTime = 10'157ns;

fuzz::RunRecord record_traffic(std::string_view text,
                               const std::vector<std::string>& overrides = {}) {
  fuzz::RunRecord record = fuzz::record_run(parse_scenario(text, overrides));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &fuzz::WriteRow::is_ok));
  return record;
}

// Of the writes of at most `max_size` bytes.
Picoseconds find_end_time(const fuzz::RunRecord& record, std::uint64_t max_size = UINT64_MAX) {
  Picoseconds time{0};
  for (const fuzz::WriteRow& write : record.writes) {
    time = write.size <= max_size ? std::max(time, write.completion_time) : time;
  }
  return time;
}

TEST(UnevenTrafficTest, SerialPostsTakeAsLongAsABatch) {
  const std::string_view text = R"(
    fabric = { hosts = 128, nics_per_host = 1, nics_per_leaf = 16 }
    traffic = [{ pattern = "all-to-all", size = "512KiB", jitter = "10us" }])";
  EXPECT_LE(find_end_time(record_traffic(text, {R"(hardware.post_interval=["200ns", "1us"])"})),
            find_end_time(record_traffic(text)) * 1.02);
}

TEST(UnevenTrafficTest, UnevenAllToAllFillsItsBusiestNicWithFewTrims) {
  const fuzz::RunRecord record = record_traffic(R"(
    fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 8 }
    traffic = [{ pattern = "all-to-all", size = ["250kB", "16MB"] }])");
  std::array<std::uint64_t, 64> sizes{};
  for (const fuzz::WriteRow& write : record.writes) {
    sizes[write.source] += write.size;
    sizes[32 + write.destination] += write.size;
  }
  EXPECT_LE(find_end_time(record),
            kMegabyteTime * static_cast<double>(std::ranges::max(sizes)) / 1e6 * 1.03);
  EXPECT_LE(record.totals.counters.retransmitted_packets,
            record.totals.counters.data_packets / 200);
}

// Every ring peer is also an all-to-all peer, so the first round waits behind a long write.
TEST(UnevenTrafficTest, AllToAllFillsThePausesOfAShortRing) {
  const std::string all_to_all = R"({ pattern = "all-to-all", size = "2MB" })";
  const std::string ring = R"({ pattern = "ring", size = "500kB", rounds = 24 })";
  const auto measure_step = [](const std::string& blocks) {
    return find_end_time(record_traffic(R"(
      fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4 }
      hardware = { preset = "typical" }
      traffic = [)" + blocks + "]"));
  };
  EXPECT_LE(measure_step(all_to_all + "," + ring),
            (measure_step(all_to_all) + measure_step(ring)) * 0.85);
}

// The uplinks take a quarter of each NIC's rate, so both rings can end together.
TEST(UnevenTrafficTest, TrafficInsideALeafTakesWhatOversubscribedUplinksLeave) {
  const std::string_view text = R"(
    fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 8, spines = 2 }
    traffic = [{ pattern = "ring", size = "48MB", group_size = 8 },
               { pattern = "ring", size = "16MB", placement = "strided", group_size = 4 }])";
  for (const std::string priority : {"normal", "high"}) {
    EXPECT_LE(find_end_time(record_traffic(text, {"traffic.1.priority=" + priority})),
              64 * kMegabyteTime * 1.15)
        << priority;
  }
}

// Senders that finished together at one receiver would move on to the next together.
TEST(UnevenTrafficTest, WindowedAllToAllFormsNoConvoy) {
  const fuzz::RunRecord record = record_traffic(R"(
    fabric = { hosts = 64, nics_per_host = 1, planes = 1, nics_per_leaf = 8 }
    traffic = [{ pattern = "all-to-all", size = "1MB", placement = "random", window = 2 }])");
  EXPECT_LE(find_end_time(record), 63 * 8 * kMegabyteTime * 1.2);
}

// Alone, the all-to-all takes 40 us.
TEST(UnevenTrafficTest, ShortWritesDoNotWaitForLongOnes) {
  const std::string_view text = R"(
    fabric = { hosts = 16, nics_per_host = 2, nics_per_leaf = 8 }
    traffic = [
      { pattern = "all-to-all", size = "1MB", group_size = 4, placement = "strided", start = "50us" },
      { pattern = "ring", size = "64MB" }])";
  EXPECT_LE(find_end_time(record_traffic(text), 1'000'000), 50us + 80us);
  EXPECT_LE(find_end_time(record_traffic(text, {"traffic.0.priority=high"}), 1'000'000),
            50us + 50us);
}

TEST(UnevenTrafficTest, HighPriorityGoesFirstAtTheReceiverAndStopsNoOtherWrite) {
  const fuzz::RunRecord record = record_traffic(R"(
    fabric = { hosts = 3 }
    traffic = [
      { pattern = "incast", size = "16MB", senders = 8, receiver = 8, hosts = "0-1" },
      { pattern = "incast", size = "8MB", senders = 4, receiver = 8, hosts = "1-2", start = "100us", priority = "high" }])");
  EXPECT_LE(find_end_time(record, 8'000'000), 100us + 32 * kMegabyteTime * 1.2);
  EXPECT_LE(std::ranges::max(record.writes, {}, &fuzz::WriteRow::max_gap).max_gap, 100us);
}

TEST(UnevenTrafficTest, NoWriteOfAnUnevenIncastStalls) {
  const fuzz::RunRecord record = record_traffic(R"(
    fabric = { hosts = 32 }
    traffic = [{ pattern = "incast", size = ["1MB", "2MB"], senders = 128, writes = 3 }])");
  EXPECT_LE(std::ranges::max(record.writes, {}, &fuzz::WriteRow::max_gap).max_gap, 500us);
}

}  // namespace
}  // namespace spray::promises
