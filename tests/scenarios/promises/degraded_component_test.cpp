#include <fmt/core.h>
#include <gmock/gmock.h>

#include "fuzz/record_checker.hpp"
#include "scenario/parser.hpp"

// A lossy, slow, delayed or flapping component costs no more than a dead one, and the timers follow
// the measured round trip.
namespace spray::promises {
namespace {

using namespace std::chrono_literals;

struct Outcome {
  Picoseconds completion_time;
  std::uint64_t lost_count;
  double spurious_share;
};

Outcome measure_outcome(std::string_view text, const std::vector<std::string>& overrides = {}) {
  const fuzz::RunRecord record = fuzz::record_run(parse_scenario(text, overrides));
  EXPECT_TRUE(std::ranges::all_of(record.writes, &fuzz::WriteRow::is_ok));
  const transport::Counters& counters = record.totals.counters;
  return {
      std::ranges::max(record.writes, {}, &fuzz::WriteRow::completion_time).completion_time,
      record.totals.faults.get_value(0).lost_packets,
      static_cast<double>(counters.spurious_packets) / static_cast<double>(counters.data_packets)};
}

// The time of `text` with a fault of `kind` on `target`, over that with the target down.
double compare_with_dead(std::string_view text, std::string_view target, std::string_view kind) {
  const auto measure_time = [&](std::string_view fault_kind) {
    return static_cast<double>(
        measure_outcome(fmt::format("{}\nfault = [{{ {}, {} }}]", text, target, fault_kind))
            .completion_time.count());
  };
  return measure_time(kind) / measure_time(R"(kind = "down")");
}

constexpr std::string_view kShortRounds = R"(
  fabric = { hosts = 16, nics_per_leaf = 32 }
  traffic = [{ pattern = "ring", size = "1MB", rounds = 30, placement = "random" }])";

TEST(DegradedComponentTest, HalfRateLinkCostsAsMuchAsADeadOne) {
  EXPECT_LE(compare_with_dead(kShortRounds, R"(target = "fabric-link", silent = true)",
                              R"(kind = "degrade", rate = "50Gbps")"),
            1.03);
}

TEST(DegradedComponentTest, DegradedSwitchCostsLittleMoreThanADeadOne) {
  for (const std::string_view kind :
       {R"(kind = "degrade", rate = "10Gbps")", R"(kind = "drop", probability = 0.3)",
        R"(kind = "delay", extra_delay = "3us")"}) {
    EXPECT_LE(compare_with_dead(kShortRounds, R"(target = "leaf", silent = true)", kind), 1.1)
        << kind;
  }
}

TEST(DegradedComponentTest, LossyPortIsFasterThanADeadOne) {
  EXPECT_LE(compare_with_dead(R"(
    fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 8 }
    traffic = [{ pattern = "ring", size = "4MiB", rounds = 62, placement = "random" }])",
                              R"(target = "nic-link", silent = true)",
                              R"(kind = "drop", probability = 0.02)"),
            1);
}

TEST(DegradedComponentTest, IncastUsesTheUpTimeOfAFlappingPort) {
  EXPECT_LE(compare_with_dead(R"(
    fabric = { hosts = 128, nics_per_leaf = 256 }
    traffic = [{ pattern = "incast", size = "1MB" }])",
                              R"(target = "nic-link", nic = 0, plane = 0, at = "150us")",
                              R"(kind = "flap", period = "100us", down_time = "50us")"),
            1);
}

TEST(DegradedComponentTest, LossyLinkBetweenTwoLeavesIsRetiredByAllSenders) {
  constexpr std::string_view kText = R"(
    fabric = { hosts = 16, nics_per_leaf = 64 }
    traffic = [{ pattern = "permutation", size = "64MB", writes = 4 }]
    fault = [{ target = "fabric-link", kind = "drop", probability = 0.02, silent = true }])";
  EXPECT_LE(4 * measure_outcome(kText).lost_count,
            measure_outcome(kText, {"transport.path_selection=oblivious"}).lost_count);
}

// The port's queue drops packets, which must not wait for twice its delay of 212 us.
TEST(DegradedComponentTest, DropsOfASlowPortDoNotStallARing) {
  EXPECT_LE(compare_with_dead(R"(
    fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 16, trimming = false }
    transport = { path_label = "entropy" }
    traffic = [{ pattern = "ring", size = "3MiB", rounds = 30, placement = "random" }])",
                              R"(target = "nic-link", silent = true)",
                              R"(kind = "degrade", rate = "5Gbps")"),
            1.1);
}

