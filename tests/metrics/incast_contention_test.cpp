#include "analysis/verdicts/incast_contention.hpp"

#include <gtest/gtest.h>

#include "analysis/metrics/path_latency.hpp"
#include "metrics/metrics_testing.hpp"

namespace spray::metrics {
namespace {

using namespace std::chrono_literals;

// A competitor takes all of the sender's ports for a burst, in which the incast's fair share is
// half. Averaged over an interval, the burst fits within its own share and delays the incast by
// its full duration.
TEST(IncastContentionTest, AveragingErrorOfAShortBurstExcusesNoMiss) {
  const test::MeasuredScenario model(R"(
    fabric = { hosts = 6, nics_per_host = 1, nics_per_leaf = 2 }
    traffic = [{ pattern = "incast", senders = 1, size = 100000000, hosts = "0,2" },
               { pattern = "ring", size = 2000000, hosts = "2,4" }])");
  constexpr std::uint64_t kIncastSize = 100'000'000;
  constexpr std::uint64_t kBurstSize = 2'000'000;
  const Scenario& scenario = model.scenario;
  const auto compute_wire_time = [&](std::uint64_t size) {
    // Eight planes of 100 Gbit/s.
    return Picoseconds{10 * static_cast<std::int64_t>(get_wire_size(size, scenario.transport.mtu))};
  };
  const Picoseconds burst_duration = compute_wire_time(kBurstSize);
  const Picoseconds burst_round_trip = compute_mean_round_trip(scenario, kBurstSize);
  const auto judge_tail_ratio = [&](Picoseconds duration) {
    ResultChunk chunk;
    LeafRows& rows = chunk.rows.emplace_back();
    rows.competing_writes = {{2, 0, 0, kIncastSize, 0us, 5us, duration},
                             {2, 4, 1, kBurstSize, 10us, 10us + burst_round_trip,
                              10us + burst_duration + burst_round_trip / 2}};
    rows.late_incasts[0].ratios.push_back({.duration = duration});
    judge_contended_incasts(scenario, model.topology, chunk);
    const IncastTotals& totals = chunk.totals.incasts.at(0);
    return std::max(totals.worst_tail.get_ratio(), totals.inconclusive_tail.get_ratio());
  };
  const Picoseconds fair_duration = compute_wire_time(kIncastSize) + burst_duration / 2 +
                                    compute_mean_round_trip(scenario, kIncastSize);

  EXPECT_GT(judge_tail_ratio(fair_duration * 301 / 100), IncastTotals::kMaxTailRatio);
  EXPECT_LE(judge_tail_ratio(fair_duration * 280 / 100), IncastTotals::kMaxTailRatio);
}

}  // namespace
}  // namespace spray::metrics
