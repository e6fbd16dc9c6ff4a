#include <gtest/gtest.h>

#include <thread>

#include "support/api_host.hpp"

namespace spray::test {
namespace {

using namespace std::chrono_literals;

TEST(DrainTest, DrainsOfAnIdleEndpointKeepToTheWallClock) {
  const std::vector source = generate_bytes(2 << 20, 1);
  spray_options options{};
  options.timeout_ms = 60'000;
  Host sender(0, options);
  const Host receiver(source.size(), options);
  const spray_peer peer = sender.connect_to(receiver);
  std::this_thread::sleep_for(20ms);  // The progress thread sleeps.
  sender.endpoint.plan_drain({1, SPRAY_ANY, SPRAY_ANY, SPRAY_ANY, 100'000'000, 20'000'000});
  sender.endpoint.plan_drain({0, SPRAY_ANY, SPRAY_ANY, SPRAY_ANY, 400'000'000, SPRAY_MAX_DRAIN_NS});
  std::this_thread::sleep_for(400ms);

  EXPECT_EQ(sender.complete_write(make_write(peer, receiver.region.get_key(), 0, source)),
            SPRAY_WRITE_OK);
  EXPECT_EQ(sender.endpoint.get_plane_evidence().at(0).sent_packets, 0);
}

}  // namespace
}  // namespace spray::test
