#include "transport/path/plane_balancer.hpp"

#include <gtest/gtest.h>

namespace spray::transport {
namespace {

constexpr PlaneMask kAllPlanes = 0xff;
constexpr PlaneMask kSlowPlane = 0x08;

class PlaneBalancerTest : public testing::Test {
 protected:
  void report_round_trips(std::uint32_t count, PlaneMask marked, PlaneMask dropped) {
    for (std::uint32_t index = 0; index < count * profile_.balance_packet_count / 7; ++index) {
      balancer_.record_report(profile_, {kAllPlanes & ~dropped, marked, dropped});
    }
  }

  // Reports one round trip, in which kSlowPlane delivers a quarter as much as each other plane.
  void report_quarter_rate(PlaneMask marked, PlaneMask late, bool has_mark = true) {
    for (std::uint32_t index = 0; index < profile_.balance_packet_count / 7; ++index) {
      balancer_.record_report(profile_, {kAllPlanes & ~kSlowPlane, 0, 0});
      if (index % 4 == 0) {
        balancer_.record_report(profile_, {.arrived = kSlowPlane,
                                           .marked = marked,
                                           .dropped = 0,
                                           .late = late,
                                           .has_mark = has_mark});
      }
    }
  }

  // Reports one round trip, in which kSlowPlane is late and only every second stripe has it.
  void report_half_load() {
    for (std::uint32_t index = 0; index < profile_.balance_packet_count / 7; ++index) {
      const PlaneMask late = index % 2 == 0 ? kSlowPlane : 0;
      const PlaneMask arrived = kAllPlanes & ~kSlowPlane;
      balancer_.record_report(
          profile_, {.arrived = arrived, .marked = 0, .dropped = 0, .offered = arrived | late});
      balancer_.record_report(profile_, {late, 0, 0, late});
    }
  }

  // Of the next 100 stripes, those that leave out one of `planes`.
  std::uint32_t count_skips(PlaneMask planes, PlaneMask usable_planes = kAllPlanes) {
    std::uint32_t skip_count = 0;
    for (std::uint32_t index = 0; index < 100; ++index) {
      skip_count += (balancer_.take_skipped_planes(usable_planes) & planes) != 0 ? 1 : 0;
    }
    return skip_count;
  }

 private:
  Topology topology_{{.host_count = 8}};
  Profile profile_{TransportConfig{}, topology_, 1};
  PlaneBalancer balancer_;
};

TEST_F(PlaneBalancerTest, IgnoresCongestionThatAllPlanesShare) {
  report_round_trips(100, kAllPlanes, 0);
  report_round_trips(100, 0, kAllPlanes);
  EXPECT_EQ(count_skips(kAllPlanes), 0);
}

TEST_F(PlaneBalancerTest, ThrottlesOnlyTheCongestedPlaneAndNeverCompletely) {
  report_round_trips(100, kSlowPlane, 0);
  EXPECT_NEAR(count_skips(kSlowPlane), 95, 2);
  EXPECT_EQ(count_skips(kAllPlanes & ~kSlowPlane), 0);
}

TEST_F(PlaneBalancerTest, ThrottlesALatePlaneToItsArrivalRateWithoutOvershoot) {
  report_quarter_rate(0, 0);
  EXPECT_EQ(count_skips(kSlowPlane), 0);
  report_quarter_rate(0, kSlowPlane);
  EXPECT_NEAR(count_skips(kSlowPlane), 78, 3);
  for (int index = 0; index < 20; ++index) {
    report_quarter_rate(kSlowPlane, kSlowPlane);
  }
  EXPECT_LE(count_skips(kSlowPlane), 85);
}

TEST_F(PlaneBalancerTest, KeepsALatePlaneThatDeliversAllItIsOffered) {
  report_half_load();
  EXPECT_EQ(count_skips(kSlowPlane), 0);
}

TEST_F(PlaneBalancerTest, KeepsALatePlaneWithoutMarks) {
  report_quarter_rate(0, kSlowPlane, /*has_mark=*/false);
  EXPECT_EQ(count_skips(kSlowPlane), 0);
}

TEST_F(PlaneBalancerTest, NeverSkipsTheLastPlane) {
  report_round_trips(100, kSlowPlane, 0);
  EXPECT_EQ(count_skips(kSlowPlane, kSlowPlane), 0);
}

TEST_F(PlaneBalancerTest, RestoresAPlaneOnceItsCongestionEnds) {
  report_round_trips(2, 0, kSlowPlane);
  EXPECT_GT(count_skips(kSlowPlane), 50);
  report_round_trips(40, 0, 0);
  EXPECT_EQ(count_skips(kSlowPlane), 0);
}

}  // namespace
}  // namespace spray::transport
