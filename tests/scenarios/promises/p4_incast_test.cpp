#include <fmt/core.h>

#include <map>
#include <numeric>

#include "scenarios/promises/fabric_variants.hpp"

// P4: under 512-to-1 incast every flow makes progress, and p99 completion is within 3x the ideal
// fair-share time.
namespace spray::promises {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kSenderCount = 512;

const std::string kScenario = R"(
  fabric = { hosts = 513, nics_per_host = 2 }
  traffic = [{ pattern = "incast", senders = 512, size = 1 }]
)";

// The time in which all flows finish when they share the narrowest tier equally.
Picoseconds compute_fair_share_time(const Scenario& scenario) {
  const FabricConfig& fabric = scenario.fabric;
  const std::uint64_t size = scenario.traffic[0].min_size;
  const std::uint64_t packet_count = (size + scenario.transport.mtu - 1) / scenario.transport.mtu;
  const auto wire_size = static_cast<double>(kSenderCount * (size + packet_count * kHeaderSize));
  const double port_count = fabric.nic_ports == NicPorts::kOnePlane ? 1 : fabric.plane_count;
  return fabric.get_unloaded_round_trip() +
         Picoseconds{static_cast<std::int64_t>(
             wire_size / (port_count * fabric.link_rate.get_bytes_per_picosecond()))};
}

class IncastTest : public PromiseTest {
 protected:
  // Returns the longest time that a flow waited for its first or next bytes, over the ideal time.
  static double expect_bounded_completion(const std::string& size, const std::string& faults = "") {
    const Scenario scenario = make_scenario(kScenario + faults, {"traffic.0.size=" + size});
    const fuzz::RunRecord record = run_scenario(scenario);
    EXPECT_EQ(record.writes.size(), kSenderCount);
    EXPECT_EQ(count_errors(record), 0);
    const auto ideal_time = static_cast<double>(compute_fair_share_time(scenario).count());
    std::vector<double> slowdowns;
    Picoseconds max_wait{0};
    for (const fuzz::WriteRow& write : record.writes) {
      slowdowns.push_back(static_cast<double>(write.completion_time.count()) / ideal_time);
      max_wait = std::max({max_wait, write.first_placement_time, write.max_gap});
    }
    std::ranges::sort(slowdowns);
    const double p99_slowdown = slowdowns.at(kSenderCount * 99 / 100);
    EXPECT_LE(p99_slowdown, 3.0);
    RecordProperty("p99_slowdown", fmt::format("{:.3f}", p99_slowdown));
    return static_cast<double>(max_wait.count()) / ideal_time;
  }
};

// With a fair share, a flow of 1 MiB places a packet every 1/256 of the ideal time at the default
// MTU.
TEST_P(IncastTest, LongFlowsAllProgressAndFinishInTime) {
  EXPECT_LE(expect_bounded_completion("1MiB"), 0.25);
}

TEST_P(IncastTest, ShortFlowsFinishInTime) { expect_bounded_completion("64KiB"); }

TEST_P(IncastTest, FlowsFinishInTimeUnderFaults) {
  expect_bounded_completion("256KiB", R"(fault = [
    { target = "nic-link", nic = 0, plane = 0, kind = "drop", probability = 0.02, silent = true },
    { target = "spine", plane = 0, spine = 1, kind = "down", at = "50us", silent = true },
    { target = "fabric-link", plane = 0, leaf = 3, spine = 0, kind = "flap", period = "90us", down_time = "30us", silent = true },
  ])");
}

// Every NIC of the other hosts sends both writes. The first burst also loses packets of the second.
TEST_P(IncastTest, FirstWriteDoesNotWaitForTheRetransmissionsOfTheSecond) {
  const Scenario scenario = make_scenario(R"(
    fabric = { hosts = 513, nics_per_host = 1 }
    traffic = [{ pattern = "incast", senders = 512, size = "32KiB" },
               { pattern = "incast", senders = 512, size = "512KiB" }]
  )");
  std::vector<Picoseconds> completion_times;
  for (const fuzz::WriteRow& write : run_scenario(scenario).writes) {
    EXPECT_TRUE(write.is_ok());
    if (write.traffic_block == 0) {
      completion_times.push_back(write.completion_time);
    }
  }
  std::ranges::sort(completion_times);
  EXPECT_LE(completion_times.at(kSenderCount * 99 / 100), 3 * compute_fair_share_time(scenario));
}

