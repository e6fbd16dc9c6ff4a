#include "forecast/forecast.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace spray::forecast {
namespace {

using namespace std::chrono_literals;

constexpr const char* kRingJob = R"(
fabric = { hosts = 6, nics_per_host = 2, planes = 4, nics_per_leaf = 4, spines = 3 }
traffic = [{ pattern = "ring", size = "4MiB", placement = "random" }]
)";

constexpr const char* kProcesses = R"(
fault_process = [
  { target = "nic-link", kind = "down", per_hour = 30, repair_time = ["100ms", "4s"] },
  { target = "leaf", kind = "degrade", rate = "30Gbps", per_hour = 30, repair_time = "2s" },
  { target = "transceiver", lanes = 2, kind = "down", per_hour = 30, repair_time = "2s" },
  { target = "nic", kind = "down", per_hour = 300, repair_time = ["10ms", "80ms"] },
]
)";

void ignore_progress(double /*finished_share*/) {}

double convert_time(Picoseconds time) { return static_cast<double>(time.count()); }

Forecast make_forecast(const std::string& text, Picoseconds duration,
                       const std::vector<std::string>& overrides = {},
                       SamplingLimits limits = {0, 0.0}) {
  return {parse_streamed_scenario(text, overrides, "job.toml", duration), limits,
          /*thread_count=*/2, ignore_progress};
}

// The sum of what the faults add to the ideal time of each step, as `spray run` computes that.
double sum_exact_overruns(const Scenario& scenario) {
  const Topology topology(scenario.fabric);
  const workload::TrafficPlan plan(scenario, topology);
  double sum = 0.0;
  for (std::uint32_t step = 0; step < scenario.job.step_count; ++step) {
    metrics::LeafContext context{&scenario, &topology, &plan, 0};
    const Picoseconds start = step * scenario.job.step_period;
    const metrics::PropagatedBounds bounds(context, {step, start, start + 100ms});
    metrics::IdealBounds ideal;
    for (; context.leaf < topology.get_leaf_count(); ++context.leaf) {
      ideal.merge(compute_leaf_ideal(context, bounds));
    }
    sum += convert_time(ideal.with_faults.duration - ideal.fault_free.duration);
  }
  return sum;
}

TEST(TimelineTest, HasTheIdealTimeOfEveryStep) {
  const std::string text = std::string(kRingJob) + kProcesses;
  for (std::vector<std::string> overrides : std::vector<std::vector<std::string>>{
           {"seed=1"},
           {"seed=2", "fault_process.3="},
           {"seed=3", "fault_process.3=", "traffic.jitter=20us", "traffic.size=[1MiB,4MiB]"},
           {"seed=4", "fault_process.3=",
            "traffic.1={pattern='all-to-all', size='1MiB', skew=1, every=3}"}}) {
    overrides.emplace_back("job.steps=400");
    const double expected_time = sum_exact_overruns(parse_scenario(text, overrides));

    const Forecast forecast = make_forecast(text, 120s, overrides);

    EXPECT_EQ(forecast.count_steps(), 400);
    EXPECT_GT(expected_time, convert_time(2ms));
    // The timeline omits that a stalled NIC's peer may have lost a plane too.
    const double tolerance = overrides.front() == "seed=1" ? 1e-3 : 1e-6;
    EXPECT_NEAR(forecast.compute_lost_time().estimate, expected_time, tolerance * expected_time)
        << overrides.front();
  }
}

TEST(TimelineTest, NicsWithoutACommonPlaneFailTheirStep) {
  const Forecast forecast = make_forecast(R"(
fabric = { hosts = 2, nics_per_host = 1, planes = 2 }
traffic = [{ pattern = "ring", size = "1MiB" }]
fault = [{ target = "nic-link", kind = "down", nic = 0, plane = 0 },
         { target = "nic-link", kind = "down", nic = 1, plane = 1, at = "1s", duration = "1s" }]
)",
                                          3s);

  EXPECT_EQ(forecast.compute_restart_count().estimate, 3);
  EXPECT_EQ(forecast.get_timeline().classes[1].restart_count, 3);
}