TEST(DegradedComponentTest, TrimmedRepeatsLengthenTheTimersOfASlowNic) {
  // The ideal time is 1,426 us.
  EXPECT_LE(measure_outcome(R"(
    fabric = { hosts = 8 }
    traffic = [{ pattern = "all-to-all", size = "2MB" }]
    fault = [{ target = "nic", nic = 2, kind = "degrade", rate = "10Gbps" }])")
                .completion_time,
            1426us * 1.8);
}

// The time from each step's first post to its last completion.
std::vector<Picoseconds> measure_step_times(std::string_view text, std::string_view fault) {
  const fuzz::RunRecord record =
      fuzz::record_run(parse_scenario(fmt::format("{}\nfault = [{}]", text, fault)));
  std::vector<Picoseconds> times(record.step_start_times.size());
  for (const fuzz::WriteRow& write : record.writes) {
    EXPECT_TRUE(write.is_ok());
    times[write.step] =
        std::max(times[write.step], write.completion_time - record.step_start_times[write.step]);
  }
  return times;
}

// Expects that no step beside a fault of `kind` on `target` takes over `max_ratio` times the
// slowest step with the target silently down.
void expect_steps_near_dead(std::string_view text, std::string_view target, std::string_view kind,
                            double max_ratio) {
  const Picoseconds dead_time = std::ranges::max(
      measure_step_times(text, fmt::format(R"({{ {}, kind = "down", silent = true }})", target)));
  EXPECT_THAT(measure_step_times(text, fmt::format("{{ {}, {} }}", target, kind)),
              testing::Each(testing::Le(dead_time * max_ratio)))
      << kind;
}

TEST(LaterStepTest, LateAcknowledgementsOfASlowLinkDoNotLengthenTheTimers) {
  for (const std::string_view kind :
       {R"(kind = "degrade", rate = "100Mbps")", R"(kind = "degrade", rate = "1Gbps")"}) {
    expect_steps_near_dead(R"(
      fabric = { hosts = 8, nics_per_host = 2, nics_per_leaf = 8 }
      job = { steps = 4 }
      traffic = [{ pattern = "ring", size = "8MB" }])",
                           R"(target = "nic-link", nic = 0, plane = 1)", kind, 1.3);
  }
}

// Receivers throttle the healthy plane, which must not leave a sender waiting for its slow port.
TEST(LaterStepTest, SlowLeafOnTwoPlanesCostsLittleMoreThanADeadOne) {
  expect_steps_near_dead(R"(
    fabric = { hosts = 16, nics_per_host = 1, planes = 2, nics_per_leaf = 8, spines = 4 }
    job = { steps = 5 }
    traffic = [{ pattern = "all-to-all", size = "256KiB" }])",
                         R"(target = "leaf", at = "18us")", R"(kind = "degrade", rate = "1Mbps")",
                         2);
}

// Replies return on the delayed spine over half a timeout after their step.
TEST(LaterStepTest, LateReplyToAnIdleConnectionDoesNotDelayTheNextStep) {
  const std::vector<Picoseconds> times = measure_step_times(
      R"(
    fabric = { hosts = 12, nics_per_host = 1, planes = 2, nics_per_leaf = 4, spines = 2 }
    job = { steps = 4 }
    traffic = [{ pattern = "incast", senders = 11, size = "1MiB" }])",
      R"({ target = "spine", plane = 1, spine = 1, kind = "delay", extra_delay = "20ms" },
         { target = "spine", plane = 1, spine = 0, kind = "down", silent = true })");
  EXPECT_THAT(times, testing::Each(testing::Le(2ms)));
}

TEST(LaterStepTest, SpineThatIsDownInEveryPlaneIsRetired) {
  constexpr std::string_view kText = R"(
    fabric = { hosts = 8, planes = 2 }
    traffic = [{ pattern = "permutation", size = "4MiB" }]
    fault = [{ target = "spine", plane = 0, spine = 3, kind = "down", at = "20us" },
             { target = "spine", plane = 1, spine = 3, kind = "down", at = "20us" }])";
  EXPECT_LT(measure_outcome(kText, {"job.steps=3"}).lost_count,
            measure_outcome(kText).lost_count * 5 / 4);
}

