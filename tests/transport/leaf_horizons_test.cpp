#include "transport/leaf_horizons.hpp"

#include <gtest/gtest.h>

#include "transport/congestion_feedback.hpp"

namespace spray::transport {
namespace {

// One host's eight NICs, on a leaf with two uplinks in each plane.
FabricConfig make_fabric() {
  FabricConfig fabric;
  fabric.host_count = 2;
  fabric.nics_per_leaf = 8;
  fabric.spine_count = 2;
  return fabric;
}

class LeafHorizonsTest : public testing::Test {
 protected:
  struct Nic {
    NicContext context;
    LeafHorizons horizons;
  };

  LeafHorizonsTest() {
    for (NicId id = 0; id < 8; ++id) {
      nics_.push_back({NicContext(profile_, id), {}});
    }
  }

  // The backlogs are in microseconds at the line rate. Returns the NIC's share of the uplinks, or 0
  // if it has no horizon.
  float report_backlog(NicId id, float remote_us, float local_us = 0) {
    const float size_per_us = profile_.byte_rate * 1e6F;
    const NicBacklog backlog = {(remote_us + local_us) * size_per_us, remote_us * size_per_us};
    Nic& nic = nics_[id];
    nic.horizons.send_report(nic.context, {.outgoing = backlog, .incoming = {}}, 1, now_);
    deliver_packets(nic);
    deliver_packets(nics_[0]);
    EXPECT_LE(nic.context.leaf_deadlines.incoming, now_);
    const Picoseconds deadline = nic.context.leaf_deadlines.outgoing;
    return deadline <= now_
               ? 0
               : LeafHorizons::compute_share(profile_, backlog.remote_size, deadline, now_);
  }

  void deliver_packets(Nic& source) {
    for (auto& packets = source.context.control_packets; !packets.is_empty(); packets.pop_front()) {
      if (is_arbiter_reachable_) {
        Nic& destination = nics_[packets[0].destination];
        destination.horizons.handle_packet(destination.context, packets[0], now_);
      }
    }
  }

  void report_equal_backlogs(NicId nic_count, float remote_us) {
    for (NicId id = 0; id < nic_count; ++id) {
      EXPECT_EQ(report_backlog(id, remote_us), 0);
    }
  }

  Topology topology_{make_fabric()};
  Profile profile_{TransportConfig{}, topology_, 1};
  std::vector<Nic> nics_;
  Picoseconds now_{0};
  bool is_arbiter_reachable_ = true;
};

TEST_F(LeafHorizonsTest, SharesAreProportionalToTheBacklogs) {
  report_equal_backlogs(5, 1000);
  EXPECT_NEAR(report_backlog(5, 3000), 0.75, 0.01);
  EXPECT_NEAR(report_backlog(0, 1000), 0.25, 0.01);
}

TEST_F(LeafHorizonsTest, NicAtItsLineRateLeavesTheRestToTheOthers) {
  report_equal_backlogs(4, 1000);
  EXPECT_EQ(report_backlog(4, 50'000), 1);
  EXPECT_NEAR(report_backlog(1, 1000), 0.25, 0.01);
  report_backlog(4, 50'000, 50'000);
  EXPECT_NEAR(report_backlog(1, 1000), 0.375, 0.01);
}

TEST_F(LeafHorizonsTest, LinksThatAreNoBottleneckHaveNoHorizon) {
  report_backlog(1, 1000);
  EXPECT_EQ(report_backlog(2, 3000, 3000), 0);
}

TEST_F(LeafHorizonsTest, ShortBacklogKeepsPartOfAnEqualShare) {
  report_equal_backlogs(5, 10'000);
  EXPECT_FLOAT_EQ(report_backlog(5, 1), kEqualPart / 4);
}

TEST_F(LeafHorizonsTest, EqualBacklogsThatDivergeKeepEqualShares) {
  report_equal_backlogs(8, 3000);
  report_equal_backlogs(7, 500);
  EXPECT_EQ(report_backlog(7, 2000), 0);
}

TEST_F(LeafHorizonsTest, SilentNicLosesItsShare) {
  report_equal_backlogs(7, 1000);
  EXPECT_NEAR(report_backlog(7, 3000), 0.6, 0.01);
  for (int round = 0; round < 4; ++round) {
    now_ += profile_.backlog_report_interval;
    for (NicId id = 0; id < 5; ++id) {
      report_backlog(id, 1000);
    }
  }
  EXPECT_NEAR(report_backlog(7, 3000), 0.75, 0.01);
}

TEST_F(LeafHorizonsTest, SharesAreEqualWithoutAnArbiter) {
  report_equal_backlogs(5, 1000);
  report_backlog(5, 3000);
  is_arbiter_reachable_ = false;
  now_ += 3 * profile_.backlog_report_interval;
  EXPECT_NEAR(report_backlog(5, 3000), 0.75, 0.01);
  now_ += profile_.backlog_report_interval;
  EXPECT_EQ(report_backlog(5, 3000), 0);
}

}  // namespace
}  // namespace spray::transport
