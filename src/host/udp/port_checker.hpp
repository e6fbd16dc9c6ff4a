#pragma once

#include <array>

#include "host/udp/batch_receiver.hpp"
#include "host/udp/peer_table.hpp"
#include "host/udp/plane_sockets.hpp"

namespace spray::udp {

// Tells a silent peer that has ended from one that is paused or unreachable. A check is refused by
// the peer's kernel, with ICMP's "port unreachable", or by another endpoint that now has the port.
//
// The checks leave from sockets of their own. With IP_RECVERR on a plane's socket, each error about
// one peer would fail the next send to any other.
class PortChecker {
 public:
  // The references must outlive the checker.
  PortChecker(const PlaneSockets& sockets, PeerTable& peers) : sockets_(sockets), peers_(peers) {}

  // Returns the planes whose port has refused a check since the latest packet of peer `id`, and
  // checks the others. Call it before any other send to that peer: a kernel allows a host about one
  // ICMP error a second.
  PlaneMask check_ports(NicId id);

  // Answers `datagram` if it is a check for another endpoint.
  void refuse_check(const ReceivedDatagram& datagram) const;

 private:
  void send_check(const Peer& peer, std::uint32_t plane);
  void receive_refusals();
  // `flags` is MSG_ERRQUEUE or 0. Returns false if that queue of `socket` is empty.
  bool receive_refusal(int socket, int flags);

  const PlaneSockets& sockets_;
  PeerTable& peers_;
  // Opened on demand, for the first plane of each local address.
  std::array<std::optional<FileDescriptor>, backend::kMaxUdpPlaneCount> check_sockets_;
};

}  // namespace spray::udp
