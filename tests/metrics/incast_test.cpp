#include <gtest/gtest.h>

#include "metrics/metrics_testing.hpp"

namespace spray::metrics {
namespace {

using namespace std::chrono_literals;

// A full packet and its ACK cross four links each.
constexpr double kForwardingTime = 4 * (4160 + 64) / 12'500.0;

// Block 0 is an incast to NIC 0, and block 1 other traffic.
class IncastTrackerTest : public testing::Test {
 protected:
  void create_tracker(std::vector<std::string> overrides = {}) {
    overrides.insert(overrides.begin(), {"traffic.0={pattern='incast', senders=3, size=1}",
                                         "traffic.1={pattern='ring', size=1}"});
    model_ = std::make_unique<test::MeasuredScenario>(test::kSmallRing, overrides);
    tracker_ = std::make_unique<IncastTracker>(
        LeafContext{&model_->scenario, &model_->topology, &model_->plan, 0});
  }

  void set_write_size(std::uint64_t size) { write_size_ = size; }

  // Writes of one source must be added in time order.
  void add_write(NicId source, Picoseconds post_time, const std::vector<Picoseconds>& placements,
                 std::uint32_t traffic_block = 0, WriteOutcome outcome = WriteOutcome::kOk) {
    transport::PacketHeader header{};
    header.source = source;
    header.data.immediate = write_count_;
    for (const Picoseconds time : placements) {
      tracker_->record_placement(header, time);
    }
    WriteRecord record =
        test::make_ring_write(0, 0, post_time, placements.back() + 4us - post_time);
    record.traffic_block = traffic_block;
    record.outcome = outcome;
    record.source = source;
    record.connection = source;
    record.message = write_count_++;
    record.size = write_size_;
    tracker_->record_write(record);
  }

  // To another NIC of the leaf.
  void add_neighbor_write(NicId source, NicId destination, Picoseconds post_time = 0us) {
    WriteRecord record = test::make_ring_write(0, destination, post_time, 10ms);
    record.traffic_block = 1;
    record.source = source;
    record.size = write_size_;
    tracker_->record_write(record);
  }

  void add_failed_neighbor_write(Picoseconds duration) {
    WriteRecord record = test::make_ring_write(0, 1, 0us, duration);
    record.traffic_block = 1;
    record.source = 5;
    record.placement_time = record.delivery_time = kNever;
    record.outcome = WriteOutcome::kHostCrashed;
    tracker_->record_write(record);
  }

  // Leaves of four NICs.
  void create_tracker_with_spines(int spine_count, std::vector<std::string> overrides = {}) {
    overrides.insert(overrides.end(), {"fabric.hosts=64", "fabric.nics_per_leaf=4",
                                       "fabric.spines=" + std::to_string(spine_count)});
    create_tracker(std::move(overrides));
  }

  IncastTotals end_step() {
    Totals totals;
    tracker_->end_step(0ms, 300ms, totals);
    return totals.incasts.get_value(0);
  }

