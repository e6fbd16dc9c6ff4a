#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <functional>
#include <string>

#include "base/hash.hpp"
#include "fuzz/scenario_generator.hpp"
#include "scenario/parser.hpp"
#include "unit/engine/oracle.hpp"
#include "unit/engine/partitioned_run.hpp"

namespace spray::engine {
namespace {

// Calls `check` with `count` random scenarios, or as many as SPRAY_TEST_SEED_COUNT says.
void check_random_scenarios(std::uint64_t first_seed, std::uint64_t count,
                            const std::function<void(const Scenario&)>& check) {
  if (const char* text = std::getenv("SPRAY_TEST_SEED_COUNT")) {
    count = std::stoull(text);
  }
  for (std::uint64_t seed = first_seed; seed < first_seed + count; ++seed) {
    SCOPED_TRACE("fuzz::generate_scenario(" + std::to_string(seed) + ")");
    EXPECT_NO_THROW(check(fuzz::generate_scenario(seed)));
  }
}

std::vector<std::byte> serialize_totals(metrics::Totals totals) {
  // The digest covers the writes, and the bytes of a WriteRecord include padding.
  totals.longest_writes.clear();
  totals.last_writes.clear();
  std::vector<std::byte> bytes;
  ArchiveWriter writer(bytes);
  writer(totals);
  return bytes;
}

void expect_same_results(const RunSummary& actual, const RunSummary& expected) {
  EXPECT_FALSE(actual.is_stuck);
  EXPECT_EQ(actual.totals.digest, expected.totals.digest);
  EXPECT_EQ(actual.packets, expected.packets);
  EXPECT_TRUE(serialize_totals(actual.totals) == serialize_totals(expected.totals));
}

void expect_oracle_results(const Scenario& scenario) {
  const RunSummary expected = run_oracle(scenario);
  const RunSummary actual = run_staged(scenario);
  EXPECT_EQ(actual.totals.digest, expected.totals.digest);
  EXPECT_EQ(actual.packets, expected.packets);
  EXPECT_EQ(actual.sum_ports(), expected.sum_ports());
  for (const auto& [group, ports] : expected.totals.ports) {
    EXPECT_EQ(actual.totals.ports.get_value(group), ports);
  }
}

// 40 leaves, so that 32 threads all have work, and enough load to mark, trim and sort in bulk.
Scenario make_congested_scenario(const std::vector<std::string>& overrides = {}) {
  return parse_scenario(R"(
    fabric = { hosts = 80, nics_per_host = 2, nics_per_leaf = 4, spines = 3, planes = 3, port_buffer = "40KiB", control_buffer = "2KiB" }
    traffic = [
      { pattern = "all-to-all", size = ["16KiB", "100KiB"], group_size = 10, placement = "random", skew = 0.8 },
      { pattern = "incast", size = "32KiB", senders = 120 },
    ]
    fault = [
      { target = "fabric-link", kind = "drop", probability = 0.05, count = 20, silent = true },
      { target = "spine", kind = "flap", period = "30us", down_time = "2us" },
      { target = "leaf", kind = "down", at = "10us", duration = "20us", count = 2 },
      { target = "nic-link", kind = "degrade", rate = "10Gbps", count = 4 },
    ])",
                        overrides);
}

TEST(DeterminismTest, MatchesOracleOnRandomScenarios) {
  check_random_scenarios(0, 150, expect_oracle_results);
}

TEST(DeterminismTest, MatchesOracleOnRandomPodFabrics) {
  check_random_scenarios(fuzz::kFirstTieredSeed, 100, expect_oracle_results);
}

TEST(DeterminismTest, MatchesOracleOnRandomGraphs) {
  check_random_scenarios(fuzz::kFirstGraphSeed, 100, expect_oracle_results);
}

// The core links are shorter than a window, as long, and several lookaheads long.
TEST(DeterminismTest, MatchesOracleWithCongestedCores) {
  for (const char* assignment :
       {"fabric.core_link_delay=300ns", "fabric.core_link_delay=2us", "fabric.core_link_delay=40us",
        "transport.path_label=entropy", "fabric.spines=50"}) {
    SCOPED_TRACE(assignment);
    expect_oracle_results(make_congested_scenario(
        {"fabric.hosts=64", "traffic.1.senders=60", "traffic.0.size=24KiB", "fabric.pods=4",
         "fabric.cores=2", "fabric.core_link_rate=50Gbps", "fabric.uplink_rate=200Gbps",
         "hardware.preset=typical", "fault.0.target=core-link", assignment}));
  }
}

TEST(DeterminismTest, MatchesOracleWhereFaultsDestroyPacketsInTheLastWindow) {
  for (const std::uint64_t seed : {529, 1779, 2260}) {
    SCOPED_TRACE(seed);
    expect_oracle_results(fuzz::generate_basic_scenario(seed));
  }
}

// The run ends while the degraded link sends its first packet, and some of the delays make other
// packets reach its port in the last window.
TEST(DeterminismTest, CountsArrivalsAtAPortThatIsBusyBeyondTheEndOfTheRun) {
  for (int delay_us = 1; delay_us <= 100; ++delay_us) {
    expect_oracle_results(parse_scenario(
        R"(
        fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 4, spines = 2, planes = 2 }
        job = { step_period = "1us" }
        traffic = [{ pattern = "incast", size = "32KiB", senders = 7 }]
        fault = [
          { target = "nic-link", kind = "degrade", rate = "1Mbps", nic = 0, plane = 0 },
          { target = "spine", kind = "delay", plane = 0, count = 2 },
        ])",
        {"fault.1.extra_delay=" + std::to_string(delay_us) + "us"}));
  }
}

