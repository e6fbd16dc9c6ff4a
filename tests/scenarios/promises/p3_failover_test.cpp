#include <fmt/core.h>

#include <map>

#include "base/topology.hpp"
#include "scenario/quantity.hpp"
#include "scenario/writer.hpp"
#include "scenarios/promises/fabric_variants.hpp"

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

Fault make_failure(FaultTarget target, bool is_silent = true) {
  return {.target = target,
          .is_silent = is_silent,
          .plane = 1,
          .leaf = 1,
          .spine = 1,
          .nic = 5,
          .start = kFaultTime};
}

// The lowest goodput of any NIC in any judged window, as a share of its surviving capacity.
std::pair<double, std::string> find_worst_window(const Scenario& scenario,
                                                 const fuzz::RunRecord& record) {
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
    LostLinks lost;
    for (const Fault& fault : scenario.faults) {
      const LostLinks fault_lost = count_lost_links(topology, fault, nic);
      lost.port_count += fault_lost.port_count;
      lost.uplink_count += fault_lost.uplink_count;
    }
    const double capacity = compute_window_capacity(scenario, nic, lost);
    for (Picoseconds time = kFaultTime + kRecoveryLimit; time < kJudgedEnd; time += kWindow) {
      worst = std::min(worst, {placed_sizes[{nic, time}] / capacity,
                               fmt::format("NIC {} at {} us", nic, time / 1us)});
    }
  }
  return worst;
}

class FailoverTest : public PromiseTest {
 protected:
  // `faults` must be in different planes, and start at kFaultTime or earlier.
  void expect_recovery(const std::vector<Fault>& faults,
                       const std::vector<std::string>& overrides = {}) {
    Scenario scenario = make_scenario(kScenario, overrides);
    scenario.faults = faults;
    if (scenario.fabric.nic_ports == NicPorts::kOnePlane) {
      if (faults[0].target != FaultTarget::kFabricLink && faults[0].target != FaultTarget::kSpine) {
        GTEST_SKIP() << "a NIC with one port has no second path past its leaf";
      }
      scenario.fabric.nics_per_host *= scenario.fabric.plane_count;
    }
    // Every NIC still has data to send at the end of the last judged window.
    TrafficBlock& traffic = scenario.traffic[0];
    const std::uint32_t peer_count =
        traffic.pattern == TrafficPattern::kRing ? 1 : scenario.fabric.host_count - 1;
    constexpr auto kSaturatedWindowCount = static_cast<double>(kJudgedEnd / kWindow + 1);
    traffic.min_size = traffic.max_size = static_cast<std::uint64_t>(
        compute_window_capacity(scenario, 0, {}) * kSaturatedWindowCount / peer_count);

    const fuzz::RunRecord record = run_scenario(scenario);
    EXPECT_EQ(count_errors(record), 0);
    EXPECT_GT(record.totals.faults.get_value(0).lost_packets, 0);
    const auto [share, window] = find_worst_window(scenario, record);
    EXPECT_GE(share, 0.85) << window << ", " << describe_fault(faults[0]);
    worst_share_ = std::min(worst_share_, share);
    RecordProperty("worst_share", fmt::format("{:.3f}", worst_share_));
  }

  void expect_recovery(FaultTarget target) {
    expect_recovery({make_failure(target)});
    expect_recovery({make_failure(target, /*is_silent=*/false)});
  }

 private:
  double worst_share_ = 1.0;
};

TEST_P(FailoverTest, RecoversFromFabricLinkFailure) { expect_recovery(FaultTarget::kFabricLink); }
TEST_P(FailoverTest, RecoversFromNicLinkFailure) { expect_recovery(FaultTarget::kNicLink); }
TEST_P(FailoverTest, RecoversFromLeafFailure) { expect_recovery(FaultTarget::kLeaf); }
TEST_P(FailoverTest, RecoversFromSpineFailure) { expect_recovery(FaultTarget::kSpine); }
TEST_P(FailoverTest, RecoversFromPlaneFailure) { expect_recovery(FaultTarget::kPlane); }

TEST_P(FailoverTest, RecoversFromFailureOfOneDirection) {
  Fault fault = make_failure(FaultTarget::kFabricLink);
  fault.direction = FaultDirection::kUp;
  expect_recovery({fault});
  fault.target = FaultTarget::kNicLink;
  fault.direction = FaultDirection::kDown;
  expect_recovery({fault});
}

// One direction of one of the two links of NIC 5 fails. The direction that survives keeps its rate.
void expect_use_of_surviving_direction(FaultDirection direction, bool is_silent,
                                       const std::string& pattern) {
  Scenario scenario = parse_scenario(
      kScenario, {"fabric.planes=2", "traffic.0.size=8MB", "traffic.0.pattern=" + pattern});
  Fault fault = make_failure(FaultTarget::kNicLink, is_silent);
  fault.direction = direction;
  scenario.faults = {fault};
  const fuzz::RunRecord record = fuzz::record_run(scenario);
  EXPECT_EQ(fuzz::check_record(scenario, record), std::nullopt);
  const NicId receiver =
      direction == FaultDirection::kUp ? fault.nic : fault.nic + scenario.fabric.nics_per_host;
  double placed_size = 0;
  for (std::string_view rows = record.throughput_rows; !rows.empty();) {
    const std::vector<std::string_view> fields = fuzz::pop_csv_row(rows);
    const std::chrono::nanoseconds time{parse_decimal(fields[0]).value()};
    if (parse_decimal(fields[1]) == receiver && time == kFaultTime + kRecoveryLimit) {
      placed_size = static_cast<double>(parse_decimal(fields[2]).value());
    }
  }
  EXPECT_GE(placed_size / compute_window_capacity(scenario, receiver, {}), 0.85);
}

TEST(OneWayFailureTest, PortThatCannotTransmitStillReceives) {
  expect_use_of_surviving_direction(FaultDirection::kUp, /*is_silent=*/false, "ring");
  expect_use_of_surviving_direction(FaultDirection::kUp, /*is_silent=*/true, "all-to-all");
}

TEST(OneWayFailureTest, PortThatCannotReceiveStillTransmits) {
  expect_use_of_surviving_direction(FaultDirection::kDown, /*is_silent=*/false, "ring");
}

TEST_P(FailoverTest, RecoversFromOverlappingFailures) {
  Fault earlier = make_failure(FaultTarget::kSpine);
  earlier.plane = 0;
  earlier.start -= 15us;
  expect_recovery({make_failure(FaultTarget::kPlane), earlier});
}

// A connection sees only a small part of its NIC's losses.
TEST_P(FailoverTest, RecoversInAllToAll) {
  for (const FaultTarget target : {FaultTarget::kSpine, FaultTarget::kPlane}) {
    expect_recovery({make_failure(target)}, {"traffic.0.pattern=all-to-all", "fabric.hosts=9"});
  }
}

// The flapping link counts as lost throughout.
TEST_P(FailoverTest, KeepsThroughputBesideFlappingLink) {
  Fault fault = make_failure(FaultTarget::kFabricLink);
  fault.kind = FaultKind::kFlap;
  fault.period = 50us;
  fault.down_time = 20us;
  expect_recovery({fault});
}

SPRAY_INSTANTIATE_PROMISE_TEST(FailoverTest);

}  // namespace
}  // namespace spray::promises
