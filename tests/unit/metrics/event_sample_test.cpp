#include "analysis/suspects/event_sample.hpp"

#include <gtest/gtest.h>

#include <array>
#include <set>

#include "unit/metrics/metrics_testing.hpp"

namespace spray::suspects {
namespace {

constexpr std::uint16_t kEpochShift = 10;
constexpr std::uint32_t kRouteCount = 32;

RouteEvents make_loss(NicId destination, std::int64_t epoch, std::uint8_t plane = 0) {
  return {0, destination, 0, plane, 0, 1, 0, Picoseconds{epoch << kEpochShift}, 0};
}

TEST(EventSampleTest, IsBoundedAndIndependentOfHowEventsAreDivided) {
  EventSample whole(kEpochShift, kRouteCount, 16 * kRouteCount);
  std::array parts{whole, whole, whole};
  for (std::uint32_t index = 0; index < 1000; ++index) {
    RouteEvents events = make_loss(index % 100, 0);
    events.source = index % 10;
    events.first_time = Picoseconds{index};  // All in epoch 0.
    events.excess_delay_ns = 5;
    whole.add_events(events);
    parts.at(index % parts.size()).add_events(events);
  }
  parts[2].merge(parts[0]);
  parts[1].merge(parts[2]);

  EXPECT_EQ(test::save_state(parts[1]), test::save_state(whole));
  const EventSample::Stratum& stratum = whole.get_strata().at(0);
  EXPECT_EQ(stratum.event_count, 1000);
  ASSERT_EQ(stratum.routes.size(), kRouteCount);
  for (const RouteEvents& route : stratum.routes) {
    EXPECT_EQ(route.count, 10);
    EXPECT_EQ(route.source, route.destination % 10);
    EXPECT_EQ(route.first_time, Picoseconds{route.destination});
    EXPECT_EQ(route.excess_delay_ns, 50);
  }
}

TEST(EventSampleTest, BurstsDisplaceNoEventOfAnotherEpochOrPlane) {
  EventSample sample(kEpochShift, kRouteCount, 16 * kRouteCount);
  for (std::uint32_t index = 0; index < 10000; ++index) {
    sample.add_events(make_loss(index, 1 + index % 100));
  }
  for (NicId destination = 0; destination < 4; ++destination) {
    sample.add_events(make_loss(destination, 0));
    sample.add_events(make_loss(destination, 1, /*plane=*/1));
  }
  sample.limit_total_size();

  ASSERT_EQ(sample.get_strata().size(), 102);
  for (const auto& [key, stratum] : sample.get_strata()) {
    EXPECT_EQ(stratum.routes.size(), 4);
  }
}

TEST(EventSampleTest, SelectsOtherRoutesInEachEpoch) {
  EventSample sample(kEpochShift, /*max_route_count=*/2, /*total_route_limit=*/1000);
  for (std::uint32_t index = 0; index < 2000; ++index) {
    sample.add_events(make_loss(index % 20, index / 20));
  }
  std::set<NicId> peers;
  for (const auto& [key, stratum] : sample.get_strata()) {
    for (const RouteEvents& route : stratum.routes) {
      peers.insert(route.destination);
    }
  }
  EXPECT_EQ(peers.size(), 20);
}

TEST(EventSampleTest, LengthensEpochsAndThinsRoutesIndependentlyOfOrder) {
  constexpr std::uint32_t kEventCount = 3 * EventSample::kMaxStratumCount;
  EventSample forward(kEpochShift, kRouteCount, EventSample::kMaxStratumCount / 2);
  EventSample backward = forward;
  for (std::uint32_t index = 0; index < kEventCount; ++index) {
    forward.add_events(make_loss(index, index));
    backward.add_events(make_loss(kEventCount - 1 - index, kEventCount - 1 - index));
  }

  EXPECT_EQ(test::save_state(forward), test::save_state(backward));
  EXPECT_EQ(forward.get_epoch_shift(), kEpochShift + 2);
  EXPECT_EQ(forward.get_strata().size(), kEventCount / 4);
  EXPECT_EQ(forward.get_strata().at(0).routes.size(), 2);
}

}  // namespace
}  // namespace spray::suspects
