#include "transport/recovery/rtt_estimator.hpp"

#include "transport/recovery/min_rtt_estimator.hpp"
#include "unit/transport/nic_fixture.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

using RttEstimatorTest = NicFixture;

RttEstimator::Sample make_sample(Picoseconds rtt, Picoseconds skew = 0us) {
  return {.first_rtt = convert_to_float(rtt), .skew = convert_to_float(skew), .queueing_delay = 0};
}

TEST_F(RttEstimatorTest, OnlyAFrequentSkewCountsInFull) {
  RttEstimator estimator(get_profile());
  estimator.record_sample(make_sample(10us, 30us));
  EXPECT_LT(estimator.get_reorder_timeout(10us), 25us);
  for (int index = 0; index < 50; ++index) {
    estimator.record_sample(make_sample(10us, 30us));
  }
  EXPECT_EQ(estimator.get_reorder_timeout(10us), 70us);
}

TEST_F(RttEstimatorTest, DeepBuffersDoNotLengthenTheInitialTimers) {
  const Topology topology({.host_count = 8, .port_buffer_size = 64 << 20});
  const Profile profile(TransportConfig{}, topology, 1);
  EXPECT_LT(RttEstimator(profile).get_query_timeout(), 4 * profile.round_trip);
}

TEST_F(RttEstimatorTest, BacksOffOnceInALossTimeout) {
  const Profile& profile = get_profile();
  RttEstimator estimator(profile);
  estimator.back_off(profile, 0us);
  const Picoseconds timeout = estimator.get_loss_timeout(profile);
  EXPECT_GT(timeout, profile.loss_deadline * 5 / 4);
  estimator.back_off(profile, profile.loss_deadline / 2);
  EXPECT_EQ(estimator.get_loss_timeout(profile), timeout);
}

class MinRttEstimatorTest : public NicFixture {
 protected:
  static constexpr NicId kPeer = 2;

  void record_sample(Picoseconds rtt) {
    if (estimator_.count_sample(peer_, Distance::kFabric, convert_to_float(rtt))) {
      estimator_.start_measurement(get_nic(), peer_,
                                   {kPeer, Distance::kFabric, 0xff, convert_to_float(rtt)}, 0us);
    }
  }
  void answer_probes(std::initializer_list<Picoseconds> rtts) {
    ASSERT_EQ(get_nic().control_packets.get_size(), 1);
    PacketHeader reply = get_nic().control_packets[0];
    reply.source = kPeer;
    for (const Picoseconds rtt : rtts) {
      estimator_.handle_probe_reply(get_nic(), peer_, Distance::kFabric, reply, rtt);
    }
  }
  [[nodiscard]] double get_min_rtt_us() const {
    return estimator_.get_min_rtt(peer_, Distance::kFabric) / 1e6;
  }

 private:
  MinRttEstimator estimator_{get_profile()};
  PeerRtt peer_;
};

TEST_F(MinRttEstimatorTest, NominalSampleNeedsNoProbe) {
  record_sample(get_profile().round_trip);
  EXPECT_TRUE(get_nic().control_packets.is_empty());
}

TEST_F(MinRttEstimatorTest, FollowsTheMedianPlane) {
  record_sample(30us);
  answer_probes({13us, 15us, 16us, 17us, 18us, 19us, 20us, 90us});
  EXPECT_NEAR(get_min_rtt_us(), 17, 0.1);
}

TEST_F(MinRttEstimatorTest, ExcludesAStandingQueue) {
  record_sample(30us);
  answer_probes({9us, 9us, 9us, 9us});
  EXPECT_NEAR(get_min_rtt_us(), convert_to_float(get_profile().round_trip) / 1e6, 0.1);
}

TEST_F(MinRttEstimatorTest, DataRefutesTheRepliesOfAPausedPeer) {
  record_sample(30us);
  answer_probes({500us, 500us, 500us, 500us});
  record_sample(12us);
  EXPECT_LE(get_min_rtt_us(), 12);
}

}  // namespace
}  // namespace spray::transport