// The cables and the NIC latency make a round trip longer than the loss deadline.
TEST(LaterStepTest, HealthyFastLinksKeepTheirMeasuredTimers) {
  EXPECT_LT(measure_outcome(R"(
    fabric = { hosts = 16, link_rate = "400Gbps" }
    hardware = { preset = "typical" }
    job = { steps = 30 }
    traffic = [{ pattern = "all-to-all", size = "4KiB" }])")
                .spurious_share,
            0.03);
}

TEST(LaterStepTest, DelayedLinkDoesNotExhaustTheSequenceRange) {
  expect_steps_near_dead(R"(
    fabric = { hosts = 5, nics_per_host = 1 }
    job = { steps = 3 }
    traffic = [{ pattern = "ring", size = "64MB" }])",
                         R"(target = "nic-link", nic = 0, plane = 1)",
                         R"(kind = "delay", extra_delay = "1ms")", 1.05);
}

TEST(LaterStepTest, PlaneIsUsedAgainAfterALongDelay) {
  constexpr std::string_view kText = R"(
    fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 4 }
    job = { steps = 4 }
    traffic = [{ pattern = "ring", size = "32MB" }])";
  const std::vector<Picoseconds> times = measure_step_times(
      kText,
      R"({ target = "plane", plane = 1, kind = "delay", extra_delay = "30ms", at = "20us", duration = "200ms" })");
  EXPECT_THAT(std::vector(times.begin() + 1, times.end()),
              testing::Each(testing::Le(measure_step_times(kText, "").front() * 1.03)));
}

// The time of a step in which a plane dies, relative to that without an earlier fault at `rate`.
double measure_slowdown_after_repair(std::string_view rate, int seed = 1) {
  const std::string text = fmt::format("seed = {}", seed) + R"(
    fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 4 }
    job = { steps = 2 }
    traffic = [{ pattern = "all-to-all", size = "1MiB" }])";
  const std::string failure =
      R"({ target = "plane", plane = 3, kind = "down", silent = true, at = "300020us" })";
  const std::string faults = fmt::format(
      R"({}, {{ target = "nic", nic = 0, kind = "degrade", rate = "{}", at = "10us", duration = "20ms" }})",
      failure, rate);
  return 1.0 * measure_step_times(text, faults).back() / measure_step_times(text, failure).back();
}

TEST(LaterStepTest, RepairedSlowNicDoesNotDelayTheNextRecovery) {
  EXPECT_LE(measure_slowdown_after_repair("1Gbps"), 1.3);
}

TEST(LaterStepTest, RepairedVerySlowNicDoesNotDelayTheNextRecovery) {
  EXPECT_LE(measure_slowdown_after_repair("100Mbps"), 1.3);
}

TEST(LaterStepTest, RepairedVerySlowNicDelaysNoRecoveryInEightSeeds) {
  double slowdown = 0;
  for (int seed = 1; seed <= 8; ++seed) {
    slowdown = std::max(slowdown, measure_slowdown_after_repair("100Mbps", seed));
  }
  EXPECT_LE(slowdown, 1.3);
}

TEST(LaterStepTest, LossTestsDoNotFillASlowReturnPath) {
  constexpr std::string_view kText = R"(
    seed = 2
    fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 4 }
    job = { steps = 8 }
    traffic = [{ pattern = "incast", size = "1MB", senders = 15 }])";
  const std::vector<Picoseconds> times = measure_step_times(
      kText,
      R"({ target = "nic", nic = 0, kind = "degrade", rate = "100Mbps", direction = "up" })");
  EXPECT_THAT(times, testing::Each(testing::Le(times.front() * 2)));
}

TEST(LaterStepTest, TransmitOnlyPortCostsShortStepsNoMoreThanADeadOne) {
  constexpr std::string_view kText = R"(
    fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 8, link_rate = "25Gbps" }
    job = { steps = 12 }
    traffic = [{ pattern = "all-to-all", size = "16KiB" }])";
  const std::string fault = R"({ target = "nic-link", nic = 0, plane = 0, kind = "down")";
  EXPECT_LE(measure_step_times(kText, fault + R"(, direction = "down" })").back(),
            measure_step_times(kText, fault + " }").back() * 1.2);
}

