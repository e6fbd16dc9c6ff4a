#include <gtest/gtest.h>

#include "fuzz/record_checker.hpp"
#include "scenario/parser.hpp"

// Minimized scenarios that once broke a promise, and that the first 1,000 seeds do not reach.
namespace spray::fuzz {
namespace {

void expect_no_violation(std::string_view text) {
  EXPECT_EQ(check_scenario(parse_scenario(text)).violation, std::nullopt);
}

TEST(RegressionTest, RejectionOnSlowRouteFailsTheWrite) {
  expect_no_violation(R"(
    seed = 1229361
    fabric = { hosts = 8, nics_per_host = 2, planes = 1, cabling = "rail-optimized", nics_per_leaf = 1, spines = 2, link_rate = "25Gbps", port_buffer = 8320 }
    transport = { timeout = "2131200ns" }
    traffic = [{ pattern = "ring", size = "60KiB", hosts = "0-1", start = "32us" }]
    fault = [
      { target = "plane", kind = "delay", extra_delay = "96033519ps", at = "51718592ps" },
      { target = "host", kind = "crash", host = 0, at = "68265344ps", duration = "13094921ps" },
    ])");
}

TEST(RegressionTest, DelayedDuplicateOfProbeDoesNotStretchLossDeadline) {
  expect_no_violation(R"(
    seed = 1037759
    fabric = { hosts = 35, nics_per_host = 1, nics_per_leaf = 1, spines = 4, link_rate = "56Gbps", link_delay = "5us", port_buffer = 8320 }
    transport = { timeout = "4594286ns" }
    traffic = [{ pattern = "all-to-all", size = 1, hosts = "2-34", group_size = 10, placement = "strided" }]
    fault = [
      { target = "plane", kind = "duplicate", plane = 6, probability = 0.02, extra_delay = "5521747525ps", at = "161353788ps", duration = "4513933766ps" },
      { target = "nic", kind = "flap", nic = 33, period = "73453736ps", down_time = "55090302ps", at = "13361794ps", duration = "6275872125ps", direction = "down", silent = true },
    ])");
}

}  // namespace
}  // namespace spray::fuzz
