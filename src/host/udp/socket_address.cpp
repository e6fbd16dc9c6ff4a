#include "host/udp/socket_address.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <bit>
#include <cstdio>
#include <cstring>
#include <memory>
#include <optional>
#include <sstream>

#include "base/error.hpp"
#include "net/socket/file_descriptor.hpp"

namespace spray::udp {
namespace {

constexpr std::size_t kIpv4Offset = 12;
constexpr IpAddress kIpv4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
constexpr std::uint8_t kLoopbackNetwork = 127;

struct InterfaceAddress {
  std::string name;
  IpAddress address;
};

std::optional<IpAddress> parse_ip_address(const std::string& text) {
  IpAddress address = kIpv4Prefix;
  if (inet_pton(AF_INET, text.c_str(), &address[kIpv4Offset]) == 1 ||
      inet_pton(AF_INET6, text.c_str(), address.data()) == 1) {
    return address;
  }
  return std::nullopt;
}

// Requires the family AF_INET or AF_INET6.
IpAddress read_ip_address(const sockaddr* socket_address) {
  IpAddress address = kIpv4Prefix;
  if (socket_address->sa_family == AF_INET) {
    const in_addr& ipv4 = reinterpret_cast<const sockaddr_in*>(socket_address)->sin_addr;
    std::memcpy(&address[kIpv4Offset], &ipv4, sizeof(ipv4));
  } else {
    const in6_addr& ipv6 = reinterpret_cast<const sockaddr_in6*>(socket_address)->sin6_addr;
    std::memcpy(address.data(), &ipv6, sizeof(ipv6));
  }
  return address;
}

// IPv4 addresses come first.
std::vector<InterfaceAddress> list_interface_addresses() {
  ifaddrs* head = nullptr;
  check_system_call(getifaddrs(&head), "getifaddrs");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(head, freeifaddrs);
  std::vector<InterfaceAddress> result;
  for (const ifaddrs* entry = head; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family == AF_INET ||
        (family == AF_INET6 &&
         !IN6_IS_ADDR_LINKLOCAL(
             &reinterpret_cast<const sockaddr_in6*>(entry->ifa_addr)->sin6_addr))) {
      result.push_back({entry->ifa_name, read_ip_address(entry->ifa_addr)});
    }
  }
  std::stable_partition(result.begin(), result.end(),
                        [](const InterfaceAddress& entry) { return is_ipv4(entry.address); });
  return result;
}

ifreq query_interface(const std::string& name, unsigned long operation) {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket");
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  check_system_call(ioctl(descriptor.get_value(), operation, &request), "ioctl of an interface");
  return request;
}

std::uint32_t read_interface_mtu(const std::string& name) {
  return query_interface(name, SIOCGIFMTU).ifr_mtu;
}

// Linux removes the IPv6 addresses of an interface that is set down.
bool is_down_without_address(const std::string& name,
                             const std::vector<InterfaceAddress>& candidates) {
  return parse_ip_address(name) == std::nullopt &&
         std::ranges::count(candidates, name, &InterfaceAddress::name) == 0 &&
         if_nametoindex(name.c_str()) != 0 &&
         (query_interface(name, SIOCGIFFLAGS).ifr_flags & IFF_UP) == 0;
}

// The loopback interface lists one address, but owns all of 127.0.0.0/8.
bool is_ipv4_loopback(const IpAddress& address) {
  return is_ipv4(address) && address[kIpv4Offset] == kLoopbackNetwork;
}

LocalInterface resolve_entry(const std::string& entry,
                             const std::vector<InterfaceAddress>& candidates) {
  const std::optional<IpAddress> address = parse_ip_address(entry);
  for (const InterfaceAddress& candidate : candidates) {
    if (candidate.name == entry || candidate.address == address ||
        (address && is_ipv4_loopback(*address) && is_ipv4_loopback(candidate.address))) {
      return {address.value_or(candidate.address), read_interface_mtu(candidate.name)};
    }
  }
  throw InputError(
      fmt::format("option addresses (SPRAY_ADDRESSES): '{}' is neither an IP address of this host "
                  "nor an interface that has one",
                  entry));
}

}  // namespace

bool is_ipv4(const IpAddress& address) {
  return std::equal(address.begin(), address.begin() + kIpv4Offset, kIpv4Prefix.begin());
}

bool is_loopback(const IpAddress& address) {
  return is_ipv4_loopback(address) || address == std::bit_cast<IpAddress>(in6addr_loopback);
}

std::string format_ip_address(const IpAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return is_ipv4(address) ? inet_ntop(AF_INET, &address[kIpv4Offset], text.data(), text.size())
                          : inet_ntop(AF_INET6, address.data(), text.data(), text.size());
}

SocketAddress::SocketAddress(const IpAddress& address, std::uint16_t port) {
  if (is_ipv4(address)) {
    sockaddr_in ipv4{};
    ipv4.sin_family = AF_INET;
    std::memcpy(&ipv4.sin_addr, &address[kIpv4Offset], sizeof(ipv4.sin_addr));
    std::memcpy(&storage_, &ipv4, sizeof(ipv4));
  } else {
    storage_.sin6_family = AF_INET6;
    std::memcpy(&storage_.sin6_addr, address.data(), address.size());
  }
  storage_.sin6_port = htons(port);
}

IpAddress SocketAddress::get_ip_address() const { return read_ip_address(get_data()); }

SocketAddress SocketAddress::get_bound_address(int socket) {
  SocketAddress result;
  socklen_t size = sizeof(result.storage_);
  check_system_call(getsockname(socket, reinterpret_cast<sockaddr*>(&result.storage_), &size),
                    "getsockname");
  return result;
}

std::vector<LocalInterface> resolve_local_interfaces(std::string_view text) {
  const std::vector<InterfaceAddress> candidates = list_interface_addresses();
  std::vector<std::string> entries;
  std::istringstream stream{std::string{text}};
  for (std::string entry; std::getline(stream, entry, ',');) {
    std::erase(entry, ' ');
    entries.push_back(entry);
  }
  const auto is_down = [&](const std::string& entry) {
    return is_down_without_address(entry, candidates);
  };
  const auto substitute = std::ranges::find_if_not(entries, is_down);
  std::vector<LocalInterface> result;
  for (const std::string& entry : entries) {
    const bool is_replaced = substitute != entries.end() && is_down(entry);
    result.push_back(resolve_entry(is_replaced ? *substitute : entry, candidates));
    if (is_replaced) {
      const std::string warning = fmt::format(
          "libspray: warning: interface {} is down and has no address, so its planes use {}\n",
          entry, *substitute);
      std::fputs(warning.c_str(), stderr);
    }
  }
  return result;
}

}  // namespace spray::udp
