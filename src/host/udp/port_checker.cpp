#include "host/udp/port_checker.hpp"

#include <linux/errqueue.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "transport/bits.hpp"

namespace spray::udp {
namespace {

// It includes the kernel's first retransmission of the SYN, after 1 s.
constexpr std::chrono::seconds kProbeTimeout{2};

// Of check_liveness_port, in that time. Each can take a file descriptor, and block the driver.
constexpr std::size_t kMaxProbeCount = 64;

constexpr std::size_t kMaxWatchedPeerCount = 64;
constexpr std::chrono::seconds kWatchReleasePeriod{1};

void discard_stale_checks(Peer& peer) {
  if (peer.port_checks.silence_start_time != peer.last_packet_time) {
    peer.port_checks = {peer.last_packet_time, peer.port_checks.silence_number + 1};
  }
}

std::uint32_t select_checked_plane(const Peer& peer) {
  return peer.reached_plane.value_or(0) % peer.known_plane_count;
}

const SocketAddress& find_liveness_port(const Peer& peer, std::uint32_t plane) {
  std::uint32_t last_plane = peer.known_plane_count - 1;
  while (peer.plane_addresses[last_plane].get_ip_address() !=
         peer.plane_addresses[plane].get_ip_address()) {
    --last_plane;
  }
  return peer.plane_addresses[last_plane];
}

// Returns null if the address of `plane` has none. That of another address may have lost its reset
// on a dead link.
LivenessWatch* find_watch(Peer& peer, std::uint32_t plane) {
  const auto watch =
      std::ranges::find(peer.liveness_watches, peer.plane_addresses[plane].get_ip_address(),
                        &LivenessWatch::get_ip_address);
  return watch == peer.liveness_watches.end() ? nullptr : &*watch;
}

}  // namespace

void PortChecker::watch_peer(NicId id) try {
  Peer& peer = peers_.get_peer(id);
  const EndpointAddress& local_address = sockets_.get_address();
  if (peer.known_plane_count != local_address.plane_count) {
    return;
  }
  peer.needs_liveness_watch = false;
  if (!is_rate_limited(peer) || !release_ended_watches()) {
    return;
  }
  watched_peers_.push_back(id);
  for (std::uint32_t plane = 0; plane < peer.known_plane_count; ++plane) {
    if (find_watch(peer, plane) == nullptr) {
      peer.liveness_watches.emplace_back(local_address.ip_addresses[plane],
                                         find_liveness_port(peer, plane));
    }
  }
} catch (const std::system_error&) {
  return;  // Refusals then show the peer's end.
}

bool PortChecker::release_ended_watches() {
  if (const WallTime now = std::chrono::steady_clock::now(); now >= next_watch_release_time_) {
    next_watch_release_time_ = now + kWatchReleasePeriod;
    std::erase_if(watched_peers_, [this](NicId id) {
      std::vector<LivenessWatch>& watches = peers_.get_peer(id).liveness_watches;
      std::ranges::for_each(watches, &LivenessWatch::poll_state);
      return std::ranges::none_of(watches, &LivenessWatch::has_socket);
    });
  }
  return watched_peers_.size() < kMaxWatchedPeerCount;
}

PortState PortChecker::check_ports(NicId id) {
  Peer& peer = peers_.get_peer(id);
  discard_stale_checks(peer);
  receive_refusals();
  const std::uint32_t plane = select_checked_plane(peer);
  LivenessWatch* const watch = find_watch(peer, plane);
  const auto watch_state = watch != nullptr ? watch->poll_state() : LivenessWatch::State::kUnknown;
  if (watch_state == LivenessWatch::State::kReset && is_liveness_port_closed(id, plane)) {
    return PortState::kClosed;
  }
  const bool has_one_plane = is_rate_limited(peer);
  const bool trusts_reset = has_one_plane && watch_state == LivenessWatch::State::kUnknown;
  if ((!has_one_plane || check_planes(peer, PlaneMask{1} << plane)) &&
      ((trusts_reset && is_liveness_port_closed(id, plane)) ||
       check_planes(peer, (PlaneMask{1} << peer.known_plane_count) - 1))) {
    return PortState::kClosed;
  }
  return peer.port_checks.refused_planes != 0 ? PortState::kSomeRefuse : PortState::kUnknown;
}

bool PortChecker::check_liveness_port(NicId id) {
  Peer& peer = peers_.get_peer(id);
  discard_stale_checks(peer);
  return is_rate_limited(peer) &&
         (peer.port_checks.liveness_probe || probe_expiries_.size() < kMaxProbeCount) &&
         is_liveness_port_closed(id, select_checked_plane(peer));
}

// A live peer gets one check. On loopback the refusal precedes the end of the send.
bool PortChecker::check_planes(Peer& peer, PlaneMask planes) {
  const PortChecks& checks = peer.port_checks;
  visit_planes(planes & ~checks.refused_planes, [&](std::uint32_t plane) {
    if (plane == transport::find_lowest_bit(planes) || checks.refused_planes != 0) {
      send_check(peer, plane);
      receive_refusals();
    }
  });
  return (planes & ~checks.refused_planes) == 0;
}

bool PortChecker::is_liveness_port_closed(NicId id, std::uint32_t plane) try {
  Peer& peer = peers_.get_peer(id);
  const EndpointAddress& local_address = sockets_.get_address();
  if (peer.known_plane_count != local_address.plane_count) {
    return false;
  }
  std::optional<LivenessProbe>& probe = peer.port_checks.liveness_probe;
  if (!probe) {
    probe_expiries_.push_back({id, std::chrono::steady_clock::now() + kProbeTimeout});
    probe.emplace(local_address.ip_addresses[plane], find_liveness_port(peer, plane));
  }
  return probe->is_port_closed();
} catch (const std::system_error&) {
  return false;
}

void PortChecker::close_expired_probes(WallTime wall_time) {
  for (; get_probe_expiry_time() <= wall_time; probe_expiries_.pop_front()) {
    std::optional<LivenessProbe>& probe =
        peers_.get_peer(probe_expiries_.front().id).port_checks.liveness_probe;
    if (probe && !probe->is_port_closed() && probe->is_pending()) {
      probe.reset();
    }
  }
}

std::optional<PortChecker::HostRefusal> PortChecker::find_host_refusal(const Peer& peer) const {
  const auto host = host_refusals_.find(peer.plane_addresses[0].get_ip_address());
  return host != host_refusals_.end() && host->second.time > peer.last_packet_time
             ? std::optional{host->second}
             : std::nullopt;
}

void PortChecker::send_check(const Peer& peer, std::uint32_t plane) try {
  const auto& addresses = sockets_.get_address().ip_addresses;
  std::optional<FileDescriptor>& socket =
      check_sockets_[std::ranges::find(addresses, addresses[plane]) - addresses.begin()];
  if (!socket) {
    socket.emplace(sockets_.open_check_socket(plane));
  }
  const Notice check =
      sockets_.make_notice(peer, plane, DatagramKind::kPortCheck, peer.port_checks.silence_number);
  const SocketAddress& destination = peer.plane_addresses[plane];
  sendto(socket->get_value(), &check, sizeof(check), 0, destination.get_data(),
         destination.get_size());
} catch (const std::system_error&) {
  return;  // Without a file descriptor the timeout applies.
}

void PortChecker::receive_refusals() {
  for (const std::optional<FileDescriptor>& socket : check_sockets_) {
    while (socket && (receive_refusal(socket->get_value(), MSG_ERRQUEUE) ||
                      receive_refusal(socket->get_value(), 0))) {
    }
  }
}

// An ICMP error quotes the check. Other errors, such as "host unreachable", describe an outage.
bool PortChecker::receive_refusal(int socket, int flags) {
  Notice notice{};
  iovec vector{&notice, sizeof(notice)};
  alignas(cmsghdr)
      std::array<std::byte, CMSG_SPACE(sizeof(sock_extended_err) + sizeof(sockaddr_in6))>
          control{};
  msghdr message{};
  message.msg_iov = &vector;
  message.msg_iovlen = 1;
  message.msg_control = control.data();
  message.msg_controllen = control.size();
  const ssize_t size = recvmsg(socket, &message, flags);
  if (size < 0) {
    return false;
  }
  sock_extended_err error{};
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr && flags != 0) {
    std::memcpy(&error, CMSG_DATA(header), sizeof(error));
  }
  const bool is_refusal =
      flags != 0 ? error.ee_errno == ECONNREFUSED : notice.kind == DatagramKind::kPortRefusal;
  const std::optional<NicId> id = peers_.find_peer(notice.envelope.destination);
  if (is_refusal && id && size == sizeof(notice) && notice.checksum == notice.compute_checksum() &&
      notice.envelope.source == sockets_.get_address().identity) {
    Peer& peer = peers_.get_peer(*id);
    if (notice.number == peer.port_checks.silence_number && notice.plane < peer.known_plane_count) {
      peer.port_checks.refused_planes |= PlaneMask{1} << notice.plane;
      if (is_rate_limited(peer)) {
        host_refusals_[peer.plane_addresses[0].get_ip_address()] = {
            *id, std::chrono::steady_clock::now()};
      }
    }
  }
  return true;
}

// The refusal tells no more than the kernel's would, and is no larger than the check.
void PortChecker::refuse_check(const ReceivedDatagram& datagram) const {
  Notice notice{};
  std::memcpy(&notice, datagram.bytes.data(), sizeof(notice));
  if (notice.kind == DatagramKind::kPortCheck && notice.checksum == notice.compute_checksum()) {
    notice.kind = DatagramKind::kPortRefusal;
    notice.checksum = notice.compute_checksum();
    sendto(sockets_.get_socket(datagram.plane, 0), &notice, sizeof(notice), 0,
           datagram.source->get_data(), datagram.source->get_size());
  }
}

}  // namespace spray::udp
