#include <fmt/core.h>

#include <map>

#include "base/topology.hpp"
#include "promises/fabric_variants.hpp"
#include "scenario/quantity.hpp"

// P3: when any one link, switch or whole plane fails, no connection errors out, and throughput is
// back to 85% of the surviving capacity within 200 us. The test computes both from throughput.csv
// and the topology, and does not rely on the recovery time that the run reports.
namespace spray::promises {
namespace {

using namespace std::chrono_literals;

constexpr Picoseconds kFaultTime = 60us;
constexpr Picoseconds kRecoveryLimit = 200us;
constexpr Picoseconds kWindow = 20us;
constexpr std::uint32_t kJudgedWindowCount = 5;
constexpr Picoseconds kJudgedEnd = kFaultTime + kRecoveryLimit + kJudgedWindowCount * kWindow;
constexpr std::uint32_t kHostCount = 3;

// Each host has its own leaf, and each NIC saturates its ports towards the next host.
const std::string kScenario = R"(
  fabric = { hosts = 3, nics_per_host = 4, nics_per_leaf = 4 }
  traffic = [{ pattern = "ring", size = 1 }]
  output = { bin = "20us", watch_nics = "all" }
)";

// Links lost by the paths into one NIC.
struct LostLinks {
  std::uint32_t port_count = 0;    // Of the NIC or its sender.
  std::uint32_t uplink_count = 0;  // Between the two leaves.
};

LostLinks count_lost_links(const Topology& topology, const Fault& fault, NicId nic) {
  const FabricConfig& fabric = topology.get_config();
  const NicId sender = (nic + (kHostCount - 1) * fabric.nics_per_host) % fabric.get_nic_count();
  const bool is_on_leaf = topology.get_location(nic).leaf == fault.leaf ||
                          topology.get_location(sender).leaf == fault.leaf;
  if ((topology.get_location(nic).plane_mask >> fault.plane & 1) == 0) {
    return {};
  }
  switch (fault.target) {
    case FaultTarget::kFabricLink:
      return {.uplink_count = is_on_leaf ? 1U : 0U};
    case FaultTarget::kSpine:
      return {.uplink_count = 1};
    case FaultTarget::kNicLink:
      return {.port_count = fault.nic == nic || fault.nic == sender ? 1U : 0U};
    case FaultTarget::kLeaf:
      return is_on_leaf ? LostLinks{1, fabric.spine_count} : LostLinks{};
    default:
      return {1, fabric.spine_count};
  }
}

// The payload bytes a window that `nic` can receive: the lesser of its ports and its share of the
// leaf's uplinks.
double compute_window_capacity(const Scenario& scenario, NicId nic, LostLinks lost) {
  const FabricConfig& fabric = scenario.fabric;
  const double port_count = std::popcount(Topology(fabric).get_location(nic).plane_mask);
  const double link_count =
      std::min(port_count - lost.port_count,
               (port_count * fabric.spine_count - lost.uplink_count) / fabric.nics_per_leaf);
  const double mtu = scenario.transport.mtu;
  return link_count * fabric.link_rate.get_bytes_per_picosecond() *
         static_cast<double>(kWindow.count()) * mtu / (mtu + kHeaderSize);
}

class FailoverTest : public PromiseTest {
 protected:
  static void expect_recovery(FaultTarget target, bool is_silent,
                              FaultDirection direction = FaultDirection::kBoth) {
    Scenario scenario = make_scenario(kScenario);
    if (scenario.fabric.nic_ports == NicPorts::kOnePlane) {
      if (target != FaultTarget::kFabricLink && target != FaultTarget::kSpine) {
        GTEST_SKIP() << "a NIC with one port has no second path past its leaf";
      }
      scenario.fabric.nics_per_host *= scenario.fabric.plane_count;
    }
    // Every NIC still has data to send at the end of the last judged window.
    scenario.traffic[0].min_size = scenario.traffic[0].max_size = static_cast<std::uint64_t>(
        compute_window_capacity(scenario, 0, {}) * static_cast<double>(kJudgedEnd / kWindow + 1));
    const Fault fault{.target = target,
                      .direction = direction,
                      .is_silent = is_silent,
                      .plane = 1,
                      .leaf = 1,
                      .spine = 1,
                      .nic = 5,
                      .start = kFaultTime};
    scenario.faults.push_back(fault);

    const fuzz::RunRecord record = run_scenario(scenario);
    EXPECT_EQ(count_errors(record), 0);
    EXPECT_GT(record.totals.faults.get_value(0).lost_packets, 0);

    std::map<std::pair<NicId, Picoseconds>, double> placed_sizes;
    for (std::string_view rows = record.throughput_rows; !rows.empty();) {
      const std::vector<std::string_view> fields = fuzz::pop_csv_row(rows);
      placed_sizes[{static_cast<NicId>(parse_decimal(fields[1]).value()),
                    std::chrono::nanoseconds{parse_decimal(fields[0]).value()}}] =
          static_cast<double>(parse_decimal(fields[2]).value());
    }
    const Topology topology(scenario.fabric);
    std::pair<double, std::string> worst{2.0, ""};
    for (NicId nic = 0; nic < scenario.fabric.get_nic_count(); ++nic) {
      const double capacity =
          compute_window_capacity(scenario, nic, count_lost_links(topology, fault, nic));
      for (Picoseconds time = kFaultTime + kRecoveryLimit; time < kJudgedEnd; time += kWindow) {
        worst = std::min(worst, {placed_sizes[{nic, time}] / capacity,
                                 fmt::format("NIC {} at {} us", nic, time / 1us)});
      }
    }
    EXPECT_GE(worst.first, 0.85) << worst.second << (is_silent ? ", silent" : ", signalled");
  }

  static void expect_recovery(FaultTarget target) {
    expect_recovery(target, /*is_silent=*/true);
    expect_recovery(target, /*is_silent=*/false);
  }
};

TEST_P(FailoverTest, RecoversFromFabricLinkFailure) { expect_recovery(FaultTarget::kFabricLink); }
TEST_P(FailoverTest, RecoversFromNicLinkFailure) { expect_recovery(FaultTarget::kNicLink); }
TEST_P(FailoverTest, RecoversFromLeafFailure) { expect_recovery(FaultTarget::kLeaf); }
TEST_P(FailoverTest, RecoversFromSpineFailure) { expect_recovery(FaultTarget::kSpine); }
TEST_P(FailoverTest, RecoversFromPlaneFailure) { expect_recovery(FaultTarget::kPlane); }

TEST_P(FailoverTest, RecoversFromFailureOfOneDirection) {
  expect_recovery(FaultTarget::kFabricLink, /*is_silent=*/true, FaultDirection::kUp);
  expect_recovery(FaultTarget::kNicLink, /*is_silent=*/true, FaultDirection::kDown);
}

SPRAY_INSTANTIATE_PROMISE_TEST(FailoverTest);

}  // namespace
}  // namespace spray::promises
