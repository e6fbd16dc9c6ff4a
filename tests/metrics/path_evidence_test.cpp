#include "metrics/path_evidence.hpp"

#include <gtest/gtest.h>

#include <array>

#include "metrics/metrics_testing.hpp"

namespace spray::metrics {
namespace {

TEST(RouteSampleTest, IsBoundedAndIndependentOfHowEventsAreDivided) {
  RouteSample whole;
  std::array<RouteSample, 3> parts;
  for (std::uint32_t index = 0; index < 1000; ++index) {
    const RouteEvents events{index % 10, index % 100, 1, Picoseconds{index}, 5};
    whole.add_events(events);
    parts.at(index % parts.size()).add_events(events);
  }
  parts[2].merge(parts[0]);
  parts[1].merge(parts[2]);

  EXPECT_EQ(test::save_state(parts[1]), test::save_state(whole));
  EXPECT_EQ(whole.event_count, 1000);
  ASSERT_EQ(whole.routes.size(), RouteSample::kMaxRouteCount);
  for (const RouteEvents& route : whole.routes) {
    EXPECT_EQ(route.count, 10);
  }
}

}  // namespace
}  // namespace spray::metrics
