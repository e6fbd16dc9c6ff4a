#include "transport/congestion/host_window.hpp"

#include <gtest/gtest.h>

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

// A bottleneck of 100 packets a millisecond, modelled one round trip at a time.
class HostWindowTest : public testing::Test {
 protected:
  static constexpr float kPacketTime = 1e7F;

  void run_rounds(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      const float in_flight = std::min(window_.get_size(), demand_);
      const float accepted =
          std::min(in_flight * (1 - random_loss_share_), base_round_trip_ / kPacketTime + buffer_);
      const float round_trip = std::max(base_round_trip_, accepted * kPacketTime);
      const Picoseconds send_time = now_;
      now_ += Picoseconds{static_cast<std::int64_t>(round_trip)};
      window_.handle_feedback(profile_,
                              {.send_time = send_time,
                               .queueing_delay = hides_queue_ ? base_round_trip_ : round_trip,
                               .in_flight_count = static_cast<std::uint32_t>(in_flight),
                               .arrived_count = static_cast<std::uint32_t>(accepted),
                               .dropped_count = static_cast<std::uint32_t>(in_flight - accepted),
                               .is_marked = is_marking_ && round_trip > base_round_trip_},
                              now_);
    }
  }

  float base_round_trip_ = convert_to_float(2ms);
  float buffer_ = 1e6F;
  float random_loss_share_ = 0;
  float demand_ = 1e6F;
  bool is_marking_ = false;
  bool hides_queue_ = false;  // One packet of each round finds the queue empty.
  Profile profile_{{.mtu = 1392}, HostNetwork{.plane_count = 8}, 1};
  HostWindow window_{profile_};
  Picoseconds now_{0};
};

// 2 ms of path and 2 ms of queue.
constexpr float kTargetSize = 400;

TEST_F(HostWindowTest, ConvergesOnTargetDelay) {
  run_rounds(12);
  EXPECT_NEAR(window_.get_size(), kTargetSize, 10);
}

TEST_F(HostWindowTest, IgnoresLossOfGrayLink) {
  random_loss_share_ = 0.02F;
  run_rounds(12);
  EXPECT_NEAR(window_.get_size(), kTargetSize, 15);
}

TEST_F(HostWindowTest, StaysNearCapacityOfShallowBuffer) {
  buffer_ = 20;
  run_rounds(10);
  for (int round = 0; round < 100; ++round) {
    run_rounds(1);
    EXPECT_NEAR(window_.get_size(), 220, 40);
  }
}

TEST_F(HostWindowTest, BacksOffOnCongestionMarks) {
  is_marking_ = true;
  run_rounds(10);
  for (int round = 0; round < 100; ++round) {
    run_rounds(1);
    EXPECT_LT(window_.get_size(), 0.75 * kTargetSize);
  }
}

TEST_F(HostWindowTest, RecoversAfterRouteBecomesLonger) {
  run_rounds(12);
  base_round_trip_ = convert_to_float(8ms);
  run_rounds(150);
  EXPECT_NEAR(window_.get_size(), 1000, 30);
}

TEST_F(HostWindowTest, FollowsTheDeliveryRateIfTheDelayHidesTheQueue) {
  hides_queue_ = true;
  run_rounds(12);
  EXPECT_GT(window_.get_size(), kTargetSize);
  EXPECT_LT(window_.get_size(), 1.5 * kTargetSize);
}

TEST_F(HostWindowTest, DoesNotGrowWhileUnused) {
  demand_ = 50;
  run_rounds(50);
  EXPECT_LE(window_.get_size(), 100);
}

}  // namespace
}  // namespace spray::transport
