#include "scenarios/promises/fabric_variants.hpp"

// P1: a write succeeds only after every byte is placed, intact. If the receiver crashes or every
// path stays down past the timeout, it returns an error, never a false success.
namespace spray::promises {
namespace {

using namespace std::chrono_literals;

// NIC 0 is the receiver; its senders are on its own leaf and on others. The payload is real bytes.
const std::string kTraffic = R"(
  fabric = { hosts = 6, nics_per_host = 2, nics_per_leaf = 4 }
  transport = { timeout = "5ms" }
  job = { payload = "bytes" }
  [[traffic]]
  pattern = "incast"
  senders = 5
  size = ["100KB", "1MB"]
  writes = 3
  [[traffic]]
  pattern = "incast"
  senders = 5
  size = "50KB"
  start = "15us"
)";

class NoFalseSuccessTest : public PromiseTest {
 protected:
  // Expects errors with `status`, and success only for writes that were placed before `fault_time`.
  static void expect_errors_after(const fuzz::RunRecord& record, Picoseconds fault_time,
                                  const std::string& status) {
    EXPECT_GT(std::ranges::count(record.writes, status, &fuzz::WriteRow::status), 0);
    for (const fuzz::WriteRow& write : record.writes) {
      EXPECT_EQ(write.is_ok() && write.placement_time > fault_time, false)
          << "from NIC " << write.source << ", message " << write.message;
    }
  }
};

TEST_P(NoFalseSuccessTest, SucceedsIntactThroughLossCorruptionAndDuplication) {
  const fuzz::RunRecord record = run_scenario(make_scenario(kTraffic + R"(
    [[fault]]
    target = "nic"
    nic = 0
    kind = "corrupt"
    probability = 0.05
    [[fault]]
    target = "nic"
    nic = 0
    kind = "drop"
    probability = 0.05
    [[fault]]
    target = "plane"
    plane = 0
    kind = "duplicate"
    probability = 0.05
    extra_delay = "30us")"));
  EXPECT_EQ(count_errors(record), 0);
  EXPECT_GT(record.totals.faults.get_value(0).lost_packets, 0);
  EXPECT_GT(record.totals.faults.get_value(1).lost_packets, 0);
  for (const fuzz::WriteRow& write : record.writes) {
    EXPECT_LT(write.placement_time, write.completion_time);
  }
}

TEST_P(NoFalseSuccessTest, ReceiverCrashGivesErrors) {
  const std::string text = kTraffic + R"(
    [[fault]]
    target = "host"
    host = 0
    kind = "crash"
    at = "16us")";
  expect_errors_after(run_scenario(make_scenario(text)), 16us, "timeout");
  for (const std::string duration : {"1ns", "20us", "1ms"}) {
    expect_errors_after(run_scenario(make_scenario(text, {"fault.0.duration=" + duration})), 16us,
                        "host_crashed");
  }
}

// The receiver delivers writes while its ACKs are lost, and then restarts.
TEST_P(NoFalseSuccessTest, DeliveredWriteIsNeitherRejectedNorFlushedAfterARestart) {
  const fuzz::RunRecord record = run_scenario(make_scenario(R"(
    fabric = { hosts = 2, nics_per_host = 2 }
    traffic = [{ pattern = "incast", senders = 1, size = "10kB", writes = 40 }]
    fault = [
      { target = "nic", nic = 0, kind = "down", direction = "up", silent = true, duration = "50us" },
      { target = "host", host = 0, kind = "crash", at = "40us", duration = "50us" },
    ])"));
  EXPECT_NE(record.writes.front().delivery_time, kNever);
  EXPECT_EQ(std::ranges::count(record.writes, "host_crashed", &fuzz::WriteRow::status), 40);
}

const std::string kOutage = R"(
  [[fault]]
  target = "nic"
  nic = 0
  kind = "down"
  at = "10us")";

TEST_P(NoFalseSuccessTest, OutagePastTimeoutGivesErrors) {
  for (const std::string silent : {"true", "false"}) {
    const Scenario scenario = make_scenario(kTraffic + kOutage, {"fault.0.silent=" + silent});
    // Packets that had entered the link still arrive.
    expect_errors_after(run_scenario(scenario), 12us + scenario.fabric.link_delay, "timeout");
  }
}

TEST_P(NoFalseSuccessTest, PlacementWithoutAcknowledgementIsNoSuccess) {
  const fuzz::RunRecord record =
      run_scenario(make_scenario(kTraffic + kOutage, {"fault.0.direction=up", "fault.0.silent=true",
                                                      "fault.0.at=0us", "traffic.0.size=1KiB"}));
  EXPECT_EQ(count_errors(record), record.writes.size());
  EXPECT_TRUE(std::ranges::any_of(
      record.writes, [](const fuzz::WriteRow& write) { return write.placement_time != kNever; }));
}

TEST_P(NoFalseSuccessTest, OutageOrPauseWithinTimeoutGivesNoError) {
  for (const std::string silent : {"true", "false"}) {
    EXPECT_EQ(count_errors(run_scenario(make_scenario(
                  kTraffic + kOutage, {"fault.0.duration=3ms", "fault.0.silent=" + silent}))),
              0);
  }
  for (const std::string host : {"0", "3"}) {
    EXPECT_EQ(
        count_errors(run_scenario(make_scenario(
            kTraffic + kOutage, {"fault.0.duration=3ms", "fault.0.target=host",
                                 "fault.0.nic=", "fault.0.host=" + host, "fault.0.kind=pause"}))),
        0);
  }
}

TEST_P(NoFalseSuccessTest, WritesAfterRestartOrRepairSucceed) {
  const std::vector<std::string> two_steps{"job.steps=2", "job.step_period=10ms",
                                           "fault.0.duration=7ms"};
  for (const std::string& fault :
       {kOutage,
        std::string("[[fault]]\ntarget = 'host'\nhost = 0\nkind = 'crash'\nat = '16us'")}) {
    const fuzz::RunRecord record = run_scenario(make_scenario(kTraffic + fault, two_steps));
    EXPECT_GT(count_errors(record), 0);
    for (const fuzz::WriteRow& write : record.writes) {
      EXPECT_TRUE(write.step == 0 || write.is_ok()) << write.status;
    }
  }
}

SPRAY_INSTANTIATE_PROMISE_TEST(NoFalseSuccessTest);

}  // namespace
}  // namespace spray::promises
