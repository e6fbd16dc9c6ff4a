#include <gtest/gtest.h>

#include <numeric>

#include "fuzz/record_checker.hpp"
#include "scenario/parser.hpp"
#include "scenario/quantity.hpp"

// Fully loaded fabrics whose switches hash the labels.
namespace spray::promises {
namespace {

using namespace std::chrono_literals;

fuzz::RunRecord record_entropy_run(std::string_view text) {
  fuzz::RunRecord record = fuzz::record_run(parse_scenario(text, {"transport.path_label=entropy"}));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &fuzz::WriteRow::is_ok));
  return record;
}

Picoseconds find_last_completion(const fuzz::RunRecord& record) {
  return std::ranges::max(record.writes, {}, &fuzz::WriteRow::completion_time).completion_time;
}

double compute_retransmission_share(const fuzz::RunRecord& record) {
  return static_cast<double>(record.totals.counters.retransmitted_packets) /
         static_cast<double>(record.totals.counters.data_packets);
}

// Labels that whole stripes share lose about 4% in these buffers of 15 packets.
TEST(EntropyLabelTest, PermutationKeepsQueuesBounded) {
  const fuzz::RunRecord record = record_entropy_run(R"(
    fabric = { hosts = 32, nics_per_leaf = 8, port_buffer = "64KiB" }
    traffic = [{ pattern = "permutation", size = "32MiB" }])");
  EXPECT_LT(compute_retransmission_share(record), 0.005);
}

// The writes last nine round trips.
TEST(EntropyLabelTest, LabelsBalanceWithinFewRoundTrips) {
  const fuzz::RunRecord record = record_entropy_run(R"(
    fabric = { hosts = 16, planes = 2, nics_per_leaf = 16, link_delay = "20us" }
    traffic = [{ pattern = "permutation", size = "32MiB" }])");
  // 1,363 us of data, and a round trip of 160 us.
  EXPECT_LE(find_last_completion(record), (1363us + 160us) * 1.07);
}

// With 255 peers a connection has one label in each plane. Shared labels lose about 2%.
TEST(EntropyLabelTest, LargeAllToAllKeepsQueuesBounded) {
  const fuzz::RunRecord record = record_entropy_run(R"(
    fabric = { hosts = 256, nics_per_host = 1, planes = 2, nics_per_leaf = 4 }
    traffic = [{ pattern = "all-to-all", size = "128KiB" }])");
  EXPECT_LT(compute_retransmission_share(record), 0.005);
}

// The ring crosses leaves, which keep 15 of their 16 uplinks.
TEST(EntropyLabelTest, DeadSpineCostsOnlyItsOwnCapacity) {
  const fuzz::RunRecord record = record_entropy_run(R"(
    fabric = { hosts = 8, planes = 2, nics_per_leaf = 8, trimming = false }
    traffic = [{ pattern = "ring", size = "32MiB" }]
    fault = [{ target = "spine", kind = "down", at = "100us", silent = true }])");
  // 1,363 us of data for 16 uplinks.
  EXPECT_LE(find_last_completion(record), (100us + 1263us * 16 / 15) * 1.04);
  EXPECT_LT(compute_retransmission_share(record), 0.01);
}

// The queue of the slow port holds 42 us, which the write's last packets must avoid.
TEST(EntropyLabelTest, SlowPortDoesNotDelayTheCompletion) {
  const fuzz::RunRecord record = record_entropy_run(R"(
    fabric = { hosts = 8, nics_per_leaf = 8 }
    traffic = [{ pattern = "ring", size = "64MiB" }]
    fault = [{ target = "nic-link", kind = "degrade", rate = "25Gbps", silent = true }])");
  // 682 us of data for eight ports.
  EXPECT_LE(find_last_completion(record), 682us * 8 / 7.25 * 1.05);
}

TEST(EntropyLabelTest, SilentlyRepairedSpineIsUsedAgain) {
  const fuzz::RunRecord record = record_entropy_run(R"(
    fabric = { hosts = 4, planes = 2, nics_per_leaf = 8 }
    traffic = [{ pattern = "ring", size = "128MiB" }]
    fault = [{ target = "spine", kind = "down", at = "50us", duration = "200us", silent = true }])");
  // 5,453 us of data for 16 uplinks; 15 would take 1.067 times as long.
  EXPECT_LE(find_last_completion(record), 5453us * 1.025);
}

// Random replacements alone need several hundred microseconds to load the repaired spine again.
TEST(EntropyLabelTest, ProbesRestoreTheLabelsOfARepairedSpine) {
  const fuzz::RunRecord record = record_entropy_run(R"(
    fabric = { hosts = 4, planes = 2, nics_per_leaf = 8 }
    traffic = [{ pattern = "ring", size = "48MiB" }]
    fault = [{ target = "spine", kind = "down", at = "50us", duration = "200us", silent = true }])");
  // Bins have 10 us: compares the spine's load 100 us after the repair with that 1,500 us after it.
  const std::vector<std::uint64_t> packet_counts = record.totals.faults.get_value(0).reuse_packets;
  ASSERT_GE(packet_counts.size(), 160);
  const auto count_packets = [&](std::ptrdiff_t first_bin) {
    return std::reduce(packet_counts.begin() + first_bin, packet_counts.begin() + first_bin + 10);
  };
  EXPECT_GE(count_packets(10), count_packets(150) * 3 / 4);
}

