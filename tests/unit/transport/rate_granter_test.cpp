#include "transport/congestion/rate_granter.hpp"

#include <gtest/gtest.h>

namespace spray::transport {
namespace {

// A receiver on an oversubscribed leaf, with one sender on another leaf.
class RateGranterTest : public testing::Test {
 protected:
  RateGranterTest() {
    remote_.is_remote = true;
    granter_.add_sender(remote_, 1e6F, Priority::kNormal);
  }

  // The part of the line rate, if the receiver has `leaf_share` of it from the leaf's links.
  float compute_grant(const RateGranter::Entry& entry, float leaf_share) {
    nic_.leaf_shares = {.outgoing = 0, .incoming = leaf_share, .plane_count = 8};
    return 1 / granter_.get_grant_divisor(nic_, entry).decode();
  }

  Topology topology_{{.host_count = 2, .nics_per_leaf = 8, .spine_count = 2}};
  Profile profile_{TransportConfig{}, topology_, 1};
  NicContext nic_{profile_, 0};
  RateGranter granter_;
  RateGranter::Entry remote_;
  RateGranter::Entry local_;
};

TEST_F(RateGranterTest, LocalSenderGetsWhatTheLeafShareLeaves) {
  granter_.add_sender(local_, 1e6F, Priority::kNormal);
  EXPECT_NEAR(compute_grant(remote_, 0.25F), 0.25, 0.01);
  EXPECT_NEAR(compute_grant(local_, 0.25F), 0.75, 0.01);
}

TEST_F(RateGranterTest, LocalSenderThatHasReleasedItsShareCanStillFinish) {
  EXPECT_NEAR(compute_grant(local_, 0.994F), 0.5, 0.01);
}

}  // namespace
}  // namespace spray::transport
