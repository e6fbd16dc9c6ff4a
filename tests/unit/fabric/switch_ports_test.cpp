#include "sim/fabric/switch_ports.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "base/archive.hpp"
#include "scenario/parser.hpp"

// The vector kernels must give the results of the scalar ports, which the engine's oracle checks.
namespace spray::fabric {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kPortCount = 45;  // The last vector and the last block of NICs are partial.
constexpr std::uint32_t kStripeCount = 5000;
constexpr int kRunCount = 40;

struct Traffic {
  double data_count = 11.0;  // These two are means for each port and run.
  double control_count = 1.5;
  double irregular_share = 0.0;  // Of the packets: trimmed ones.
  Picoseconds period = 4us;      // Of the runs.
  Picoseconds spread = 1us;      // How far an arrival can be beyond its run's period.
  Picoseconds time_step{1};
  std::uint64_t salt_count = kSaltMask + 1;
  Picoseconds start{0};
  int restore_period = 0;  // In runs.
  std::vector<std::string> overrides{};
};

struct RunResult {
  std::vector<std::array<std::uint64_t, 3>> departures;  // The output's index, and the packet.
  Picoseconds next_event_time;
  PortCounters counters;
  std::uint64_t lost_count;

  bool operator==(const RunResult&) const = default;
};

void draw_arrivals(const Traffic& traffic, Picoseconds begin, std::mt19937_64& random,
                   Buffer<Packet>& arrivals) {
  // The load of a run varies from none to twice the mean.
  const double mean_count = traffic.data_count + traffic.control_count;
  const auto count =
      static_cast<int>(kPortCount * mean_count * static_cast<double>(random() % 9) / 4);
  for (int index = 0; index < count; ++index) {
    const auto step_count =
        static_cast<std::uint64_t>((traffic.period + traffic.spread) / traffic.time_step);
    const Picoseconds time =
        begin + static_cast<std::int64_t>(random() % step_count) * traffic.time_step;
    auto flags = static_cast<std::uint8_t>(
        convert_to_unit_interval(random()) * mean_count < traffic.control_count
            ? PacketFlags::kControl
            : PacketFlags::kFullSize | (random() % 8 == 0 ? PacketFlags::kEcn : 0));
    flags |= random() % 8 == 0 ? PacketFlags::kHasAttachment : std::uint8_t{0};
    if (convert_to_unit_interval(random()) < traffic.irregular_share) {
      flags = PacketFlags::kTrimmed;
    }
    arrivals.push_back({.key = make_order_key(time, random() % traffic.salt_count),
                        .stripe = static_cast<std::uint32_t>(random() % kStripeCount),
                        .plane = 1,
                        .flags = flags,
                        .port = static_cast<std::uint16_t>(random() % kPortCount)});
  }
}

SwitchPorts save_and_restore(SwitchPorts& ports, SwitchPorts restored) {
  std::vector<std::byte> bytes;
  ArchiveWriter writer(bytes);
  writer(ports);
  ArchiveReader reader(bytes);
  reader(restored);
  return restored;
}

std::vector<RunResult> run_ports(const Traffic& traffic, Hop hop, InstructionSet instruction_set) {
  const Scenario scenario = parse_scenario(R"(
    fabric = { hosts = 90, nics_per_host = 1, nics_per_leaf = 45, planes = 2 }
    traffic = [{ pattern = "ring", size = "4KiB" }]
    fault = [{ target = "plane", plane = 0, kind = "drop", probability = 0.002, silent = true }])",
                                           traffic.overrides);
  const Topology topology(scenario.fabric);
  Network network(scenario, topology, {});
  network.instruction_set = instruction_set;
  LeafLinks links(network, 0);
  for (std::uint32_t index = 0; index < kStripeCount; ++index) {
    transport::Stripe stripe{};
    stripe.header.plane_mask = 3;
    stripe.header.source = index * 7919 % kStripeCount;  // Breaks ties, in another order.
    links.stripes.add_attachment(links.stripes.add_stripe(stripe, index % kPortCount));
  }
  const FaultList faults = {0};
  PortWorkspace workspace(network);
  std::optional<SwitchPorts> ports(std::in_place, network, hop, 1, 0);
  std::mt19937_64 random(1);
  std::vector<RunResult> results;
  for (int run = 0; run < kRunCount; ++run) {
    const Picoseconds begin = traffic.start + run * traffic.period;
    links.window_faults = {faults, faults, begin, begin + 1s};
    Buffer<Packet> arrivals;
    draw_arrivals(traffic, begin, random, arrivals);
    std::array<Buffer<Packet>, 2> outputs;
    ports->run_until(begin + traffic.period, {begin, traffic.period + traffic.spread}, arrivals,
                     outputs, links, workspace);
    RunResult& result = results.emplace_back(
        RunResult{{}, ports->get_next_event_time(), ports->take_counters(), links.counts.lost});
    for (std::uint64_t index = 0; index < outputs.size(); ++index) {
      for (const Packet& packet : outputs[index]) {
        result.departures.push_back({index, packet.key, std::bit_cast<PacketWords>(packet).fields});
      }
    }
    std::ranges::sort(result.departures);
    if (traffic.restore_period != 0 && run % traffic.restore_period == 0) {
      ports.emplace(save_and_restore(*ports, SwitchPorts(network, hop, 1, 0)));
    }
  }
  return results;
}

