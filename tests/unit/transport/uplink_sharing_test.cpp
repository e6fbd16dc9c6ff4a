#include <gtest/gtest.h>

#include "transport/compact_offsets.hpp"
#include "transport/congestion/uplink_balancer.hpp"

namespace spray::transport {
namespace {

constexpr PlaneMask kAllPlanes = 0b11;
constexpr std::uint32_t kSpineCount = 4;

FabricConfig make_oversubscribed_fabric() {
  FabricConfig fabric;
  fabric.host_count = 4;
  fabric.plane_count = 2;
  fabric.nics_per_leaf = 16;
  fabric.spine_count = kSpineCount;
  return fabric;
}

class UplinkSharingTest : public testing::Test {
 protected:
  // Sends `stripe_count` stripes as early as possible, and returns their rate over the line rate.
  float measure_rate(int stripe_count, std::uint32_t dropped_count = 0) {
    const Picoseconds start_time = now_;
    for (int index = 0; index < stripe_count; ++index) {
      pacer_.record_transmission(
          nic_, {.wire_size = 2 * 4160, .plane_count = 2, .lacks_plane = false}, now_);
      now_ = pacer_.get_next_send_time();
      pacer_.handle_feedback(
          nic_,
          {.send_time = now_, .arrived_count = 2 - dropped_count, .dropped_count = dropped_count},
          now_);
    }
    return convert_to_float(stripe_count * profile_.packet_time) /
           convert_to_float(now_ - start_time);
  }

  Topology topology_{make_oversubscribed_fabric()};
  Profile profile_{TransportConfig{}, topology_, 1};
  NicContext nic_{profile_, 0};
  UplinkPacer pacer_;
  Picoseconds now_{0};
};

TEST_F(UplinkSharingTest, SendsAtTheGrantedShareFromTheFirstStripe) {
  nic_.leaf_shares = {.outgoing = 0.4F, .incoming = 1, .plane_count = 2};
  EXPECT_NEAR(measure_rate(2), 0.4, 0.001);
  EXPECT_NEAR(measure_rate(1000), 0.4, 0.001);
}

TEST_F(UplinkSharingTest, DropsLowerTheRateUntilTheyEnd) {
  nic_.leaf_shares = {.outgoing = 0.4F, .incoming = 1, .plane_count = 2};
  measure_rate(100, 1);
  EXPECT_LT(measure_rate(10, 1), 0.33);
  measure_rate(300);
  EXPECT_NEAR(measure_rate(10), 0.4, 0.001);
}

TEST_F(UplinkSharingTest, RisesFromTheEqualShareWithoutAnArbiter) {
  EXPECT_NEAR(measure_rate(2), 0.25, 0.001);
  measure_rate(300);
  EXPECT_NEAR(measure_rate(10), 1, 0.001);
}

TEST_F(UplinkSharingTest, SkipsOnlyTheSpineWithTheLongQueue) {
  constexpr std::uint32_t kCongestedSpine = 2;

  UplinkBalancer balancer;
  std::array<std::uint32_t, kSpineCount> skip_counts{};
  for (std::uint32_t index = 0; index < 100 * kSpineCount; ++index) {
    const std::uint32_t spine = index % kSpineCount;
    skip_counts[spine] +=
        count_bits(balancer.take_skipped_planes(profile_, 1, spine, kAllPlanes, kAllPlanes));
    balancer.record_report(
        nic_, pacer_,
        {.leaf = 1,
         .label = spine,
         .peer_count = 1,

         .peer_planes = kAllPlanes,
         .stripe_planes = kAllPlanes,
         .arrived = 0b11,
         .trimmed = 0,
         .delays = {.first_delay =
                        spine == kCongestedSpine ? convert_to_float(profile_.drain_time) : 0,
                    .offset_unit = 1,
                    .offsets = {}},
         .mean_delay = 0});
  }
  EXPECT_GT(skip_counts[kCongestedSpine], 20);
  EXPECT_EQ(skip_counts[0] + skip_counts[1] + skip_counts[3], 0);
}

TEST_F(UplinkSharingTest, PartialStripeLeavesItsSpineToTheOtherPlanes) {
  UplinkBalancer balancer;
  balancer.use_slots(0b01);
  EXPECT_EQ(balancer.find_free_slots(kAllPlanes), 0b10);
  EXPECT_EQ(balancer.get_stripe_count(), 0);
  balancer.use_slots(0b10);
  EXPECT_EQ(balancer.find_free_slots(kAllPlanes), kAllPlanes);
  EXPECT_EQ(balancer.get_stripe_count(), 1);
}

TEST_F(UplinkSharingTest, CompactOffsetsAreTheNearestSquares) {
  EXPECT_EQ(decode_compact_offsets(encode_compact_offsets({0, 1, 2, 3, 30, 31, 225, 255})),
            (ArrivalOffsets{0, 1, 1, 4, 25, 36, 225, 225}));
}

}  // namespace
}  // namespace spray::transport