SPRAY_INSTANTIATE_PROMISE_TEST(IncastTest);

// An idle connection starts a later step with its full credit.
TEST(ShortWriteIncastTest, OnePacketWritesKeepToTheirGrantsInALaterStep) {
  const Scenario scenario = parse_scenario(R"(
    fabric = { hosts = 65 }
    job = { steps = 2 }
    traffic = [{ pattern = "incast", size = "4KiB", writes = 160 }]
  )");
  const fuzz::RunRecord record = fuzz::record_run(scenario);
  EXPECT_EQ(fuzz::check_record(scenario, record), std::nullopt);
  std::map<std::pair<std::uint32_t, NicId>, std::vector<Picoseconds>> placement_times;
  for (const fuzz::WriteRow& write : record.writes) {
    placement_times.try_emplace({write.step, write.source}, 1, write.post_time)
        .first->second.push_back(write.placement_time);
  }
  Picoseconds max_stall_time{0};
  for (auto& [flow, times] : placement_times) {
    std::ranges::sort(times);
    std::adjacent_difference(times.begin(), times.end(), times.begin());
    max_stall_time = std::max(max_stall_time, *std::max_element(times.begin() + 1, times.end()));
  }
  EXPECT_LE(max_stall_time, 1ms);
  // The first burst of step 0 has no grant.
  EXPECT_LT(record.totals.counters.retransmitted_packets, record.totals.counters.data_packets);
}

// The highest p99 among the steps of a 512-to-1 incast.
Picoseconds measure_worst_p99(const std::vector<std::string>& overrides) {
  const Scenario scenario = parse_scenario(R"(
    fabric = { hosts = 65 }
    job = { steps = 3 }
    traffic = [{ pattern = "incast", size = 1 }]
  )",
                                           overrides);
  std::vector<std::vector<Picoseconds>> times(scenario.job.step_count);
  for (const fuzz::WriteRow& write : fuzz::record_run(scenario).writes) {
    EXPECT_TRUE(write.is_ok());
    if (write.traffic_block == 0) {
      times[write.step].push_back(write.completion_time - write.post_time);
    }
  }
  Picoseconds worst_time{0};
  for (std::vector<Picoseconds>& step_times : times) {
    std::ranges::sort(step_times);
    worst_time = std::max(worst_time, step_times.at(step_times.size() * 99 / 100));
  }
  return worst_time;
}

void expect_bounded_steps(const std::vector<std::string>& overrides, Picoseconds fair_time) {
  EXPECT_LE(measure_worst_p99(overrides), 3 * fair_time);
}