TEST(DeterminismTest, MatchesOracleUnderCongestion) {
  expect_oracle_results(make_congested_scenario());
  expect_oracle_results(make_congested_scenario({"fabric.trimming=false"}));
  expect_oracle_results(make_congested_scenario(
      {"transport.path_label=entropy", "fabric.nics_per_leaf=70", "fabric.spines=40"}));
}

// Short writes are trimmed beside long ones. The smaller buffers also trim expedited packets.
TEST(DeterminismTest, MatchesOracleWithExpeditedRetransmissions) {
  for (const std::string buffer_size : {"24KiB", "6KiB"}) {
    SCOPED_TRACE(buffer_size);
    const Scenario scenario = parse_scenario(
        R"(
        fabric = { hosts = 64, nics_per_host = 1, nics_per_leaf = 8, planes = 2 }
        traffic = [
          { pattern = "incast", size = [64, 16384], jitter = "30us", senders = 55, hosts = "0-55" },
          { pattern = "incast", size = "1MB", senders = 8, hosts = "0,56-63" },
        ]
        fault = [{ target = "spine", kind = "drop", probability = 0.01 }])",
        {"fabric.port_buffer=" + buffer_size, "fabric.control_buffer=" + buffer_size});
    expect_oracle_results(scenario);
    PartitionedRun run(scenario, 3);
    for (std::uint32_t round = 1; run.run_round(); ++round) {
      if (round % 8 == 0) {
        run.move_leaves(2 + round / 8 % 2);
      }
    }
    expect_same_results(run.get_summary(), run_staged(scenario));
  }
}

TEST(DeterminismTest, WatchedPortsMatchOracleAndSurviveMoves) {
  const auto check = [](Scenario scenario) {
    scenario.output.deepest_port_count = 100'000;
    scenario.output.bin = std::chrono::microseconds{1};
    PartitionedRun run(scenario, 2);
    for (std::uint32_t round = 1; run.run_round(); ++round) {
      if (std::has_single_bit(round)) {
        run.move_leaves(1 + round % 3);
      }
    }
    EXPECT_TRUE(run.get_summary().port_samples == run_oracle(scenario).port_samples);
  };
  check_random_scenarios(8'000'000, 25, check);
  check_random_scenarios(1'000'008'000'000, 10, check);  // With pods.
}

// The last two have delays of many windows.
TEST(DeterminismTest, MatchesOracleWithHardwareDelays) {
  for (const char* assignment : {"fabric.nics_per_leaf=70", "transport.path_label=entropy",
                                 "fabric.link_delay=50ns", "hardware.nic_latency=[0us,30us]"}) {
    SCOPED_TRACE(assignment);
    expect_oracle_results(make_congested_scenario({"hardware.preset=typical", assignment}));
  }
}

