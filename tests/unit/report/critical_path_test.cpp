#include <gmock/gmock.h>

#include "analysis/metrics/chain_recorder.hpp"
#include "fuzz/scenario_generator.hpp"
#include "report/block_times.hpp"
#include "scenario/parser.hpp"
#include "sim/engine/simulation.hpp"
#include "unit/report/report_testing.hpp"

namespace spray::report {
namespace {

using namespace std::chrono_literals;
using metrics::PathTimes;

RunResults compute_results(const engine::Model& model) {
  const test::TemporaryDirectory directory;
  OutputWriter writer(model.scenario, directory.get_path());
  engine::run_simulation(
      model,
      {.handle_result = [&](metrics::ResultChunk chunk) { writer.add_chunk(std::move(chunk)); },
       .handle_progress = {}});
  return writer.get_results();
}

// One NIC on each of four leaves.
RunResults run_traffic(const std::string& text) {
  return compute_results(engine::Model(parse_scenario(
      "fabric = { hosts = 4, nics_per_host = 1, nics_per_leaf = 1, spines = 4 }\n" + text)));
}

Picoseconds sum_path_times(const metrics::CriticalPath& path) {
  Picoseconds sum{0};
  for (const metrics::PathBlock& block : path.blocks) {
    const auto& [start_delay, compute, intra_host, posting, wire, latency, queueing, faults,
                 unattributed] = block.times;
    for (const Picoseconds time : {start_delay, compute, intra_host, posting, wire, latency,
                                   queueing, faults, unattributed}) {
      EXPECT_GE(time, 0ns);
      sum += time;
    }
  }
  return sum;
}

TEST(CriticalPathTest, FollowsTheSlowerPredecessor) {
  const RunResults results = run_traffic(R"(traffic = [
    { name = "short", pattern = "ring", size = 1 },
    { name = "long", pattern = "all-to-all", size = "1MiB", start = "20us", compute = "100us" },
    { after = ["short", "long"], pattern = "all-gather", size = "4MiB", compute = "30us" }])");
  const metrics::CriticalPath& path = results.steps.at(0).critical_path;

