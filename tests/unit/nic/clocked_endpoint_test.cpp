#include "sim/nic/clocked_endpoint.hpp"

#include <gtest/gtest.h>

#include <set>

#include "scenario/parser.hpp"

namespace spray::nic {
namespace {

using namespace std::chrono_literals;

// Has a deadline and a path event at 5 us on its own clock, and returns that clock from a post.
struct ClockReadingEndpoint : transport::Endpoint {
  using Endpoint::Endpoint;

  static std::uint32_t post_write(const transport::WriteRequest& /*request*/, Picoseconds now) {
    return static_cast<std::uint32_t>(now.count());
  }
  static Picoseconds get_next_deadline() { return 5us; }
  static std::optional<transport::PathEvent> poll_path_event() {
    transport::PathEvent event{};
    event.time = 5us;
    return event;
  }
};

TEST(ClockedEndpointTest, EachNicIsAheadByItsOwnOffset) {
  const Scenario scenario = parse_scenario("fabric.hosts = 8\nhardware.clock_offset = '1us'");
  const Topology topology(scenario.fabric);
  const Environment environment(scenario, topology);
  std::set<Picoseconds> offsets;
  for (NicId id = 0; id < 64; ++id) {
    ClockedEndpoint<ClockReadingEndpoint> endpoint(environment, id);
    const Picoseconds offset = Picoseconds{endpoint.post_write({}, 2us)} - 2us;
    EXPECT_EQ(endpoint.get_next_deadline(), 5us - offset);
    EXPECT_EQ(endpoint.poll_path_event().value_or(transport::PathEvent{}).time, 5us - offset);
    offsets.insert(offset);
  }
  EXPECT_EQ(offsets.size(), 64);
  EXPECT_GE(*offsets.begin(), 0ns);
  EXPECT_GT(*offsets.rbegin(), 900ns);
  EXPECT_LE(*offsets.rbegin(), 1us);
  EXPECT_EQ(ClockedEndpoint<transport::Endpoint>(environment, 0).get_next_deadline(), kNever);
}

}  // namespace
}  // namespace spray::nic
