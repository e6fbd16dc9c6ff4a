#include "transport/recovery/route_checker.hpp"

#include <map>

#include "nic_fixture.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

// Each check has a probe on planes 0 and 1.
class RouteCheckerTest : public NicFixture {
 protected:
  using Reports = std::map<NicId, PlaneMask>;

  void record_probe(NicId source, std::uint32_t plane, Picoseconds send_time, Picoseconds now) {
    PacketHeader probe{};
    probe.source = source;
    probe.plane_mask = 0b11;
    probe.probe.send_time_ps = send_time.count();
    checker_.record_probe(get_profile(), probe, plane, now);
  }

  // Returns the silent planes that each source is told until `now`.
  Reports take_reports(Picoseconds now) {
    NicContext& nic = get_nic();
    checker_.send_reports(nic, nic.location.plane_mask, now);
    Reports reports;
    for (; !nic.control_packets.is_empty(); nic.control_packets.pop_front()) {
      const PacketHeader& report = nic.control_packets[0];
      EXPECT_EQ(report.plane_mask, 0b01U);
      reports[report.destination] = report.sequence;
    }
    return reports;
  }

 private:
  RouteChecker checker_;
};

TEST_F(RouteCheckerTest, ReportsAPlaneThatTwoSendersMiss) {
  record_probe(2, 0, 0us, 4us);
  record_probe(4, 0, 0us, 4us);
  EXPECT_EQ(take_reports(6us), Reports{});
  EXPECT_EQ(take_reports(9us), (Reports{{2, 0b10}, {4, 0b10}}));
  EXPECT_EQ(take_reports(1ms), Reports{});
}

TEST_F(RouteCheckerTest, DoesNotReportTheMissingProbeOfOneSender) {
  record_probe(2, 0, 0us, 4us);
  EXPECT_EQ(take_reports(9us), Reports{});
}

TEST_F(RouteCheckerTest, DoesNotReportAPortThatReceivesOtherProbes) {
  for (const NicId source : {2U, 3U, 4U}) {
    record_probe(source, 0, 0us, 4us);
  }
  record_probe(2, 1, 0us, 5us);
  EXPECT_EQ(take_reports(9us), Reports{});
}

TEST_F(RouteCheckerTest, DoesNotReportALatePlaneUntilItIsTimelyAgain) {
  const auto omit_probes = [&](Picoseconds send_time) {
    record_probe(2, 0, send_time, send_time + 4us);
    record_probe(4, 0, send_time, send_time + 4us);
    return take_reports(send_time + 9us);
  };
  EXPECT_EQ(omit_probes(0us).size(), 2U);
  record_probe(2, 1, 0us, 20us);
  EXPECT_EQ(omit_probes(1ms), Reports{});
  record_probe(2, 0, 2ms, 2004us);
  record_probe(2, 1, 2ms, 2005us);
  EXPECT_EQ(omit_probes(3ms).size(), 2U);
}

}  // namespace
}  // namespace spray::transport
