#include "analysis/verdicts/pace_bound.hpp"

#include <gtest/gtest.h>

#include <functional>

#include "unit/metrics/metrics_testing.hpp"

namespace spray::metrics {
namespace {

using namespace std::chrono_literals;

// The ports' worth of bytes that `nic` places in the microsecond from `time_us` on.
using ReceiverProfile = std::function<double(NicId nic, int time_us)>;

ReceiverRecord make_record(NicId nic, std::uint64_t size, const ReceiverProfile& get_port_count) {
  constexpr double kPortPayloadRate = 12'500.0 * 4096 / 4160;
  ReceiverRecord record{nic, {4096, /*is_by_write=*/false}, {WriteTimes{}}};
  for (int time_us = 0; size != 0 && time_us < 10'000; ++time_us) {
    const auto slot_size = static_cast<std::uint32_t>(
        std::min(static_cast<double>(size), get_port_count(nic, time_us) * kPortPayloadRate));
    if (const PlacementSeries::Entry entry{time_us, slot_size}; slot_size != 0) {
      record.placements.append_entries({&entry, 1});
      record.writes[0].placement_time = time_us * 1us;
    }
    size -= slot_size;
  }
  return record;
}

// Plane 0 fails at 100 us.
PaceScore bound_pace(const ReceiverProfile& profile, std::vector<std::string> overrides = {},
                     Picoseconds fault_free_time = 1s) {
  overrides.insert(overrides.begin(), "fault.0={target='plane', plane=0, kind='down', at='100us'}");
  const test::MeasuredScenario model(test::kSmallRing, overrides);
  LeafContext context{&model.scenario, &model.topology, &model.plan, 0};
  ResultChunk step_chunk;
  std::vector<ReceiverRecord> failed_records;
  for (; context.leaf < model.topology.get_leaf_count(); ++context.leaf) {
    std::vector<ReceiverRecord> records;
    for (const NicId nic : context.get_nics()) {
      records.push_back(make_record(nic, model.plan.get_incoming_write(0, nic, 0).size, profile));
    }
    ResultChunk chunk;
    chunk.leaf_count = 1;
    bound_leaf_pace(context, records, chunk);
    step_chunk.merge(std::move(chunk));
    std::ranges::move(records, std::back_inserter(failed_records));
  }
  step_chunk.fault_free_ideal.duration = fault_free_time;
  bound_step_pace(context, failed_records, step_chunk);
  return step_chunk.totals.faults.get_value(0).pace;
}

TEST(PaceBoundTest, IsOneAtTheSurvivingCapacity) {
  EXPECT_NEAR(bound_pace([](NicId /*nic*/, int /*time_us*/) { return 7.0; }).score, 1.0, 0.01);
}

TEST(PaceBoundTest, FindsALateDipButIgnoresTheFirst200Microseconds) {
  const auto bound_dip = [](int start_us) {
    return bound_pace([=](NicId nic, int time_us) {
      return nic == 2 && time_us >= start_us && time_us < start_us + 30 ? 3.5 : 7.0;
    });
  };
  EXPECT_GT(bound_dip(260).score, 0.99);
  const PaceScore score = bound_dip(600);
  EXPECT_NEAR(score.score, 0.5, 0.02);
  EXPECT_EQ(score.nic, 2);
}

TEST(PaceBoundTest, OwesLessWhileAnotherLeafHasALongerBacklog) {
  // NIC 0 stalls until 300 us, so the other leaf's receivers could take that much longer.
  const PaceScore score = bound_pace([](NicId nic, int time_us) {
    if (nic == 0) {
      return time_us < 300 ? 0.0 : 7.0;
    }
    return time_us < 300 ? 7.0 : 5.0;
  });
  EXPECT_GT(score.score, 0.99);
}

TEST(PaceBoundTest, IsCertainOfADipThatNoBacklogExplains) {
  const auto dip = [](NicId nic, int time_us) {
    return nic == 2 && time_us >= 400 && time_us < 430 ? 3.5 : 7.0;
  };
  EXPECT_EQ(bound_pace(dip).has_certain_miss, 1U);
  // Packets that left their sender long ago could still be on their way.
  EXPECT_EQ(bound_pace(dip, {"fabric.port_buffer=4MiB"}).has_certain_miss, 0U);
  EXPECT_EQ(bound_pace(dip, {"fault.1={target='spine', plane=1, spine=0, kind='delay', "
                             "extra_delay='1ms', at='50us'}"})
                .has_certain_miss,
            0U);
}

TEST(PaceBoundTest, IsCertainOfALastingLowRateOnlyIfNoOtherResourceIsTheBottleneck) {
  const auto half_rate = [](NicId /*nic*/, int /*time_us*/) { return 3.5; };
  const PaceScore score = bound_pace(half_rate, {}, 2ms);
  EXPECT_NEAR(score.score, 0.5, 0.02);
  EXPECT_EQ(score.has_certain_miss, 0U);
  EXPECT_EQ(bound_pace(half_rate, {}, 700us).has_certain_miss, 1U);
}

TEST(PaceBoundTest, TerminatesBesideAnEndlessFlapAndAFailedWrite) {
  const PaceScore score =
      bound_pace([](NicId nic, int time_us) { return nic == 2 && time_us > 350 ? 0.0 : 7.0; },
                 {"fault.0.kind=flap", "fault.0.period=400us", "fault.0.down_time=100us"});
  EXPECT_TRUE(score.is_judged());
}

}  // namespace
}  // namespace spray::metrics
