#pragma once

#include <array>
#include <deque>
#include <map>
#include <vector>

#include "host/udp/batch_receiver.hpp"
#include "host/udp/peer_table.hpp"
#include "host/udp/plane_sockets.hpp"

namespace spray::udp {

enum class PortState : std::uint8_t {
  kUnknown,
  kSomeRefuse,
  kClosed,
};

// Tells a silent peer that has ended from one that is paused or unreachable. A check is refused by
// the peer's kernel, with ICMP's "port unreachable", or by another endpoint that now has the port.
//
// A firewall can refuse one port of a live peer, so all must refuse. Beyond loopback, however, a
// kernel sends a host about one ICMP error a second, for all of its endpoints together. There a
// peer has also ended if its liveness port is closed and has reset the watch. If the watch shows
// nothing, the refusal of one port replaces that reset: the port that took the latest acknowledged
// data, or the first plane's if the peer has acknowledged none.
//
// The checks leave from sockets of their own. With IP_RECVERR on a plane's socket, each error about
// one peer would fail the next send to any other.
class PortChecker {
 public:
  struct HostRefusal {
    NicId id;  // Whose port has refused.
    WallTime time;
  };

  // The references must outlive the checker.
  PortChecker(const PlaneSockets& sockets, PeerTable& peers) : sockets_(sockets), peers_(peers) {}

  // Call for a packet from peer `id`, while it has `needs_liveness_watch`.
  void watch_peer(NicId id);

  // Returns what the refusals since the latest packet of peer `id` show, and checks the ports that
  // have yet to refuse. Call it before any other send to that peer, which would take the next
  // error.
  PortState check_ports(NicId id);

  // Returns whether the liveness port of peer `id` has reset a connection since its latest packet.
  // A firewall can do that too.
  [[nodiscard]] bool check_liveness_port(NicId id);

  // The latest refusal of `peer`'s host, if that is rate-limited and `peer` has been silent since.
  [[nodiscard]] std::optional<HostRefusal> find_host_refusal(const Peer& peer) const;

  [[nodiscard]] static bool is_rate_limited(const Peer& peer) {
    return !is_loopback(peer.plane_addresses[0].get_ip_address());
  }

  // Answers `datagram` if it is a check for another endpoint.
  void refuse_check(const ReceivedDatagram& datagram) const;

  // Closes the liveness probes that have had no answer in time: their peers may never be checked
  // again. A later check starts another. Call at get_probe_expiry_time().
  void close_expired_probes(WallTime wall_time);
  [[nodiscard]] WallTime get_probe_expiry_time() const {
    return probe_expiries_.empty() ? WallTime::max() : probe_expiries_.front().time;
  }

 private:
  struct ProbeExpiry {
    NicId id;
    WallTime time;
  };

  // Returns whether all of `planes` have refused.
  bool check_planes(Peer& peer, PlaneMask planes);
  // Returns whether the endpoint may watch another peer.
  bool release_ended_watches();
  bool is_liveness_port_closed(NicId id, std::uint32_t plane);
  void send_check(const Peer& peer, std::uint32_t plane);
  void receive_refusals();
  // `flags` is MSG_ERRQUEUE or 0. Returns false if that queue of `socket` is empty.
  bool receive_refusal(int socket, int flags);

  const PlaneSockets& sockets_;
  PeerTable& peers_;
  std::map<IpAddress, HostRefusal> host_refusals_;
  std::deque<ProbeExpiry> probe_expiries_;  // Sorted by time.
  std::vector<NicId> watched_peers_;        // A watch of each had a socket at the latest release.
  WallTime next_watch_release_time_;
  // Opened on demand, for the first plane of each local address.
  std::array<std::optional<FileDescriptor>, backend::kMaxUdpPlaneCount> check_sockets_;
};

}  // namespace spray::udp
