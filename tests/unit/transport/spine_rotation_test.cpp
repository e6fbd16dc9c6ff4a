#include <gtest/gtest.h>

#include "transport/path/source_route_policy.hpp"

namespace spray::transport {
namespace {

// A congested NIC on an oversubscribed leaf, whose two ports become ready in turn. Each attempt
// advances the write's spine, as in the Sender, so each port meets only the spine with its index.
// Returns the planes that send, if the uplinks `drained_links` are retired.
PlaneMask find_sending_planes(std::initializer_list<DrainedComponent> drained_links) {
  const Topology topology({.host_count = 8,
                           .nics_per_host = 1,
                           .plane_count = 2,
                           .nics_per_leaf = 4,
                           .spine_count = 2});
  const Profile profile(TransportConfig{}, topology, 1);
  NicContext nic(profile, 0);
  PathHealth health(profile, 0);
  Picoseconds now = std::chrono::milliseconds{1};
  for (const DrainedComponent& link : drained_links) {
    health.add_drain(nic, {link, now, kNever}, now);
  }
  SendConnection connection;
  connection.paths.peer = 4;
  connection.paths.leaf = 1;
  SourceRoutePolicy policy;
  SpineSequence spines = {.next = 0, .stride = 1};
  PlaneMask sending_planes = 0;
  for (std::uint32_t attempt = 0; attempt < 32; ++attempt) {
    const PlaneMask plane = PlaneMask{1} << attempt % 2;
    nic.ports.extend_backlog(1 - attempt % 2, now + 2 * profile.max_port_backlog);
    const Route route = policy.select_route(nic, health, connection,
                                            {.connection_index = 0,
                                             .ready = {plane, now},
                                             .spines = &spines,
                                             .lost_spine = kNoIndex,
                                             .peer_count = 1,
                                             .nic_backlog = 1 << 20,
                                             .train_length = 1,
                                             .paced_stripe_count = attempt / 2,
                                             .is_congested = true,
                                             .now = now});
    EXPECT_EQ(route.planes & health.find_retired_routes(nic, connection.paths, route.label), 0U);
    sending_planes |= route.planes;
    spines.advance(profile.label_count);
    now += 2 * profile.max_port_backlog;
  }
  return sending_planes;
}

TEST(SpineRotationTest, PortsThatAlwaysMeetARetiredSpineTakeADetour) {
  EXPECT_NE(find_sending_planes(
                {{.plane = 0, .leaf = 0, .spine = 0}, {.plane = 1, .leaf = 0, .spine = 1}}),
            0U);
}

TEST(SpineRotationTest, SuchAPortTakesADetourBesideAPlaneWithoutRoutes) {
  EXPECT_EQ(find_sending_planes({{.plane = 0, .leaf = 0, .spine = 0},
                                 {.plane = 1, .leaf = 0, .spine = 0},
                                 {.plane = 1, .leaf = 0, .spine = 1}}),
            0b01U);
}

}  // namespace
}  // namespace spray::transport
