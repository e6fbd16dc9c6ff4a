#include "base/topology.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace spray {
namespace {

using ::testing::ElementsAre;

TEST(TopologyTest, FillsLeavesInIdOrder) {
  const Topology topology({.host_count = 4, .nics_per_host = 2, .nics_per_leaf = 3});
  ASSERT_EQ(topology.get_leaf_count(), 3);
  EXPECT_THAT(topology.get_leaf_nics(1), ElementsAre(3, 4, 5));
  EXPECT_THAT(topology.get_leaf_nics(2), ElementsAre(6, 7));
}

TEST(TopologyTest, AttachesOnePlaneNicsWithinTheirPlane) {
  const Topology topology({.host_count = 3,
                           .nics_per_host = 3,
                           .plane_count = 2,
                           .nic_ports = NicPorts::kOnePlane,
                           .nics_per_leaf = 2});
  EXPECT_THAT(topology.get_leaf_nics(0), ElementsAre(0, 1, 2, 4));
  EXPECT_EQ(topology.get_location(4).plane_mask, 0b10);
  EXPECT_EQ(topology.get_location(4).port, 1);
}

TEST(TopologyTest, PutsARailOnOneLeaf) {
  const Topology topology({.host_count = 3,
                           .nics_per_host = 2,
                           .cabling = Cabling::kRailOptimized,
                           .nics_per_leaf = 3});
  EXPECT_THAT(topology.get_leaf_nics(1), ElementsAre(1, 3, 5));
}

}  // namespace
}  // namespace spray
