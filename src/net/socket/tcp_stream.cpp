#include "net/socket/tcp_stream.hpp"

#include <fmt/core.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <array>
#include <memory>
#include <thread>

#include "base/error.hpp"

namespace spray {
namespace {

using AddressList = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

AddressList resolve_address(const std::string& host, const std::string& port) {
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  addrinfo* head = nullptr;
  if (const int error = getaddrinfo(host.c_str(), port.c_str(), &hints, &head); error != 0) {
    throw InputError(
        fmt::format("cannot resolve host '{}', port '{}': {}", host, port, gai_strerror(error)));
  }
  return {head, freeaddrinfo};
}

FileDescriptor open_socket(const addrinfo& address) {
  return {socket(address.ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"};
}

template <typename Value>
void set_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  check_system_call(setsockopt(socket.get_value(), level, name, &value, sizeof(value)),
                    "setsockopt");
}

NumericAddress format_address(const sockaddr* address, socklen_t size) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  SPRAY_CHECK(getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                          NI_NUMERICHOST | NI_NUMERICSERV) == 0);
  return {host.data(), port.data()};
}

NumericAddress get_local_name(const FileDescriptor& socket) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof(storage);
  check_system_call(getsockname(socket.get_value(), address, &size), "getsockname");
  return format_address(address, size);
}

FileDescriptor open_listener(const std::string& host, const std::string& port) {
  const AddressList address = resolve_address(host, port);
  FileDescriptor socket = open_socket(*address);
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  const std::string operation = fmt::format("listen on TCP port {} of {}", port, host);
  check_system_call(bind(socket.get_value(), address->ai_addr, address->ai_addrlen),
                    operation.c_str());
  check_system_call(listen(socket.get_value(), SOMAXCONN), operation.c_str());
  return socket;
}

// `size` is the result of a send or receive of at least one byte.
void check_end_of_stream(ssize_t size) {
  if (size == 0 || (size < 0 && (errno == ECONNRESET || errno == EPIPE))) {
    throw EndOfStreamError("the other end has closed the TCP connection");
  }
}

}  // namespace

NumericAddress resolve_numeric_address(const std::string& host, const std::string& port) {
  const AddressList addresses = resolve_address(host, port);
  const addrinfo* address = addresses.get();
  while (address != nullptr && address->ai_family != AF_INET) {
    address = address->ai_next;
  }
  address = address == nullptr ? addresses.get() : address;
  return format_address(address->ai_addr, address->ai_addrlen);
}

TcpStream TcpStream::connect_to(const std::string& host, const std::string& port,
                                std::chrono::milliseconds retry_time) {
  const AddressList addresses = resolve_address(host, port);
  const auto deadline = std::chrono::steady_clock::now() + retry_time;
  while (true) {
    int error = 0;
    for (const addrinfo* address = addresses.get(); address != nullptr;
         address = address->ai_next) {
      FileDescriptor socket = open_socket(*address);
      if (connect(socket.get_value(), address->ai_addr, address->ai_addrlen) == 0) {
        return TcpStream(std::move(socket));
      }
      error = error == ECONNREFUSED ? error : errno;
    }
    if (error != ECONNREFUSED || std::chrono::steady_clock::now() >= deadline) {
      throw std::system_error(error, std::generic_category(),
                              fmt::format("connect to TCP port {} of {}", port, host));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds{20});
  }
}

TcpStream::TcpStream(FileDescriptor socket) : socket_(std::move(socket)) {
  set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  // A peer whose host has vanished ends the stream after about 30 s.
  set_option(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket_, IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set_option(socket_, IPPROTO_TCP, TCP_KEEPINTVL, 2);
}

std::string TcpStream::get_local_host() const { return get_local_name(socket_).host; }

bool TcpStream::is_readable() const {
  pollfd descriptor{socket_.get_value(), POLLIN, 0};
  return poll(&descriptor, 1, 0) > 0;
}

void TcpStream::send_bytes(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t size = send(socket_.get_value(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    check_end_of_stream(size);
    if (size >= 0 || errno != EINTR) {
      bytes = bytes.subspan(check_system_call(size, "send on a TCP connection"));
    }
  }
}

void TcpStream::receive_bytes(std::span<std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t size = recv(socket_.get_value(), bytes.data(), bytes.size(), 0);
    check_end_of_stream(size);
    if (size > 0 || errno != EINTR) {
      bytes = bytes.subspan(check_system_call(size, "receive on a TCP connection"));
    }
  }
}

TcpListener::TcpListener(const std::string& host, const std::string& port)
    : socket_(open_listener(host, port)) {}

std::uint16_t TcpListener::get_port() const {
  return static_cast<std::uint16_t>(std::stoul(get_local_name(socket_).port));
}

TcpStream TcpListener::accept_stream() {
  return TcpStream({accept4(socket_.get_value(), nullptr, nullptr, SOCK_CLOEXEC), "accept"});
}

}  // namespace spray
