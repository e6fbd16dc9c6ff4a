#include <fmt/format.h>
#include <gtest/gtest.h>

#include "fuzz/record_checker.hpp"
#include "scenario/parser.hpp"

namespace spray::promises {
namespace {

using namespace std::chrono_literals;

// The outage is from 100 to 200 us, in the middle of the writes.
fuzz::RunRecord run_outage(std::string_view target, std::string_view kind, std::string_view label) {
  return fuzz::record_run(parse_scenario(fmt::format(R"(
    fabric = {{ hosts = 16, nics_per_host = 1, nics_per_leaf = 4 }}
    hardware = {{ preset = "typical" }}
    transport = {{ path_label = "{}" }}
    traffic = [{{ pattern = "all-to-all", size = "2MB" }}]
    fault = [{{ target = "{}", {}, at = "100us", duration = "100us" }}]
  )",
                                                     label, target, kind)));
}

TEST(DrainTest, PlannedOutageLosesNoDataAndTheComponentReturns) {
  for (const std::string_view label : {"source-route", "entropy"}) {
    for (const std::string_view target : {"fabric-link", "nic-link", "spine", "leaf", "plane"}) {
      SCOPED_TRACE(fmt::format("{}, {}", label, target));
      EXPECT_GT(
          run_outage(target, R"(kind = "down")", label).totals.faults.get_value(0).lost_packets, 0);
      const fuzz::RunRecord record =
          run_outage(target, R"(kind = "drain", notice = "60us")", label);
      EXPECT_TRUE(std::ranges::all_of(record.writes, &fuzz::WriteRow::is_ok));
      const metrics::FaultTotals fault = record.totals.faults.get_value(0);
      EXPECT_EQ(fault.lost_packets, 0);
      EXPECT_FALSE(fault.reuse_packets.empty());
    }
  }
}

TEST(DrainTest, NoticeShorterThanTheFlightTimeCannotPreventLosses) {
  EXPECT_GT(run_outage("plane", R"(kind = "drain", notice = "1us")", "source-route")
                .totals.faults.get_value(0)
                .lost_packets,
            0);
}

}  // namespace
}  // namespace spray::promises
