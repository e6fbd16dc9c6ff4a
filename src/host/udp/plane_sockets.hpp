#pragma once

#include <vector>

#include "host/backend/options.hpp"
#include "host/udp/fork_exclusion.hpp"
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

  // A socket on the address of `plane`, which queues its ICMP errors. Throws
  // std::system_error.
  [[nodiscard]] FileDescriptor open_check_socket(std::uint32_t plane) const;

  // The kernel queues datagrams to an unresolved neighbor for seconds, in the send buffer that all
  // peers share. Returns false if `peer` is behind such a neighbor, and that buffer of `route` is
  // half full. An admitted burst of `size` bytes counts as queued until finish_burst.
  [[nodiscard]] bool admit_burst(const Peer& peer, Route route, std::size_t size) const;
  // Every burst that was admitted on `route` has been sent.
  void finish_burst(Route route) const { get_send_buffer(route).unsent_size = 0; }

  [[nodiscard]] Notice make_notice(const Peer& peer, std::uint32_t plane, DatagramKind kind,
                                   std::uint32_t number, std::uint32_t value = 0) const;

  // Sends `bytes` at once. A datagram that the kernel refuses is lost like any other.
  void send_datagram(const Peer& peer, Route route, std::span<const std::byte> bytes) const;
  // The same, for a Notice. It takes one of Peer::working_routes, unless it is an MTU probe.
  void send_notice(const Peer& peer, std::uint32_t plane, DatagramKind kind, std::uint32_t number,
                   std::uint32_t value) const;
  // The same, for an Introduction or an AddressRequest.
  void send_introduction(const Peer& peer, Route route, bool is_request) const;

 private:
  // Sizes are those that the kernel charges.
  struct SendBuffer {
    std::size_t capacity = 0;       // 0 before the first reading.
    std::size_t max_used_size = 0;  // At the latest reading, plus all that was admitted since.
    std::size_t unsent_size = 0;    // Admitted in the current batch.
  };

  [[nodiscard]] SendBuffer& get_send_buffer(Route route) const {
    return send_buffers_[route.plane * ports_per_plane_ + route.port_index];
  }
  // The used fraction of the send buffer of `route`, or any value below kMinDropUsage if it is.
  [[nodiscard]] double estimate_buffer_usage(Route route) const;
  // As admit_burst. With `is_burst`, it may send a small datagram to start a resolution.
  [[nodiscard]] bool admit_bytes(const Peer& peer, Route route, std::size_t size,
                                 bool is_burst) const;

  std::uint32_t ports_per_plane_;
  EndpointAddress address_;
  std::vector<FileDescriptor> sockets_;  // By plane and source port, and then the liveness ports.
  std::optional<ForkExclusion> fork_exclusion_;
  mutable std::vector<SendBuffer> send_buffers_;  // By plane and source port.
};

}  // namespace spray::udp
