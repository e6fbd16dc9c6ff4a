#include "transport/path/port_weights.hpp"

#include <gtest/gtest.h>

namespace spray::transport {
namespace {

constexpr PlaneMask kAllPlanes = 0xff;
constexpr PlaneMask kSlowPlane = 0x08;

class PortWeightsTest : public testing::Test {
 protected:
  void report_round_trips(std::uint32_t count, PlaneMask marked, PlaneMask dropped) {
    for (std::uint32_t index = 0; index < count * profile_.balance_packet_count / 7; ++index) {
      weights_.record_report(profile_, {kAllPlanes & ~dropped, marked, dropped});
    }
  }

  void record_report(PortWeights::Report report) { weights_.record_report(profile_, report); }

  // Of the next 100 stripes, those that leave out one of `planes`.
  std::uint32_t count_skips(PlaneMask planes, PlaneMask usable_planes = kAllPlanes) {
    std::uint32_t skip_count = 0;
    for (std::uint32_t index = 0; index < 100; ++index) {
      skip_count += (weights_.take_skipped_planes(usable_planes) & planes) != 0 ? 1 : 0;
    }
    return skip_count;
  }

 private:
  Topology topology_{{.host_count = 8}};
  Profile profile_{TransportConfig{}, topology_, 1};
  PortWeights weights_;
};

TEST_F(PortWeightsTest, IgnoresCongestionThatAllPlanesShare) {
  report_round_trips(100, kAllPlanes, 0);
  report_round_trips(100, 0, kAllPlanes);
  EXPECT_EQ(count_skips(kAllPlanes), 0);
}

TEST_F(PortWeightsTest, ThrottlesOnlyTheCongestedPlaneAndNeverCompletely) {
  report_round_trips(100, kSlowPlane, 0);
  EXPECT_NEAR(count_skips(kSlowPlane), 95, 2);
  EXPECT_EQ(count_skips(kAllPlanes & ~kSlowPlane), 0);
}

// Every second packet of the plane is trimmed, and the others are marked.
TEST_F(PortWeightsTest, KeepsWhatAPortDeliversIfItsSendersRespondLate) {
  for (int index = 0; index < 4000; ++index) {
    const PlaneMask trimmed = index % 2 == 0 ? kSlowPlane : 0;
    record_report({.arrived = kAllPlanes & ~trimmed,
                   .marked = kSlowPlane & ~trimmed,
                   .trimmed = trimmed,
                   .sender_count = 512});
  }

  EXPECT_NEAR(count_skips(kSlowPlane), 54, 4);
}

TEST_F(PortWeightsTest, NeverSkipsTheLastPlane) {
  report_round_trips(100, kSlowPlane, 0);
  EXPECT_EQ(count_skips(kSlowPlane, kSlowPlane), 0);
}

TEST_F(PortWeightsTest, RestoresAPlaneOnceItsCongestionEnds) {
  report_round_trips(2, 0, kSlowPlane);
  EXPECT_GT(count_skips(kSlowPlane), 50);
  report_round_trips(40, 0, 0);
  EXPECT_EQ(count_skips(kSlowPlane), 0);
}

}  // namespace
}  // namespace spray::transport