 private:
  std::unique_ptr<test::MeasuredScenario> model_;
  std::unique_ptr<IncastTracker> tracker_;
  std::uint32_t write_count_ = 0;
  std::uint64_t write_size_ = 40'960'000;  // Such a write takes 416 us alone.
};

TEST_F(IncastTrackerTest, FairShareTimeCountsOtherTrafficOnlyWhileItCompetes) {
  create_tracker();
  for (const auto& [other_post_time, expected_us] :
       {std::pair(100'000us, 840), std::pair(416us, 1048), std::pair(0us, 1256)}) {
    add_write(1, 0us, {900us});
    add_write(2, 0us, {996us});
    add_write(3, other_post_time, {other_post_time + 2ms}, /*traffic_block=*/1);
    const DurationRatio tail = end_step().worst_tail;
    EXPECT_EQ(tail.duration, 1ms);
    EXPECT_NEAR(test::to_microseconds(tail.reference), expected_us + kForwardingTime, 0.01);
  }
}

TEST_F(IncastTrackerTest, FairShareTimeWaitsForHighPriorityWrites) {
  create_tracker({"traffic.1.priority=high"});
  add_write(1, 0us, {900us});
  add_write(3, 416us, {850us}, /*traffic_block=*/1);
  EXPECT_NEAR(test::to_microseconds(end_step().worst_tail.reference), 840 + kForwardingTime, 0.01);
}

TEST_F(IncastTrackerTest, FairShareTimeExcludesTheWaitForALatePost) {
  create_tracker();
  add_write(1, 0ms, {2ms});
  add_write(2, 50ms, {52ms});
  EXPECT_NEAR(test::to_microseconds(end_step().worst_tail.reference), 424 + kForwardingTime, 0.01);
}

TEST_F(IncastTrackerTest, FairShareTimeFollowsTheSurvivingCapacity) {
  create_tracker({"fault.0={target='plane', kind='down', duration='80us'}"});
  add_write(1, 0ms, {2ms});
  EXPECT_NEAR(test::to_microseconds(end_step().worst_tail.reference), 434 + kForwardingTime, 0.01);
}

TEST_F(IncastTrackerTest, StallCountsOnlyTheTimeWithPostedBytes) {
  create_tracker();
  // The second write waits 1.5 ms behind the first, and the third is posted on an idle connection.
  add_write(1, 0us, {10us, 700us, 1400us});
  add_write(1, 0us, {1500us});
  add_write(1, 9ms, {9100us});
  EXPECT_EQ(end_step().max_stall, 700us);

  add_write(1, 0us, {10us});
  add_write(1, 0us, {1510us});
  add_write(2, 1ms, {2200us});
  const DurationRatio stall = end_step().worst_stall;
  EXPECT_EQ(stall.duration, 1500us);
  EXPECT_EQ(stall.reference, 1ms);
  EXPECT_EQ(stall.index, 1);
}

TEST_F(IncastTrackerTest, StallLimitIsFortyPacketsAtTheEqualShareOnSlowLinks) {
  create_tracker({"fabric.link_rate=100Mbps"});
  add_write(1, 0ms, {1ms, 4ms});
  add_write(2, 0ms, {2ms});
  EXPECT_NEAR(test::to_microseconds(end_step().worst_stall.reference), 2 * 40 * 41.6, 0.01);
}

TEST_F(IncastTrackerTest, StallLimitCountsConnectionsThatPostDuringTheStall) {
  const double expected_us = 4 / (1 + 3.0 / 2) * 40 * 41.6;
  create_tracker_with_spines(1, {"fabric.link_rate=100Mbps"});
  add_write(1, 0ms, {4ms});
  add_write(2, 1ms, {2ms, 3ms, 4ms, 5ms});
  EXPECT_NEAR(test::to_microseconds(end_step().worst_stall.reference), expected_us, 0.01);
}

TEST_F(IncastTrackerTest, StallExcludesTheTimeWithoutAPath) {
  create_tracker({"fault.0={target='host', host=1, kind='pause', at='100us', duration='5ms'}"});
  add_write(1, 0ms, {50us, 5250us});
  EXPECT_EQ(end_step().max_stall, 200us);

  // The longest gap is the outage's, and must not hide the other one.
  add_write(1, 0ms, {50us, 5250us, 7250us});
  const IncastTotals totals = end_step();
  EXPECT_EQ(totals.worst_stall.duration, 2ms);
  EXPECT_EQ(totals.worst_stall.reference, 1ms);
}

TEST_F(IncastTrackerTest, TailAllowsForTheOutageOfAConnection) {
  for (const std::string fault :
       {"target='host', host=1, kind='pause'", "target='nic', nic=1, kind='drop', probability=1.0",
        "target='nic', nic=1, kind='down', direction='down'",
        "target='nic', nic=1, kind='flap', period='10ms', down_time='5ms'",
        "target='leaf', leaf=0, count=8, kind='down'"}) {
    create_tracker({"fault.0={at='1ms', duration='5ms', " + fault + "}"});
    add_write(1, 0ms, {900us, 6100us});
    add_write(2, 0ms, {300us});
    const IncastTotals totals = end_step();
    EXPECT_EQ(totals.worst_tail.duration, 6104us) << fault;
    EXPECT_NEAR(test::to_microseconds(totals.worst_tail.reference), 5840 + kForwardingTime, 0.01)
        << fault;
    EXPECT_LT(totals.worst_stall.get_ratio(), 1.0) << fault;
  }
}

TEST_F(IncastTrackerTest, OutageExcusesNoOtherDelay) {
  // A brief outage, one after the write's limit, and two flaps that are never down together.
  for (const std::vector<std::string>& faults : std::vector<std::vector<std::string>>{
           {"fault.0={target='nic', nic=0, kind='down', at='1ms', duration='1ns'}"},
           {"fault.0={target='nic', nic=1, kind='down', at='3ms', duration='3ms'}"},
           {"fabric.planes=2", "fabric.link_rate=400Gbps",
            "fault.0={target='plane', plane=0, kind='flap', at='1ms', period='1ms', "
            "down_time='100us'}",
            "fault.1={target='plane', plane=1, kind='flap', at='1500us', period='1ms', "
            "down_time='100us'}"}}) {
    create_tracker(faults);
    add_write(1, 0ms, {900us, 6100us});
    add_write(2, 0ms, {300us});
    const DurationRatio tail = end_step().worst_tail;
    EXPECT_EQ(tail.duration, 6104us) << faults.back();
    EXPECT_LT(tail.reference, 842us) << faults.back();
  }
}

TEST_F(IncastTrackerTest, OutageOfOneSenderExcusesNoOtherSender) {
  create_tracker({"fault.0={target='host', host=1, kind='pause', duration='5ms'}"});
  add_write(1, 0ms, {5500us});
  add_write(2, 0ms, {3ms});
  const DurationRatio tail = end_step().worst_tail;
  EXPECT_EQ(tail.duration, 3004us);
  EXPECT_LT(tail.reference, 842us);
}

TEST_F(IncastTrackerTest, JudgesAConnectionThatKeepsAPath) {
  create_tracker({"fault.0={target='plane', kind='down', at='1ms'}",
                  "fault.1={target='host', host=1, kind='pause', at='7ms', duration='1ms'}"});
  add_write(1, 0ms, {900us, 6100us});
  const IncastTotals totals = end_step();
  EXPECT_EQ(totals.worst_tail.duration, 6104us);
  EXPECT_EQ(totals.max_stall, 5200us);
}

TEST_F(IncastTrackerTest, StallOfOtherTrafficCountsOnlyWhileTheIncastWaitsForIt) {
  create_tracker();
  add_write(1, 0ms, {100us, 300us});
  add_write(1, 50ms, {52ms, 55ms}, /*traffic_block=*/1);
  EXPECT_EQ(end_step().max_stall, 200us);

  add_write(1, 0ms, {100us, 5ms, 7ms}, /*traffic_block=*/1);
  add_write(1, 5500us, {7100us});
  EXPECT_EQ(end_step().max_stall, 1500us);
}

TEST_F(IncastTrackerTest, FairShareTimeHasTheMeanDelaysOfTheHardware) {
  create_tracker({"hardware.preset=typical"});
  add_write(1, 0ms, {2ms});
  // Four NIC links, four fabric links and three NIC latencies.
  EXPECT_NEAR(test::to_microseconds(end_step().worst_tail.reference),
              424 + kForwardingTime + 4 * 0.1 + 4 * 1 + 3 * 1, 0.01);
}

TEST_F(IncastTrackerTest, AllowsForFaultsThatNoPathAvoids) {
  create_tracker({"fault.0={target='nic', nic=2, kind='delay', extra_delay='3ms'}"});
  add_write(2, 0ms, {3004us, 3420us});
  IncastTotals totals = end_step();
  EXPECT_EQ(totals.worst_tail.reference, 416us + 8us + 2 * 3ms);
  EXPECT_EQ(totals.worst_stall.reference, 1ms + 2 * 3ms);

  create_tracker({"fault.0={target='nic', nic=2, kind='degrade', rate='10Gbps'}"});
  add_write(2, 0ms, {4200us});
  add_write(2, 0ms, {8400us});
  EXPECT_NEAR(test::to_microseconds(end_step().worst_tail.reference), 2 * 4160 + 8, 0.01);

  create_tracker({"fault.0={target='spine', kind='delay', extra_delay='3ms'}"});
  add_write(2, 0ms, {3004us, 3420us});
  totals = end_step();
  EXPECT_LT(totals.worst_tail.reference, 426us);
  EXPECT_EQ(totals.worst_stall.reference, 1ms);
}

TEST_F(IncastTrackerTest, FairShareTimeHasOneSlowAckForEachConnection) {
  create_tracker({"fabric.hosts=16",
                  "fault.0={target='nic', nic=0, kind='degrade', rate='10Mbps', direction='up'}"});
  set_write_size(4096);
  for (const int write_count : {1, 5}) {
    for (int index = 0; index < 15 * write_count; ++index) {
      add_write(1 + index % 15, 0us, {500us});
    }
    EXPECT_NEAR(test::to_microseconds(end_step().worst_tail.reference),
                15 * 51.2 / 8 + 8 + kForwardingTime, 0.01);
  }
}

TEST_F(IncastTrackerTest, SlowAcksAddNothingToALongerTransfer) {
  create_tracker({"fault.0={target='nic', nic=0, kind='degrade', rate='10Mbps', direction='up'}"});
  add_write(1, 0us, {2ms});
  EXPECT_NEAR(test::to_microseconds(end_step().worst_tail.reference), 424 + kForwardingTime, 0.01);
}

TEST_F(IncastTrackerTest, APacketAndItsAckEachCrossOneDegradedPort) {
  set_write_size(4096);
  for (const auto& [fault, expected_us] :
       {std::pair("target='nic', nic=0, direction='up'", 51.2 + 8.7),
        std::pair("target='nic', nic=2, direction='down'", 51.2 + 8.7),
        std::pair("target='nic', nic=0, direction='down'", 3328 + 8.3),
        std::pair("target='nic', nic=2", 3328 + 51.2 + 8.3),
        std::pair("target='nic-link', nic=0, plane=0", 8 + kForwardingTime)}) {
    create_tracker({std::string("fault.0={kind='degrade', rate='10Mbps', ") + fault + "}"});
    add_write(2, 0us, {4ms});
    EXPECT_NEAR(test::to_microseconds(end_step().worst_tail.reference), expected_us, 0.1) << fault;
  }
}

TEST_F(IncastTrackerTest, SlowAcksOfOneSenderExcuseNoOtherSender) {
  create_tracker(
      {"fault.0={target='nic', nic=2, kind='degrade', rate='10Mbps', direction='down'}"});
  set_write_size(4096);
  add_write(2, 0us, {56us});
  add_write(3, 0us, {46us});
  EXPECT_GT(end_step().worst_tail.get_ratio(), 5.0);
}

TEST_F(IncastTrackerTest, ANeighborTakesNoMoreOfTheLeafThanItsPortsCarry) {
  create_tracker_with_spines(2);
  add_write(4, 0us, {2ms});
  for (NicId source = 5; source < 64; ++source) {
    add_neighbor_write(source, 1);
  }
  EXPECT_NEAR(test::to_microseconds(end_step().worst_tail.reference), 424 + kForwardingTime, 0.01);
}

TEST_F(IncastTrackerTest, FailedWriteToANeighborExcusesNoLaterWrite) {
  create_tracker_with_spines(1);
  add_write(4, 100us, {2ms});
  add_failed_neighbor_write(50us);
  EXPECT_NEAR(test::to_microseconds(end_step().worst_tail.reference), 424 + kForwardingTime, 0.01);
}

TEST_F(IncastTrackerTest, StoppedNeighborTakesNoShareOfTheLeaf) {
  for (const std::string fault :
       {"nic=1, kind='down', duration='5ms'", "nic=5, kind='down', duration='5ms'"}) {
    create_tracker_with_spines(1, {"fault.0={target='nic', " + fault + "}"});
    add_write(4, 0us, {2ms});
    add_neighbor_write(5, 1);
    EXPECT_NEAR(test::to_microseconds(end_step().worst_tail.reference), 424 + kForwardingTime,
                0.01);
  }
}

TEST_F(IncastTrackerTest, OnlyFaultsOnAllItsPathsExcuseAFailedWrite) {
  for (const auto& [fault, is_excused] :
       {std::pair("target='nic', nic=1, kind='drop', probability=0.9", true),
        std::pair("target='nic', nic=1, kind='drop', probability=0.9, at='1h'", false),
        std::pair("target='nic', nic=2, kind='down'", false),
        std::pair("target='plane', kind='delay', extra_delay='1ns'", false)}) {
    create_tracker({std::string("fault.0={") + fault + "}"});
    add_write(1, 0ms, {2ms}, /*traffic_block=*/0, WriteOutcome::kTimeout);
    const IncastTotals totals = end_step();
    EXPECT_EQ(totals.excused_failure_count, is_excused ? 1 : 0) << fault;
    EXPECT_EQ(totals.failure_count, is_excused ? 0 : 1) << fault;
  }
}

}  // namespace
}  // namespace spray::metrics
