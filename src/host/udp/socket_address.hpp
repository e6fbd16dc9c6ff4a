#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace spray::udp {

// An IPv6 address, or an IPv4 address in its IPv4-mapped form.
using IpAddress = std::array<std::uint8_t, 16>;

[[nodiscard]] bool is_ipv4(const IpAddress& address);
[[nodiscard]] bool is_loopback(const IpAddress& address);
[[nodiscard]] std::string format_ip_address(const IpAddress& address);

// An IP address and a port in the form that the socket calls take.
class SocketAddress {
 public:
  SocketAddress() = default;
  SocketAddress(const IpAddress& address, std::uint16_t port);

  // Throws std::system_error if getsockname fails.
  static SocketAddress get_bound_address(int socket);

  [[nodiscard]] const sockaddr* get_data() const {
    return reinterpret_cast<const sockaddr*>(&storage_);
  }
  [[nodiscard]] socklen_t get_size() const {
    return storage_.sin6_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
  }
  [[nodiscard]] IpAddress get_ip_address() const;
  // The port has the same offset in both families.
  [[nodiscard]] std::uint16_t get_port() const { return ntohs(storage_.sin6_port); }

 private:
  sockaddr_in6 storage_{};
};

struct LocalInterface {
  IpAddress address;
  std::uint32_t mtu;  // Bytes of an IP packet.
};

// Resolves comma-separated local IP addresses and interface names. A name stands for the
// interface's first IPv4 address, or else its first IPv6 address that is not link-local. The first
// other entry replaces an interface that is down and has no address. Throws InputError if an entry
// is none of these.
std::vector<LocalInterface> resolve_local_interfaces(std::string_view text);

}  // namespace spray::udp
