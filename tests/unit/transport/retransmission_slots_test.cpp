#include "transport/congestion/retransmission_slots.hpp"

#include <gtest/gtest.h>

#include "test_network.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

TEST(RetransmissionSlotsTest, SpacesSlotsUntilTheyReachARoundTripAhead) {
  const TestNetwork network;
  const Profile& profile = network.get_profile();
  RetransmissionSlots slots;
  // At 0.9 of one byte a picosecond, each slot takes 1 us.
  const auto reserve_slot = [&](Picoseconds now) {
    return slots.reserve_slot(profile, 900'000, 1, now);
  };
  for (Picoseconds delay{0}; delay <= profile.round_trip; delay += 1us) {
    EXPECT_LT(std::chrono::abs(reserve_slot(0us).value_or(1s) - delay), 1ns);
  }
  EXPECT_FALSE(reserve_slot(0us).has_value());
  EXPECT_FALSE(reserve_slot(profile.round_trip / 2).has_value());
  EXPECT_EQ(reserve_slot(2 * profile.round_trip), Picoseconds{0});
}

TEST(RetransmissionSlotsTest, AckCarriesTheDelayInPlaceOfTheSenderCount) {
  AckFields ack{};
  ack.sender_count = AckFields::kHasSlot - 1;
  EXPECT_FALSE(ack.get_slot_delay().has_value());
  ack.set_slot_delay(1500ns);
  EXPECT_EQ(ack.get_slot_delay(), Picoseconds{1500ns});
}

}  // namespace
}  // namespace spray::transport
