#pragma once

#include <string_view>

#include "host/udp/peer_table.hpp"
#include "host/udp/plane_sockets.hpp"

namespace spray::udp {

// Finds the largest payload of a datagram on each path. The kernel knows the MTU of the route, from
// the interface and from ICMP. Padded probes, as in RFC 8899, find a black hole: a path that drops
// larger datagrams without ICMP. The first narrow path of each kind is reported on standard error,
// a black hole only once its retests agree.
class PathMtuDiscovery {
 public:
  // `sockets` must outlive this object.
  explicit PathMtuDiscovery(const PlaneSockets& sockets) : sockets_(sockets) {}

  // Precedes each send to `peer` on `plane`, and tests now and then if a narrow path has widened.
  [[nodiscard]] std::uint32_t find_max_payload_size(Peer& peer, std::uint32_t plane,
                                                    Picoseconds now);

  // Follows a send that the kernel refused for its size.
  void read_route_mtu(Peer& peer, std::uint32_t plane, Picoseconds now);

  // `peer` has reported a packet of `payload_size` bytes as missing.
  void record_loss(Peer& peer, std::uint32_t payload_size, Picoseconds now);

  // With `pauses_series`, the next round waits for record_loss.
  void handle_probe_reply(Peer& peer, std::uint32_t plane, const Notice& reply, Picoseconds now,
                          bool pauses_series = false);

 private:
  void send_probes(Peer& peer, std::uint32_t plane, Picoseconds now) const;
  void send_reachability_probes(Peer& peer, Picoseconds now) const;
  void send_retest_probes(Peer& peer, std::uint32_t plane) const;
  void handle_black_hole(Peer& peer, std::uint32_t plane) const;
  void handle_retest_reply(Peer& peer, std::uint32_t plane, const Notice& reply);
  [[nodiscard]] std::uint32_t get_full_probe_size(const PathMtu& path) const {
    return std::min(sockets_.get_address().mtu, path.get_max_payload_size());
  }
  void print_warning(const Peer& peer, std::uint32_t plane, std::string_view cause,
                     std::uint32_t payload_size) const;

  const PlaneSockets& sockets_;
  bool has_reported_route_ = false;
  bool has_reported_black_hole_ = false;
};

}  // namespace spray::udp