// Leaves this large write their headers with non-temporal stores.
TEST(DeterminismTest, MatchesOracleWithThousandsOfHeadersInALeaf) {
  expect_oracle_results(parse_scenario(R"(
    fabric = { hosts = 64, nics_per_leaf = 256 }
    traffic = [{ pattern = "all-to-all", size = "8KiB", jitter = "2us" }])"));
}

TEST(DeterminismTest, MatchesOracleWithStripeTrains) {
  const auto make_scenario = [](int train_length) {
    return parse_scenario(fmt::format(R"(
      fabric = {{ hosts = 12, nics_per_host = 1, nics_per_leaf = 4 }}
      transport = {{ train_length = {} }}
      traffic = [{{ pattern = "all-to-all", size = "1100KiB", jitter = "5us" }}]
      fault = [{{ target = "fabric-link", kind = "drop", probability = 0.02, count = 8 }},
               {{ target = "leaf", kind = "down", at = "50us", silent = true }}])",
                                      train_length));
  };
  expect_oracle_results(make_scenario(2));
  expect_oracle_results(make_scenario(4));
  EXPECT_LT(run_staged(make_scenario(2), 1).packets.sent,
            run_staged(make_scenario(1), 1).packets.sent);
}

TEST(DeterminismTest, MatchesOracleWhereOrderKeysWrapAround) {
  Scenario scenario = make_congested_scenario({"fabric.hosts=62"});
  const Picoseconds offset = Picoseconds{std::int64_t{1} << 48} - std::chrono::microseconds{15};
  for (TrafficBlock& block : scenario.traffic) {
    block.start += offset;
  }
  expect_oracle_results(scenario);
}

TEST(DeterminismTest, ThreadCountDoesNotChangeResults) {
  const auto check = [](const Scenario& scenario) {
    const RunSummary expected = run_staged(scenario, 1);
    expect_same_results(run_staged(scenario, 3), expected);
    expect_same_results(run_staged(scenario, 32), expected);
  };
  check(make_congested_scenario());
  check_random_scenarios(1'000'000, 60, check);
  check_random_scenarios(fuzz::kFirstTieredSeed + 1000, 10, check);
  check_random_scenarios(fuzz::kFirstGraphSeed + 1000, 10, check);
}

// The windows of leaves this busy move between threads.
TEST(DeterminismTest, SuspendedWindowsDoNotChangeResults) {
  const Scenario scenario = parse_scenario(R"(
    fabric = { hosts = 40, nics_per_leaf = 64 }
    traffic = [{ pattern = "all-to-all", size = "64KiB", jitter = "2us" }]
    fault = [{ target = "fabric-link", kind = "drop", probability = 0.02, count = 8 }])");
  expect_same_results(run_staged(scenario, 3), run_staged(scenario, 1));
}

TEST(DeterminismTest, PlainSenderDoesNotChangeResults) {
  std::uint32_t scenario_count = 0;
  std::uint32_t plain_count = 0;
  const auto check = [&](Scenario scenario) {
    ++scenario_count;
    if (!scenario.fabric.has_pods()) {
      scenario.fabric.spine_count = std::max(scenario.fabric.spine_count, 33U);
    }
    Model model(scenario);
    if (model.environment.profile.has_plain_sender) {
      ++plain_count;
      const RunSummary actual = run_model(model);
      model.environment.profile.has_plain_sender = false;
      expect_same_results(actual, run_model(model));
    }
  };
  for (const char* assignment : {"fabric.trimming=false", "hardware.preset=typical"}) {
    check(make_congested_scenario({"fabric.planes=8", "fabric.control_buffer=40KiB",
                                   "traffic.0.size=300KiB", "fault.1.silent=true", assignment}));
  }
  EXPECT_EQ(plain_count, 2);
  check_random_scenarios(2'000'000, 100, check);
  check_random_scenarios(fuzz::kFirstTieredSeed + 2000, 50, check);
  EXPECT_GE(7 * plain_count, scenario_count);
}

