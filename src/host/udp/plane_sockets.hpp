#pragma once

#include <vector>

#include "host/backend/options.hpp"
#include "host/udp/peer_table.hpp"
#include "net/socket/file_descriptor.hpp"

namespace spray::udp {

// The non-blocking sockets of one endpoint. Each plane has one for each source port, and receives
// on the first.
class PlaneSockets {
 public:
  // Throws InputError if `options` names no local address or too large an MTU, and
  // std::system_error if a socket cannot be bound.
  PlaneSockets(const backend::Options& options, Identity identity);

  [[nodiscard]] const EndpointAddress& get_address() const { return address_; }
  [[nodiscard]] std::uint32_t get_ports_per_plane() const { return ports_per_plane_; }
  [[nodiscard]] int get_socket(std::uint32_t plane, std::uint32_t port_index) const {
    return sockets_[plane * ports_per_plane_ + port_index].get_value();
  }

  // Bytes of datagrams that one plane's socket buffers hold.
  [[nodiscard]] std::uint32_t get_buffer_size() const;

  // The kernel's path MTU from `plane` to `destination`, if it has a route.
  [[nodiscard]] std::optional<std::uint32_t> find_route_mtu(std::uint32_t plane,
                                                            const SocketAddress& destination) const;

  // The kernel queues datagrams to an unresolved neighbor for seconds, in the send buffer that all
  // peers share. Returns whether `peer` is such a neighbor and that buffer of `route` is half full.
  [[nodiscard]] bool should_drop_datagram(const Peer& peer, Route route) const;
  // Returns whether a burst may be sent. In a nearly full buffer it first sends an introduction, so
  // that a small datagram starts the resolution instead of the burst.
  [[nodiscard]] bool admit_burst(Peer& peer, Route route) const;

  // Sends `bytes` at once. A datagram that the kernel refuses is lost like any other.
  void send_datagram(const Peer& peer, Route route, std::span<const std::byte> bytes) const;
  // The same, for a Notice. It takes one of Peer::working_routes, unless it tests `plane`.
  void send_notice(const Peer& peer, std::uint32_t plane, DatagramKind kind, std::uint32_t number,
                   std::uint32_t value) const;
  // The same, for an Introduction or an AddressRequest.
  void send_introduction(const Peer& peer, Route route, bool is_request) const;

 private:
  std::uint32_t ports_per_plane_;
  EndpointAddress address_;
  std::array<std::uint32_t, backend::kMaxUdpPlaneCount> interface_indexes_{};  // By plane.
  std::vector<FileDescriptor> sockets_;
};

}  // namespace spray::udp