// Without trimming, the short uplink queues drop packets in every step.
TEST(LaterStepTest, QueueDropsDoNotMakeHealthyLinksLossy) {
  const std::vector<Picoseconds> times = measure_step_times(R"(
    fabric = { hosts = 3, nics_per_leaf = 4, spines = 2, trimming = false, port_buffer = "32KiB" }
    hardware = { preset = "typical" }
    transport = { mtu = 2048 }
    job = { steps = 12, step_period = "2ms" }
    traffic = [{ pattern = "all-reduce", placement = "strided", size = 4166666 },
               { pattern = "permutation", writes = 16, size = 520833, jitter = "5us" }])",
                                                            "");
  EXPECT_THAT(times, testing::Each(testing::Le(times.front() * 1.2)));
}

TEST(LaterStepTest, LossyPlaneIsStillAvoidedAfterIdleTime) {
  constexpr std::string_view kText = R"(
    fabric = { hosts = 16 }
    job = { steps = 20 }
    traffic = [{ pattern = "permutation", size = "1MiB" }])";
  const Picoseconds dead_time =
      measure_step_times(kText, R"({ target = "plane", plane = 1, kind = "down", silent = true })")
          .back();
  const Picoseconds lossy_time =
      measure_step_times(kText,
                         R"({ target = "plane", plane = 1, kind = "drop", probability = 0.05 })")
          .back();
  EXPECT_LE(lossy_time, dead_time * 1.3);
}

TEST(LaterStepTest, LossySpineIsStillAvoidedAfterIdleTime) {
  constexpr std::string_view kText = R"(
    fabric = { hosts = 16 }
    job = { steps = 20 }
    traffic = [{ pattern = "permutation", size = "1MiB" }])";
  const Picoseconds lossy_time =
      measure_step_times(kText, R"({ target = "spine", kind = "drop", probability = 0.3 })").back();
  const Picoseconds healthy_time = measure_step_times(kText, "").back();
  EXPECT_LE(lossy_time, healthy_time * 1.3);
}

// A link of two costs a short write half of its plane.
TEST(LaterStepTest, RepairedLossyLinkIsUsedAgain) {
  constexpr std::string_view kText = R"(
    fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 2, planes = 2 }
    job = { steps = 12 }
    traffic = [{ pattern = "ring", size = "256KiB", placement = "strided", group_size = 4 }])";
  const std::vector<Picoseconds> times = measure_step_times(
      kText, R"({ target = "fabric-link", kind = "drop", probability = 0.2, duration = "1s" })");
  const Picoseconds healthy_time = measure_step_times(kText, "").back();
  EXPECT_GT(times[3], healthy_time * 1.1);
  EXPECT_LE(times.back(), healthy_time * 1.02);
}

TEST(LaterStepTest, RepairedLossyPlaneIsUsedAgain) {
  constexpr std::string_view kText = R"(
    fabric = { hosts = 4 }
    job = { steps = 10 }
    traffic = [{ pattern = "ring", size = "1MiB" }])";
  const std::vector<Picoseconds> times = measure_step_times(
      kText,
      R"({ target = "plane", plane = 1, kind = "drop", probability = 0.05, duration = "1s" })");
  EXPECT_LE(times.back(), measure_step_times(kText, "").back() * 1.02);
}

TEST(DegradedComponentTest, QuicklyFlappingPlaneCostsNoMoreThanADeadOne) {
  for (const std::string_view label : {"source-route", "entropy"}) {
    expect_steps_near_dead(fmt::format(R"(
      fabric = {{ hosts = 16, nics_per_host = 1, nics_per_leaf = 8 }}
      hardware = {{ preset = "typical" }}
      transport = {{ path_label = "{}" }}
      traffic = [{{ pattern = "ring", placement = "strided", group_size = 2, size = "64MB", writes = 3 }}])",
                                       label),
                           R"(target = "plane", plane = 3, at = "50us")",
                           R"(kind = "flap", period = "20us", down_time = "5us", silent = true)",
                           1);
  }
}

// The ideal time is about 347 us. Detours to random spines take 1.29 times that.
TEST(DetourTest, UsesTheUplinksThatDeadFarLinksRelieve) {
  EXPECT_LE(measure_outcome(R"(
    fabric = { hosts = 32 }
    traffic = [{ pattern = "all-to-all", size = "1MiB" }]
    fault = [{ target = "fabric-link", kind = "down", count = 205 }])")
                .completion_time,
            347us * 1.24);
}