TEST(DeterminismTest, VectorInstructionsDoNotChangeResults) {
  const auto check = [](const Scenario& scenario) {
    Model model(scenario);
    const RunSummary expected = run_model(model);
    for (const InstructionSet instruction_set :
         {InstructionSet::kBaseline, InstructionSet::kAvx2}) {
      if (instruction_set < detect_instruction_set()) {
        model.network.instruction_set = instruction_set;
        expect_same_results(run_model(model), expected);
      }
    }
  };
  check(make_congested_scenario());
  check(make_congested_scenario({"hardware.preset=typical", "fabric.link_rate=400Gbps"}));
  // Cables whose delays exceed the time range of a packet word.
  for (const char* spread : {"250us", "1ms"}) {
    check(make_congested_scenario(
        {std::string("hardware.fabric_link_delay_spread=") + spread, "traffic.0.size=16KiB"}));
  }
  // Lanes of over 16, 32, 128 and 255 packets, with arrivals that tie.
  for (const char* rate : {"200Gbps", "400Gbps", "1600Gbps"}) {
    check(make_congested_scenario({std::string("fabric.link_rate=") + rate, "transport.mtu=1024",
                                   "fabric.port_buffer=512KiB"}));
  }
  check_random_scenarios(5'000'000, 100, check);
  check_random_scenarios(fuzz::kFirstTieredSeed + 2000, 20, check);
  check_random_scenarios(fuzz::kFirstGraphSeed + 2000, 20, check);
}

TEST(DeterminismTest, PayloadModeDoesNotChangeResults) {
  check_random_scenarios(2'000'000, 100, [](Scenario scenario) {
    scenario.job.payload = PayloadMode::kSynthetic;
    const RunSummary expected = run_staged(scenario);
    scenario.job.payload = PayloadMode::kBytes;
    expect_same_results(run_staged(scenario), expected);
  });
}

TEST(DeterminismTest, TracingDoesNotChangeResults) {
  const Scenario scenario = make_congested_scenario({"traffic.1.senders=158"});
  std::uint64_t event_count = 0;
  expect_same_results(
      run_staged(scenario, 3,
                 {.source = 17, .destination = 0, .observer = [&](const auto&) { ++event_count; }}),
      run_staged(scenario));
  EXPECT_GE(event_count, 8 * 4);
}

// A replay compares the statuses, whichever windows it runs in halves.
TEST(DeterminismTest, HalfWindowsChangeNeitherResultsNorStatuses) {
  const auto check = [](const Scenario& scenario) {
    PartitionedRun expected(scenario, 1);
    if (!can_split_windows(expected.get_model())) {
      return;
    }
    const auto get_status_bytes = [](const PartitionedRun& run) {
      RoundStatus status = run.get_controller().get_status();
      status.next_event_time -= status.next_event_time % run.get_controller().get_window_duration();
      return std::bit_cast<std::array<std::uint64_t, sizeof(status) / 8>>(status);
    };
    PartitionedRun actual(scenario, 2);
    for (std::uint64_t round = 0; expected.run_round(); ++round) {
      const std::uint64_t draw = hash_values(scenario.seed, round);
      ASSERT_TRUE(actual.run_round(/*splits_window=*/draw % 8 != 0));
      ASSERT_EQ(get_status_bytes(actual), get_status_bytes(expected)) << "round " << round;
      if (std::has_single_bit(round)) {
        actual.move_leaves(1 + static_cast<std::uint32_t>(draw % 5));
      }
    }
    expect_same_results(actual.get_summary(), expected.get_summary());
    EXPECT_TRUE(actual.get_summary().port_samples == expected.get_summary().port_samples);
  };
  check(make_congested_scenario());
  check(make_congested_scenario({"hardware.preset=typical"}));
  check_random_scenarios(9'000'000, 100, check);
}

// A replay by survivors compares the statuses of other groups of leaves.
TEST(DeterminismTest, GroupingOfLeavesChangesNoStatusWithShortCoreLinks) {
  const Scenario scenario = parse_scenario(R"(
fabric = { hosts = 16, nics_per_host = 1, nics_per_leaf = 2, pods = 2, cores = 2, core_link_delay = "300ns" }
traffic = [{ pattern = "ring", size = "4MB", hosts = "0-1" }, { pattern = "ring", size = "4MB", hosts = "2,10" }]
)");
  PartitionedRun expected(scenario, 1);
  PartitionedRun actual(scenario, 2);
  for (std::uint64_t round = 0; expected.run_round(); ++round) {
    ASSERT_TRUE(actual.run_round());
    ASSERT_EQ(actual.get_controller().get_status().next_event_time,
              expected.get_controller().get_status().next_event_time)
        << "round " << round;
    ASSERT_GE(actual.get_controller().get_status().next_event_time, Picoseconds{0});
  }
}

