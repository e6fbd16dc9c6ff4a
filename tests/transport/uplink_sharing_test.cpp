#include <gtest/gtest.h>

#include "transport/compact_offsets.hpp"
#include "transport/uplink_balancer.hpp"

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
  // Sends a stripe, and acknowledges it `interval` later.
  void exchange_stripe(Picoseconds interval, Picoseconds queueing_delay, float equal_share = 1) {
    pacer_.record_transmission(
        profile_, {.slot_count = 2, .plane_count = 2, .peer_count = 1, .has_backlog = true}, now_);
    CongestionFeedback feedback = {.send_time = now_};
    feedback.queueing_delay = convert_to_float(queueing_delay);
    feedback.arrived_count = 2;
    feedback.sender_count = 4;
    feedback.equal_share = equal_share;
    now_ += interval;
    pacer_.handle_feedback(profile_, feedback, now_);
  }

  Topology topology_{make_oversubscribed_fabric()};
  Profile profile_{TransportConfig{}, topology_, 1};
  UplinkPacer pacer_;
  Picoseconds now_{0};
};

TEST_F(UplinkSharingTest, StartEndsNearTheDeliveryRate) {
  for (int index = 0; index < 100; ++index) {
    exchange_stripe(profile_.packet_time, Picoseconds{0});
  }
  for (int index = 0; index < 30; ++index) {
    exchange_stripe(profile_.packet_time, profile_.uplink_target_delay);
  }
  EXPECT_NEAR(pacer_.get_rate(), 0.9 * 4, 0.1);
}

TEST_F(UplinkSharingTest, LateFirstQueueDoesNotHalveTheRate) {
  while (now_ < 2 * profile_.loss_deadline) {
    exchange_stripe(profile_.packet_time, Picoseconds{0});
  }
  for (int index = 0; index < 6; ++index) {
    exchange_stripe(profile_.packet_time, profile_.uplink_target_delay);
  }
  EXPECT_GT(pacer_.get_rate(), 3.5);
}

TEST_F(UplinkSharingTest, RateRisesSlowlyWhileThereIsAQueue) {
  while (now_ < 2 * profile_.loss_deadline) {
    exchange_stripe(profile_.slot_time, profile_.uplink_target_delay);
  }
  const auto measure_rate_after_round_trip = [&] {
    for (const Picoseconds end_time = now_ + profile_.round_trip; now_ < end_time;) {
      exchange_stripe(convert_to_duration(pacer_.compute_stripe_interval(profile_)),
                      3 * profile_.packet_time);
    }
    return pacer_.get_rate();
  };
  const float earlier_rate = measure_rate_after_round_trip();
  EXPECT_LT(measure_rate_after_round_trip(), 1.06 * earlier_rate);
}

TEST_F(UplinkSharingTest, LastConnectionOfAllToAllKeepsItsStripeInterval) {
  pacer_.add_weight(400);
  exchange_stripe(profile_.slot_time, Picoseconds{0});
  pacer_.remove_weight(300);
  for (int index = 0; index < 50; ++index) {
    exchange_stripe(profile_.slot_time, profile_.uplink_target_delay, 0.25F);
  }
  const float slot_count = pacer_.compute_stripe_interval(profile_) * pacer_.get_rate() /
                           convert_to_float(profile_.slot_time);
  EXPECT_NEAR(slot_count, 4, 0.1);
}

TEST_F(UplinkSharingTest, LongQueueLeavesANicItsShareOfTheUplinks) {
  pacer_.set_share_multiple(1.5F);
  for (int index = 0; index < 400; ++index) {
    exchange_stripe(profile_.slot_time, profile_.drain_time * 3 / 4);
  }
  EXPECT_NEAR(convert_to_float(profile_.slot_time) / pacer_.compute_stripe_interval(profile_), 1.45,
              0.05);
}

TEST_F(UplinkSharingTest, SkipsOnlyTheSpineWithTheLongQueue) {
  constexpr std::uint32_t kCongestedSpine = 2;
  NicContext nic(profile_, 0);
  UplinkBalancer balancer;
  std::array<std::uint32_t, kSpineCount> skip_counts{};
  for (std::uint32_t index = 0; index < 100 * kSpineCount; ++index) {
    const std::uint32_t spine = index % kSpineCount;
    skip_counts[spine] +=
        count_bits(balancer.take_skipped_planes(profile_, 1, spine, kAllPlanes, kAllPlanes));
    balancer.record_report(
        nic, pacer_,
        {.connection_index = 0,
         .leaf = 1,
         .label = spine,
         .peer_count = 1,
         .usable_planes = kAllPlanes,
         .peer_planes = kAllPlanes,
         .stripe_planes = kAllPlanes,
         .arrived = 0b11,
         .trimmed = 0,
         .delays = {
             .first_delay = spine == kCongestedSpine ? convert_to_float(profile_.drain_time) : 0,
             .offset_unit = 1,
             .offsets = {}}});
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

TEST_F(UplinkSharingTest, CompactOffsetsDisplaceNoRetiredLink) {
  constexpr ArrivalOffsets kOffsets = {0, 1, 2, 3, 30, 31, 225, 255};
  for (const LinkCode third_link : {kNoLink, encode_link(1, 3)}) {
    const std::array<LinkCode, 4> expected_links = {1, 2, third_link, kNoLink};
    PacketHeader header{};
    header.ack = {};
    header.ack.advertisement.retired_links = expected_links;
    insert_compact_offsets(header, kOffsets);
    const ArrivalOffsets expected_offsets =
        third_link == kNoLink ? ArrivalOffsets{0, 1, 1, 4, 25, 36, 225, 225} : ArrivalOffsets{};
    EXPECT_EQ(extract_compact_offsets(header), expected_offsets);
    EXPECT_EQ(extract_retired_links(header), expected_links);
  }
}

}  // namespace
}  // namespace spray::transport
