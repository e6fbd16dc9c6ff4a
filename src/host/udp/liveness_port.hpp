#pragma once

#include <optional>

#include "host/udp/socket_address.hpp"
#include "net/socket/file_descriptor.hpp"

// An endpoint listens with TCP on the port of the last plane of each address, and accepts nothing.
// Its kernel answers for it while it is stopped, and resets a connection once it has ended. Unlike
// ICMP errors, resets have no rate limit.
namespace spray::udp {

// Returns nothing if the port is in use.
std::optional<FileDescriptor> open_liveness_port(const SocketAddress& address);

// One connection to a peer's liveness port.
class LivenessProbe {
 public:
  // Waits for the answer for about a local round trip. Throws std::system_error.
  LivenessProbe(const IpAddress& source, const SocketAddress& destination);

  // Whether a reset has refused the connection. An ICMP error is that of a firewall.
  [[nodiscard]] bool is_port_closed();

  // Whether the connection is still unanswered, and holds a file descriptor.
  [[nodiscard]] bool is_pending() const { return socket_.has_value(); }

 private:
  void read_result(int timeout_ms);

  std::optional<FileDescriptor> socket_;  // Until the result is known.
  bool is_port_closed_ = false;
};

}  // namespace spray::udp