TEST(DeterminismTest, LeavesMoveBetweenPartitionsAtAnyRound) {
  const auto check = [](const Scenario& scenario) {
    PartitionedRun run(scenario, 2);
    for (std::uint64_t round = 1; run.run_round(); ++round) {
      const std::uint64_t draw = hash_values(scenario.seed, round);
      if (reduce_to_range(draw, static_cast<std::uint32_t>(2 + round / 8)) == 0) {
        run.move_leaves(1 + static_cast<std::uint32_t>(draw % 5));
      }
    }
    expect_same_results(run.get_summary(), run_staged(scenario));
  };
  check(make_congested_scenario());
  check_random_scenarios(3'000'000, 100, check);
  check_random_scenarios(fuzz::kFirstTieredSeed + 3000, 30, check);
  check_random_scenarios(fuzz::kFirstGraphSeed + 3000, 30, check);
}

TEST(DeterminismTest, SavingTheLeavesChangesNoResult) {
  check_random_scenarios(3'100'000, 20, [](const Scenario& scenario) {
    PartitionedRun run(scenario, 3);
    for (std::uint64_t round = 1; run.run_round(); ++round) {
      if (hash_values(scenario.seed, round) % (2 + round / 8) == 0) {
        run.save_state();
      }
    }
    expect_same_results(run.get_summary(), run_staged(scenario));
  });
}

std::vector<std::byte> serialize_status(const PartitionedRun& run) {
  RoundStatus status = run.get_controller().get_status();
  std::vector<std::byte> bytes;
  bytes.reserve(sizeof(status));  // Avoids a false -Wstringop-overflow of GCC 12.
  ArchiveWriter writer(bytes);
  writer(status);
  return bytes;
}

