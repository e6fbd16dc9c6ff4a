#include "sim/engine/estimate.hpp"

#include <gtest/gtest.h>

#include <string>
#include <tuple>

#include "base/error.hpp"
#include "base/memory_guard.hpp"
#include "scenario/parser.hpp"

namespace spray::engine {
namespace {

Scenario make_faulty_scenario(const std::string& faults) {
  return parse_scenario(R"(
    fabric = { hosts = 64, planes = 2 }
    traffic = [{ pattern = "ring", size = "16MiB" }]
    fault = [)" + faults +
                        "]");
}

TEST(EstimateTest, LossesAreUnavoidableOnlyWhileEveryPlaneHasThem) {
  const auto estimate_rates = [](const std::string& start) {
    return Model(make_faulty_scenario(R"(
      { target = "plane", plane = 0, kind = "drop", probability = 0.01, duration = "1ms" },
      { target = "plane", plane = 1, kind = "corrupt", probability = 0.02, at = ")" +
                                      start + "\" }"))
        .loss_rates;
  };
  EXPECT_DOUBLE_EQ(estimate_rates("999us").unavoidable, 0.04);
  EXPECT_DOUBLE_EQ(estimate_rates("999us").mean, 0.06);
  EXPECT_DOUBLE_EQ(estimate_rates("1ms").unavoidable, 0.0);
  EXPECT_DOUBLE_EQ(estimate_rates("1ms").mean, 0.04);
}

Scenario make_lossy_planes(int plane_count, double probability,
                           const std::string& duration = "1h") {
  return parse_scenario(R"(
    fabric = { hosts = 4, nics_per_leaf = 8, planes = 8 }
    job = { steps = 3 }
    traffic = [{ pattern = "all-to-all", size = "7MB" }]
    fault = [{ target = "plane", kind = "drop", probability = )" +
                        std::to_string(probability) + ", count = " + std::to_string(plane_count) +
                        ", duration = '" + duration + "' }]");
}

std::uint64_t estimate_size_with_lossy_planes(int plane_count, double probability,
                                              const std::string& duration = "1h") {
  const Model model(make_lossy_planes(plane_count, probability, duration));
  return estimate_leaf_memory_size(model, /*leaf=*/0);
}

std::uint64_t estimate_run_size(const Scenario& scenario) {
  return estimate_memory_size(Model(scenario), /*thread_count=*/1);
}

TEST(EstimateTest, OneHealthyPlaneDoesNotHideTheLossesOfTheOthers) {
  const std::uint64_t size = estimate_size_with_lossy_planes(7, 0.3);
  EXPECT_GT(size, estimate_size_with_lossy_planes(8, 0.3) / 2);
  EXPECT_GT(estimate_size_with_lossy_planes(4, 0.3), estimate_size_with_lossy_planes(1, 0.3) * 2);
}

TEST(EstimateTest, BriefLossIsNotCountedForAWholeStep) {
  for (const int plane_count : {7, 8}) {
    EXPECT_LT(estimate_size_with_lossy_planes(plane_count, 0.3, "5us"),
              estimate_size_with_lossy_planes(1, 1.0) * 2);
    EXPECT_LT(estimate_run_size(make_lossy_planes(plane_count, 0.3, "5us")),
              estimate_run_size(make_lossy_planes(1, 1.0)) * 2);
  }
}

TEST(EstimateTest, DeliveryLogOfOneLeafIsBounded) {
  const Model model(parse_scenario(R"(
    fabric = { hosts = 2 }
    job = { steps = 2000 }
    traffic = [{ pattern = "ring", size = "64KiB" }]
    fault = [{ target = "plane", count = 8, kind = "drop", probability = 0.3 }])"));
  EXPECT_LT(estimate_memory_size(model, /*thread_count=*/1), 90 << 20);  // The peak is 68 MiB.
}

TEST(EstimateTest, RetiredPlanesDoNotMultiplyTheMemoryEstimate) {
  EXPECT_LT(estimate_size_with_lossy_planes(4, 1.0), estimate_size_with_lossy_planes(1, 1.0) * 2);
  EXPECT_LT(estimate_run_size(make_lossy_planes(4, 1.0)),
            estimate_run_size(make_lossy_planes(1, 1.0)) * 2);
}

TEST(EstimateTest, WideLossesRaiseTheMemoryEstimate) {
  const auto estimate_size = [](const std::string& fault) {
    return estimate_leaf_memory_size(Model(make_faulty_scenario(fault)), /*leaf=*/0);
  };
  const std::uint64_t link_size = estimate_size(R"({ target = "fabric-link", kind = "down" })");
  EXPECT_GT(estimate_size(R"({ target = "plane", kind = "down" })"), link_size * 3 / 2);
  EXPECT_GT(estimate_size(R"({ target = "plane", count = 2, kind = "drop", probability = 0.03 })"),
            link_size * 3);
}

TEST(EstimateTest, DeadLinksCountForEachNicThatLearnsOfThem) {
  for (const auto& [link_count, peak_mebibytes] : {std::pair(80, 482), std::pair(2600, 1052)}) {
    const Model model(parse_scenario(R"(
      fabric = { hosts = 256, nics_per_leaf = 256 }
      hardware = { preset = "typical" }
      output = { writes = false }
      traffic = [{ pattern = "all-to-all", size = "128KiB" }]
      fault = [{ target = "fabric-link", kind = "down", count = )" +
                                     std::to_string(link_count) + " }]"));
    EXPECT_NEAR(static_cast<double>(estimate_memory_size(model, /*thread_count=*/1) >> 20),
                peak_mebibytes, 0.2 * peak_mebibytes);
  }
}

TEST(EstimateTest, ShortWritesCountAsStripes) {
  for (const auto& [size, peak_mebibytes] :
       {std::pair(8, 464), std::pair(4096, 406), std::pair(16384, 289), std::pair(65536, 240)}) {
    const Model model(
        parse_scenario("fabric = { hosts = 256 }\noutput = { writes = false }\n"
                       "traffic = [{ pattern = 'all-to-all', size = " +
                       std::to_string(size) + " }]"));
    EXPECT_NEAR(static_cast<double>(estimate_memory_size(model, /*thread_count=*/1) >> 20),
                peak_mebibytes, 0.2 * peak_mebibytes);
  }
}

TEST(EstimateTest, LongWritesToOnePeerFillTheQueues) {
  const Model model(parse_scenario(R"(
    fabric = { hosts = 16384, nics_per_leaf = 256 }
    traffic = [{ pattern = "permutation", size = "16MiB" }])"));
  constexpr double kPeakMebibytes = 4654;
  EXPECT_NEAR(static_cast<double>(estimate_memory_size(model, /*thread_count=*/32) >> 20),
              kPeakMebibytes, 0.2 * kPeakMebibytes);
}

TEST(EstimateTest, QueuePairsAndLongCablesKeepMorePacketsInFlight) {
  for (const auto& [tables, peak_mebibytes] :
       {std::pair(
            "fabric = { hosts = 768 }\ntransport = { path_selection = 'ecmp', queue_pairs = 16 }\n"
            "traffic = [{ pattern = 'permutation', size = '2MiB' }]",
            745),
        std::pair("fabric = { hosts = 512 }\nhardware = { preset = 'typical', "
                  "fabric_link_delay_spread = '20us' }\n"
                  "traffic = [{ pattern = 'permutation', size = '4MiB' }]",
                  649),
        std::pair(
            "fabric = { hosts = 512 }\nhardware = { fabric_link_delay_spread = '50us' }\n"
            "traffic = [{ pattern = 'ring', size = '2MiB', rounds = 2, placement = 'random' }]",
            1002),
        std::pair("fabric = { hosts = 512 }\nhardware = { nic_latency = '100us' }\n"
                  "traffic = [{ pattern = 'all-reduce', size = '8MiB', group_size = 4 }]",
                  1231)}) {
    const auto size = static_cast<double>(estimate_run_size(parse_scenario(tables)) >> 20);
    EXPECT_NEAR(size, peak_mebibytes, 0.2 * peak_mebibytes) << tables;
  }
}

TEST(EstimateTest, JitterAndLossesOpenParityBlocksOfRealPayloads) {
  for (const auto& [tables, group_size, peak_mebibytes] :
       {std::tuple("fabric = { hosts = 320, nics_per_leaf = 32 }\ntransport = { mtu = 9000 }", 32,
                   897),
        std::tuple("fabric = { hosts = 128, nics_per_leaf = 256 }\ntransport = { mtu = 65536 }\n"
                   "fault = [{ target = 'plane', kind = 'down', silent = true }]",
                   64, 719)}) {
    const Model model(parse_scenario(std::string(tables) + R"(
      job = { payload = "bytes" }
      [[traffic]]
      pattern = "all-to-all"
      size = "256KiB"
      placement = "random"
      jitter = "20us"
      group_size = )" + std::to_string(group_size)));
    const auto size = static_cast<double>(estimate_memory_size(model, /*thread_count=*/2) >> 20);
    EXPECT_GT(size, 0.9 * peak_mebibytes) << tables;
    EXPECT_LT(size, 1.5 * peak_mebibytes) << tables;
  }
}

TEST(EstimateTest, CoordinatorHoldsThePaceRecordsBesideItsWorkers) {
  const Model model(parse_scenario(R"(
    fabric = { hosts = 320, nics_per_leaf = 32 }
    transport = { mtu = 65536 }
    fault = [{ target = "spine", kind = "down", at = "20us" }]
    [[traffic]]
    pattern = "all-to-all"
    size = "4MiB"
    group_size = 64
    placement = "random"
    jitter = "20us")"));
  constexpr double kPeakMebibytes = 537;
  EXPECT_NEAR(static_cast<double>(estimate_workers_memory_size(model, /*worker_count=*/2) >> 20),
              kPeakMebibytes, 0.2 * kPeakMebibytes);
}

double estimate_mebibytes(const std::string& blocks) {
  const Model model(parse_scenario(
      "fabric = { hosts = 48 }\noutput = { writes = false }\ntraffic = [" + blocks + "]"));
  return static_cast<double>(estimate_memory_size(model, /*thread_count=*/1) >> 20);
}

TEST(EstimateTest, ShortWritesCountWhileTheyAreInFlightTogether) {
  const auto make_block = [](const std::string& keys) {
    return "{ pattern = 'all-to-all', size = 64, " + keys + " },";
  };
  std::string concurrent_blocks;
  for (int index = 0; index < 8; ++index) {
    concurrent_blocks += make_block("writes = 2, start = '" + std::to_string(index) + "us'");
  }
  for (const auto& [blocks, peak_mebibytes] :
       {std::pair(make_block("writes = 16") + "{ pattern = 'ring', size = '32MB', start = '1ms' }",
                  218),
        std::pair(make_block("writes = 16") + "{ pattern = 'ring', size = '32MB' }", 171),
        std::pair(make_block("writes = 16, window = 1000"), 241),
        std::pair(make_block("writes = 16, window = 128"), 92),
        std::pair(concurrent_blocks, 204)}) {
    EXPECT_NEAR(estimate_mebibytes(blocks), peak_mebibytes, 0.2 * peak_mebibytes) << blocks;
  }
}

TEST(EstimateTest, ShortWritesOfConsecutiveBlocksDoNotAddUp) {
  const std::string block = "{ pattern = 'all-to-all', size = 64, writes = 8, ";
  const std::string blocks = block + "name = 'first' }, " + block;
  for (const char* keys : {"start = '1ms' }", "after = 'first' }", "compute = ['0us', '1ms'] }"}) {
    EXPECT_LT(estimate_mebibytes(blocks + keys),
              0.8 * estimate_mebibytes(blocks + "start = '0us' }"))
        << keys;
  }
}

TEST(EstimateTest, PeriodicBlockCountsOnlyInTheStepsThatPostIt) {
  const auto estimate_size = [](const std::string& tables, int step_count) {
    const Model model(parse_scenario(
        "fabric = { hosts = 16 }\ntraffic = [{ pattern = 'ring', size = '4MiB', every = 1000 }]\n" +
        tables + "\njob = { steps = " + std::to_string(step_count) + " }"));
    return static_cast<double>(estimate_leaf_memory_size(model, /*leaf=*/0));
  };
  for (const char* tables :
       {"output = { bin = '1us', watch_links = [{ target = 'plane', plane = 0 }] }",
        "fault = [{ target = 'plane', kind = 'drop', probability = 0.001, count = 8 }]"}) {
    EXPECT_LT(estimate_size(tables, 1000), 1.01 * estimate_size(tables, 1)) << tables;
  }
}

TEST(MemoryGuardTest, EndsARunOnlyAtTheReserveAndChecksMoreOftenNearIt) {
  EXPECT_LT(check_memory_reserve(20 << 20), check_memory_reserve(200 << 20));
  EXPECT_LE(check_memory_reserve(std::uint64_t{1} << 40), std::chrono::seconds{1});
  EXPECT_THROW(check_memory_reserve(10 << 20), RunError);
}

}  // namespace
}  // namespace spray::engine