// Returns the results of the last hop.
std::vector<RunResult> expect_scalar_results(const Traffic& traffic) {
  std::vector<RunResult> expected;
  for (const Hop hop : {Hop::kLeafToSpine, Hop::kSpineToLeaf, Hop::kLeafToNic}) {
    expected = run_ports(traffic, hop, InstructionSet::kBaseline);
    EXPECT_TRUE(std::ranges::any_of(
        expected, [](const RunResult& result) { return result.departures.size() > kPortCount; }));
    for (const InstructionSet instruction_set : {InstructionSet::kAvx2, InstructionSet::kAvx512}) {
      if (instruction_set <= detect_instruction_set()) {
        const std::vector<RunResult> actual = run_ports(traffic, hop, instruction_set);
        EXPECT_EQ(std::ranges::mismatch(actual, expected).in1 - actual.begin(), kRunCount)
            << "hop " << static_cast<int>(hop) << ", instruction set "
            << static_cast<int>(instruction_set);
      }
    }
  }
  return expected;
}

TEST(SwitchPortsTest, VectorsMatchScalarPortsFromLightLoadToTrimming) {
  expect_scalar_results({.data_count = 1.5, .control_count = 0.2});
  expect_scalar_results({.data_count = 7.0});
  const std::vector<RunResult> results = expect_scalar_results({.data_count = 13.0});
  EXPECT_TRUE(std::ranges::any_of(
      results, [](const RunResult& result) { return result.counters.trimmed_packets != 0; }));
}

TEST(SwitchPortsTest, VectorsMatchScalarPortsWithManyControlPackets) {
  for (const double control_count : {4.0, 9.0, 16.0, 80.0}) {
    expect_scalar_results({.data_count = 6.0, .control_count = control_count});
  }
  expect_scalar_results({.data_count = 0.0, .control_count = 5.0});
  expect_scalar_results({.control_count = 4.0, .overrides = {"fabric.control_buffer=256B"}});
}

TEST(SwitchPortsTest, VectorsMatchScalarPortsWhereTimesOrKeysTie) {
  // The steps are the durations of a data packet and of a control packet.
  expect_scalar_results({.data_count = 7.0, .time_step = Picoseconds{332'800}});
  expect_scalar_results({.data_count = 7.0, .time_step = Picoseconds{5120}, .salt_count = 1});
}

TEST(SwitchPortsTest, VectorsMatchScalarPortsWithTrimmedArrivals) {
  expect_scalar_results({.data_count = 8.0, .irregular_share = 0.005});
}

TEST(SwitchPortsTest, VectorsMatchScalarPortsAroundTheLongestColumn) {
  for (const double data_count : {30.0, 60.0}) {
    expect_scalar_results({.data_count = data_count,
                           .overrides = {"fabric.link_rate=600Gbps", "fabric.port_buffer=2MiB"}});
  }
}

TEST(SwitchPortsTest, VectorsMatchScalarPortsAtTheLimitsOfTheirTimeRange) {
  expect_scalar_results({.data_count = 7.0, .spread = 17us});
  // Packets wait for over 50 us.
  expect_scalar_results({.data_count = 2.2, .overrides = {"fabric.link_rate=15Gbps"}});
  expect_scalar_results({.period = 40us, .overrides = {"fabric.link_rate=10Gbps"}});
  expect_scalar_results({.start = Picoseconds{std::int64_t{1} << 48} - 70us});
}

TEST(SwitchPortsTest, VectorsMatchScalarPortsWithCablesAndBackgroundLoss) {
  const std::vector<RunResult> results = expect_scalar_results(
      {.data_count = 8.0, .overrides = {"hardware.preset=typical", "fault.0.plane=1"}});
  EXPECT_GT(results.back().lost_count, 10U);
}

TEST(SwitchPortsTest, VectorsMatchScalarPortsAfterARestore) {
  expect_scalar_results({.data_count = 9.0, .restore_period = 3});
}

}  // namespace
}  // namespace spray::fabric
