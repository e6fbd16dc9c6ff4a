#include <gtest/gtest.h>

#include "transport/congestion/grant_pacer.hpp"
#include "transport/congestion/rate_controller.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

class RateGrantTest : public testing::Test {
 protected:
  struct Traffic {
    float limited_share = 0;  // The sum of the shares of the flows that use their grants.
    float other_load = 0;
    std::uint32_t marked_percent = 0;
    std::uint32_t dropped_percent = 0;
  };

  // Returns the controller's multiple after `round_trip_count` round trips of `traffic`.
  float run_controller(int round_trip_count, const Traffic& traffic) {
    const float size = profile_.byte_rate * convert_to_float(profile_.round_trip);
    for (int index = 0; index < round_trip_count; ++index) {
      controller_.record_stripe(size * traffic.limited_share * controller_.get_multiple(), true);
      controller_.record_stripe(size * traffic.other_load, false);
      controller_.record_outcomes(100, traffic.marked_percent, traffic.dropped_percent);
      now_ += profile_.round_trip;
      controller_.update_multiple(profile_, {profile_.byte_rate, 2, 1, 100}, now_);
    }
    return controller_.get_multiple();
  }

  bool grant_rate(float divisor) {
    return pacer_.handle_feedback(
        nic_,
        {.send_time = now_, .sender_count = 2, .grant_divisor = CompactNumber::encode(divisor)},
        now_);
  }

  // Sends a stripe no earlier than `delay` from now, and returns its packet count.
  std::uint32_t send_stripe(Picoseconds delay = Picoseconds{0}, float backlog = 1e9F) {
    now_ = std::max(now_ + delay, pacer_.get_limit(profile_, 0, now_).time);
    const std::uint32_t packet_count = pacer_.get_limit(profile_, 0, now_).packet_count;
    usage_ = pacer_.record_transmission(
        profile_, {static_cast<float>(packet_count * 4160), backlog, 0}, now_);
    return packet_count;
  }

  Topology topology_{{.host_count = 8}};
  Profile profile_{TransportConfig{}, topology_, 1};
  NicContext nic_{profile_, 0};
  RateController controller_;
  GrantPacer pacer_;
  GrantUsage usage_;
  Picoseconds now_{0};
};

TEST_F(RateGrantTest, LimitedFlowsTakeWhatOthersLeaveAndReturnIt) {
  EXPECT_NEAR(run_controller(20, {.limited_share = 0.25F, .other_load = 0.25F}), 3, 0.03);
  EXPECT_NEAR(run_controller(30, {.limited_share = 0.25F, .other_load = 0.75F}), 1, 0.03);
}

TEST_F(RateGrantTest, LastTurnsOfSendersWithCreditFillTheReceiversRemainingTime) {
  // A turn of 8 packets takes 166.4 us at this grant, and the 4 that are left half of that.
  const auto schedule_turn = [&](Picoseconds earlier_wait, Picoseconds time_left,
                                 float other_backlog) {
    pacer_ = GrantPacer();
    grant_rate(500);
    send_stripe(1ms);
    send_stripe(earlier_wait);
    pacer_.schedule_turn(profile_, {4 * 4160, other_backlog, 8, time_left, {}}, now_);
    const SendLimit limit = pacer_.get_limit(profile_, 0, now_);
    return limit.packet_count == 8 ? limit.time - now_ + profile_.round_trip : kNever;
  };
  EXPECT_LT(std::chrono::abs(schedule_turn(1ms, 249'600ns, 0) - 166'400ns), 1us);
  EXPECT_LT(std::chrono::abs(schedule_turn(1ms, 166'400ns, 0) - 124'800ns), 1us);
  EXPECT_LT(std::chrono::abs(schedule_turn(1ms, 124'800ns, 0) - 104us), 1us);
  // No schedule: without credit, beside a longer write, and at a NIC that is busy until then.
  EXPECT_EQ(schedule_turn(0us, 166'400ns, 0), kNever);
  EXPECT_EQ(schedule_turn(1ms, 1ms, 0), kNever);
  EXPECT_EQ(schedule_turn(1ms, 83'200ns, 0), kNever);  // The receiver is not late enough.
  EXPECT_EQ(schedule_turn(1ms, 166'400ns, 12e6F), kNever);
}

TEST_F(RateGrantTest, IdleCapacityRaisesNoGrantThatIsUnused) {
  EXPECT_EQ(run_controller(100, {.other_load = 0.1F}), 1);
}

TEST_F(RateGrantTest, FirstBurstOfAnIncastLeavesTheGrantsAtTheCapacity) {
  run_controller(5, {.other_load = 30, .marked_percent = 3, .dropped_percent = 97});
  EXPECT_NEAR(run_controller(1, {.limited_share = 1}), 1, 0.03);
}

TEST_F(RateGrantTest, MarksAloneCostLittleAndDropsMore) {
  EXPECT_NEAR(run_controller(1000, {.limited_share = 1, .marked_percent = 100}), 0.8, 0.03);
  EXPECT_LT(run_controller(50, {.limited_share = 1, .marked_percent = 70, .dropped_percent = 30}),
            0.4);
}

TEST_F(RateGrantTest, PacerSendsAtTheGrantInShorterStripesIfItIsSmall) {
  for (const auto& [divisor, expected_count] : {std::pair{4, 8U}, {128, 3U}, {512, 1U}}) {
    grant_rate(static_cast<float>(divisor));
    send_stripe();
    const Picoseconds start_time = now_;
    EXPECT_EQ(send_stripe(), expected_count);
    EXPECT_NEAR(convert_to_float(now_ - start_time),
                convert_to_float(profile_.packet_time * divisor * expected_count / 8), 100);
    EXPECT_TRUE(usage_.is_limited);
  }
}

TEST_F(RateGrantTest, TrimmedLonePacketWaitsAtMostItsOwnInterval) {
  constexpr int kDivisor = 16;
  for (int index = 0; index < 20; ++index) {
    pacer_.handle_feedback(nic_,
                           {.send_time = now_,
                            .in_flight_count = 1,
                            .packet_size = 4160,
                            .dropped_count = 1,
                            .sender_count = kDivisor,
                            .grant_divisor = CompactNumber::encode(kDivisor)},
                           now_);
    EXPECT_LE(pacer_.get_limit(profile_, 0, now_).time - now_, profile_.packet_time * kDivisor / 8);
  }
}

TEST_F(RateGrantTest, RareTurnsSlightlyAboveTheGrantStayWhole) {
  grant_rate(600);
  for (int index = 0; index < 50; ++index) {
    ASSERT_EQ(send_stripe(500 * profile_.packet_time), 8);
    ASSERT_FALSE(usage_.is_limited);
  }
}

TEST_F(RateGrantTest, HigherGrantShortensTheWait) {
  grant_rate(512);
  send_stripe();
  EXPECT_TRUE(grant_rate(64));
  EXPECT_NEAR(convert_to_float(pacer_.get_limit(profile_, 0, now_).time - now_),
              convert_to_float(8 * profile_.packet_time), 100);
}

TEST_F(RateGrantTest, ShareIsReleasedOneRoundTripBeforeTheEnd) {
  grant_rate(4);  // 234 kB in a round trip.
  send_stripe(Picoseconds{0}, 250'000);
  EXPECT_FALSE(usage_.is_finishing);
  send_stripe(Picoseconds{0}, 220'000);
  EXPECT_TRUE(usage_.is_finishing);
}

}  // namespace
}  // namespace spray::transport
