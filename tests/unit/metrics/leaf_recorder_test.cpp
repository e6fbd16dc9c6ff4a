#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "analysis/metrics/row_sample.hpp"
#include "unit/metrics/metrics_testing.hpp"

namespace spray::metrics {
namespace {

using namespace std::chrono_literals;
using test::kSmallRing;
using test::make_ring_write;
using test::MeasuredScenario;

transport::PacketHeader make_data_header(std::uint32_t sequence) {
  transport::PacketHeader header{};
  header.source = 3;
  header.sequence = sequence;
  header.data.set_packet_index(sequence);
  return header;
}

TEST(LeafRecorderTest, FormatsRowsInACanonicalOrderWithEmptyFieldsForMissingTimes) {
  const MeasuredScenario model(kSmallRing);
  WriteRecord cancelled = make_ring_write(0, 1, 0us, 1ms);
  cancelled.connection = 1;
  cancelled.message = 1;
  cancelled.post_time = cancelled.first_placement_time = cancelled.placement_time = kNever;
  cancelled.delivery_time = cancelled.completion_time = cancelled.max_gap = kNever;
  cancelled.outcome = WriteOutcome::kCancelled;
  LeafRecorder recorder = model.make_recorder(0);
  recorder.record_write(cancelled);
  recorder.record_write(make_ring_write(0, 0, 0us, 700us + Picoseconds{999}));

  const ResultChunk chunk = recorder.end_step(300ms);

  EXPECT_EQ(chunk.rows.at(0).write_rows,
            "0,3,0,0,0,67108864,0,5000,696000,696000,700000,1000,ok,0\n"
            "0,0,1,1,1,67108864,,,,,,,cancelled,0\n");
  const WriteTotals& writes = chunk.totals.blocks.at(0);
  EXPECT_EQ(writes.get_write_count(), 2);
  EXPECT_EQ(writes.get_ok_count(), 1);
  EXPECT_EQ(writes.slowest_time, 700us + Picoseconds{999});
  EXPECT_EQ(writes.max_first_wait, 5us);
}

TEST(LeafRecorderTest, TheDigestChangesWithOnePicosecond) {
  const WriteRecord record = make_ring_write(0, 0, 0us, 1ms);
  for (const auto time :
       {&WriteRecord::post_time, &WriteRecord::first_placement_time, &WriteRecord::placement_time,
        &WriteRecord::delivery_time, &WriteRecord::completion_time, &WriteRecord::max_gap}) {
    WriteRecord changed = record;
    ++(changed.*time);
    EXPECT_NE(hash_write(changed), hash_write(record));
  }
}

TEST(LeafRecorderTest, SamplesByDefaultOnlyAboveTheRowLimit) {
  const MeasuredScenario small(kSmallRing, {"job.steps=1000", "traffic.0.writes=2500"});
  EXPECT_EQ(compute_write_share(small.scenario, small.plan), 1.0);
  const MeasuredScenario large(kSmallRing, {"job.steps=1000", "traffic.0.writes=5000"});
  EXPECT_EQ(compute_write_share(large.scenario, large.plan), 0.25);
}

// The writer omits the rows beyond the limit, which are those of the last steps.
TEST(WriteSampleTest, TheSampleOfFewConnectionsFitsTheRowLimit) {
  const MeasuredScenario model(
      kSmallRing, {"seed=9", "job.steps=60", "traffic.0.hosts=0-1", "traffic.0.writes=100000"});
  const WriteSampler sampler(model.scenario, model.plan);
  std::uint64_t row_count = 0;
  for (const NicId source : {0U, 1U}) {
    WriteRecord record{};
    record.source = source;
    record.destination = 1 - source;
    row_count += sampler.is_sampled(record) ? 6'000'000 : 0;
  }
  ASSERT_EQ(model.plan.get_write_count(), 200'000);
  EXPECT_LE(static_cast<double>(row_count) * compute_row_share(model.scenario, model.plan),
            kDefaultMaxRowCount);
}

TEST(WriteSampleTest, RowsAreSampledOnlyIfTheSampledConnectionsExceedTheRowLimit) {
  constexpr std::string_view kText = R"(
    fabric = { hosts = 4, nics_per_host = 1, nics_per_leaf = 2 }
    job = { steps = 1000 }
    traffic = [{ pattern = "ring", size = 64, hosts = "0-1", writes = 2000, rounds = 3 },
               { pattern = "all-to-all", size = 64, writes = 5 },
               { pattern = "all-reduce", size = 4096 },
               { pattern = "incast", size = 64, senders = 2, writes = 7 }])";
  int overflow_count = 0;
  for (int seed = 1; seed <= 12; ++seed) {
    MeasuredScenario model(kText, {"seed=" + std::to_string(seed)});
    const WriteSampler sampler(model.scenario, model.plan);
    double row_count = 0;
    for (NicId source = 0; source < 4; ++source) {
      for (std::uint32_t index = 0; index < model.plan.get_outgoing_count(source); ++index) {
        WriteRecord record{};
        record.source = source;
        record.destination = model.plan.get_outgoing_write(0, source, index).destination;
        row_count += sampler.is_sampled(record) ? 1000 : 0;
      }
    }
    const bool exceeds_limit = row_count > kDefaultMaxRowCount;
    overflow_count += exceeds_limit ? 1 : 0;
    EXPECT_DOUBLE_EQ(compute_row_share(model.scenario, model.plan),
                     exceeds_limit ? 5e6 / row_count : 1.0);
    model.scenario.output.write_share = 1.0;
    EXPECT_EQ(compute_row_share(model.scenario, model.plan), 1.0);
  }
  EXPECT_GT(overflow_count, 0);
  EXPECT_LT(overflow_count, 12);
}

TEST(LeafRecorderTest, GivesABinThatTwoStepsShareOneRow) {
  const MeasuredScenario model(kSmallRing, {"job.steps=2", "output.watch_nics=[1]"});
  LeafRecorder recorder = model.make_recorder(0);
  recorder.record_placement(0, {}, 0, 1, 9us);
  recorder.record_placement(1, {}, 0, 20, 10us - Picoseconds{1});
  recorder.record_placement(1, {}, 0, 300, 10us);
  const ResultChunk first = recorder.end_step(15us);
  recorder.begin_step(1, 15us);
  recorder.record_placement(1, {}, 0, 4000, 19us);
  recorder.record_placement(1, {}, 0, 50'000, 45us);
  const ResultChunk second = recorder.end_step(46us);

  EXPECT_EQ(first.rows.at(0).throughput_rows, "0,1,20\n");
  EXPECT_EQ(first.goodput.at(0).value, 21);
  EXPECT_EQ(first.placed_size, 321);
  EXPECT_EQ(second.rows.at(0).throughput_rows, "10000,1,4300\n40000,1,50000\n");
}

TEST(LeafRecorderTest, TimesAPacketFromItsFirstLossUntilItIsPlaced) {
  const MeasuredScenario model(kSmallRing);
  LeafRecorder recorder = model.make_recorder(0);
  recorder.record_missing_packet(0, make_data_header(8), 2, 0, 10us);
  recorder.record_missing_packet(0, make_data_header(10), 0, 0, 25us);
  recorder.record_placement(0, make_data_header(8), 3, 4096, 30us);
  recorder.record_placement(0, make_data_header(10), 0, 4096, 40us);
  recorder.record_write(make_ring_write(0, 0, 0us, 44us));

  const Totals totals = recorder.end_step(300ms).totals;

  EXPECT_EQ(totals.loss_repair_times.get_count(), 1);
  EXPECT_EQ(totals.loss_repair_times.get_percentile(100), 30us);
  EXPECT_EQ(totals.last_writes.at(0).losses.lost_packets, 1);
  EXPECT_EQ(totals.last_writes.at(0).losses.last_repair_time, 40us);
}

TEST(LeafRecorderTest, SumsCountersOnceAndKeepsThePeakMemoryOverSteps) {
  const MeasuredScenario model(kSmallRing);
  LeafRecorder recorder = model.make_recorder(0);
  recorder.record_endpoint(0, {.data_packets = 5}, 1000);
  recorder.record_endpoint(1, {.data_packets = 1}, 200);
  Totals totals = recorder.end_step(300ms).totals;
  recorder.record_endpoint(0, {.data_packets = 7}, 10);
  recorder.record_endpoint(1, {.data_packets = 1}, 300);
  totals.merge(recorder.end_step(600ms).totals);

  EXPECT_EQ(totals.counters.data_packets, 8);
  EXPECT_EQ(totals.transport_memory_size, 1300);
}

TEST(LeafRecorderTest, CountsAFaultsTrafficBeforeDuringAndAfterIt) {
  const MeasuredScenario model(std::string(kSmallRing) +
                               "[[fault]]\ntarget = 'nic-link'\nnic = 0\nplane = 2\nkind = 'down'\n"
                               "at = '100us'\nduration = '100us'\n");
  LeafRecorder recorder = model.make_recorder(0);
  for (const Picoseconds time : {59us, 60us, 99us, 100us, 120us, 200us, 225us, 2200us}) {
    recorder.record_fault_crossing(0, 3, time);
  }
  recorder.record_fault_loss(0, make_nic_link(2, 0), 3, 100us);
  recorder.record_path_event(3, {110us, 0, 0, 2, LinkId::Scope::kNicLink, true});
  recorder.record_path_event(3, {111us, 0, 0, 1, LinkId::Scope::kNicLink, true});

  const FaultTotals fault = recorder.end_step(300ms).totals.faults.at(0);

  EXPECT_EQ(fault.baseline_packets, 2);
  EXPECT_THAT(fault.reuse_packets, testing::ElementsAre(1, 0, 1));
  std::vector<NicId> senders;
  fault.senders.visit_senders([&](const SenderExposure& sender) {
    senders.push_back(sender.sender);
    EXPECT_EQ(sender.first_loss_time, 100us);
    EXPECT_EQ(sender.last_use_time, 120us);
    EXPECT_EQ(sender.verdicts.size(), 1);
  });
  EXPECT_THAT(senders, testing::ElementsAre(3));
}

}  // namespace
}  // namespace spray::metrics