  ASSERT_EQ(path.blocks.size(), 2);
  EXPECT_EQ(path.blocks[0].traffic_block, 1);
  EXPECT_EQ(path.blocks[0].times.start_delay, 20us);
  EXPECT_EQ(path.blocks[0].times.compute, 100us);
  EXPECT_EQ(path.blocks[1].times.compute, 30us);
  EXPECT_EQ(path.blocks[1].write_count, 3);
  for (const metrics::PathBlock& block : path.blocks) {
    EXPECT_EQ(block.times.wire, 3 * 256 * Picoseconds{41'600});
  }
  // Three hops with three store-and-forward delays each, and the last ACK.
  EXPECT_NEAR(static_cast<double>(path.blocks[1].times.latency.count()), 4 * 4e6 + 9 * 332'800, 10);
  EXPECT_EQ(sum_path_times(path), results.steps[0].slowest_time);

  // The last block is measured from its own start.
  const BlockTime time = compute_block_time(results, 2);
  EXPECT_GT(time.ideal.start_time, 180us);
  EXPECT_THAT(time.ideal_duration, testing::AllOf(testing::Gt(50us), testing::Le(time.duration)));
}

// Oblivious spraying never avoids a link, so the results do not depend on the path policy.
metrics::CriticalPath run_ring_with_fault(const std::string& fault, const std::string& path_label) {
  return run_traffic("transport = { path_selection = 'oblivious', path_label = '" + path_label +
                     R"(' }
    traffic = [{ pattern = "ring", hosts = "0-2", size = "1MiB", rounds = 12 }]
    fault = [{ target = "fabric-link", leaf = 3, kind = "degrade", rate = "1Gbps" },
             { target = "fabric-link", leaf = 1, plane = 2, spine = 3, )" +
                     fault + " }]")
      .steps.at(0)
      .critical_path;
}

TEST(CriticalPathTest, ChargesTheFaultThatDelayedTheLastPacket) {
  for (const std::string path_label : {"source-route", "entropy"}) {
    for (const std::string fault :
         {"kind = 'degrade', rate = '1Gbps'", "kind = 'delay', extra_delay = '8us'",
          "kind = 'drop', probability = 0.5"}) {
      const metrics::CriticalPath path = run_ring_with_fault(fault, path_label);
      ASSERT_EQ(path.faults.size(), 1) << path_label << ", " << fault;
      EXPECT_EQ(path.faults[0].fault_index, 1);
      EXPECT_GT(path.faults[0].duration, path.blocks.at(0).times.queueing)
          << path_label << ", " << fault;
    }
  }
}

TEST(CriticalPathTest, ChargesLostCapacityToItsFault) {
  const PathTimes times = run_traffic(R"(traffic = [{ pattern = "all-gather", size = "28MiB" }]
    fault = [{ target = "plane", kind = "down" }])")
                              .steps.at(0)
                              .critical_path.blocks.at(0)
                              .times;
  EXPECT_GE(times.faults, times.wire / 7 - 1ns);
}

TEST(CriticalPathTest, ChargesAFaultAtEitherEndOfAnAllToAll) {
  for (const std::string direction : {"up", "down"}) {
    const StepResult step = run_traffic(R"(traffic = [
      { name = "dispatch", pattern = "all-to-all", size = "4MiB" },
      { after = "dispatch", pattern = "all-to-all", size = "4MiB" }]
      fault = [{ target = "nic", nic = 1, kind = "degrade", rate = "10Gbps", direction = ')" +
                                        direction + "' }]")
                                .steps.at(0);
    ASSERT_EQ(step.critical_path.faults.size(), 1) << direction;
    EXPECT_GT(step.critical_path.faults[0].duration,
              0.9 * (step.ideal.duration - step.fault_free_ideal))
        << direction;
  }
}

TEST(CriticalPathTest, ChargesADegradeOnlyForTheRateThatItRemoves) {
  const StepResult step = compute_results(engine::Model(parse_scenario(R"(
    fabric = { hosts = 16, nics_per_host = 1 }
    traffic = [{ pattern = "all-reduce", size = "256KiB", hosts = "0-1" },
               { pattern = "incast", senders = 15, size = "100kB" }]
    fault = [{ target = "nic", nic = 0, kind = "degrade", rate = "99Gbps" }])")))
                              .steps.at(0);
  ASSERT_EQ(step.critical_path.faults.size(), 1);
  EXPECT_LT(step.critical_path.faults[0].duration, step.slowest_time / 50);
}

TEST(CriticalPathTest, ChargesNoFaultForTheTimeThatTheUplinksNeed) {
  // Each NIC's degraded ports are still twice as fast as its share of the uplinks.
  const StepResult step = compute_results(engine::Model(parse_scenario(R"(
    fabric = { hosts = 32, nics_per_host = 1, nics_per_leaf = 8, spines = 1 }
    traffic = [{ name = "first", pattern = "ring", size = 64 },
               { after = "first", pattern = "all-to-all", size = "256KiB" }]
    fault = [{ target = "nic", count = 32, kind = "degrade", rate = "33Gbps" }])")))
                              .steps.at(0);
  ASSERT_EQ(step.critical_path.blocks.size(), 2);
  EXPECT_LE(step.critical_path.blocks[1].times.faults, step.slowest_time - step.fault_free_ideal);
}

// The path's last block beside a ring on other hosts that takes almost 1 ms.
PathTimes run_beside_long_block(const std::string& blocks, const std::string& fault) {
  const RunResults results = compute_results(engine::Model(
      parse_scenario("fabric = { hosts = 10, nics_per_host = 1 }\n"
                     "traffic = [{ pattern = 'ring', hosts = '0-1', size = '96MB' }, " +
                     blocks + "]\nfault = [{ target = 'nic', nic = 2, " + fault + " }]")));
  const std::vector<metrics::PathBlock>& path_blocks = results.steps.at(0).critical_path.blocks;
  return path_blocks.at(path_blocks.size() - 1).times;
}

TEST(CriticalPathTest, ChargesAnOutageBesideALongBlock) {
  const PathTimes times =
      run_beside_long_block("{ pattern = 'all-reduce', hosts = '2-3', size = '1MiB' }",
                            "kind = 'down', duration = '1ms'");
  EXPECT_GT(times.faults, 900us);
}

TEST(CriticalPathTest, ChargesASlowPortBesideALongBlock) {
  const PathTimes times = run_beside_long_block(
      "{ name = 'first', pattern = 'ring', hosts = '2-9', size = 1 }, "
      "{ after = 'first', pattern = 'all-to-all', hosts = '2-9', size = '1500kB' }",
      "kind = 'degrade', rate = '10Gbps'");
  EXPECT_GT(times.faults, 900us);
  EXPECT_LT(times.queueing, 10us);
}

TEST(CriticalPathTest, LeavesTheWaitForALostAcknowledgementUnattributed) {
  const std::string traffic = R"(traffic = [
    { name = "first", pattern = "ring", hosts = "0-1", size = 64, wrap = false },
    { after = "first", pattern = "ring", hosts = "0-1", size = 64, wrap = false }]
    fault = [{ target = "nic", kind = "down", direction = "down", silent = true, duration = "200us", )";
  const PathTimes times =
      run_traffic(traffic + "nic = 0 }]").steps.at(0).critical_path.blocks.at(0).times;
  EXPECT_GT(times.unattributed, 190us);
  EXPECT_EQ(times.queueing, 0ns);

  const StepResult unaffected_step = run_traffic(traffic + "nic = 3 }]").steps.at(0);
  EXPECT_EQ(unaffected_step.critical_path.blocks.at(0).times.unattributed, 0ns);
}

TEST(CriticalPathTest, DoesNotCallTheLaterEffectsOfAFaultQueueing) {
  // The outage holds back NIC 0's write until it competes with the last block at NIC 3.
  const std::string traffic = R"(traffic = [
    { pattern = "ring", hosts = "0,3", size = "16MiB", wrap = false },
    { name = "first", pattern = "ring", hosts = "2-3", size = 64, wrap = false },
    { after = "first", pattern = "ring", hosts = "2-3", size = "64MiB", wrap = false, start = "400us" }]
  )";
  const StepResult healthy_step = run_traffic(traffic).steps.at(0);
  const StepResult step =
      run_traffic(traffic +
                  R"(fault = [{ target = "nic", nic = 0, kind = "down", duration = "400us" }])")
          .steps.at(0);
  const PathTimes times = step.critical_path.blocks.back().times;
  EXPECT_GT(times.unattributed, 100us);
  EXPECT_LE(times.queueing, healthy_step.critical_path.blocks.back().times.queueing);
}

TEST(CriticalPathTest, AccountsForTheWholeStepInRandomScenarios) {
  std::uint32_t path_count = 0;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    const engine::Model model(fuzz::generate_scenario(seed));
    const bool posts_immediately =
        model.scenario.hardware.post_interval.is_zero() &&
        std::ranges::count(model.scenario.faults, FaultKind::kPause, &Fault::kind) == 0;
    for (const StepResult& step : compute_results(model).steps) {
      const bool has_path =
          metrics::has_critical_path(model.environment.plan) && step.failed_write_count == 0;
      EXPECT_EQ(sum_path_times(step.critical_path), has_path ? step.slowest_time : 0ns);
      path_count += has_path ? 1 : 0;
      for (const metrics::PathBlock& block : step.critical_path.blocks) {
        EXPECT_TRUE(!posts_immediately || block.times.posting == 0ns);
      }
    }
  }
  EXPECT_GT(path_count, 50);
}

}  // namespace
}  // namespace spray::report
