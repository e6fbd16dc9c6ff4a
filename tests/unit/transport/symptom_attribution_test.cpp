#include <gtest/gtest.h>

#include "transport/path/path_health.hpp"
#include "unit/transport/nic_fixture.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kPlane = 3;
constexpr PlaneMask kPlaneBit = PlaneMask{1} << kPlane;
constexpr NicId kPeer = 2;  // On leaf 1.

class SymptomAttributionTest : public NicFixture {
 protected:
  [[nodiscard]] PlaneMask find_retired_routes(std::uint32_t label) {
    health_.prepare_stripe(get_nic(), paths_, /*slack=*/1s);
    return health_.find_retired_routes(get_nic(), paths_, label);
  }

  // A packet with `label` is late, and the next one in its plane is on time.
  void record_delay(std::uint32_t label, Picoseconds excess_delay, bool is_marked) {
    health_.record_delay(get_nic(), paths_, {kPlane, label, 0us}, excess_delay, is_marked, 200us);
    health_.record_deliveries(get_nic(), paths_, kPlaneBit);
  }

  // A packet with `label` is lost. Its route loses `lost_probe_count` probes and answers the next.
  void record_loss_and_answer(std::uint32_t label, bool is_certain, int lost_probe_count) {
    const Picoseconds min_rtt = health_.get_min_rtt(get_profile());
    health_.record_loss(get_nic(), paths_, {kPlane, label, now_}, is_certain, now_);
    health_.run_timers(get_nic(), get_nic().id, now_);
    for (int index = 0; index < lost_probe_count; ++index) {
      now_ += 10 * min_rtt;
      health_.run_timers(get_nic(), get_nic().id, now_);
    }
    PacketHeader reply = get_nic().queue_probe(kPeer, kPlaneBit, label, now_);
    std::swap(reply.source, reply.destination);
    reply.kind = PacketKind::kProbeReply;
    now_ += min_rtt;
    health_.handle_probe_reply(get_nic(), &paths_, reply, kPlane, /*was_silent=*/false, now_);
  }

  [[nodiscard]] bool is_port_avoided() {
    health_.prepare_stripe(get_nic(), paths_, /*slack=*/0us);
    health_.avoid_lossy_ports(get_nic(), paths_);
    return paths_.avoided_planes == kPlaneBit;
  }

 private:
  PathHealth health_{get_profile(), 0};
  PeerPaths paths_ = {.peer = kPeer, .leaf = 1, .symptom_runs = {}, .rtt = {}};
  Picoseconds now_ = 1ms;
};

TEST_F(SymptomAttributionTest, RetiresALinkOnlyForAMarkedPacketBehindAnExcessiveQueue) {
  const Picoseconds drain_time = get_profile().drain_time;
  ASSERT_LT(2 * drain_time, get_profile().max_excess_delay);
  record_delay(1, 2 * drain_time, /*is_marked=*/false);
  record_delay(2, drain_time, /*is_marked=*/true);
  record_delay(3, 2 * drain_time, /*is_marked=*/true);
  EXPECT_EQ(find_retired_routes(1), 0);
  EXPECT_EQ(find_retired_routes(2), 0);
  EXPECT_EQ(find_retired_routes(3), kPlaneBit);
}

TEST_F(SymptomAttributionTest, ShorterDelayOfAnEarlierPacketDoesNotRestoreARetiredLink) {
  const Picoseconds drain_time = get_profile().drain_time;
  record_delay(1, 2 * drain_time, /*is_marked=*/true);
  ASSERT_EQ(find_retired_routes(1), kPlaneBit);
  record_delay(1, drain_time, /*is_marked=*/false);
  EXPECT_EQ(find_retired_routes(1), kPlaneBit);
}

TEST_F(SymptomAttributionTest, CertainLossesOnTwoLinksThatAnswerAtOnceImplicateThePort) {
  record_loss_and_answer(1, /*is_certain=*/true, /*lost_probe_count=*/0);
  EXPECT_FALSE(is_port_avoided());
  record_loss_and_answer(2, /*is_certain=*/true, /*lost_probe_count=*/0);
  EXPECT_TRUE(is_port_avoided());
}

TEST_F(SymptomAttributionTest, DoubtfulLossesDoNotImplicateThePort) {
  for (const std::uint32_t label : {1U, 2U}) {
    record_loss_and_answer(label, /*is_certain=*/false, /*lost_probe_count=*/0);
  }
  EXPECT_FALSE(is_port_avoided());
}

TEST_F(SymptomAttributionTest, OutagesOfTwoLinksDoNotImplicateThePort) {
  for (const std::uint32_t label : {1U, 2U}) {
    record_loss_and_answer(label, /*is_certain=*/true, ComponentHealth::kInitialProbeCount + 1);
  }
  EXPECT_FALSE(is_port_avoided());
}

}  // namespace
}  // namespace spray::transport
