#include <gtest/gtest.h>

#include <tuple>
#include <vector>

#include "transport/endpoint.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kGroupSize = 160;

using SentPacket = std::tuple<std::int64_t, NicId, PacketKind, PlaneMask, std::uint16_t>;

// Posts a write to `earlier_peer`, and an all-to-all to the first `peer_count` peers. None answers.
// Only an endpoint with `has_reserved_tables` stores its connections in the order of their turns.
std::vector<SentPacket> run_unanswered_all_to_all(bool has_reserved_tables, NicId earlier_peer,
                                                  std::uint32_t peer_count) {
  const Topology topology({.host_count = kGroupSize + 1, .nics_per_host = 1});
  const Profile profile({.timeout = 300us}, topology, 1);
  Endpoint endpoint(profile, 0);
  if (has_reserved_tables) {
    endpoint.reserve_connections(kGroupSize, 0);
  }
  endpoint.post_write({.destination = earlier_peer, .size = 1 << 16}, 0us);
  for (NicId peer = 1; peer <= peer_count; ++peer) {
    endpoint.post_write({.destination = peer,
                         .remote_offset = 1 << 16,
                         .size = 1 << 16,
                         .all_to_all = {.group_size = kGroupSize, .rank = 0, .peer_rank = peer}},
                        0us);
  }
  std::vector<SentPacket> packets;
  for (Picoseconds now{0}; now < 10ms; now = endpoint.get_next_deadline()) {
    Stripe stripe{};
    while (endpoint.poll_stripe(now, stripe)) {
      const PacketHeader& header = stripe.header;
      packets.emplace_back(now.count(), header.destination, header.kind, header.plane_mask,
                           header.label);
    }
  }
  std::uint32_t completion_count = 0;
  while (endpoint.poll_completion()) {
    ++completion_count;
  }
  EXPECT_EQ(completion_count, peer_count + 1);
  EXPECT_TRUE(endpoint.is_idle());
  return packets;
}

TEST(ConnectionOrderTest, TableOrderDoesNotChangeTheSentPackets) {
  for (const NicId earlier_peer : {NicId{7}, kGroupSize}) {
    for (const std::uint32_t peer_count : {kGroupSize - 1, kGroupSize / 2}) {
      SCOPED_TRACE(testing::Message() << "earlier_peer " << earlier_peer << ", " << peer_count);
      EXPECT_TRUE(run_unanswered_all_to_all(true, earlier_peer, peer_count) ==
                  run_unanswered_all_to_all(false, earlier_peer, peer_count));
    }
  }
}

}  // namespace
}  // namespace spray::transport
