#include "nic_fixture.hpp"
#include "transport/congestion_feedback.hpp"
#include "transport/recovery/min_rtt_estimator.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

class MinRttReplyTest : public NicFixture {
 protected:
  static constexpr Picoseconds kDataRtt = 30us;

  // Returns the peer's min_rtt after a data sample of kDataRtt, and its probe's reply.
  Picoseconds measure_min_rtt(Picoseconds probe_rtt) {
    constexpr NicId kPeer = 5;
    constexpr Picoseconds kProbeTime = 1ms;
    MinRttEstimator estimator(get_profile());
    PeerRtt peer;
    estimator.start_measurement(
        get_nic(), peer,
        {.peer = kPeer, .distance = Distance::kPod, .planes = 1, .rtt = convert_to_float(kDataRtt)},
        kProbeTime);
    PacketHeader reply{};
    reply.source = kPeer;
    reply.probe.send_time_ps = kProbeTime.count();
    estimator.handle_probe_reply(get_nic(), peer, Distance::kPod, reply, kProbeTime + probe_rtt);
    return convert_to_duration(estimator.get_min_rtt(peer, Distance::kPod));
  }
};

TEST_F(MinRttReplyTest, TakesTheRoundTripOfAProbeThatPassedTheQueues) {
  const Picoseconds min_rtt = measure_min_rtt(15us);
  EXPECT_GT(min_rtt, 14us);
  EXPECT_LT(min_rtt, 16us);
}

TEST_F(MinRttReplyTest, IgnoresAReplyThatIsMuchSlowerThanTheData) {
  EXPECT_LE(measure_min_rtt(4ms), kDataRtt);
}

}  // namespace
}  // namespace spray::transport
