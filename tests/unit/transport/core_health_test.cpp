#include "transport/path/core_health.hpp"

#include <gtest/gtest.h>

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

TEST(CoreHealthTest, OneLossMakesACoreSuspectForALimitedTime) {
  const Topology topology(
      {.host_count = 8, .nics_per_host = 1, .nics_per_leaf = 2, .pod_count = 2, .core_count = 4});
  const Profile profile(TransportConfig{}, topology, 1);
  constexpr CoreHealth::Route kRoute = {.pod = 1, .spine = 0, .core_code = 1};
  CoreHealth health;
  EXPECT_EQ(health.record_loss(profile, kRoute, 2, 0us, 30us), CoreHealth::Cause::kUnknown);
  EXPECT_EQ(health.find_suspect_planes(kRoute, 30us + profile.round_trip), 0b100U);
  EXPECT_EQ(health.find_suspect_planes(kRoute, 30us + 256 * profile.round_trip), 0U);
}

}  // namespace
}  // namespace spray::transport