// It stalls a step that starts inside it, for half of its duration on average.
TEST(TimelineTest, ShortFaultCountsByItsChanceOfMeetingTheTraffic) {
  const Forecast forecast = make_forecast(
      kRingJob, 20h,
      {"job.compute_time=300ms", "fault.0={target='nic', kind='down', at='19h', duration='30ms'}"});

  const double expected_time = 0.1 * convert_time(15ms);
  EXPECT_NEAR(forecast.compute_lost_time().estimate, expected_time, 0.25 * expected_time);
  EXPECT_GT(forecast.compute_lost_time().high, 4 * expected_time);
}

TEST(TimelineTest, FailedStepCostsItsRestartAndTheWorkSinceTheCheckpoint) {
  const Forecast forecast =
      make_forecast(kRingJob, 3h,
                    {"job={step_period='1s', restart_time='10min', checkpoint_period='30min'}",
                     "fault.0={target='host', kind='crash', at='47min', duration='15min'}",
                     "fault.1={target='nic-link', kind='down'}"});

  // The host is still down after the first restart.
  EXPECT_EQ(forecast.compute_restart_count().estimate, 2);
  // Each failed step is lost too: its timeout, and its ideal time with the guessed excess.
  const double step_time =
      convert_time(100ms) + 1.05 * convert_time(forecast.get_job().get_pattern_loads(0).ideal_time);
  EXPECT_NEAR(forecast.get_timeline().classes[0].restart_time,
              convert_time(17min + 2 * 10min) + 2 * step_time, 1e3);
  EXPECT_EQ(forecast.get_timeline().classes[1].restart_time, 0);
  EXPECT_NEAR(forecast.count_steps(), 160 * 60, 3);
  EXPECT_EQ(forecast.get_timeline().worst_incidents.at(0).restart_count, 2);
}

TEST(TimelineTest, JobWithoutASuccessfulStepLosesItsDuration) {
  for (const char* const job : {"job={compute_time='2s'}", "job={step_period='1s'}",
                                "job={compute_time='2s', checkpoint_period='1min'}",
                                "job={compute_time='2s', restart_time='7min'}"}) {
    const Forecast forecast =
        make_forecast(kRingJob, 1h, {job, "fault.0={target='host', kind='crash'}"});

    EXPECT_NEAR(forecast.compute_lost_time().estimate, convert_time(1h), 1e6) << job;
  }
}

// Nothing is saved before the failure, however slow the steps were.
TEST(TimelineTest, LostWorkExcludesWhatFaultsHadCostIt) {
  const Forecast forecast =
      make_forecast(kRingJob, 1h,
                    {"job={compute_time='50us', restart_time='1h', checkpoint_period='2h'}",
                     "fault.0={target='plane', plane='0-1', kind='down'}",
                     "fault.1={target='nic', kind='down', at='50min'}"});

  EXPECT_GT(forecast.get_timeline().classes[0].lost_time, convert_time(10min));
  EXPECT_NEAR(forecast.compute_lost_time().estimate, convert_time(1h), 1e6);
}

TEST(TimelineTest, CrashBetweenStepsRestartsTheJobOnlyIfItHasTheHost) {
  for (const int host : {0, 5}) {
    const Forecast forecast =
        make_forecast(kRingJob, 1h,
                      {"job={step_period='60s', restart_time='10min'}", "traffic.hosts=0-3",
                       "fault.0={target='host', kind='crash', at='610s', duration='40s', host=" +
                           std::to_string(host) + "}"});

    EXPECT_EQ(forecast.compute_restart_count().estimate, host == 0 ? 1 : 0);
  }
}

TEST(TimelineTest, LongPauseFailsOneStepThatLastsUntilItsEnd) {
  const Forecast forecast = make_forecast(
      kRingJob, 1min, {"fault.0={target='host', kind='pause', at='13.7s', duration='12s'}"});

  EXPECT_EQ(forecast.compute_restart_count().estimate, 1);
  EXPECT_NEAR(forecast.compute_lost_time().estimate, convert_time(12s), convert_time(300ms));
}

TEST(TimelineTest, OutageFailsAnyBusyPeriodThatItCovers) {
  for (const auto& [start, expected_count] : {std::pair("0s", 1), {"100ms", 0}, {"900ms", 1}}) {
    const Forecast forecast = make_forecast(
        kRingJob, 5s,
        {"job={step_period='10s'}", "traffic.name=first",
         "traffic.1={name='second', pattern='ring', size='1MiB', after='first', compute='1s'}",
         "traffic.2={pattern='ring', size='1MiB', after='second', compute='1s'}",
         std::string("fault.0={target='nic', kind='down', duration='500ms', at='") + start + "'}"});

    EXPECT_EQ(forecast.compute_restart_count().estimate, expected_count) << start;
  }
}

