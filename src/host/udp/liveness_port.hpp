#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "host/udp/socket_address.hpp"
#include "net/socket/file_descriptor.hpp"

// An endpoint listens with TCP on the port of the last plane of each address, and accepts nothing.
// Its kernel answers for it while it is stopped, and resets the queued connections and new ones
// once it has ended. Unlike ICMP errors, resets have no rate limit.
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

// An idle connection to the liveness port of a peer that is alive. It sends nothing, so a firewall
// that begins to reset TCP has no packet to answer.
class LivenessWatch {
 public:
  enum class State : std::uint8_t {
    kUnknown,  // The connection has had no answer, or an ICMP error.
    kRefused,  // The port resets connections although its endpoint is alive.
    kOpen,
    kReset,  // It was open.
  };

  // Does not wait. Throws std::system_error if the process's watches have their share of its
  // file descriptors.
  LivenessWatch(const IpAddress& source, const SocketAddress& destination);

  [[nodiscard]] const IpAddress& get_ip_address() const { return ip_address_; }

  // Closes the socket once the state is final.
  State poll_state();
  [[nodiscard]] bool has_socket() const { return socket_.has_value(); }

 private:
  struct CountDecrementer {
    void operator()(std::atomic<std::size_t>* count) const { --*count; }
  };

  IpAddress ip_address_;
  std::unique_ptr<std::atomic<std::size_t>, CountDecrementer> reservation_;
  std::optional<FileDescriptor> socket_;
  State final_state_ = State::kUnknown;
};

}  // namespace spray::udp