// The surviving links are fully loaded, and their short buffers stay full.
TEST(DetourTest, FullQueuesRetireNoneOfFewLinks) {
  // The ideal time is 544 us.
  EXPECT_LE(measure_outcome(R"(
    fabric = { hosts = 8, planes = 2, nics_per_leaf = 8, link_rate = "400Gbps" }
    traffic = [{ pattern = "permutation", size = "50MB" }]
    fault = [{ target = "spine", kind = "down", at = "91us" }])")
                .completion_time,
            544us * 1.04);
}

constexpr std::string_view kPermutation = R"(
  fabric = { hosts = 16 }
  traffic = [{ pattern = "permutation", size = "16MiB" }])";

TEST(MeasuredRttTest, DeepBuffersDoNotDelayAFailover) {
  // The ideal time is 189 us.
  EXPECT_LE(measure_outcome(
                kPermutation,
                {"fabric.port_buffer=64MiB",
                 R"(fault.0={ target = "plane", kind = "down", at = "100us", silent = true })"})
                .completion_time,
            189us * 1.25);
}

TEST(MeasuredRttTest, IncastIntoDeepBuffersCausesFewSpuriousRetransmissions) {
  EXPECT_LE(measure_outcome(R"(
    fabric = { hosts = 128, port_buffer = "64MiB" }
    traffic = [{ pattern = "incast", size = "1MiB", senders = 512 }])")
                .spurious_share,
            0.005);
}

TEST(MeasuredRttTest, NsccIncastIntoDeepBuffersCausesFewSpuriousRetransmissions) {
  EXPECT_LE(measure_outcome(R"(
    fabric = { hosts = 16, port_buffer = "64MiB" }
    transport = { congestion_control = "nscc" }
    traffic = [{ pattern = "incast", size = "1MiB", senders = 64 }])")
                .spurious_share,
            0.005);
}

// A buffer drains in 54 ms, and the incast takes 5.4 ms without the fault.
TEST(MeasuredRttTest, NsccDoesNotWaitForEmptyDeepBuffersAfterAFault) {
  EXPECT_LE(measure_outcome(R"(
    fabric = { hosts = 9, nics_per_host = 1, link_rate = "10Gbps", port_buffer = "64MiB", trimming = false }
    transport = { congestion_control = "nscc" }
    traffic = [{ pattern = "incast", size = 6666666, senders = 8 }]
    fault = [{ target = "plane", plane = 0, kind = "down", silent = true, at = "2ms" }])")
                .completion_time,
            8ms);
}

// The round trip is 400 times the nominal one, and the loss deadline as long.
TEST(MeasuredRttTest, EarlyRetransmissionsBackOff) {
  const transport::Counters counters = fuzz::record_run(parse_scenario(R"(
    fabric = { hosts = 2, nics_per_host = 1, port_buffer = "16MiB" }
    hardware = { nic_latency = "1ms" }
    traffic = [{ pattern = "ring", size = "64KiB" }])"))
                                           .totals.counters;
  EXPECT_LE(counters.retransmitted_packets, 8 * counters.data_packets);
}

TEST(MeasuredRttTest, UnequalDelaysCauseFewSpuriousRetransmissions) {
  for (const std::string setting :
       {R"(fault.0={ target = "spine", kind = "delay", count = 64, extra_delay = "3us" })",
        "hardware.preset=typical"}) {
    EXPECT_LE(measure_outcome(kPermutation, {setting}).spurious_share, 0.0001) << setting;
  }
}

TEST(MeasuredRttTest, UndeclaredDelayCostsAsMuchAsADeclaredOne) {
  constexpr std::string_view kText = R"(
    fabric = { hosts = 16, spines = 16 }
    traffic = [{ pattern = "ring", size = "64MiB", hosts = "3-4" }])";
  for (const int extra_delay_us : {1, 5}) {
    const std::string fault = fmt::format(
        R"(fault.0={{ target = "plane", kind = "delay", count = 8, extra_delay = "{}us" }})",
        extra_delay_us);
    EXPECT_LE(measure_outcome(kText, {fault}).completion_time,
              measure_outcome(kText, {fmt::format("fabric.link_delay={}us", 1 + extra_delay_us)})
                      .completion_time *
                  1.05);
  }
}

}  // namespace
}  // namespace spray::promises
