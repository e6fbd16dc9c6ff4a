#include "host/udp/protocol_clock.hpp"

#include <gtest/gtest.h>

namespace spray::udp {
namespace {

using namespace std::chrono_literals;

constexpr WallTime kStart{1000h};

TEST(ProtocolClockTest, FollowsWallClockUntilDeadline) {
  ProtocolClock clock(kStart, 10ms);

  EXPECT_EQ(clock.advance_time(kStart + 3s, 5s), 3s);
  EXPECT_EQ(clock.convert_to_wall_time(5s), kStart + 5s);
}

TEST(ProtocolClockTest, LeavesOutPauseOfProcess) {
  ProtocolClock clock(kStart, 10ms);

  EXPECT_EQ(clock.advance_time(kStart + 1h, 2ms), 12ms);
  EXPECT_EQ(clock.convert_to_wall_time(13ms), kStart + 1h + 1ms);
}

TEST(ProtocolClockTest, SurvivesIdleTimeBeyondRangeOfPicoseconds) {
  ProtocolClock clock(kStart, 10ms);

  EXPECT_EQ(clock.advance_time(kStart + std::chrono::days{400}, kNever), 10ms);
  EXPECT_EQ(clock.convert_to_wall_time(kNever), WallTime::max());
}

}  // namespace
}  // namespace spray::udp