TEST(TimelineTest, RestartBelongsToAFaultOfTheFailingResource) {
  const Forecast forecast = make_forecast(
      kRingJob, 1h,
      {"job={step_period='1s', restart_time='10min'}",
       "fault.0={target='nic', nic=11, kind='degrade', rate='10Gbps'}",
       "fault.1={target='nic-link', nic=0, plane='1-3', kind='down'}",
       "fault.2={target='leaf', leaf=0, plane=0, kind='down', at='10min', duration='1min'}"});

  const std::vector<ClassCost>& classes = forecast.get_timeline().classes;
  EXPECT_EQ(classes[0].restart_count, 0);
  EXPECT_EQ(classes[2].restart_count, 1);
}

// Each step ranks the hosts anew, so a dead port costs the same on any NIC.
TEST(TimelineTest, SlowLongJobHasTheSkewOfManySteps) {
  const std::string text = R"(
fabric = { hosts = 8, nics_per_host = 1, planes = 2, nics_per_leaf = 4 }
traffic = [{ pattern = "all-to-all", size = "64KiB", skew = 1.5 }]
fault = [{ target = "nic-link", kind = "down", plane = 0 }]
)";
  for (const std::string nic : {"fault.nic=0", "fault.nic=7"}) {
    const double expected_time =
        sum_exact_overruns(parse_scenario(text, {nic, "job.steps=4000"})) / 4000;

    const Forecast forecast = make_forecast(text, 720h, {nic});

    EXPECT_NEAR(forecast.compute_lost_time().estimate / forecast.count_steps(), expected_time,
                0.1 * expected_time);
  }
}

TEST(TimelineTest, IntervalOfAPositiveLossHasNoNegativeBound) {
  const Interval lost_time =
      make_forecast(kRingJob, 1h, {"fault.0={target='fabric-link', kind='down'}"})
          .compute_lost_time();

  EXPECT_GT(lost_time.high, 2 * lost_time.estimate);
  EXPECT_EQ(lost_time.low, 0);
}

TEST(TimelineTest, SlowResourceDoesNotFailItsStep) {
  const Forecast forecast =
      make_forecast(kRingJob, 10s, {"fault.0={target='nic', kind='degrade', rate='10Mbps'}"});

  EXPECT_EQ(forecast.compute_restart_count().estimate, 0);
  EXPECT_GT(forecast.compute_lost_time().estimate, convert_time(9s));
}

TEST(TimelineTest, OverlappingFaultsDivideTheLossByWhatEachCostsAlone) {
  const std::string first = "{target='nic', kind='degrade', rate='50Gbps', nic=0}";
  const std::string second = "{target='nic', kind='degrade', rate='25Gbps', nic=1}";
  const auto compute_loss = [](const std::string& fault) {
    return make_forecast(kRingJob, 1min, {"fault.0=" + fault}).compute_lost_time().estimate;
  };

  const Forecast forecast =
      make_forecast(kRingJob, 1min, {"fault.0=" + first, "fault.1=" + second});

  const std::vector<ClassCost>& classes = forecast.get_timeline().classes;
  EXPECT_NEAR(classes[0].lost_time + classes[1].lost_time, compute_loss(second), 1e3);
  EXPECT_NEAR(classes[0].lost_time / classes[1].lost_time,
              compute_loss(first) / compute_loss(second), 1e-3);
}

