#include "host/udp/liveness_port.hpp"

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

namespace spray::udp {
namespace {

// The next check is about a second later, and the query with it takes another endpoint's refusal.
constexpr int kAnswerTimeoutMs = 2;

FileDescriptor open_stream_socket(const IpAddress& address) {
  return {
      socket(is_ipv4(address) ? AF_INET : AF_INET6, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
      "socket"};
}

template <typename Value>
void set_stream_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  check_system_call(setsockopt(socket.get_value(), level, name, &value, sizeof(value)),
                    "setsockopt");
}

}  // namespace

// A full backlog drops a connection's packets, which is no reset either.
std::optional<FileDescriptor> open_liveness_port(const SocketAddress& address) {
  FileDescriptor socket = open_stream_socket(address.get_ip_address());
  set_stream_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(socket.get_value(), address.get_data(), address.get_size()) != 0 ||
      listen(socket.get_value(), /*backlog=*/0) != 0) {
    return std::nullopt;
  }
  return socket;
}

LivenessProbe::LivenessProbe(const IpAddress& source, const SocketAddress& destination)
    : socket_(open_stream_socket(source)) {
  set_stream_option(*socket_, SOL_SOCKET, SO_LINGER, linger{1, 0});
  set_stream_option(*socket_, is_ipv4(source) ? IPPROTO_IP : IPPROTO_IPV6,
                    is_ipv4(source) ? IP_RECVERR : IPV6_RECVERR, 1);
  const SocketAddress address(source, 0);
  check_system_call(bind(socket_->get_value(), address.get_data(), address.get_size()), "bind");
  if (connect(socket_->get_value(), destination.get_data(), destination.get_size()) != 0 &&
      errno != EINPROGRESS) {
    throw std::system_error(errno, std::generic_category(), "connect");
  }
  read_result(kAnswerTimeoutMs);
}

bool LivenessProbe::is_port_closed() {
  if (socket_) {
    read_result(/*timeout_ms=*/0);
  }
  return is_port_closed_;
}

void LivenessProbe::read_result(int timeout_ms) {
  pollfd event{socket_->get_value(), POLLOUT, 0};
  if (poll(&event, 1, timeout_ms) <= 0) {
    return;
  }
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(event.fd, SOL_SOCKET, SO_ERROR, &error, &size);
  msghdr icmp_error{};
  is_port_closed_ = error == ECONNREFUSED && recvmsg(event.fd, &icmp_error, MSG_ERRQUEUE) < 0;
  socket_.reset();
}

}  // namespace spray::udp
