#include <gtest/gtest.h>

#include "analysis/verdicts/incast_preconditions.hpp"
#include "unit/metrics/metrics_testing.hpp"

namespace spray::metrics {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kWriteSize = 40'960'000;  // Such a write takes 416 us alone.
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
    record.size = kWriteSize;
    tracker_->record_write(record);
  }

  IncastTotals end_step() {
    ResultChunk chunk;
    chunk.totals.blocks[0].slowest_time = chunk.totals.blocks[1].slowest_time = 300ms;
    tracker_->end_step(chunk.totals);
    check_incast_preconditions({&model_->scenario, &model_->topology, &model_->plan, 0}, chunk);
    return chunk.totals.incasts.get_value(0);
  }

 private:
  std::unique_ptr<test::MeasuredScenario> model_;
  std::unique_ptr<IncastTracker> tracker_;
  std::uint32_t write_count_ = 0;
};

TEST_F(IncastTrackerTest, FairShareTimeCountsOtherTrafficOnlyWhileItCompetes) {
  create_tracker();
  for (const auto& [other_post_time, expected_us] :
       {std::pair(100'000us, 840), std::pair(416us, 1048), std::pair(0us, 1256)}) {
    add_write(1, 0us, {900us});
    add_write(2, 0us, {996us});
    add_write(3, other_post_time, {other_post_time + 2ms}, /*traffic_block=*/1);
    const DurationRatio tail = end_step().worst_step.tail;
    EXPECT_EQ(tail.duration, 1ms);
    EXPECT_NEAR(test::to_microseconds(tail.reference), expected_us + kForwardingTime, 0.01);
  }
}

TEST_F(IncastTrackerTest, FairShareTimeExcludesTheWaitForALatePost) {
  create_tracker();
  add_write(1, 0ms, {2ms});
  add_write(2, 50ms, {52ms});
  EXPECT_NEAR(test::to_microseconds(end_step().worst_step.tail.reference), 424 + kForwardingTime,
              0.01);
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
  const DurationRatio stall = end_step().worst_step.stall;
  EXPECT_EQ(stall.duration, 1500us);
  EXPECT_EQ(stall.reference, 1ms);
  EXPECT_EQ(stall.index, 1);
}

TEST_F(IncastTrackerTest, StallBreaksThePromiseOfAnIncastThatEndsInTime) {
  create_tracker();
  add_write(1, 0us, {10us, 1010us});
  EXPECT_FALSE(end_step().worst_step.is_broken());
  add_write(1, 0us, {10us, 1011us});
  const IncastStep step = end_step().worst_step;
  EXPECT_LT(step.tail.get_ratio(), 3.0);
  EXPECT_TRUE(step.is_broken());
}

TEST_F(IncastTrackerTest, StallLimitIsFortyPacketsAtTheEqualShareOnSlowLinks) {
  create_tracker({"fabric.link_rate=100Mbps"});
  add_write(1, 0ms, {1ms, 4ms});
  add_write(2, 0ms, {2ms});
  EXPECT_NEAR(test::to_microseconds(end_step().worst_step.stall.reference), 2 * 40 * 41.6, 0.01);
}

TEST_F(IncastTrackerTest, StallLimitCountsConnectionsThatPostDuringTheStall) {
  create_tracker({"fabric.link_rate=100Mbps"});
  add_write(1, 0ms, {4ms});
  add_write(2, 1ms, {2ms, 3ms, 4ms, 5ms});
  EXPECT_NEAR(test::to_microseconds(end_step().worst_step.stall.reference), 2 * 40 * 41.6, 0.01);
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
  EXPECT_NEAR(test::to_microseconds(end_step().worst_step.tail.reference),
              424 + kForwardingTime + 4 * 0.1 + 4 * 1 + 3 * 1, 0.01);
}

TEST_F(IncastTrackerTest, WritesOfOneConnectionTakeOneShareInTurn) {
  create_tracker();
  add_write(1, 0ms, {1ms});
  add_write(1, 0ms, {2ms}, /*traffic_block=*/1);
  add_write(1, 0ms, {3ms}, /*traffic_block=*/1);
  add_write(2, 0ms, {1ms});
  EXPECT_NEAR(test::to_microseconds(end_step().worst_step.tail.reference), 840 + kForwardingTime,
              0.01);
}

TEST_F(IncastTrackerTest, OnlyAFaultOnAPathExcusesAFailedWrite) {
  for (const auto& [fault, is_excused] :
       {std::pair("target='nic', nic=1", true), std::pair("target='nic', nic=1, at='1h'", false),
        std::pair("target='nic', nic=7", false),
        std::pair("target='fabric-link', leaf=3", false)}) {
    create_tracker({"fabric.hosts=8", "traffic.0.hosts=0-3", "traffic.1.hosts=0-3",
                    std::string("fault.0={kind='drop', probability=0.9, ") + fault + "}"});
    add_write(1, 0ms, {2ms}, /*traffic_block=*/0, WriteOutcome::kTimeout);
    EXPECT_EQ(end_step().worst_step.is_broken(), !is_excused) << fault;
  }
}

TEST_F(IncastTrackerTest, StartsWithTheWritesThatAreOpenAtItsFirstPost) {
  create_tracker();
  add_write(2, 0ms, {1ms}, /*traffic_block=*/1);
  add_write(2, 2ms, {4ms}, /*traffic_block=*/1);
  add_write(1, 3ms, {5ms});
  add_write(3, 4ms, {6ms}, /*traffic_block=*/0, WriteOutcome::kTimeout);
  const IncastStep step = end_step().worst_step;
  EXPECT_EQ(step.start_time, 2ms);
  EXPECT_EQ(step.last_post_time, 4ms);
  EXPECT_EQ(step.end_time, 6004us);
  EXPECT_EQ(step.failed_count, 1);
}

}  // namespace
}  // namespace spray::metrics
