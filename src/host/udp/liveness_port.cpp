#include "host/udp/liveness_port.hpp"

#include <netinet/in.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/socket.h>

namespace spray::udp {
namespace {

// The next check is about a second later, and the query with it takes another endpoint's refusal.
constexpr int kAnswerTimeoutMs = 2;

// The watches take at most a sixteenth of the process's file descriptors.
constexpr rlim_t kDescriptorsPerWatch = 16;
std::atomic<std::size_t> process_watch_count = 0;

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

FileDescriptor start_connection(const IpAddress& source, const SocketAddress& destination) {
  FileDescriptor socket = open_stream_socket(source);
  set_stream_option(socket, SOL_SOCKET, SO_LINGER, linger{1, 0});
  set_stream_option(socket, is_ipv4(source) ? IPPROTO_IP : IPPROTO_IPV6,
                    is_ipv4(source) ? IP_RECVERR : IPV6_RECVERR, 1);
  set_stream_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  const SocketAddress address(source, 0);
  check_system_call(bind(socket.get_value(), address.get_data(), address.get_size()), "bind");
  if (connect(socket.get_value(), destination.get_data(), destination.get_size()) != 0 &&
      errno != EINPROGRESS) {
    throw std::system_error(errno, std::generic_category(), "connect");
  }
  return socket;
}

// Returns the error of a connection, or 0 for none and for an ICMP error.
int take_tcp_error(int socket) {
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size);
  msghdr icmp_error{};
  return recvmsg(socket, &icmp_error, MSG_ERRQUEUE) < 0 ? error : 0;
}

}  // namespace

// A full backlog drops a connection's packets, which is no reset either.
std::optional<FileDescriptor> open_liveness_port(const SocketAddress& address) {
  FileDescriptor socket = open_stream_socket(address.get_ip_address());
  set_stream_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(socket.get_value(), address.get_data(), address.get_size()) != 0 ||
      listen(socket.get_value(), SOMAXCONN) != 0) {
    return std::nullopt;
  }
  return socket;
}

LivenessProbe::LivenessProbe(const IpAddress& source, const SocketAddress& destination)
    : socket_(start_connection(source, destination)) {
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
  is_port_closed_ = take_tcp_error(event.fd) == ECONNREFUSED;
  socket_.reset();
}

LivenessWatch::LivenessWatch(const IpAddress& source, const SocketAddress& destination)
    : ip_address_(destination.get_ip_address()), reservation_(&process_watch_count) {
  const std::size_t count = ++process_watch_count;
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0 || count > limit.rlim_cur / kDescriptorsPerWatch) {
    throw std::system_error(EMFILE, std::generic_category(), "liveness watch");
  }
  try {
    socket_ = start_connection(source, destination);
  } catch (const std::system_error&) {
    reservation_.reset();  // This address may have no route, while the peer's others have one.
  }
}

LivenessWatch::State LivenessWatch::poll_state() {
  if (!socket_) {
    return final_state_;
  }
  pollfd event{socket_->get_value(), POLLOUT, 0};
  poll(&event, 1, /*timeout=*/0);
  if ((event.revents & POLLHUP) == 0) {
    return (event.revents & POLLOUT) != 0 ? State::kOpen : State::kUnknown;
  }
  const int error = take_tcp_error(event.fd);
  if (error == ECONNREFUSED || error == ECONNRESET) {
    final_state_ = error == ECONNRESET ? State::kReset : State::kRefused;
  }
  socket_.reset();
  reservation_.reset();
  return final_state_;
}

}  // namespace spray::udp