// A NIC sends 1,024 packets a step, so it remembers a loss for 97 steps.
TEST(TimelineTest, StepsThatRememberALossHaveTheirOwnKind) {
  const Forecast forecast = make_forecast(
      kRingJob, 1h,
      {"fault.0={target='fabric-link', kind='drop', probability=0.1, duration='1s'}"});

  std::map<StepEvent, double> counts;
  for (const auto& [kind, totals] : forecast.get_timeline().kinds) {
    counts[kind.event] += totals.step_count;
  }
  EXPECT_EQ(counts[StepEvent::kAftermath], 2);
  EXPECT_EQ(counts[StepEvent::kRemembered], 95);
  EXPECT_EQ(counts[StepEvent::kHealthy], 12'000 - 4 - 97);
}

TEST(TimelineTest, MonthHasNoLimitOfFaults) {
  const Forecast forecast = make_forecast(
      kRingJob, 720h,
      {"fault_process.0={target='nic-link', kind='down', per_hour=3.5, repair_time='1ms'}"});

  EXPECT_EQ(forecast.count_steps(), 8'640'000);
  EXPECT_NEAR(static_cast<double>(forecast.get_incident_counts().at(0)), 3.5 * 48 * 720, 1500);
}

// Stands in for the transport: `draw_result` gives each step of each sample.
void finish_sampling(Forecast& forecast,
                     const std::function<sweep::StepResult(const StepRecord&)>& draw_result) {
  for (forecast.plan_round(ignore_progress);
       forecast.get_samples().size() != forecast.get_results().size();
       forecast.plan_round(ignore_progress)) {
    std::vector<std::vector<sweep::StepResult>> results;
    for (const Sample& sample :
         std::span(forecast.get_samples()).subspan(forecast.get_results().size())) {
      results.emplace_back();
      for (const StepRecord& step : sample.steps) {
        results.back().push_back(draw_result(
            sample.is_control ? StepRecord{step.index, step.start, step.ideal_time, {}, {}}
                              : step));
      }
    }
    forecast.finish_round(results, ignore_progress);
  }
}

// Each step takes 3 us more than its ideal time, and one with a fault a further 0 to 20 us.
sweep::StepResult draw_noisy_result(const StepRecord& step) {
  const DurationRange range{0us, step.kind.event > StepEvent::kAftermath ? 20us : 0us};
  return {step.ideal_time + step.overrun + 3us + range.draw_duration(hash_values(7, step.index)),
          step.ideal_time};
}

TEST(SamplingTest, IntervalCoversTheExcessOfTheTransport) {
  int covered_count = 0;
  for (int seed = 0; seed < 20; ++seed) {
    Forecast forecast =
        make_forecast(kRingJob, 1h,
                      {"seed=" + std::to_string(seed),
                       "fault.0={target='fabric-link', kind='duplicate', probability=0.1}"},
                      {100, 0.0});

    finish_sampling(forecast, draw_noisy_result);

    const Interval lost_time = forecast.compute_lost_time();
    const double expected_time = 12'000 * convert_time(10us);
    covered_count += lost_time.low < expected_time && expected_time < lost_time.high ? 1 : 0;
    EXPECT_LT(lost_time.high - lost_time.low, expected_time);
    EXPECT_LE(forecast.count_simulated_steps(), 100);
    EXPECT_GT(forecast.count_simulated_steps(), 90);
    EXPECT_NEAR(forecast.compute_healthy_step_time(),
                convert_time(forecast.get_samples().front().steps.front().ideal_time + 3us), 1);
  }
  EXPECT_GE(covered_count, 18);
}

TEST(SamplingTest, StopsAtThePrecision) {
  const auto count_steps = [](double precision) {
    Forecast forecast = make_forecast(kRingJob, 1h, {"fault.0={target='nic-link', kind='down'}"},
                                      {5000, precision});
    finish_sampling(forecast, draw_noisy_result);
    const Interval lost_time = forecast.compute_lost_time();
    EXPECT_LE(lost_time.high - lost_time.estimate, precision * lost_time.estimate);
    return forecast.count_simulated_steps();
  };

  EXPECT_LT(2 * count_steps(0.2), count_steps(0.07));
}

TEST(SamplingTest, RareOnsetsAreSampledWithTheirFault) {
  Forecast forecast = make_forecast(
      kRingJob, 1h, {"fault.0={target='nic-link', kind='down', at='600000010us', duration='1ms'}"},
      {30, 0.0});

  finish_sampling(forecast, draw_noisy_result);

  const auto sample = std::ranges::find_if(forecast.get_samples(), [](const Sample& entry) {
    return !entry.is_control && entry.steps.back().kind.event == StepEvent::kOnset;
  });
  ASSERT_NE(sample, forecast.get_samples().end());
  const Scenario scenario = make_sample_scenario(forecast.get_job(), *sample);
  const std::uint32_t last_step = scenario.job.step_count - 1;
  EXPECT_GT(last_step, 0);
  EXPECT_EQ(scenario.job.first_step + last_step, 2000);
  EXPECT_EQ(scenario.job.start_time + last_step * scenario.job.step_period, 600s);
  EXPECT_EQ(scenario.faults.at(0).start, 600s + 10us);
}

TEST(SamplingTest, WarmUpReplaysARecentLossyFault) {
  Forecast forecast = make_forecast(
      kRingJob, 20s,
      {"fault.0={target='fabric-link', kind='drop', probability=0.1, at='1s', duration='1s'}",
       "fault.1={target='nic-link', kind='down', at='10s'}"},
      {30, 0.0});

  finish_sampling(forecast, draw_noisy_result);

  const auto sample = std::ranges::find_if(forecast.get_samples(), [](const Sample& entry) {
    return !entry.is_control && entry.steps.back().start > 10s;
  });
  ASSERT_NE(sample, forecast.get_samples().end());
  const Scenario scenario = make_sample_scenario(forecast.get_job(), *sample);
  ASSERT_EQ(scenario.faults.size(), 2);
  const Fault& replayed = scenario.faults.back();
  EXPECT_EQ(replayed.kind, FaultKind::kDrop);
  EXPECT_EQ(replayed.start, scenario.job.start_time);
  EXPECT_EQ(replayed.end, replayed.start + sample->steps.front().ideal_time);
}

// Of the samples with faults.
std::vector<Scenario> list_sample_scenarios(const Forecast& forecast, StepEvent event) {
  std::vector<Scenario> scenarios;
  for (const Sample& sample : forecast.get_samples()) {
    if (!sample.is_control && sample.steps.back().kind.event == event) {
      scenarios.push_back(make_sample_scenario(forecast.get_job(), sample));
    }
  }
  return scenarios;
}

// The fault lasted for 10 steps.
TEST(SamplingTest, ReplayLosesAsManyPacketsAsItsFault) {
  Forecast forecast = make_forecast(
      kRingJob, 20s,
      {"fault.0={target='fabric-link', kind='drop', probability=0.01, at='1s', duration='3s'}"},
      {60, 0.0});

  finish_sampling(forecast, draw_noisy_result);

  EXPECT_NEAR(
      list_sample_scenarios(forecast, StepEvent::kRemembered).at(0).faults.at(0).probability, 0.1,
      1e-6);
}

// The outage starts 20 ms before a step. A signal does not reach the other leaves.
TEST(SamplingTest, WarmUpReplaysAnOutageAfterTheStepsThatLearnThePeriod) {
  Forecast forecast = make_forecast(
      kRingJob, 20s, {"fault.0={target='leaf', kind='down', at='1180ms', duration='100ms'}"},
      {60, 0.0});

  finish_sampling(forecast, draw_noisy_result);

  const Scenario scenario = list_sample_scenarios(forecast, StepEvent::kRemembered).at(0);
  ASSERT_EQ(scenario.faults.size(), 1);
  const Picoseconds step_offset = scenario.faults.front().start + 20ms - scenario.job.start_time;
  EXPECT_EQ(step_offset % 300ms, 0ms);
  EXPECT_GE(step_offset / 300ms, 2);
  EXPECT_LT(step_offset / 300ms, scenario.job.step_count - 2);
}

// Outages in consecutive steps disturb the NICs for several more.
TEST(SamplingTest, ReplayedOutagesStartInTheThirdStepOfAnyWarmUp) {
  Forecast forecast =
      make_forecast(kRingJob, 40s,
                    {"fault.0={target='leaf', kind='down', at='1180ms', duration='100ms', count=3, "
                     "stagger='300ms'}"},
                    {1000, 0.0});

  finish_sampling(forecast, draw_noisy_result);

  int replay_count = 0;
  for (const Sample& sample : forecast.get_samples()) {
    const Picoseconds start_time = make_sample_scenario(forecast.get_job(), sample).job.start_time;
    if (start_time > 4s) {
      for (const Fault& fault : sample.faults) {
        EXPECT_LE((fault.end - start_time) / 300ms, 4);
        ++replay_count;
      }
    }
  }
  EXPECT_GT(replay_count, 20);
}

// Beside the fault, the first 12 steps of any run lose nothing, and each later one loses 2 us.
TEST(SamplingTest, DefaultSamplesOutlastTheStartUpOfTheTransport) {
  Forecast forecast = make_forecast(
      kRingJob, 1h, {"fault.0={target='fabric-link', kind='duplicate', probability=0.1}"},
      {1000, 0.0});

  for (forecast.plan_round(ignore_progress);
       forecast.get_samples().size() != forecast.get_results().size();
       forecast.plan_round(ignore_progress)) {
    std::vector<std::vector<sweep::StepResult>> results;
    for (const Sample& sample :
         std::span(forecast.get_samples()).subspan(forecast.get_results().size())) {
      results.emplace_back();
      for (const StepRecord& step : sample.steps) {
        const bool is_slow = !sample.is_control && results.back().size() >= 12;
        results.back().push_back({step.ideal_time + (is_slow ? 2us : 0us), step.ideal_time});
      }
    }
    forecast.finish_round(results, ignore_progress);
  }

  const double expected_time = 12'000 * convert_time(2us);
  EXPECT_NEAR(forecast.compute_lost_time().estimate, expected_time, 0.05 * expected_time);
}

// A NIC with few packets scans its links only in every second step of a run, or less often.
TEST(SamplingTest, MeasuredStepsHaveVariousPositions) {
  Forecast forecast = make_forecast(
      kRingJob, 1h, {"fault.0={target='fabric-link', kind='duplicate', probability=0.1}"},
      {100, 0.0});

  finish_sampling(forecast, draw_noisy_result);

  std::set<std::uint32_t> remainders;
  for (const Scenario& scenario : list_sample_scenarios(forecast, StepEvent::kSteady)) {
    remainders.insert(scenario.job.step_count % 2);
  }
  EXPECT_EQ(remainders.size(), 2);
}

// One step in ten loses 200 us, so the samples of a forecast meet about five such steps.
TEST(SamplingTest, IntervalExtendsTowardsRareSlowSteps) {
  Forecast forecast = make_forecast(
      kRingJob, 1h, {"fault.0={target='fabric-link', kind='duplicate', probability=0.1}"},
      {100, 0.0});

  finish_sampling(forecast, [](const StepRecord& step) {
    const bool is_slow =
        step.kind.event == StepEvent::kSteady && hash_values(7, step.index) % 10 == 0;
    return sweep::StepResult{step.ideal_time + (is_slow ? 200us : 0us), step.ideal_time};
  });

  const auto [estimate, low, high] = forecast.compute_lost_time();
  EXPECT_GT(low, 0);
  EXPECT_GT(high - estimate, 1.1 * (estimate - low));
  EXPECT_GT(high, 1200 * convert_time(200us));
}

// The writes of the first block time out after 100 ms, and those of the second are never posted.
TEST(SamplingTest, FailureBeforeTheComputationEndsItsStep) {
  Forecast forecast =
      make_forecast(kRingJob, 1h,
                    {"job={step_period='2s', restart_time='10s'}", "traffic.name=first",
                     "traffic.1={pattern='ring', size='1MiB', after='first', compute='1s'}",
                     "fault.0={target='nic', kind='down', at='59.9s', duration='5s'}"},
                    {1000, 0.1});

  finish_sampling(forecast, [](const StepRecord& step) {
    const bool fails = step.kind.event == StepEvent::kFailure;
    return sweep::StepResult{fails ? 100ms : step.ideal_time, step.ideal_time, fails};
  });

  EXPECT_NEAR(forecast.compute_lost_time().estimate, convert_time(10100ms), convert_time(1ms));
}

// The transport's excess depends on the time in which it sends, and not on the computation.
TEST(SamplingTest, ComputationInsideAStepDoesNotWidenTheInterval) {
  const auto compute_width = [](const std::string& compute_time) {
    Forecast forecast = make_forecast(
        kRingJob, 1h,
        {"traffic.name=first",
         "traffic.1={pattern='ring', size='1MiB', after='first', compute='" + compute_time + "'}",
         "fault.0={target='fabric-link', kind='duplicate', probability=0.1}"},
        {100, 0.0});
    finish_sampling(forecast, draw_noisy_result);
    return forecast.compute_lost_time().high - forecast.compute_lost_time().low;
  };

  EXPECT_LT(compute_width("200ms"), 1.5 * compute_width("1us"));
}

// The steps take 10 us more than their ideal time, and the NIC fails 5 us before their end.
TEST(SamplingTest, OutageAfterTheIdealEndStallsItsStep) {
  const Picoseconds ideal_time =
      make_forecast(kRingJob, 1s, {"fabric.spines=4"}).get_job().get_pattern_loads(0).ideal_time;
  const auto start = std::chrono::ceil<std::chrono::nanoseconds>(3s + ideal_time + 5us);
  Forecast forecast = make_forecast(
      kRingJob, 6s,
      {"fabric.spines=4", "fault.0={target='nic', kind='down', duration='50ms', at='" +
                              std::to_string(start.count()) + "ns'}"},
      {40, 0.0});

  finish_sampling(forecast, [](const StepRecord& step) {
    return sweep::StepResult{step.ideal_time + step.overrun + 10us, step.ideal_time};
  });

  EXPECT_NEAR(forecast.compute_lost_time().estimate, convert_time(50ms), convert_time(1ms));
}

// A step fails while a link of spine 0 is down, which is one fault in three of its class. Harmless
// faults of another class come and go meanwhile.
TEST(SamplingTest, FailureBelongsToAnIncidentAndNotToItsClass) {
  const std::string text = std::string(kRingJob) + R"(
transport = { path_selection = "ecmp", congestion_control = "dcqcn" }
job = { step_period = "300ms", restart_time = "1min" }
fault_process = [
  { target = "fabric-link", kind = "down", silent = true, per_hour = 0.004, repair_time = "1h", until = "240h" },
  { target = "nic-link", kind = "drop", probability = 0.001, per_hour = 0.1, repair_time = "1min", until = "240h" },
])";
  const auto is_fatal = [](const Fault& fault, Picoseconds time) {
    return fault.kind == FaultKind::kDown && fault.spine == 0 && fault.start <= time &&
           time < fault.end;
  };
  const std::vector<Fault> faults = parse_scenario(text).faults;
  Picoseconds expected_time{0};
  for (Picoseconds time{0}; time < 240h; time += 1min) {
    expected_time +=
        std::ranges::any_of(faults, [&](const Fault& fault) { return is_fatal(fault, time); })
            ? 1min
            : 0min;
  }
  Forecast forecast = make_forecast(text, 240h, {}, {600, 0.0});

  for (forecast.plan_round(ignore_progress);
       forecast.get_samples().size() != forecast.get_results().size();
       forecast.plan_round(ignore_progress)) {
    std::vector<std::vector<sweep::StepResult>> results;
    for (const Sample& sample :
         std::span(forecast.get_samples()).subspan(forecast.get_results().size())) {
      results.emplace_back();
      for (const StepRecord& step : sample.steps) {
        const bool fails = std::ranges::any_of(
            sample.faults, [&](const Fault& fault) { return is_fatal(fault, step.start); });
        results.back().push_back(
            {step.ideal_time + (fails ? 100ms : step.overrun), step.ideal_time, fails});
      }
    }
    forecast.finish_round(results, ignore_progress);
  }

  EXPECT_GT(expected_time, 5h);
  EXPECT_NEAR(forecast.compute_lost_time().estimate, convert_time(expected_time),
              0.05 * convert_time(expected_time));
  EXPECT_EQ(forecast.get_timeline().classes[1].restart_count, 0);
}

// As a transport with one path does beside a dead link, where the ideal time sees no outage.
TEST(SamplingTest, FailuresOfSamplesBecomeRestarts) {
  Forecast forecast =
      make_forecast(kRingJob, 10h,
                    {"job.restart_time=10min",
                     "fault.0={target='fabric-link', kind='down', at='1h', duration='55min'}"},
                    {30, 0.0});
  EXPECT_EQ(forecast.compute_restart_count().estimate, 0);

  finish_sampling(forecast, [](const StepRecord& step) {
    const bool fails = step.kind.event > StepEvent::kAftermath;
    return sweep::StepResult{step.ideal_time + (fails ? 100ms : 0ms), step.ideal_time, fails};
  });

  EXPECT_EQ(forecast.compute_restart_count().estimate, 6);
  EXPECT_NEAR(forecast.compute_lost_time().estimate, convert_time(1h), convert_time(1s));
}

}  // namespace
}  // namespace spray::forecast
