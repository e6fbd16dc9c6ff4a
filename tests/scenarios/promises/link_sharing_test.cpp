#include <gtest/gtest.h>

#include "fuzz/record_checker.hpp"
#include "scenario/parser.hpp"

// What the NICs know of the fabric when a step starts. Steps are 300 ms apart.
namespace spray::promises {
namespace {

metrics::Totals run_steps(const std::string& faults, int step_count,
                          const std::string& label = "source-route") {
  return fuzz::record_run(parse_scenario(R"(
    fabric = { hosts = 64, nics_per_host = 1, nics_per_leaf = 16 }
    hardware = { preset = "typical" }
    traffic = [{ pattern = "all-to-all", size = "512KiB", group_size = 8, placement = "random" }]
    fault = [)" + faults + "]",
                                         {"job.steps=" + std::to_string(step_count),
                                          "transport.path_label=" + label}))
      .totals;
}

std::uint64_t count_lost_packets(const metrics::Totals& totals) {
  std::uint64_t count = 0;
  for (const auto& [index, fault] : totals.faults) {
    count += fault.lost_packets;
  }
  return count;
}

TEST(LinkSharingTest, ManyDeadLinksLoseDataOnlyInTheFirstSteps) {
  const std::string fault =
      R"({ target = "fabric-link", kind = "down", count = 40, silent = true })";
  const std::uint64_t early_count = count_lost_packets(run_steps(fault, 2));
  EXPECT_GT(early_count, 0);
  EXPECT_EQ(count_lost_packets(run_steps(fault, 4)), early_count);
}

TEST(LinkSharingTest, FailureBetweenTwoStepsLosesNoData) {
  for (const std::string target : {"fabric-link", "nic-link", "spine", "leaf", "plane"}) {
    const std::string fault = "{ target = '" + target + "', kind = 'down', silent = true, at = ";
    EXPECT_GT(count_lost_packets(run_steps(fault + "'599.999ms' }", 3)), 0) << target;
    EXPECT_EQ(count_lost_packets(run_steps(fault + "'500ms' }", 3)), 0) << target;
  }
}

TEST(LinkSharingTest, PortFailureBetweenTwoStepsLosesNoDataWithEntropyLabels) {
  for (const std::string target : {"nic-link", "leaf", "plane"}) {
    const std::string fault =
        "{ target = '" + target + "', kind = 'down', silent = true, at = '500ms' }";
    EXPECT_EQ(count_lost_packets(run_steps(fault, 3, "entropy")), 0) << target;
  }
}

TEST(LinkSharingTest, IdleTimeCostsABoundedNumberOfPackets) {
  const std::string fault =
      R"({ target = "fabric-link", kind = "down", count = 40, silent = true })";
  const transport::Counters early = run_steps(fault, 3).counters;
  const transport::Counters late = run_steps(fault, 4).counters;
  // One ACK for each stripe of up to 8 packets is at least 12.5%.
  EXPECT_LT(late.control_packets - early.control_packets,
            (late.data_packets - early.data_packets) * 3 / 10);
}

}  // namespace
}  // namespace spray::promises