// The senders are paced, and have only retransmissions left after the first round trip.
TEST(EntropyLabelTest, IncastUsesEveryPlane) {
  const fuzz::RunRecord record = record_entropy_run(R"(
    fabric = { hosts = 128, trimming = false }
    traffic = [{ pattern = "incast", size = "1MiB", senders = 512, receiver = 0 }])");
  EXPECT_LE(find_last_completion(record), 5453us * 1.04);
}

// The dead plane has no delay samples, and the live plane has a standing queue.
TEST(EntropyLabelTest, LivePlaneDoesNotIdleForASilentlyDeadPlane) {
  const fuzz::RunRecord record = record_entropy_run(R"(
    fabric = { hosts = 8, planes = 2, nics_per_leaf = 8, port_buffer = "512KiB", trimming = false }
    traffic = [{ pattern = "incast", size = "2MiB", senders = 8, receiver = 0 }]
    fault = [{ target = "plane", kind = "down", silent = true }])");
  // 1,363 us of data for one port.
  EXPECT_LE(find_last_completion(record), 1363us * 1.03);
}

// Eight NICs of a 4:1 leaf fill its uplinks at their line rate, so the labels must be balanced.
TEST(EntropyLabelTest, FewNicsBalanceOversubscribedUplinks) {
  const fuzz::RunRecord record = record_entropy_run(R"(
    fabric = { hosts = 16, spines = 8 }
    traffic = [{ pattern = "ring", size = "64MiB" }])");
  EXPECT_LE(find_last_completion(record), 682us * 1.075);
}

constexpr std::string_view kOversubscribedDeadSpine = R"(
  fabric = { hosts = 8, planes = 2, nics_per_leaf = 8, spines = 4, port_buffer = "256KiB", link_delay = "500ns" }
  traffic = [{ pattern = "ring", size = "12MiB" }]
  fault = [{ target = "spine", kind = "down", at = "80us", silent = true }]
  output = { bin = "1us", watch_nics = "all" })";

TEST(EntropyLabelTest, EveryNicKeepsItsShareOfTheSurvivingUplinks) {
  const fuzz::RunRecord record = record_entropy_run(kOversubscribedDeadSpine);
  constexpr std::ptrdiff_t kFirstBin = 280;
  constexpr std::size_t kBinCount = 1000;
  constexpr std::ptrdiff_t kWindowBinCount = 20;
  std::vector placed_sizes(64, std::vector<std::uint64_t>(kBinCount));
  for (std::string_view rows = record.throughput_rows; !rows.empty();) {
    const std::vector<std::string_view> fields = fuzz::pop_csv_row(rows);
    if (const std::uint64_t bin = parse_decimal(fields[0]).value() / 1000; bin < kBinCount) {
      placed_sizes[parse_decimal(fields[1]).value()][bin] = parse_decimal(fields[2]).value();
    }
  }
  std::uint64_t min_size = std::numeric_limits<std::uint64_t>::max();
  for (const std::vector<std::uint64_t>& sizes : placed_sizes) {
    for (auto first = sizes.begin() + kFirstBin; first <= sizes.end() - kWindowBinCount; ++first) {
      min_size = std::min(min_size, std::reduce(first, first + kWindowBinCount));
    }
  }
  // Eight NICs share seven uplinks, which carry 246 kB of payload each in a window.
  EXPECT_GE(static_cast<double>(min_size), 0.85 * 246'154 * 7 / 8);
}

// With random labels an eighth of the ACKs is lost, and the queries add a third to the control
// packets. The switches route around a signalled failure.
TEST(EntropyLabelTest, AcksLeaveASilentlyDeadSpine) {
  const auto count_control_packets = [](const std::string& fault_override) {
    return fuzz::record_run(parse_scenario(kOversubscribedDeadSpine,
                                           {"transport.path_label=entropy", fault_override}))
        .totals.counters.control_packets;
  };
  EXPECT_LT(count_control_packets("fault.0.silent=true"),
            count_control_packets("fault.0.silent=false") * 11 / 10);
}

// Paced senders of partial stripes must not take ordinary queues for slow planes.
TEST(EntropyLabelTest, UnevenIncastUsesEveryPlaneUntilItsEnd) {
  const fuzz::RunRecord record = record_entropy_run(R"(
    fabric = { hosts = 8, nics_per_leaf = 16, link_rate = "50Gbps", port_buffer = "64KiB", trimming = false }
    transport = { mtu = 512 }
    traffic = [{ pattern = "incast", size = ["75kB", "750kB"], senders = 20 }])");
  // The ideal time is 109 us.
  EXPECT_LE(find_last_completion(record), 109us * 1.25);
}

TEST(EntropyLabelTest, ConnectionStateStaysBelow384Bytes) {
  const fuzz::RunRecord record = record_entropy_run(R"(
    fabric = { hosts = 512, nics_per_host = 1 }
    traffic = [{ pattern = "all-to-all", size = "64KiB", jitter = "20us" }])");
  EXPECT_LE(record.totals.transport_memory_size, 384 * record.totals.counters.opened_connections);
}

}  // namespace
}  // namespace spray::promises
