#include "transport/adaptive_window.hpp"

#include <gtest/gtest.h>

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

class AdaptiveWindowTest : public testing::Test {
 protected:
  // Reports one marked packet that met the target delay.
  void report(std::uint32_t sender_count, float trim_share, std::uint32_t peer_count = 1,
              float relative_weight = 1) {
    now_ += 1ms;
    window_.handle_feedback(nic_,
                            {.send_time = now_,
                             .base_round_trip = convert_to_float(profile_.round_trip),
                             .posted_share = relative_weight / static_cast<float>(peer_count),
                             .queueing_delay = convert_to_float(profile_.target_delay),
                             .peer_count = peer_count,
                             .arrived_count = 1,
                             .is_marked = true,
                             .sender_count = sender_count,
                             .fair_share = relative_weight / static_cast<float>(sender_count),
                             .trim_share = trim_share,
                             .mark_share = 1},
                            now_);
  }

  // The share of a NIC's rate at which the window is paced.
  [[nodiscard]] float get_rate_share() const {
    return window_.get_size() /
           (profile_.packet_rate * convert_to_float(profile_.round_trip + profile_.target_delay));
  }
  [[nodiscard]] bool is_open() const { return window_.get_size() == profile_.max_window; }

 private:
  Topology topology_{{.host_count = 8}};
  Profile profile_{TransportConfig{}, topology_, 1};
  NicContext nic_{profile_, 0};
  AdaptiveWindow window_{profile_};
  Picoseconds now_{0};
};

TEST_F(AdaptiveWindowTest, StaysOpenUnderMarksAndTheTrimsOfAFullLoad) {
  report(4, 0.02F);
  EXPECT_TRUE(is_open());
}

TEST_F(AdaptiveWindowTest, BindsOnModerateTrimsOnlyWithTimelyFeedback) {
  report(512, 0.1F);
  EXPECT_TRUE(is_open());
  report(16, 0.1F);
  EXPECT_LT(get_rate_share(), 1.0F / 16);
}

TEST_F(AdaptiveWindowTest, HeavyConnectionDoesNotYieldForManyLightOnes) {
  report(512, 0.1F, 512, 57);
  EXPECT_TRUE(is_open());
}

TEST_F(AdaptiveWindowTest, JumpsToTheFairShareAndFollowsTheSenderCount) {
  report(512, 0.9F);
  EXPECT_NEAR(get_rate_share() * 512, 1, 1e-4);
  report(128, 0);
  EXPECT_NEAR(get_rate_share() * 128, 1, 1e-4);
}

TEST_F(AdaptiveWindowTest, ReopensInAnAllToAllOnceTheTrimsStop) {
  report(511, 0.9F, 511);
  EXPECT_FALSE(is_open());
  report(511, 0, 511);
  EXPECT_TRUE(is_open());
}

}  // namespace
}  // namespace spray::transport
