#include "transport/recovery/backlog_detector.hpp"

#include <cmath>

#include "unit/transport/nic_fixture.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

class BacklogDetectorTest : public NicFixture {
 protected:
  // Passes packets from `source_count` sources in turn on plane 0, for a timeout. Returns whether
  // any showed a backlog.
  template <typename DrawGap>
  bool run_arrivals(std::uint32_t source_count, DrawGap draw_gap) {
    bool has_backlog = false;
    const Picoseconds end_time = now_ + get_profile().config.timeout;
    for (std::uint32_t count = 0; now_ < end_time; ++count) {
      now_ += draw_gap();
      has_backlog |= detector_.record_arrival(get_profile(), count % source_count, 0, now_);
    }
    return has_backlog;
  }

  BacklogDetector detector_;
  Picoseconds now_{0};
};

TEST_F(BacklogDetectorTest, MeasuresASaturatedLinkUntilItIsFaster) {
  ASSERT_TRUE(run_arrivals(64, [] { return 5us; }));
  EXPECT_EQ(detector_.find_header_time(0b01, now_), 5us);
  EXPECT_EQ(detector_.find_header_time(0b11, now_), 0us);
  EXPECT_EQ(detector_.find_header_time(0b01, now_ + 4 * get_profile().config.timeout), 0us);

  now_ += 1us;
  EXPECT_FALSE(detector_.record_arrival(get_profile(), 0, 0, now_));
  EXPECT_EQ(detector_.find_header_time(0b01, now_), 0us);
}

TEST_F(BacklogDetectorTest, IdleTimeEndsABacklog) {
  ASSERT_TRUE(run_arrivals(64, [] { return 5us; }));
  EXPECT_FALSE(detector_.record_arrival(get_profile(), 0, 0, now_ + 10ms));
}

TEST_F(BacklogDetectorTest, IgnoresIndependentSenders) {
  for (const float mean_gap_ps : {1e6F, 3e7F, 1e9F}) {
    EXPECT_FALSE(run_arrivals(64, [&] {
      return Picoseconds{std::llround(-mean_gap_ps * std::log(1 - get_nic().draw_fraction()))};
    })) << mean_gap_ps;
  }
}

TEST_F(BacklogDetectorTest, IgnoresTheEvenProbesOfFewSenders) {
  EXPECT_FALSE(run_arrivals(4, [] { return 5us; }));
}

}  // namespace
}  // namespace spray::transport
