#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "transport/recovery/fabric_loss_detector.hpp"
#include "transport/recovery/silence_prober.hpp"
#include "unit/transport/nic_fixture.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

TEST(SentStripesTest, OwnTimerReplacesTheCommonExpiryAge) {
  SentStripes stripes(10us);
  const std::uint32_t first_id = stripes.add_stripe({.send_time = 0us, .outstanding = 1});
  const std::uint32_t second_id = stripes.add_stripe({.send_time = 1us, .outstanding = 1});
  stripes.set_timer(first_id, 30us);
  EXPECT_EQ(stripes.poll_expired_stripe(10us), std::nullopt);
  EXPECT_EQ(stripes.poll_expired_stripe(11us), second_id);
  stripes[second_id].outstanding = 0;
  stripes.release_stripe(second_id);
  EXPECT_EQ(stripes.get_next_deadline(), 30us);
  EXPECT_EQ(stripes.poll_expired_stripe(30us), first_id);
}

TEST(SentStripesTest, OldestUnresolvedStripeSetsTheDeadline) {
  std::array<int, 4> release_order = {0, 1, 2, 3};
  do {
    SentStripes stripes(10us);
    std::map<int, std::uint32_t> ids;  // By send time in microseconds.
    for (int time = 0; time < 4; ++time) {
      ids[time] = stripes.add_stripe({.send_time = time * 1us, .outstanding = 1});
    }
    for (int position = 0; position < 4; ++position) {
      const std::uint32_t id = ids.extract(release_order[position]).mapped();
      stripes[id].outstanding = 0;
      stripes.release_stripe(id);
      EXPECT_EQ(stripes.get_next_deadline(), ids.begin()->first * 1us + 10us);
      // It reuses the released record.
      ids[4 + position] = stripes.add_stripe({.send_time = 4us + position * 1us, .outstanding = 1});
    }
  } while (std::ranges::next_permutation(release_order).found);
}

class LossTimersTest : public NicFixture {
 protected:
  LossTimersTest() : NicFixture(/*has_trimming=*/false) {}
};

TEST_F(LossTimersTest, RetransmissionsHaveNoFixedPeriodWithoutTrimming) {
  std::set<Picoseconds> loss_times;
  for (int index = 0; index < 100; ++index) {
    LossRecovery recovery(get_profile());
    FabricLossDetector detector;
    PathHealth health(get_profile(), 0);
    SendConnection connection;
    SentStripe lost_stripe = {.lost = 1};
    SentStripe retransmission = {.planes = 1, .outstanding = 1};
    recovery.take_lost_packets(get_nic(), connection, lost_stripe, retransmission);
    const std::uint32_t stripe_id = recovery.add_stripe(connection, retransmission);
    Picoseconds now{0};
    for (MemberMask lost = 0; lost == 0;) {
      now = recovery.get_stripes().get_next_deadline();
      const LossRecovery::Context context = {get_nic(), health, connection, 0, now};
      if (recovery.poll_expired_stripe(now) && !recovery.begin_timeout(context, stripe_id, {})) {
        lost = detector.handle_stripe_timeout(recovery, context, stripe_id, {}).lost;
      }
    }
    loss_times.insert(now);
  }
  EXPECT_GE(loss_times.size(), 8);
  EXPECT_LE(*loss_times.rbegin(), get_profile().loss_deadline * 17 / 16);
}

class SilenceProberTest : public NicFixture {
 protected:
  struct Silence {
    std::uint32_t probe_count = 0;
    std::uint32_t data_probe_count = 0;
    Picoseconds timeout_time{0};
  };

  // Of a peer that never answers.
  Silence run_silence(std::uint8_t fast_probe_count) {
    WritePool writes;
    SendConnection connection;
    connection.writes.push(writes, {}, 1);
    connection.liveness.fast_probe_count = fast_probe_count;
    SilenceProber prober;
    prober.begin_silence(get_nic(), connection, 0, 0us);
    Silence silence;
    while (prober.get_timers().get_next_deadline() != kNever) {
      const Picoseconds now = prober.get_timers().get_next_deadline();
      EXPECT_EQ(prober.get_timers().poll_expired_connection(now), 0);
      const ProbeDecision::Action outcome =
          prober.handle_timeout(get_nic(), connection, 0, get_profile().loss_deadline, now).action;
      silence.probe_count += outcome == ProbeDecision::Action::kProbe ? 1 : 0;
      silence.data_probe_count += outcome == ProbeDecision::Action::kDataProbe ? 1 : 0;
      silence.timeout_time = outcome == ProbeDecision::Action::kTimeout ? now : kNever;
    }
    return silence;
  }
};

TEST_F(SilenceProberTest, BacksOffAndTimesOutExactly) {
  const Silence silence = run_silence(0);
  EXPECT_EQ(silence.timeout_time, get_profile().config.timeout);
  EXPECT_GE(silence.probe_count, 128);
  EXPECT_LE(silence.probe_count, 200);
  EXPECT_EQ(silence.data_probe_count, 0);
}

TEST_F(SilenceProberTest, SilenceOfAnotherConnectionDoesNotChangeTheEffectOfAReply) {
  constexpr std::uint32_t kActiveIndex = 1;
  PacketHeader reply{};
  reply.probe.send_time_ps = Picoseconds{10us}.count();
  for (const std::uint32_t silent_index : {kActiveIndex - 1, kActiveIndex + 1}) {
    SilenceProber prober;
    SendConnection silent_connection;
    ConnectionLiveness active_liveness;
    prober.begin_silence(get_nic(), silent_connection, silent_index, 0us);
    prober.record_reply(get_profile(), reply, 0, active_liveness, kActiveIndex, 20us);
    prober.record_reply(get_profile(), reply, 0, silent_connection.liveness, silent_index, 20us);
    EXPECT_FALSE(prober.has_timely_probe_since(kActiveIndex, 0us)) << silent_index;
    EXPECT_TRUE(prober.has_timely_probe_since(silent_index, 0us)) << silent_index;
  }
}

TEST_F(SilenceProberTest, AQuarterOfTheFastProbesAreData) {
  EXPECT_NEAR(run_silence(ConnectionLiveness::kFastProbeCount).data_probe_count, 64, 20);
}

}  // namespace
}  // namespace spray::transport
