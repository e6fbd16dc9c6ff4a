#include <gtest/gtest.h>

#include "fuzz/record_checker.hpp"
#include "fuzz/scenario_generator.hpp"
#include "scenario/parser.hpp"

// Minimized scenarios that once broke a promise, and that the first 1,000 seeds do not reach.
namespace spray::fuzz {
namespace {

void expect_no_violation(std::string_view text) {
  EXPECT_EQ(check_scenario(parse_scenario(text)).violation, std::nullopt);
}

TEST(RegressionTest, RejectionOnSlowRouteFailsTheWrite) {
  expect_no_violation(R"(
    seed = 1229361
    fabric = { hosts = 8, nics_per_host = 2, planes = 1, cabling = "rail-optimized", nics_per_leaf = 1, spines = 2, link_rate = "25Gbps", port_buffer = 8320 }
    transport = { timeout = "2131200ns" }
    traffic = [{ pattern = "ring", size = "60KiB", hosts = "0-1", start = "32us" }]
    fault = [
      { target = "plane", kind = "delay", extra_delay = "96033519ps", at = "51718592ps" },
      { target = "host", kind = "crash", host = 0, at = "68265344ps", duration = "13094921ps" },
    ])");
}

TEST(RegressionTest, DelayedDuplicateOfProbeDoesNotStretchLossDeadline) {
  expect_no_violation(R"(
    seed = 1037759
    fabric = { hosts = 35, nics_per_host = 1, nics_per_leaf = 1, spines = 4, link_rate = "56Gbps", link_delay = "5us", port_buffer = 8320 }
    transport = { timeout = "4594286ns" }
    traffic = [{ pattern = "all-to-all", size = 1, hosts = "2-34", group_size = 10, placement = "strided" }]
    fault = [
      { target = "plane", kind = "duplicate", plane = 6, probability = 0.02, extra_delay = "5521747525ps", at = "161353788ps", duration = "4513933766ps" },
      { target = "nic", kind = "flap", nic = 33, period = "73453736ps", down_time = "55090302ps", at = "13361794ps", duration = "6275872125ps", direction = "down", silent = true },
    ])");
}

TEST(RegressionTest, AcknowledgementsDoNotQueueWithoutBoundAtDegradedPort) {
  expect_no_violation(R"(
    seed = 1023612
    fabric = { hosts = 8, nics_per_host = 1, planes = 2, nic_ports = "one-plane", nics_per_leaf = 7, link_rate = "56Gbps", link_delay = "500ns", port_buffer = "40KiB" }
    transport = { mtu = 256, timeout = "65212260ns" }
    traffic = [{ pattern = "incast", size = 69035, senders = 7, receiver = 2 }]
    fault = [
      { target = "plane", kind = "degrade", plane = 0, rate = "9333333333bps", duration = "263333206ps" },
      { target = "nic-link", kind = "degrade", nic = 2, plane = 0, rate = "4307692307bps", at = "56073511ps", direction = "up" },
    ])");
}

TEST(RegressionTest, RejectionAvoidsDeadReturnPath) {
  expect_no_violation(R"(
    seed = 2221924
    fabric = { hosts = 11, nics_per_host = 3, planes = 2, nics_per_leaf = 4, link_delay = "130ns", switch_latency = "400ns", port_buffer = 8704, trimming = false }
    transport = { mtu = 1024, timeout = "1763136ns" }
    traffic = [{ pattern = "all-to-all", size = 1025, hosts = "6-7" }]
    fault = [
      { target = "nic-link", kind = "down", nic = 19, plane = 0, direction = "down", silent = true },
      { target = "host", kind = "crash", host = 7, at = "3611309ps", duration = "388021ps" },
    ])");
}

TEST(RegressionTest, StallThatLooksLikeCongestionEndsInProbes) {
  expect_no_violation(R"(
    seed = 2342352
    fabric = { hosts = 11, nics_per_host = 2, planes = 16, nics_per_leaf = 2, spines = 1, link_rate = "3200Gbps", switch_latency = "70ns", port_buffer = 8704, trimming = false }
    transport = { path_selection = "reps", mtu = 1024, timeout = "849616ns" }
    job = { steps = 2, step_period = "42110710ps" }
    traffic = [{ pattern = "all-to-all", size = 1 }]
    fault = [{ target = "spine", kind = "down", plane = 5, spine = 0, at = "16212623ps" }])");
}

TEST(RegressionTest, LateDuplicatesAreNoProgress) {
  expect_no_violation(R"(
    seed = 2100752
    fabric = { hosts = 2, nics_per_host = 1, planes = 3, nics_per_leaf = 5, spines = 1, link_rate = "56Gbps", port_buffer = "10KiB" }
    transport = { mtu = 256, timeout = "50286ns" }
    traffic = [{ pattern = "all-to-all", size = 89600 }]
    fault = [
      { target = "nic", kind = "delay", nic = 1, extra_delay = "14672868ps", at = "2864063ps" },
      { target = "plane", kind = "down", plane = 0, at = "24511055ps", silent = true },
    ])");
}

TEST(RegressionTest, LateAcknowledgementsExtendLossDeadline) {
  expect_no_violation(R"(
    seed = 2298010
    fabric = { hosts = 11, nics_per_host = 4, planes = 1, nics_per_leaf = 3, link_rate = "25Gbps", link_delay = "500ns", switch_latency = "70ns", port_buffer = "10KiB" }
    transport = { mtu = 256, timeout = "1466us" }
    traffic = [{ pattern = "incast", size = 4608, senders = 24, receiver = 19 }]
    fault = [{ target = "plane", kind = "degrade", rate = "2083333333bps", silent = true }])");
}

TEST(RegressionTest, ConnectionLockedOutOfFullQueueDoesNotTimeOut) {
  for (const std::string jitter : {"0us", "24us"}) {
    expect_no_violation(R"(
      seed = 3151933
      fabric = { hosts = 8, nics_per_host = 4, planes = 1, cabling = "rail-optimized", nics_per_leaf = 3, port_buffer = 72512, trimming = false }
      transport = { congestion_control = "nscc", mtu = 9000, timeout = "2830336ns" }
      fault = [{ target = "plane", kind = "degrade", rate = "11111111111bps", at = "264211458ps" }]
      traffic = [{ pattern = "incast", size = "378kB", writes = 2, senders = 26, receiver = 7, jitter = ")" +
                        jitter + "\" }]");
  }
}

TEST(RegressionTest, ConnectionLockedOutOfOnePacketQueueDoesNotTimeOut) {
  expect_no_violation(R"(
    seed = 4038517
    fabric = { hosts = 6, nics_per_host = 4, planes = 1, nics_per_leaf = 7, spines = 1, port_buffer = 4160, trimming = false }
    transport = { timeout = "1032960ns" }
    traffic = [
      { pattern = "ring", size = 0, hosts = "3-4", placement = "strided", jitter = "24us" },
      { pattern = "incast", size = 626006, senders = 7, receiver = 16 },
    ]
    fault = [{ target = "spine", kind = "degrade", rate = "7692307692bps", at = "88123276ps" }])");
}

// The plane is up for long enough for one round trip, but not for a probe and then the data.
TEST(RegressionTest, DataGetsThroughTheShortUpTimeOfAFlap) {
  expect_no_violation(R"(
    seed = 5288196
    fabric = { hosts = 9, nics_per_host = 4, planes = 1, nics_per_leaf = 7, spines = 8, link_delay = "5us", signal_delay = "1us", port_buffer = "34KiB", trimming = false }
    transport = { mtu = 1024, timeout = "146112us" }
    job = { steps = 2, step_period = "200696320ns" }
    traffic = [{ pattern = "all-to-all", size = 1 }]
    fault = [{ target = "plane", kind = "flap", period = "140921989ps", down_time = "88076243ps" }])");
}

// The leaf is up for 6.7 us: long enough for a probe and its reply, but not for data and its ACK.
TEST(RegressionTest, WritesSucceedThroughUpTimeBelowDataRoundTrip) {
  const Verdict verdict = check_scenario(parse_scenario(R"(
    seed = 6153173
    fabric = { hosts = 2, nics_per_host = 1, planes = 1, nics_per_leaf = 8, link_rate = "56Gbps", switch_latency = "400ns", port_buffer = 9064, signal_delay = "0us" }
    transport = { mtu = 9000, timeout = "58392018ns" }
    job = { step_period = "2131541948ns" }
    traffic = [{ pattern = "incast", size = [1271844, "2052kB"], writes = 6, senders = 1, receiver = 1 }]
    fault = [
      { target = "nic", kind = "down", nic = 1, at = "1570946415ps", duration = "6189473735ps", direction = "up", silent = true },
      { target = "leaf", kind = "flap", period = "53648992ps", down_time = "46942868ps" },
    ])"));
  EXPECT_EQ(verdict.violation, std::nullopt);
  EXPECT_EQ(verdict.coverage.error_count, 0);
}

// The delay holds the window at one packet, and the flap loses four packets in five.
TEST(RegressionTest, OnePacketWindowAdvancesThroughSlowFlappingLink) {
  expect_no_violation(R"(
    seed = 25243604
    fabric = { hosts = 2, nics_per_host = 1, planes = 3, nic_ports = "one-plane", nics_per_leaf = 8, link_rate = "25Gbps", switch_latency = "70ns", port_buffer = "130KiB" }
    transport = { congestion_control = "nscc", timeout = "14154us" }
    job = { step_period = "1817920800ps" }
    traffic = [{ pattern = "ring", size = 5464063 }]
    fault = [
      { target = "nic-link", kind = "flap", nic = 1, plane = 0, period = "11923299ps", down_time = "8942474ps" },
      { target = "plane", kind = "delay", plane = 0, extra_delay = "101854185ps", at = "2699612388ps" },
    ])");
}

// At 128 probes a timeout, the senders' probes alone are four times the receiver's link rate.
TEST(RegressionTest, ProbesDoNotStarveIncastOnSlowPlane) {
  expect_no_violation(R"(
    seed = 54080000
    fabric = { hosts = 10, nics_per_host = 3, planes = 1, nics_per_leaf = 5, spines = 5, link_rate = "25Gbps", link_delay = "130ns", switch_latency = "70ns", port_buffer = 640, control_buffer = 640, trimming = false }
    transport = { mtu = 256, timeout = "248400ns" }
    traffic = [{ pattern = "incast", size = 1023, writes = 2, senders = 24, receiver = 29 }]
    fault = [{ target = "plane", kind = "degrade", plane = 0, rate = "1666666666bps" }])");
}

TEST(RegressionTest, IncastOfShortWritesSendsFewQueries) {
  const auto record = record_run(parse_scenario(R"(
    seed = 1205
    fabric = { hosts = 16, nics_per_leaf = 32, spines = 32, port_buffer = "256KiB", trimming = false }
    traffic = [{ pattern = "incast", size = [162, 1627], writes = 256, senders = 120, receiver = 18, jitter = "30us" }])"));

  EXPECT_LT(record.totals.counters.control_packets, 2 * record.totals.counters.data_packets);
}

// A 4-byte write is posted while 130 packets of its connection await retransmission.
TEST(RegressionTest, ShortPostDoesNotStarveEarlierRetransmissions) {
  EXPECT_EQ(check_scenario(generate_basic_scenario(21008037)).violation, std::nullopt);
}

// Each probe or reply follows a data packet and an ACK, and that ACK fills the control buffer.
TEST(RegressionTest, AcksDoNotLockProbesOutOfControlBuffer) {
  expect_no_violation(R"(
    seed = 17878002
    fabric = { hosts = 3, nics_per_host = 1, planes = 1, nics_per_leaf = 5, link_rate = "56Gbps", switch_latency = "400ns", port_buffer = 8320, control_buffer = 64 }
    transport = { timeout = "1634286ns" }
    traffic = [
      { pattern = "incast", size = [203, "104KiB"], writes = 6, overlap = true, senders = 2, receiver = 2, start = "10400ns", jitter = "10400ns" },
      { pattern = "ring", size = 1071787, group_size = 2, placement = "random", rounds = 2, start = "10400ns", jitter = "31200ns" },
      { pattern = "incast", size = 3330049, senders = 1, receiver = 1, jitter = "31200ns" },
    ]
    fault = [{ target = "plane", kind = "degrade", plane = 0, rate = "3500Mbps" }])");
}

// At 128 probes a timeout, a leaf's connections would offer its uplink ten times its rate.
TEST(RegressionTest, ProbesDoNotDisplaceTheirRepliesOnSlowUplink) {
  expect_no_violation(R"(
    seed = 8126003
    fabric = { hosts = 34, nics_per_host = 3, planes = 1, nics_per_leaf = 20, spines = 1, link_rate = "25Gbps", link_delay = "500ns", switch_latency = "400ns", port_buffer = 8704, control_buffer = 64 }
    transport = { mtu = 1024, timeout = "1614848ns" }
    traffic = [{ pattern = "all-to-all", size = [16, 1023], group_size = 26, placement = "contiguous", skew = 1.5 }]
    fault = [{ target = "plane", kind = "degrade", plane = 0, rate = "1666666666bps" }])");
}

// The planes are up for less than a round trip, so about 10,000 one-packet connections time out.
TEST(RegressionTest, ProbesOfManySilentPeersStayWithinPacketLimit) {
  Scenario scenario = parse_scenario(R"(
    fabric = { hosts = 72, nics_per_host = 2, nics_per_leaf = 5, spines = 6, link_rate = "400Gbps", switch_latency = "70ns", port_buffer = "10KiB" }
    transport = { mtu = 256, timeout = "2718us" }
    traffic = [{ pattern = "all-to-all", size = 256 }]
    fault = [{ target = "plane", kind = "flap", plane = 0, period = "23113752ps", down_time = "17335314ps", silent = true }])");
  for (Fault fault = scenario.faults[0]; ++fault.plane < scenario.fabric.plane_count;) {
    scenario.faults.push_back(fault);
  }
  EXPECT_EQ(check_scenario(scenario).violation, std::nullopt);
}

// The timeout caps the loss deadline below the round trip, so every NACK comes after its repeat.
TEST(RegressionTest, LateNacksDoNotPostponeTimeout) {
  expect_no_violation(R"(
    seed = 3240
    fabric = { hosts = 7, nics_per_host = 4, nic_ports = "one-plane", nics_per_leaf = 5, spines = 1, link_rate = "25Gbps", port_buffer = 640 }
    transport = { congestion_control = "nscc", mtu = 256, timeout = "9024ns" }
    traffic = [{ pattern = "all-to-all", size = 1536, placement = "contiguous", skew = 1.5 }]
    fault = [{ target = "fabric-link", kind = "degrade", plane = 2, leaf = 1, spine = 0, rate = "1666666666bps", direction = "down" }])");
}

// A repeat avoids one of two planes, and the rotation's spine is retired in the other.
TEST(RegressionTest, RetransmissionDoesNotIdleAtRetiredSpine) {
  EXPECT_EQ(check_scenario(generate_basic_scenario(20358195)).violation, std::nullopt);
  EXPECT_EQ(check_scenario(generate_basic_scenario(20428909)).violation, std::nullopt);
}

TEST(RegressionTest, PollsSkipNeighborsInOtherPlanes) {
  expect_no_violation(R"(
    seed = 20423437
    fabric = { hosts = 6, nics_per_host = 3, planes = 2, nic_ports = "one-plane", cabling = "rail-optimized", nics_per_leaf = 4, spines = 1, link_rate = "10Gbps", switch_latency = "70ns", port_buffer = "130KiB" }
    traffic = [{ pattern = "all-to-all", size = 72192, hosts = "3-5", placement = "random" }])");
}

TEST(RegressionTest, ProbesDoNotFillDegradedLink) {
  expect_no_violation(R"(
    seed = 2298010
    fabric = { hosts = 11, nics_per_host = 4, planes = 1, nics_per_leaf = 3, link_rate = "25Gbps", link_delay = "500ns", switch_latency = "70ns", port_buffer = "10KiB" }
    transport = { mtu = 256 }
    traffic = [{ pattern = "incast", size = 4608, senders = 24, receiver = 19 }]
    fault = [{ target = "plane", kind = "degrade", rate = "2083333333bps", silent = true }])");
}

TEST(RegressionTest, LeafReportsDoNotFillSlowPort) {
  for (const std::string fault : {R"(target = "nic", nic = 4)", R"(target = "plane", plane = 0)",
                                  R"(target = "nic", nic = 3)", R"(target = "nic", nic = 0)"}) {
    const RunRecord record = record_run(parse_scenario(R"(
      fabric = { hosts = 5, nics_per_host = 1, planes = 1, nics_per_leaf = 3, spines = 2 }
      traffic = [{ pattern = "incast", size = 4096, senders = 4 }]
      fault = [{ kind = "degrade", rate = "10Mbps", )" +
                                                       fault + " }]"));
    EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok)) << fault;
  }
}

// The minimized scenario that `spray fuzz` 0.2.0 saved for `seed`.
void expect_no_violation_for_seed(const std::string& seed) {
  const std::string directory =
      SPRAY_SOURCE_DIRECTORY "/tests/scenarios/fuzz/scenarios/seed-" + seed;
  EXPECT_EQ(check_scenario(load_scenario(directory + "/scenario.toml")).violation, std::nullopt)
      << seed;
}

// The last leaf has no NIC in the plane of the reported link.
TEST(RegressionTest, LinkTestTowardsALeafWithoutItsPlaneEnds) {
  expect_no_violation_for_seed("70000509");
}

TEST(RegressionTest, StepWaitsForTheActivationOfAWriteThatIsDeliveredAfterItsTimeout) {
  expect_no_violation_for_seed("610447");
}

// NIC 0 is busy with another peer, and the loss deadline of 8 ms exceeds the timeout.
TEST(RegressionTest, DeepBuffersDoNotTurnABriefOutageIntoATimeout) {
  for (const std::string fault :
       {R"(target = "host", host = 2, kind = "pause", duration = "100us")",
        R"(target = "nic-link", nic = 2, plane = 1, kind = "down", silent = true)"}) {
    const RunRecord record = record_run(parse_scenario(R"(
      fabric = { hosts = 3, nics_per_host = 1, port_buffer = "32MiB" }
      transport = { timeout = "2ms" }
      traffic = [{ pattern = "ring", hosts = "0-1", size = "450MB" },
                 { pattern = "ring", hosts = "0,2", size = 4096, writes = 8 }]
      fault = [{ )" + fault + " }]"));
    EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok)) << fault;
  }
}

TEST(RegressionTest, SilentConnectionsProbeDuringTheDataPause) {
  const RunRecord record = record_run(parse_scenario(R"(
    fabric = { hosts = 96, nics_per_host = 1, planes = 2, spines = 1, control_buffer = 64, port_buffer = 4160 }
    transport = { path_label = "entropy", timeout = "2ms" }
    traffic = [{ pattern = "all-to-all", size = 30000 }]
    fault = [{ target = "fabric-link", kind = "flap", at = "100us", direction = "down", silent = true, period = "13410ns", down_time = "12069ns" }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// Each packet takes 0.5 ms, and the first bursts queue for a large part of the timeout.
TEST(RegressionTest, IncastIntoBuffersDeeperThanTheTimeoutCausesNoError) {
  const RunRecord record = record_run(parse_scenario(R"(
    seed = 966
    fabric = { hosts = 33, nics_per_host = 1, nics_per_leaf = 8, link_rate = "1Gbps", link_delay = "50ns", port_buffer = "1GiB", ecn = [0.0, 1.0] }
    hardware = { preset = "typical" }
    transport = { path_label = "entropy", mtu = 65536 }
    job = { steps = 3 }
    traffic = [{ pattern = "incast", size = 11915636, senders = 32 }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// The queue grows to several timeouts, and repeats of queued packets would lengthen it.
TEST(RegressionTest, SlowDeepIncastKeepsItsQueuedPackets) {
  const RunRecord record = record_run(parse_scenario(R"(
    fabric = { hosts = 129, nics_per_host = 1, nics_per_leaf = 8, planes = 2, link_rate = "1Gbps", port_buffer = "16MiB" }
    transport = { path_label = "entropy", timeout = "20ms" }
    traffic = [{ pattern = "incast", size = 300000, senders = 128 }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// The loss deadline is as long as the timeout.
TEST(RegressionTest, DeepIncastProbesItsReceiverBeforeTheTimeout) {
  const RunRecord record = record_run(parse_scenario(R"(
    seed = 4
    fabric = { hosts = 129, nics_per_host = 1, nics_per_leaf = 8, planes = 2, link_rate = "1Gbps", port_buffer = "4MiB", trimming = false }
    transport = { path_label = "entropy" }
    traffic = [{ pattern = "incast", size = 77519, senders = 128 }]
    fault = [{ target = "plane", plane = 0, kind = "down", silent = true, at = "100us" }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// A retransmission waits in the queue for longer than the progress timeout.
TEST(RegressionTest, DeadPlaneCausesNoTimeoutBehindDeepQueue) {
  const RunRecord record = record_run(parse_scenario(R"(
    seed = 304
    fabric = { hosts = 65, nics_per_host = 1, nics_per_leaf = 32, planes = 2, spines = 2, link_rate = "1Gbps", port_buffer = "64MiB" }
    transport = { path_label = "entropy", timeout = "20ms" }
    traffic = [{ pattern = "incast", size = 300000, senders = 64 }]
    fault = [{ target = "plane", plane = 0, kind = "down", silent = true, at = "0us" }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// The last answer precedes the outage by the queueing delay.
TEST(RegressionTest, OutageShorterThanTheTimeoutCausesNoErrorOnSlowLinks) {
  for (const std::string fault : {R"(target = "host", host = 0, kind = "pause")",
                                  R"(target = "nic", nic = 0, kind = "down", silent = true)"}) {
    for (const std::string duration : {"4ms", "4.95ms", "1s"}) {
      std::string text = R"(
        fabric = { hosts = 33, nics_per_host = 1, planes = 2, link_rate = "1Gbps", port_buffer = "4MiB" }
        transport = { timeout = "5ms" }
        traffic = [{ pattern = "incast", size = 300000, senders = 32 }]
        fault = [{ at = "12ms", )";
      text.append(fault).append(", duration = '").append(duration).append("' }]");
      const RunRecord record = record_run(parse_scenario(text));
      EXPECT_EQ(std::ranges::all_of(record.writes, &WriteRow::is_ok), duration != "1s")
          << fault << ", " << duration;
    }
  }
}

// The timeout has 12 round trips, and one probe in four returns.
TEST(RegressionTest, DeadSpineCausesNoTimeoutOnLongLinks) {
  const RunRecord record = record_run(parse_scenario(R"(
    fabric = { hosts = 64, nics_per_host = 1, planes = 1, nics_per_leaf = 2, link_delay = "1ms" }
    transport = { path_label = "entropy" }
    traffic = [{ pattern = "all-to-all", size = 8 }]
    fault = [{ target = "spine", kind = "down", silent = true }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// One packet of each sender in a sixteenth of the timeout would be 43 times the receiver's rate.
TEST(RegressionTest, SlowReceiverKeepsItsGrantUnderAShortTimeout) {
  const RunRecord record = record_run(parse_scenario(R"(
    seed = 23
    fabric = { hosts = 33, nics_per_host = 1, planes = 2, link_rate = "1Gbps", port_buffer = "16MiB", trimming = false }
    transport = { path_label = "entropy", timeout = "2ms" }
    traffic = [{ pattern = "incast", size = 775193, senders = 32 }]
    fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "100Mbps", silent = true }])"));
  for (const WriteRow& write : record.writes) {
    EXPECT_TRUE(write.is_ok());
    EXPECT_LE(write.completion_time, std::chrono::seconds{2});  // Twice the wire time.
  }
}

// Other senders lock a connection out of the full queue for longer than its progress timeout.
TEST(RegressionTest, LockoutAtADegradedReceiverCausesNoTimeout) {
  const RunRecord record = record_run(parse_scenario(R"(
    seed = 27
    fabric = { hosts = 65, nics_per_host = 1, nics_per_leaf = 4, planes = 1, link_rate = "1Gbps", trimming = false }
    transport = { timeout = "5ms" }
    traffic = [{ pattern = "incast", size = 77519, senders = 64 }]
    fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "100Mbps" }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// One probe of each sender takes an eighth of the timeout, and has priority over the data.
TEST(RegressionTest, ProbesDoNotStarveADegradedReceiver) {
  const RunRecord record = record_run(parse_scenario(R"(
    seed = 0
    fabric = { hosts = 129, nics_per_host = 1, nics_per_leaf = 8, planes = 1, link_rate = "1Gbps" }
    transport = { timeout = "5ms" }
    traffic = [{ pattern = "incast", size = 77519, senders = 128 }]
    fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "100Mbps" }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// The receiver can send one reply to each sender in a tenth of the timeout.
TEST(RegressionTest, SlowProbeRepliesDoNotQueueWithoutBound) {
  const RunRecord record = record_run(parse_scenario(R"(
    fabric = { hosts = 501, planes = 1 }
    traffic = [{ pattern = "incast", size = 64, senders = 2000 }]
    fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "100Mbps", direction = "up" }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// The receiver's first ACKs of a step are timely. With short timers its queries would then fill its
// own slow link with replies.
TEST(RegressionTest, LastingDegradationKeepsItsTimersInLaterSteps) {
  for (int seed = 1; seed <= 4; ++seed) {
    const RunRecord record = record_run(parse_scenario("seed = " + std::to_string(seed) + R"(
      fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 4, planes = 2, trimming = false }
      transport = { timeout = "20ms" }
      job = { steps = 6 }
      traffic = [{ pattern = "ring", size = 600000 }]
      fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "20Mbps", direction = "down" }])"));
    EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok)) << seed;
  }
}

TEST(RegressionTest, SlowReplyOfAnEarlierStepDoesNotThinOutProbes) {
  for (int seed = 1; seed <= 12; ++seed) {
    const RunRecord record = record_run(parse_scenario("seed = " + std::to_string(seed) + R"(
      fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 4 }
      job = { steps = 2 }
      traffic = [{ pattern = "all-to-all", size = "1MiB" }]
      fault = [
        { target = "nic", nic = 0, kind = "flap", period = "1ms", down_time = "900us", silent = true, at = "300020us" },
        { target = "nic", nic = 0, kind = "degrade", rate = "10Mbps", at = "10us", duration = "20ms" },
      ])"));
    EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok)) << seed;
  }
}

// The link carries six headers of each sender in a timeout.
TEST(RegressionTest, ShortTimeoutAtADegradedReceiverCausesNoError) {
  const RunRecord record = record_run(parse_scenario(R"(
    seed = 13
    fabric = { hosts = 65, nics_per_host = 1, nics_per_leaf = 8, planes = 2, link_rate = "10Gbps", trimming = false, port_buffer = "1MiB" }
    transport = { timeout = "2ms", path_label = "entropy" }
    traffic = [{ pattern = "incast", size = 20000, senders = 64 }]
    fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "100Mbps" }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// The link carries fewer than two headers of each sender in a timeout.
TEST(RegressionTest, FirstQueriesOfAnIncastCauseNoError) {
  const RunRecord record = record_run(parse_scenario(R"(
    fabric = { hosts = 257, nics_per_host = 1, nics_per_leaf = 8, planes = 1 }
    transport = { timeout = "2ms" }
    traffic = [{ pattern = "incast", size = 64, senders = 256 }]
    fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "100Mbps" }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// A full queue takes over four timeouts to drain.
TEST(RegressionTest, QueueLongerThanTheProgressTimeoutCausesNoError) {
  const RunRecord record = record_run(parse_scenario(R"(
    fabric = { hosts = 4, nics_per_host = 1, nics_per_leaf = 2, planes = 1 }
    transport = { timeout = "10ms" }
    traffic = [{ pattern = "ring", size = 300000 }]
    fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "20Mbps" }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// The probes of NIC 7's retired labels must not fill the control class of the link into NIC 0.
TEST(RegressionTest, LabelProbesDoNotStarveADegradedNic) {
  const RunRecord record = record_run(parse_scenario(R"(
    fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 2, link_rate = "400Gbps", port_buffer = "1MiB" }
    transport = { timeout = "10ms", path_label = "entropy" }
    traffic = [{ pattern = "ring", size = 1828672 }]
    fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "20Mbps" }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// The timeout is about four round trips, so the probe intervals are far below one.
TEST(RegressionTest, ProbesWithAShortTimeoutStayWithinPacketLimit) {
  expect_no_violation(R"(
    seed = 503086
    fabric = { hosts = 48, nics_per_host = 1, planes = 1, nics_per_leaf = 5, spines = 1, link_rate = "800Gbps", link_delay = "5us", switch_latency = "70ns" }
    transport = { timeout = "178320ns" }
    traffic = [{ pattern = "all-to-all", size = 1, group_size = 16 }]
    fault = [{ target = "plane", kind = "flap", plane = 0, period = "27500723ps", down_time = "6875180ps", silent = true }])");
}

// The leaf is up for long enough to pass a probe or its held reply, but hardly any data.
TEST(RegressionTest, SlowStallWithHeldRepliesStaysWithinPacketLimit) {
  expect_no_violation(R"(
    fabric = { hosts = 3, nics_per_host = 1, planes = 1, nics_per_leaf = 2, spines = 3, link_rate = "56Gbps", switch_latency = "400ns", port_buffer = "130KiB", signal_delay = "1us" }
    transport = { timeout = "209485800ns" }
    job = { steps = 3, step_period = "0us" }
    traffic = [{ pattern = "ring", size = [42, 569343], writes = 6, group_size = 2, placement = "strided", stride = 3 }]
    fault = [{ target = "leaf", kind = "flap", leaf = 1, period = "6366624ps", down_time = "4774968ps", at = "23945262ps" }])");
}

// One write needs over 64 replies, one in each period.
TEST(RegressionTest, BriefUpTimesKeepTheProbesFast) {
  const RunRecord record = record_run(parse_scenario(R"(
    seed = 746
    fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 1, planes = 2, spines = 2, link_rate = "200Gbps" }
    transport = { path_label = "entropy" }
    job = { steps = 2 }
    traffic = [{ pattern = "ring", size = 516 }]
    fault = [{ target = "nic", nic = 0, kind = "flap", period = "1ms", down_time = "998us", direction = "down" }])"));
  EXPECT_EQ(std::ranges::count_if(record.writes, &WriteRow::is_ok), 16);
}

// A probe's reply takes 20 ms on the only plane that reaches NIC 0.
TEST(RegressionTest, DataProbesOnADeadPlaneDoNotHideADelayedOne) {
  for (int seed = 4; seed <= 5; ++seed) {
    const RunRecord record = record_run(parse_scenario("seed = " + std::to_string(seed) + R"(
      fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 2, planes = 2 }
      transport = { path_label = "entropy" }
      job = { steps = 2, step_period = "1ms" }
      traffic = [{ pattern = "all-to-all", size = 33368 }]
      fault = [
        { target = "plane", plane = 0, kind = "delay", at = "5us", extra_delay = "2454us" },
        { target = "nic-link", nic = 0, plane = 1, kind = "down", at = "30us", silent = true },
      ])"));
    EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok)) << seed;
  }
}

// One packet delays a probe by less than a round trip, but the queue exceeds the timeout.
TEST(RegressionTest, SlowQueueWithPromptProbesCausesNoError) {
  const RunRecord record = record_run(parse_scenario(R"(
    seed = 10
    fabric = { hosts = 8, nics_per_host = 1, planes = 2, port_buffer = "4MiB", link_delay = "5us" }
    transport = { timeout = "20ms", mtu = 512 }
    job = { steps = 3, step_period = "1ms" }
    traffic = [{ pattern = "incast", size = 39552, senders = 7 }]
    fault = [{ target = "nic", nic = 0, direction = "down", kind = "degrade", rate = "112Mbps", at = "1us" }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

TEST(RegressionTest, ProbesDoNotFillTheBacklogOfASlowNic) {
  const RunRecord record = record_run(parse_scenario(R"(
    seed = 208
    fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 16, planes = 4, trimming = false }
    hardware = { preset = "typical" }
    transport = { timeout = "10ms" }
    job = { steps = 2, step_period = "5ms" }
    traffic = [{ pattern = "all-to-all", size = 414 }]
    fault = [
      { target = "nic", nic = 0, kind = "degrade", rate = "1Mbps", direction = "up" },
      { target = "nic", nic = 0, kind = "down", silent = true, at = "10us", duration = "4181us" },
    ])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

TEST(RegressionTest, HeavyLossOnOnePlaneCausesNoError) {
  const RunRecord record = record_run(parse_scenario(R"(
    fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4, planes = 1 }
    traffic = [{ pattern = "incast", senders = 15, size = 20000 }]
    fault = [{ target = "nic", nic = 0, kind = "drop", probability = 0.9 }])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// NIC 0 reaches NIC 9 only through a link that is signalled down, and NIC 9 likewise.
TEST(RegressionTest, OppositeTransmitOnlyPortsCauseNoError) {
  const RunRecord record = record_run(parse_scenario(R"(
    fabric = { hosts = 12, nics_per_host = 1, nics_per_leaf = 4, planes = 2 }
    job = { steps = 2 }
    traffic = [{ pattern = "all-to-all", size = "128KiB" }]
    fault = [
      { target = "nic-link", nic = 0, plane = 0, kind = "down", direction = "down" },
      { target = "nic-link", nic = 9, plane = 1, kind = "down", direction = "down" },
    ])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// No plane of NIC 0 works in both directions.
TEST(RegressionTest, OneWayPortsWithManyPeersCauseNoError) {
  const RunRecord record = record_run(parse_scenario(R"(
    fabric = { hosts = 40, nics_per_host = 1, nics_per_leaf = 8, planes = 2 }
    traffic = [{ pattern = "all-to-all", size = "16KiB" }]
    fault = [
      { target = "nic-link", nic = 0, plane = 0, kind = "down", direction = "up" },
      { target = "nic-link", nic = 0, plane = 1, kind = "down", direction = "down" },
    ])"));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &WriteRow::is_ok));
}

// One probe in 400 is answered on its own plane, and a timeout has about 1,400.
TEST(RegressionTest, HeavyLossCausesNoLongSilence) {
  for (const std::string seed : {"seed=1", "seed=6"}) {
    const RunRecord record = record_run(parse_scenario(R"(
      fabric = { hosts = 2, nics_per_host = 1, nics_per_leaf = 1, spines = 4 }
      traffic = [{ pattern = "incast", senders = 1, size = "8MB" }]
      fault = [{ target = "nic", nic = 0, kind = "drop", probability = 0.95 }])",
                                                       {seed}));
    EXPECT_TRUE(record.writes.at(0).is_ok()) << seed;
    EXPECT_LE(record.writes.at(0).completion_time, std::chrono::milliseconds{50}) << seed;
  }
}

// The packets that survive could carry the write in 1.6 ms.
TEST(RegressionTest, WriteUnderHeavyLossTakesAtMostTenTimesItsIdealTime) {
  const std::string text = R"(
    fabric = { hosts = 2, nics_per_host = 1, nics_per_leaf = 1, spines = 4 }
    traffic = [{ pattern = "incast", senders = 1, size = "8MB" }]
    fault = [{ target = "nic", nic = 0, kind = "drop", probability = 0.95 }])";
  Picoseconds completion_time{0};
  for (const std::string seed : {"seed=1", "seed=2"}) {
    completion_time = std::max(
        completion_time, record_run(parse_scenario(text, {seed})).writes.at(0).completion_time);
  }
  EXPECT_LE(completion_time, std::chrono::milliseconds{16});
}

// From seed 1000000100187. The NICs receive nothing while they wait for the crashed host.
TEST(RegressionTest, FastFlapAtMostDoublesTheControlPackets) {
  const std::string text = R"(
    fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 2, link_delay = "100ns" }
    transport = { timeout = "5ms" }
    traffic = [{ pattern = "all-to-all", size = "16KiB" }]
    fault = [{ target = "host", kind = "crash", host = 2 },
             { target = "plane", kind = "flap", at = "50us", period = "20us", down_time = "1us" }])";
  const auto count_control_packets = [&](const std::vector<std::string>& overrides) {
    return record_run(parse_scenario(text, overrides)).totals.counters.control_packets;
  };
  EXPECT_LE(count_control_packets({}), 2 * count_control_packets({"fault.1="}));
}

TEST(RegressionTest, IdealTimeIsALowerBoundUnderDelayFaults) {
  for (const std::string seed : {"140659", "477372", "721908"}) {
    expect_no_violation_for_seed(seed);
  }
}

}  // namespace
}  // namespace spray::fuzz