// A replay's checksum covers every status, and one that differs makes the run roll back.
TEST(DeterminismTest, RestoredLeavesReportTheSameStatusInEveryRound) {
  const auto check = [](const Scenario& scenario) {
    PartitionedRun original(scenario, 2);
    PartitionedRun replica(scenario, 2);
    std::uint32_t step = 0;
    for (std::uint64_t round = 1; original.run_round(); ++round) {
      const bool ends_step = std::exchange(step, original.get_controller().get_step()) !=
                             original.get_controller().get_step();
      if (ends_step || hash_values(scenario.seed, round) % (2 + round / 8) == 0) {
        replica.move_leaves(2);
      }
      ASSERT_TRUE(replica.run_round());
      ASSERT_TRUE(serialize_status(replica) == serialize_status(original)) << "round " << round;
    }
  };
  check(parse_scenario(R"(
    fabric = { hosts = 8, nics_per_host = 1, nics_per_leaf = 2 }
    job = { steps = 10, step_period = "10us" }
    traffic = [{ pattern = "ring", size = "256KiB" }]
    fault = [{ target = "plane", kind = "drop", probability = 0.2 }])"));
  check_random_scenarios(6'000'000, 30, check);
  check_random_scenarios(fuzz::kFirstTieredSeed + 4000, 10, check);
  check_random_scenarios(fuzz::kFirstGraphSeed + 4000, 10, check);
}

TEST(DeterminismTest, DependentTrafficMatchesOracleOnThreadsAndPartitions) {
  const Scenario scenario = load_scenario(
      SPRAY_SOURCE_DIRECTORY "/scenarios/training-step.toml",
      {"fabric.hosts=32", "fabric.nics_per_host=1", "fabric.nics_per_leaf=4", "traffic.0.size=40kB",
       "traffic.1.size=[10kB,80kB]", "traffic.1.window=2", "traffic.2.size=[10kB,80kB]"});
  expect_oracle_results(scenario);
  PartitionedRun run(scenario, 2);
  for (std::uint32_t round = 1; run.run_round(); ++round) {
    if (round % 16 == 0) {
      run.move_leaves(1 + round % 3);
    }
  }
  expect_same_results(run.get_summary(), run_staged(scenario, 3));
}

TEST(DeterminismTest, FailoverTestsSurviveMovesAndInjections) {
  check_random_scenarios(5'000'000, 4, [](const Scenario& random_scenario) {
    // Sparse traffic leaves some leaves idle, and the delay idles the whole fabric.
    Scenario scenario = parse_scenario(R"(
      fabric = { hosts = 12, nics_per_host = 1, nics_per_leaf = 2, planes = 2, link_rate = "50G" }
      traffic = [
        { pattern = "ring", size = ["500kB", "2MB"], rounds = 16, hosts = "0-5" },
        { pattern = "incast", size = ["1MB", "4MB"], senders = 3, receiver = 11, jitter = "700us" },
      ]
      fault = [
        { target = "leaf", plane = 0, kind = "flap", at = "50us", period = "300us", down_time = "90us" },
        { target = "nic-link", plane = 0, kind = "down", at = "501us" },
        { target = "plane", kind = "delay", at = "501us", duration = "50us", extra_delay = "300us", count = 2 },
        { target = "spine", plane = 0, kind = "down", at = "950us", duration = "400us" },
      ])",
                                       {"seed=" + std::to_string(random_scenario.seed)});
    const RunSummary expected = run_staged(scenario);
    EXPECT_GE(
        std::ranges::count_if(expected.totals.faults,
                              [](const auto& fault) { return fault.second.pace.is_judged(); }),
        2);

    const std::vector<Fault> faults = std::exchange(scenario.faults, {});
    PartitionedRun run(scenario, 2);
    auto fault = faults.begin();
    for (std::uint64_t round = 1; run.run_round(); ++round) {
      const Picoseconds next_time = std::max(run.get_controller().get_fault_horizon(),
                                             run.get_controller().get_status().next_event_time);
      for (; fault != faults.end() && fault->start - std::chrono::microseconds{30} < next_time;
           ++fault) {
        run.get_model().add_fault(*fault);
      }
      if (hash_values(scenario.seed, round) % 4 == 0) {
        run.move_leaves(1 + static_cast<std::uint32_t>(round % 3));
      }
    }
    metrics::Totals totals = expected.totals;
    for (auto& [index, fault_totals] : totals.faults) {
      fault_totals.pace = run.get_summary().totals.faults.get_value(index).pace;
      fault_totals.recovery = run.get_summary().totals.faults.get_value(index).recovery;
    }
    EXPECT_TRUE(serialize_totals(totals) == serialize_totals(expected.totals));
  });
}

TEST(DeterminismTest, InjectedFaultsEqualScenarioFaults) {
  const auto check = [](Scenario scenario) {
    std::vector<Fault> pending_faults;
    std::erase_if(scenario.faults, [&](const Fault& fault) {
      if (fault.target == FaultTarget::kHost) {
        return false;
      }
      pending_faults.push_back(fault);
      return true;
    });
    PartitionedRun run(scenario, 2);
    for (std::uint64_t round = 1; run.run_round(); ++round) {
      const std::uint64_t draw = hash_values(scenario.seed, round);
      if (!pending_faults.empty() && draw % 3 == 0) {
        Fault fault = pending_faults.back();
        pending_faults.pop_back();
        const Picoseconds start = run.get_controller().get_fault_horizon();
        fault.end = fault.end == kNever ? kNever : start + (fault.end - fault.start);
        fault.start = start;
        run.get_model().add_fault(fault);
        if (draw % 2 == 0) {
          run.move_leaves(3);
        }
      }
    }
    EXPECT_FALSE(run.get_summary().is_stuck);
    EXPECT_EQ(run.get_summary().totals.digest, run_staged(run.get_model().scenario).totals.digest);
  };
  check_random_scenarios(4'000'000, 100, check);
  check_random_scenarios(fuzz::kFirstTieredSeed + 5000, 20, check);
  check_random_scenarios(fuzz::kFirstGraphSeed + 5000, 20, check);
}

}  // namespace
}  // namespace spray::engine
