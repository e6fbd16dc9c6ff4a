#include "host/udp/plane_sockets.hpp"

#include <fmt/core.h>
#include <linux/sockios.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>

#include "base/error.hpp"
#include "host/udp/neighbor_table.hpp"
#include "transport/config.hpp"

namespace spray::udp {
namespace {

// The kernel lowers a request to net.core.rmem_max or net.core.wmem_max.
constexpr int kRequestedBufferSize = 4 << 20;

// Larger packets gain nothing over segmentation offload (journal/udp-data-path.md).
constexpr std::uint32_t kMaxDefaultMtu = 16'256;

// Fractions of a send buffer; see admit_bytes.
constexpr double kMinDropUsage = 0.5;
constexpr double kMinResolutionUsage = 0.75;

// Behind a busy NIC, the bursts to live peers need a netlink request only this often.
constexpr std::chrono::milliseconds kNeighborCheckInterval{20};

// The kernel charges a send buffer for its bookkeeping too, and a burst may have an introduction.
constexpr std::size_t estimate_charged_size(std::size_t size) { return 2 * size + 4096; }

std::uint32_t choose_mtu(const std::vector<LocalInterface>& interfaces,
                         std::uint32_t requested_mtu) {
  std::uint32_t mtu = requested_mtu != 0 ? requested_mtu : kMaxDefaultMtu;
  for (const LocalInterface& interface : interfaces) {
    const std::uint32_t overhead = get_packet_overhead(interface.address);
    const std::uint32_t minimum = std::max(requested_mtu, transport::kMinMtu);
    if (interface.mtu < minimum + overhead) {
      throw InputError(fmt::format(
          "an mtu (SPRAY_MTU) of {} bytes and {} bytes of headers exceed the MTU {} of address {}",
          minimum, overhead, interface.mtu, format_ip_address(interface.address)));
    }
    mtu = std::min(mtu, interface.mtu - overhead);
  }
  return mtu;
}

bool set_socket_option(const FileDescriptor& socket, int level, int name, int value) {
  return setsockopt(socket.get_value(), level, name, &value, sizeof(value)) == 0;
}

std::uint32_t get_socket_option(int socket, int level, int name) {
  int value = 0;
  socklen_t size = sizeof(value);
  check_system_call(getsockopt(socket, level, name, &value, &size), "getsockopt");
  return value;
}

// Every option is an optimization, so a kernel that refuses one is not an error.
FileDescriptor open_socket(const IpAddress& ip_address, std::uint16_t port, bool is_receiver) {
  const bool has_ipv4 = is_ipv4(ip_address);
  FileDescriptor result(
      socket(has_ipv4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
      "socket");
  const int ip_level = has_ipv4 ? IPPROTO_IP : IPPROTO_IPV6;
  set_socket_option(result, ip_level, has_ipv4 ? IP_TOS : IPV6_TCLASS, IPTOS_ECN_ECT0);
  // The kernel refuses what it would have to fragment.
  static_assert(IP_PMTUDISC_DO == IPV6_PMTUDISC_DO);
  set_socket_option(result, ip_level, has_ipv4 ? IP_MTU_DISCOVER : IPV6_MTU_DISCOVER,
                    IP_PMTUDISC_DO);
  set_socket_option(result, SOL_SOCKET, SO_SNDBUF, kRequestedBufferSize);
  set_socket_option(result, SOL_SOCKET, SO_RCVBUF, is_receiver ? kRequestedBufferSize : 0);
  if (is_receiver) {
    set_socket_option(result, ip_level, has_ipv4 ? IP_RECVTOS : IPV6_RECVTCLASS, 1);
    set_socket_option(result, SOL_UDP, UDP_GRO, 1);
    set_socket_option(result, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  }
  const SocketAddress address(ip_address, port);
  const std::string operation =
      fmt::format("bind to UDP port {} of {}", port, format_ip_address(ip_address));
  check_system_call(bind(result.get_value(), address.get_data(), address.get_size()),
                    operation.c_str());
  return result;
}

// Returns each plane's receiving socket. If the kernel chooses the ports of several addresses, they
// are consecutive where possible, because a compact address has no space for all of both.
std::vector<FileDescriptor> open_receivers(const std::vector<LocalInterface>& interfaces,
                                           const backend::Options& options) {
  constexpr int kMaxAttemptCount = 64;
  int remaining_attempt_count = options.port != 0 || interfaces.size() > 1 ? kMaxAttemptCount : 0;
  auto port = static_cast<std::uint16_t>(options.port);
  std::vector<FileDescriptor> sockets;
  while (sockets.size() < options.plane_count) {
    try {
      const IpAddress& ip_address = interfaces[sockets.size() % interfaces.size()].address;
      const int socket = sockets.emplace_back(open_socket(ip_address, port, true)).get_value();
      if (remaining_attempt_count != 0) {
        port = SocketAddress::get_bound_address(socket).get_port() + 1;
      }
    } catch (const std::system_error&) {
      if (options.port != 0 || port == 0) {
        throw;
      }
      sockets.clear();
      port = 0;
      --remaining_attempt_count;
    }
  }
  return sockets;
}

// Appends them to `sockets`, which has each plane's receiver. Returns false if a port is in use.
bool open_liveness_ports(std::vector<FileDescriptor>& sockets) {
  std::vector<IpAddress> ip_addresses;
  bool has_all_ports = true;
  for (std::size_t plane = sockets.size(); plane-- > 0;) {
    const SocketAddress address = SocketAddress::get_bound_address(sockets[plane].get_value());
    const IpAddress ip_address = address.get_ip_address();
    if (is_loopback(ip_address) || std::ranges::count(ip_addresses, ip_address) != 0) {
      continue;
    }
    ip_addresses.push_back(ip_address);
    if (std::optional<FileDescriptor> socket = open_liveness_port(address)) {
      sockets.push_back(std::move(*socket));
    } else {
      has_all_ports = false;
    }
  }
  return has_all_ports;
}

// Returns each plane's receiver, and then the liveness ports. If one of those is in use, the kernel
// chooses other ports, unless `options` fixes them.
std::vector<FileDescriptor> open_ports(const std::vector<LocalInterface>& interfaces,
                                       const backend::Options& options) {
  constexpr int kMaxAttemptCount = 16;
  for (int attempt_count = 1;; ++attempt_count) {
    std::vector<FileDescriptor> sockets = open_receivers(interfaces, options);
    if (open_liveness_ports(sockets) || options.port != 0 || attempt_count == kMaxAttemptCount) {
      return sockets;
    }
  }
}

}  // namespace

PlaneSockets::PlaneSockets(const backend::Options& options, Identity identity)
    : ports_per_plane_(options.ports_per_plane),
      send_buffers_(std::size_t{options.plane_count} * ports_per_plane_) {
  const std::vector<LocalInterface> interfaces = resolve_local_interfaces(options.addresses);
  if (interfaces.size() > options.plane_count) {
    throw InputError(
        fmt::format("option addresses (SPRAY_ADDRESSES) has {} entries, more than plane_count "
                    "(SPRAY_PLANES) {}",
                    interfaces.size(), options.plane_count));
  }
  address_.identity = identity;
  address_.mtu = choose_mtu(interfaces, options.mtu);
  address_.plane_count = options.plane_count;
  std::vector<FileDescriptor> receivers = open_ports(interfaces, options);
  for (std::uint32_t plane = 0; plane < options.plane_count; ++plane) {
    const IpAddress& ip_address = interfaces[plane % interfaces.size()].address;
    sockets_.push_back(std::move(receivers[plane]));
    for (std::uint32_t port_index = 1; port_index < ports_per_plane_; ++port_index) {
      sockets_.push_back(open_socket(ip_address, 0, false));
    }
    address_.ip_addresses[plane] = ip_address;
    address_.ports[plane] = SocketAddress::get_bound_address(get_socket(plane, 0)).get_port();
  }
  std::move(receivers.begin() + options.plane_count, receivers.end(), std::back_inserter(sockets_));
  fork_exclusion_.emplace(sockets_);
}

std::uint32_t PlaneSockets::get_buffer_size() const {
  // The kernel reports twice the requested size; the other half is for its bookkeeping.
  const int socket = get_socket(0, 0);
  return std::min(get_socket_option(socket, SOL_SOCKET, SO_RCVBUF),
                  get_socket_option(socket, SOL_SOCKET, SO_SNDBUF)) /
         2;
}

std::optional<std::uint32_t> PlaneSockets::find_route_mtu(std::uint32_t plane,
                                                          const SocketAddress& destination) const
    try {
  // Only a connected socket has a route.
  const IpAddress& ip_address = address_.ip_addresses[plane];
  const FileDescriptor socket = open_socket(ip_address, 0, false);
  check_system_call(connect(socket.get_value(), destination.get_data(), destination.get_size()),
                    "connect");
  return is_ipv4(ip_address) ? get_socket_option(socket.get_value(), IPPROTO_IP, IP_MTU)
                             : get_socket_option(socket.get_value(), IPPROTO_IPV6, IPV6_MTU);
} catch (const std::system_error&) {
  return std::nullopt;
}

FileDescriptor PlaneSockets::open_check_socket(std::uint32_t plane) const {
  const IpAddress& ip_address = address_.ip_addresses[plane];
  FileDescriptor socket = open_socket(ip_address, 0, false);
  set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, kRequestedBufferSize);
  set_socket_option(socket, is_ipv4(ip_address) ? IPPROTO_IP : IPPROTO_IPV6,
                    is_ipv4(ip_address) ? IP_RECVERR : IPV6_RECVERR, 1);
  return socket;
}

Notice PlaneSockets::make_notice(const Peer& peer, std::uint32_t plane, DatagramKind kind,
                                 std::uint32_t number, std::uint32_t value) const {
  Notice notice{{peer.identity, address_.identity},
                kind,
                static_cast<std::uint8_t>(plane),
                {},
                number,
                value,
                0};
  notice.checksum = notice.compute_checksum();
  return notice;
}

void PlaneSockets::send_notice(const Peer& peer, std::uint32_t plane, DatagramKind kind,
                               std::uint32_t number, std::uint32_t value) const {
  const Notice notice = make_notice(peer, plane, kind, number, value);
  std::vector<std::byte> bytes(notice.get_datagram_size());
  std::memcpy(bytes.data(), &notice, sizeof(notice));
  const Route route{plane, number % ports_per_plane_};
  send_datagram(peer,
                kind == DatagramKind::kMtuProbe ? peer.working_routes.select_port(route)
                                                : peer.working_routes.select_route(route),
                bytes);
}

void PlaneSockets::send_introduction(const Peer& peer, Route route, bool is_request) const {
  const AddressRequest request{{{peer.identity, 0}, encode_address(address_)}};
  send_datagram(peer, route,
                std::as_bytes(std::span(&request, 1))
                    .first(is_request ? sizeof(AddressRequest) : sizeof(Introduction)));
}

// The buffer is read only when all that was sent since the last reading could fill half of it.
double PlaneSockets::estimate_buffer_usage(Route route) const {
  SendBuffer& buffer = get_send_buffer(route);
  const auto compute_usage = [&] {
    return static_cast<double>(buffer.max_used_size) / static_cast<double>(buffer.capacity);
  };
  if (buffer.capacity == 0 || compute_usage() >= kMinDropUsage) {
    const int socket = get_socket(route.plane, route.port_index);
    if (buffer.capacity == 0) {
      buffer.capacity = get_socket_option(socket, SOL_SOCKET, SO_SNDBUF);
    }
    int queued_size = 0;
    ioctl(socket, SIOCOUTQ, &queued_size);
    buffer.max_used_size = queued_size + buffer.unsent_size;
  }
  return compute_usage();
}

bool PlaneSockets::admit_bytes(const Peer& peer, Route route, std::size_t size,
                               bool is_burst) const {
  const double usage = estimate_buffer_usage(route);
  WallTime& next_check_time = peer.next_neighbor_check_times[route.plane];
  if (usage >= kMinDropUsage && std::chrono::steady_clock::now() >= next_check_time) {
    const auto read_state = [&] {
      return read_neighbor_state(address_.ip_addresses[route.plane],
                                 peer.plane_addresses[route.plane].get_ip_address());
    };
    NeighborState state = read_state();
    // First bursts to many dead hosts would fill the rest of the buffer.
    if (state == NeighborState::kAbsent && is_burst && usage >= kMinResolutionUsage) {
      send_introduction(peer, route, /*is_request=*/false);
      state = read_state();
    }
    if (state == NeighborState::kResolving) {
      return false;
    }
    if (state == NeighborState::kUsable) {
      next_check_time = std::chrono::steady_clock::now() + kNeighborCheckInterval;
    }
  }
  SendBuffer& buffer = get_send_buffer(route);
  buffer.max_used_size += estimate_charged_size(size);
  buffer.unsent_size += is_burst ? estimate_charged_size(size) : 0;
  return true;
}

bool PlaneSockets::admit_burst(const Peer& peer, Route route, std::size_t size) const {
  return admit_bytes(peer, route, size, /*is_burst=*/true);
}

void PlaneSockets::send_datagram(const Peer& peer, Route route,
                                 std::span<const std::byte> bytes) const {
  if (!admit_bytes(peer, route, bytes.size(), /*is_burst=*/false)) {
    return;
  }
  const SocketAddress& destination = peer.plane_addresses[route.plane];
  sendto(get_socket(route.plane, route.port_index), bytes.data(), bytes.size(), 0,
         destination.get_data(), destination.get_size());
}

}  // namespace spray::udp