// Each fair-share time is an unloaded round trip plus the wire time on the working planes.
TEST(ShortWriteIncastTest, LonePacketsOnADeadLinkAreRepeatedInTime) {
  expect_bounded_steps(
      {"traffic.0.size=64",
       R"(fault.0={ target = "nic-link", nic = 0, plane = 1, kind = "down", silent = true })"},
      10'100ns);
}

// With this jitter, processor sharing gives a p99 of 12 us.
TEST(ShortWriteIncastTest, SilentlyDroppedMembersAreRepeatedInTime) {
  expect_bounded_steps({"traffic.0.size=9000", "traffic.0.jitter=50us", "fabric.trimming=false",
                        "transport.path_label=entropy"},
                       12us);
}

TEST(ShortWriteIncastTest, SendersDoNotRepeatTogetherOnLongLinks) {
  expect_bounded_steps({"traffic.0.size=32KiB", "fabric.trimming=false", "fabric.link_delay=5us"},
                       212us);
}

TEST(ShortWriteIncastTest, TrimmedShortPacketsDoNotWaitAsLongAsFullOnes) {
  expect_bounded_steps(
      {"traffic.0.size=5", "traffic.0.writes=8", "fabric.planes=2", "fabric.port_buffer=64KiB",
       "fabric.link_delay=500ns", "fabric.nics_per_leaf=256", "fabric.spines=8"},
      16'600ns);
}

TEST(ShortWriteIncastTest, FirstWritesUseAllOfMoreThanEightPlanes) {
  expect_bounded_steps({"traffic.0.size=4KiB", "fabric.planes=12"}, 23'500ns);
}

// One buffer of packets would pass in each round trip.
TEST(ShortWriteIncastTest, TrimmedSendersDoNotRepeatTogetherIntoSmallBuffers) {
  expect_bounded_steps(
      {"traffic.0.size=4KiB", "fabric.link_rate=400Gbps", "fabric.port_buffer=32KiB"}, 13'600ns);
}

TEST(ShortWriteIncastTest, ShortWritesFinishInTimeIfTheBufferIsFarBelowTheBandwidthDelayProduct) {
  expect_bounded_steps({"traffic.0.size=8KiB", "fabric.link_rate=800Gbps", "fabric.link_delay=3us",
                        "fabric.port_buffer=32KiB"},
                       29'500ns);
}

TEST(DeepBufferIncastTest, DeadPlaneIsNotTakenForAnOverload) {
  expect_bounded_steps(
      {"traffic.0.size=1MB", "job.steps=1", "fabric.trimming=false", "fabric.port_buffer=256MiB",
       R"(fault.0={ target = "plane", plane = 1, kind = "down", at = "300us", silent = true })"},
      5950us);
}

// The ring's write to the receiver takes 20 us of that time.
TEST(MixedIncastTest, SendersResumeWhenAWriteOfHighPriorityEnds) {
  EXPECT_LE(
      measure_worst_p99(
          {"traffic.0.size=64KiB",
           R"(traffic.1={ pattern = "ring", hosts = "0-1", size = "2MB", priority = "high" })"}),
      370us * 1.25);
}

// The incast has a third of the receiver's rate, and a fair-share time of 13 us.
const std::vector<std::string> kBesideLongWrite = {
    "fabric.hosts=66", "traffic.0.size=20kB", "traffic.0.jitter=300us", "traffic.0.hosts=0-64",
    R"(traffic.1={ pattern = "incast", hosts = "0,65", senders = 1, size = "64MB" })"};

TEST(MixedIncastTest, LongWriteLeavesRoomForShortOnes) {
  EXPECT_LE(measure_worst_p99(kBesideLongWrite), 5 * 13us);
}

// Lone packets beside eight long writes have a fair-share time of 10 us.
TEST(MixedIncastTest, ShortWritesBesideALongOneFinishInTime) {
  std::vector<std::string> overrides = kBesideLongWrite;
  overrides.insert(overrides.end(), {"traffic.0.size=4kB", "traffic.0.jitter=100us",
                                     "traffic.1.senders=8", "traffic.1.size=8MB"});
  expect_bounded_steps(overrides, 10us);
}

TEST(MixedIncastTest, TinyFirstWritesFinishInTimeBeforeLargeOnes) {
  expect_bounded_steps(
      {"job.steps=1", "traffic.0.size=64", R"(traffic.1={ pattern = "incast", size = "1MiB" })"},
      10us);
}

const std::vector<std::string> kFullPacketBeforeLargeWrite = {
    "job.steps=1", "traffic.0.size=4KiB", R"(traffic.1={ pattern = "incast", size = "256KiB" })"};

TEST(MixedIncastTest, TrimmedFirstWritesFinishInTimeBeforeLargeOnes) {
  expect_bounded_steps(kFullPacketBeforeLargeWrite, 30'700ns);
}

TEST(MixedIncastTest, SilentlyDroppedFirstWritesFinishInTimeBeforeLargeOnes) {
  std::vector<std::string> overrides = kFullPacketBeforeLargeWrite;
  overrides.emplace_back("fabric.trimming=false");
  expect_bounded_steps(overrides, 30'700ns);
}

}  // namespace
}  // namespace spray::promises
