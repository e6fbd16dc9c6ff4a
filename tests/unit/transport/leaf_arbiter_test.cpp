#include "transport/congestion/leaf_arbiter.hpp"

#include <gtest/gtest.h>

namespace spray::transport {
namespace {

// Eight NICs of a leaf with two uplinks in each plane.
class LeafArbiterTest : public testing::Test {
 protected:
  struct Nic {
    NicContext context;
    LeafArbiter arbiter;
  };

  LeafArbiterTest() {
    for (NicId id = 0; id < 8; ++id) {
      nics_.push_back({{profile_, id}, {}});
    }
  }

  // NIC i reports the outgoing `demands[i]`, and gets the reply if `is_arbiter_reachable`.
  void exchange_reports(const std::vector<LeafDemand>& demands, bool is_arbiter_reachable = true) {
    now_ += profile_.demand_report_interval;
    for (std::size_t id = 0; id < demands.size(); ++id) {
      nics_[id].arbiter.send_report(nics_[id].context, {demands[id], {}, unsent_sizes_.at(id)}, 1,
                                    now_);
    }
    if (is_arbiter_reachable) {
      deliver_packets();
      nics_[0].arbiter.send_replies(nics_[0].context, now_);
      deliver_packets();
    }
  }
  void set_unsent_sizes(const std::array<float, 8>& sizes) { unsent_sizes_ = sizes; }
  [[nodiscard]] const ShareFields& get_shares(NicId id) const {
    return nics_[id].context.leaf_shares;
  }

 private:
  void deliver_packets() {
    for (Nic& nic : nics_) {
      for (auto& packets = nic.context.control_packets; !packets.is_empty(); packets.pop_front()) {
        Nic& destination = nics_[packets[0].destination];
        destination.arbiter.handle_packet(destination.context, packets[0], now_);
      }
    }
  }

  Topology topology_{{.host_count = 2, .nics_per_leaf = 8, .spine_count = 2}};
  Profile profile_{TransportConfig{}, topology_, 1};
  std::vector<Nic> nics_;
  std::array<float, 8> unsent_sizes_{};
  Picoseconds now_{0};
};

constexpr LeafDemand kFullDemand = {.weight = 1e6F, .rate = 1, .planes = 0xff};

TEST_F(LeafArbiterTest, DividesTheLinksByWeight) {
  exchange_reports({kFullDemand, kFullDemand, kFullDemand, {2e6F, 1, 0xff}});
  EXPECT_NEAR(get_shares(0).outgoing, 0.4, 0.01);
  EXPECT_NEAR(get_shares(3).outgoing, 0.8, 0.02);
}

TEST_F(LeafArbiterTest, GivesAnUnusedShareToTheOthers) {
  exchange_reports({kFullDemand, kFullDemand, kFullDemand, {1e6F, 0.16F, 0xff}});
  EXPECT_NEAR(get_shares(1).outgoing, 0.6, 0.01);
  exchange_reports({kFullDemand, kFullDemand, kFullDemand, {}});
  EXPECT_NEAR(get_shares(1).outgoing, 0.66, 0.01);
}

TEST_F(LeafArbiterTest, NicAtItsLineRateLeavesTheRestToTheOthers) {
  exchange_reports({kFullDemand, kFullDemand, kFullDemand, kFullDemand, {5e7F, 1, 0xff}});
  EXPECT_EQ(get_shares(4).outgoing, 1);
  EXPECT_NEAR(get_shares(1).outgoing, 0.25, 0.01);
}

TEST_F(LeafArbiterTest, ShortBacklogHasFiveEighthsOfTheMeanWeight) {
  exchange_reports({kFullDemand, kFullDemand, kFullDemand, kFullDemand, {1, 1, 0xff}});
  EXPECT_NEAR(get_shares(4).outgoing / get_shares(1).outgoing, 0.5, 0.001);
}

TEST_F(LeafArbiterTest, SilentNicLosesItsShare) {
  exchange_reports(std::vector(8, kFullDemand));
  EXPECT_NEAR(get_shares(1).outgoing, 0.25, 0.01);
  for (int index = 0; index < 4; ++index) {
    exchange_reports(std::vector(4, kFullDemand));
  }
  EXPECT_NEAR(get_shares(1).outgoing, 0.5, 0.01);
}

TEST_F(LeafArbiterTest, NicNearItsEndKeepsItsShare) {
  exchange_reports(std::vector(4, kFullDemand));
  exchange_reports({kFullDemand, kFullDemand, kFullDemand, {1e3F, 1, 0xff}});
  EXPECT_EQ(get_shares(3).outgoing, get_shares(1).outgoing);
}

TEST_F(LeafArbiterTest, OnlyALagOfOverARoundTripRaisesAShare) {
  set_unsent_sizes({4e7F, 4e7F, 4.33e7F, 4.9e7F});
  exchange_reports(std::vector(4, LeafDemand{1e8F, 1, 0xff}));
  EXPECT_EQ(get_shares(2).outgoing, get_shares(1).outgoing);
  EXPECT_NEAR(get_shares(3).outgoing / get_shares(1).outgoing, 4.9 / 4.3, 0.02);
}

TEST_F(LeafArbiterTest, CountsThePlanesThatWorkForHalfOfTheNics) {
  exchange_reports({{1e6F, 1, 0x7e}, {1e6F, 1, 0x7f}, kFullDemand});
  EXPECT_EQ(get_shares(0).plane_count, 7);
}

TEST_F(LeafArbiterTest, SharesAreEqualWithoutTheArbiter) {
  exchange_reports({{}, kFullDemand});
  EXPECT_EQ(get_shares(1).outgoing, 1);
  for (int index = 0; index < 4; ++index) {
    exchange_reports({{}, kFullDemand}, false);
  }
  EXPECT_EQ(get_shares(1).outgoing, 0.25);
  EXPECT_FALSE(get_shares(1).is_granted());
}

}  // namespace
}  // namespace spray::transport
