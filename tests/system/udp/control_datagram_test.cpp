#include <gtest/gtest.h>
#include <netinet/udp.h>
#include <poll.h>

#include "host/udp/batch_sender.hpp"
#include "system/udp/relay.hpp"

namespace spray::udp {
namespace {

TEST(ControlDatagramTest, FitsTheMinimumMtuAfterARouteSearch) {
  // Other processes can send late datagrams to reused ports of 127.0.0.1.
  const std::string local_address = make_process_loopback_address(getpid());
  spray_options options{};
  options.addresses = local_address.c_str();
  options.mtu = 1392;
  const PlaneSockets sockets(backend::resolve_options(options), 1);
  pollfd descriptor{sockets.get_socket(0, 0), POLLIN, 0};
  const int uses_gro = 0;
  ASSERT_EQ(setsockopt(descriptor.fd, SOL_UDP, UDP_GRO, &uses_gro, sizeof(uses_gro)), 0);
  PeerTable peers(sockets.get_address());
  Peer& peer = peers.get_peer(peers.add_peer(sockets.get_address()));
  peer.needs_introduction = false;
  peer.working_routes.add_route({0, 0});
  PathMtuDiscovery path_mtu(sockets);
  BatchSender sender(sockets, path_mtu, 1);
  transport::PacketHeader header{};
  header.kind = transport::PacketKind::kQuery;
  header.plane_mask = 1;
  constexpr std::size_t kQueryCount = 19;

  for (std::size_t index = 0; index < kQueryCount; ++index) {
    sender.add_control_stripe(header, peer);
  }
  sender.send_batch({});

  for (std::size_t received_count = 0; received_count < kQueryCount;) {
    ASSERT_EQ(poll(&descriptor, 1, 120'000), 1);
    const auto size = static_cast<std::size_t>(recv(descriptor.fd, nullptr, 0, MSG_TRUNC));
    ASSERT_LE(size, kDatagramHeaderSize + transport::kMinMtu);
    received_count += (size - sizeof(Envelope)) / kHeaderSize;
  }
}

}  // namespace
}  // namespace spray::udp
