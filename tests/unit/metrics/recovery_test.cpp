#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "unit/metrics/metrics_testing.hpp"

namespace spray::metrics {
namespace {

using namespace std::chrono_literals;
using test::MeasuredScenario;

// Payload bytes in a microsecond at 800 Gbit/s.
constexpr double kLineSize = 1e5 * 4096 / 4160;

// The share of the line rate at which NIC 0 receives in a microsecond.
using RateProfile = std::function<double(int)>;

constexpr std::string_view kSenderLinkDown = R"(
[[fault]]
target = "nic-link"
nic = 3
plane = 0
kind = "down"
at = "100us"
duration = "300us"
)";

// Places the 64 MiB of NIC 0, or what fits in 1 ms, at the rate of `get_share`.
FaultTotals measure_fault(std::string_view faults, const RateProfile& get_share,
                          const std::vector<std::string>& overrides = {}) {
  const MeasuredScenario model(std::string(test::kSmallRing).append(faults), overrides);
  LeafRecorder recorder = model.make_recorder(0);
  std::uint32_t remaining_size = 64 << 20;
  Picoseconds placement_time = 200ms;
  for (int time = 0; time < 1000 && remaining_size != 0; ++time) {
    const auto size =
        std::min(remaining_size, static_cast<std::uint32_t>(get_share(time) * kLineSize));
    if (size != 0) {
      recorder.record_placement(0, {}, 0, size, time * 1us + 500ns);
    }
    remaining_size -= size;
    placement_time = remaining_size == 0 ? time * 1us + 500ns : placement_time;
    if (time == 130) {
      LeafRecorder restored = model.make_recorder(0);
      test::restore_state(restored, test::save_state(recorder));
      recorder = std::move(restored);
    }
  }
  recorder.record_write_times(0, 0, {0us, placement_time});
  return recorder.end_step(300ms).totals.faults.get_value(0);
}

// The line rate, then nothing in [100, `outage_end`), then `later_share`.
RateProfile make_outage(int outage_end, double later_share) {
  return [=](int time) { return time < 100 ? 1.0 : (time < outage_end ? 0.0 : later_share); };
}

TEST(RecoveryTest, IsZeroIfGoodputStaysAboveTheShareOfTheSurvivingCapacity) {
  // 85% of seven planes is 74.4% of the line rate.
  EXPECT_EQ(measure_fault(kSenderLinkDown, make_outage(100, 0.75)).recovery.duration, 0us);
}

TEST(RecoveryTest, WindowOfManyPacketsIsNotRounded) {
  // A packet is 0.208% of the line rate's window, and 74.375% are required.
  EXPECT_EQ(measure_fault(kSenderLinkDown, make_outage(100, 0.7438)).recovery.duration, 0us);
  EXPECT_EQ(measure_fault(kSenderLinkDown, make_outage(100, 0.7436)).recovery.duration, 281us);
}

TEST(RecoveryTest, EndsAtTheFirstWindowAfterWhichAllPass) {
  // A window passes with 17 of its 20 us at the surviving rate, so it may start 3 us early.
  const Recovery recovery = measure_fault(kSenderLinkDown, make_outage(150, 0.876)).recovery;
  EXPECT_EQ(recovery.duration, 47us);
  EXPECT_EQ(recovery.nic, 0);
}

TEST(RecoveryTest, DoesNotDependOnTheOutputBins) {
  EXPECT_EQ(measure_fault(kSenderLinkDown, make_outage(150, 0.876),
                          {"output.bin=333ns", "output.watch_nics=all"})
                .recovery.duration,
            47us);
}

TEST(RecoveryTest, LastsUntilTheFaultEndsIfGoodputNeverReturns) {
  EXPECT_EQ(measure_fault(kSenderLinkDown, make_outage(100, 0.74)).recovery.duration, 281us);
  EXPECT_EQ(measure_fault(kSenderLinkDown, make_outage(1000, 0.0)).recovery.duration, 281us);
}

TEST(RecoveryTest, CountsARelapseUnlessAnotherFaultCameFirst) {
  const std::string faults =
      std::string(kSenderLinkDown) + "[[fault]]\ntarget = 'spine'\nkind = 'down'\nat = '200us'\n";
  const auto get_share = [](int time) { return time >= 250 && time < 270 ? 0.0 : 1.0; };
  EXPECT_GT(measure_fault(kSenderLinkDown, get_share).recovery.duration, 150us);
  EXPECT_EQ(measure_fault(faults, get_share).recovery.duration, 0us);
}

TEST(RecoveryTest, IsMeasuredLongAfterTheStepsStart) {
  const auto get_share = [](int time) { return time >= 500 && time < 550 ? 0.0 : 1.0; };
  for (int start_us = 480; start_us <= 500; ++start_us) {
    EXPECT_EQ(
        measure_fault(kSenderLinkDown, get_share, {"fault.0.at=" + std::to_string(start_us) + "us"})
            .recovery.duration,
        (545 - start_us) * 1us);
  }
}

TEST(RecoveryTest, IgnoresTheTailOfTheTraffic) {
  const auto get_share = [](int time) { return time < 678 ? 1.0 : 0.05; };
  EXPECT_EQ(
      measure_fault(kSenderLinkDown, get_share, {"fault.0.duration=forever"}).recovery.duration,
      0us);
}

// NIC 0 of an all-to-all receives at the line rate for 300 us, and then at `later_share`. Its
// writes from `finished_sources` are placed at that time.
Recovery measure_all_to_all_tail(const std::vector<NicId>& finished_sources, double later_share,
                                 const MeasuredScenario& model = MeasuredScenario(
                                     std::string(test::kSmallRing).append(kSenderLinkDown),
                                     {"traffic.0.pattern=all-to-all"})) {
  LeafRecorder recorder = model.make_recorder(0);
  for (int time = 0; time < 500; ++time) {
    const auto size = static_cast<std::uint32_t>((time < 300 ? 1.0 : later_share) * kLineSize);
    recorder.record_placement(0, {}, 0, size, time * 1us + 500ns);
  }
  for (std::uint32_t index = 0; index < 3; ++index) {
    const NicId source = model.plan.get_incoming_write(0, 0, index).source;
    recorder.record_write_times(
        0, index, {0us, std::ranges::count(finished_sources, source) != 0 ? 300us : 200ms});
  }
  for (std::uint32_t index = 3; index < model.plan.get_incoming_count(0); ++index) {
    recorder.record_write_times(0, index, {200ms, 250ms});  // Of a dependent block.
  }
  return recorder.end_step(300ms).totals.faults.get_value(0).recovery;
}

TEST(RecoveryTest, AllowsOnlyWhatTheUnfinishedSendersOffer) {
  // NIC 3 has seven planes for three peers: 85% of that is 24.8% of the line rate.
  EXPECT_EQ(measure_all_to_all_tail({1, 2}, 0.25).duration, 0us);
  EXPECT_EQ(measure_all_to_all_tail({1, 2}, 0.245).duration, 281us);
  // With NIC 2 as well, it is 53.1%.
  EXPECT_EQ(measure_all_to_all_tail({1}, 0.535).duration, 0us);
  EXPECT_EQ(measure_all_to_all_tail({1}, 0.525).duration, 281us);
  EXPECT_EQ(measure_all_to_all_tail({}, 0.8).duration, 281us);
}

TEST(RecoveryTest, SeparatesTheWindowsWhoseLimitIsAnEstimate) {
  EXPECT_EQ(measure_all_to_all_tail({}, 0.5).certain_duration, 281us);
  const Recovery recovery = measure_all_to_all_tail({1}, 0.5);
  EXPECT_EQ(recovery.duration, 281us);
  EXPECT_EQ(recovery.certain_duration, kUnset);
  EXPECT_LT(recovery.certain_end, 200us);
}

TEST(RecoveryTest, AllowsASenderTheLesserOfAnEqualAndAWeightedShare) {
  std::set<bool> orders;
  for (int seed = 1; seed <= 8; ++seed) {
    const MeasuredScenario model(
        std::string(test::kSmallRing).append(kSenderLinkDown),
        {"traffic.0.pattern=all-to-all", "traffic.0.size=['32MB', '256MB']",
         "seed=" + std::to_string(seed)});
    double sent_size = 0;
    double received_size = 0;
    for (std::uint32_t index = 0; index < 3; ++index) {
      const workload::PlannedWrite write = model.plan.get_outgoing_write(0, 3, index);
      sent_size += static_cast<double>(write.size);
      received_size += write.destination == 0 ? static_cast<double>(write.size) : 0.0;
    }
    orders.insert(received_size / sent_size < 1.0 / 3);
    const double share = 0.85 * 7 / 8 * std::min(received_size / sent_size, 1.0 / 3);
    EXPECT_EQ(measure_all_to_all_tail({1, 2}, 1.01 * share, model).duration, 0us) << seed;
    EXPECT_EQ(measure_all_to_all_tail({1, 2}, 0.97 * share, model).duration, 281us) << seed;
  }
  EXPECT_EQ(orders.size(), 2);
}

TEST(RecoveryTest, ASenderOffersNothingForWritesThatItHasNotPosted) {
  const MeasuredScenario model(std::string(test::kSmallRing).append(kSenderLinkDown),
                               {"traffic.0={name='first', pattern='all-to-all', size='64MiB'}",
                                "traffic.1={after='first', pattern='all-to-all', size='64MiB'}"});
  // NIC 3 has posted one of its six writes to NIC 0: 85% of that share is 12.4% of the line rate.
  EXPECT_EQ(measure_all_to_all_tail({1, 2}, 0.125, model).duration, 0us);
  EXPECT_EQ(measure_all_to_all_tail({1, 2}, 0.123, model).duration, 281us);
}

// NIC 0 gets a ring's 20 MB at the line rate, which takes 203 us, and then nothing until 600 us.
// A dependent block's write to it is posted at `post_time`.
FaultTotals measure_dependent_block(Picoseconds post_time) {
  const MeasuredScenario model(
      std::string(test::kSmallRing).append(kSenderLinkDown),
      {"traffic.0={name='first', pattern='ring', size='20MB'}",
       "traffic.1={after='first', pattern='ring', size='20MB'}", "fault.0.duration=forever"});
  LeafRecorder recorder = model.make_recorder(0);
  for (int time = 0; time < 803; ++time) {
    if (time < 203 || time >= 600) {
      recorder.record_placement(0, {}, 0, static_cast<std::uint32_t>(kLineSize),
                                time * 1us + 500ns);
    }
    LeafRecorder restored = model.make_recorder(0);
    test::restore_state(restored, test::save_state(recorder));
    recorder = std::move(restored);
  }
  recorder.record_write_times(0, 0, {0us, 203us});
  recorder.record_write_times(0, 1, {post_time, 803us});
  return recorder.end_step(300ms).totals.faults.get_value(0);
}

TEST(RecoveryTest, CountsADependentWriteOnlyFromItsPost) {
  const FaultTotals late_post = measure_dependent_block(596us);
  EXPECT_EQ(late_post.recovery.duration, 0us);
  EXPECT_LT(late_post.recovery.certain_end, 100us);
  // A window passes with 15 of its 20 us at the line rate.
  EXPECT_EQ(measure_dependent_block(50us).recovery.duration, 495us);
  EXPECT_EQ(measure_dependent_block(150us).recovery.duration, 495us);
}

TEST(RecoveryTest, IsNotMeasuredOnANicThatWasNotSaturated) {
  EXPECT_EQ(measure_fault(kSenderLinkDown, [](int) { return 0.8; }).recovery.duration, kUnset);
}

TEST(RecoveryTest, IsNotMeasuredWithoutAWholeWindowAfterTheFault) {
  const auto get_share = [](int) { return 1.0; };
  for (const std::string assignment : {"fault.0.at=670us", "fault.0.duration=19us"}) {
    EXPECT_EQ(measure_fault(kSenderLinkDown, get_share, {assignment}).recovery.duration, kUnset);
  }
}

TEST(RecoveryTest, JudgesSaturationAgainstAnOversubscribedLeafsShare) {
  const auto get_share = [](int) { return 0.45; };
  EXPECT_EQ(measure_fault(kSenderLinkDown, get_share, {"fabric.spines=1"}).recovery.duration, 0us);
}

TEST(RecoveryTest, IsNotMeasuredOnANicThatTheFaultDoesNotAffect) {
  EXPECT_EQ(
      measure_fault(kSenderLinkDown, make_outage(150, 1.0), {"fault.0.nic=2"}).recovery.duration,
      kUnset);
}

}  // namespace
}  // namespace spray::metrics
